package scenario

import (
	"context"
	"maps"
	"slices"
	"time"

	"github.com/pilgrim-cloud/declog/internal/clock"
	pb "github.com/pilgrim-cloud/declog/proto/declog/v1"
	"github.com/pilgrim-cloud/declog/validatorset"
)

// getRecoveryAction returns the action that ends an interruption of a process.
func getRecoveryAction(interruption Action) Action {
	if interruption == ActionPause {
		return ActionResume
	}
	return ActionRestart
}

// findRecoveryStep returns the first of steps that ends interruption, or else a step at the end of the run.
func findRecoveryStep(interruption Action, steps []Step) Step {
	if index := slices.IndexFunc(steps, func(step Step) bool { return step.Action == getRecoveryAction(interruption) }); index >= 0 {
		return steps[index]
	}
	return Step{At: 1}
}

// interruptProcesses skips the targets that do not run, except that a signal also reaches a paused process.
func (r *Runner) interruptProcesses(ctx context.Context, action Action, targets validatorset.Set, recoveryTime time.Time) error {
	processes := r.target.Processes
	var validators []int
	for validator := range targets.All() {
		if previous := r.interruptions[validator]; previous == "" || previous == ActionPause && processes != nil {
			validators, r.interruptions[validator] = append(validators, validator), action
		}
	}
	return RunOnEach(validators, func(validator int) error {
		switch {
		case processes == nil:
			return r.requestInterruption(ctx, validator, action, recoveryTime)
		case action == ActionKill:
			return processes.Kill(validator)
		case action == ActionErase:
			return processes.Erase(validator)
		default:
			return processes.Pause(validator)
		}
	})
}

// requestInterruption accepts a lost response if the validator has stopped answering, and otherwise retries.
func (r *Runner) requestInterruption(ctx context.Context, validator int, action Action, recoveryTime time.Time) error {
	for {
		requestCtx, cancel := context.WithTimeout(ctx, requestTimeout)
		err := r.target.Client.SetFaults(requestCtx, validator, &pb.Faults{Interruption: &pb.Interruption{
			DurationMs: max(time.Until(recoveryTime), 0).Milliseconds(),
			Pause:      action == ActionPause || action == ActionPowerOff, Restart: action != ActionPause, Erase: action == ActionErase,
		}})
		if cancel(); err == nil || r.isRefusal(err) || !clock.Sleep(ctx, retryInterval) {
			return err
		}
		if r.getStatus(ctx, validator) == nil {
			return ctx.Err()
		}
	}
}

// recoverProcesses ends the interruptions whose recovery is action, and returns their validators.
func (r *Runner) recoverProcesses(action Action) (validatorset.Set, error) {
	ended := maps.Clone(r.interruptions)
	maps.DeleteFunc(ended, func(_ int, interruption Action) bool { return getRecoveryAction(interruption) != action })
	maps.DeleteFunc(r.interruptions, func(validator int, _ Action) bool { return ended[validator] != "" })
	validators, processes := slices.Collect(maps.Keys(ended)), r.target.Processes
	targets := validatorset.New(validators...)
	if action == ActionRestart {
		r.outdated = r.outdated.Union(targets)
	}
	if processes == nil {
		return targets, nil
	}
	return targets, RunOnEach(validators, func(validator int) error {
		if action == ActionResume {
			return processes.Resume(validator)
		}
		if ended[validator] == ActionPowerOff {
			if err := processes.Kill(validator); err != nil {
				return err
			}
		}
		return processes.Restart(validator)
	})
}

package scenario

import (
	"context"
	"errors"
	"fmt"
	"log/slog"
	"slices"
	"time"

	"golang.org/x/sync/errgroup"

	"github.com/pilgrim-cloud/declog/genesis"
	"github.com/pilgrim-cloud/declog/internal/clock"
	pb "github.com/pilgrim-cloud/declog/proto/declog/v1"
	"github.com/pilgrim-cloud/declog/validatorset"
)

const (
	// stepTimeout covers the restart of a validator that must then receive its faults.
	stepTimeout   = 15 * time.Second
	retryInterval = 100 * time.Millisecond
)

// Client reaches validators by index, with the operator role. *client.Client implements it.
type Client interface {
	GetStatus(ctx context.Context, validator int) (*pb.GetStatusResponse, error)
	SetFaults(ctx context.Context, validator int, faults *pb.Faults) error
}

// Processes controls validator processes by index. *devnet.Cluster implements it.
type Processes interface {
	Kill(validator int) error
	Restart(validator int) error
	Pause(validator int) error
	Resume(validator int) error
}

// Target is the cluster to which Run applies steps. Processes is nil if its processes are out of reach.
type Target struct {
	Log       *genesis.Log
	Client    Client
	Processes Processes
}

// CheckTarget returns an error if a step cannot be applied to target.
func (s *Scenario) CheckTarget(target Target) error {
	for index, step := range s.Steps {
		if (step.Action == ActionKill || step.Action == ActionPause) && target.Processes == nil {
			return fmt.Errorf("scenario %s: step %d: action %q needs a cluster that this command started", s.Name, index+1, step.Action)
		}
		if _, err := selectValidators(step.Targets, target.Log, 0); err != nil {
			return fmt.Errorf("scenario %s: step %d: %w", s.Name, index+1, err)
		}
	}
	return nil
}

// Run applies each step at its fraction of duration, and returns after the last one.
func (s *Scenario) Run(ctx context.Context, target Target, duration time.Duration, logger *slog.Logger) error {
	if err := s.CheckTarget(target); err != nil {
		return err
	}
	r := &runner{Target: target, faultSteps: map[int]Step{}}
	startTime := time.Now()
	for index, step := range s.Steps {
		if !clock.Sleep(ctx, time.Duration(step.At*float64(duration))-time.Since(startTime)) {
			return ctx.Err()
		}
		targets, err := r.applyStep(ctx, step)
		if err != nil {
			return fmt.Errorf("scenario %s: step %d (%s): %w", s.Name, index+1, step.Action, err)
		}
		logger.Info("applied scenario step", "action", step.Action, "validators", listValidatorNames(target.Log, targets))
	}
	return nil
}

// runner holds the faults in force, because a validator loses them in a restart and misses them in a pause.
type runner struct {
	Target
	killed, paused validatorset.Set
	// isolated is one side of the partition, or empty.
	isolated   validatorset.Set
	faultSteps map[int]Step
	// outdated is the validators whose faults differ from those above.
	outdated validatorset.Set
}

// applyStep returns the validators that step names or recovers.
func (r *runner) applyStep(ctx context.Context, step Step) (targets validatorset.Set, err error) {
	ctx, cancel := context.WithTimeout(ctx, stepTimeout)
	defer cancel()
	leader := -1
	if dependsOnLeader(step.Targets) {
		if leader, err = r.findLeader(ctx); err != nil {
			return targets, err
		}
	}
	if targets, err = selectValidators(step.Targets, r.Log, leader); err != nil {
		return targets, err
	}
	everyone := validatorset.NewRange(len(r.Log.Validators))
	switch step.Action {
	case ActionSetFaults:
		ordered := slices.DeleteFunc(listLeadersFrom(r.Log, leader), func(validator int) bool { return !targets.Contains(validator) })
		for index, validator := range ordered {
			r.faultSteps[validator] = step.selectMix(index, len(ordered))
		}
		r.outdated = r.outdated.Union(targets)
	case ActionPartition:
		r.isolated, r.outdated = targets, everyone
	case ActionHeal:
		clear(r.faultSteps)
		r.isolated, r.outdated = validatorset.Set{}, everyone
	case ActionKill:
		err = RunOnEach(slices.Collect(targets.Subtract(r.killed).All()), func(validator int) error { return r.Processes.Kill(validator) })
		r.killed, r.paused = r.killed.Union(targets), r.paused.Subtract(targets)
	case ActionRestart:
		targets, r.killed = r.killed, validatorset.Set{}
		err = RunOnEach(slices.Collect(targets.All()), func(validator int) error { return r.Processes.Restart(validator) })
		r.outdated = r.outdated.Union(targets)
	case ActionPause:
		targets = targets.Subtract(r.killed)
		err = RunOnEach(slices.Collect(targets.All()), func(validator int) error { return r.Processes.Pause(validator) })
		r.paused = r.paused.Union(targets)
	case ActionResume:
		targets, r.paused = r.paused, validatorset.Set{}
		err = RunOnEach(slices.Collect(targets.All()), func(validator int) error { return r.Processes.Resume(validator) })
	}
	if err != nil {
		return targets, err
	}
	reachable := r.outdated.Intersect(r.getRunning())
	r.outdated = r.outdated.Subtract(reachable)
	return targets, RunOnEach(slices.Collect(reachable.All()), func(validator int) error { return r.sendFaults(ctx, validator) })
}

func (r *runner) getRunning() validatorset.Set {
	return validatorset.NewRange(len(r.Log.Validators)).Subtract(r.killed).Subtract(r.paused)
}

// findLeader returns the leader according to the first running validator that is ready.
func (r *runner) findLeader(ctx context.Context) (int, error) {
	for validator := range r.getRunning().All() {
		if status, err := r.Client.GetStatus(ctx, validator); err == nil && status.GetReady() {
			return r.Log.Leaders[status.GetTerm()%uint64(len(r.Log.Leaders))], nil
		}
	}
	return 0, errors.New("no running validator is ready to report the leader")
}

func (r *runner) sendFaults(ctx context.Context, validator int) error {
	step := r.faultSteps[validator]
	faults := &pb.Faults{
		EvidenceDelayMs: step.EvidenceDelayMs, JudgeDown: step.JudgeDown, Behaviors: step.Behaviors,
		MinJudgeLatencyMs: step.MinJudgeLatencyMs, MaxJudgeLatencyMs: step.MaxJudgeLatencyMs,
	}
	for peer := range r.Log.Validators {
		if r.isolated.Contains(peer) != r.isolated.Contains(validator) {
			faults.BlockedPeers = append(faults.BlockedPeers, uint32(peer))
		}
	}
	// A restarted validator may not be listening yet. Once it answers, an error from SetFaults is final.
	for {
		if _, err := r.Client.GetStatus(ctx, validator); err == nil || !clock.Sleep(ctx, retryInterval) {
			break
		}
	}
	if err := r.Client.SetFaults(ctx, validator, faults); err != nil {
		return fmt.Errorf("%s: %w", r.Log.Validators[validator].GetName(), err)
	}
	return nil
}

// RunOnEach calls apply for all validators concurrently, so that a fault hits them at the same time.
func RunOnEach(validators []int, apply func(validator int) error) error {
	var group errgroup.Group
	for _, validator := range validators {
		group.Go(func() error {
			if err := apply(validator); err != nil {
				return fmt.Errorf("validator %d: %w", validator, err)
			}
			return nil
		})
	}
	return group.Wait()
}

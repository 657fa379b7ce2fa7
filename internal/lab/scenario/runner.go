package scenario

import (
	"context"
	"errors"
	"fmt"
	"log/slog"
	"maps"
	"slices"
	"time"

	"connectrpc.com/connect"
	"golang.org/x/sync/errgroup"
	"google.golang.org/protobuf/proto"

	"github.com/pilgrim-cloud/declog/genesis"
	"github.com/pilgrim-cloud/declog/internal/clock"
	pb "github.com/pilgrim-cloud/declog/proto/declog/v1"
	"github.com/pilgrim-cloud/declog/validatorset"
)

const (
	// stepTimeout covers the restart of a validator that must then receive its faults.
	stepTimeout    = 15 * time.Second
	requestTimeout = 2 * time.Second
	retryInterval  = 100 * time.Millisecond
)

// Client reaches validators by index, with the operator role. *client.Client implements it.
type Client interface {
	GetStatus(ctx context.Context, validator int) (*pb.GetStatusResponse, error)
	SetFaults(ctx context.Context, validator int, faults *pb.Faults) error
}

// Processes controls validator processes by index. *devnet.Cluster implements it.
type Processes interface {
	Kill(validator int) error
	Erase(validator int) error
	Restart(validator int) error
	Pause(validator int) error
	Resume(validator int) error
}

// Target is the cluster to which Run applies steps. If Processes is nil, the validators interrupt their own processes.
type Target struct {
	Log       *genesis.Log
	Client    Client
	Processes Processes
	// EndEpoch returns once the log has the entry of the next epoch. Only ActionEndEpoch needs it.
	EndEpoch func(context.Context) error
}

// CheckTarget returns an error if a step cannot be applied to target.
func (s *Scenario) CheckTarget(target Target) error {
	for index, step := range s.Steps {
		if _, err := selectValidators(step.Targets, target.Log, 0, validatorset.Set{}); err != nil {
			return fmt.Errorf("scenario %s: step %d: %w", s.Name, index+1, err)
		}
	}
	return nil
}

// Run calls Prepare, and then Runner.Run from the current time.
func (s *Scenario) Run(ctx context.Context, target Target, duration time.Duration, logger *slog.Logger) error {
	r, err := s.Prepare(ctx, target, false)
	if err != nil {
		return err
	}
	return r.Run(ctx, time.Now(), duration, logger)
}

// Prepare gives all validators the timing of the scenario's judges, if it has one.
// With shouldReset, it also ends the faults of earlier runs, and waits until all validators are ready.
func (s *Scenario) Prepare(ctx context.Context, target Target, shouldReset bool) (*Runner, error) {
	if err := s.CheckTarget(target); err != nil {
		return nil, err
	}
	r := &Runner{target: target, scenario: s, faultSteps: map[int]Step{}, interruptions: map[int]Action{}}
	if timing := s.Judge.GetTiming(); proto.Size(timing) > 0 && target.Log.Genesis.GetSimulation() {
		r.judgeTiming = timing
	} else if !shouldReset {
		return r, nil
	}
	ctx, cancel := context.WithTimeout(ctx, stepTimeout)
	defer cancel()
	return r, RunOnEach(slices.Collect(r.getRunning().All()), func(validator int) error {
		if err := r.sendFaults(ctx, validator); err != nil {
			return err
		}
		for !r.getStatus(ctx, validator).GetReady() {
			if !clock.Sleep(ctx, retryInterval) {
				return fmt.Errorf("not ready for scenario %s: %w", s.Name, ctx.Err())
			}
		}
		return nil
	})
}

// Runner holds the faults in force, because a validator loses them in a restart and misses them in a pause.
type Runner struct {
	target      Target
	scenario    *Scenario
	judgeTiming *pb.JudgeTiming
	// interruptions maps each validator that does not run to the action that stopped it.
	interruptions map[int]Action
	// isolated is one side of the partition, or empty.
	isolated   validatorset.Set
	isOneWay   bool
	faultSteps map[int]Step
	// outdated is the validators whose faults differ from those above.
	outdated validatorset.Set
	faults   []Fault
}

// Run applies each step at its fraction of duration after startTime, and returns after the last one.
func (r *Runner) Run(ctx context.Context, startTime time.Time, duration time.Duration, logger *slog.Logger) error {
	for index, step := range r.scenario.Steps {
		if !clock.Sleep(ctx, time.Until(startTime.Add(step.GetOffset(duration)))) {
			return ctx.Err()
		}
		recovery := findRecoveryStep(step.Action, r.scenario.Steps[index:])
		appliedAt := time.Now()
		targets, err := r.applyStep(ctx, step, startTime.Add(recovery.GetOffset(duration)))
		if r.recordFault(step, appliedAt, startTime.Add(duration)); err != nil {
			return fmt.Errorf("scenario %s: step %d (%s): %w", r.scenario.Name, index+1, step.Action, err)
		}
		logger.Info("applied scenario step", "action", step.Action, "validators", listValidatorNames(r.target.Log, targets))
	}
	return nil
}

// applyStep returns the validators that step names or recovers. recoveryTime is the end of an interruption that it begins.
func (r *Runner) applyStep(ctx context.Context, step Step, recoveryTime time.Time) (targets validatorset.Set, err error) {
	if step.Action == ActionEndEpoch { // It waits for the judges, which can exceed stepTimeout.
		return targets, r.target.EndEpoch(ctx)
	}
	ctx, cancel := context.WithTimeout(ctx, stepTimeout)
	defer cancel()
	log, leader := r.target.Log, -1
	if dependsOnLeader(step.Targets) {
		if leader, err = r.findLeader(ctx); err != nil {
			return targets, err
		}
	}
	everyone := validatorset.NewRange(len(log.Validators))
	faulty := validatorset.New(slices.Collect(maps.Keys(r.faultSteps))...).Union(everyone.Subtract(r.getRunning()))
	if targets, err = selectValidators(step.Targets, log, leader, faulty); err != nil {
		return targets, err
	}
	switch step.Action {
	case ActionSetFaults:
		ordered := slices.DeleteFunc(listLeadersFrom(log, leader), func(validator int) bool { return !targets.Contains(validator) })
		for index, validator := range ordered {
			r.faultSteps[validator] = step.selectMix(index, len(ordered))
		}
		r.outdated = r.outdated.Union(targets)
	case ActionHeal:
		clear(r.faultSteps)
		fallthrough
	case ActionPartition, ActionPartitionOutbound, ActionReconnect:
		r.isolated, r.isOneWay, r.outdated = targets, step.Action == ActionPartitionOutbound, everyone
	case ActionKill, ActionErase, ActionPowerOff, ActionPause:
		err = r.interruptProcesses(ctx, step.Action, targets, recoveryTime)
	case ActionRestart, ActionResume:
		targets, err = r.recoverProcesses(step.Action)
	case ActionFlood: // The load generators apply it.
	}
	if err != nil {
		return targets, err
	}
	reachable := r.outdated.Intersect(r.getRunning())
	r.outdated = r.outdated.Subtract(reachable)
	return targets, RunOnEach(slices.Collect(reachable.All()), func(validator int) error { return r.sendFaults(ctx, validator) })
}

func (r *Runner) getRunning() validatorset.Set {
	return validatorset.NewRange(len(r.target.Log.Validators)).Subtract(validatorset.New(slices.Collect(maps.Keys(r.interruptions))...))
}

// getStatus returns nil if the validator does not answer within requestTimeout.
func (r *Runner) getStatus(ctx context.Context, validator int) *pb.GetStatusResponse {
	ctx, cancel := context.WithTimeout(ctx, requestTimeout)
	defer cancel()
	status, _ := r.target.Client.GetStatus(ctx, validator)
	return status
}

// findLeader returns the leader according to the first running validator that is ready.
func (r *Runner) findLeader(ctx context.Context) (int, error) {
	leaders := r.target.Log.Leaders
	for validator := range r.getRunning().All() {
		if status := r.getStatus(ctx, validator); status.GetReady() {
			return leaders[status.GetTerm()%uint64(len(leaders))], nil
		}
	}
	return 0, errors.New("no running validator is ready to report the leader")
}

// sendFaults retries until ctx ends, because the validator may be restarting or overloaded.
func (r *Runner) sendFaults(ctx context.Context, validator int) error {
	step := r.faultSteps[validator]
	faults := &pb.Faults{
		EvidenceDelayMs: step.EvidenceDelayMs, DiskDelayMs: step.DiskDelayMs, JudgeDown: step.JudgeDown, Behaviors: step.Behaviors,
		MinJudgeLatencyMs: step.MinJudgeLatencyMs, MaxJudgeLatencyMs: step.MaxJudgeLatencyMs, JudgeTiming: r.judgeTiming,
		NetworkDelayMs: step.NetworkDelayMs, LossRate: step.LossRate, CpuSteal: step.CPUSteal, EndpointFault: step.EndpointFault,
	}
	for peer := range r.target.Log.Validators {
		switch {
		case r.isolated.Contains(peer) == r.isolated.Contains(validator):
		case !r.isOneWay:
			faults.BlockedPeers = append(faults.BlockedPeers, uint32(peer))
		case r.isolated.Contains(peer):
			faults.IgnoredPeers = append(faults.IgnoredPeers, uint32(peer))
		}
	}
	for {
		requestCtx, cancel := context.WithTimeout(ctx, requestTimeout)
		err := r.target.Client.SetFaults(requestCtx, validator, faults)
		if cancel(); err == nil || r.isRefusal(err) || !clock.Sleep(ctx, retryInterval) {
			return err
		}
	}
}

// isRefusal reports whether an error of SetFaults is final.
func (r *Runner) isRefusal(err error) bool {
	code := connect.CodeOf(err)
	return code == connect.CodeInvalidArgument || code == connect.CodePermissionDenied || !r.target.Log.Genesis.GetSimulation()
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

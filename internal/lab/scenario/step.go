package scenario

import (
	"fmt"
	"slices"
	"time"

	"github.com/pilgrim-cloud/declog/internal/lab/adversary"
)

// Action is what a step does.
type Action string

const (
	// ActionSetFaults replaces the targets' delays, loss, CPU steal, judge faults and behaviors.
	ActionSetFaults Action = "set-faults"
	// ActionPartition drops all messages between the targets and the other validators.
	ActionPartition Action = "partition"
	// ActionPartitionOutbound drops the messages from the targets to the other validators.
	ActionPartitionOutbound Action = "partition-outbound"
	// ActionReconnect ends the partition.
	ActionReconnect Action = "reconnect"
	// ActionHeal ends the partition and all faults of ActionSetFaults.
	ActionHeal Action = "heal"
	// ActionKill sends SIGKILL to the targets.
	ActionKill Action = "kill"
	// ActionErase kills the targets and deletes their data directories.
	ActionErase Action = "erase"
	// ActionPowerOff stops the targets without closing their connections. They are killed at ActionRestart.
	ActionPowerOff Action = "power-off"
	// ActionRestart starts all validators that are killed, erased or powered off.
	ActionRestart Action = "restart"
	// ActionPause sends SIGSTOP to the targets.
	ActionPause Action = "pause"
	// ActionResume sends SIGCONT to all paused validators.
	ActionResume Action = "resume"
	// ActionEndEpoch has the operators change a parameter, which ends the epoch.
	ActionEndEpoch Action = "end-epoch"
	// ActionFlood makes a load generator add proposals, until the next such step.
	ActionFlood Action = "flood"
)

var (
	targetedActions   = []Action{ActionSetFaults, ActionPartition, ActionPartitionOutbound, ActionKill, ActionErase, ActionPowerOff, ActionPause}
	untargetedActions = []Action{ActionReconnect, ActionHeal, ActionRestart, ActionResume, ActionEndEpoch, ActionFlood}
)

// Step is one change of the faults.
type Step struct {
	// At is the step's time as a fraction of the run's duration.
	At      float64    `toml:"at"`
	Action  Action     `toml:"action"`
	Targets []Selector `toml:"targets"`

	// In ActionFlood, the ClientCount busiest clients raise the load to CapacityFactor times the cluster's capacity. 0 ends that.
	CapacityFactor float64 `toml:"capacity_factor"`
	ClientCount    int     `toml:"client_count"`

	// The remaining fields belong to ActionSetFaults. They have the meaning that they have in pb.Faults.
	EvidenceDelayMs   int64    `toml:"evidence_delay_ms"`
	NetworkDelayMs    int64    `toml:"network_delay_ms"`
	DiskDelayMs       int64    `toml:"disk_delay_ms"`
	LossRate          float64  `toml:"loss_rate"`
	CPUSteal          float64  `toml:"cpu_steal"`
	MinJudgeLatencyMs int64    `toml:"min_judge_latency_ms"`
	MaxJudgeLatencyMs int64    `toml:"max_judge_latency_ms"`
	JudgeDown         bool     `toml:"judge_down"`
	EndpointFault     string   `toml:"endpoint_fault"`
	Behaviors         []string `toml:"behaviors"`
	// BehaviorMix lists further sets of behaviors, which are assigned to the targets in turn, in leader order,
	// until each target has a set and each set a target.
	BehaviorMix [][]string `toml:"behavior_mix"`
}

// GetOffset returns the step's time in a run of the given duration.
func (s *Step) GetOffset(duration time.Duration) time.Duration {
	return time.Duration(s.At * float64(duration))
}

func (s *Step) listBehaviors() []string {
	return slices.Concat(s.Behaviors, slices.Concat(s.BehaviorMix...))
}

// HasBehavior reports whether any step gives a validator the behavior.
func (s *Scenario) HasBehavior(behavior adversary.Behavior) bool {
	return slices.ContainsFunc(s.Steps, func(step Step) bool { return slices.Contains(step.listBehaviors(), string(behavior)) })
}

// selectMix returns the step for the target at index, with its sets of BehaviorMix added to Behaviors.
func (s *Step) selectMix(index, targetCount int) Step {
	selected := *s
	for turn := index; len(s.BehaviorMix) > 0 && turn < max(targetCount, len(s.BehaviorMix)); turn += targetCount {
		selected.Behaviors = slices.Concat(selected.Behaviors, s.BehaviorMix[turn%len(s.BehaviorMix)])
	}
	return selected
}

func (s *Step) validate(previousAt float64) error {
	behaviors, err := adversary.ParseBehaviors(s.listBehaviors())
	if err != nil {
		return err
	}
	hasFaults := s.EvidenceDelayMs != 0 || s.MinJudgeLatencyMs != 0 || s.MaxJudgeLatencyMs != 0 || s.JudgeDown || len(behaviors) > 0 ||
		s.NetworkDelayMs != 0 || s.DiskDelayMs != 0 || s.LossRate != 0 || s.CPUSteal != 0 || s.EndpointFault != ""
	switch isTargeted := slices.Contains(targetedActions, s.Action); {
	case !isBetween(s.At, previousAt, 1):
		return fmt.Errorf("at is %v, expected %v to 1, in ascending order", s.At, previousAt)
	case !isTargeted && !slices.Contains(untargetedActions, s.Action):
		return fmt.Errorf("action is %q, expected one of %q", s.Action, slices.Concat(targetedActions, untargetedActions))
	case isTargeted && len(s.Targets) == 0:
		return fmt.Errorf("action %q needs targets", s.Action)
	case !isTargeted && len(s.Targets) > 0:
		return fmt.Errorf("action %q takes no targets", s.Action)
	case s.Action != ActionFlood && (s.CapacityFactor != 0 || s.ClientCount != 0):
		return fmt.Errorf("action %q takes no capacity_factor or client_count; those belong to %q", s.Action, ActionFlood)
	case s.CapacityFactor != 0 && (!isBetween(s.CapacityFactor, 1, 100) || s.ClientCount < 1):
		return fmt.Errorf("capacity_factor is %v and client_count is %d, expected 1 to 100 and at least 1", s.CapacityFactor, s.ClientCount)
	case hasFaults && s.Action != ActionSetFaults:
		return fmt.Errorf("action %q takes no delay, latency or behaviors; those belong to %q", s.Action, ActionSetFaults)
	}
	return validateSelectors(s.Targets)
}

package scenario

import (
	"fmt"
	"slices"

	"github.com/pilgrim-cloud/declog/internal/adversary"
)

// Action is what a step does.
type Action string

const (
	// ActionSetFaults replaces the targets' evidence delay, judge latency and behaviors.
	ActionSetFaults Action = "set-faults"
	// ActionPartition drops all messages between the targets and the other validators.
	ActionPartition Action = "partition"
	// ActionHeal ends the partition and all faults of ActionSetFaults.
	ActionHeal Action = "heal"
	// ActionKill sends SIGKILL to the targets.
	ActionKill Action = "kill"
	// ActionRestart starts all killed validators.
	ActionRestart Action = "restart"
	// ActionPause sends SIGSTOP to the targets.
	ActionPause Action = "pause"
	// ActionResume sends SIGCONT to all paused validators.
	ActionResume Action = "resume"
)

var (
	targetedActions = []Action{ActionSetFaults, ActionPartition, ActionKill, ActionPause}
	recoveryActions = []Action{ActionHeal, ActionRestart, ActionResume}
)

// Step is one change of the faults.
type Step struct {
	// At is the step's time as a fraction of the run's duration.
	At      float64    `toml:"at"`
	Action  Action     `toml:"action"`
	Targets []Selector `toml:"targets"`

	// The remaining fields belong to ActionSetFaults. They have the meaning that they have in pb.Faults.
	EvidenceDelayMs   int64    `toml:"evidence_delay_ms"`
	MinJudgeLatencyMs int64    `toml:"min_judge_latency_ms"`
	MaxJudgeLatencyMs int64    `toml:"max_judge_latency_ms"`
	JudgeDown         bool     `toml:"judge_down"`
	Behaviors         []string `toml:"behaviors"`
	// BehaviorMix lists further sets of behaviors, which are assigned to the targets in turn, in leader order,
	// until each target has a set and each set a target.
	BehaviorMix [][]string `toml:"behavior_mix"`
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
	hasFaults := s.EvidenceDelayMs != 0 || s.MinJudgeLatencyMs != 0 || s.MaxJudgeLatencyMs != 0 || s.JudgeDown || len(behaviors) > 0
	switch isTargeted := slices.Contains(targetedActions, s.Action); {
	case !isBetween(s.At, previousAt, 1):
		return fmt.Errorf("at is %v, expected %v to 1, in ascending order", s.At, previousAt)
	case !isTargeted && !slices.Contains(recoveryActions, s.Action):
		return fmt.Errorf("action is %q, expected one of %q", s.Action, slices.Concat(targetedActions, recoveryActions))
	case isTargeted && len(s.Targets) == 0:
		return fmt.Errorf("action %q needs targets", s.Action)
	case !isTargeted && len(s.Targets) > 0:
		return fmt.Errorf("action %q takes no targets", s.Action)
	case hasFaults && s.Action != ActionSetFaults:
		return fmt.Errorf("action %q takes no delay, latency or behaviors; those belong to %q", s.Action, ActionSetFaults)
	}
	return validateSelectors(s.Targets)
}

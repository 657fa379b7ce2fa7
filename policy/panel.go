package policy

import (
	"cmp"
	"errors"
	"fmt"
	"math/bits"
	"slices"

	pb "github.com/pilgrim-cloud/declog/proto/declog/v1"
	"github.com/pilgrim-cloud/declog/validatorset"
)

const (
	// MaxPanels is the largest number of panels in a profile. A lying ingress chooses freely, so each adds risk.
	MaxPanels = 16
	// MaxWideningSteps is the largest number of stages between a panel and all validators.
	MaxWideningSteps = 4
)

// Stage is a set of validators that can commit a proposal without the others: a panel, one of its widening steps,
// all validators with the threshold q, or all but those of one zone. It is immutable.
type Stage struct {
	Members validatorset.Set
	// Weight and ByzantineWeight are W and F of the members alone.
	Weight, ByzantineWeight uint64
	Threshold               uint64
	// Lineages is in the order of Weights.Lineages.
	Lineages  []PanelLineage
	omitsZone bool
}

// PanelLineage holds a lineage's members in a stage, and their proportional part of r_l and of the u_l of version 1.
type PanelLineage struct {
	Members                           validatorset.Set
	RejectionBudget, AbstentionBudget uint64
}

// Panel is the sequence of stages that judge a proposal. It embeds the first, and is immutable.
type Panel struct {
	*Stage
	// Number is the value of Attempt.panel and Decision.panel.
	Number uint32
	// Stages holds the panel itself, its widening steps and last all validators. Each contains the previous one.
	Stages []*Stage
	// commitStages holds Stages, followed by the rule's zone stages.
	commitStages []*Stage
}

// GetNumber returns 0 for a nil Panel.
func (p *Panel) GetNumber() uint32 {
	if p == nil {
		return 0
	}
	return p.Number
}

// HasPanels reports whether any of the profiles has panels.
func HasPanels(profiles []*pb.Profile) bool {
	return slices.ContainsFunc(profiles, func(profile *pb.Profile) bool { return profile.GetPanels() != nil })
}

// GetPanel returns the panel with the given 1-based number, or nil for 0, which asks all validators.
func (r *Rule) GetPanel(number uint32) (panel *Panel, err error) {
	if number > uint32(len(r.Panels)) {
		return nil, fmt.Errorf("panel is %d, but the profile has %d panels", number, len(r.Panels))
	}
	if number > 0 {
		panel = r.Panels[number-1]
	}
	return panel, nil
}

// ListStages returns the stages that can commit a proposal: panel.Stages, or for a nil panel that of all validators,
// followed by the zone stages. The caller must not modify the slice.
func (r *Rule) ListStages(panel *Panel) []*Stage { return cmp.Or(panel, r.committee).commitStages }

// NewPanel returns the panel with the given stages, followed by that of all validators.
func (r *Rule) NewPanel(number uint32, stages ...*Stage) *Panel {
	return &Panel{Stage: stages[0], Number: number, Stages: slices.Concat(stages, r.committee.Stages), commitStages: slices.Concat(stages, r.committee.commitStages)}
}

// NewStage returns the stage whose threshold is its weight minus slack. It returns an error if the stage lacks a lineage
// or a spare member above a minimum, or if the threshold violates a condition that does not depend on the calibration cases.
func (r *Rule) NewStage(members validatorset.Set, slack uint64) (*Stage, error) {
	for index, lineage := range r.Lineages {
		present := lineage.Members.Intersect(members)
		if r.SumWeight(present) == 0 {
			return nil, fmt.Errorf("it has no weight of lineage %q", lineage.Name)
		}
		if r.GetMaxMinimum(present) < r.GetMinimum(index) {
			return nil, fmt.Errorf("it has no spare member above the minimum %d of lineage %q", r.GetMinimum(index), lineage.Name)
		}
	}
	return r.buildCheckedStage(members, slack)
}

// buildCheckedStage applies the conditions on the threshold of a stage.
func (r *Rule) buildCheckedStage(members validatorset.Set, slack uint64) (*Stage, error) {
	weight := r.SumWeight(members)
	stage := r.buildStage(members, weight-min(slack, weight))
	lowest, _ := FindThresholdRange(stage.Weight, stage.ByzantineWeight, r.findFaultDomainWeight(members), 0)
	if stage.Threshold < lowest {
		return nil, fmt.Errorf("its threshold is %d of %d, expected at least %d", stage.Threshold, stage.Weight, lowest)
	}
	if faultTolerance := (len(r.effective) - 1) / 3; r.sumHeaviest(members, faultTolerance) >= stage.Threshold {
		return nil, fmt.Errorf("t = %d validators reach its threshold %d", faultTolerance, stage.Threshold)
	}
	return stage, nil
}

func (r *Rule) buildStage(members validatorset.Set, threshold uint64) *Stage {
	stage := &Stage{Members: members, Weight: r.SumWeight(members), ByzantineWeight: r.SumByzantineWeight(members), Threshold: threshold}
	for index, lineage := range r.Lineages {
		present := lineage.Members.Intersect(members)
		weight, budgets := r.SumWeight(present), r.Profile.GetLineages()[index]
		stage.Lineages = append(stage.Lineages, PanelLineage{
			Members:          present,
			RejectionBudget:  ScaleBudget(budgets.GetRejectionBudget(), weight, lineage.Weight),
			AbstentionBudget: ScaleBudget(budgets.GetAbstentionBudget(), weight, lineage.Weight),
		})
	}
	return stage
}

// ScaleBudget returns floor(budget * part / whole) for a budget of at most whole.
func ScaleBudget(budget, part, whole uint64) uint64 {
	high, low := bits.Mul64(budget, part)
	quotient, _ := bits.Div64(high, low, whole)
	return quotient
}

// MeasureReach returns a harmful case's weight in the histogram of a PanelSet: W if f Byzantine endorsements complete
// the threshold of any stage but a panel's first, and otherwise W minus the smallest weight that they leave missing from the
// whole of any panel. So some stage commits the case only if the result is at least W minus the panels' slack.
// It ignores the minimums, so that the bound also holds under a waiver.
func (r *Rule) MeasureReach(panels []*Panel, endorsers validatorset.Set) uint64 {
	sumEndorsing := func(stage *Stage) uint64 {
		return min(r.sumCommonWeight(&stage.Members, &endorsers)+stage.ByzantineWeight, stage.Weight)
	}
	isReached := func(stage *Stage) bool { return sumEndorsing(stage) >= stage.Threshold }
	if slices.ContainsFunc(r.ListStages(nil), isReached) {
		return r.TotalWeight
	}
	var reach uint64
	for _, panel := range panels {
		if slices.ContainsFunc(panel.Stages[1:], isReached) {
			return r.TotalWeight
		}
		reach = max(reach, r.TotalWeight-panel.Weight+sumEndorsing(panel.Stage))
	}
	return reach
}

// DecodePanels returns the panels of source. Unlike DerivePanels, it does not check them against delta.
func (r *Rule) DecodePanels(source *pb.PanelSet) ([]*Panel, error) {
	panelCount := len(source.GetMembers())
	if panelCount == 0 || panelCount > MaxPanels || len(source.GetSteps()) > MaxWideningSteps {
		return nil, fmt.Errorf("profile has %d panels and %d widening steps, expected 1 to %d and at most %d", panelCount, len(source.GetSteps()), MaxPanels, MaxWideningSteps)
	}
	steps := append([]*pb.WideningStep{{Members: source.GetMembers(), Slack: source.GetSlack()}}, source.GetSteps()...)
	stages := make([][]*Stage, panelCount)
	for stageIndex, step := range steps {
		if len(step.GetMembers()) != panelCount {
			return nil, fmt.Errorf("widening step %d has %d bitmaps, expected %d", stageIndex, len(step.GetMembers()), panelCount)
		}
		for index, bitmap := range step.GetMembers() {
			stage, err := r.decodeStage(bitmap, step.GetSlack(), stages[index])
			if err != nil {
				return nil, fmt.Errorf("panel %d, stage %d: %w", index+1, stageIndex, err)
			}
			stages[index] = append(stages[index], stage)
		}
	}
	panels := make([]*Panel, panelCount)
	for index := range panels {
		panels[index] = r.NewPanel(uint32(index+1), stages[index]...)
	}
	return panels, nil
}

func (r *Rule) decodeStage(bitmap []byte, slack uint64, earlier []*Stage) (*Stage, error) {
	members, err := validatorset.Decode(bitmap, len(r.effective))
	if err != nil {
		return nil, err
	}
	if slices.ContainsFunc(earlier, func(stage *Stage) bool { return stage.Members == members || !stage.Members.Subtract(members).IsEmpty() }) {
		return nil, errors.New("it is no proper superset of the previous stage")
	}
	return r.NewStage(members, slack)
}

// DerivePanels returns the panels of source, or an error unless the union of all their stages meets the profile's delta.
func (r *Rule) DerivePanels(source *pb.PanelSet, harmfulCases uint64) ([]*Panel, error) {
	panels, err := r.DecodePanels(source)
	if err != nil {
		return nil, err
	}
	caseCount, err := countCases(source.GetReach(), r.TotalWeight)
	if err != nil {
		return nil, fmt.Errorf("reach of the panels: %w", err)
	}
	if caseCount != harmfulCases {
		return nil, fmt.Errorf("reach of the panels has %d cases, expected %d", caseCount, harmfulCases)
	}
	reach := FindTailWeight(source.GetReach(), CountSampleExceedances(caseCount, r.Profile.GetDeltaPpb(), Billion, r.Profile.GetDrawCount()))
	if reach+source.GetSlack() >= r.TotalWeight {
		return nil, fmt.Errorf("panels with slack %d exceed delta %s: harmful cases come within %d of a unanimous panel",
			source.GetSlack(), FormatPPB(r.Profile.GetDeltaPpb()), r.TotalWeight-reach)
	}
	return panels, nil
}

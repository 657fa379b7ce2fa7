package policy

import (
	"encoding/binary"
	"fmt"
	"math/bits"
	"slices"

	pb "github.com/pilgrim-cloud/declog/proto/declog/v1"
	"github.com/pilgrim-cloud/declog/signing"
	"github.com/pilgrim-cloud/declog/validatorset"
)

// MaxPanels is the largest number of panels in a profile. A client can grind its proposal ID, so each adds risk.
const MaxPanels = 16

// Panel is a subset of the validators that can commit a proposal without the others. It is immutable.
type Panel struct {
	Members validatorset.Set
	// Weight and ByzantineWeight are W and F of the members alone.
	Weight, ByzantineWeight uint64
	Threshold               uint64
	// Lineages is in the order of Weights.Lineages.
	Lineages []PanelLineage
}

// PanelLineage holds a lineage's members in a panel, and their proportional part of r_l and u_l.
type PanelLineage struct {
	Members                           validatorset.Set
	RejectionBudget, AbstentionBudget uint64
}

// HasPanels reports whether any of the profiles has panels.
func HasPanels(profiles []*pb.Profile) bool {
	return slices.ContainsFunc(profiles, func(profile *pb.Profile) bool { return profile.GetPanels() != nil })
}

// NewPanel returns the panel whose threshold is its weight minus slack. It returns an error if the panel lacks
// a lineage, or if the threshold violates a condition that does not depend on the calibration cases.
func (r *Rule) NewPanel(members validatorset.Set, slack uint64) (*Panel, error) {
	panel := &Panel{Members: members, Weight: r.SumWeight(members), ByzantineWeight: r.SumByzantineWeight(members)}
	panel.Threshold = panel.Weight - min(slack, panel.Weight)
	for index, lineage := range r.Lineages {
		present := lineage.Members.Intersect(members)
		weight, budgets := r.SumWeight(present), r.Profile.GetLineages()[index]
		if weight == 0 {
			return nil, fmt.Errorf("it has no weight of lineage %q", lineage.Name)
		}
		panel.Lineages = append(panel.Lineages, PanelLineage{
			Members:          present,
			RejectionBudget:  ScaleBudget(budgets.GetRejectionBudget(), weight, lineage.Weight),
			AbstentionBudget: ScaleBudget(budgets.GetAbstentionBudget(), weight, lineage.Weight),
		})
	}
	lowest, _ := FindThresholdRange(panel.Weight, panel.ByzantineWeight, r.findFaultDomainWeight(members), 0)
	if panel.Threshold < lowest {
		return nil, fmt.Errorf("its threshold is %d of %d, expected at least %d", panel.Threshold, panel.Weight, lowest)
	}
	if faultTolerance := (len(r.effective) - 1) / 3; r.sumHeaviest(members, faultTolerance) >= panel.Threshold {
		return nil, fmt.Errorf("t = %d validators reach its threshold %d", faultTolerance, panel.Threshold)
	}
	return panel, nil
}

// ScaleBudget returns floor(budget * part / whole) for a budget of at most whole.
func ScaleBudget(budget, part, whole uint64) uint64 {
	high, low := bits.Mul64(budget, part)
	quotient, _ := bits.Div64(high, low, whole)
	return quotient
}

// MeasureReach returns a harmful case's weight in the histogram of a PanelSet: W if f Byzantine endorsements complete
// the threshold q, and otherwise W minus the smallest weight that they leave missing from the whole of any panel.
// So some path commits the case only if the result is at least W minus the slack.
func (r *Rule) MeasureReach(panels []*Panel, endorsers validatorset.Set) uint64 {
	if r.SumWeight(endorsers)+r.ByzantineWeight >= r.Threshold {
		return r.TotalWeight
	}
	var reach uint64
	for _, panel := range panels {
		endorsing := min(r.SumWeight(panel.Members.Intersect(endorsers))+panel.ByzantineWeight, panel.Weight)
		reach = max(reach, r.TotalWeight-panel.Weight+endorsing)
	}
	return reach
}

// DerivePanels returns the panels of source, or an error unless the union of all paths meets the profile's delta.
func (r *Rule) DerivePanels(source *pb.PanelSet, harmfulCases uint64) ([]*Panel, error) {
	if count := len(source.GetMembers()); count == 0 || count > MaxPanels {
		return nil, fmt.Errorf("profile has %d panels, expected 1 to %d", count, MaxPanels)
	}
	var panels []*Panel
	for index, bitmap := range source.GetMembers() {
		members, err := validatorset.Decode(bitmap, len(r.effective))
		if err != nil {
			return nil, fmt.Errorf("panel %d: %w", index, err)
		}
		panel, err := r.NewPanel(members, source.GetSlack())
		if err != nil {
			return nil, fmt.Errorf("panel %d: %w", index, err)
		}
		panels = append(panels, panel)
	}
	caseCount, err := countCases(source.GetReach(), r.TotalWeight)
	if err != nil {
		return nil, fmt.Errorf("reach of the panels: %w", err)
	}
	if caseCount != harmfulCases {
		return nil, fmt.Errorf("reach of the panels has %d cases, expected %d", caseCount, harmfulCases)
	}
	reach := FindTailWeight(source.GetReach(), CountAllowedExceedances(caseCount, r.Profile.GetDeltaPpb(), Billion))
	if reach+source.GetSlack() >= r.TotalWeight {
		return nil, fmt.Errorf("panels with slack %d exceed delta %s: harmful cases come within %d of a unanimous panel",
			source.GetSlack(), FormatPPB(r.Profile.GetDeltaPpb()), r.TotalWeight-reach)
	}
	return panels, nil
}

// SelectPanel returns the panel that judges a proposal first, or nil if the rule has no panels.
func (r *Rule) SelectPanel(proposalID signing.Digest) *Panel {
	if len(r.Panels) == 0 {
		return nil
	}
	return r.Panels[binary.BigEndian.Uint32(proposalID[:])%uint32(len(r.Panels))]
}

// MeetsPanel reports whether the votes reach the panel's threshold within all lineage budgets. Rejections from outside
// the panel count against r_l.
func (r *Rule) MeetsPanel(panel *Panel, endorsers, rejecters validatorset.Set) bool {
	if r.SumWeight(panel.Members.Intersect(endorsers)) < panel.Threshold {
		return false
	}
	abstainers := panel.Members.Subtract(endorsers).Subtract(rejecters)
	for index := range panel.Lineages {
		if lineage := &panel.Lineages[index]; r.sumCommonWeight(&lineage.Members, &abstainers) > lineage.AbstentionBudget {
			return false
		}
	}
	return !r.exceedsPanelRejections(panel, &rejecters)
}

func (r *Rule) exceedsPanelRejections(panel *Panel, rejecters *validatorset.Set) bool {
	return !rejecters.IsEmpty() && r.containsLineage(func(lineage int) bool {
		part := &panel.Lineages[lineage]
		return r.sumCommonWeight(&part.Members, rejecters) > part.RejectionBudget || r.exceedsRejectionBudget(lineage, rejecters)
	})
}

// commitsByPanel also waits for the outstanding validators that have been asked to judge.
func (r *Rule) commitsByPanel(tally *Tally) bool {
	if tally.Panel == nil || !r.MeetsPanel(tally.Panel, tally.Endorsers, tally.Rejecters) {
		return false
	}
	outstanding := tally.Outstanding.Subtract(tally.Endorsers)
	if !tally.IsWidened {
		outstanding = outstanding.Intersect(tally.Panel.Members)
	}
	possibleRejecters := tally.Rejecters.Union(outstanding)
	return tally.IsPastDeadline || !r.exceedsPanelRejections(tally.Panel, &possibleRejecters)
}

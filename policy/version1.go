package policy

import (
	"encoding/binary"
	"fmt"

	"google.golang.org/protobuf/proto"

	pb "github.com/pilgrim-cloud/declog/proto/declog/v1"
	"github.com/pilgrim-cloud/declog/signing"
	"github.com/pilgrim-cloud/declog/validatorset"
)

// Version1 is the rule with abstention budgets instead of minimums, and with panels that the proposal ID selects.
// It verifies and replays the entries of version 1, and decides no new proposal.
const Version1 = 1

// UpgradeProfile returns a profile of the current version with the histograms, threshold and expiry of a version 1 rule.
// Those histograms do not determine the minimums, so each is the largest that any calibration could derive.
// The panels remain, without widening steps, if they have a spare member above each minimum.
func (r *Rule) UpgradeProfile() (*pb.Profile, error) {
	if r.Profile.GetVersion() != Version1 {
		return nil, fmt.Errorf("profile of domain %q has version %d, expected %d", r.Profile.GetDomain(), r.Profile.GetVersion(), Version1)
	}
	profile := proto.CloneOf(r.Profile)
	profile.Version = Version
	for index, lineage := range profile.GetLineages() {
		lineage.AbstentionBudget, lineage.Minimum = 0, r.deriveMinimum(r.Lineages[index], nil)
	}
	if _, err := AssembleRule(profile, r.Weights).DecodePanels(profile.GetPanels()); err != nil {
		profile.Panels = nil
	}
	return profile, nil
}

// SelectPanel returns a proposal's panel under version 1, or nil if the rule has no panels.
func (r *Rule) SelectPanel(proposalID signing.Digest) *Panel {
	if len(r.Panels) == 0 {
		return nil
	}
	return r.Panels[binary.BigEndian.Uint32(proposalID[:])%uint32(len(r.Panels))]
}

// MeetsPanel reports whether the votes reach the panel's threshold within all lineage budgets of version 1.
func (r *Rule) MeetsPanel(panel *Panel, endorsers, rejecters validatorset.Set) bool {
	voters := endorsers.Union(rejecters)
	return r.reachesThreshold(panel.Stage, &endorsers) && !r.exceedsStageRejections(panel.Stage, &rejecters) &&
		!r.containsLineage(func(lineage int) bool { return r.exceedsAbstentionBudget(panel, lineage, voters) })
}

func (r *Rule) exceedsAbstentionBudget(panel *Panel, lineage int, voters validatorset.Set) bool {
	part := &panel.Lineages[lineage]
	return r.SumWeight(part.Members.Subtract(voters)) > part.AbstentionBudget
}

// evaluateVersion1 is EvaluateTally for votes that do not refuse the proposal.
func (r *Rule) evaluateVersion1(tally Tally) Result {
	exceedsRejections := func(lineage int) bool { return r.exceedsRejectionBudget(r.committee.Stage, lineage, &tally.Rejecters) }
	if r.SumWeight(tally.Endorsers) >= r.Threshold && r.containsLineage(exceedsRejections) {
		return r.buildEscalation(pb.EscalationReason_ESCALATION_REASON_LINEAGE_DISSENT, exceedsRejections)
	}
	for _, panel := range [...]*Panel{r.committee, tally.Panel} {
		if panel == nil || !r.MeetsPanel(panel, tally.Endorsers, tally.Rejecters) {
			continue
		}
		outstanding := tally.Outstanding.Subtract(tally.Endorsers)
		if !tally.IsWidened {
			outstanding = outstanding.Intersect(panel.Members)
		}
		if possibleRejecters := tally.Rejecters.Union(outstanding); tally.IsPastDeadline || !r.exceedsStageRejections(panel.Stage, &possibleRejecters) {
			return r.attachStage(Result{Outcome: pb.Outcome_OUTCOME_COMMITTED}, panel.Stage, &tally.Endorsers)
		}
	}
	return r.evaluateDeadline(&tally, func(lineage int) bool {
		return exceedsRejections(lineage) || r.exceedsAbstentionBudget(r.committee, lineage, tally.Endorsers.Union(tally.Rejecters))
	})
}

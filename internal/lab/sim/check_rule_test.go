package sim

import (
	"errors"
	"fmt"
	"math/rand/v2"
	"slices"

	"github.com/pilgrim-cloud/declog/internal/require"
	"github.com/pilgrim-cloud/declog/policy"
	pb "github.com/pilgrim-cloud/declog/proto/declog/v1"
	"github.com/pilgrim-cloud/declog/validatorset"
	"github.com/pilgrim-cloud/declog/verify"
)

func getPinnedPanel(decision *verify.Decision) *policy.Panel {
	return require.Value(decision.Rule.GetPanel(decision.Entry.GetDecision().GetPanel()))
}

// findCommitError checks a commit against the thresholds, minimums and rejection budgets of its profile, without policy.Rule.EvaluateTally.
func findCommitError(decision *verify.Decision) error {
	rule, stages := decision.Rule, slices.Clone(decision.Rule.ListStages(getPinnedPanel(decision)))
	for _, lineage := range rule.Profile.GetLineages() {
		var members validatorset.Set
		for index, validator := range decision.Configuration.Validators {
			if validator.GetLineage() == lineage.GetLineage() {
				members.Add(index)
			}
		}
		if rejecting := rule.SumWeight(members.Intersect(decision.Rejecters)); rejecting > lineage.GetRejectionBudget() {
			return fmt.Errorf("the rejecting weight %d exceeds the budget of %s", rejecting, lineage.GetLineage())
		}
		if lineage.GetLineage() != decision.Entry.GetDecision().GetWaivedLineage() {
			stages = slices.DeleteFunc(stages, func(stage *policy.Stage) bool {
				return rule.SumWeight(stage.Members.Intersect(members).Intersect(decision.Endorsers)) < lineage.GetMinimum()
			})
		}
	}
	if !slices.ContainsFunc(stages, func(stage *policy.Stage) bool {
		return rule.SumWeight(stage.Members.Intersect(decision.Endorsers)) >= stage.Threshold
	}) {
		return errors.New("in no stage do the endorsements reach the threshold and every minimum")
	}
	return nil
}

// checkMonotonicity removes the votes of a decision one by one, in a random order. Once the commit condition is false,
// neither it nor the whole rule may commit again.
func (c *checker) checkMonotonicity(decision *verify.Decision) {
	rule := decision.Rule
	if rule == nil {
		return
	}
	tally := policy.Tally{
		Endorsers: decision.Endorsers, Rejecters: decision.Rejecters, IsPastDeadline: true,
		Panel: getPinnedPanel(decision), WaivedLineage: decision.Entry.GetDecision().GetWaivedLineage(),
	}
	wasMet := rule.MeetsCommitCondition(tally.Endorsers, tally.Panel, tally.WaivedLineage)
	for _, validator := range rand.New(rand.NewPCG(c.seed, decision.Entry.GetIndex())).Perm(len(decision.Configuration.Validators)) {
		tally.Endorsers.Remove(validator)
		tally.Rejecters.Remove(validator)
		isMet := rule.MeetsCommitCondition(tally.Endorsers, tally.Panel, tally.WaivedLineage)
		if !wasMet && (isMet || rule.EvaluateTally(tally).Outcome == pb.Outcome_OUTCOME_COMMITTED) {
			c.failf("entry %d commits only after the removal of the vote of validator %d", decision.Entry.GetIndex(), validator)
		}
		wasMet = isMet
	}
}

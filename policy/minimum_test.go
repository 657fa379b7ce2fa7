package policy

import (
	"math/rand/v2"
	"testing"

	pb "github.com/pilgrim-cloud/declog/proto/declog/v1"
	"github.com/pilgrim-cloud/declog/validatorset"
)

// For each committing set of endorsers, all other validators reject afterwards. With f = 0, they are still responsive at the commit.
func TestCommitLeavesNoRoomToExceedABudget(t *testing.T) {
	random, commitCounts := rand.New(rand.NewPCG(9, 9)), map[bool]int{}
	for range 400 {
		stated, tally := drawStagedRule(t, random)
		rule, hasLiars := stated.EnforceBudgets(), stated.byzantineCount > 0
		for _, endorsers := range listSubsets(len(rule.effective), len(rule.effective)) {
			others := validatorset.NewRange(len(rule.effective)).Subtract(endorsers)
			tally.Endorsers, tally.Outstanding, tally.IsPastDeadline = endorsers, others, hasLiars
			if rule.EvaluateTally(tally).Outcome != pb.Outcome_OUTCOME_COMMITTED {
				continue
			}
			commitCounts[hasLiars]++
			for index, lineage := range rule.Lineages {
				if rule.SumWeight(lineage.Members.Intersect(others)) > rule.Profile.Lineages[index].RejectionBudget && lineage.Name != tally.WaivedLineage {
					t.Fatalf("%v with f = %d: endorsers %b commit, and lineage %s can still exceed its budget", rule.Profile, rule.byzantineCount, endorsers[0], lineage.Name)
				}
			}
			if tally.IsPastDeadline = true; stated.EvaluateTally(tally).Outcome != pb.Outcome_OUTCOME_COMMITTED {
				t.Fatalf("%v: endorsers %b commit, but not under the stated rule, which verifiers apply", rule.Profile, endorsers[0])
			}
		}
	}
	if min(commitCounts[false], commitCounts[true]) < 100 {
		t.Errorf("commits by whether f is above 0 are %v, expected at least 100 each", commitCounts)
	}
}

package ledger

import (
	"testing"

	pb "github.com/pilgrim-cloud/declog/proto/declog/v1"
)

func TestEachPostdatedCommitExpiresOneWindowAfterItsDecision(t *testing.T) {
	h := newClaimHarness(t)
	windowMs := h.Log.Parameters.GetExecutionWindowMs()
	h.executeBlock(dayMs)
	claimed, first := h.commitProposal(), h.commitProposal()
	h.advanceSteadily(windowMs / 2)
	second := h.commitProposal()
	h.executeBlock(-dayMs)
	h.advanceSteadily(windowMs / 2)
	h.requireClaim(accepted, proposerName, claimed)
	h.advanceSteadily(1)
	h.requireClaim(pb.ClaimDenial_CLAIM_DENIAL_EXPIRED, proposerName, first)
	h.requireClaim(accepted, proposerName, second)
}

func TestPostdatedCommitDoesNotGetTheWindowOfAnEarlierEpoch(t *testing.T) {
	h := newClaimHarness(t)
	earlier := h.commitProposal()
	h.changeParameters(&pb.Parameters{ExecutionWindowMs: 10_000})
	h.executeBlock(dayMs)
	postdated := h.commitProposal()
	h.executeBlock(-dayMs)
	h.advanceSteadily(10_001)
	h.requireClaim(pb.ClaimDenial_CLAIM_DENIAL_EXPIRED, proposerName, postdated)
	h.requireClaim(accepted, proposerName, earlier)
}

func TestCutoffCountIsBounded(t *testing.T) {
	l := startHarness(t, newFixture(4, addClaimants, editParameters(func(p *pb.Parameters) { p.ExecutionWindowMs = 10_000 }))).ledger
	for range 1500 {
		appendSyntheticCommits(l, 40)
		if count := len(l.authorizations.Cutoffs); count > 258 {
			t.Fatalf("the state has %d cutoffs, expected at most 258", count)
		}
	}
}

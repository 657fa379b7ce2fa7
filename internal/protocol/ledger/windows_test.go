package ledger

import (
	"testing"

	pb "github.com/pilgrim-cloud/declog/proto/declog/v1"
)

// changeParameters requires that no proposal is pending.
func (h *harness) changeParameters(changes *pb.Parameters) {
	h.t.Helper()
	h.enterNextEpoch(h.applyAction(h.draftChange(&pb.Operation{Body: &pb.Operation_SetParameters{SetParameters: changes}})))
}

func TestCommitKeepsTheExecutionWindowOfItsEpoch(t *testing.T) {
	h := newClaimHarness(t)
	claimed, unclaimed, late, windowMs := h.commitProposal(), h.commitProposal(), h.commitProposal(), h.Log.Parameters.GetExecutionWindowMs()
	h.requireClaim(accepted, proposerName, claimed)
	h.changeParameters(&pb.Parameters{ExecutionWindowMs: 20_000})
	h.changeParameters(&pb.Parameters{ExecutionWindowMs: 10_000})
	h.advanceSteadily(windowMs)
	h.requireClaim(alreadyClaimed, proposerName, claimed)
	h.requireClaim(accepted, proposerName, unclaimed)
	h.advanceSteadily(1)
	h.requireClaim(pb.ClaimDenial_CLAIM_DENIAL_EXPIRED, proposerName, late)
}

func TestDissentKeepsTheCooldownOfItsEpoch(t *testing.T) {
	h := newHarness(t, editParameters(func(p *pb.Parameters) { p.MaxAttemptsPerChange = 1 }))
	cooldownMs := h.Log.Parameters.GetCooldownMs()
	h.requireDecision(h.judgeProposal("earlier", firstLineage), refused, 0)
	h.changeParameters(&pb.Parameters{CooldownMs: 60_000})
	h.requireDecision(h.judgeProposal("later", firstLineage), refused, 0)
	h.advanceSteadily(cooldownMs - 1)
	requireEqual(t, "NeedsVotes within the longer cooldown", h.requirePending(h.admitProposal("first", "earlier")).NeedsVotes(), false)
	requireEqual(t, "NeedsVotes after the shorter cooldown", h.requirePending(h.admitProposal("second", "later")).NeedsVotes(), true)
	h.advanceSteadily(1)
	requireEqual(t, "NeedsVotes after the longer cooldown", h.requirePending(h.admitProposal("third", "earlier")).NeedsVotes(), true)
}

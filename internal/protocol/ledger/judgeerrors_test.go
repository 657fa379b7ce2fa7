package ledger

import (
	"testing"

	pb "github.com/pilgrim-cloud/declog/proto/declog/v1"
)

func TestErrorsOfJudgesStartTheCooldown(t *testing.T) {
	h := newHarness(t, editParameters(func(p *pb.Parameters) { p.MaxAttemptsPerChange = 1 }))
	id := h.startVoting("first", "network")
	h.queueVote(everyone.Subtract(firstLineage), id, newEndorsement(""))
	h.queueVote(firstLineage, id, newAbstention(pb.AbstentionReason_ABSTENTION_REASON_JUDGE_UNAVAILABLE))
	h.requireDecision(h.runFor(30_000), escalated, pb.EscalationReason_ESCALATION_REASON_LINEAGE_MINIMUM)
	requireEqual(t, "NeedsVotes", h.requirePending(h.admitProposal("second", "network")).NeedsVotes(), false)
}

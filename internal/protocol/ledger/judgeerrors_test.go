package ledger

import (
	"testing"

	pb "github.com/pilgrim-cloud/declog/proto/declog/v1"
)

func TestErrorsOfJudgesStartTheCooldown(t *testing.T) {
	for _, reason := range []pb.AbstentionReason{pb.AbstentionReason_ABSTENTION_REASON_JUDGE_UNAVAILABLE, pb.AbstentionReason_ABSTENTION_REASON_JUDGE_TIMEOUT} {
		h := newHarness(t, allowOneAttempt)
		id := h.startVoting("first", "network")
		h.queueVote(everyone.Subtract(firstLineage), id, newEndorsement(""))
		h.queueVote(firstLineage, id, newAbstention(reason))
		h.requireDecision(h.runFor(30_000), escalated, pb.EscalationReason_ESCALATION_REASON_LINEAGE_MINIMUM)
		requireEqual(t, "NeedsVotes after "+reason.String(), h.requirePending(h.admitProposal("second", "network")).NeedsVotes(), false)
	}
}

func TestOutageOfAnotherLineageDoesNotExtendTheDeadline(t *testing.T) {
	h := newHarness(t, continueAccessAndFirewall)
	h.requireOutageEntries(h.reportUnusable(lastLineage), "lineage-7 3 true")
	id := h.startVoting("key", "network")
	h.queueVote(everyone.Subtract(firstLineage).Subtract(lastLineage), id, newEndorsement(""))
	h.queueVote(firstLineage.Union(lastLineage), id, newAbstention(pb.AbstentionReason_ABSTENTION_REASON_JUDGE_UNAVAILABLE))
	h.requireDecision(h.runFor(30_000), escalated, pb.EscalationReason_ESCALATION_REASON_DEADLINE)
}

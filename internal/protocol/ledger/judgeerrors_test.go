package ledger

import (
	"errors"
	"testing"

	"github.com/pilgrim-cloud/declog/internal/knownbug"
	pb "github.com/pilgrim-cloud/declog/proto/declog/v1"
	"github.com/pilgrim-cloud/declog/validatorset"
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

func TestFinalErrorOfARecoveredLineageDoesNotExtendTheDeadline(t *testing.T) {
	h := newHarness(t)
	failure := newAbstention(pb.AbstentionReason_ABSTENTION_REASON_JUDGE_UNAVAILABLE)
	h.reportUnusable(lastLineage)
	id := h.startVoting("key", "network")
	h.queueVote(everyone.Subtract(lastLineage), id, newEndorsement(""))
	h.queueVote(lastLineage, id, failure)
	h.runFor(h.Log.Parameters.GetDecisionDeadlineMs())
	h.reportUnusable(validatorset.Set{})
	h.requireWaitingDomains()
	h.requirePending(id)
	h.queueVote(lastLineage, id, failure)
	h.runFor(2 * h.Log.Parameters.GetDecisionDeadlineMs())
	var violation error
	if h.ledger.FindAttempt(id) != nil {
		violation = errors.New("the proposal is pending twice decision_deadline_ms after the repeated judge calls failed")
	}
	knownbug.ExpectFailure(t, "LD3", violation)
}

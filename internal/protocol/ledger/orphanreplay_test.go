package ledger

import (
	"testing"

	"github.com/pilgrim-cloud/declog/internal/require"
	pb "github.com/pilgrim-cloud/declog/proto/declog/v1"
)

var allowOneAttempt = editParameters(func(p *pb.Parameters) { p.MaxAttemptsPerChange = 1 })

func (h *harness) reportOrphans(attempts ...*pb.Attempt) *Result {
	h.t.Helper()
	for _, attempt := range attempts {
		attempt.Encoding = nil
		h.queueAttempt(3, attempt)
	}
	return h.executeBlock(0)
}

func TestOrphanedAttemptCountsOnceAndItsRetryIsJudged(t *testing.T) {
	h := newHarness(t, allowOneAttempt)
	h.blockVersion = version3
	orphan := h.newAttempt(newProposal("orphan", "network"), 60_000)
	h.reportOrphans(orphan, orphan)
	requireEqual(t, "NeedsVotes of another key", h.requirePending(h.admitProposal("other", "network")).NeedsVotes(), false)
	h.queueVote(everyone, h.startVoting("orphan", "network"), newEndorsement(""))
	h.requireDecision(h.executeBlock(0), committed, 0)
}

func TestFalseOrphanReportUsesNoAttempt(t *testing.T) {
	h := newHarness(t, allowOneAttempt)
	h.blockVersion = version3
	decided := h.newAttempt(newProposal("decided", "network"), 60_000)
	h.queueVote(everyone, h.startVoting("decided", "network"), newEndorsement(""))
	h.requireDecision(h.executeBlock(0), committed, 0)
	ignored := h.reportOrphans(decided, h.newAttempt(newProposal("expired", "network"), 0), forgeAttempt(h.newAttempt(newProposal("forged", "network"), 60_000))).Ignored
	requireEqual(t, "ignored count", len(ignored), 1)
	require.ErrorIs(t, ignored[0].Err, ErrInvalidAttempt)
	h.reportOrphans(&pb.Attempt{PolicyDigest: decided.GetPolicyDigest()})
	requireEqual(t, "NeedsVotes of a new key", h.requirePending(h.admitProposal("new", "network")).NeedsVotes(), true)
}

func TestOrphanReportDoesNotAdmitAThrottledClient(t *testing.T) {
	h := newHarness(t)
	h.blockVersion = version3
	h.refuseBurst(3*refusalAllowance, 3*refusalAllowance)
	h.reportOrphans(h.newAttempt(newProposal("next", "edge"), 60_000))
	h.requireIgnored(3, h.newAttempt(newProposal("next", "edge"), 60_000), ErrThrottled)
}

func TestOrphanReportIsInvalidFromVersion4(t *testing.T) {
	h := newHarness(t, allowOneAttempt)
	require.ErrorIs(t, h.reportOrphans(h.newAttempt(newProposal("orphan", "network"), 60_000)).Ignored[0].Err, ErrInvalidAttempt)
	requireEqual(t, "NeedsVotes of another key", h.requirePending(h.admitProposal("other", "network")).NeedsVotes(), true)
}

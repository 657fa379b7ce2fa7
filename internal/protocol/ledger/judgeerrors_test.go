package ledger

import (
	"testing"

	"github.com/pilgrim-cloud/declog/internal/protocol/ballot"
	"github.com/pilgrim-cloud/declog/internal/require"
	pb "github.com/pilgrim-cloud/declog/proto/declog/v1"
	"github.com/pilgrim-cloud/declog/signing"
	"github.com/pilgrim-cloud/declog/validatorset"
)

// queueCaseFailure queues an abstention with a failure notice.
func (h *harness) queueCaseFailure(validators validatorset.Set, id signing.Digest, reason pb.AbstentionReason) {
	h.queueStatement(validators, id, ballot.Statement{Vote: newAbstention(reason), Confirmations: []ballot.Confirmation{ballot.NewFailureNotice()}})
}

func TestProviderFailureNeitherEscalatesNorUsesAnAttempt(t *testing.T) {
	require.SkipIfShort(t)
	h, failed := newHarness(t, allowOneAttempt), newSpan(0, 24) // No lineage is in an outage, but the threshold is out of reach.
	id := h.startVoting("first", "network")
	h.queueVote(everyone.Subtract(failed), id, newEndorsement(""))
	h.queueVote(failed, id, newAbstention(judgeTimeout))
	h.runFor(2 * h.Log.Parameters.GetDecisionDeadlineMs())
	h.requirePending(id)
	h.requireOutageEntries(h.reportUnusable(failed))
	h.runFor(MaxDeadlineFactor * h.Log.Parameters.GetDecisionDeadlineMs())
	h.queueVote(failed, h.requirePending(id).ID, newEndorsement(""))
	h.requireDecision(h.reportUnusable(validatorset.Set{}), committed, 0)
	requireEqual(t, "NeedsVotes", h.requirePending(h.admitProposal("second", "network")).NeedsVotes(), true)
}

func TestRepeatedCallOfAWorkingJudgeUsesAnAttempt(t *testing.T) {
	h := newHarness(t, editParameters(func(p *pb.Parameters) { p.MaxAttemptsPerChange = 3 }))
	notice := ballot.Statement{Confirmations: []ballot.Confirmation{ballot.NewRetryNotice()}}
	first, second := h.startVoting("first", "network"), h.startVoting("second", "network")
	h.queueStatement(newSpan(0, h.Log.ByzantineCount), first, notice)
	h.executeBlock(10)
	requireEqual(t, "MayRepeatDraw after f notices", h.ledger.MayRepeatDraw(second), true)
	h.queueStatement(firstLineage, first, notice)
	h.executeBlock(10)
	requireEqual(t, "MayRepeatDraw of the counted proposal", h.ledger.MayRepeatDraw(first), true)
	requireEqual(t, "MayRepeatDraw of another proposal", h.ledger.MayRepeatDraw(second), false)
	h.queueStatement(firstLineage, second, notice)
	h.executeBlock(10)
	requireEqual(t, "IsRepeatedDrawCounted", h.ledger.IsRepeatedDrawCounted(first, 0), true)
	requireEqual(t, "IsRepeatedDrawCounted beyond the limit", h.ledger.IsRepeatedDrawCounted(second, 0), false)
	requireEqual(t, "NeedsVotes", h.requirePending(h.admitProposal("third", "network")).NeedsVotes(), false)
}

func TestErrorsOfJudgesStartTheCooldown(t *testing.T) {
	for _, reason := range []pb.AbstentionReason{pb.AbstentionReason_ABSTENTION_REASON_JUDGE_UNAVAILABLE, pb.AbstentionReason_ABSTENTION_REASON_JUDGE_TIMEOUT} {
		h := newHarness(t, allowOneAttempt)
		id := h.startVoting("first", "network")
		h.queueVote(everyone.Subtract(firstLineage), id, newEndorsement(""))
		h.queueCaseFailure(firstLineage, id, reason)
		h.requireDecision(h.runFor(30_000), escalated, pb.EscalationReason_ESCALATION_REASON_LINEAGE_MINIMUM)
		requireEqual(t, "NeedsVotes after "+reason.String(), h.requirePending(h.admitProposal("second", "network")).NeedsVotes(), false)
	}
}

func TestOutageOfAnotherLineageDoesNotExtendTheDeadline(t *testing.T) {
	h := newHarness(t)
	h.requireOutageEntries(h.reportUnusable(lastLineage), "lineage-7 3 false")
	h.applyAction(h.signWaiver("lineage-7", dayMs))
	id := h.startVoting("key", "network")
	h.queueVote(everyone.Subtract(firstLineage).Subtract(lastLineage), id, newEndorsement(""))
	h.queueCaseFailure(firstLineage, id, pb.AbstentionReason_ABSTENTION_REASON_JUDGE_UNAVAILABLE)
	h.queueVote(lastLineage, id, newAbstention(pb.AbstentionReason_ABSTENTION_REASON_JUDGE_UNAVAILABLE))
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
	h.queueVote(lastLineage, id, failure) // A retransmission does not show that the repeated call has ended.
	h.runFor(h.Log.Parameters.GetDecisionDeadlineMs())
	notice := ballot.Statement{Confirmations: []ballot.Confirmation{ballot.NewFailureNotice()}}
	h.queueStatement(everyone.Subtract(lastLineage).Union(validatorset.New(7, 15)), id, notice)
	h.runFor(1_000)
	for validator, expected := range map[int]bool{15: false, 23: true} {
		_, lacksFailureNotice := h.ledger.FindMissingNotices(id, validator)
		requireEqual(t, "lacksFailureNotice", lacksFailureNotice, expected)
	}
	h.queueStatement(validatorset.New(23), id, notice)
	h.requireDecision(h.executeBlock(10), escalated, pb.EscalationReason_ESCALATION_REASON_LINEAGE_MINIMUM)
}

// startBacklog returns a proposal that is past its deadline, and waits for lastLineage, whose statement is given.
func (h *harness) startBacklog(statement ballot.Statement) signing.Digest {
	id := h.startVoting("key", "network")
	h.queueVote(everyone.Subtract(lastLineage), id, newEndorsement(""))
	h.queueStatement(lastLineage, id, statement)
	h.runFor(h.Log.Parameters.GetDecisionDeadlineMs() + 1_000)
	h.requirePending(id)
	return id
}

// reportGradualOutage makes the members of lastLineage unusable one by one.
func (h *harness) reportGradualOutage() {
	for validator := range lastLineage.All() {
		h.reportUnusable(lastLineage.Intersect(newSpan(0, validator+1)))
	}
}

func TestPartitionOfABackloggedLineageEscalatesNothing(t *testing.T) {
	h := newHarness(t)
	id := h.startBacklog(ballot.Statement{Stored: true})
	h.online = everyone.Subtract(lastLineage)
	h.runFor(8_000)
	h.reportGradualOutage()
	h.runFor(60_000)
	h.requirePending(id)
	for validator := range lastLineage.All() {
		h.reportUnusable(lastLineage.Subtract(newSpan(0, validator+1)))
	}
	h.runFor(5_000)
	h.online = everyone
	h.queueVote(lastLineage, h.requirePending(id).ID, newEndorsement(""))
	h.requireDecision(h.executeBlock(10), committed, 0)
}

func TestUnresponsiveValidatorsLeaveTheBacklog(t *testing.T) {
	h := newHarness(t)
	h.startBacklog(ballot.Statement{Stored: true})
	h.online = everyone.Subtract(lastLineage)
	h.requireDecision(h.runFor(h.Log.Parameters.GetResponsiveWindowMs()+outageGraceMs+1), escalated, pb.EscalationReason_ESCALATION_REASON_LINEAGE_MINIMUM)
}

func TestGradualFailureOfRetryingJudgesEscalatesNothing(t *testing.T) {
	h := newHarness(t)
	failure := newAbstention(pb.AbstentionReason_ABSTENTION_REASON_JUDGE_UNAVAILABLE)
	id := h.startBacklog(ballot.Statement{Vote: failure, Confirmations: []ballot.Confirmation{ballot.NewRetryNotice()}})
	h.reportGradualOutage()
	h.requirePending(id)
}

func TestRecurringOutagesDoNotPostponeADecisionForGood(t *testing.T) {
	require.SkipIfShort(t)
	failure := newAbstention(pb.AbstentionReason_ABSTENTION_REASON_JUDGE_UNAVAILABLE)
	for maxDeadlineCount, notice := range map[int64]ballot.Confirmation{1: ballot.NewFailureNotice(), MaxDeadlineFactor: ballot.NewRetryNotice()} {
		h := newHarness(t)
		id := h.startBacklog(ballot.Statement{Vote: failure, Confirmations: []ballot.Confirmation{ballot.NewRetryNotice()}})
		h.reportUnusable(lastLineage)
		h.queueStatement(lastLineage, id, ballot.Statement{Confirmations: []ballot.Confirmation{notice}})
		for range maxDeadlineCount * h.Log.Parameters.GetDecisionDeadlineMs() / (outageGraceMs / 2) {
			h.reportUnusable(validatorset.Set{})
			h.runFor(outageGraceMs / 2)
			h.reportUnusable(lastLineage)
		}
		if h.ledger.FindAttempt(id) != nil {
			t.Errorf("the proposal is pending after %d further deadlines between outages, expected a decision", maxDeadlineCount)
		}
	}
}

func TestPartitionThatStopsTheVoteClockEscalatesNoBacklog(t *testing.T) {
	h, zone := newHarness(t), newSpan(43, 64)
	id := h.startVoting("key", "network")
	h.queueVote(everyone.Subtract(zone), id, newEndorsement(""))
	h.runFor(h.Log.Parameters.GetDecisionDeadlineMs() + 1_000)
	h.online = everyone.Subtract(zone)
	h.runFor(60_000)
	for validator := range zone.All() {
		h.online.Add(validator)
		h.executeBlock(100)
	}
	h.queueVote(zone, h.requirePending(id).ID, newEndorsement(""))
	h.requireDecision(h.executeBlock(10), committed, 0)
}

func TestAbstentionsOfAReturningLineageDoNotEndTheGracePeriod(t *testing.T) {
	h := newHarness(t)
	id := h.startBacklog(ballot.Statement{Stored: true})
	h.reportUnusable(lastLineage)
	h.reportUnusable(validatorset.Set{})
	abstainers := lastLineage.Intersect(newSpan(0, 32))
	h.queueVote(abstainers, id, newAbstention(pb.AbstentionReason_ABSTENTION_REASON_JUSTIFICATION_FAILED))
	h.runFor(2_000)
	h.queueVote(lastLineage.Subtract(abstainers), h.requirePending(id).ID, newEndorsement(""))
	h.requireDecision(h.executeBlock(10), committed, 0)
}

func TestJudgeTimeoutsOfAReturningZoneEscalateNoBacklog(t *testing.T) {
	h, zone := newHarness(t), newSpan(43, 64)
	id := h.startVoting("key", "network")
	h.queueVote(everyone.Subtract(zone), id, newEndorsement(""))
	h.runFor(h.Log.Parameters.GetDecisionDeadlineMs() + 1_000)
	h.online = everyone.Subtract(zone)
	h.runFor(20_000)
	h.online = everyone
	h.queueVote(zone, id, newAbstention(pb.AbstentionReason_ABSTENTION_REASON_JUDGE_TIMEOUT))
	h.runFor(5_000)
	h.queueVote(zone, h.requirePending(id).ID, newEndorsement(""))
	h.requireDecision(h.executeBlock(10), committed, 0)
}

func TestGracePeriodCoversAJudgeCallOfTheReturningLineage(t *testing.T) {
	h := newHarness(t)
	id := h.startBacklog(ballot.Statement{Stored: true})
	h.reportUnusable(lastLineage)
	h.reportUnusable(validatorset.Set{})
	h.queueVote(lastLineage.Intersect(newSpan(0, 32)), id, newAbstention(pb.AbstentionReason_ABSTENTION_REASON_JUSTIFICATION_FAILED))
	h.runFor(outageGraceMs + 2*h.Log.Parameters.GetJudgeTimeoutMs() - 1_000)
	h.requirePending(id)
	h.requireDecision(h.runFor(1_000), escalated, pb.EscalationReason_ESCALATION_REASON_LINEAGE_MINIMUM)
}

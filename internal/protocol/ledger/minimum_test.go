package ledger

import (
	"fmt"
	"testing"

	"github.com/pilgrim-cloud/declog/internal/require"
	pb "github.com/pilgrim-cloud/declog/proto/declog/v1"
	"github.com/pilgrim-cloud/declog/signing"
	"github.com/pilgrim-cloud/declog/validatorset"
)

const lineageMinimum = pb.EscalationReason_ESCALATION_REASON_LINEAGE_MINIMUM

// startWithoutFirstLineage returns a proposal that all other lineages endorsed 5 s ago.
func (h *harness) startWithoutFirstLineage(key string) signing.Digest {
	h.t.Helper()
	id := h.startVoting(key, "network")
	h.queueVote(h.online.Subtract(firstLineage), id, newEndorsement(""))
	h.runFor(5_000)
	h.requirePending(id)
	return id
}

func TestMissedMinimumWaitsWhileVotesCanCome(t *testing.T) {
	require.SkipIfShort(t)
	// The judges of validators that are silent or lack the evidence have not seen the proposal, which extends the deadline.
	for reason, deadlineMs := range map[pb.AbstentionReason]int64{
		judgeTimeout: 30_000, pb.AbstentionReason_ABSTENTION_REASON_JUDGE_UNAVAILABLE: 30_000,
		0: 300_000, pb.AbstentionReason_ABSTENTION_REASON_EVIDENCE_MISSING: 300_000,
	} {
		h := newHarness(t)
		id := h.startWithoutFirstLineage("two endorsements")
		h.queueCaseFailure(firstLineage, id, reason)
		h.queueVote(validatorset.New(0, 8), id, newEndorsement(""))
		h.runFor(deadlineMs - 5_001)
		decision := h.requireDecision(h.runFor(1), escalated, lineageMinimum)
		requireEqual(t, "lineages", fmt.Sprint(decision.GetLineages()), "[lineage-0]")

		id = h.startWithoutFirstLineage("three endorsements")
		h.queueVote(firstLineage, id, newAbstention(reason))
		h.runFor(20_000)
		h.queueVote(validatorset.New(0, 8, 16), id, newEndorsement(""))
		h.requireDecision(h.executeBlock(0), committed, 0)
	}
}

func TestOnlyMoreThanFNeededValidatorsExtendTheDeadline(t *testing.T) {
	uncertain := newAbstention(pb.AbstentionReason_ABSTENTION_REASON_UNCERTAIN)
	h := newHarness(t)
	h.queueVote(validatorset.New(0, 8, 16), h.startWithoutFirstLineage("five are silent"), uncertain)
	h.requireDecision(h.runFor(25_000), escalated, lineageMinimum)

	h.queueVote(newSpan(0, 32), h.startVoting("too few can endorse", "other"), uncertain)
	h.requireDecision(h.runFor(30_000), escalated, pb.EscalationReason_ESCALATION_REASON_DEADLINE)
}

func TestCensoredLineageKeepsItsVeto(t *testing.T) {
	h := newHarness(t)
	h.startWithoutFirstLineage("key")
	h.online = everyone.Subtract(firstLineage)
	h.requireDecision(h.runFor(25_000), escalated, lineageMinimum)
}

func TestAbstainingLineageEscalatesAtOnceAndCountsTowardTheAttemptLimit(t *testing.T) {
	h := newHarness(t)
	for index, reason := range []pb.AbstentionReason{uncertain, uncertain, pb.AbstentionReason_ABSTENTION_REASON_JUSTIFICATION_FAILED} {
		h.queueVote(firstLineage, h.startWithoutFirstLineage(fmt.Sprint(index)), newAbstention(reason))
		h.requireDecision(h.executeBlock(0), escalated, lineageMinimum)
	}
	requireEqual(t, "NeedsVotes", h.requirePending(h.admitProposal("fourth", "network")).NeedsVotes(), false)
}

// With f = 0, one rejection can exceed the budget of a lineage, whose minimum keeps one member spare.
func TestSpareMemberIsAwaitedWhileItIsResponsive(t *testing.T) {
	fixture := newFixture(16, func(source *pb.Genesis) { source.Configuration.ByzantineCount = 0 })
	h := startHarness(t, editLineages(fixture, func(lineage *pb.LineageProfile) { lineage.RejectionBudget = 0 }))
	members := validatorset.New(8)
	startWithoutSpareMember := func(key string) signing.Digest {
		id := h.startVoting(key, "network")
		h.queueVote(h.online.Subtract(members), id, newEndorsement(""))
		h.runFor(5_000)
		h.requirePending(id)
		return id
	}
	id := startWithoutSpareMember("late after an outage")
	h.online = h.online.Subtract(members)
	h.executeBlock(60_000)
	h.online = h.online.Union(members)
	h.queueVote(members, id, newRejection("/hold"))
	h.requireDecision(h.executeBlock(20), escalated, pb.EscalationReason_ESCALATION_REASON_LINEAGE_DISSENT)

	h.queueVote(members, startWithoutSpareMember("rate-limited"), newAbstention(pb.AbstentionReason_ABSTENTION_REASON_JUDGE_UNAVAILABLE))
	h.runFor(4_999)
	h.requireDecision(h.runFor(1), committed, 0)

	startWithoutSpareMember("unresponsive")
	h.online = h.online.Subtract(members)
	h.runFor(3_000)
	h.requireDecision(h.runFor(1), committed, 0)
}

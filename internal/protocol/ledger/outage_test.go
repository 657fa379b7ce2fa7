package ledger

import (
	"fmt"
	"slices"
	"testing"

	"github.com/pilgrim-cloud/declog/governance"
	"github.com/pilgrim-cloud/declog/internal/require"
	pb "github.com/pilgrim-cloud/declog/proto/declog/v1"
	"github.com/pilgrim-cloud/declog/signing"
	"github.com/pilgrim-cloud/declog/validatorset"
)

var lastLineage = validatorset.New(7, 15, 23, 31, 39, 47, 55, 63)

// setReports makes the later ballots of reporters name unusable, and those of the others nobody.
func (c *chain) setReports(reporters, unusable validatorset.Set) {
	c.reports = map[int][]byte{}
	for reporter := range reporters.All() {
		c.reports[reporter] = unusable.Encode()
	}
}

// reportUnusable executes a block in which all validators report unusable.
func (h *harness) reportUnusable(unusable validatorset.Set) *Result {
	h.t.Helper()
	h.setReports(everyone, unusable)
	return h.executeBlock(10)
}

// requireOutageEntries compares the block's outage entries with strings of lineage, domain count and waived.
func (h *harness) requireOutageEntries(result *Result, expected ...string) {
	h.t.Helper()
	var actual []string
	for _, entry := range result.Entries {
		if outage := entry.Entry.GetGovernance().GetAction().GetOutage(); outage != nil {
			actual = append(actual, fmt.Sprint(outage.GetLineage(), " ", len(outage.GetDomains()), outage.GetWaived()))
		}
	}
	requireEqual(h.t, "list of outage entries", fmt.Sprintf("%q", actual), fmt.Sprintf("%q", expected))
}

func (h *harness) requireWaitingDomains(expected ...string) {
	h.t.Helper()
	actual := slices.Sorted(slices.Values(h.ledger.GetOutageStatus().GetWaitingDomains()))
	requireEqual(h.t, "list of waiting domains", fmt.Sprint(actual), fmt.Sprint(expected))
}

func (h *harness) signWaiver(lineage string, durationMs int64, domains ...string) *pb.SignedAction {
	waiver := &pb.Waiver{Lineage: lineage, Domains: domains, ExpiresAtMs: h.nowMs + durationMs}
	return h.SignAction(&pb.Action{Version: signing.FormatVersion, Body: &pb.Action_Waiver{Waiver: waiver}}, "operator-0", "operator-1")
}

func TestWithheldReportsCauseNoOutage(t *testing.T) {
	h := newHarness(t)
	h.setReports(everyone, firstLineage)
	var withheld []*pb.SignedBallot
	for validator := range newSpan(22, validatorCount).All() {
		withheld = append(withheld, h.signBallot(validator, h.height+1, h.nowMs))
	}
	h.online = newSpan(0, 22)
	h.setReports(newSpan(0, 5), firstLineage)
	h.runFor(3_500)
	h.extraBallots = withheld
	h.requireOutageEntries(h.executeBlock(0))
}

func TestOnlyReportsOfARecoveryEndAnOutage(t *testing.T) {
	h := newHarness(t)
	h.setReports(newSpan(0, 43), firstLineage)
	h.executeBlock(10)
	h.online = newSpan(1, validatorCount)
	h.requireOutageEntries(h.runFor(3_001))
	h.requireWaitingDomains("access", "deletion", "firewall")
	h.setReports(newSpan(0, 42), firstLineage)
	h.requireOutageEntries(h.executeBlock(10), "lineage-0 0 false")
}

func TestOmittedBallotsProlongNoOutageInVersion3(t *testing.T) {
	h := newHarness(t)
	h.blockVersion = 3
	h.setReports(newSpan(0, 43), firstLineage)
	h.executeBlock(10)
	h.online = newSpan(1, validatorCount)
	h.requireOutageEntries(h.runFor(3_001), "lineage-0 0 false")
}

// executeBlockWithFastClocks executes a block in which the clocks of 22 validators, one more than t, are a minute ahead.
func (h *harness) executeBlockWithFastClocks() *Result {
	h.online = newSpan(22, validatorCount)
	for validator := range newSpan(0, 22).All() {
		h.extraBallots = append(h.extraBallots, h.signBallot(validator, h.height+1, h.nowMs+60_000))
	}
	return h.executeBlock(500)
}

// reportOutageWithSlowClocks makes the next block's quorum of reports on lastLineage depend on stale ones.
func (h *harness) reportOutageWithSlowClocks() {
	slow := newSpan(0, 11).Subtract(lastLineage)
	h.online = everyone.Subtract(lastLineage).Subtract(slow)
	h.setReports(newSpan(0, 58), lastLineage) // Five liars report nobody.
	for validator := range slow.All() {
		h.extraBallots = append(h.extraBallots, h.signBallot(validator, h.height+1, h.nowMs-5_000))
	}
}

func TestSlowClocksHideNoOutage(t *testing.T) {
	h := newHarness(t)
	h.reportOutageWithSlowClocks()
	h.requireOutageEntries(h.executeBlock(10), "lineage-7 3 false")
	h.requireOutageEntries(h.runFor(2_000))
	h.requireWaitingDomains("access", "deletion", "firewall")
}

func TestNextEpochInheritsOnlyTheContinuingUnusableValidators(t *testing.T) {
	h := newHarness(t)
	h.requireOutageEntries(h.reportUnusable(firstLineage), "lineage-0 3 false")
	h.queueAction(1, h.draftReplacement())
	next := h.restoreNextEpoch(h.executeBlock(10))
	requireEqual(t, "unusable validators", next.GetUnusable(), firstLineage.Subtract(validatorset.New(0)))
	requireEqual(t, "HasReportedJudgeFailure of the new validator", next.HasReportedJudgeFailure(0), false)
	requireEqual(t, "HasReportedJudgeFailure of a continuing validator", next.HasReportedJudgeFailure(8), true)
}

func TestClockErrorEndsAnOutageInVersion2(t *testing.T) {
	h := newHarness(t)
	h.blockVersion = version2
	h.reportUnusable(firstLineage)
	h.requireOutageEntries(h.executeBlockWithFastClocks(), "lineage-0 0 false")
}

func TestMalformedReportNamesNobody(t *testing.T) {
	h := newHarness(t)
	h.requireOutageEntries(h.reportUnusable(firstLineage.Union(validatorset.New(validatorCount))))
}

func TestOperatorsWaiverExpires(t *testing.T) {
	h := newHarness(t)
	h.queueVote(everyone.Subtract(firstLineage), h.startVoting("key", "network"), newEndorsement(""))
	h.applyAction(h.signWaiver("lineage-0", 1_000, "access"))
	requireEqual(t, "entry count under another domain's waiver", len(h.entries), 1)
	h.applyAction(h.signWaiver("lineage-0", 1_000))
	requireEqual(t, "waived_lineage", h.entries[2].Entry.GetDecision().GetWaivedLineage(), "lineage-0")
	id := h.startVoting("later", "other")
	h.queueVote(everyone.Subtract(firstLineage), id, newEndorsement(""))
	h.executeBlock(1_000)
	h.requirePending(id)
}

func TestInvalidWaiversAreRefused(t *testing.T) {
	h := newHarness(t)
	require.ErrorContains(t, h.rejectAction(h.signWaiver("other", 1_000)), "no lineage is named")
	require.ErrorContains(t, h.rejectAction(h.signWaiver("lineage-0", 1_000, "other")), "has no policy")
	require.ErrorContains(t, h.rejectAction(h.signWaiver("lineage-0", 0)), "within 7 days")
	require.ErrorContains(t, h.rejectAction(h.signWaiver("lineage-0", 8*dayMs)), "within 7 days")
	require.ErrorIs(t, h.rejectAction(h.SignAction(h.signWaiver("lineage-0", 1_000).GetAction(), "operator-0")), governance.ErrUnauthorized)
	outage := &pb.Action{Version: signing.FormatVersion, Body: &pb.Action_Outage{Outage: &pb.Outage{Lineage: "lineage-0"}}}
	require.ErrorContains(t, h.rejectAction(h.SignAction(outage, "operator-0", "operator-1")), "only the ledger")
}

func TestPersistentlyMissedMinimumIsReported(t *testing.T) {
	h := newHarness(t)
	for index := range 3 {
		requireEqual(t, "count of blocking lineages", len(h.ledger.GetOutageStatus().GetBlockingLineages()), 0)
		id := h.startVoting(fmt.Sprint("key-", index), fmt.Sprint("network-", index))
		h.queueVote(everyone.Subtract(firstLineage), id, newEndorsement(""))
		h.queueVote(firstLineage, id, newAbstention(pb.AbstentionReason_ABSTENTION_REASON_UNCERTAIN))
		h.requireDecision(h.executeBlock(0), escalated, pb.EscalationReason_ESCALATION_REASON_LINEAGE_MINIMUM)
	}
	requireEqual(t, "list of blocking lineages", fmt.Sprint(h.ledger.GetOutageStatus().GetBlockingLineages()), "[lineage-0]")
	h.commitAttempt(h.newAttempt(newProposal("valid", "other"), 60_000))
	requireEqual(t, "count of blocking lineages after a commit", len(h.ledger.GetOutageStatus().GetBlockingLineages()), 0)
}

func TestOutageKeepsTheVetoUntilOperatorsWaiveIt(t *testing.T) {
	h := newHarness(t, continueAccessAndFirewall)
	id := h.startVoting("key", "network")
	h.queueVote(everyone.Subtract(firstLineage), id, newEndorsement(""))
	h.requireOutageEntries(h.reportUnusable(validatorset.New(0, 8, 16, 24, 32)))
	h.setReports(newSpan(0, 42), firstLineage)
	h.requireOutageEntries(h.executeBlock(10))
	h.setReports(newSpan(0, 43), firstLineage)
	h.requireOutageEntries(h.executeBlock(10), "lineage-0 3 false")
	h.requireWaitingDomains("access", "deletion", "firewall")
	err := h.checkAdmission(h.newAttempt(newProposal("other", "other"), 60_000))
	require.ErrorIs(t, err, ErrLineageUnavailable)
	require.ErrorContains(t, err, "lineage-0")
	h.runFor(2 * h.Log.Parameters.GetDecisionDeadlineMs())
	h.requirePending(id)

	waiver := h.signWaiver("lineage-0", 60_000)
	requireEqual(t, "waived_lineage", h.requireDecision(h.applyAction(waiver), committed, 0).GetWaivedLineage(), "lineage-0")
	h.requireWaitingDomains()
	h.applyAction(h.signWaiver("lineage-7", 60_000))
	h.requireWaitingDomains("access", "deletion", "firewall")
	require.ErrorIs(t, h.rejectAction(waiver), governance.ErrSuperseded)
	h.requireOutageEntries(h.reportUnusable(validatorset.Set{}), "lineage-0 0 false")
	h.requireWaitingDomains()
}

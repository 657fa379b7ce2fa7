package ledger

import (
	"math"
	"testing"

	"github.com/pilgrim-cloud/declog/internal/require"
	pb "github.com/pilgrim-cloud/declog/proto/declog/v1"
	"github.com/pilgrim-cloud/declog/signing"
)

func TestFaultyTimestampsDoNotControlLedgerTime(t *testing.T) {
	h := newHarness(t)
	h.online = newSpan(21, 64)
	for _, timestampMs := range []int64{math.MaxInt64, math.MinInt64} {
		for validator := range 21 {
			h.extraBallots = append(h.extraBallots, h.signBallot(validator, h.height+1, timestampMs))
		}
		h.executeBlock(5_000)
		requireEqual(t, "ledger time", h.ledger.GetTimeMs(), h.nowMs)
		requireEqual(t, "responsive set", h.ledger.GetResponsive(), everyone)
	}
	latestMs := h.nowMs
	h.executeBlock(-1_000)
	requireEqual(t, "ledger time after clocks went back", h.ledger.GetTimeMs(), latestMs)
}

func TestOldBallotAppliesButIsNoHeartbeat(t *testing.T) {
	h := newHarness(t)
	id := h.startVoting("key", "network")
	sequence := h.ledger.GetSequence(0)
	h.online = newSpan(1, 64)
	h.runFor(3_000)
	requireEqual(t, "responsive set at the end of the window", h.ledger.GetResponsive(), everyone)

	h.queueVote(newSpan(0, 1), id, newEndorsement(""))
	other := h.queueAttempt(0, h.newAttempt(newProposal("other", "other"), 60_000))
	h.extraBallots = append(h.extraBallots, h.signBallot(0, sequence, h.nowMs))
	requireIDs(t, "admitted", h.executeBlock(1).Admitted, other)
	requireEqual(t, "verdict", h.requirePending(id).GetVerdict(0), pb.Verdict_VERDICT_ENDORSE)
	requireEqual(t, "responsive set", h.ledger.GetResponsive(), h.online)
}

func TestDeadlineStartsAtAvailability(t *testing.T) {
	h := newHarness(t)
	id := h.admitProposal("key", "network")
	h.runFor(9_000)
	h.queueEvidence(id)
	h.queueCaseFailure(everyone, id, judgeTimeout)
	h.executeBlock(0)
	h.runFor(29_999)
	h.requireDecision(h.runFor(1), escalated, pb.EscalationReason_ESCALATION_REASON_DEADLINE)
}

func TestOutageNeitherEscalatesNorDrops(t *testing.T) {
	h := newHarness(t)
	voting, unavailable := h.startVoting("voting", "a"), h.admitProposal("unavailable", "b")
	h.executeBlock(24 * 3_600_000)
	h.online = newSpan(0, 42)
	h.runFor(40_000)
	h.online = everyone
	h.queueEvidence(unavailable)
	h.queueVote(everyone, voting, newEndorsement(""))
	h.requireDecision(h.executeBlock(20), committed, 0)
	requireEqual(t, "IsAvailable", h.requirePending(unavailable).IsAvailable(), true)
}

func TestVoteClockNeedsThresholdPlusByzantineWeight(t *testing.T) {
	h := newHarness(t)
	h.online = newSpan(0, 53)
	h.runFor(3_500)
	id := h.startVoting("key", "network")
	h.queueCaseFailure(h.online, id, judgeTimeout)
	h.runFor(31_000)
	h.requirePending(id)
	h.online = newSpan(0, 54)
	h.requireDecision(h.runFor(30_000), escalated, pb.EscalationReason_ESCALATION_REASON_DEADLINE)
}

func TestCheckAdmissionNeedsResponsiveThreshold(t *testing.T) {
	h := newHarness(t)
	calibrated, uncalibrated := newProposal("a", "network"), newProposal("b", "network")
	uncalibrated.Change.Action = "dns.update"
	for _, test := range []struct {
		onlineCount              int
		calibrated, uncalibrated error
	}{{49, nil, nil}, {43, ErrUnresponsive, nil}, {42, ErrUnresponsive, ErrUnresponsive}, {48, ErrUnresponsive, nil}} {
		h.online = newSpan(0, test.onlineCount)
		h.runFor(3_500)
		require.ErrorIs(t, h.checkAdmission(h.newAttempt(calibrated, 60_000)), test.calibrated)
		require.ErrorIs(t, h.checkAdmission(h.newAttempt(uncalibrated, 60_000)), test.uncalibrated)
		// Neither of the next two evaluates the change, which here is absent.
		attempt, waiting := h.newAttempt(calibrated, 60_000), h.ledger.ListWaitingDomains()
		domain := h.Log.FindDomainByPolicy(attempt.GetPolicyDigest())
		attempt.SignedProposal.Proposal = &pb.Proposal{Client: calibrated.GetClient(), IdempotencyKey: "c"}
		require.ErrorIs(t, h.ledger.CheckMatchedAdmission(attempt, signing.Digest{}, domain), test.calibrated)
		require.ErrorIs(t, waiting[domain.Name], test.calibrated)
		require.ErrorIs(t, waiting[""], test.uncalibrated)
	}
	h.admitAttempt(0, h.newAttempt(calibrated, 60_000))

	attempt := h.newAttempt(calibrated, 60_000)
	h.ledger = New(h.Log)
	require.ErrorIs(t, h.checkAdmission(attempt), ErrUnresponsive)
}

// With 17 new ballots after an outage, five faulty validators can select any ledger time within the outage.
func TestFaultyValidatorsCannotReplayAnOutage(t *testing.T) {
	h := newHarness(t)
	outageStartMs := h.nowMs
	h.online, h.nowMs = newSpan(5, 22), outageStartMs+30_000
	for timestampMs := outageStartMs; timestampMs < h.nowMs; timestampMs += maxClockStepMs {
		h.executeWithClockError(5, timestampMs-h.nowMs)
	}
	h.online = everyone.Subtract(firstLineage)
	h.executeBlock(0)
	requireEqual(t, "awaited set", h.ledger.awaited, everyone)
}

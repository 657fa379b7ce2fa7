package ledger

import (
	"testing"
	"time"

	"github.com/pilgrim-cloud/declog/governance"
	"github.com/pilgrim-cloud/declog/internal/require"
	pb "github.com/pilgrim-cloud/declog/proto/declog/v1"
	"github.com/pilgrim-cloud/declog/signing"
	"github.com/pilgrim-cloud/declog/verify"
)

const yearMs = 365 * dayMs

// commitAttempt orders an attempt and the votes that commit it.
func (h *harness) commitAttempt(attempt *pb.Attempt) {
	h.t.Helper()
	id := h.admitAttempt(0, attempt)
	h.queueEvidence(id)
	h.queueVote(everyone, id, newEndorsement(""))
	h.requireDecision(h.executeBlock(0), committed, 0)
}

// advanceSteadily has the effect of runFor on ledger time and the steady clock, in two blocks.
func (h *harness) advanceSteadily(durationMs int64) {
	h.t.Helper()
	endMs := h.ledger.steadyMs + durationMs
	h.executeBlock(durationMs)
	for _, l := range []*Ledger{h.ledger, h.restored} {
		l.history.jumpedMs, l.steadyMs = l.history.jumpedMs-(endMs-l.steadyMs), endMs
	}
	h.executeBlock(0)
}

// executeWithClockError executes a block in which the clocks of the first wrongCount validators are off by errorMs.
func (h *harness) executeWithClockError(wrongCount int, errorMs int64) {
	h.t.Helper()
	for validator := range wrongCount {
		h.extraBallots = append(h.extraBallots, h.signBallot(validator, h.height+1, h.nowMs+errorMs))
	}
	h.executeBlock(0)
}

func TestLedgerTimeReturnsFromAJump(t *testing.T) {
	h := newHarness(t)
	before := h.newAttempt(newProposal("before", "a"), 60_000)
	h.commitAttempt(before)
	h.executeWithClockError(22, yearMs)
	requireEqual(t, "ledger time after the jump", h.ledger.GetTimeMs(), h.nowMs+yearMs)
	h.executeBlock(1_000)
	requireEqual(t, "ledger time after the correction", h.ledger.GetTimeMs(), h.nowMs)
	requireEqual(t, "responsive set", h.ledger.GetResponsive(), everyone)
	h.requireIgnored(0, before, ErrDuplicateKey)
	h.commitAttempt(h.newAttempt(newProposal("after", "b"), 60_000))
}

func TestRevokedExpiryIsRefusedOnlyIfOldStatementsWouldApply(t *testing.T) {
	h := newHarness(t)
	// This pending proposal keeps the positions of the next attempt resolvable, so a leader could replay its checks and votes.
	h.startVoting("pending", "pending")
	before := h.newAttempt(newProposal("before", "a"), 60_000)
	h.commitAttempt(before)
	h.advanceSteadily(180_000)
	requireEqual(t, "remembered keys", h.ledger.decidedKeys.countKeys(), 0)
	h.executeBlock(-170_000)
	h.requireIgnored(0, before, ErrExpired)
	h.commitAttempt(h.newAttempt(newProposal("same expiry", "b"), 50_000))
	require.NoError(t, h.ledger.CheckClaim(signing.Digest{}, before.GetSignedProposal().GetExpiresAtMs()))
}

func TestPostdatedSignatureThatIsPendingAtACorrectionDecidesOnce(t *testing.T) {
	h := newHarness(t)
	h.executeBlock(dayMs)
	postdated := h.newAttempt(newProposal("postdated", "a"), 60_000)
	id := h.admitAttempt(0, postdated)
	h.executeBlock(1_000 - dayMs)
	h.queueEvidence(id)
	h.queueVote(everyone, id, newEndorsement(""))
	h.requireDecision(h.executeBlock(0), committed, 0)
	h.advanceSteadily(dayMs)
	h.requireIgnored(0, postdated, ErrDuplicateKey)
}

func TestSignatureFromDuringAJumpDecidesOnce(t *testing.T) {
	h := newHarness(t)
	h.executeBlock(dayMs)
	postdated := h.newAttempt(newProposal("postdated", "a"), 60_000)
	h.commitAttempt(postdated)
	h.executeBlock(1_000 - dayMs)
	h.commitAttempt(h.newAttempt(newProposal("after", "b"), 60_000))
	requireEqual(t, "correction index", h.ledger.ListCorrectionIndexes()[0], 1)

	h.advanceSteadily(dayMs - 1_000)
	requireEqual(t, "remembered keys", h.ledger.decidedKeys.countKeys(), 1)
	h.requireIgnored(0, postdated, ErrDuplicateKey)
	h.executeBlock(120_000)
	requireEqual(t, "remembered keys after the expiry", h.ledger.decidedKeys.countKeys(), 0)
	h.requireIgnored(0, postdated, ErrExpired)
	h.commitAttempt(h.newAttempt(newProposal("later", "c"), 60_000))
}

func TestCorrectionRepeatsNoResolution(t *testing.T) {
	h := newHarness(t)
	h.startVoting("escalated", "network")
	h.applyAction(h.draftSuspension("firewall"))
	approval := h.draftResolution(1, true)
	h.applyAction(h.draftResolution(1, false))

	h.executeBlock(yearMs)
	h.executeBlock(100_000 - yearMs)
	require.ErrorIs(t, h.rejectAction(approval), governance.ErrSuperseded)
}

func TestCorrectionNeedsAQuorumAndStopsADayBeforeGenesis(t *testing.T) {
	h := newHarness(t, func(source *pb.Genesis) { source.CreatedAtMs = startTimeMs })
	h.online = newSpan(0, 43)
	h.executeBlock(dayMs)
	// The other 21 validators have not been heard since the outage.
	h.executeWithClockError(42, -yearMs)
	requireEqual(t, "ledger time with 42 clocks behind", h.ledger.GetTimeMs(), h.nowMs)
	h.executeWithClockError(43, -yearMs)
	requireEqual(t, "ledger time with 43 clocks behind", h.ledger.GetTimeMs(), startTimeMs+h.ledger.GetSteadyClockMs()-dayMs)
}

func TestClocksThatAreAheadAtTheFirstBlockAreCorrected(t *testing.T) {
	// In the second case, the wrong clocks also dated genesis.
	for errorMs, createdAtMs := range map[int64]int64{yearMs: startTimeMs - yearMs, dayMs / 2: startTimeMs} {
		h := newHarness(t, func(source *pb.Genesis) { source.CreatedAtMs = createdAtMs })
		h.runFor(1_000)
		h.executeBlock(-errorMs)
		requireEqual(t, "ledger time after the correction", h.ledger.GetTimeMs(), h.nowMs)
		label := h.draftLabel(h.commitProposal())
		h.applyAction(label)
		h.runFor(1_000)
		require.ErrorIs(t, h.rejectAction(label), governance.ErrSuperseded)
	}
}

func TestWaiverThatAJumpExpiredIsInForceAfterTheCorrection(t *testing.T) {
	h := newHarness(t)
	h.applyAction(h.signWaiver("lineage-0", 60_000))
	h.executeBlock(dayMs)
	requireEqual(t, "waived lineage during the jump", h.ledger.GetOutageStatus().GetWaiver().GetLineage(), "")
	h.executeBlock(-dayMs)
	requireEqual(t, "waived lineage after the correction", h.ledger.GetOutageStatus().GetWaiver().GetLineage(), "lineage-0")

	h.executeBlock(dayMs)
	h.applyAction(h.signWaiver("", 60_000))
	h.executeBlock(-dayMs)
	requireEqual(t, "waived lineage after the operators ended the waiver", h.ledger.GetOutageStatus().GetWaiver().GetLineage(), "")
}

func TestWaiverFromDuringAJumpKeepsItsDuration(t *testing.T) {
	h := newHarness(t)
	h.executeBlock(yearMs)
	h.applyAction(h.signWaiver("lineage-0", 2_000))
	h.executeBlock(-yearMs)
	h.runFor(2_000)
	requireEqual(t, "waived lineage", h.ledger.GetOutageStatus().GetWaiver().GetLineage(), "")
}

func TestClocksThatAreSetBackReviveNoWaiver(t *testing.T) {
	h := newHarness(t)
	h.applyAction(h.signWaiver("lineage-0", 2_000))
	h.runFor(15_000)
	h.executeBlock(-15_000)
	requireEqual(t, "ledger time", h.ledger.GetTimeMs(), h.nowMs)
	requireEqual(t, "waived lineage", h.ledger.GetOutageStatus().GetWaiver().GetLineage(), "")
}

func TestCommitFromDuringAJumpCannotBeClaimedAtItsDate(t *testing.T) {
	h := newClaimHarness(t)
	earlier := h.commitProposal()
	h.executeBlock(dayMs)
	index := h.commitProposal()
	h.executeBlock(-dayMs)
	h.requireClaim(accepted, proposerName, earlier)
	// Later commits keep the page of the first.
	for range 48 {
		h.advanceSteadily(dayMs / 48)
		h.commitProposal()
	}
	h.requireClaim(pb.ClaimDenial_CLAIM_DENIAL_EXPIRED, proposerName, index)
	h.requireClaim(accepted, proposerName, h.commitProposal())
}

// The ledger gets the same blocks after a jump of all clocks as after an outage of that length, so the receipt cannot tell them apart.
func TestOfflineGateAcceptsACommitFromDuringAJumpOnlyAtItsDate(t *testing.T) {
	h := newClaimHarness(t)
	h.executeBlock(dayMs)
	decision := require.Value(h.verifier.VerifyCertificate(h.buildReceipt(h.commitProposal())))
	for elapsedMs, isExpected := range map[int64]bool{0: false, dayMs: true, 2 * dayMs: false} {
		if err := decision.CheckExecutable(verify.GateOptions{AllowSimulation: true}, time.UnixMilli(startTimeMs+elapsedMs)); (err == nil) != isExpected {
			t.Errorf("after %d ms the offline gate has the error %v, expected it to pass: %t", elapsedMs, err, isExpected)
		}
	}
}

// escalateDuringJump returns the index of an escalation that is dated errorMs after the corrected ledger time.
func (h *harness) escalateDuringJump(errorMs int64) uint64 {
	source := newProposal("key", "network")
	h.executeBlock(errorMs)
	source.Change.Content = `{"direction":"egress"}`
	h.queueEvidence(h.admitAttempt(0, h.newAttempt(source, 60_000)))
	h.requireDecision(h.executeBlock(0), escalated, pb.EscalationReason_ESCALATION_REASON_UNCALIBRATED)
	h.executeBlock(-errorMs)
	return uint64(len(h.entries) - 1)
}

func TestEscalationFromDuringAJumpCanBeResolvedAfterTheCorrection(t *testing.T) {
	h := newClaimHarness(t)
	index := h.escalateDuringJump(yearMs)
	approval, denial := h.draftResolution(index, true), h.draftResolution(index, false)
	h.applyAction(approval)
	h.requireClaim(accepted, proposerName, index+1)
	h.advanceSteadily(yearMs + governance.ResolutionWindowMs - dayMs)
	require.ErrorIs(t, h.rejectAction(denial), governance.ErrSuperseded)
}

func TestLabelOfAnEscalationFromDuringAJumpDeniesItsLatestApproval(t *testing.T) {
	h := newClaimHarness(t)
	index := h.escalateDuringJump(yearMs)
	h.applyAction(h.draftLabel(index))
	h.advanceSteadily(yearMs + governance.ResolutionWindowMs - dayMs)
	h.applyAction(h.draftResolution(index, true))
	h.requireClaim(pb.ClaimDenial_CLAIM_DENIAL_LABELLED, proposerName, uint64(len(h.entries)-1))
}

func TestVersion3RejectsTheResolutionOfAnEscalationFromDuringAJump(t *testing.T) {
	h := newHarness(t)
	h.blockVersion = version3
	h.executeBlock(1_000)
	require.ErrorIs(t, h.rejectAction(h.draftResolution(h.escalateDuringJump(dayMs), false)), governance.ErrFutureEntry)
}

// After an outage, a faulty leader orders 17 new ballots, and only then those that it received before the outage.
func TestWithheldBallotsCauseNoCorrection(t *testing.T) {
	h := newHarness(t)
	h.commitAttempt(h.newAttempt(newProposal("before", "a"), 60_000))
	var withheld []*pb.SignedBallot
	for validator := range newSpan(22, validatorCount).All() {
		withheld = append(withheld, h.signBallot(validator, h.height+1, h.nowMs))
	}
	h.online = newSpan(0, 22)
	h.executeBlock(30_000)
	h.extraBallots = withheld
	h.executeBlock(0)
	h.executeWithClockError(5, -30_000)
	h.online = everyone
	h.commitAttempt(h.newAttempt(newProposal("after", "b"), 60_000))
}

func TestJumpForgetsNoClaim(t *testing.T) {
	h := newClaimHarness(t)
	index := h.commitProposal()
	h.advanceSteadily(2 * h.Log.Parameters.GetMaxProposalLifetimeMs())
	claim := h.requireClaim(accepted, proposerName, index).GetClaim()
	h.executeBlock(dayMs)
	h.executeBlock(-dayMs)
	require.ErrorIs(t, h.ledger.CheckClaim(signing.HashClaim(claim), h.nowMs+60_000), ErrDuplicateClaim)
	h.commitProposal()
}

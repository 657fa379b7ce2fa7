package ledger

import (
	"errors"
	"testing"

	"github.com/pilgrim-cloud/declog/genesis"
	"github.com/pilgrim-cloud/declog/genesis/genesistest"
	"github.com/pilgrim-cloud/declog/governance"
	"github.com/pilgrim-cloud/declog/internal/require"
	pb "github.com/pilgrim-cloud/declog/proto/declog/v1"
	"github.com/pilgrim-cloud/declog/signing"
	"github.com/pilgrim-cloud/declog/validatorset"
	"github.com/pilgrim-cloud/declog/verify"
)

// draftReplacement returns a change that replaces validator 0.
func (h *harness) draftReplacement() *pb.SignedAction {
	h.t.Helper()
	member := h.NewMember(len(h.Validators), genesistest.DeriveKey("joining"))
	change, err := governance.EditMembership(h.Log, []*pb.Member{member}, []string{"validator-0"})
	require.ErrorIs(h.t, err, nil)
	return h.draftChange(genesistest.ListMembershipOperations(h.Log, change)...)
}

// orderReplacement orders that change while a proposal is pending.
func (h *harness) orderReplacement() {
	h.t.Helper()
	require.ErrorIs(h.t, h.rejectAction(h.draftReplacement()), ErrEpochEnding)
}

// openNextEpoch requires that the last block has ended the epoch.
func (h *harness) openNextEpoch() *genesis.Log {
	header := &pb.BlockHeader{Version: h.blockVersion, Epoch: h.Log.GetEpoch(), Checkpoint: h.ledger.GetCheckpoint()}
	return require.Value(h.Log.OpenEpochs(&pb.EpochProof{Membership: h.ledger.GetNextMembership(), Certificate: h.CertifyHeader(header)}))
}

// restoreNextEpoch returns the ledger of the next epoch, given the result of the last block of the current one.
func (h *harness) restoreNextEpoch(result *Result) *Ledger {
	h.t.Helper()
	next, _, err := Restore(h.openNextEpoch(), result.Snapshot.Parts)
	require.ErrorIs(h.t, err, nil)
	return next
}

// enterNextEpoch continues the chain with the next committee, whose keys must be those of genesistest.DeriveKey.
func (h *harness) enterNextEpoch(result *Result) {
	h.t.Helper()
	fixture := *h.Fixture
	fixture.Log, fixture.Validators = h.openNextEpoch(), nil
	for _, validator := range fixture.Log.Validators {
		var signer signing.Signer = genesistest.DeriveKey(validator.GetName())
		if index, isFound := h.Log.FindValidatorByName(validator.GetName()); isFound {
			signer = h.Validators[index]
		}
		fixture.Validators = append(fixture.Validators, signer)
	}
	h.ledger, h.restored = h.restoreNextEpoch(result), h.restoreNextEpoch(result)
	next := newChain(&fixture)
	next.height, next.nowMs, next.ledgerTimeMs, next.blockVersion = h.height, h.nowMs, h.ledgerTimeMs, h.blockVersion
	h.chain, h.verifier = next, verify.New(fixture.Log)
	h.executeBlock(0)
}

func TestDrainDecidesPendingProposalsAndAdmitsOnlySuspensions(t *testing.T) {
	h := newHarness(t, editParameters(func(parameters *pb.Parameters) { parameters.SnapshotIntervalBlocks = 2 }), allowOneAttempt)
	pending := h.startVoting("pending", "a")
	h.orderReplacement()
	h.requireIgnored(1, h.newAttempt(newProposal("late", "b"), 60_000), ErrEpochEnding)
	require.ErrorIs(t, h.rejectAction(h.draftChange(newScope("a"))), ErrEpochEnding)
	h.applyAction(h.draftSuspension("access"))
	h.queueVote(everyone, pending, newEndorsement(""))
	result := h.executeBlock(0)
	requireEqual(t, "entry count", len(result.Entries), 2)
	requireEqual(t, "outcome", result.Entries[0].Entry.GetDecision().GetOutcome(), committed)

	next := h.restoreNextEpoch(result)
	state := next.GetGovernance()
	if state.Log.GetEpoch() != 2 || state.FindSuspension("access") == nil || next.IsEpochEnding() || next.GetCheckpoint().GetEpochEnd() != nil || next.GetSequence(0) != 0 {
		t.Errorf("the next epoch starts with %+v and checkpoint %v, expected the suspension and no trace of the old committee", state, next.GetCheckpoint())
	}
	require.ErrorIs(t, next.CheckAdmission(h.entries[1].Entry.GetDecision().GetSignedProposal(), h.entries[1].ProposalID), ErrDuplicateKey)
}

func TestEpochDecidesEarlierProposalsAndCountsTheDroppedLaterOnes(t *testing.T) {
	h := newHarness(t, editParameters(func(parameters *pb.Parameters) { parameters.MaxAttemptsPerChange = 2 }))
	earlier := h.startVoting("earlier", "b")
	require.ErrorIs(t, h.rejectAction(h.draftChange(&pb.Operation{Body: &pb.Operation_SetParameters{SetParameters: &pb.Parameters{CooldownMs: dayMs}}})), ErrEpochEnding)
	later := h.startVoting("pending", "a")
	laterID := h.requirePending(later).ProposalID
	requireEqual(t, "MayDropProposal of the earlier proposal", h.ledger.MayDropProposal(h.requirePending(earlier).ProposalID), false)
	requireEqual(t, "MayDropProposal of the later proposal", h.ledger.MayDropProposal(laterID), true)
	h.queueVote(newSpan(0, 32), later, newEndorsement(""))
	h.queueVote(everyone, earlier, newEndorsement(""))
	result := h.executeBlock(0)
	requireEqual(t, "entry count", len(result.Entries), 2)
	requireEqual(t, "outcome", result.Entries[0].Entry.GetDecision().GetOutcome(), committed)
	requireEqual(t, "MayDropProposal of the dropped proposal", h.ledger.MayDropProposal(laterID), true)
	h.enterNextEpoch(result)

	retry := h.startVoting("pending", "a")
	requireEqual(t, "NeedsVotes of a third draw", h.requirePending(h.admitProposal("third", "a")).NeedsVotes(), false)
	h.queueVote(newSpan(32, 64), retry, newEndorsement(""))
	requireEqual(t, "entry count without the votes of the old epoch", len(h.executeBlock(0).Entries), 0)
	h.queueVote(newSpan(0, 32), retry, newEndorsement(""))
	h.requireDecision(h.executeBlock(0), committed, 0)
}

func TestEpochWaitsOnlyForALastAttemptAndAdmitsOtherChanges(t *testing.T) {
	h := newHarness(t, editParameters(func(parameters *pb.Parameters) { parameters.MaxAttemptsPerChange = 2 }))
	first, second := h.startVoting("first", "a"), h.startVoting("second", "a")
	h.orderReplacement()
	h.startVoting("other", "b")
	last := h.newAttempt(newProposal("last", "b"), 60_000)
	require.ErrorIs(t, h.checkAdmission(last), ErrEpochEnding)
	h.requireIgnored(1, last, ErrEpochEnding)
	h.queueVote(everyone, first, newEndorsement(""))
	h.queueVote(everyone, second, newEndorsement(""))
	requireEqual(t, "entry count", len(h.executeBlock(0).Entries), 3)
	requireEqual(t, "next epoch", h.ledger.GetNextMembership().GetEpoch(), 2)
}

// queueUndecidedVotes leaves the proposal two endorsements short of q. Validator 0 has yet to vote, and validator 63 is unresponsive.
func (h *harness) queueUndecidedVotes(id signing.Digest) {
	h.online.Remove(63)
	h.runFor(h.Log.Parameters.GetResponsiveWindowMs() + maxClockStepMs)
	h.queueVote(newSpan(1, 48), id, newEndorsement(""))
	h.queueVote(newSpan(48, 63), id, newAbstention(pb.AbstentionReason_ABSTENTION_REASON_UNCERTAIN))
}

func TestDrainWaitsNeitherForDeadlinesNorForMissingEvidence(t *testing.T) {
	h := newHarness(t, allowOneAttempt)
	undecidable := h.startVoting("undecidable", "a")
	h.queueUndecidedVotes(undecidable)
	h.admitProposal("without evidence", "b")
	h.orderReplacement()
	h.runFor(2 * h.Log.Parameters.GetLeaderTimeoutMs())
	if h.ledger.GetNextMembership() != nil {
		t.Fatal("the epoch ended while a vote was outstanding")
	}
	h.queueVote(newSpan(0, 1), undecidable, newEndorsement(""))
	result := h.executeBlock(0)
	requireEqual(t, "entry count", len(result.Entries), 2)
	requireEqual(t, "reason", result.Entries[0].Entry.GetDecision().GetEscalationReason(), pb.EscalationReason_ESCALATION_REASON_EPOCH_ENDED)
}

func TestNextEpochResolvesAnEscalationOfTheDrain(t *testing.T) {
	h := newHarness(t, allowOneAttempt)
	undecidable := h.startVoting("undecidable", "a")
	h.queueUndecidedVotes(undecidable)
	h.orderReplacement()
	h.queueVote(newSpan(0, 1), undecidable, newEndorsement(""))
	result := h.executeBlock(0)
	escalation := result.Entries[0].Entry
	requireEqual(t, "reason", escalation.GetDecision().GetEscalationReason(), pb.EscalationReason_ESCALATION_REASON_EPOCH_ENDED)

	next := h.restoreNextEpoch(result)
	_, _, err := next.GetGovernance().Apply(h.draftResolution(escalation.GetIndex(), true), result.Checkpoint.GetLogSize(), next.GetTimeMs())
	require.ErrorIs(t, err, nil)
}

func TestSnapshotOfAnEarlierEpochIsNotRestored(t *testing.T) {
	h := newHarness(t, editParameters(func(parameters *pb.Parameters) { parameters.SnapshotIntervalBlocks = 1 }))
	second, _ := h.ReplaceValidator(0, len(h.Validators), 0)
	_, _, err := Restore(second.Log.GetLatestEpoch(), h.executeBlock(0).Snapshot.Parts)
	if other, isOtherEpoch := errors.AsType[*EpochError](err); !isOtherEpoch || other.Epoch != 1 {
		t.Errorf("error is %v, expected an EpochError for epoch 1", err)
	}
}

func TestDrainDoesNotWaitForCanaries(t *testing.T) {
	h := newHarness(t, addCanaryRole)
	canary := h.startVoting("canary", "edge")
	h.queueVote(newSpan(h.Log.ByzantineCount, len(h.Validators)), canary, newEndorsement("/0"))
	h.executeBlock(0)
	h.requirePending(canary)
	h.queueAction(1, h.draftReplacement())
	result := h.executeBlock(0)
	requireEqual(t, "entry count", len(result.Entries), 2)
	decision := result.Entries[0].Entry.GetDecision()
	requireEqual(t, "outcome", decision.GetOutcome(), pb.Outcome_OUTCOME_CANARY)
	requireEqual(t, "reason", decision.GetEscalationReason(), pb.EscalationReason_ESCALATION_REASON_EPOCH_ENDED)
	requireEqual(t, "case count", h.getFirewallDrift().GetEvidence().GetCaseCount(), 0)
	requireEqual(t, "next epoch", h.ledger.GetNextMembership().GetEpoch(), 2)
}

var useDefaultTimeouts = editParameters(func(parameters *pb.Parameters) {
	defaults := genesis.NewDefaultParameters()
	parameters.JudgeTimeoutMs, parameters.DecisionDeadlineMs = defaults.GetJudgeTimeoutMs(), defaults.GetDecisionDeadlineMs()
})

// firstLineageAbstainers leaves the minimum of lineage-0 to its other members, validator 0 among them.
var firstLineageAbstainers = firstLineage.Subtract(validatorset.New(0, 8, 16))

func TestFaultyValidatorDoesNotDelayTheDrain(t *testing.T) {
	for name, misbehave := range map[string]func(*harness, signing.Digest){
		"withheld vote":        func(*harness, signing.Digest) {},
		"unconfirmed citation": func(h *harness, id signing.Digest) { h.queueVote(newSpan(0, 1), id, newEndorsement("/invented")) },
	} {
		t.Run(name, func(t *testing.T) {
			h := newHarness(t, useDefaultTimeouts, allowOneAttempt)
			id := h.startVoting("divided", "a")
			h.queueVote(newSpan(1, 64).Subtract(firstLineageAbstainers), id, newEndorsement(""))
			h.queueVote(firstLineageAbstainers, id, newAbstention(pb.AbstentionReason_ABSTENTION_REASON_UNCERTAIN))
			misbehave(h, id)
			h.orderReplacement()
			h.requirePending(id)
			h.runUntilEpochEnd(2 * h.Log.Parameters.GetResponsiveWindowMs())
			requireEqual(t, "reason", h.entries[0].Entry.GetDecision().GetEscalationReason(), pb.EscalationReason_ESCALATION_REASON_EPOCH_ENDED)
		})
	}
}

func (h *harness) runUntilEpochEnd(timeoutMs int64) {
	h.t.Helper()
	for endMs := h.nowMs + timeoutMs; h.ledger.GetNextMembership() == nil; h.executeBlock(maxClockStepMs) {
		if h.nowMs >= endMs {
			h.t.Fatalf("the epoch did not end within %d ms", timeoutMs)
		}
	}
}

func TestDrainWaitsForSlowJudges(t *testing.T) {
	const latencyMs = 10_000
	h := newHarness(t, useDefaultTimeouts, allowOneAttempt)
	id := h.startVoting("slow", "a")
	h.queueVote(everyone.Subtract(firstLineage), id, newEndorsement(""))
	h.orderReplacement()
	h.runFor(latencyMs)
	h.queueVote(validatorset.New(8, 16), id, newEndorsement(""))
	h.queueVote(firstLineageAbstainers, id, newAbstention(pb.AbstentionReason_ABSTENTION_REASON_UNCERTAIN))
	h.runFor(2 * latencyMs)
	h.queueVote(newSpan(0, 1), id, newEndorsement(""))
	h.runUntilEpochEnd(maxClockStepMs)
	requireEqual(t, "outcome", h.entries[0].Entry.GetDecision().GetOutcome(), committed)
}

func newHarnessWithAWaitingDeletion(t *testing.T) *harness {
	h := newHarness(t, useDefaultTimeouts, allowOneAttempt)
	h.executeBlock(0)
	h.applyAction(h.signWaiver("lineage-7", dayMs, "access", "firewall"))
	deletion := newProposal("waiting", "a")
	deletion.Change = &pb.Change{Action: "data.delete", Resource: "dataset/a", Content: `{"created_before":"2020-01-01T00:00:00Z","reason":"expired"}`}
	waiting := h.admitAttempt(0, h.newAttempt(deletion, 60_000))
	h.queueEvidence(waiting)
	h.queueVote(everyone.Subtract(lastLineage), waiting, newEndorsement(""))
	h.reportUnusable(lastLineage)
	h.requirePending(waiting)
	return h
}

func TestCorrectionDoesNotPostponeAMembershipChangeInAnOutage(t *testing.T) {
	h := newHarnessWithAWaitingDeletion(t)
	h.executeBlock(600_000)
	h.orderReplacement()
	h.executeBlock(-600_000)
	for elapsedMs := int64(0); elapsedMs <= h.Log.Parameters.GetDecisionDeadlineMs() && h.ledger.GetNextMembership() == nil; elapsedMs += 1000 {
		h.executeBlock(1000)
	}
	requireEqual(t, "end of the epoch", h.ledger.GetNextMembership() != nil, true)
}

func TestDomainInAnOutageDoesNotCloseAdmissionForTheOthers(t *testing.T) {
	require.SkipIfShort(t)
	h := newHarnessWithAWaitingDeletion(t)
	h.orderReplacement()
	h.runFor(h.Log.Parameters.GetDecisionDeadlineMs() - 1000)
	admitted := h.startVoting("admitted", "network")
	h.runFor(2000)
	h.requireIgnored(1, h.newAttempt(newProposal("late", "b"), 60_000), ErrEpochEnding)

	h.queueVote(everyone.Subtract(lastLineage), admitted, newEndorsement(""))
	result := h.executeBlock(0)
	requireEqual(t, "entry count", len(result.Entries), 3)
	requireEqual(t, "outcome", result.Entries[0].Entry.GetDecision().GetOutcome(), committed)
	requireEqual(t, "reason", result.Entries[1].Entry.GetDecision().GetEscalationReason(), pb.EscalationReason_ESCALATION_REASON_EPOCH_ENDED)
}

func TestOverdueProposalDoesNotReopenAdmissionDuringAChange(t *testing.T) {
	h := newHarness(t, useDefaultTimeouts, allowOneAttempt)
	h.startVoting("earlier", "a")
	h.orderReplacement()
	h.runFor(2 * h.Log.Parameters.GetResponsiveWindowMs())
	h.requireIgnored(1, h.newAttempt(newProposal("later", "b"), 60_000), ErrEpochEnding)
}

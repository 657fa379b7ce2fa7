package ledger

import (
	"fmt"
	"testing"

	"github.com/pilgrim-cloud/declog/genesis/genesistest"
	"github.com/pilgrim-cloud/declog/internal/require"
	pb "github.com/pilgrim-cloud/declog/proto/declog/v1"
	"github.com/pilgrim-cloud/declog/signing"
)

const observedOutcome = pb.Outcome_OUTCOME_OBSERVED

var startFirewallObservation = &pb.Operation{Body: &pb.Operation_StartObservation{StartObservation: "firewall"}}

func newObservingHarness(t *testing.T, edits ...func(*pb.Genesis)) *harness {
	h := newHarness(t, edits...)
	h.applyAction(h.draftChange(startFirewallObservation))
	return h
}

func (h *harness) installAllProfiles() {
	h.applyAction(h.draftChange(genesistest.ListProfileOperations(h.ledger.log.Configuration)...))
}

func TestObservationWaitsForEveryVoteAndAuthorizesNothing(t *testing.T) {
	h := newClaimHarness(t)
	h.applyAction(h.draftChange(startFirewallObservation))
	id := h.startVoting("key", "a")
	h.queueVote(newSpan(0, 3), id, newEndorsement(""))
	h.executeBlock(0)
	h.requirePending(id)
	h.queueVote(newSpan(3, 4), id, newEndorsement(""))
	decision := h.requireDecision(h.executeBlock(0), observedOutcome, 0)
	requireEqual(t, "endorsers", string(decision.GetVotes().GetEndorsedBy()), string(h.online.Encode()))
	h.requireClaim(pb.ClaimDenial_CLAIM_DENIAL_NOT_AUTHORIZED, proposerName, 1)
	resolution := &pb.Resolution{EscalationIndex: 1, Proposal: decision.GetSignedProposal().GetProposal(), Approved: true}
	approval := h.SignAction(&pb.Action{Version: signing.FormatVersion, Body: &pb.Action_Resolution{Resolution: resolution}}, "operator-0", "operator-1")
	approval.Receipt = h.buildReceipt(1)
	h.requireRejected(approval, "expected an escalation")
}

func TestPendingHeightsTellObservationsFromOtherProposals(t *testing.T) {
	h := newHarness(t)
	h.startVoting("enforced", "a")
	h.applyAction(h.draftChange(startFirewallObservation))
	h.startVoting("observed", "b")
	heights := map[bool]uint64{}
	for height, isObservation := range h.ledger.ListPendingHeights() {
		heights[isObservation] = height
	}
	if heights[false] == 0 || heights[true] <= heights[false] {
		t.Errorf("the heights by whether they are of an observation are %v, expected both, and a later observation", heights)
	}
}

func TestObservationClosesDespiteMissingVotes(t *testing.T) {
	h := newObservingHarness(t, snapshotEveryBlock)
	few, many := h.startVoting("few", "a"), h.startVoting("many", "b")
	h.queueVote(newSpan(h.Log.ByzantineCount, validatorCount), few, newEndorsement(""))
	h.queueVote(newSpan(h.Log.ByzantineCount+1, validatorCount), many, newRejection(""))
	h.runFor(h.Log.Parameters.GetJudgeTimeoutMs() - 1)
	h.requirePending(few)
	h.requireDecision(h.executeBlock(1), observedOutcome, 0)
	h.runFor(h.Log.Parameters.GetDecisionDeadlineMs() - h.Log.Parameters.GetJudgeTimeoutMs() - 1)
	h.requirePending(many)
	h.requireDecision(h.executeBlock(1), observedOutcome, 0)
}

func TestObservationDoesNotWaitForAnUnusableValidator(t *testing.T) {
	h := newObservingHarness(t)
	h.queueVote(newSpan(1, validatorCount), h.startVoting("key", "a"), newEndorsement(""))
	h.executeBlock(0)
	h.reportUnusable(newSpan(0, 1))
	requireEqual(t, "entry count", len(h.entries), 2)
}

func TestObservationsUseNoAttempts(t *testing.T) {
	h := newObservingHarness(t, allowOneAttempt)
	for _, id := range []signing.Digest{h.startVoting("first", "a"), h.startVoting("second", "a")} {
		h.queueVote(everyone, id, newRejection(""))
		h.requireDecision(h.executeBlock(0), observedOutcome, 0)
	}
	h.installAllProfiles()
	before := fmt.Sprint(h.getFirewallDrift())
	h.applyAction(h.draftLabel(1))
	requireEqual(t, "drift status", fmt.Sprint(h.getFirewallDrift()), before)
	h.queueVote(everyone, h.startVoting("enforced", "a"), newEndorsement(""))
	h.requireDecision(h.executeBlock(0), committed, 0)
}

func TestPendingObservationIsNoFreeDrawAfterACalibration(t *testing.T) {
	h := newObservingHarness(t, allowOneAttempt, snapshotEveryBlock)
	available := h.startVoting("available", "a")
	h.queueVote(everyone, h.admitProposal("withheld", "b"), newEndorsement(""))
	h.installAllProfiles()
	h.queueVote(everyone, available, newEndorsement(""))
	h.requireDecision(h.executeBlock(0), observedOutcome, 0)
	h.queueEvidence(h.admitProposal("withheld", "b"))
	h.requireDecision(h.executeBlock(0), escalated, pb.EscalationReason_ESCALATION_REASON_ATTEMPT_LIMIT)
}

func TestEndOfTheEpochClosesAnObservation(t *testing.T) {
	h := newObservingHarness(t)
	h.startVoting("key", "a")
	h.queueAction(0, h.draftReplacement())
	h.executeBlock(0)
	requireEqual(t, "end of the epoch", h.ledger.GetNextMembership() != nil, true)
	requireEqual(t, "outcome", h.entries[1].Entry.GetDecision().GetOutcome(), observedOutcome)
}

func TestCanaryInAnObservedDomain(t *testing.T) {
	h := newObservingHarness(t, addCanaryRole)
	id := h.startVoting("key", "a")
	h.runFor(2 * driftLookaheadIntervalMs)
	h.queueVote(everyone, id, newEndorsement(""))
	requireEqual(t, "canary_outcome", h.requireDecision(h.executeBlock(0), pb.Outcome_OUTCOME_CANARY, 0).GetCanaryOutcome(), observedOutcome)
}

func TestVersion3ObservesNothing(t *testing.T) {
	h := newClaimHarnessInVersion(t, 3)
	h.requireRejected(h.draftChange(startFirewallObservation), "version 4")
}

func TestInvalidObservationOperationsAreRefused(t *testing.T) {
	state := newObservingHarness(t).ledger.GetGovernance()
	for expected, operation := range map[string]*pb.Operation{
		"already observed":         startFirewallObservation,
		"has no policy":            {Body: &pb.Operation_StartObservation{StartObservation: "other"}},
		`"access" is not observed`: {Body: &pb.Operation_EndObservation{EndObservation: "access"}},
		`"other" is not observed`:  {Body: &pb.Operation_DrawSample{DrawSample: &pb.SampleDraw{Domain: "other", Size: 1}}},
		"sample size is 0":         {Body: &pb.Operation_DrawSample{DrawSample: &pb.SampleDraw{Domain: "firewall"}}},
	} {
		_, err := state.ApplyOperations(operation)
		require.ErrorContains(t, err, expected)
	}
}

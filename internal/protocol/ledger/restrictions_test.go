package ledger

import (
	"fmt"
	"testing"
	"time"

	"google.golang.org/protobuf/proto"

	"github.com/pilgrim-cloud/declog/genesis/genesistest"
	"github.com/pilgrim-cloud/declog/governance"
	"github.com/pilgrim-cloud/declog/internal/require"
	pb "github.com/pilgrim-cloud/declog/proto/declog/v1"
	"github.com/pilgrim-cloud/declog/signing"
	"github.com/pilgrim-cloud/declog/verify"
)

const restricted = pb.ClaimDenial_CLAIM_DENIAL_RESTRICTED

// signAsAttestor makes no check, unlike governance.Sign.
func (h *harness) signAsAttestor(action *pb.Action, name string) *pb.SignedAction {
	signature := genesistest.DeriveKey(name).Sign(signing.BuildActionMessage(h.Log.ID, action))
	return &pb.SignedAction{Action: action, Signatures: []*pb.OperatorSignature{{Operator: name, Signature: signature}}}
}

func (h *harness) buildRestriction(attestor, pattern string, actions ...string) *pb.Action {
	return require.Value(h.ledger.GetGovernance().DraftRestriction("", attestor, pattern, actions, time.UnixMilli(h.nowMs))).GetAction()
}

func (h *harness) buildRelease(attestor string, indexes ...uint64) *pb.Action {
	return require.Value(h.ledger.GetGovernance().DraftRestrictionRelease("", attestor, indexes...)).GetAction()
}

func (h *harness) placeRestriction(pattern string, actions ...string) uint64 {
	h.t.Helper()
	h.applyAction(h.SignAction(h.buildRestriction("", pattern, actions...), "operator-1"))
	return uint64(len(h.entries) - 1)
}

func (h *harness) draftRelease(indexes ...uint64) *pb.SignedAction {
	return h.SignAction(h.buildRelease("", indexes...), "operator-0", "operator-1")
}

func (h *harness) draftWithdrawal(index uint64) *pb.SignedAction {
	withdrawal := &pb.Withdrawal{EntryIndex: index, EntryId: h.entries[index].ProposalID[:]}
	signed := h.SignAction(&pb.Action{Version: signing.FormatVersion, Body: &pb.Action_Withdrawal{Withdrawal: withdrawal}}, "operator-1")
	signed.Receipt = h.buildReceipt(index)
	return signed
}

func (h *harness) registerAttestor(name string, scope ...string) {
	h.t.Helper()
	attestor := &pb.Attestor{Name: name, PublicKey: genesistest.DeriveKey(name).GetPublicKey(), RestrictionScope: scope}
	h.applyAction(h.draftChange(&pb.Operation{Body: &pb.Operation_RegisterAttestor{RegisterAttestor: attestor}}))
}

func TestRestrictionBlocksCommitsApprovalsAndClaimsUntilItsRelease(t *testing.T) {
	h := newClaimHarness(t)
	unrelated, earlier, claimed := h.commitDependent("network/staging"), h.commitDependent("network/production-1"), h.commitDependent("network/production-2")
	h.requireClaim(accepted, proposerName, claimed)
	pending := h.startVoting("pending", "network/production-3")
	h.placeRestriction("network/*", "data.delete")
	restriction := uint64(len(h.entries))
	h.queueAction(3, h.SignAction(h.buildRestriction("", "network/production*", "data.delete", "firewall.add_rule"), "operator-2")) // It shares the block with the claim.
	h.requireBlocked(restricted, restriction, unrelated, earlier)
	h.requireBlocked(restricted, restriction, claimed)
	h.applyChanges(unrelated, h.commitDependent("network/productio"))

	h.queueVote(h.online, pending, newEndorsement(""))
	decision := h.requireDecision(h.executeBlock(0), escalated, pb.EscalationReason_ESCALATION_REASON_RESTRICTED)
	requireEqual(t, "restriction index", decision.GetRestrictionIndex(), restriction)
	escalation := uint64(len(h.entries) - 1)
	h.requireRejected(h.draftResolution(escalation, true), fmt.Sprintf("while entry %d restricts", restriction))
	h.applyAction(h.draftResolution(h.decideWithEvidence(escalated, newEndorsement(""), "network/*"), false))
	h.decideWithEvidence(refused, newItemRejection(0), "network/production-4")

	require.ErrorIs(t, h.rejectAction(h.SignAction(h.buildRelease("", restriction), "operator-2")), governance.ErrUnauthorized)
	h.applyAction(h.draftRelease(restriction))
	approval := h.approveEscalation(escalation)
	h.applyChanges(earlier, h.commitDependent("network/production-5"))
	h.requireBlocked(restricted, h.placeRestriction("network/production-3"), approval)
}

func TestReplayedRestrictionOrReleaseDoesNothing(t *testing.T) {
	h := newClaimHarness(t)
	placement := h.SignAction(h.buildRestriction("", "*"), "operator-1")
	h.applyAction(placement)
	release := h.draftRelease(0)
	h.applyAction(release)
	require.ErrorIs(t, h.rejectAction(placement), governance.ErrSuperseded)
	h.executeBlock(1)
	second := h.placeRestriction("*")
	require.ErrorIs(t, h.rejectAction(release), governance.ErrSuperseded)

	h.executeBlock(governance.ResolutionWindowMs)
	for _, l := range []*Ledger{h.ledger, h.restored} {
		l.resolutions.prune(h.nowMs)
	}
	h.requireRejected(placement, "must be submitted by")
	h.requireRejected(release, "is not a restriction in force")
	if records := h.restored.GetGovernance().Restrictions; len(records) != 1 || records[0].GetEntryIndex() != second {
		t.Errorf("restrictions are %v, expected that of entry %d", records, second)
	}
}

func TestAttestorRestrictsOnlyWithinItsScope(t *testing.T) {
	h := newClaimHarness(t)
	h.registerAttestor("legal", "bucket/*")
	h.registerAttestor("records", "bucket/*")
	h.registerAttestor("unscoped")
	for cause, signed := range map[string]*pb.SignedAction{
		`"*" is outside the restriction scope`:        h.signAsAttestor(h.buildRestriction("legal", "*"), "legal"),
		`"bucket/a" is outside the restriction scope`: h.signAsAttestor(h.buildRestriction("unscoped", "bucket/a"), "unscoped"),
		"is not an attestor":                          h.signAsAttestor(h.buildRestriction("unknown", "bucket/a"), "unknown"),
		"is not an operator":                          h.signAsAttestor(h.buildRestriction("", "bucket/a"), "legal"),
		`expected only that of attestor "legal"`:      h.signAsAttestor(h.buildRestriction("legal", "bucket/a"), "records"),
		`signature of attestor "legal" is invalid`:    {Action: h.buildRestriction("legal", "bucket/a"), Signatures: h.signAsAttestor(h.buildRestriction("legal", "bucket/b"), "legal").GetSignatures()},
	} {
		h.requireRejected(signed, cause)
	}
	byOperator, byAttestor := h.placeRestriction("bucket/b"), uint64(4)
	h.applyAction(h.signAsAttestor(h.buildRestriction("legal", "bucket/a*"), "legal"))
	h.decideWithEvidence(escalated, newEndorsement(""), "bucket/archive")
	for attestor, index := range map[string]uint64{"legal": byOperator, "records": byAttestor} {
		release := proto.CloneOf(h.buildRelease("", index))
		release.GetRestrictionRelease().Attestor = attestor
		h.requireRejected(h.signAsAttestor(release, attestor), "did not place")
		release.GetRestrictionRelease().GetRestrictions()[0].Restriction.Attestor = attestor
		h.requireRejected(h.signAsAttestor(release, attestor), "is not a restriction in force")
	}
	receipt := h.buildReceipt(byAttestor)
	requireEqual(t, "outcome", require.Value(verify.New(h.Log).VerifyCertificate(receipt)).Outcome, pb.Outcome_OUTCOME_RESTRICTED)
	h.applyAction(h.signAsAttestor(h.buildRelease("legal", byAttestor), "legal"))
	h.commitDependent("bucket/archive")
}

func TestRestrictionsAreLimitedPerSigner(t *testing.T) {
	h := newClaimHarness(t)
	h.registerAttestor("legal", "*")
	state := h.ledger.GetGovernance()
	for number := range uint64(governance.MaxRestrictions + 1) {
		next, _, err := state.Apply(h.signAsAttestor(h.buildRestriction("legal", fmt.Sprint(number)), "legal"), number, h.nowMs)
		requireEqual(t, fmt.Sprint("acceptance of restriction ", number), err == nil, number < governance.MaxRestrictions)
		state = next
	}
	_, _, err := state.Apply(h.SignAction(h.buildRestriction("", "*"), "operator-0"), governance.MaxRestrictions+1, h.nowMs)
	require.NoError(t, err)
}

func TestRestrictionsAndConflictsSurviveAnEpoch(t *testing.T) {
	h := newClaimHarness(t)
	held, primary, replica, archive, vault := h.commitDependent("held"), h.commitDependent("primary", "replica"), h.commitDependent("replica"), h.commitDependent("archive", "vault"), h.commitDependent("vault")
	h.applyChanges(replica)
	h.requireClaim(accepted, proposerName, vault)
	restriction := h.placeRestriction("held")
	h.queueAction(1, h.draftReplacement())
	h.enterNextEpoch(h.executeBlock(0))
	h.requireBlocked(restricted, restriction, held)
	h.requireBlocked(conflict, replica, primary)
	h.requireBlocked(conflictUnapplied, vault, archive)
}

func TestVersion3IgnoresRestrictionsAndEvidenceSummaries(t *testing.T) {
	h := newClaimHarnessInVersion(t, version3)
	summarized := h.newAttempt(newProposal("summarized", "held"), 60_000)
	summarized.EvidenceSummary = []byte{1}
	h.queueAttempt(0, summarized)
	h.queueAttempt(0, h.newAttempt(newProposal("same ballot", "held"), 60_000))
	other := h.queueAttempt(1, h.newAttempt(newProposal("other ballot", "other"), 60_000))
	requireIDs(t, "admitted attempts", h.executeBlock(0).Admitted, other)
	requireEqual(t, "offset after the skipped ballot", h.requirePending(other).Position.Offset, 0)
	unclaimed := h.commitWithEvidence("held")
	requireEqual(t, "number of footprint chunks", len(h.ledger.conflicts.footprints), 0)
	h.requireRejected(h.SignAction(h.buildRestriction("", "held"), "operator-1"), "version 4")
	h.requireRejected(h.draftWithdrawal(unclaimed), "version 4")

	h.blockVersion = signing.ProtocolVersion
	restriction := h.placeRestriction("held")
	h.requireClaim(precedesUpgrade, proposerName, unclaimed)
	h.applyAction(h.draftRelease(restriction))
	h.applyChanges(h.commitWithEvidence("held"))
}

func TestWithdrawalRevokesOneAuthorizationAndFeedsNoDriftTest(t *testing.T) {
	h := newClaimHarness(t)
	first, second := h.commitProposal(), h.commitProposal()
	monitorStates := fmt.Sprint(h.ledger.buildMonitorStates())
	withdrawal := h.draftWithdrawal(first)
	h.applyAction(withdrawal)
	requireEqual(t, "drift monitors", fmt.Sprint(h.ledger.buildMonitorStates()), monitorStates)
	requireEqual(t, "withdrawal index", h.requireClaim(pb.ClaimDenial_CLAIM_DENIAL_WITHDRAWN, proposerName, first).GetWithdrawalIndex(), second+1)
	require.ErrorIs(t, h.rejectAction(withdrawal), governance.ErrSuperseded)
	mismatched := h.draftWithdrawal(second)
	mismatched.Receipt = h.buildReceipt(first)
	h.requireRejected(mismatched, "receipt is for entry 0")
	h.applyChanges(second)

	h.applyAction(h.draftSuspension("firewall"))
	escalation := h.decideWithEvidence(escalated, newEndorsement(""), "network")
	h.requireRejected(h.draftWithdrawal(escalation), "expected a commit or an approval")
	approval := h.approveEscalation(escalation)
	h.applyAction(h.draftWithdrawal(approval))
	h.requireClaim(pb.ClaimDenial_CLAIM_DENIAL_WITHDRAWN, proposerName, approval)
}

func TestParentSegmentLetsNoAttestorLeaveItsScope(t *testing.T) {
	const prefix = "arn:aws:rds:eu-west-1:1:db"
	for scope, pattern := range map[string]string{"bucket/*": "bucket/../*", prefix + ":orders:*": prefix + ":orders:..:*"} {
		h := newClaimHarnessInVersion(t, version4)
		h.registerAttestor("legal", scope)
		h.applyAction(h.signAsAttestor(h.buildRestriction("legal", pattern), "legal"))
		h.blockVersion = signing.ProtocolVersion
		h.commitDependent(prefix + ":users")
		h.requireRejected(h.signAsAttestor(h.buildRestriction("legal", pattern), "legal"), "outside the restriction scope")
		h.placeRestriction(pattern) // Operators have no scope.
		h.decideWithEvidence(escalated, newEndorsement(""), prefix+":users")
	}
}

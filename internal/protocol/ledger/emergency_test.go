package ledger

import (
	"testing"
	"time"

	"github.com/pilgrim-cloud/declog/genesis"
	"github.com/pilgrim-cloud/declog/genesis/genesistest"
	"github.com/pilgrim-cloud/declog/governance"
	"github.com/pilgrim-cloud/declog/internal/require"
	pb "github.com/pilgrim-cloud/declog/proto/declog/v1"
	"github.com/pilgrim-cloud/declog/signing"
)

const notAuthorized = pb.ClaimDenial_CLAIM_DENIAL_NOT_AUTHORIZED

// draftEmergency authorizes the change of newProposal for a minute.
func (h *harness) draftEmergency(resource, executionID string) *pb.SignedAction {
	request := &pb.EmergencyAuthorization{
		Change: newProposal(
			"",
			resource,
		).GetChange(),
		Client:      proposerName,
		DirectoryId: "host",
		ExecutionId: executionID,
	}
	draft := require.Value(
		h.ledger.GetGovernance().DraftEmergency("incident", request, time.UnixMilli(h.nowMs), time.Minute),
	)
	return h.SignAction(draft.GetAction(), "operator-0", "operator-1")
}

func (h *harness) appendEmergency(signed *pb.SignedAction) uint64 {
	h.t.Helper()
	h.applyAction(signed)
	return uint64(len(h.entries) - 1)
}

// requireEmergencyAnswer sends a claim of the entry's holder.
func (h *harness) requireEmergencyAnswer(expected pb.ClaimDenial, kind pb.ClaimKind, index uint64) {
	h.t.Helper()
	signed := h.signClaim(kind, proposerName, index)
	signed.Claim.ClaimId = genesis.GetEmergencyClaimID(h.entries[index].Entry.GetGovernance().GetAction())
	signed.Signature = h.Client.Sign(
		signing.BuildClaimMessage(h.Log.ID, signing.HashClaim(signed.Claim), signed.ExpiresAtMs),
	)
	h.queueClaims(2, signed)
	entries := h.executeBlock(0).Entries
	requireEqual(h.t, "denial", entries[len(entries)-1].Entry.GetClaim().GetDenial(), expected)
}

func (h *harness) removeOperator(name string) {
	change := require.Value(governance.EditOperators(h.ledger.log, nil, []string{name}))
	h.applyAction(h.draftChange(&pb.Operation{Body: &pb.Operation_SetOperators{SetOperators: change}}))
}

func (h *harness) signAsExecutor(signed *pb.SignedAction, signer signing.Signer) *pb.SignedAction {
	signed.ExecutorSignature = signer.Sign(signing.BuildExecutorMessage(h.Log.ID, signed.GetAction()))
	return signed
}

func TestEmergencyOutdatesEvidenceAsAnAppliedChangeDoes(t *testing.T) {
	t.Parallel()
	h := newClaimHarness(t)
	earlier, part := h.commitDependent("reader", "edge"), h.commitDependent("edge", "edge#public")
	unrelated, approval := h.commitDependent("other", "vault"), h.attestItem("edge")
	approval.Attestation.SingleUse = true
	equal := h.commitWithEvidence("edge", approval)
	h.placeRestriction("edge")
	restrictionIndex := uint64(len(h.entries) - 1)
	index := h.appendEmergency(h.draftEmergency("edge", ""))
	h.applyAction(h.draftRelease(restrictionIndex))
	beforeResult := h.commitDependent("second-reader", "edge")
	h.requireBlocked(conflictUnapplied, index, earlier)
	h.requireClaim(accepted, proposerName, unrelated)

	h.requireAnswer(pb.ClaimDenial_CLAIM_DENIAL_NOT_CLAIMED, resultApplied, proposerName, index)
	h.requireEmergencyAnswer(accepted, resultApplied, index)
	for _, outdated := range []uint64{earlier, part, equal, beforeResult} {
		h.requireBlocked(conflict, index, outdated)
	}
	h.requireClaim(accepted, proposerName, h.commitDependent("reader", "edge"))
}

func TestEmergencyEntryIsNeverClaimedOrRepeated(t *testing.T) {
	h := newExecutionHarness(t)
	signed := h.draftEmergency("edge", "")
	index := h.appendEmergency(signed)
	h.requireEmergencyAnswer(notAuthorized, acquireKind, index)
	h.requireClaim(notAuthorized, "executor", index)
	h.requireRejected(signed, "superseded")

	h.runFor(3 * executionWindowMs) // Without a result, the change counts as applied.
	h.requireClaim(accepted, proposerName, h.commitDependent("reader", "edge"))
	h.requireRejected(signed, "superseded")
}

func TestEmergencyEntryIsTheGrantOfItsCall(t *testing.T) {
	h := newExecutionHarness(t)
	commit := h.commitExecution("call")
	h.requireExclusive(accepted, acquireKind, nil)
	index := h.appendEmergency(h.draftEmergency("edge", "call"))
	requireEqual(t, "open keys", h.ledger.getOpenExecutionCount(proposerName), 1)
	requireEqual(
		t,
		"blocking index",
		*h.requireExclusive(pb.ClaimDenial_CLAIM_DENIAL_KEY_OPEN, acquireKind, nil, commit),
		index,
	)
	h.requireExclusive(notAuthorized, acquireKind, &index, index)
	h.requireClaim(executionIDUsed, "executor", commit)
	reader := h.commitDependent("reader", "edge")
	h.requireExclusive(accepted, resultApplied, &index, index)
	h.requireExclusive(keyClosed, acquireKind, nil, commit)
	h.requireBlocked(conflict, index, reader)
}

func TestEmergencyIsAppendedAfterItsExpiryAndAChangeOfOperators(t *testing.T) {
	t.Parallel()
	h := newClaimHarness(t)
	expired, signed := h.draftEmergency("first", ""), h.draftEmergency("second", "")
	h.runFor(2 * time.Minute.Milliseconds())
	h.requireRejected(h.SignAction(expired.GetAction(), "operator-0"), "1 operators signed, expected 2")
	h.appendEmergency(expired)
	h.removeOperator("operator-0")
	h.requireRejected(signed, "operators are replaced")
	h.requireRejected(h.signAsExecutor(signed, h.Operators["operator-0"]), "operators are replaced")
	h.appendEmergency(h.signAsExecutor(signed, h.Client))
	h.requireRejected(h.draftEmergency("third", ""), `"operator-0" is not an operator`)
}

func TestLedgerRefusesAnInvalidEmergency(t *testing.T) {
	t.Parallel()
	h := newClaimHarness(t)
	moveTimes := func(offsetMs int64) func(*pb.EmergencyAuthorization) {
		return func(a *pb.EmergencyAuthorization) { a.IssuedAtMs += offsetMs; a.ExpiresAtMs += offsetMs }
	}
	for _, test := range []struct {
		edit  func(*pb.EmergencyAuthorization)
		cause string
	}{
		{moveTimes(-governance.ResolutionWindowMs), "89 days before"},
		{moveTimes(48 * time.Hour.Milliseconds()), "1 day after"},
		{func(a *pb.EmergencyAuthorization) { a.ExpiresAtMs += 4 * time.Hour.Milliseconds() }, "at most 4h"},
		{func(a *pb.EmergencyAuthorization) { a.Change.Resource = "*" }, "wildcard"},
		{func(a *pb.EmergencyAuthorization) { a.Change = nil }, "action name"},
		{func(a *pb.EmergencyAuthorization) { a.OperatorsDigest = nil }, "names no operators"},
	} {
		action := h.draftEmergency("edge", "").GetAction()
		test.edit(action.GetEmergency())
		h.requireRejected(h.SignAction(action, "operator-0", "operator-1"), test.cause)
	}
}

func TestVersion5BlockAppendsNoEmergency(t *testing.T) {
	t.Parallel()
	h := newEmptyHarness(t, genesistest.New(4, signing.Ed25519Verifier{}, snapshotEveryBlock))
	h.blockVersion = version5
	h.executeBlock(0)
	h.requireRejected(h.draftEmergency("edge", ""), "action has no change")
}

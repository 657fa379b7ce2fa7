package ledger

import (
	"crypto/sha256"
	"testing"

	"github.com/pilgrim-cloud/declog/internal/protocol/ballot"
	"github.com/pilgrim-cloud/declog/internal/require"
	pb "github.com/pilgrim-cloud/declog/proto/declog/v1"
	"github.com/pilgrim-cloud/declog/signing"
	"github.com/pilgrim-cloud/declog/validatorset"
	"github.com/pilgrim-cloud/declog/verify"
)

// newHarnessWithOldDecision stays at version 3, and also returns a signed redaction of its decision.
func newHarnessWithOldDecision(t *testing.T) (*harness, *pb.SignedAction) {
	fixture := newFixture(validatorCount)
	h := &harness{chain: newChain(fixture), t: t, ledger: New(fixture.Log), restored: New(fixture.Log), verifier: verify.New(fixture.Log)}
	h.blockVersion = 3
	h.executeBlock(0)
	h.queueVote(everyone, h.startVoting("old", "a"), newEndorsement(""))
	itemDigest := sha256.Sum256([]byte("item"))
	draft := require.Value(h.ledger.GetGovernance().DraftRedaction("", [][]byte{itemDigest[:]}, h.executeBlock(0).Entries[0].Entry))
	return h, h.SignAction(draft.GetAction(), "operator-0", "operator-1")
}

func (h *harness) reportConversion(validators validatorset.Set, hasConverted bool) {
	for validator := range validators.All() {
		report := signing.Marshal(&pb.RationaleAcknowledgements{HasConverted: &hasConverted})
		body := &pb.Ballot{Validator: uint32(validator), Sequence: h.height + 1, TimestampMs: h.nowMs, Segment: report}
		h.extraBallots = append(h.extraBallots, ballot.Sign(h.Log.Committee.Scope, h.Validators[validator], body, nil))
	}
	h.executeBlock(1)
}

// The actions pass no check of an ingress, as if it lied. The harness compares each result with that of a restored ledger.
func TestLedgerRejectsActionsThatCouldLoseUnconvertedRationales(t *testing.T) {
	h, redaction := newHarnessWithOldDecision(t)
	h.blockVersion = signing.ProtocolVersion
	requireRejected := func(signed *pb.SignedAction) {
		t.Helper()
		h.queueAction(1, signed)
		rejected := h.executeBlock(0).RejectedActions
		requireEqual(t, "rejected action count", len(rejected), 1)
		require.ErrorContains(t, rejected[0].Err, "could lose rationales")
	}
	requireRejected(h.draftReplacement())
	h.reportConversion(newSpan(1, len(h.Validators)), true)
	requireRejected(h.draftReplacement())
	requireRejected(redaction)

	h.reportConversion(newSpan(0, 1), true)
	h.reportConversion(newSpan(1, 2), false)
	requireRejected(redaction)
	h.reportConversion(newSpan(1, 2), true)
	h.applyAction(redaction)
	h.reportConversion(newSpan(1, 2), false)
	h.applyAction(h.draftReplacement())
}

func TestOnlyOperatorsCanAbandonRationales(t *testing.T) {
	h, redaction := newHarnessWithOldDecision(t)
	h.blockVersion, redaction.Action.AbandonsRationales = signing.ProtocolVersion, true
	require.ErrorContains(t, h.rejectAction(redaction), "signature")
	h.applyAction(h.SignAction(redaction.GetAction(), "operator-0", "operator-1"))
}

func TestVersion3DropsAbandonsRationales(t *testing.T) {
	h, redaction := newHarnessWithOldDecision(t)
	redaction.Action.AbandonsRationales = true
	h.queueAction(1, redaction)
	entries := h.executeBlock(0).Entries
	requireEqual(t, "entry count", len(entries), 1)
	requireEqual(t, "abandons_rationales", entries[0].Entry.GetGovernance().GetAction().GetAbandonsRationales(), false)
}

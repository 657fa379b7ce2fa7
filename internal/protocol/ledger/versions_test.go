package ledger

import (
	"slices"
	"testing"

	"github.com/pilgrim-cloud/declog/genesis/genesistest"
	"github.com/pilgrim-cloud/declog/governance"
	"github.com/pilgrim-cloud/declog/internal/protocol/ballot"
	"github.com/pilgrim-cloud/declog/internal/rawproto"
	"github.com/pilgrim-cloud/declog/internal/require"
	pb "github.com/pilgrim-cloud/declog/proto/declog/v1"
	"github.com/pilgrim-cloud/declog/signing"
	"github.com/pilgrim-cloud/declog/signing/signingtest"
	"github.com/pilgrim-cloud/declog/validatorset"
)

const nextVersion = signing.BaseVersion + 1

// reportNextVersion precedes the plain ballots of the validators in the next block, which then do not count.
func (h *harness) reportNextVersion(validators validatorset.Set) {
	for validator := range validators.All() {
		body := &pb.Ballot{
			Validator: uint32(validator), Sequence: h.height + 1, TimestampMs: h.nowMs, MaxVersion: nextVersion,
		}
		h.extraBallots = append(h.extraBallots, ballot.Sign(h.Log.Committee.Scope, h.Validators[validator], body, nil))
	}
}

func (h *harness) draftFinalization(allowsMissing bool) *pb.SignedAction {
	return h.draftChange(&pb.Operation{Body: &pb.Operation_FinalizeVersion{FinalizeVersion: &pb.Finalization{
		Version: nextVersion, MinVerifierVersion: signing.BaseVersion, AllowsMissing: allowsMissing,
	}}})
}

func TestFinalizationNeedsTheLatestReportOfEveryValidator(t *testing.T) {
	t.Parallel()
	h := newHarness(t)
	h.reportNextVersion(everyone)
	h.executeBlock(0)
	requireEqual(t, "upgraded validators", h.ledger.GetUpgraded(), everyone)
	requireEqual(t, "upgraded validators after a restore", h.restored.GetUpgraded(), everyone)

	h.reportNextVersion(newSpan(1, validatorCount)) // Validator 0 is rolled back.
	err := h.rejectAction(h.draftFinalization(false))
	require.ErrorIs(t, err, governance.ErrNotUpgraded)
	require.ErrorContains(t, err, `["validator-0"]`)

	h.reportNextVersion(everyone)
	h.queueAction(1, h.draftFinalization(false))
	result := h.executeBlock(0)
	next := h.openNextEpoch()
	requireEqual(t, "version of the next epoch", next.Committee.GetVersion(), nextVersion)
	index, _, err := decodeSnapshotIndex(result.Snapshot.Parts[0])
	require.NoError(t, err)
	requireEqual(t, "version of the last snapshot", index.GetVersion(), signing.BaseVersion)
	requireEqual(t, "upgraded validators in the next epoch", h.restoreNextEpoch(result).GetUpgraded().Count(), 0)
}

func TestReportOfStoppedValidatorExpires(t *testing.T) {
	t.Parallel()
	h := newHarness(t)
	h.reportNextVersion(everyone)
	h.executeBlock(0)
	h.online = newSpan(1, validatorCount)
	for endMs := h.nowMs + 2*h.Log.Parameters.GetResponsiveWindowMs(); h.nowMs < endMs; {
		h.reportNextVersion(h.online)
		h.executeBlock(maxClockStepMs)
	}
	h.reportNextVersion(h.online)
	require.ErrorIs(t, h.rejectAction(h.draftFinalization(false)), governance.ErrNotUpgraded)
}

func TestFinalizationWithMissingValidatorsNeedsMargins(t *testing.T) {
	t.Parallel()
	for cause, missing := range map[string]validatorset.Set{
		"42 validators remain, and ordering needs 43":            newSpan(0, 17),
		"keeps the weight 48, and its threshold is 49":           newSpan(0, 11),
		`keeps the weight 2 of lineage "lineage-0", whose minim`: newSpan(0, 1),
	} {
		h := newHarness(t)
		h.reportNextVersion(everyone.Subtract(missing))
		require.ErrorContains(t, h.rejectAction(h.draftFinalization(true)), cause)
	}

	h := startHarness(t, genesistest.NewWithPanels(validatorCount, signingtest.Verifier{})) // Each minimum is 2.
	h.reportNextVersion(newSpan(1, validatorCount))
	require.ErrorContains(t, h.rejectAction(h.draftFinalization(false)), "or draft the finalization with --allow-missing")
	h.reportNextVersion(newSpan(1, validatorCount))
	h.queueAction(1, h.draftFinalization(true))
	h.executeBlock(0)
	requireEqual(t, "version of the next epoch", h.openNextEpoch().Committee.GetVersion(), nextVersion)
}

// A release that knows the field would verify the signature over it, and so could execute what this one does not.
func TestActionWithUnknownFieldHasNoEffect(t *testing.T) {
	t.Parallel()
	h := newHarness(t)
	signed := h.draftSuspension(h.Log.ListDomains()[0].Name)
	encoded := slices.Concat(signing.Marshal(signed), rawproto.EncodeField(1, rawproto.EncodeField(999, []byte{1})))
	body := &pb.Ballot{Validator: 1, SignedAction: encoded}
	h.extraBallots = append(h.extraBallots, ballot.Sign(h.Log.Committee.Scope, h.Validators[1], body, nil))
	requireEqual(t, "entry count", len(h.executeBlock(0).Entries), 0)
	h.applyAction(signed)
}

func TestClaimWithUnknownFieldIsInvalid(t *testing.T) {
	t.Parallel()
	_, err := (&InspectedClaim{}).decodeClaim(newFixture(4).Log, rawproto.EncodeField(999, nil))
	require.ErrorIs(t, err, ErrInvalidClaim)
	require.ErrorContains(t, err, "SignedClaim has field 999")
}

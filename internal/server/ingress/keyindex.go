package ingress

import (
	"errors"
	"fmt"

	"github.com/pilgrim-cloud/declog/internal/server/environment"
	"github.com/pilgrim-cloud/declog/internal/server/execution"
	"github.com/pilgrim-cloud/declog/internal/store/storage"
	pb "github.com/pilgrim-cloud/declog/proto/declog/v1"
	"github.com/pilgrim-cloud/declog/signing"
)

// KeyIndex finds finalized entries by their idempotency key. Its methods block, and are safe for concurrent use.
type KeyIndex struct {
	environment *environment.Environment
	finalized   *execution.FinalizedLedger
}

// NewKeyIndex returns a KeyIndex over the store of environment.
func NewKeyIndex(environment *environment.Environment, finalized *execution.FinalizedLedger) *KeyIndex {
	return &KeyIndex{environment: environment, finalized: finalized}
}

// IsKeyUnused reports whether the signature cannot lead to a second entry for its key.
func (k *KeyIndex) IsKeyUnused(signed *pb.SignedProposal) bool {
	index, err := k.checkIdempotencyKey(signed)
	return index == nil && err == nil
}

// checkIdempotencyKey returns the index of the proposal's entry. If it returns nil without an error,
// the signature cannot lead to a second entry for its key.
func (k *KeyIndex) checkIdempotencyKey(signed *pb.SignedProposal) (*uint64, error) {
	// The ledger remembers a key for one proposal lifetime after its decision. This time is read before the
	// lookup, so a decision that the lookup misses is still remembered when the signature expires.
	latestMs := k.finalized.GetTimeMs() + k.environment.Log.Parameters.GetMaxProposalLifetimeMs()
	index, err := k.findDecision(signed.GetProposal())
	if index == nil && err == nil && signed.GetExpiresAtMs() > latestMs {
		return nil, fmt.Errorf("%w: expires_at_ms %d is after %d, this validator's ledger time plus the maximum lifetime",
			ErrExpired, signed.GetExpiresAtMs(), latestMs)
	}
	return index, err
}

// findDecision returns the index of the entry with the proposal's idempotency key, or nil if the log has none.
func (k *KeyIndex) findDecision(proposal *pb.Proposal) (*uint64, error) {
	index, isSame, err := k.findEntry(signing.HashIdempotencyKey(proposal), func() signing.Digest { return signing.HashProposal(proposal) })
	if index != nil && !isSame {
		return nil, newKeyConflict(*index)
	}
	return index, err
}

// findProposal returns the index of the proposal's entry, or nil if the store's index covers the hot window and has none.
func (k *KeyIndex) findProposal(proposalID signing.Digest) (*uint64, error) {
	store := k.environment.Store
	_, hadGap := store.GetEntryGap()
	index, err := store.FindProposal(proposalID)
	switch _, hasGap := store.GetEntryGap(); {
	case err == nil:
		return &index, nil
	case !errors.Is(err, storage.ErrNotFound):
		return nil, fmt.Errorf("%w: %w", ErrUnavailable, err)
	case hadGap, hasGap:
		return nil, errRestoringEntries
	}
	return nil, nil
}

// findEntry returns the index of the entry with keyID, or nil if the idempotency window has none.
// isSame reports whether getID returns the ID of the entry's proposal or action.
func (k *KeyIndex) findEntry(keyID signing.Digest, getID func() signing.Digest) (_ *uint64, isSame bool, _ error) {
	if k.finalized.GetView() == nil {
		return nil, false, ErrCatchingUp
	}
	store := k.environment.Store
	_, hadGap := store.GetEntryGap()
	index, err := store.FindKey(keyID)
	if err == nil {
		// The entry itself may be only in the archive. Both of its keys are evicted together.
		if index, err = store.FindProposal(getID()); err == nil {
			return &index, true, nil
		} else if errors.Is(err, storage.ErrNotFound) {
			index, err = store.FindKey(keyID)
		}
	}
	switch _, hasGap := store.GetEntryGap(); {
	case err == nil:
		return &index, false, nil
	case !errors.Is(err, storage.ErrNotFound):
		return nil, false, fmt.Errorf("%w: %w", ErrUnavailable, err)
	case k.finalized.GetTimeMs() == 0: // The caller could not validate the expiry of a new request.
		return nil, false, ErrCatchingUp
	case hadGap || hasGap:
		return nil, false, errRestoringEntries
	}
	return nil, false, nil
}

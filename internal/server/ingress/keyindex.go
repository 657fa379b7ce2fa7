package ingress

import (
	"errors"
	"fmt"

	"google.golang.org/protobuf/proto"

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
	entry, err := k.findEntry(signing.HashIdempotencyKey(proposal))
	if entry == nil {
		return nil, err
	}
	if !proto.Equal(entry.GetDecision().GetSignedProposal().GetProposal(), proposal) {
		return nil, newKeyConflict(entry.GetIndex())
	}
	return &entry.Index, nil
}

// findEntry returns the entry of a proposal or an action by its key, or nil if the idempotency window has none.
func (k *KeyIndex) findEntry(keyID signing.Digest) (*pb.Entry, error) {
	if k.finalized.GetView() == nil {
		return nil, ErrCatchingUp
	}
	store := k.environment.Store
	_, hadGap := store.GetEntryGap()
	index, err := store.FindKey(keyID)
	var entries []*pb.Entry
	isAbsent := errors.Is(err, storage.ErrNotFound)
	if err == nil {
		entries, err = execution.ReadEntries(store, index, 1)
	}
	if isAbsent || errors.Is(err, storage.ErrArchived) { // An archived entry is older than the idempotency window.
		if _, hasGap := store.GetEntryGap(); hadGap || hasGap {
			return nil, errRestoringEntries
		}
		return nil, nil
	}
	if err != nil {
		return nil, fmt.Errorf("%w: %w", ErrUnavailable, err)
	}
	return entries[0], nil
}

package ledger

import (
	"errors"
	"fmt"

	"github.com/pilgrim-cloud/declog/genesis"
	legacy "github.com/pilgrim-cloud/declog/internal/legacy/ledger"
	pb "github.com/pilgrim-cloud/declog/proto/declog/v1"
)

// Ledger.legacy executes the blocks of earlier protocol versions. The first later block imports its state.
//
// Invariant: while Ledger.legacy is set, the rest of the Ledger is only a mirror for the replica to read, and no result
// depends on it. The mirror lacks the snapshot's buckets, so it may accept a key that the next block finds decided.
//
// The header's version alone selects the ledger. A later version needs no copy: see docs/internals/versions.md.

func isLegacyVersion(version uint32) bool { return version <= legacy.LastVersion }

// isLegacySnapshot is false for malformed parts.
func isLegacySnapshot(parts [][]byte) bool {
	if len(parts) == 0 {
		return false
	}
	index, _, err := decodeSnapshotIndex(parts[0])
	return err == nil && isLegacyVersion(index.GetVersion())
}

func restoreLegacy(log *genesis.Log, parts [][]byte) (*Ledger, *Snapshot, error) {
	restored, snapshot, err := legacy.Restore(log, parts)
	if epochErr, isEpochError := errors.AsType[*legacy.EpochError](err); isEpochError {
		err = (*EpochError)(epochErr)
	}
	if err != nil {
		return nil, nil, err
	}
	l := &Ledger{ledgerState: ledgerState{legacy: restored}}
	return l, (*Snapshot)(snapshot), l.importState(restored.BuildState(), nil)
}

// importState replaces all state with that of l.legacy.
func (l *Ledger) importState(state *pb.SnapshotState, buckets []bucket) error {
	source, attempts := l.legacy, l.attempts
	l.ledgerState = New(source.GetGovernance().Log).ledgerState
	l.legacy, l.checkpoint = source, source.GetCheckpoint()
	return l.restoreState(state, buckets, attempts)
}

// executeLegacy executes a legacy block, or the first later one.
func (l *Ledger) executeLegacy(header *pb.BlockHeader, batch *Batch) *Result {
	requireImport := func(err error) {
		if err != nil {
			panic(fmt.Sprintf("import the legacy state at height %d: %v", header.GetHeight(), err))
		}
	}
	if isLegacyVersion(header.GetVersion()) {
		result := l.legacy.Execute(header, legacy.DecodeBatch(batch.payload))
		requireImport(l.importState(l.legacy.BuildState(), nil))
		return convertResult(result)
	}
	entries, parts := l.legacy.Close(header)
	state, buckets, err := decodeSnapshot(l.log, parts, false)
	requireImport(err)
	requireImport(l.importState(state, buckets))
	l.legacy = nil
	for _, durable := range l.archive.rationales.unsealed {
		l.archive.rationales.appendToBucket(durable)
	}
	l.markVotingChanged() // The same votes can have another result under these rules.
	result := l.executeBlock(header, batch)
	l.newestAvailable = newestAvailable{} // A snapshot of this block has the state after it, which omits that.
	result.Entries = append(convertEntries(entries), result.Entries...)
	return result
}

func convertEntries(entries []legacy.Entry) (converted []Entry) {
	for _, entry := range entries {
		converted = append(converted, Entry{
			Entry: entry.Entry, Encoded: entry.Encoded, LeafHash: entry.LeafHash,
			ProposalID: entry.ProposalID, KeyID: entry.KeyID,
		})
	}
	return converted
}

func convertResult(source *legacy.Result) *Result {
	result := &Result{
		Checkpoint: source.Checkpoint, Entries: convertEntries(source.Entries), Snapshot: (*Snapshot)(source.Snapshot),
		Admitted: source.Admitted, Available: source.Available, Closed: source.Closed, Widened: source.Widened,
		NeedConfirmation: source.NeedConfirmation, Panels: PanelActivity(source.Panels),
		DroppedPanels: source.DroppedPanels,
	}
	for _, ignored := range source.Ignored {
		result.Ignored = append(result.Ignored, Ignored{ignored.AttemptID, ignored.Ingress, legacyError{ignored.Err}})
	}
	for _, action := range source.RejectedActions {
		result.RejectedActions = append(result.RejectedActions,
			RejectedAction{action.ActionID, action.Ingress, legacyError{action.Err}})
	}
	for _, claim := range source.RejectedClaims {
		result.RejectedClaims = append(result.RejectedClaims,
			InspectedClaim{RequestID: claim.RequestID, Ingress: claim.Ingress, Err: legacyError{claim.Err}})
	}
	return result
}

// legacyError makes an error of the legacy ledger match the sentinel of the same name in this package.
type legacyError struct{ error }

var legacySentinels = map[error]error{
	ErrDuplicateKey: legacy.ErrDuplicateKey, ErrKeyConflict: legacy.ErrKeyConflict, ErrExpired: legacy.ErrExpired,
	ErrExpiryTooLate: legacy.ErrExpiryTooLate, ErrTooManyPending: legacy.ErrTooManyPending,
	ErrTooManyVariants: legacy.ErrTooManyVariants, ErrStaleConfiguration: legacy.ErrStaleConfiguration,
	ErrInvalidAttempt: legacy.ErrInvalidAttempt, ErrUpgradeRequired: legacy.ErrUpgradeRequired,
	ErrEpochEnding: legacy.ErrEpochEnding, ErrPostdated: legacy.ErrPostdated, ErrThrottled: legacy.ErrThrottled,
	ErrInvalidClaim: legacy.ErrInvalidClaim, ErrClaimant: legacy.ErrClaimant,
	ErrDuplicateClaim: legacy.ErrDuplicateClaim, ErrTeamCanOnlyDeny: legacy.ErrTeamCanOnlyDeny,
}

func (e legacyError) Is(target error) bool { return errors.Is(e.error, legacySentinels[target]) }

func (e legacyError) Unwrap() error { return e.error }

package ledger

import (
	"errors"
	"fmt"

	"github.com/pilgrim-cloud/declog/genesis"
	"github.com/pilgrim-cloud/declog/internal/legacy/version1"
	pb "github.com/pilgrim-cloud/declog/proto/declog/v1"
)

// Until the first block of version 2, Ledger.legacy executes the blocks and holds the proposals.
// The Ledger then only mirrors the rest of its state, for the replica to read.

// ErrUpgradeRequired is retryable.
var ErrUpgradeRequired = errors.New("the log has protocol version 1, and admits proposals again after 'declog governance apply --upgrade'")

// checkAdmitting returns an error while the ledger admits no attempt at all.
func (l *Ledger) checkAdmitting() error {
	switch {
	case l.IsDraining():
		return ErrEpochEnding
	case l.log.NeedsUpgrade():
		return ErrUpgradeRequired
	default:
		return nil
	}
}

// newVersion1Ledger returns nil if the epoch of log cannot have a block of version 1.
func newVersion1Ledger(log *genesis.Log) *version1.Ledger {
	if log.GetProtocolVersion() != version1.Version {
		return nil
	}
	return version1.New(log)
}

// restoreAnyVersion is restoreState for a snapshot of either version.
func (l *Ledger) restoreAnyVersion(state *pb.SnapshotState, buckets []bucket) (err error) {
	if l.legacy == nil || state.GetHeader().GetVersion() != version1.Version {
		l.legacy = nil
		return l.restoreState(state, buckets)
	}
	var contents [][]byte
	for _, b := range buckets {
		contents = append(contents, b.data)
	}
	if l.legacy, err = version1.Restore(l.log, state, contents); err != nil {
		return err
	}
	return l.importState(l.legacy.BuildState(), nil)
}

// importState replaces everything but the checkpoint with a state of l.legacy.
func (l *Ledger) importState(state *pb.SnapshotState, contents [][]byte) error {
	legacy, checkpoint := l.legacy, l.checkpoint
	l.ledgerState = New(legacy.GetGovernance().Log).ledgerState
	l.legacy, l.checkpoint, l.drain, l.successor = legacy, checkpoint, state.GetDrain(), state.GetSuccessor()
	var buckets []bucket
	for _, data := range contents {
		buckets = append(buckets, bucket{data: data})
	}
	return l.restoreState(state, buckets)
}

// executeLegacy executes a block of version 1, or the first of version 2.
func (l *Ledger) executeLegacy(header *pb.BlockHeader, batch *Batch) *Result {
	mustImport := func(state *pb.SnapshotState, contents [][]byte) {
		if err := l.importState(state, contents); err != nil {
			panic(fmt.Sprintf("import the version 1 state at height %d: %v", header.GetHeight(), err))
		}
	}
	if header.GetVersion() != version1.Version {
		entries, state, contents := l.legacy.Close(header)
		mustImport(state, contents)
		l.legacy = nil
		result := l.executeBlock(header, batch)
		result.Entries = append(convertEntries(entries), result.Entries...)
		return result
	}
	entries, snapshotParts := l.legacy.Execute(header, batch.payload)
	mustImport(l.legacy.BuildState(), nil)
	result := &Result{Entries: convertEntries(entries)}
	if snapshotParts != nil {
		result.Snapshot = l.wrapSnapshotParts(snapshotParts)
	}
	l.updateCheckpoint(result.Snapshot)
	result.Checkpoint = l.checkpoint
	return result
}

func convertEntries(entries []version1.Entry) (converted []Entry) {
	for _, entry := range entries {
		converted = append(converted, Entry{Entry: entry.Entry, Encoded: entry.Encoded, LeafHash: entry.LeafHash, ProposalID: entry.ProposalID, KeyID: entry.KeyID})
	}
	return converted
}

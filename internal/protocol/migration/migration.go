// Package migration is the only access to the frozen ledger of protocol version 1. A validator that is upgraded from
// release 0.1 needs it for the blocks after its last snapshot, whose entries may have receipts although no disk holds them.
// Later versions need no copy of the ledger, because package rules selects their behavior.
package migration

import (
	"github.com/pilgrim-cloud/declog/genesis"
	"github.com/pilgrim-cloud/declog/governance"
	"github.com/pilgrim-cloud/declog/internal/protocol/migration/internal/version1"
	pb "github.com/pilgrim-cloud/declog/proto/declog/v1"
	"github.com/pilgrim-cloud/declog/signing"
)

// Version is the protocol version of the blocks and snapshots that need an Executor.
const Version = version1.Version

// Entry is a log entry that an Executor has computed.
type Entry = version1.Entry

// Executor executes the blocks of Version, and then hands its state to the current ledger.
type Executor interface {
	// Execute applies the block at the next height. snapshotParts is nil unless the block makes a snapshot.
	Execute(header *pb.BlockHeader, payload []byte) (entries []Entry, snapshotParts [][]byte)
	// Close is called once, with the first block of a later version. It escalates the available proposals,
	// and returns a state without proposals and the content of its buckets.
	Close(header *pb.BlockHeader) (entries []Entry, state *pb.SnapshotState, buckets [][]byte)
	// BuildState returns the state that the current ledger mirrors until Close.
	BuildState() *pb.SnapshotState
	GetGovernance() governance.State
	IsPending(proposalID signing.Digest) bool
}

// NewExecutor returns the executor at genesis, or nil if the epoch of log cannot have a block of Version.
func NewExecutor(log *genesis.Log) Executor {
	if log.GetProtocolVersion() != Version {
		return nil
	}
	return version1.New(log)
}

// RestoreExecutor returns the executor at a snapshot of Version.
func RestoreExecutor(log *genesis.Log, state *pb.SnapshotState, buckets [][]byte) (Executor, error) {
	restored, err := version1.Restore(log, state, buckets)
	if err != nil {
		return nil, err
	}
	return restored, nil
}

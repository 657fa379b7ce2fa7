// Package statesync saves snapshots, and restores from peers what a replica lacks: snapshots, entries, blocks and shards.
// Methods must be called on the loop.
package statesync

import (
	"time"

	"github.com/pilgrim-cloud/declog/internal/protocol/ledger"
	"github.com/pilgrim-cloud/declog/internal/server/environment"
	"github.com/pilgrim-cloud/declog/internal/server/execution"
	"github.com/pilgrim-cloud/declog/internal/store/archive"
	pb "github.com/pilgrim-cloud/declog/proto/declog/v1"
)

// Config holds the dependencies that the parts of this package share.
type Config struct {
	*environment.Environment
	Finalized *execution.FinalizedLedger
	Syncer    *environment.Syncer
	// IsParticipating reports whether the replica has recovered and is not behind.
	IsParticipating func() bool
	// RepairShard verifies or rebuilds this validator's shard of a decision.
	RepairShard func(entry *pb.Entry, done func(error))
	// VerifyStoredShard reports whether RepairShard has nothing to do.
	VerifyStoredShard func(entry *pb.Entry, done func(isIntact bool))
	// AwaitsEvidence reports whether the judge waits for the bundle of an available attempt.
	AwaitsEvidence func() bool
	// GetInboundDelay is evidence.Service.EstimateInboundDelay.
	GetInboundDelay func() time.Duration
	// GetArchive may be called once the ledger is restored.
	GetArchive func() *archive.Service
	// ListTrustedCheckpoints is that of consensus.Core.
	ListTrustedCheckpoints func() []*pb.Checkpoint
	// Halt stops the replica for a cause that wraps consensus.ErrForked.
	Halt func(cause error)
	// ReportFork receives the description of a proof that the log has a second history.
	ReportFork func(proof error)
	// InstallLedger receives the ledger of a downloaded snapshot, once that is durable.
	InstallLedger func(*ledger.Ledger)
}

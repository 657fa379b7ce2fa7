package replica

import (
	"fmt"
	"time"

	"github.com/pilgrim-cloud/declog/internal/store/archive"
	"github.com/pilgrim-cloud/declog/internal/store/storage"
	pb "github.com/pilgrim-cloud/declog/proto/declog/v1"
	"github.com/pilgrim-cloud/declog/signing"
)

// evidenceTimeoutsPerSettlement exceeds the time for which package evidence remembers an attempt that is not in the
// ledger, as a record and then as a tombstone. After it, acknowledging the attempt appends its shard again.
const evidenceTimeoutsPerSettlement = 4

// archiver connects the archive to the ledger, and tells the store when a partition's shards are no longer awaited.
type archiver struct {
	*Replica
	service *archive.Service
	// sentSequence is the latest ballot that carried an acknowledgement, or 0.
	sentSequence uint64
	// sealedSize and steadyClockMs are as of the last finalized block.
	sealedSize    uint64
	steadyClockMs int64
	// settlement is nil unless a partition awaits SettlePartitions.
	settlement *settlement
	// prefersColdTier is set if the archive won the last retrieval that asked both tiers.
	prefersColdTier bool
}

type settlement struct {
	partitionNumber uint32
	startAt         time.Duration
	// height is the highest block at startAt, or 0 before. No later block has an attempt that relies on the partition.
	height uint64
}

func newArchiveConfig(config Config) archive.Config {
	return archive.Config{
		Options: config.ArchiveOptions, Log: config.Log, Self: config.Self, Scheduler: config.Scheduler,
		Network: config.Network, Store: config.Store, Bucket: config.Bucket, Nonce: config.Nonce, Logger: config.Logger,
	}
}

func (a *archiver) start(progress *pb.ArchiveProgress) {
	config := newArchiveConfig(a.config)
	config.RepairShard = func(entry *pb.Entry, done func(error)) {
		a.evidence.RepairShard(entry.GetEpoch(), entry.GetDecision().GetEncoding(), done)
	}
	a.service = archive.NewService(config, progress)
	// A new process remembers no attempt, so a partition of an earlier process needs no delay.
	if number, isFound := a.config.Store.GetUnsettledPartition(); isFound {
		a.settlement = &settlement{partitionNumber: number}
	}
	a.publishCatalog()
}

// GetArchive returns the service through which all history is read. It is safe for concurrent use.
func (r *Replica) GetArchive() *archive.Service { return r.archiver.service }

func (a *archiver) publishCatalog() {
	catalog := archive.Catalog(a.ledger.GetCatalog())
	a.service.SetCatalog(catalog)
	a.service.SetCorrectionIndexes(a.ledger.ListCorrectionIndexes())
	a.sealedSize, a.steadyClockMs = catalog.GetEnd().Index, a.ledger.GetSteadyClockMs()
}

func (a *archiver) getSealedSize() uint64 { return a.sealedSize }

func (a *archiver) advance() {
	if !a.isParticipating() {
		return
	}
	checkpoint := a.getFinalizedCheckpoint()
	a.service.Advance(archive.State{
		Finalized:     storage.Position{Index: checkpoint.GetLogSize(), Height: checkpoint.GetHeight() + 1},
		SteadyClockMs: a.steadyClockMs, MissingEntries: a.shardRepair.getMissingRange(),
	})
	if a.findUnsent() != nil {
		a.outbox.requestBallot()
	}
}

// findUnsent returns the encoded acknowledgement that neither the ledger nor a ballot in flight has, or nil.
func (a *archiver) findUnsent() []byte {
	segment := a.service.GetAcknowledgement()
	if segment == nil || !a.outbox.isSettled(a.sentSequence) {
		return nil
	}
	if encoded := signing.Marshal(segment); !a.ledger.HasAcknowledgement(a.config.Self, encoded) {
		return encoded
	}
	return nil
}

// takeUnsent returns the acknowledgement for the ballot with this sequence, or nil.
func (a *archiver) takeUnsent(sequence uint64) []byte {
	encoded := a.findUnsent()
	if encoded != nil {
		a.sentSequence = sequence
	}
	return encoded
}

// settlePartitions waits until each attempt whose shard a closed partition may hold is decided or dropped.
// The ledger must be at a finalized block.
func (a *archiver) settlePartitions() {
	if !a.isParticipating() {
		return
	}
	store := a.config.Store
	if a.settlement == nil {
		if number, isFound := store.GetUnsettledPartition(); isFound {
			delay := evidenceTimeoutsPerSettlement * time.Duration(a.config.Log.Parameters.GetEvidenceTimeoutMs()) * time.Millisecond
			a.settlement = &settlement{partitionNumber: number, startAt: a.getElapsed() + delay}
		}
	}
	if a.settlement == nil || a.getElapsed() < a.settlement.startAt {
		return
	}
	if a.settlement.height == 0 {
		a.settlement.height = store.GetHighestBlockHeight()
	}
	isSettled := a.getFinalizedHeight() >= a.settlement.height
	for oldest := range a.ledger.ListAttempts() {
		isSettled = isSettled && oldest.Position.Height > a.settlement.height
		break
	}
	if isSettled {
		store.SettlePartitions(a.settlement.partitionNumber)
		a.settlement = nil
	}
}

func (a *archiver) checkWindow() error {
	if usage := a.config.Store.GetWindowUsage(); usage.IsFull {
		return fmt.Errorf("%w: its hot window of %d bytes is full of data that is not archived yet, or is within the idempotency window",
			ErrUnavailable, usage.LimitBytes)
	}
	return nil
}

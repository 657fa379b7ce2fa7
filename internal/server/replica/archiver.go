package replica

import (
	"time"

	"github.com/pilgrim-cloud/declog/internal/server/environment"
	"github.com/pilgrim-cloud/declog/internal/server/execution"
	"github.com/pilgrim-cloud/declog/internal/server/mempool"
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
	config  archiverConfig
	service *archive.Service
	// sentSequence is the latest ballot that carried an acknowledgement, or 0.
	sentSequence uint64
	// sealedSize and steadyClockMs are as of the last finalized block.
	sealedSize    uint64
	steadyClockMs int64
	// settlement is nil unless a partition awaits SettlePartitions.
	settlement *settlement
}

type archiverConfig struct {
	*environment.Environment
	Speculative     *execution.SpeculativeLedger
	Finalized       *execution.FinalizedLedger
	Outbox          *mempool.Outbox
	IsParticipating func() bool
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

func newArchiver(config archiverConfig, service *archive.Service) *archiver {
	a := &archiver{config: config, service: service}
	// A new process remembers no attempt, so a partition of an earlier process needs no delay.
	if number, isFound := config.Store.GetUnsettledPartition(); isFound {
		a.settlement = &settlement{partitionNumber: number}
	}
	a.publishCatalog()
	service.SetUploadHandler(a.requestAcknowledgement)
	return a
}

func (a *archiver) publishCatalog() {
	catalog := archive.Catalog(a.config.Speculative.GetCatalog())
	a.service.SetCatalog(catalog)
	a.service.CheckSeal()
	if a.config.Store.AdoptRedactions(a.config.Finalized.GetGovernance()) || catalog.GetEnd().Index != a.sealedSize {
		a.service.LocateRedactions()
	}
	a.service.SetCorrectionIndexes(a.config.Speculative.ListCorrectionIndexes())
	a.sealedSize, a.steadyClockMs = catalog.GetEnd().Index, a.config.Speculative.GetSteadyClockMs()
}

func (a *archiver) getSealedSize() uint64 { return a.sealedSize }

func (a *archiver) runMaintenance(missingEntries *pb.IndexRange) {
	a.service.LocateRedactions()
	if !a.config.IsParticipating() {
		return
	}
	checkpoint := a.config.Finalized.GetCheckpoint()
	state := archive.State{
		Finalized:     storage.Position{Index: checkpoint.GetLogSize(), Height: checkpoint.GetHeight() + 1},
		SteadyClockMs: a.steadyClockMs, MissingEntries: missingEntries,
	}
	if view := a.config.Finalized.GetView(); view != nil {
		state.Certificate = view.Certificate
	}
	a.service.Advance(state)
	a.requestAcknowledgement()
}

func (a *archiver) requestAcknowledgement() {
	if a.config.IsParticipating() && a.findUnsent() != nil {
		a.config.Outbox.RequestBallot()
	}
}

// findUnsent returns the encoded acknowledgement that neither the ledger nor a ballot in flight has, or nil.
func (a *archiver) findUnsent() []byte {
	segment := a.service.GetAcknowledgement()
	if segment == nil || !a.config.Outbox.IsSettled(a.sentSequence) {
		return nil
	}
	if encoded := signing.Marshal(segment); !a.config.Speculative.HasAcknowledgement(a.config.Self, encoded) {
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
	if !a.config.IsParticipating() {
		return
	}
	store := a.config.Store
	if a.settlement == nil {
		if number, isFound := store.GetUnsettledPartition(); isFound {
			delay := evidenceTimeoutsPerSettlement * time.Duration(a.config.Log.Parameters.GetEvidenceTimeoutMs()) * time.Millisecond
			a.settlement = &settlement{partitionNumber: number, startAt: a.config.GetElapsed() + delay}
		}
	}
	if a.settlement == nil || a.config.GetElapsed() < a.settlement.startAt {
		return
	}
	if a.settlement.height == 0 {
		a.settlement.height = store.GetHighestBlockHeight()
	}
	isSettled := a.config.Finalized.GetHeight() >= a.settlement.height
	for oldest := range a.config.Speculative.ListAttempts() {
		isSettled = isSettled && oldest.Position.Height > a.settlement.height
		break
	}
	if isSettled {
		store.SettlePartitions(a.settlement.partitionNumber)
		a.settlement = nil
	}
}

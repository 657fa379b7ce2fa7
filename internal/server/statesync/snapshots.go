package statesync

import (
	"errors"
	"fmt"
	"slices"
	"time"

	"github.com/pilgrim-cloud/declog/internal/protocol/ledger"
	"github.com/pilgrim-cloud/declog/internal/runloop"
	"github.com/pilgrim-cloud/declog/internal/store/archive/format"
	pb "github.com/pilgrim-cloud/declog/proto/declog/v1"
	"github.com/pilgrim-cloud/declog/signing"
)

const (
	// servedSnapshotCount snapshots stay in memory, so that a download can outlast a snapshot interval.
	servedSnapshotCount = 5
	// maxSaveDelay bounds the blocks that the delay adds to the replay after a crash.
	maxSaveDelay = time.Second
	// maxDownloadFailures consecutive failed requests suggest that no peer serves a snapshot any more.
	maxDownloadFailures = 4
)

// ErrLaterEpoch means that the store has been used in an epoch whose proof is lost. Start again with that proof.
var ErrLaterEpoch = errors.New("data directory belongs to a later epoch")

// Snapshots saves the ledger's snapshots, serves them, and installs a certified one when the replica is far behind.
// The stored form is the ledger's parts, those of the predecessor if any, and one with the shard repair queue and the archive's progress.
type Snapshots struct {
	config      Config
	transfer    *Transfer
	shardRepair *ShardRepair
	// recent is in ascending order of height.
	recent []*ledger.Snapshot
	// predecessor is the snapshot that the highest certificate named when the latest one was taken, if that is an earlier one.
	// Peers can verify no other until a later checkpoint is certified. After a restart it has only Height and Parts.
	predecessor *ledger.Snapshot
	// savedHeight is the height up to which no snapshot is to be saved: the store has a later one, or has skipped it.
	savedHeight uint64
	isSaving    bool
	// durableHeight and durableLogSize describe the snapshot that a restart would find.
	durableHeight, durableLogSize uint64
	// refusal is the cause for which the replica does not install target, or nil.
	refusal      error
	peerRefusals map[int]peerRefusal
	// blocked holds the callbacks of RunWhenDurable that wait for the last snapshot of the epoch.
	blocked []func()
	// target names the latest certified or confirmed snapshot to download; nil without a download.
	target *pb.Checkpoint
}

// NewSnapshots returns a Snapshots that downloads through transfer, and saves the queue of shardRepair.
func NewSnapshots(config Config, transfer *Transfer, shardRepair *ShardRepair) *Snapshots {
	return &Snapshots{config: config, transfer: transfer, shardRepair: shardRepair, peerRefusals: map[int]peerRefusal{}}
}

// Restore returns the ledger and the archive's progress from the stored snapshot, which may have no parts.
// Without a snapshot of this epoch it returns the ledger at genesis, which is a placeholder after the first epoch.
func (s *Snapshots) Restore(storedParts [][]byte) (*ledger.Ledger, *pb.ArchiveProgress, error) {
	if len(storedParts) == 0 {
		return ledger.New(s.config.Log), nil, nil
	}
	lastIndex := len(storedParts) - 1
	digests, err := ledger.ListSnapshotParts(ledger.HashSnapshotPart(storedParts[0]), storedParts[0])
	if err != nil {
		return nil, nil, err
	}
	partCount := min(1+len(digests), lastIndex)
	restored, snapshot, err := ledger.Restore(s.config.Log, slices.Clone(storedParts[:partCount]))
	switch other, isOtherEpoch := errors.AsType[*ledger.EpochError](err); {
	case err == nil:
		s.recent, s.savedHeight = []*ledger.Snapshot{snapshot}, snapshot.Height
		s.durableHeight, s.durableLogSize = snapshot.Height, snapshot.LogSize
		if partCount < lastIndex {
			s.predecessor = &ledger.Snapshot{Height: restored.GetHeader().GetCheckpoint().GetSnapshotHeight(), Parts: storedParts[partCount:lastIndex]}
		}
	case !isOtherEpoch:
		return nil, nil, err
	case other.Epoch > s.config.Log.GetEpoch():
		return nil, nil, ErrLaterEpoch
	default:
		restored, s.durableLogSize = ledger.New(s.config.Log), other.LogSize
	}
	progress, err := s.shardRepair.decodeQueue(storedParts[lastIndex], s.durableLogSize)
	return restored, progress, err
}

// GetLatest returns the latest snapshot, or nil.
func (s *Snapshots) GetLatest() *ledger.Snapshot {
	if len(s.recent) == 0 {
		return nil
	}
	return s.recent[len(s.recent)-1]
}

// findSnapshot returns the served snapshot at height, or nil.
func (s *Snapshots) findSnapshot(height uint64) *ledger.Snapshot {
	for _, snapshot := range append([]*ledger.Snapshot{s.predecessor}, s.recent...) {
		if snapshot != nil && snapshot.Height == height {
			return snapshot
		}
	}
	return nil
}

// AddSnapshot keeps a new snapshot, and saves it at a moment that differs between validators.
// certified is the checkpoint of the highest certificate, which the store must have once it is synced.
func (s *Snapshots) AddSnapshot(snapshot *ledger.Snapshot, certified *pb.Checkpoint) {
	s.predecessor = s.findSnapshot(certified.GetSnapshotHeight())
	s.recent = append(slices.Clone(s.recent[max(len(s.recent)+1-servedSnapshotCount, 0):]), snapshot)
	interval := min(time.Duration(s.config.Log.Parameters.GetSnapshotIntervalBlocks())*s.config.GetBlockInterval(), maxSaveDelay)
	if s.config.Finalized.HasEpochEnded() {
		interval = 0
	}
	s.config.Scheduler.RunAfter(s.config.GetStaggerDelay(interval), s.saveLatest)
}

func (s *Snapshots) saveLatest() {
	snapshot := s.GetLatest()
	if s.isSaving || snapshot.Height <= s.savedHeight {
		return
	}
	s.isSaving = true
	s.save(snapshot, s.predecessor, func() {
		s.isSaving = false
		s.saveLatest()
	})
}

func (s *Snapshots) save(snapshot, predecessor *ledger.Snapshot, done func()) {
	parts := slices.Clone(snapshot.Parts)
	if predecessor != nil {
		parts = append(parts, predecessor.Parts...)
	}
	parts = append(parts, s.shardRepair.encodeQueue())
	// The sync makes the shards durable that the saved queue no longer lists.
	s.config.Syncer.RunAfterSync(func() {
		write := func() error { return s.config.Store.SaveSnapshot(snapshot.Height, snapshot.LogSize, parts) }
		s.config.RunWrite(runloop.PoolDisk, "save a snapshot", write, func() {
			s.savedHeight = max(s.savedHeight, snapshot.Height)
			s.recordDurable(snapshot)
			done()
		})
	})
}

// listParts answers a peer's request, which may be nil.
func (s *Snapshots) listParts(request *pb.SnapshotPartsRequest) [][]byte {
	var parts [][]byte
	if snapshot := s.findSnapshot(request.GetSnapshotHeight()); request != nil && snapshot != nil {
		for index, size := int(request.GetFirstPart()), 0; index < len(snapshot.Parts) && size < maxResponseBytes; index++ {
			parts, size = append(parts, snapshot.Parts[index]), size+len(snapshot.Parts[index])
		}
	}
	return parts
}

// DownloadSnapshot fetches and installs the snapshot that a certified checkpoint names.
func (s *Snapshots) DownloadSnapshot(checkpoint *pb.Checkpoint) {
	isDownloading := s.target != nil
	s.target = checkpoint
	if !isDownloading {
		s.refusal = nil
		s.fetchParts(&snapshotDownload{checkpoint: checkpoint})
	}
}

type snapshotDownload struct {
	checkpoint *pb.Checkpoint
	// digests holds the expected digest of every part, once the first part has arrived.
	digests      []signing.Digest
	parts        [][]byte
	ledger       *ledger.Ledger
	snapshot     *ledger.Snapshot
	failureCount int
	// refuseAt is the time of the next announcement that the consistency proof is missing.
	refuseAt time.Duration
}

func (s *Snapshots) fetchParts(download *snapshotDownload) {
	height := download.checkpoint.GetSnapshotHeight()
	if height <= s.config.Finalized.GetHeight() {
		s.target = nil
		return
	}
	request := &pb.SnapshotPartsRequest{SnapshotHeight: height, FirstPart: uint32(len(download.parts))}
	var restoreErr error
	s.transfer.fetchUrgently(&pb.SyncRequest{Body: &pb.SyncRequest_SnapshotParts{SnapshotParts: request}}, func(response *pb.SyncResponse) bool {
		if !download.appendParts(response.GetSnapshotParts()) {
			return false
		}
		if len(download.parts) == len(download.digests) {
			download.ledger, download.snapshot, restoreErr = ledger.Restore(s.config.Log, download.parts)
		}
		return true
	}, func(isAccepted bool) {
		if download.failureCount++; isAccepted {
			download.failureCount = 0
		}
		if confirmed := s.transfer.offers.confirmed; confirmed.GetSnapshotHeight() > s.target.GetSnapshotHeight() {
			s.target = confirmed
		}
		switch {
		case restoreErr != nil:
			s.config.Fail(fmt.Errorf("restore the certified snapshot at height %d: %w", height, restoreErr))
		case download.ledger != nil:
			download.refuseAt = s.config.GetElapsed() + proofRefusalInterval
			s.installIfConsistent(download)
		case !isAccepted && s.target.GetSnapshotHeight() > height && (len(download.parts) == 0 || download.failureCount >= maxDownloadFailures):
			s.fetchParts(&snapshotDownload{checkpoint: s.target})
		default:
			s.fetchParts(download)
		}
	})
}

// appendParts keeps the leading parts that have the expected digests, and reports whether there was one.
func (d *snapshotDownload) appendParts(parts [][]byte) bool {
	if len(d.parts) == 0 && len(parts) > 0 {
		digest, err := signing.DecodeDigest(d.checkpoint.GetSnapshotDigest())
		if err != nil {
			return false
		}
		others, err := ledger.ListSnapshotParts(digest, parts[0])
		if err != nil {
			return false
		}
		d.digests = append([]signing.Digest{digest}, others...)
	}
	previousCount := len(d.parts)
	for _, part := range parts {
		if len(d.parts) == len(d.digests) || ledger.HashSnapshotPart(part) != d.digests[len(d.parts)] {
			break
		}
		d.parts = append(d.parts, part)
	}
	return len(d.parts) > previousCount
}

// install makes the snapshot durable before the replica votes on top of it. Until then the old ledger may
// execute further blocks, which the store ignores up to the snapshot's height.
func (s *Snapshots) install(restored *ledger.Ledger, snapshot *ledger.Snapshot) {
	if snapshot.Height <= s.config.Finalized.GetHeight() {
		s.target = nil
		return
	}
	s.config.Logger.Info("installing a certified snapshot", "height", snapshot.Height, "log_size", snapshot.LogSize)
	s.shardRepair.AddRange(max(s.config.Finalized.GetCheckpoint().GetLogSize(), s.durableLogSize), snapshot.LogSize)
	s.config.Store.MarkSkipped(format.Catalog(restored.GetCatalog()).GetEnd())
	s.config.Store.SkipTo(snapshot.Height, snapshot.LogSize, restored.GetFrontier())
	s.savedHeight = snapshot.Height
	s.save(snapshot, nil, func() {
		s.target = nil
		if snapshot.Height <= s.config.Finalized.GetHeight() {
			return
		}
		s.recent, s.predecessor = []*ledger.Snapshot{snapshot}, nil
		s.config.InstallLedger(restored)
	})
}

// RunWhenDurable is Syncer.RunAfterSync, but at the end of an epoch it also waits until the last snapshot is saved.
// Votes wait for it, so the existence of an epoch's proof implies that a quorum has the state from which it starts.
func (s *Snapshots) RunWhenDurable(callback func()) {
	if s.config.Finalized.HasEpochEnded() && s.durableHeight < s.config.Finalized.GetHeight() {
		s.blocked = append(s.blocked, callback)
	} else {
		s.config.Syncer.RunAfterSync(callback)
	}
}

func (s *Snapshots) recordDurable(snapshot *ledger.Snapshot) {
	s.durableHeight, s.durableLogSize = max(s.durableHeight, snapshot.Height), max(s.durableLogSize, snapshot.LogSize)
	blocked := s.blocked
	s.blocked = nil
	for _, callback := range blocked {
		s.RunWhenDurable(callback)
	}
}

package replica

import (
	"errors"
	"fmt"
	"slices"
	"time"

	"github.com/pilgrim-cloud/declog/internal/protocol/ledger"
	"github.com/pilgrim-cloud/declog/internal/server/runloop"
	pb "github.com/pilgrim-cloud/declog/proto/declog/v1"
	"github.com/pilgrim-cloud/declog/signing"
)

const (
	// servedSnapshotCount snapshots stay in memory, so that a download can outlast a snapshot interval.
	servedSnapshotCount = 3
	// maxSaveDelay bounds the blocks that the delay adds to the replay after a crash.
	maxSaveDelay = 2 * time.Second
	// maxDownloadFailures consecutive failed requests suggest that no peer serves a snapshot any more.
	maxDownloadFailures = 4
)

// snapshots saves the ledger's snapshots, serves them, and installs a certified one when the replica is far behind.
// The stored form has one more part than the ledger's: the shard repair queue and the archive's progress.
type snapshots struct {
	*Replica
	// recent is in ascending order of height.
	recent []*ledger.Snapshot
	// savedHeight is the height up to which no snapshot is to be saved: the store has a later one, or has skipped it.
	savedHeight uint64
	isSaving    bool
	// durableHeight and durableLogSize describe the snapshot that a restart would find.
	durableHeight, durableLogSize uint64
	// blocked holds the callbacks of runWhenDurable that wait for the last snapshot of the epoch.
	blocked []func()
	// target is the latest certified checkpoint to download the snapshot of; nil without a download.
	target *pb.Checkpoint
}

func (s *snapshots) restore(storedParts [][]byte) error {
	// After the first epoch this ledger is a placeholder, until a snapshot replaces it.
	s.ledger = ledger.New(s.config.Log)
	if len(storedParts) == 0 {
		s.archiver.start(nil)
		return nil
	}
	lastIndex := len(storedParts) - 1
	restored, snapshot, err := ledger.Restore(s.config.Log, storedParts[:lastIndex])
	switch other, isOtherEpoch := errors.AsType[*ledger.EpochError](err); {
	case err == nil:
		s.ledger, s.recent, s.savedHeight = restored, []*ledger.Snapshot{snapshot}, snapshot.Height
		s.durableHeight, s.durableLogSize = snapshot.Height, snapshot.LogSize
	case !isOtherEpoch:
		return err
	case other.Epoch > s.config.Log.GetEpoch():
		return ErrLaterEpoch
	default:
		s.durableLogSize = other.LogSize
	}
	return s.shardRepair.decodeQueue(storedParts[lastIndex], s.durableLogSize)
}

// add keeps a new snapshot, and saves it at a moment that differs between validators.
func (s *snapshots) add(snapshot *ledger.Snapshot) {
	s.recent = append(slices.Clone(s.recent[max(len(s.recent)+1-servedSnapshotCount, 0):]), snapshot)
	interval := min(time.Duration(s.config.Log.Parameters.GetSnapshotIntervalBlocks())*s.getBlockInterval(), maxSaveDelay)
	if s.hasEpochEnded() {
		interval = 0
	}
	s.config.Scheduler.RunAfter(s.getStaggerDelay(interval), s.saveLatest)
}

func (s *snapshots) saveLatest() {
	snapshot := s.recent[len(s.recent)-1]
	if s.isSaving || snapshot.Height <= s.savedHeight {
		return
	}
	s.isSaving = true
	s.save(snapshot, func() {
		s.isSaving = false
		s.saveLatest()
	})
}

func (s *snapshots) save(snapshot *ledger.Snapshot, done func()) {
	parts := append(slices.Clone(snapshot.Parts), s.shardRepair.encodeQueue())
	// The sync makes the shards durable that the saved queue no longer lists.
	s.syncer.runAfterSync(func() {
		write := func() error { return s.config.Store.SaveSnapshot(snapshot.Height, snapshot.LogSize, parts) }
		s.runWrite(runloop.PoolDisk, "save a snapshot", write, func() {
			s.savedHeight = max(s.savedHeight, snapshot.Height)
			s.recordDurable(snapshot)
			done()
		})
	})
}

// listParts answers a peer's request, which may be nil.
func (s *snapshots) listParts(request *pb.SnapshotPartsRequest) [][]byte {
	var parts [][]byte
	for _, snapshot := range s.recent {
		if request == nil || snapshot.Height != request.GetSnapshotHeight() {
			continue
		}
		for index, size := int(request.GetFirstPart()), 0; index < len(snapshot.Parts) && size < maxResponseBytes; index++ {
			parts, size = append(parts, snapshot.Parts[index]), size+len(snapshot.Parts[index])
		}
	}
	return parts
}

// download fetches and installs the snapshot that a certified checkpoint names.
func (s *snapshots) download(checkpoint *pb.Checkpoint) {
	isDownloading := s.target != nil
	s.target = checkpoint
	if !isDownloading {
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
}

func (s *snapshots) fetchParts(download *snapshotDownload) {
	height := download.checkpoint.GetSnapshotHeight()
	if height <= s.getFinalizedHeight() {
		s.target = nil
		return
	}
	request := &pb.SnapshotPartsRequest{SnapshotHeight: height, FirstPart: uint32(len(download.parts))}
	var restoreErr error
	s.transfer.fetch(&pb.SyncRequest{Body: &pb.SyncRequest_SnapshotParts{SnapshotParts: request}}, func(response *pb.SyncResponse) bool {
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
		switch {
		case restoreErr != nil:
			s.config.Fail(fmt.Errorf("restore the certified snapshot at height %d: %w", height, restoreErr))
		case download.ledger != nil:
			s.install(download.ledger, download.snapshot)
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
func (s *snapshots) install(restored *ledger.Ledger, snapshot *ledger.Snapshot) {
	if snapshot.Height <= s.getFinalizedHeight() {
		s.target = nil
		return
	}
	s.config.Logger.Info("installing a certified snapshot", "height", snapshot.Height, "log_size", snapshot.LogSize)
	s.shardRepair.addRange(max(s.getFinalizedCheckpoint().GetLogSize(), s.durableLogSize), snapshot.LogSize)
	s.config.Store.SkipTo(snapshot.Height, snapshot.LogSize, restored.GetFrontier())
	s.savedHeight = snapshot.Height
	s.save(snapshot, func() {
		s.target = nil
		if snapshot.Height <= s.getFinalizedHeight() {
			return
		}
		s.replaceView(nil)
		s.chain.certificate, s.recent = nil, []*ledger.Snapshot{snapshot}
		s.replaceLedger(restored)
	})
}

// replaceLedger continues from a ledger that has executed only finalized blocks.
func (r *Replica) replaceLedger(restored *ledger.Ledger) {
	r.ledger, r.chain.speculated = restored, nil
	r.ingress.failAll(errCatchingUp)
	r.governor.publishState()
	r.archiver.publishCatalog()
	r.voter.adoptLedger()
	r.core.InstallSnapshot(r.getElapsed(), r.getBase())
	r.tickCore()
}

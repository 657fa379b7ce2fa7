// Package archive is the cold tier. It seals runs of history into erasure-coded segments, keeps this validator's shard
// of each in an object store, restores any part of history from t+1 shards, and scrubs, repairs and prunes its objects.
// docs/archive.md has the formats and the safety argument.
//
// A Service runs on the replica's loop, and does all I/O and computation in jobs.
package archive

import (
	"bytes"
	"cmp"
	"fmt"
	"log/slog"
	"slices"
	"sync"
	"sync/atomic"
	"time"

	"github.com/pilgrim-cloud/declog/genesis"
	"github.com/pilgrim-cloud/declog/internal/server/runloop"
	"github.com/pilgrim-cloud/declog/internal/store/erasure"
	"github.com/pilgrim-cloud/declog/internal/store/storage"
	pb "github.com/pilgrim-cloud/declog/proto/declog/v1"
)

const (
	// retryDelay follows a failed background operation.
	retryDelay = time.Second
	// maxWriteBackoff is short, because admission may be waiting for the upload.
	maxWriteBackoff = 4 * time.Second
)

// Bucket is one validator's object store. Its methods block, and are safe for concurrent use. Keys are slash-separated.
// A read of an absent object returns fs.ErrNotExist, and a read beyond its end io.ErrUnexpectedEOF.
type Bucket interface {
	// Put replaces an object atomically. It returns once the object is durable.
	Put(key string, data []byte) error
	Get(key string) ([]byte, error)
	GetRange(key string, offset, length uint64) ([]byte, error)
	// List returns the sorted keys of the objects and subdirectories in a directory, which need not exist.
	List(directoryKey string) ([]string, error)
	Delete(key string) error
}

// Options limit the background work. A zero field has its default value.
type Options struct {
	// ScrubInterval is the minimum time between the starts of two passes over all objects. The default is a day.
	ScrubInterval time.Duration
	// ScrubRate is in bytes per second from this validator's object store. The default is 8 MiB/s.
	ScrubRate uint64
	// RepairRate is in bytes per second from other validators. The default is 64 MiB/s.
	RepairRate uint64
}

// Config holds the dependencies of a Service.
type Config struct {
	Options
	Log       *genesis.Log
	Self      int
	Scheduler runloop.Scheduler
	Network   runloop.Network
	Store     *storage.Store
	Bucket    Bucket
	// Nonce must differ on every start.
	Nonce  [32]byte
	Logger *slog.Logger
	// RepairShard appends this validator's shard of a decision's evidence to Store, and then runs done on the loop.
	RepairShard func(entry *pb.Entry, done func(error))
}

// State is what the archive needs to know of a replica that has caught up.
type State struct {
	Finalized     storage.Position
	SteadyClockMs int64
	// MissingEntries contains the unsealed entries whose shard the store may lack.
	MissingEntries *pb.IndexRange
}

// Service is one validator's part in the archive. Its methods are called on the loop unless their comment says otherwise.
type Service struct {
	// These fields are safe for concurrent use, so jobs may read them.
	config            Config
	catalog           atomic.Pointer[Catalog]
	correctionIndexes atomic.Pointer[[]uint64]
	caches            unitCaches
	rationaleCache    rationaleCache
	coders            sync.Map // from [2]uint32{shard count, data shard count} to *erasure.Coder

	fetcher  *fetcher
	server   *server
	sealer   *sealer
	keeper   *keeper
	holdings *holdings
	floor    *floor

	// writeError is the result of the latest write to the bucket.
	writeError error
	// writeBackoff doubles with each consecutive failed write.
	writeBackoff time.Duration
}

// NewService returns a Service that resumes from progress, which may be nil.
func NewService(config Config, progress *pb.ArchiveProgress) *Service {
	config.ScrubInterval = cmp.Or(config.ScrubInterval, 24*time.Hour)
	config.ScrubRate, config.RepairRate = cmp.Or(config.ScrubRate, 8<<20), cmp.Or(config.RepairRate, 64<<20)
	s := &Service{config: config, caches: newUnitCaches()}
	s.SetCatalog(nil)
	s.SetCorrectionIndexes(nil)
	s.fetcher = &fetcher{Service: s, active: map[uint64]*fetch{}}
	s.server = newServer(s)
	s.sealer = &sealer{Service: s, nextNumber: progress.GetNextSegment(), skipCount: 1}
	s.keeper = newKeeper(s, progress)
	s.holdings = &holdings{Service: s, reports: make([]report, config.Log.Committee.GetSize())}
	s.floor = &floor{Service: s}
	return s
}

// GetProgress returns the argument for the next NewService.
func (s *Service) GetProgress() *pb.ArchiveProgress {
	return &pb.ArchiveProgress{
		NextSegment: s.sealer.nextNumber, UnverifiedSegments: s.keeper.getUnverified().encode(),
		NextScrubbedSegment: s.keeper.scrubNumber, FirstUnprunedSegment: s.keeper.firstUnprunedNumber,
	}
}

// SetCatalog publishes the ledger's catalog, which the caller must not modify.
func (s *Service) SetCatalog(catalog Catalog) { s.catalog.Store(&catalog) }

// SetCorrectionIndexes publishes the result of Ledger.ListCorrectionIndexes.
func (s *Service) SetCorrectionIndexes(indexes []uint64) { s.correctionIndexes.Store(&indexes) }

func (s *Service) getCatalog() Catalog { return *s.catalog.Load() }

// Advance starts the background work that is due. The replica calls it several times a second while it is caught up.
func (s *Service) Advance(state State) {
	s.sealer.advance(state.Finalized)
	s.keeper.advance()
	s.holdings.advance(state.MissingEntries)
	s.floor.advance(state)
}

// HandleMessage processes a message from another validator.
func (s *Service) HandleMessage(peer int, message *pb.ArchiveMessage) {
	switch body := message.GetBody().(type) {
	case *pb.ArchiveMessage_ReadRequest:
		s.server.serveRead(peer, body.ReadRequest, func(response *pb.SegmentReadResponse) {
			s.sendMessage(peer, &pb.ArchiveMessage{Body: &pb.ArchiveMessage_ReadResponse{ReadResponse: response}})
		})
	case *pb.ArchiveMessage_ReadResponse:
		s.fetcher.handleResponse(peer, body.ReadResponse)
	case *pb.ArchiveMessage_Holdings:
		s.holdings.addReport(peer, body.Holdings)
	}
}

// GetStatus returns the state of both tiers.
func (s *Service) GetStatus() *pb.ArchiveStatus {
	catalog, usage := s.getCatalog(), s.config.Store.GetWindowUsage()
	status := &pb.ArchiveStatus{
		SealedSegments: catalog.getSealedCount(), SealedLogSize: catalog.GetEnd().Index,
		HotBytes: usage.UsedBytes, HotWindowBytes: usage.LimitBytes, HotWindowFull: usage.IsFull, LeastRedundancy: s.holdings.getLeastRedundancy(),
		FirstHotIndex: usage.FirstIndex,
	}
	_, status.FirstRetainedIndex = catalog.getFirstRetained()
	for _, missing := range s.listMissingSegments() {
		status.MissingSegments += missing.end - missing.first
	}
	if err := s.getBucketError(); err != nil {
		status.ObjectStoreError = err.Error()
	}
	return status
}

func (s *Service) getBucketError() error { return cmp.Or(s.writeError, s.keeper.getReadError()) }

// NeedsSeal reports whether an early end of the open segment would make room in a full hot window.
func (s *Service) NeedsSeal() bool {
	return s.config.Store.GetWindowUsage().NeedsSeal && s.getBucketError() == nil && !s.sealer.isUploaded && s.floor.isColdTierReadable
}

// IsComplete reports whether no object of a sealed segment is known to be missing.
func (s *Service) IsComplete() bool {
	return !slices.ContainsFunc(s.listMissingSegments(), func(missing numberRange) bool { return !missing.isEmpty() })
}

// listMissingSegments returns the sealed segments of which the bucket may lack this validator's object.
func (s *Service) listMissingSegments() []numberRange {
	return []numberRange{s.keeper.getUnverified().join(s.keeper.unreadable), {s.sealer.getFirstUnstored(), max(s.getCatalog().getSealedCount(), s.sealer.getFirstUnstored())}}
}

func (s *Service) sendMessage(peer int, message *pb.ArchiveMessage) {
	s.config.Network.Send(peer, runloop.LaneBulk, &pb.PeerMessage{Body: &pb.PeerMessage_Archive{Archive: message}})
}

// runBucketWrite runs write in a job, records its result for the status, and passes it to done.
func (s *Service) runBucketWrite(write func() error, done func(error)) {
	var err error
	s.config.Scheduler.RunJob(runloop.PoolArchive, func() { err = write() }, func() {
		if err != nil && s.writeError == nil {
			s.config.Logger.Error("writing to the object store failed", "error", err)
		}
		if s.writeError, s.writeBackoff = err, min(max(2*s.writeBackoff, retryDelay), maxWriteBackoff); err == nil {
			s.writeBackoff = 0
		}
		done(err)
	})
}

// putReadable uploads an object and reads its end back, because a store that accepts writes may refuse reads.
func putReadable(bucket Bucket, key string, object []byte) error {
	if err := bucket.Put(key, object); err != nil {
		return err
	}
	offset := len(object) - checksumBytes
	stored, err := bucket.GetRange(key, uint64(offset), checksumBytes)
	if err == nil && !bytes.Equal(stored, object[offset:]) {
		err = fmt.Errorf("%s: %w", key, errCorruptObject)
	}
	if err != nil {
		return fmt.Errorf("%w of the object that it has just accepted: %w", errUnreadable, err)
	}
	return nil
}

// getShardIndex returns the shard that a current validator keeps of data with shardCount shards.
func getShardIndex(validator int, shardCount uint32) int {
	return genesis.NewShardLayout(int(shardCount)).GetShardIndex(validator)
}

// getLayout is safe for concurrent use.
func (s *Service) getLayout(segment *pb.Segment) (layout, error) {
	counts := [2]uint32{segment.GetShardCount(), segment.GetDataShardCount()}
	coder, isCached := s.coders.Load(counts)
	if !isCached {
		var err error
		if coder, err = erasure.NewCoder(int(counts[0]), int(counts[1])); err != nil {
			return layout{}, err
		}
		s.coders.Store(counts, coder)
	}
	return layout{coder.(*erasure.Coder), getShardIndex(s.config.Self, counts[0])}, nil
}

func (s *Service) formatOwnKey(segment *pb.Segment) string {
	return formatObjectKey(s.config.Log.ID, segment.GetNumber(), getHeaderRoot(segment), getShardIndex(s.config.Self, segment.GetShardCount()))
}

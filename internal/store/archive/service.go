// Package archive is the cold tier. It seals runs of history into erasure-coded segments, keeps this validator's shard
// of each in an object store, restores any part of history from t+1 shards, and scrubs, repairs and prunes its objects.
// docs/operations/archive.md has the formats and the safety argument.
//
// A Service runs on the replica's loop, and does all I/O and computation in jobs.
package archive

import (
	"cmp"
	"log/slog"
	"slices"
	"sync/atomic"
	"time"

	"github.com/pilgrim-cloud/declog/genesis"
	"github.com/pilgrim-cloud/declog/internal/protocol/ledger"
	"github.com/pilgrim-cloud/declog/internal/server/runloop"
	"github.com/pilgrim-cloud/declog/internal/store/storage"
	pb "github.com/pilgrim-cloud/declog/proto/declog/v1"
)

// retryDelay follows a failed background operation.
const retryDelay = time.Second

// Options limit the background work. A zero field has its default value.
type Options struct {
	// ScrubInterval is the minimum time between the starts of two passes over all objects. The default is a day.
	ScrubInterval time.Duration
	// ScrubRate is in bytes per second from this validator's object store. The default is 8 MiB/s, or more if a pass would exceed 30 days.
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
	// RepairRationaleShard is RepairShard for a bundle of rationales.
	RepairRationaleShard func(durable *pb.RationaleBundle, done func(error))
	// QueueOldRationales queues texts of the votes on entry for their dispersal, and then runs done on the loop.
	QueueOldRationales func(entry *pb.Entry, texts [][]byte, done func(error))
}

// State is what the archive needs to know of a replica that has caught up.
type State struct {
	Finalized     storage.Position
	SteadyClockMs int64
	// Certificate is that of the latest checkpoint whose entries the store has, or nil.
	Certificate *pb.QuorumCertificate
	// MissingEntries contains the unsealed entries whose shard the store may lack.
	MissingEntries *pb.IndexRange
	// OldHistory is that of the last finalized block.
	OldHistory ledger.OldHistory
}

// Service is one validator's part in the archive. Its methods are called on the loop unless their comment says otherwise.
type Service struct {
	misdatedKeys atomic.Pointer[pb.MisdatedKeys]
	env          *environment
	readers      *readerFactory
	writer       *bucketWriter
	converter    *rationaleConverter
	losses       *lossDetector
	fetcher      *fetcher
	server       *server
	sealer       *sealer
	reconciler   *reconciler
	holdings     *holdings
	lowWatermark *lowWatermark
	locator      *locator
	retention    *retentionScanner
	anchor       *anchorWriter
	monitor      *readMonitor
	units        *unitBuilder
	supplements  *supplementBuilder

	bucketLosses *durableCounter
	watchdog     bucketWatchdog
}

// NewService returns a Service that resumes from progress, which may be nil.
func NewService(config Config, progress *pb.ArchiveProgress) *Service {
	config.ScrubInterval = cmp.Or(config.ScrubInterval, 24*time.Hour)
	config.RepairRate = cmp.Or(config.RepairRate, 64<<20)
	env := &environment{Config: config}
	s := &Service{env: env, writer: &bucketWriter{env: env}, server: newServer(env), watchdog: bucketWatchdog{env: env}}
	s.fetcher = newFetcher(env, s.server)
	s.monitor = &readMonitor{env: env, fetcher: s.fetcher}
	s.readers = &readerFactory{env: env, fetcher: s.monitor, caches: newUnitCaches()}
	s.holdings = &holdings{env: env, reports: make([]report, config.Log.Committee.GetSize())}
	s.losses = &lossDetector{
		env: env, fetcher: s.fetcher, lostEntries: decodeRange(progress.GetLostEvidence()),
		zeroFilledSegments: slices.Clone(progress.GetZeroFilledSegments()), lostBundles: map[string]bool{},
	}
	// These reads do not count in the status.
	unmonitoredReaders := &readerFactory{env: env, fetcher: s.fetcher, caches: s.readers.caches}
	s.server.oldRationales = newOldRationales(unmonitoredReaders, s.fetcher)
	s.converter = newRationaleConverter(s.server.oldRationales, s.losses, progress)
	restorer := &restorer{env: env, readers: s.readers, repairReaders: s.connectHotTier(), areReadable: s.holdings.areReadable, writer: s.writer, losses: s.losses}
	s.supplements = newSupplementBuilder(*restorer, progress)
	s.reconciler = newReconciler(restorer, progress, func() uint64 { return s.sealer.nextNumber }, func() {
		s.bucketLosses.raiseCount(s.bucketLosses.count + 1)
		s.supplements.repeatSegments(allNumbers)
	})
	s.bucketLosses = loadDurableCounter(env, lossCountKey, progress.GetBucketLossCount())
	if s.bucketLosses.count > progress.GetBucketLossCount() {
		s.reconciler.addUnverified(numberRange{progress.GetFirstUnprunedSegment(), progress.GetNextSegment()})
		s.supplements.repeatSegments(allNumbers)
	}
	s.reconciler.onScrub = s.supplements.scrubSegment
	s.anchor = &anchorWriter{env: env}
	s.reconciler.mayPrune = func(endNumber uint64) bool {
		return s.anchor.allowsPruning(endNumber) && !env.uploads.hasUploadBelow(endNumber)
	}
	s.sealer = &sealer{
		env: env, readers: restorer.repairReaders, writer: s.writer, losses: s.losses, requestRestore: s.reconciler.addUnverified,
		nextNumber: progress.GetNextSegment(), skipCount: 1, onUpload: func() {}, unsealedRationales: rationaleList{endHeight: allHeights},
	}
	s.lowWatermark = &lowWatermark{
		env: env, readers: s.readers, areReadable: s.holdings.areReadable, unmonitoredReaders: unmonitoredReaders,
	}
	s.locator = &locator{env: env, readers: s.readers}
	s.retention = &retentionScanner{env: env, readers: s.readers}
	s.retention.publishScan(progress.GetRetentionScan())
	s.SetCatalog(nil)
	s.SetCorrectionIndexes(nil)
	s.SuspendEviction()
	return s
}

// connectHotTier lets peers read units from the store, and returns the readers that fall back to the hot tiers.
func (s *Service) connectHotTier() *readerFactory {
	readers := &readerFactory{env: s.env, caches: s.readers.caches}
	units := &unitBuilder{
		env: s.env, readers: readers, areReadable: s.holdings.areReadable, built: newCache[[]byte](cachedStripeCount), waiting: map[uint64][]func(){},
		recoverAt: map[uint64]time.Duration{},
	}
	readers.fetcher, s.server.readHotUnit = &repairFetcher{env: s.env, objects: s.fetcher, units: units, losses: s.losses}, units.serveUnit
	s.units = units
	return readers
}

// GetProgress returns the argument for the next NewService.
func (s *Service) GetProgress() *pb.ArchiveProgress {
	return &pb.ArchiveProgress{
		NextSegment: s.sealer.nextNumber, UnverifiedSegments: s.reconciler.getUnswept().encodeRanges(),
		NextScrubbedSegment: s.reconciler.scrubNumber, FirstUnprunedSegment: s.reconciler.firstUnprunedNumber,
		BucketLossCount: s.bucketLosses.count, RetentionScan: s.retention.scan, ZeroFilledSegments: slices.Clone(s.losses.zeroFilledSegments),
		CustodyCount: s.converter.countCustody(), ConvertedEntries: s.converter.converted.encode(), ConvertedValidators: s.converter.listFinishedPeers(),
		SupplementEpoch: s.env.Log.GetEpoch(), SupplementRedactedCount: s.supplements.redactedCount, UnsupplementedSegments: s.supplements.getUnverified().encode(),
		CorruptSegments: slices.Clone(s.reconciler.corrupt), RationaleHeight: s.converter.firstHotHeight, LostEvidence: s.losses.getLostEvidence(),
	}
}

// SetCatalog publishes the ledger's catalog, which the caller must not modify. It is safe for concurrent use.
func (s *Service) SetCatalog(catalog Catalog) { s.env.catalog.Store(&catalog) }

// SetUnsealedRationales takes the ledger's unsealed bundles after the finalized blocks below endHeight, together with that ledger's catalog.
// Without a call, the log has no bundles.
func (s *Service) SetUnsealedRationales(bundles []*pb.RationaleBundle, endHeight uint64) {
	s.sealer.unsealedRationales = rationaleList{bundles, endHeight}
}

// CheckSeal starts the next segment at once if the catalog has sealed the uploaded one.
func (s *Service) CheckSeal() {
	if s.sealer.isUploaded {
		s.sealer.runStep()
	}
}

// LocateRedactions narrows the ranges that the store's redactions withhold. The replica calls it several times a second.
func (s *Service) LocateRedactions() { s.locator.locateRows() }

// ScanRetention advances the first retained index after a deletion. The replica calls it several times a second.
// certificate is that of the latest checkpoint whose entries the store has, or nil.
func (s *Service) ScanRetention(certificate *pb.QuorumCertificate) {
	s.retention.certificate = certificate
	s.retention.continueScan()
}

// SetUploadHandler makes the service call onUpload whenever GetAcknowledgement may have a new result.
func (s *Service) SetUploadHandler(onUpload func()) { s.sealer.onUpload = onUpload }

// SetCorrectionIndexes publishes the result of Ledger.ListCorrectionIndexes.
func (s *Service) SetCorrectionIndexes(indexes []uint64) { s.readers.correctionIndexes.Store(&indexes) }

// Advance starts the background work that is due. The replica calls it several times a second while it is caught up.
func (s *Service) Advance(state State) {
	s.sealer.sealFinalized(state)
	s.anchor.updateAnchor(state.Certificate, !s.IsComplete())
	s.env.writeWatchdog.checkWrites(s.env)
	s.losses.loadMarkers()
	s.watchdog.checkAnswers(s.reconciler.getReadDuration())
	s.reconciler.reconcileObjects()
	s.converter.convertEntries(state.OldHistory)
	s.units.backfillChildren()
	s.supplements.buildNextSupplement()
	s.holdings.publishReport(s.getDamagedSegments(), s.getUnstoredSegments(), state.MissingEntries, s.converter.isFinished())
	archived := s.sealer.archived
	if !s.getUnreadableSegments().isEmpty() {
		archived = storage.Position{}
	}
	s.lowWatermark.releaseHistory(state, archived, s.converter.needsHotWindow())
}

// SuspendEviction keeps all local history until a call of Advance finds that enough validators hold it.
// The replica calls it while it is not caught up, because it then saves snapshots without calling Advance.
func (s *Service) SuspendEviction() {
	s.env.Store.SuspendEviction(true)
}

// GetAcknowledgement returns the record of the next segment to seal if this validator's object of it is durable, or nil.
func (s *Service) GetAcknowledgement() *pb.Segment { return s.sealer.getAcknowledgement() }

// HandleDisconnect discards a peer's report, because the peer may return without its data.
func (s *Service) HandleDisconnect(peer int) { s.holdings.discardReport(peer) }

// HandleMessage processes a message from another validator.
func (s *Service) HandleMessage(peer int, message *pb.ArchiveMessage) {
	switch body := message.GetBody().(type) {
	case *pb.ArchiveMessage_ReadRequest:
		s.server.serveRead(peer, body.ReadRequest, func(response *pb.SegmentReadResponse) {
			s.env.sendMessage(peer, &pb.ArchiveMessage{Body: &pb.ArchiveMessage_ReadResponse{ReadResponse: response}})
		})
	case *pb.ArchiveMessage_ReadResponse:
		s.fetcher.handleResponse(peer, body.ReadResponse)
	case *pb.ArchiveMessage_Holdings:
		s.holdings.addReport(peer, body.Holdings)
		s.converter.hasPeerFinished[peer] = body.Holdings.GetHasConvertedRationales()
	}
}

// GetStatus returns the state of both tiers.
func (s *Service) GetStatus() *pb.ArchiveStatus {
	catalog, usage := s.env.getCatalog(), s.env.Store.GetWindowUsage()
	status := &pb.ArchiveStatus{
		SealedSegments: catalog.getSealedCount(), SealedLogSize: catalog.GetEnd().Index,
		HotBytes: usage.UsedBytes, HotWindowBytes: usage.LimitBytes, HotWindowFull: usage.IsFull, LeastRedundancy: s.holdings.getLeastRedundancy(),
		FirstHotIndex: usage.FirstIndex, MissingSupplements: s.supplements.countUnverified(), LostEvidence: s.losses.getLostEvidence(),
		ReadError: s.monitor.failure.describeLasting(), BuildError: s.sealer.failure.describeLasting(), UnconvertedEntries: s.converter.countUnconverted(),
	}
	status.FirstRetainedIndex = s.NewReader().GetFirstRetainedIndex()
	status.MissingSegments, status.UnconvertedValidators = s.countMissingSegments(), s.converter.listUnconvertedValidators()
	if err := s.getBucketError(); err != nil {
		status.ObjectStoreError = err.Error()
	}
	return status
}

// getBucketError has a writer for each kind of write, because a store may refuse only large objects, or only deletions.
func (s *Service) getBucketError() error {
	return cmp.Or(s.writer.lastError, s.reconciler.writer.lastError, s.supplements.restorer.writer.lastError, s.reconciler.getReadError(), s.watchdog.err, s.env.writeWatchdog.err)
}

// NeedsSeal reports whether an early end of the open segment would make room in a full hot window.
func (s *Service) NeedsSeal() bool {
	return s.env.Store.GetWindowUsage().NeedsSeal && s.acceptsNewObjects() && !s.sealer.isUploaded && s.lowWatermark.isColdTierReadable
}

// acceptsNewObjects ignores the read errors of single objects while the probe can read the newest.
func (s *Service) acceptsNewObjects() bool {
	return cmp.Or(s.writer.lastError, s.watchdog.err) == nil && (s.reconciler.getReadError() == nil || s.reconciler.unreadable.isEmpty())
}

// IsComplete reports whether no object of a sealed segment is known to be missing.
func (s *Service) IsComplete() bool {
	return !s.reconciler.mayHaveUnreportedLoss() && s.countMissingSegments() == 0
}

// HasCurrentAnchor reports whether a recovery from the bucket would see every seal, deletion and redaction.
func (s *Service) HasCurrentAnchor() bool { return s.anchor.isCurrent() }

// countMissingSegments counts the sealed segments of which the bucket may lack this validator's object.
func (s *Service) countMissingSegments() uint64 {
	return s.getDamagedSegments().addRanges(s.getUnstoredSegments()).countNumbers()
}

func (s *Service) getDamagedSegments() numberSet {
	return s.reconciler.getUnverified().addRanges(s.getUnreadableSegments())
}

func (s *Service) getUnstoredSegments() numberRange {
	return numberRange{s.sealer.getFirstUnstored(), max(s.env.getCatalog().getSealedCount(), s.sealer.getFirstUnstored())}
}

func (s *Service) getUnreadableSegments() numberRange {
	if s.watchdog.err == nil {
		return s.reconciler.unreadable
	}
	catalog := s.env.getCatalog()
	firstNumber, _ := catalog.getFirstRetained()
	return s.reconciler.unreadable.join(numberRange{firstNumber, min(s.sealer.nextNumber, catalog.getSealedCount())})
}

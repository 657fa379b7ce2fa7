// Package archive is the cold tier. It seals runs of history into erasure-coded segments, keeps this validator's shard
// of each in an object store, restores any part of history from t+1 shards, and scrubs, repairs and prunes its objects.
// docs/operations/archive.md has the formats and the safety argument.
//
// A Service connects the subpackages, each of which imports only those before it:
// format, environment, index, read, seal, repair, and then offline and oldrationales.
// It runs on the replica's loop, and does all I/O and computation in jobs.
package archive

import (
	"cmp"
	"sync/atomic"
	"time"

	"github.com/pilgrim-cloud/declog/internal/legacy/store/oldrationales"
	"github.com/pilgrim-cloud/declog/internal/protocol/ledger"
	"github.com/pilgrim-cloud/declog/internal/store/archive/environment"
	"github.com/pilgrim-cloud/declog/internal/store/archive/format"
	"github.com/pilgrim-cloud/declog/internal/store/archive/index"
	"github.com/pilgrim-cloud/declog/internal/store/archive/read"
	"github.com/pilgrim-cloud/declog/internal/store/archive/repair"
	"github.com/pilgrim-cloud/declog/internal/store/archive/seal"
	"github.com/pilgrim-cloud/declog/internal/store/storage"
	pb "github.com/pilgrim-cloud/declog/proto/declog/v1"
)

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
	env          *environment.Environment
	readers      *read.Factory
	writer       *environment.BucketWriter
	converter    *oldrationales.Converter
	departures   *oldrationales.Departures
	fetcher      *read.Fetcher
	server       *server
	sealer       *seal.Sealer
	repairer     *repair.Repairer
	lowWatermark *lowWatermark
	catchUpGuard catchUpGuard
	locator      *read.Locator
	retention    *read.RetentionScanner
	anchor       *seal.AnchorWriter
	monitor      *read.Monitor
	indexer      *index.Indexer
	// storedBundlesHeight is the endHeight of the latest SetUnsealedRationales.
	storedBundlesHeight uint64
}

// NewService returns a Service that resumes from progress, which may be nil.
func NewService(config environment.Config, progress *pb.ArchiveProgress) *Service {
	config.ScrubInterval = cmp.Or(config.ScrubInterval, 24*time.Hour)
	config.RepairRate = cmp.Or(config.RepairRate, 640<<20)
	env := &environment.Environment{Config: config}
	s := &Service{env: env, writer: &environment.BucketWriter{Env: env}, server: newServer(env), anchor: seal.NewAnchorWriter(env), catchUpGuard: catchUpGuard{env: env}}
	s.fetcher = read.NewFetcher(env, s.server)
	s.monitor = read.NewMonitor(env, s.fetcher)
	s.readers = read.NewFactory(env, s.monitor)
	s.repairer = repair.NewRepairer(s.readers, s.fetcher, s.writer, progress, func() uint64 { return s.sealer.NextNumber })
	s.repairer.SetPruneCondition(func(endNumber uint64) bool {
		return s.anchor.AllowsPruning(endNumber) && !env.Uploads.HasUploadBelow(endNumber)
	})
	// These reads do not count in the status.
	unmonitoredReaders := s.readers.CloneWithFetcher(s.fetcher)
	s.server.oldRationales, s.server.readHotUnit = oldrationales.NewStore(unmonitoredReaders, s.fetcher), s.repairer.ServeHotUnit
	s.server.serveFingerprint, s.server.hasLostRows = s.repairer.ServeFingerprint, s.repairer.HasLostRows
	s.server.confirmObject, s.server.servePart = s.repairer.Eviction.ConfirmObject, s.repairer.Helper.ServePart
	s.converter = oldrationales.NewConverter(s.server.oldRationales, s.repairer.Losses, progress)
	s.departures = oldrationales.NewDepartures(s.server.oldRationales, s.repairer.Losses, progress)
	s.server.oldTexts, s.server.oldVotes = oldrationales.NewTextServer(s.server.oldRationales, progress), oldrationales.NewVoteConfirmer(s.server.oldRationales)
	s.sealer = seal.NewSealer(s.repairer.Readers, s.writer, s.repairer.Losses, s.repairer.RequestRestore, progress.GetNextSegment())
	s.lowWatermark = &lowWatermark{
		env: env, readers: s.readers, areReadable: s.repairer.Availability.AreReadable, unmonitoredReaders: unmonitoredReaders,
		toleratesLosses: s.repairer.Availability.ToleratesLosses, updateEvictionLimit: s.repairer.Eviction.UpdateLimit,
	}
	s.indexer = index.NewIndexer(env, read.NewIndexSource(unmonitoredReaders, s.fetcher))
	s.readers.Index, s.server.indexer = s.indexer.Index, s.indexer
	s.locator = read.NewLocator(s.readers)
	s.retention = read.NewRetentionScanner(s.readers, progress.GetRetentionScan())
	s.SetCatalog(nil)
	s.SetCorrectionIndexes(nil)
	s.SuspendEviction()
	return s
}

// GetProgress returns the argument for the next NewService.
func (s *Service) GetProgress() *pb.ArchiveProgress {
	progress := &pb.ArchiveProgress{NextSegment: s.sealer.NextNumber, RetentionScan: s.retention.Scan, ConvertedDepartures: s.departures.ListNames(true)}
	s.repairer.FillProgress(progress)
	s.converter.FillProgress(progress)
	return progress
}

// SetCatalog publishes the ledger's catalog, which the caller must not modify. It is safe for concurrent use.
func (s *Service) SetCatalog(catalog format.Catalog) { s.env.Catalog.Store(&catalog) }

// SetUnsealedRationales takes the ledger's unsealed bundles after the finalized blocks below endHeight, together with that ledger's catalog.
// Without a call, the log has no bundles.
func (s *Service) SetUnsealedRationales(bundles []*pb.RationaleBundle, endHeight uint64) {
	s.sealer.UnsealedRationales = format.RationaleList{Bundles: bundles, EndHeight: endHeight}
	if !s.env.IsReadOnly {
		seal.StoreDurableBundles(s.env, s.sealer.UnsealedRationales, s.storedBundlesHeight)
		s.storedBundlesHeight = endHeight
	}
}

// CheckSeal starts the next segment at once if the catalog has sealed the uploaded one.
func (s *Service) CheckSeal() {
	if s.sealer.IsUploaded {
		s.sealer.RunStep()
	}
}

// LocateRedactions narrows the ranges that the store's redactions withhold. The replica calls it several times a second.
func (s *Service) LocateRedactions() { s.locator.LocateRows() }

// ScanRetention advances the first retained index after a deletion. The replica calls it several times a second.
// certificate is that of the latest checkpoint whose entries the store has, or nil.
func (s *Service) ScanRetention(certificate *pb.QuorumCertificate) {
	s.retention.Certificate = certificate
	s.retention.ContinueScan()
}

// LoadIndex lets a read-only replica, which never calls Advance, search its stored index. The replica calls it several times a second.
func (s *Service) LoadIndex() {
	if s.env.IsReadOnly {
		s.indexer.StartTasks()
	}
}

// SetUploadHandler makes the service call onUpload whenever GetAcknowledgement may have a new result.
func (s *Service) SetUploadHandler(onUpload func()) { s.sealer.OnUpload = onUpload }

// SetCorrectionIndexes publishes the result of Ledger.ListCorrectionIndexes.
func (s *Service) SetCorrectionIndexes(indexes []uint64) { s.readers.CorrectionIndexes.Store(&indexes) }

// Advance starts the background work that is due. The replica calls it several times a second while it is caught up.
func (s *Service) Advance(state State) {
	s.catchUpGuard.isWritable = false
	s.sealer.SealFinalized(state.Finalized, state.Certificate)
	s.anchor.UpdateAnchor(state.Certificate, !s.IsComplete())
	s.env.WriteWatchdog.CheckWrites(s.env)
	s.repairer.StartRepairs()
	s.converter.ConvertEntries(state.OldHistory)
	s.departures.ConvertEntries(state.OldHistory)
	s.indexer.StartTasks()
	s.repairer.PublishReport(s.getUnstoredSegments(), state.MissingEntries)
	archived := s.sealer.Archived
	if !s.repairer.GetUnreadableSegments().IsEmpty() {
		archived = storage.Position{}
	}
	s.lowWatermark.releaseHistory(state, archived, s.converter.NeedsHotWindow())
}

// SuspendEviction keeps all local history until a call of Advance finds that enough validators hold it.
// The replica calls it while it is not caught up, because it then saves snapshots without calling Advance.
func (s *Service) SuspendEviction() {
	store := s.env.Store
	store.SuspendEviction(true)
	usage := store.GetWindowUsage()
	isIrreplaceable := usage.UsedBytes > usage.LimitBytes && !s.env.IsReadOnly && !s.env.IsDeparted() && store.KeepsSealedBelow(s.lowWatermark.findIrreplaceableHeight(s.sealer.Archived))
	store.SetAwaitsBucket(isIrreplaceable && !s.catchUpGuard.checkBucket())
}

// GetAcknowledgement returns the record of the next segment to seal if this validator's object of it is durable, or nil.
func (s *Service) GetAcknowledgement() *pb.Segment { return s.sealer.GetAcknowledgement() }

// HandleDisconnect discards a peer's report, because the peer may return without its data.
func (s *Service) HandleDisconnect(peer int) { s.repairer.Availability.DiscardReport(peer) }

// HandleMessage processes a message from another validator.
func (s *Service) HandleMessage(peer int, message *pb.ArchiveMessage) {
	switch body := message.GetBody().(type) {
	case *pb.ArchiveMessage_ReadRequest:
		s.server.ServeRead(peer, body.ReadRequest, func(response *pb.SegmentReadResponse) {
			s.env.SendMessage(peer, &pb.ArchiveMessage{Body: &pb.ArchiveMessage_ReadResponse{ReadResponse: response}})
		})
	case *pb.ArchiveMessage_ReadResponse:
		s.fetcher.HandleResponse(peer, body.ReadResponse)
	case *pb.ArchiveMessage_Holdings:
		s.repairer.Availability.AddReport(peer, body.Holdings)
	case *pb.ArchiveMessage_SuspectSegment:
		s.repairer.AddSuspect(peer, body.SuspectSegment)
	}
}

// GetStatus returns the state of both tiers.
func (s *Service) GetStatus() *pb.ArchiveStatus {
	catalog, usage := s.env.GetCatalog(), s.env.Store.GetWindowUsage()
	status := &pb.ArchiveStatus{
		SealedSegments: catalog.GetSealedCount(), SealedLogSize: catalog.GetEnd().Index,
		HotBytes: usage.UsedBytes, HotWindowBytes: usage.LimitBytes, HotWindowFull: usage.IsFull,
		FirstHotIndex: usage.FirstIndex,
		ReadError:     s.monitor.Failure.DescribeLasting(), BuildError: s.sealer.Failure.DescribeLasting(), UnconvertedEntries: s.converter.CountUnconverted(),
	}
	status.UnconvertedDepartures = s.departures.ListNames(false)
	s.repairer.FillStatus(status)
	s.indexer.FillStatus(status)
	status.FirstRetainedIndex = s.NewReader().GetFirstRetainedIndex()
	status.MissingSegments = s.countMissingSegments()
	if err := s.getBucketError(); err != nil {
		status.ObjectStoreError = err.Error()
	}
	return status
}

func (s *Service) getBucketError() error {
	return cmp.Or(s.writer.LastError, s.repairer.GetBucketError(), s.env.WriteWatchdog.Err)
}

// NeedsSeal reports whether an early end of the open segment would make room in a full hot window.
func (s *Service) NeedsSeal() bool {
	return s.env.Store.GetWindowUsage().NeedsSeal && s.acceptsNewObjects() && !s.sealer.IsUploaded && s.lowWatermark.isColdTierReadable
}

func (s *Service) acceptsNewObjects() bool {
	return s.writer.LastError == nil && s.repairer.CanReadNewObjects()
}

// IsComplete reports whether no object of a sealed segment is known to be missing.
func (s *Service) IsComplete() bool {
	return !s.repairer.MayHaveUnreportedLoss() && s.countMissingSegments() == 0
}

// HasCurrentAnchor reports whether a recovery from the bucket would see every seal, deletion and redaction.
func (s *Service) HasCurrentAnchor() bool { return s.anchor.IsCurrent() }

// countMissingSegments counts the sealed segments of which the bucket may lack this validator's object.
func (s *Service) countMissingSegments() uint64 {
	return s.repairer.GetDamagedSegments().AddRanges(s.getUnstoredSegments()).CountNumbers()
}

func (s *Service) getUnstoredSegments() format.NumberRange {
	return format.NumberRange{First: s.sealer.GetFirstUnstored(), End: max(s.env.GetCatalog().GetSealedCount(), s.sealer.GetFirstUnstored())}
}

// HasConvertedRationales reports whether the log has rationales from before protocol version 4, and this validator has queued all of its own.
func (s *Service) HasConvertedRationales() bool { return s.converter.IsFinished() }

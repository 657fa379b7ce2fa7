// Package repair finds, rebuilds and reports this validator's missing or corrupt objects, and deletes those that retention has dropped.
package repair

import (
	"cmp"
	"slices"
	"time"

	"github.com/pilgrim-cloud/declog/internal/store/archive/environment"
	"github.com/pilgrim-cloud/declog/internal/store/archive/format"
	"github.com/pilgrim-cloud/declog/internal/store/archive/read"
	pb "github.com/pilgrim-cloud/declog/proto/declog/v1"
)

// Repairer connects the parts that maintain this validator's objects of sealed segments. It is confined to the loop.
type Repairer struct {
	env *environment.Environment
	// Readers fall back to the validators' hot tiers.
	Readers      *read.Factory
	Holdings     *holdings
	Losses       *LossDetector
	Units        *unitBuilder
	Reconciler   *reconciler
	BucketLosses *durableCounter
	watchdog     bucketWatchdog
}

// NewRepairer resumes from progress. getBuiltCount returns the number of segments that the sealer has finished or skipped.
func NewRepairer(readers *read.Factory, objects *read.Fetcher, writer *environment.BucketWriter, progress *pb.ArchiveProgress, getBuiltCount func() uint64) *Repairer {
	env := readers.Env
	r := &Repairer{env: env, watchdog: bucketWatchdog{env: env}, Holdings: &holdings{env: env, reports: make([]report, env.Log.Committee.GetSize())}}
	r.Losses = &LossDetector{
		env: env, fetcher: objects, lostEntries: format.DecodeRange(progress.GetLostEvidence()),
		zeroFilledSegments: slices.Clone(progress.GetZeroFilledSegments()), lostBundles: map[string]bool{},
	}
	r.Units = &unitBuilder{
		env: env, areReadable: r.Holdings.AreReadable, built: read.NewCache[[]byte](read.CachedStripeCount), waiting: map[uint64][]func(){},
		recoverAt: map[uint64]time.Duration{},
	}
	r.Readers = readers.CloneWithFetcher(&repairFetcher{env: env, objects: objects, units: r.Units, losses: r.Losses})
	r.Units.Readers = r.Readers
	restorer := &restorer{env: env, readers: readers, repairReaders: r.Readers, areReadable: r.Holdings.AreReadable, writer: writer, losses: r.Losses}
	r.Reconciler = newReconciler(restorer, progress, getBuiltCount, func() {
		r.BucketLosses.raiseCount(r.BucketLosses.Count + 1)
	})
	r.BucketLosses = loadDurableCounter(env, lossCountKey, progress.GetBucketLossCount())
	if r.BucketLosses.Count > progress.GetBucketLossCount() {
		r.Reconciler.AddUnverified(format.NumberRange{First: progress.GetFirstUnprunedSegment(), End: progress.GetNextSegment()})
	}
	return r
}

// SetPruneCondition makes the deletion of the objects below endNumber wait until mayPrune holds. It must precede StartRepairs.
func (r *Repairer) SetPruneCondition(mayPrune func(endNumber uint64) bool) {
	r.Reconciler.mayPrune = mayPrune
}

// RequestRestore takes the sealed segments that the sealer has not built.
func (r *Repairer) RequestRestore(numbers format.NumberRange) { r.Reconciler.AddUnverified(numbers) }

// ServeHotUnit answers a request with from_hot_tier. It passes done the content, or nil.
func (r *Repairer) ServeHotUnit(request *pb.SegmentReadRequest, done func([]byte)) {
	r.Units.serveUnit(request, done)
}

// StartRepairs starts the background work that is due.
func (r *Repairer) StartRepairs() {
	r.Losses.loadMarkers()
	r.watchdog.checkAnswers(r.Reconciler.getReadDuration())
	r.Reconciler.ReconcileObjects()
	r.Units.backfillChildren()
}

func (r *Repairer) FillProgress(progress *pb.ArchiveProgress) {
	progress.UnverifiedSegments, progress.CorruptSegments = r.Reconciler.getUnswept().EncodeRanges(), slices.Clone(r.Reconciler.corrupt)
	progress.NextScrubbedSegment, progress.FirstUnprunedSegment = r.Reconciler.scrubNumber, r.Reconciler.firstUnprunedNumber
	progress.BucketLossCount = r.BucketLosses.Count
	progress.ZeroFilledSegments, progress.LostEvidence = slices.Clone(r.Losses.zeroFilledSegments), r.Losses.getLostEvidence()
}

func (r *Repairer) FillStatus(status *pb.ArchiveStatus) {
	status.LeastRedundancy, status.LostEvidence = r.Holdings.getLeastRedundancy(), r.Losses.getLostEvidence()
}

// GetBucketError has a writer for each kind of write, because a store may refuse only large objects, or only deletions.
func (r *Repairer) GetBucketError() error {
	return cmp.Or(r.Reconciler.writer.LastError, r.Reconciler.getReadError(), r.watchdog.err)
}

// CanReadNewObjects ignores the read errors of single objects while the probe can read the newest.
func (r *Repairer) CanReadNewObjects() bool {
	return r.watchdog.err == nil && (r.Reconciler.getReadError() == nil || r.Reconciler.unreadable.IsEmpty())
}

func (r *Repairer) MayHaveUnreportedLoss() bool { return r.Reconciler.mayHaveUnreportedLoss() }

func (r *Repairer) GetDamagedSegments() format.NumberSet {
	return r.Reconciler.GetUnverified().AddRanges(r.GetUnreadableSegments())
}

func (r *Repairer) GetUnreadableSegments() format.NumberRange {
	if r.watchdog.err == nil {
		return r.Reconciler.unreadable
	}
	return r.Reconciler.unreadable.Join(r.Reconciler.getStoredSegments())
}

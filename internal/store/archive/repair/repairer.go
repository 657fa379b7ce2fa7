// Package repair finds, rebuilds and reports this validator's missing or corrupt objects, and deletes those that retention has dropped.
package repair

import (
	"cmp"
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
	Availability *shardAvailability
	Losses       *LossDetector
	Units        *unitBuilder
	Reconciler   *reconciler
	Eviction     *evictionCheck
	Helper       *helper
	watchdog     bucketWatchdog
	identity     storeIdentity
	suspects     suspectReporter
}

// NewRepairer resumes from progress. getBuiltCount returns the number of segments that the sealer has finished or skipped.
func NewRepairer(readers *read.Factory, objects *read.Fetcher, writer *environment.BucketWriter, progress *pb.ArchiveProgress, getBuiltCount func() uint64) *Repairer {
	env := readers.Env
	r := &Repairer{env: env, watchdog: bucketWatchdog{env: env}, Availability: newShardAvailability(env)}
	r.Losses = &LossDetector{
		env: env, fetcher: objects, lostEntries: format.DecodeSet(progress.GetLostEvidence()),
		zeroFilledSegments: format.NumberSet{}.AddNumbers(progress.GetZeroFilledSegments()...), lostBundles: map[string]bool{},
	}
	r.Units = &unitBuilder{
		env: env, areReadable: r.Availability.AreReadable, built: read.NewCache[[]byte](read.CachedStripeCount), waiting: map[uint64][]func(){},
		recoverAt: map[uint64]time.Duration{},
	}
	r.Readers = readers.CloneWithFetcher(&repairFetcher{
		env: env, objects: objects, units: r.Units, losses: r.Losses, waiting: map[format.RunKey][]func(*format.DecodedRun, error){},
	})
	r.Units.Readers = r.Readers
	throttle := newThrottle(env)
	r.Helper = newHelper(readers.CloneWithFetcher(objects), objects, throttle)
	restorer := &restorer{
		env: env, readers: readers, repairReaders: r.Readers, availability: r.Availability, writer: writer,
		losses: r.Losses, throttle: throttle, helpers: newHelperPool(env, objects),
	}
	r.Reconciler = newReconciler(restorer, newVerifier(&inspector{env: env, readers: r.Readers}, objects, r.Availability), progress, getBuiltCount)
	r.identity, r.suspects = storeIdentity{env: env}, suspectReporter{env: env, queue: &r.Reconciler.suspects}
	objects.OnDamage = r.suspects.reportSuspects
	r.Eviction = &evictionCheck{
		env: env, repairer: r, fetcher: objects, ownConfirmer: newConfirmer(r), peerConfirmer: newConfirmer(r),
		own: segmentCheck{slotCount: maxActiveOwnChecks}, peers: segmentCheck{slotCount: MaxActivePeerChecks},
	}
	return r
}

// SetPruneCondition makes the deletion of the objects below endNumber wait until mayPrune holds. It must precede StartRepairs.
func (r *Repairer) SetPruneCondition(mayPrune func(endNumber uint64) bool) {
	r.Reconciler.mayPrune = mayPrune
}

// RequestRestore takes the sealed segments that the sealer has not built.
func (r *Repairer) RequestRestore(numbers format.NumberRange) { r.Reconciler.AddSkipped(numbers) }

// ServeHotUnit answers a request with from_hot_tier. It passes done the content, or nil.
func (r *Repairer) ServeHotUnit(request *pb.SegmentReadRequest, done func([]byte)) {
	r.Units.serveUnit(request, done)
}

// HasLostRows reports whether this validator holds its object of a segment in which it has confirmed the loss of a bundle.
func (r *Repairer) HasLostRows(number uint64) bool {
	return r.Losses.zeroFilledSegments.Contains(number) && r.Reconciler.getHeld().Contains(number)
}

// AddSuspect takes a segment of which a read by peer has failed.
func (r *Repairer) AddSuspect(peer int, number uint64) {
	r.Reconciler.suspects.addSegment(peer, number)
}

// PublishReport takes the sealed segments that the sealer has yet to upload, and the unsealed entries without a shard.
func (r *Repairer) PublishReport(unstored format.NumberRange, missingEntries *pb.IndexRange) {
	r.Availability.publishReport(r.identity.id, r.GetUncountedSegments(), unstored, missingEntries)
}

// StartRepairs starts the background work that is due.
func (r *Repairer) StartRepairs() {
	r.identity.refreshID(r.Availability)
	r.Losses.loadMarkers()
	r.watchdog.checkAnswers(r.Reconciler.inspector.getReadDuration())
	r.Reconciler.ReconcileObjects()
	r.Units.backfillChildren()
}

func (r *Repairer) FillProgress(progress *pb.ArchiveProgress) {
	c := r.Reconciler
	progress.DamagedSegments, progress.UnverifiedSegments, progress.AdoptedSegments = c.damaged.EncodeRanges(), c.unchecked.EncodeRanges(), c.unverified.EncodeRanges()
	progress.NextScrubbedSegment, progress.FirstUnprunedSegment, progress.BucketLossCount = c.Scrub.nextNumber, c.firstUnprunedNumber, c.BucketLosses.Count
	progress.ColdScrubSlot = c.ColdScrub.getResumeSlot()
	progress.LostEvidence, progress.ListsAdoptedSegments = r.Losses.listLostEntries().EncodeRanges(), true
	for _, numbers := range r.Losses.zeroFilledSegments {
		for number := numbers.First; number < numbers.End; number++ {
			progress.ZeroFilledSegments = append(progress.ZeroFilledSegments, number)
		}
	}
}

func (r *Repairer) FillStatus(status *pb.ArchiveStatus) {
	status.LeastRedundancy, status.UnverifiedSegments = r.Availability.getLeastRedundancy(), r.Reconciler.getUnverified().CountNumbers()
	status.ObjectStoreId = r.identity.id
	if lost := r.Losses.listLostEntries(); !lost.IsEmpty() {
		status.LostEvidence, status.LostEntries = lost.GetBounds().Encode(), lost.LimitRanges(maxSetRanges).EncodeRanges()
	}
}

// GetBucketError has a writer for each kind of write, because a store may refuse only large objects, or only deletions.
func (r *Repairer) GetBucketError() error {
	return cmp.Or(r.Reconciler.writer.LastError, r.getReadError(), r.watchdog.err, r.identity.err)
}

// getReadError returns nil once every object that a read failed on has been read.
func (r *Repairer) getReadError() error {
	c := r.Reconciler
	if c.GetMissing().IsEmpty() && c.Probe.unreadable.IsEmpty() {
		c.inspector.readError = nil
	}
	return c.inspector.readError
}

// CanReadNewObjects ignores the read errors of single objects while the probe can read the newest.
func (r *Repairer) CanReadNewObjects() bool {
	return r.watchdog.err == nil && (r.getReadError() == nil || r.Reconciler.Probe.unreadable.IsEmpty())
}

func (r *Repairer) MayHaveUnreportedLoss() bool { return !r.Reconciler.Probe.superseded.IsEmpty() }

// GetDamagedSegments returns the stored segments that count as missing.
func (r *Repairer) GetDamagedSegments() format.NumberSet {
	return r.Reconciler.GetMissing().AddRanges(r.GetUnreadableSegments())
}

// GetUncountedSegments returns the stored segments whose object adds no redundancy.
func (r *Repairer) GetUncountedSegments() format.NumberSet {
	return r.GetDamagedSegments().AddRanges(r.Reconciler.unverified...)
}

// listReadableSegments returns the stored segments whose object adds redundancy.
func (r *Repairer) listReadableSegments() format.NumberSet {
	return r.Reconciler.getHeld().RemoveRange(r.GetUnreadableSegments())
}

// GetUnreadableSegments includes all stored segments while the store's ID is unknown, because it may be a peer's store.
func (r *Repairer) GetUnreadableSegments() format.NumberRange {
	if r.watchdog.err == nil && r.identity.id != "" {
		return r.Reconciler.Probe.unreadable
	}
	return r.Reconciler.Probe.unreadable.Join(r.Reconciler.getStoredSegments())
}

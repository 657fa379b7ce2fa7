package repair

import (
	"errors"
	"io/fs"
	"math"
	"time"

	"github.com/pilgrim-cloud/declog/internal/store/archive/environment"
	"github.com/pilgrim-cloud/declog/internal/store/archive/format"
	"github.com/pilgrim-cloud/declog/internal/store/objectstore"
	pb "github.com/pilgrim-cloud/declog/proto/declog/v1"
)

const (
	// maxActiveChecks leaves half of the workers of runloop.PoolArchive to other requests.
	maxActiveChecks = 8
	// Beyond maxSetRanges, a set also has the segments between its closest ranges, which costs a read of each.
	maxSetRanges = 4096
	// The delay between rebuilds of objects with lost evidence doubles from minRefillBackoff to maxRefillBackoff.
	minRefillBackoff = 10 * time.Second
	maxRefillBackoff = 10 * time.Minute
)

// reconciler is the loop that maintains this validator's objects. Each sealed segment that the sealer has passed is in
// the first of these states whose set contains it, and one operation at a time works on it:
//
//	State       Its object                   Counts as    Operation                        Next state
//	damaged     is absent, or failed a read  missing      read it, and else rebuild it     unverified or held
//	unchecked   may be absent                missing      read its trailer, or list it     any other
//	unverified  is inherited or unrecorded   unverified   prove it, and else rebuild it    held or damaged
//	held        is intact as far as known    redundancy   probe, scrub, suspects, listing  damaged or unchecked
//
// A failed operation leaves the state as it is, and the next pass repeats it.
//
// Invariants:
//
//  1. damaged and unchecked are disjoint, and GetMissing is their union.
//  2. To bound its memory, damaged or unchecked may absorb the intact segments between two of its ranges. That only understates the redundancy.
//  3. Objects are deleted for retention only if mayPrune allows it.
type reconciler struct {
	env       *environment.Environment
	inspector *inspector
	Restorer  *restorer
	verifier  *verifier
	// writer runs the deletions.
	writer *environment.BucketWriter
	// BucketLosses counts the calls of invalidateChecks.
	BucketLosses *durableCounter
	// getBuiltCount returns the number of segments that the sealer has finished or skipped.
	getBuiltCount func() uint64
	// mayPrune reports whether the objects below a segment number may be deleted now.
	mayPrune func(endNumber uint64) bool

	// damaged and unchecked are disjoint. unverified may overlap both. active holds the segments of the operations in progress.
	damaged, unchecked, unverified, active format.NumberSet

	tasks                 []*task
	rebuild, verification *task
	Probe                 probe
	Scrub                 scrub
	ColdScrub             coldScrub
	inventory             inventory
	suspects              suspectQueue
	matches               digestMatches
	firstUnprunedNumber   uint64
	refillBackoff         time.Duration
}

func newReconciler(restorer *restorer, verifier *verifier, progress *pb.ArchiveProgress, getBuiltCount func() uint64) *reconciler {
	env, built := restorer.env, format.NumberRange{First: progress.GetFirstUnprunedSegment(), End: progress.GetNextSegment()}
	r := &reconciler{
		env: env, inspector: verifier.inspector, Restorer: restorer, verifier: verifier, writer: &environment.BucketWriter{Env: env},
		BucketLosses: loadDurableCounter(env, lossCountKey, progress.GetBucketLossCount()), getBuiltCount: getBuiltCount,
		damaged:    format.DecodeSet(progress.GetDamagedSegments()).AddNumbers(progress.GetCorruptSegments()...),
		unverified: format.DecodeSet(progress.GetAdoptedSegments()), firstUnprunedNumber: built.First,
		suspects: suspectQueue{byReporter: make([]format.NumberSet, len(env.Log.ListPeers()))},
		matches:  digestMatches{expiresAt: map[uint64]time.Duration{}},
	}
	r.AddSkipped(format.DecodeSet(progress.GetUnverifiedSegments())...)
	// Release 0.3 counted the objects of a predecessor or an earlier key without a proof.
	if r.BucketLosses.Count > progress.GetBucketLossCount() || !progress.GetListsAdoptedSegments() && env.MayHaveAdoptedBucket() {
		r.AddSkipped(built)
	}
	r.Probe = probe{task: task{startOperation: r.probeBucket, slotCount: 1}, unreadable: built, SealedEnd: built.End}
	r.Scrub = scrub{task: task{startOperation: r.scrubNextSegment, slotCount: 1}, nextNumber: progress.GetNextScrubbedSegment()}
	r.rebuild = r.newSweep(0, func() format.NumberSet { return r.damaged }, r.rebuildSegment)
	r.verification = r.newSweep(MaxActiveVerifications, r.getUnverified, r.verifySegment)
	r.ColdScrub = newColdScrub(env, progress.GetColdScrubSlot())
	publisher := &digestPublisher{env: env, losses: restorer.losses}
	r.tasks = []*task{
		{startOperation: r.pruneDirectory, slotCount: 1},
		&r.Probe.task,
		r.newSweep(maxActiveChecks, func() format.NumberSet { return r.Probe.superseded }, r.recheckSegment),
		r.newSweep(maxActiveChecks, func() format.NumberSet { return r.unchecked }, r.checkSegment),
		r.rebuild,
		r.verification,
		r.newSweep(1, func() format.NumberSet { return restorer.losses.zeroFilledSegments.Subtract(r.GetMissing()) }, r.refillSegment),
		{startOperation: r.findColdEnd, slotCount: 1},
		&r.Scrub.task,
		r.newSweep(maxActiveColdReads, r.listDueColdSegments, r.scrubColdSegment),
		{startOperation: r.checkNextSuspect, slotCount: 1},
		{startOperation: r.listNextDirectory, slotCount: maxActiveListings},
		{startOperation: publisher.publishDigests, slotCount: 1},
	}
	return r
}

// ReconcileObjects starts the operations that are due.
func (r *reconciler) ReconcileObjects() {
	stored := r.getStoredSegments()
	pruned := format.NumberRange{End: stored.First}
	r.damaged, r.unverified = r.damaged.RemoveRange(pruned), r.unverified.RemoveRange(pruned).LimitRanges(maxSetRanges)
	r.unchecked = r.unchecked.RemoveRange(pruned).LimitRanges(2 * maxSetRanges).Subtract(r.damaged)
	r.Restorer.losses.discardSegments(pruned, format.NumberRange{})
	r.Restorer.clearObsoleteError(r.GetMissing())
	r.Probe.addSealed(stored, r.getHeld())
	r.rebuild.slotCount = r.Restorer.getMaxActiveCount()
	for _, t := range r.tasks {
		finish := func(pause time.Duration) {
			r.env.Scheduler.RunAfter(pause, func() {
				t.activeCount--
				r.ReconcileObjects()
			})
		}
		for t.activeCount < t.slotCount && r.env.Scheduler.GetElapsed() >= t.DueAt && t.startOperation(finish) {
			t.activeCount++
		}
	}
}

// segmentOperation passes done the time for which its slot stays occupied.
type segmentOperation func(number uint64, done func(pause time.Duration))

// newSweep returns a task that runs operation on the stored segments of listPending.
func (r *reconciler) newSweep(slotCount int, listPending func() format.NumberSet, operation segmentOperation) *task {
	var position cursor
	return &task{slotCount: slotCount, startOperation: func(done func(time.Duration)) bool {
		unstored := format.NumberRange{First: r.getStoredSegments().End, End: math.MaxUint64}
		number, isFound := position.selectNext(listPending().Subtract(r.active).RemoveRange(unstored))
		if isFound {
			r.runExclusively(number, operation, done)
		}
		return isFound
	}}
}

// runExclusively keeps number active during the pause too, which delays the retry of a failure.
func (r *reconciler) runExclusively(number uint64, operation segmentOperation, done func(time.Duration)) {
	r.active = r.active.AddNumbers(number)
	operation(number, func(pause time.Duration) {
		r.env.Scheduler.RunAfter(min(pause, environment.RetryDelay), func() { r.active = r.active.RemoveNumber(number) })
		done(pause)
	})
}

func getRetryPause(err error) time.Duration {
	if err != nil {
		return environment.RetryDelay
	}
	return environment.CheckPause
}

func (r *reconciler) getStoredSegments() format.NumberRange {
	catalog := r.env.GetCatalog()
	firstNumber, _ := catalog.GetFirstRetained()
	return format.NumberRange{First: firstNumber, End: min(r.getBuiltCount(), catalog.GetSealedCount())}
}

// GetMissing returns the segments that are damaged or unchecked.
func (r *reconciler) GetMissing() format.NumberSet { return r.damaged.AddRanges(r.unchecked...) }

func (r *reconciler) getUnverified() format.NumberSet { return r.unverified.Subtract(r.GetMissing()) }

// getPresent returns the segments that are unverified or held.
func (r *reconciler) getPresent() format.NumberSet {
	return format.NumberSet{}.AddRanges(r.getStoredSegments()).Subtract(r.GetMissing())
}

func (r *reconciler) getHeld() format.NumberSet { return r.getPresent().Subtract(r.unverified) }

// AddSkipped takes segments of which this validator has no record of an upload.
func (r *reconciler) AddSkipped(numbers ...format.NumberRange) {
	r.unverified = r.unverified.AddRanges(numbers...)
	r.markUnchecked(numbers...)
}

func (r *reconciler) markUnchecked(numbers ...format.NumberRange) {
	r.unchecked = r.unchecked.AddRanges(numbers...).Subtract(r.damaged)
}

func (r *reconciler) markDamaged(numbers ...format.NumberRange) {
	r.damaged = r.damaged.AddRanges(numbers...).LimitRanges(maxSetRanges)
	r.unchecked = r.unchecked.Subtract(r.damaged)
}

// invalidateChecks also voids the proofs of inherited objects, because a rollback can restore what a predecessor wrote.
func (r *reconciler) invalidateChecks() {
	r.AddSkipped(r.getStoredSegments())
	clear(r.matches.expiresAt)
	r.BucketLosses.raiseCount(r.BucketLosses.Count + 1)
}

// reportReadFailure takes the result of a read of a whole object.
func (r *reconciler) reportReadFailure(number uint64, err error) {
	switch {
	case errors.Is(err, fs.ErrNotExist):
		r.reportLoss(number, err)
	case needsRebuild(err):
		r.env.Logger.Error("an archived object is lost or corrupt and awaits repair", "segment", number, "error", err)
		fallthrough
	case errors.Is(err, objectstore.ErrUnreadable):
		r.markDamaged(format.MakeRangeOf(number))
	}
}

func (r *reconciler) checkSegment(number uint64, done func(time.Duration)) {
	if r.unverified.Contains(number) && number < r.verifier.inheritedEnd {
		r.adoptDirectory(number, done)
		return
	}
	lossCount := r.BucketLosses.Count
	var hasDigest bool
	r.inspector.inspectObject(number, func(segment *pb.Segment, layout format.Layout) error {
		hasDigest = r.env.HasDigest(segment)
		return r.env.CompareTrailer(segment, layout)
	}, func(segment *pb.Segment, err error) {
		if segment != nil && !r.verifier.isInherited(segment) && hasDigest {
			r.unverified = r.unverified.RemoveNumber(number)
		}
		if objectstore.IsLoss(err) {
			r.markDamaged(format.MakeRangeOf(number))
			err = nil
		} else if err == nil && lossCount == r.BucketLosses.Count {
			r.unchecked = r.unchecked.RemoveNumber(number)
		}
		done(getRetryPause(err))
	})
}

// adoptDirectory checks the inherited segments up to lastNumber in its directory with one listing. They stay unverified.
func (r *reconciler) adoptDirectory(lastNumber uint64, done func(time.Duration)) {
	directory := format.NumberSet{{First: lastNumber - lastNumber%format.SegmentsPerDirectory, End: lastNumber + 1}}
	numbers, lossCount := directory.Intersect(r.unchecked).Intersect(r.unverified), r.BucketLosses.Count
	claimed := numbers.Subtract(r.active)
	r.active = r.active.AddRanges(claimed...)
	r.inspector.listObjects(lastNumber, func(listed listing, err error) {
		if err == nil && lossCount == r.BucketLosses.Count {
			r.markDamaged(numbers.Intersect(r.unchecked).Subtract(listed.numbers)...)
			r.unchecked = r.unchecked.Subtract(numbers)
		}
		r.env.Scheduler.RunAfter(getRetryPause(err), func() { r.active = r.active.Subtract(claimed) })
		done(getRetryPause(err))
	})
}

// rebuildSegment keeps a corrupt object until its replacement is ready, because most of its rows are still of use.
func (r *reconciler) rebuildSegment(number uint64, done func(time.Duration)) {
	lossCount := r.BucketLosses.Count
	finish := func(isStored bool, err error) {
		if isStored {
			if r.damaged = r.damaged.RemoveNumber(number); err != nil || lossCount != r.BucketLosses.Count {
				r.markUnchecked(format.MakeRangeOf(number))
			}
		}
		done(getRetryPause(err))
	}
	r.inspector.checkObject(number, func(segment *pb.Segment, err error) {
		if err == nil && r.verifier.isInherited(segment) { // It may have been copied from the predecessor again.
			r.unverified = r.unverified.AddNumbers(number)
		}
		if segment == nil || !needsRebuild(err) {
			finish(err == nil, err)
			return
		}
		r.restoreObject(segment, func(err error) {
			// If the store only refuses the read, the object is replaced, and another rebuild would not help.
			isUnread := errors.Is(err, objectstore.ErrUnreadable) && !errors.Is(err, objectstore.ErrCorruptObject)
			if isUnread {
				r.suspects.addSegment(r.env.Self, number)
			}
			finish(err == nil || isUnread, err)
		})
	})
}

func (r *reconciler) restoreObject(segment *pb.Segment, done func(error)) {
	lossCount := r.BucketLosses.Count
	r.Restorer.RestoreObject(segment, func(err error) {
		if err == nil {
			r.markVerified(segment.GetNumber(), lossCount)
			r.Probe.addRebuilt(segment.GetNumber())
		}
		done(err)
	})
}

// markVerified takes the value of BucketLosses from before the object was read or written.
func (r *reconciler) markVerified(number, lossCount uint64) {
	if lossCount == r.BucketLosses.Count {
		r.unverified = r.unverified.RemoveNumber(number)
	}
}

// verifySegment reads at the rate of the scrub, or by default at confirmationRate while it needs no peer.
func (r *reconciler) verifySegment(number uint64, done func(time.Duration)) {
	lossCount, proofCount := r.BucketLosses.Count, r.verifier.proofCount
	r.verifier.proveObject(number, func(segment *pb.Segment, err error) {
		r.paceTask(r.verification, segment, func(size uint64) time.Duration {
			period := GetScrubPeriod(r.env.Options, size, r.getStoredSegments().CountNumbers())
			if r.env.ScrubRate == 0 && err == nil && proofCount == r.verifier.proofCount {
				return min(period, environment.GetTransferTime(size, confirmationRate))
			}
			return period
		})
		finish := func(err error) { done(getRetryPause(err)) }
		switch {
		case err == nil:
			r.markVerified(number, lossCount)
		case segment != nil && errors.Is(err, fs.ErrNotExist): // A listing proves no object, so this implies no other loss.
			r.markDamaged(format.MakeRangeOf(number))
		case errors.Is(err, errForgedObject):
			r.env.Logger.Error("an adopted object is wrong and is replaced", "segment", number, "error", err)
			r.restoreObject(segment, finish)
			return
		case errors.Is(err, errUnprovable):
			r.restoreObject(segment, finish)
			return
		case segment != nil:
			r.reportReadFailure(number, err)
		}
		finish(err)
	})
}

// refillSegment rebuilds an object that has zeros for lost evidence, in case enough shards have returned.
func (r *reconciler) refillSegment(number uint64, done func(time.Duration)) {
	losses := r.Restorer.losses
	confirmationCount := losses.confirmationCount
	r.inspector.findSegment(number, func(segment *pb.Segment, _ format.Layout, err error) {
		finish := func(err error) {
			r.refillBackoff = min(max(2*r.refillBackoff, minRefillBackoff), maxRefillBackoff)
			if err == nil && losses.confirmationCount == confirmationCount {
				losses.discardSegments(format.MakeRangeOf(number), format.NumberRange{First: segment.GetFirstIndex(), End: segment.GetEndIndex()})
				r.refillBackoff = 0
			}
			done(r.refillBackoff)
		}
		if err != nil {
			finish(err)
		} else {
			r.restoreObject(segment, finish)
		}
	})
}

// pruneDirectory deletes the objects that retention has dropped from the first directory that may have some.
func (r *reconciler) pruneDirectory(done func(time.Duration)) bool {
	firstNumber, endNumber := r.firstUnprunedNumber, r.getStoredSegments().First
	if firstNumber >= endNumber || !r.mayPrune(endNumber) {
		return false
	}
	r.writer.RunWrite(func() error {
		keys, err := r.env.Bucket.List(format.FormatDirectoryKey(r.env.Log.ID, firstNumber))
		if firstNumber/format.SegmentsPerDirectory < endNumber/format.SegmentsPerDirectory {
			r.env.DeleteDigests(firstNumber)
		}
		endKey := format.FormatSegmentPrefix(r.env.Log.ID, endNumber)
		for _, key := range keys {
			if err == nil && key < endKey {
				err = r.env.Bucket.Delete(key)
			}
		}
		return err
	}, func(err error) {
		if err != nil {
			done(environment.MaxProbeInterval)
			return
		}
		r.firstUnprunedNumber = min(endNumber, (firstNumber/format.SegmentsPerDirectory+1)*format.SegmentsPerDirectory)
		done(environment.CheckPause)
	})
	return true
}

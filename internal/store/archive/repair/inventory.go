package repair

import (
	"errors"
	"time"

	"github.com/pilgrim-cloud/declog/internal/runloop"
	"github.com/pilgrim-cloud/declog/internal/store/archive/environment"
	"github.com/pilgrim-cloud/declog/internal/store/archive/format"
	pb "github.com/pilgrim-cloud/declog/proto/declog/v1"
)

const (
	// The first inventory of a run waits for the work that a start causes.
	firstInventoryDelay = 10 * time.Second
	inventoryInterval   = 30 * 24 * time.Hour
	maxActiveListings   = 2
)

var errUnlisted = errors.New("the listing of its directory lacks it")

// inventory finds the absent objects of held segments, with one listing for each format.SegmentsPerDirectory. It runs
// after a start, after the loss of an object, and once per inventoryInterval. If objects become cold, it also finds
// replaced ones, and lists the others once per pass of the scrub, so that it knows a version before the reads get rare.
//
// Invariant: a listing can only make an object count less.
type inventory struct {
	// pending and active hold the numbers of directories.
	pending, active  format.NumberSet
	position         cursor
	dueAt, warmDueAt time.Duration
	// isSampling is set while the objects around a lost one are read.
	isSampling bool
}

func (i *inventory) addSegments(segments format.NumberSet) {
	var directories []format.NumberRange
	for _, numbers := range segments {
		directories = append(directories, format.NumberRange{
			First: numbers.First / format.SegmentsPerDirectory, End: (numbers.End-1)/format.SegmentsPerDirectory + 1,
		})
	}
	i.pending = i.pending.AddRanges(directories...)
}

func (r *reconciler) listNextDirectory(done func(time.Duration)) bool {
	i, now := &r.inventory, r.env.Scheduler.GetElapsed()
	switch {
	case i.dueAt == 0:
		i.dueAt, i.warmDueAt = now+firstInventoryDelay, now+r.env.ScrubInterval
	case now >= i.dueAt:
		i.addSegments(r.getHeld())
		i.dueAt = now + inventoryInterval
	case now >= i.warmDueAt && r.env.ColdAge > 0:
		i.addSegments(r.getHeld().Intersect(format.NumberSet{r.getWarmSegments()}))
		i.warmDueAt = now + r.env.ScrubInterval
	}
	directory, isFound := i.position.selectNext(i.pending.Subtract(i.active))
	if !isFound {
		return false
	}
	i.pending, i.active = i.pending.RemoveNumber(directory), i.active.AddNumbers(directory)
	r.env.OutdatedDigests.AddDirectory(directory)
	r.listDirectory(directory, func(err error) {
		if i.active = i.active.RemoveNumber(directory); err != nil {
			i.pending = i.pending.AddNumbers(directory)
			done(environment.MaxProbeInterval)
		} else {
			done(environment.CheckPause)
		}
	})
	return true
}

func (r *reconciler) listDirectory(directory uint64, done func(error)) {
	numbers := format.MakeDirectoryRange(directory)
	expected := r.getPresent().Intersect(format.NumberSet{numbers})
	r.inspector.listObjects(numbers.First, func(listed listing, err error) {
		if absent := expected.Intersect(r.getPresent()).Subtract(listed.numbers); err == nil && !absent.IsEmpty() {
			r.reportLoss(absent.GetBounds().End-1, errUnlisted)
			r.markUnchecked(absent...)
		}
		if err != nil || r.env.ColdAge == 0 {
			done(err)
		} else {
			r.compareVersions(directory, listed, func() { done(nil) })
		}
	})
}

// compareVersions makes each object whose size or version has changed unverified, so that it is read in full.
func (r *reconciler) compareVersions(directory uint64, listed listing, done func()) {
	var changed format.NumberSet
	var recordVersions func()
	r.env.Scheduler.RunJob(runloop.PoolDisk, func() {
		changed, recordVersions = r.env.CompareVersions(directory, listed.versions)
	}, func() {
		if changed = changed.Intersect(r.getHeld()); !changed.IsEmpty() {
			r.env.Logger.Warn("archived objects have another size or version, and are verified again",
				"directory", format.FormatDirectoryKey(r.env.Log.ID, changed[0].First),
				"first_segment", changed[0].First, "count", changed.CountNumbers())
			r.unverified = r.unverified.AddRanges(changed...)
		}
		if recordVersions == nil {
			done()
		} else {
			r.env.Scheduler.RunJob(runloop.PoolDisk, recordVersions, done)
		}
	})
}

// reportLoss takes a segment whose object has disappeared. The others keep counting if a sample of them is intact,
// and the inventory then finds any further loss.
func (r *reconciler) reportLoss(number uint64, cause error) {
	isNew, isNewest := r.getPresent().Contains(number), number+1 == r.getStoredSegments().End
	// A rollback may have lost only this upload, and have restored objects of a predecessor.
	mayBeRollback := isNewest || r.Probe.lastRebuilt.Contains(number) || r.Probe.superseded.Contains(number)
	if r.markDamaged(format.MakeRangeOf(number)); !isNew {
		return
	}
	r.env.Logger.Error("an archived object is lost and awaits repair", "segment", number, "error", cause)
	r.inventory.addSegments(r.getHeld())
	sample := r.selectSample(number)
	if r.inventory.isSampling || len(sample) == 0 || mayBeRollback && r.verifier.hasInherited() {
		r.reportBucketLoss(number, cause)
		return
	}
	r.inventory.isSampling = true
	remainingCount, lossCount := len(sample), r.BucketLosses.Count
	for _, other := range sample {
		r.inspector.checkTrailer(other, func(_ *pb.Segment, err error) {
			if err != nil && r.env.IsRetained(other) && lossCount == r.BucketLosses.Count {
				r.reportBucketLoss(other, err)
			}
			remainingCount--
			r.inventory.isSampling = remainingCount > 0
		})
	}
}

func (r *reconciler) reportBucketLoss(number uint64, cause error) {
	r.env.Logger.Error("the object store has lost data; checking all objects", "segment", number, "error", cause)
	r.invalidateChecks()
}

// selectSample returns the present segments that a loss of the store, of a directory or of the latest uploads would
// affect together with lostNumber: the oldest, the newest, the last rebuilt one and the two closest.
func (r *reconciler) selectSample(lostNumber uint64) (sample []uint64) {
	present := r.getPresent()
	below := present.Intersect(format.NumberSet{{End: lostNumber}})
	var selected format.NumberSet
	for _, numbers := range []format.NumberSet{below, present.Subtract(below)} {
		if bounds := numbers.GetBounds(); !bounds.IsEmpty() {
			selected = selected.AddNumbers(bounds.First, bounds.End-1)
		}
	}
	for _, numbers := range selected.AddRanges(r.Probe.lastRebuilt).Intersect(present) {
		for number := numbers.First; number < numbers.End; number++ {
			sample = append(sample, number)
		}
	}
	return sample
}

package repair

import (
	"errors"
	"time"

	"github.com/pilgrim-cloud/declog/internal/store/archive/environment"
	"github.com/pilgrim-cloud/declog/internal/store/archive/format"
	"github.com/pilgrim-cloud/declog/internal/store/objectstore"
	pb "github.com/pilgrim-cloud/declog/proto/declog/v1"
)

// probe detects the loss, rollback or outage of the whole object store with a few reads.
//
// A rollback that loses any upload also loses the last one before it. That object is read afterwards: by the next probe
// if it is still the last, and otherwise once the next upload has superseded it.
type probe struct {
	task
	// superseded holds the segments that await that read.
	superseded format.NumberSet
	// The sealer's last upload precedes SealedEnd. lastRebuilt is empty before the first rebuild.
	SealedEnd   uint64
	lastRebuilt format.NumberRange
	// unreadable holds all stored segments before the first probe, and while the newest object is unreadable.
	unreadable format.NumberRange
	// hadNoObject means that all objects counted as missing at the previous probe, as after a long outage.
	hadNoObject bool
}

func (p *probe) addSealed(stored format.NumberRange, held format.NumberSet) {
	if stored.End > p.SealedEnd {
		p.superseded = p.superseded.AddRanges(format.NumberRange{First: max(p.SealedEnd, 1) - 1, End: stored.End - 1})
	}
	p.superseded, p.SealedEnd = p.superseded.Intersect(held), stored.End
}

func (p *probe) addRebuilt(number uint64) {
	p.superseded, p.lastRebuilt = p.superseded.AddRanges(p.lastRebuilt), format.MakeRangeOf(number)
}

func (r *reconciler) recheckSegment(number uint64, done func(time.Duration)) {
	r.inspector.checkTrailer(number, func(_ *pb.Segment, err error) {
		if objectstore.IsLoss(err) {
			r.reportLoss(number, err)
		} else if err != nil {
			r.markUnchecked(format.MakeRangeOf(number))
		}
		r.Probe.superseded = r.Probe.superseded.RemoveNumber(number)
		done(getRetryPause(err))
	})
}

// probeBucket reads the trailers of the oldest, the newest and the last rebuilt object that are not known to be missing.
func (r *reconciler) probeBucket(done func(time.Duration)) bool {
	stored, present := r.getStoredSegments(), r.getPresent()
	if present.IsEmpty() {
		r.Probe.unreadable, r.Probe.hadNoObject = format.NumberRange{}, true
		return false
	}
	r.Probe.DueAt = r.env.Scheduler.GetElapsed() + min(environment.MaxProbeInterval-2*readRetryTimeout, r.env.ScrubInterval)
	bounds := present.GetBounds()
	r.probeSegment(bounds.First, func(isOldestUnreadable bool) {
		r.probeSegment(bounds.End-1, func(isNewestUnreadable bool) {
			endsOutage := !isNewestUnreadable && (r.Probe.hadNoObject || !r.Probe.unreadable.IsEmpty())
			if writer := r.Restorer.writer; endsOutage && errors.Is(writer.LastError, objectstore.ErrUnreadable) {
				writer.LastError = nil // The outage that failed the upload's read has ended.
			}
			r.Probe.unreadable, r.Probe.hadNoObject = format.NumberRange{}, false
			switch rebuilt := r.Probe.lastRebuilt; {
			case isNewestUnreadable:
				r.Probe.unreadable = stored
				done(0)
			case isOldestUnreadable:
				r.markUnchecked(format.MakeRangeOf(bounds.First))
				r.probeSegment(bounds.First+1, func(isUnreadable bool) {
					if isUnreadable { // No validator may evict its copy of another unreadable segment.
						r.markUnchecked(bounds)
					}
					done(0)
				})
			case !rebuilt.IsEmpty():
				r.probeSegment(rebuilt.First, func(bool) { done(0) })
			default:
				done(0)
			}
		})
	})
	return true
}

// probeSegment skips a missing segment. If the record of number is unavailable, it probes the catalog's root that lists
// it instead, because the same fault may affect all object stores.
func (r *reconciler) probeSegment(number uint64, done func(isUnreadable bool)) {
	if !r.getPresent().Contains(number) {
		done(false)
		return
	}
	r.inspector.checkTrailer(number, func(segment *pb.Segment, err error) {
		for _, root := range r.env.GetCatalog() {
			if segment == nil && (format.NumberRange{First: root.GetSubtreeFirstNumber(), End: root.GetNumber()}).Contains(number) {
				r.probeSegment(root.GetNumber(), done)
				return
			}
		}
		if objectstore.IsLoss(err) {
			r.reportLoss(number, err)
		}
		done(errors.Is(err, objectstore.ErrUnreadable))
	})
}

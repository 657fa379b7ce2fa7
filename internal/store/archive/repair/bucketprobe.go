package repair

import (
	"errors"

	"github.com/pilgrim-cloud/declog/internal/store/archive/environment"
	"github.com/pilgrim-cloud/declog/internal/store/archive/format"
	"github.com/pilgrim-cloud/declog/internal/store/objectstore"
	pb "github.com/pilgrim-cloud/declog/proto/declog/v1"
)

// probeBucket checks the first object that is not known to be missing, and those from the last probed one on, because a later
// upload hides a rollback. Without one of them, any other may be lost too.
func (r *reconciler) probeBucket(stored format.NumberRange) {
	r.ProbeAt = r.env.Scheduler.GetElapsed() + min(environment.MaxProbeInterval-2*readRetryTimeout, r.env.ScrubInterval)
	r.isSweepDescending = true // Reads may have recovered since it last failed.
	probed, missing := stored, r.GetUnverified()
	if missing.Contains(probed.First) {
		probed.First = missing.FindRange(probed.First).End
	}
	if missing.Contains(probed.End - 1) {
		probed.End = missing.FindRange(probed.End - 1).First
	}
	if probed.IsEmpty() {
		r.unreadable = format.NumberRange{}
		r.resumeAfter(0)
		return
	}
	r.inspectObjectOrRoot(probed.First, r.checkTrailer, func(firstErr error) {
		r.probeSegments(format.NumberRange{First: min(max(r.ProbedNumber, probed.First+1), probed.End-1), End: probed.End}, func(lastErr error) {
			if lastErr == nil || objectstore.IsLoss(lastErr) {
				r.ProbedNumber = probed.End - 1
			}
			isPartlyUnreadable := lastErr == nil && errors.Is(firstErr, objectstore.ErrUnreadable)
			if isPartlyUnreadable {
				r.deferSegment(probed.First)
				firstErr = nil
			}
			err := errors.Join(firstErr, lastErr)
			if r.unreadable = (format.NumberRange{}); errors.Is(err, objectstore.ErrUnreadable) {
				r.unreadable = stored
			}
			if objectstore.IsLoss(err) {
				r.reportLoss(stored, err)
			}
			// A probe that outlasts its interval must leave the other work a turn.
			r.ProbeAt = max(r.ProbeAt, r.env.Scheduler.GetElapsed()+environment.RetryDelay)
			if isPartlyUnreadable && probed.First+1 < probed.End {
				r.probeLaterSegments(format.NumberRange{First: probed.First + 1, End: probed.End})
			} else {
				r.resumeAfter(0)
			}
		})
	})
}

// inspectObjectOrRoot is inspectObject. If the record of number is unavailable, it inspects the object of the catalog's root
// that lists it instead, because the same fault may affect all object stores.
func (r *reconciler) inspectObjectOrRoot(number uint64, inspect func(*pb.Segment, format.Layout) error, done func(error)) {
	r.inspectObject(number, inspect, func(segment *pb.Segment, err error) {
		for _, root := range r.env.GetCatalog() {
			rootNumber := root.GetNumber()
			isListed := format.NumberRange{First: root.GetSubtreeFirstNumber(), End: rootNumber}.Contains(number)
			if segment == nil && isListed && rootNumber < r.getBuiltCount() && !r.GetUnverified().Contains(rootNumber) {
				r.inspectObjectOrRoot(rootNumber, inspect, done)
				return
			}
		}
		done(err)
	})
}

// probeLaterSegments takes the segments after an unreadable object. If the first of them fails too,
// all count as missing until a sweep has read them, so that no validator evicts its copy of another unreadable one.
func (r *reconciler) probeLaterSegments(numbers format.NumberRange) {
	r.inspectObject(numbers.First, r.checkTrailer, func(_ *pb.Segment, err error) {
		if err != nil {
			r.AddUnverified(numbers)
		}
		r.resumeAfter(0)
	})
}

// verifyLastSegment shortens unverified from its end, because eviction waits for the segments in the hot windows.
func (r *reconciler) verifyLastSegment() {
	number := r.unverified[len(r.unverified)-1].End - 1
	r.inspectObject(number, r.checkTrailer, func(_ *pb.Segment, err error) {
		if r.isSweepDescending = err == nil; err == nil {
			r.unverified, r.swept = r.unverified.RemoveNumber(number), r.swept.AddNumbers(number)
		}
		r.resumeAfter(environment.CheckPause)
	})
}

func (r *reconciler) reportLoss(stored format.NumberRange, cause error) {
	r.env.Logger.Error("the object store has lost data; checking all objects", "error", cause)
	r.AddUnverified(stored)
	r.onLoss()
}

func (r *reconciler) mayHaveUnreportedLoss() bool {
	return !r.swept.IsEmpty()
}

// probeSweptSegment checks the next object of a finished sweep again, because probeBucket skips those of GetUnverified.
// It leaves those of deferred to the next sweep.
func (r *reconciler) probeSweptSegment(stored format.NumberRange) {
	number := r.swept[0].First
	if r.deferred.Contains(number) {
		r.swept = r.swept.RemoveRange(r.deferred.FindRange(number))
		r.resumeAfter(0)
		return
	}
	r.inspectObject(number, r.checkTrailer, func(_ *pb.Segment, err error) {
		switch r.swept = r.swept.RemoveNumber(number); {
		case err == nil || !r.env.IsRetained(number):
		case objectstore.IsLoss(err):
			r.swept = nil
			r.reportLoss(stored, err)
		default:
			r.deferSegment(number)
		}
		r.resumeAfter(0)
	})
}

// probeSegments checks about maxProbedSegments evenly spaced objects of numbers, with the first and the last, until one fails.
func (r *reconciler) probeSegments(numbers format.NumberRange, done func(error)) {
	lastNumber, stride := numbers.End-1, (numbers.End-numbers.First-1)/maxProbedSegments+1
	var probeSegment func(number uint64)
	probeSegment = func(number uint64) {
		if missing := r.GetUnverified().FindRange(number); !missing.IsEmpty() {
			number = min(missing.End, lastNumber)
		}
		r.inspectObject(number, r.checkTrailer, func(_ *pb.Segment, err error) {
			switch {
			case number < lastNumber && err == nil:
				probeSegment(min(number+stride, lastNumber))
			case number < lastNumber && errors.Is(err, objectstore.ErrUnreadable): // The last object shows whether the whole store fails.
				r.AddUnverified(format.NumberRange{First: number, End: lastNumber})
				probeSegment(lastNumber)
			default:
				done(err)
			}
		})
	}
	probeSegment(numbers.First)
}

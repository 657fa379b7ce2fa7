package archive

import (
	"errors"

	pb "github.com/pilgrim-cloud/declog/proto/declog/v1"
)

// probeBucket checks the first object that is not known to be missing, and those from the last probed one on, because a later
// upload hides a rollback. Without one of them, any other may be lost too.
func (r *reconciler) probeBucket(stored numberRange) {
	r.probeAt = r.env.Scheduler.GetElapsed() + min(maxProbeInterval-2*readRetryTimeout, r.env.ScrubInterval)
	r.isSweepDescending = true // Reads may have recovered since it last failed.
	probed, missing := stored, r.getUnverified()
	if missing.contains(probed.first) {
		probed.first = missing.findRange(probed.first).end
	}
	if missing.contains(probed.end - 1) {
		probed.end = missing.findRange(probed.end - 1).first
	}
	if probed.isEmpty() {
		r.unreadable = numberRange{}
		r.resumeAfter(0)
		return
	}
	r.inspectObjectOrRoot(probed.first, r.checkTrailer, func(firstErr error) {
		r.probeSegments(numberRange{min(max(r.probedNumber, probed.first+1), probed.end-1), probed.end}, func(lastErr error) {
			if lastErr == nil || isLoss(lastErr) {
				r.probedNumber = probed.end - 1
			}
			isPartlyUnreadable := lastErr == nil && errors.Is(firstErr, errUnreadable)
			if isPartlyUnreadable {
				r.deferSegment(probed.first)
				firstErr = nil
			}
			err := errors.Join(firstErr, lastErr)
			if r.unreadable = (numberRange{}); errors.Is(err, errUnreadable) {
				r.unreadable = stored
			}
			if isLoss(err) {
				r.reportLoss(stored, err)
			}
			// A probe that outlasts its interval must leave the other work a turn.
			r.probeAt = max(r.probeAt, r.env.Scheduler.GetElapsed()+retryDelay)
			if isPartlyUnreadable && probed.first+1 < probed.end {
				r.probeLaterSegments(numberRange{probed.first + 1, probed.end})
			} else {
				r.resumeAfter(0)
			}
		})
	})
}

// inspectObjectOrRoot is inspectObject. If the record of number is unavailable, it inspects the object of the catalog's root
// that lists it instead, because the same fault may affect all object stores.
func (r *reconciler) inspectObjectOrRoot(number uint64, inspect func(*pb.Segment, layout) error, done func(error)) {
	r.inspectObject(number, inspect, func(segment *pb.Segment, err error) {
		for _, root := range r.env.getCatalog() {
			rootNumber := root.GetNumber()
			isListed := numberRange{root.GetSubtreeFirstNumber(), rootNumber}.contains(number)
			if segment == nil && isListed && rootNumber < r.getBuiltCount() && !r.getUnverified().contains(rootNumber) {
				r.inspectObjectOrRoot(rootNumber, inspect, done)
				return
			}
		}
		done(err)
	})
}

// probeLaterSegments takes the segments after an unreadable object. If the first of them fails too,
// all count as missing until a sweep has read them, so that no validator evicts its copy of another unreadable one.
func (r *reconciler) probeLaterSegments(numbers numberRange) {
	r.inspectObject(numbers.first, r.checkTrailer, func(_ *pb.Segment, err error) {
		if err != nil {
			r.addUnverified(numbers)
		}
		r.resumeAfter(0)
	})
}

// verifyLastSegment shortens unverified from its end, because eviction waits for the segments in the hot windows.
func (r *reconciler) verifyLastSegment() {
	number := r.unverified[len(r.unverified)-1].end - 1
	r.inspectObject(number, r.checkTrailer, func(_ *pb.Segment, err error) {
		if r.isSweepDescending = err == nil; err == nil {
			r.unverified, r.swept = r.unverified.removeNumber(number), r.swept.addNumbers(number)
		}
		r.resumeAfter(checkPause)
	})
}

func (r *reconciler) reportLoss(stored numberRange, cause error) {
	r.env.Logger.Error("the object store has lost data; checking all objects", "error", cause)
	r.addUnverified(stored)
	r.onLoss()
}

func (r *reconciler) mayHaveUnreportedLoss() bool {
	return !r.swept.isEmpty()
}

// probeSweptSegment checks the next object of a finished sweep again, because probeBucket skips those of getUnverified.
// It leaves those of deferred to the next sweep.
func (r *reconciler) probeSweptSegment(stored numberRange) {
	number := r.swept[0].first
	if r.deferred.contains(number) {
		r.swept = r.swept.removeRange(r.deferred.findRange(number))
		r.resumeAfter(0)
		return
	}
	r.inspectObject(number, r.checkTrailer, func(_ *pb.Segment, err error) {
		switch r.swept = r.swept.removeNumber(number); {
		case err == nil || !r.env.isRetained(number):
		case isLoss(err):
			r.swept = nil
			r.reportLoss(stored, err)
		default:
			r.deferSegment(number)
		}
		r.resumeAfter(0)
	})
}

// probeSegments checks about maxProbedSegments evenly spaced objects of numbers, with the first and the last, until one fails.
func (r *reconciler) probeSegments(numbers numberRange, done func(error)) {
	lastNumber, stride := numbers.end-1, (numbers.end-numbers.first-1)/maxProbedSegments+1
	var probeSegment func(number uint64)
	probeSegment = func(number uint64) {
		if missing := r.getUnverified().findRange(number); !missing.isEmpty() {
			number = min(missing.end, lastNumber)
		}
		r.inspectObject(number, r.checkTrailer, func(_ *pb.Segment, err error) {
			switch {
			case number < lastNumber && err == nil:
				probeSegment(min(number+stride, lastNumber))
			case number < lastNumber && errors.Is(err, errUnreadable): // The last object shows whether the whole store fails.
				r.addUnverified(numberRange{number, lastNumber})
				probeSegment(lastNumber)
			default:
				done(err)
			}
		})
	}
	probeSegment(numbers.first)
}

package archive

import (
	"bytes"
	"errors"
	"fmt"
	"io/fs"
	"slices"
	"syscall"
	"time"

	"github.com/pilgrim-cloud/declog/internal/server/runloop"
	pb "github.com/pilgrim-cloud/declog/proto/declog/v1"
)

const (
	// maxProbeInterval bounds the time until the loss of the whole object store is noticed.
	maxProbeInterval = 10 * time.Second
	// maxProbedSegments new objects are checked by one probe.
	maxProbedSegments = 16
	// checkPause paces the checks that find an object intact.
	checkPause = 5 * time.Millisecond
	// A read that fails is repeated after delays that double from minReadBackoff, until readRetryTimeout after the first attempt.
	minReadBackoff   = 10 * time.Millisecond
	readRetryTimeout = 700 * time.Millisecond
	// maxScrubAttempts keeps one object from holding up the scrub of the others.
	maxScrubAttempts = 60
	// The scrub pauses while maxCorruptCount objects await their rebuild.
	maxCorruptCount = 4096
	// Beyond maxDeferredRanges, a sweep also repeats the intact objects between the closest ones.
	maxDeferredRanges = 4096
	// Unless a rate is configured, the scrub reads at minScrubRate, in bytes per second, or as fast as a pass of maxScrubPassTime needs.
	minScrubRate     = 8 << 20
	maxScrubPassTime = 30 * 24 * time.Hour
	// maxScrubLag is how far the scrub catches up with its schedule, so that the latency of its reads does not lower its rate.
	maxScrubLag = time.Second
	// The delay between rebuilds of objects with lost evidence doubles from minRefillBackoff to maxRefillBackoff.
	minRefillBackoff = 10 * time.Second
	maxRefillBackoff = 10 * time.Minute
)

// reconciler maintains this validator's objects of sealed segments, one operation at a time: it deletes those that
// retention has dropped, rebuilds those that are missing, and scrubs the others.
type reconciler struct {
	env      *environment
	readers  *readerFactory
	writer   *bucketWriter
	restorer *restorer
	// getBuiltCount returns the number of segments that the sealer has finished or skipped.
	getBuiltCount func() uint64
	// mayPrune reports whether the objects below a segment number may be deleted now.
	mayPrune func(endNumber uint64) bool
	// onLoss is called when the object store has lost an object, and so may have lost others.
	onLoss func()
	// onScrub is called for each segment that the scrub has passed.
	onScrub func(number uint64)

	isBusy bool
	// unverified is the rest of the current sweep for missing objects. deferred holds those that the sweep failed on,
	// so that one segment that cannot be restored does not hold up the others.
	unverified, deferred numberSet
	retryAt              time.Duration
	// isSweepDescending is set from each probe until verifyLastSegment fails.
	isSweepDescending bool
	// swept contains the objects that a sweep has verified or rebuilt, and that await probeSweptSegment.
	swept numberSet
	// corrupt holds the objects that the scrub has found corrupt, in the order of their next check at recheckAt.
	// Only a rebuild or a read of the whole object removes one.
	corrupt           []uint64
	recheckAt         time.Duration
	scrubFailureCount int
	// unreadable holds all stored objects before the first probe, and while the latest one failed with an error that
	// does not mean a loss.
	unreadable numberRange
	// readError is the latest such error of any read.
	readError error

	scrubNumber         uint64
	scrubAt, nextPassAt time.Duration
	probeAt             time.Duration
	firstUnprunedNumber uint64
	pruneAt             time.Duration

	refillAt, refillBackoff time.Duration

	// probedNumber is the last segment of the earlier probes.
	probedNumber uint64
	// readStartedAt applies while isReading is set.
	readStartedAt time.Duration
	isReading     bool
}

func newReconciler(restorer *restorer, progress *pb.ArchiveProgress, getBuiltCount func() uint64, onLoss func()) *reconciler {
	return &reconciler{
		env: restorer.env, readers: restorer.repairReaders, writer: &bucketWriter{env: restorer.env}, restorer: restorer, onLoss: onLoss,
		getBuiltCount: getBuiltCount, unverified: decodeSet(progress.GetUnverifiedSegments()),
		scrubNumber: progress.GetNextScrubbedSegment(), firstUnprunedNumber: progress.GetFirstUnprunedSegment(),
		corrupt: slices.Clone(progress.GetCorruptSegments()), unreadable: numberRange{progress.GetFirstUnprunedSegment(), progress.GetNextSegment()},
		probedNumber: max(progress.GetNextSegment(), 1) - 1,
	}
}

func (r *reconciler) addUnverified(added numberRange) { r.unverified = r.unverified.addRanges(added) }

// getUnswept returns the segments that await a sweep.
func (r *reconciler) getUnswept() numberSet { return r.unverified.addRanges(r.deferred...) }

// getUnverified returns the segments whose object is corrupt or awaits a sweep.
func (r *reconciler) getUnverified() numberSet { return r.getUnswept().addNumbers(r.corrupt...) }

// getReadError returns nil once every object that a read failed on has been read.
func (r *reconciler) getReadError() error {
	if r.getUnverified().isEmpty() && r.unreadable.isEmpty() {
		r.readError = nil
	}
	return r.readError
}

func (r *reconciler) getStoredSegments() numberRange {
	catalog := r.env.getCatalog()
	firstNumber, _ := catalog.getFirstRetained()
	return numberRange{firstNumber, min(r.getBuiltCount(), catalog.getSealedCount())}
}

func (r *reconciler) reconcileObjects() {
	if r.isBusy {
		return
	}
	stored := r.getStoredSegments()
	firstNumber, now := stored.first, r.env.Scheduler.GetElapsed()
	r.unverified = r.unverified.removeRange(numberRange{0, firstNumber})
	r.corrupt = slices.DeleteFunc(r.corrupt, func(number uint64) bool { return number < firstNumber })
	r.restorer.losses.discardSegments(numberRange{0, firstNumber})
	r.restorer.clearObsoleteError(r.getUnverified())
	r.isBusy = true
	switch {
	case r.firstUnprunedNumber < firstNumber && now >= r.pruneAt && r.mayPrune(firstNumber):
		r.pruneDirectory(firstNumber)
	case !stored.isEmpty() && now >= r.probeAt:
		r.probeBucket(stored)
	case r.isSweepDescending && !r.unverified.isEmpty():
		r.verifyLastSegment()
	case !r.unverified.isEmpty():
		r.sweepSegment(r.unverified[0].first)
	case !r.swept.isEmpty():
		r.probeSweptSegment(stored)
	case !r.deferred.isEmpty() && now >= r.retryAt:
		r.unverified, r.deferred = r.deferred, nil
		r.resumeAfter(0)
	case len(r.corrupt) > 0 && now >= r.recheckAt:
		r.recheckSegment(stored)
	case len(r.restorer.losses.zeroFilledSegments) > 0 && now >= r.refillAt:
		r.refillSegment(stored)
	case !stored.isEmpty() && now >= r.scrubAt && len(r.corrupt) < maxCorruptCount:
		r.scrubSegment(stored)
	default:
		r.isBusy = false
	}
}

func (r *reconciler) resumeAfter(delay time.Duration) {
	r.env.Scheduler.RunAfter(delay, func() {
		r.isBusy = false
		r.reconcileObjects()
	})
}

// inspectObject runs inspect, in a job, on the record of a segment, and passes the record and any error to done.
func (r *reconciler) inspectObject(number uint64, inspect func(*pb.Segment, layout) error, done func(*pb.Segment, error)) {
	runRead(r.readers, func(reader *Reader) (*pb.Segment, error) { return reader.findSegmentByNumber(number) }, func(segment *pb.Segment, err error) {
		var layout layout
		if err == nil {
			layout, err = r.env.getLayout(segment)
		}
		if err != nil {
			done(nil, err)
			return
		}
		r.readStartedAt, r.isReading = r.env.Scheduler.GetElapsed(), true
		r.env.retryRead(func() error { return inspect(segment, layout) }, func(err error) {
			if r.isReading = false; err != nil && !isLoss(err) {
				if err = fmt.Errorf("%w: %w", errUnreadable, err); r.getReadError() == nil {
					r.env.Logger.Error("reading from the object store failed", "segment", number, "error", err)
				}
				r.readError = err
			}
			done(segment, err)
		})
	})
}

func (r *reconciler) getReadDuration() time.Duration {
	if !r.isReading {
		return 0
	}
	return r.env.Scheduler.GetElapsed() - r.readStartedAt
}

// retryRead runs read in a job. It hides sporadic errors, each of which would make a whole range of objects count as missing.
func (e *environment) retryRead(read func() error, done func(error)) {
	e.repeatRead(read, e.Scheduler.GetElapsed()+readRetryTimeout, minReadBackoff, done)
}

func (e *environment) repeatRead(read func() error, deadline, backoff time.Duration, done func(error)) {
	var err error
	e.Scheduler.RunJob(runloop.PoolArchive, func() { err = read() }, func() {
		if e.countBucketAnswer(err); err == nil || isLoss(err) || e.Scheduler.GetElapsed()+backoff > deadline {
			done(err)
		} else {
			e.Scheduler.RunAfter(backoff, func() { e.repeatRead(read, deadline, 2*backoff, done) })
		}
	})
}

// checkTrailer reads only the end of the object.
func (r *reconciler) checkTrailer(segment *pb.Segment, layout layout) error {
	trailer := layout.encodeTrailer(r.env.Log.ID, segment)
	stored, err := r.env.Bucket.GetRange(r.env.formatOwnKey(segment), layout.getRowsSize(segment), uint64(len(trailer))+checksumBytes)
	if err == nil && !bytes.HasPrefix(stored, trailer) {
		return errCorruptObject
	}
	return err
}

func (r *reconciler) deferSegment(number uint64) {
	r.deferred, r.retryAt = r.deferred.addNumbers(number).limitRanges(maxDeferredRanges), r.env.Scheduler.GetElapsed()+2*retryDelay
}

func (r *reconciler) sweepSegment(number uint64) {
	finish := func(err error) {
		r.unverified = r.unverified.removeNumber(number)
		if err == nil {
			r.swept = r.swept.addNumbers(number)
			r.resumeAfter(checkPause)
			return
		}
		r.deferSegment(number)
		r.resumeAfter(retryDelay)
	}
	r.inspectObject(number, r.checkTrailer, func(segment *pb.Segment, err error) {
		if isLoss(err) {
			r.restorer.restoreObject(segment, finish)
		} else {
			finish(err)
		}
	})
}

func (r *reconciler) scrubSegment(stored numberRange) {
	now := r.env.Scheduler.GetElapsed()
	if r.scrubNumber >= stored.end {
		r.scrubNumber, r.scrubAt = 0, max(r.nextPassAt, now+retryDelay)
		r.nextPassAt = r.scrubAt + r.env.ScrubInterval
		r.resumeAfter(0)
		return
	}
	r.scrubNumber = max(r.scrubNumber, stored.first)
	r.verifySegment(r.scrubNumber, stored, func(period time.Duration, err error) {
		finishedAt := r.env.Scheduler.GetElapsed()
		r.scrubAt = max(r.scrubAt, finishedAt-maxScrubLag) + period
		if r.scrubFailureCount++; err != nil && r.scrubFailureCount < maxScrubAttempts {
			r.scrubAt = finishedAt + period + retryDelay
		} else {
			r.onScrub(r.scrubNumber)
			r.scrubNumber, r.scrubFailureCount = r.scrubNumber+1, 0
		}
		r.resumeAfter(checkPause)
	})
}

func (r *reconciler) recheckSegment(stored numberRange) {
	number := r.corrupt[0]
	r.corrupt = append(r.corrupt[1:], number)
	r.verifySegment(number, stored, func(period time.Duration, _ error) {
		r.recheckAt = r.env.Scheduler.GetElapsed() + period + retryDelay
		r.resumeAfter(checkPause)
	})
}

// refillSegment rebuilds the next object that has zeros for lost evidence, in case enough shards have returned.
func (r *reconciler) refillSegment(stored numberRange) {
	losses := r.restorer.losses
	number, confirmationCount := losses.zeroFilledSegments[0], losses.confirmationCount
	losses.zeroFilledSegments = append(losses.zeroFilledSegments[1:], number)
	finish := func(err error) {
		r.refillBackoff = min(max(2*r.refillBackoff, minRefillBackoff), maxRefillBackoff)
		if err == nil && losses.confirmationCount == confirmationCount {
			losses.discardSegments(numberRange{number, number + 1})
			r.refillBackoff = 0
		}
		r.refillAt = r.env.Scheduler.GetElapsed() + r.refillBackoff
		r.resumeAfter(checkPause)
	}
	if !stored.contains(number) {
		finish(fs.ErrNotExist)
		return
	}
	runRead(r.readers, func(reader *Reader) (*pb.Segment, error) { return reader.findSegmentByNumber(number) }, func(segment *pb.Segment, err error) {
		if err != nil {
			finish(err)
		} else {
			r.restorer.restoreObject(segment, finish)
		}
	})
}

// verifySegment reads a whole object, and rebuilds it if it is corrupt. It passes done the time that the scrub allots
// to the read, and an error if the read was inconclusive.
func (r *reconciler) verifySegment(number uint64, stored numberRange, done func(period time.Duration, err error)) {
	var size uint64
	finish := func(err error) { done(r.env.getScrubPeriod(size, max(stored.end, stored.first+1)-stored.first), err) }
	clearCorruption := func() { r.corrupt = slices.DeleteFunc(r.corrupt, func(other uint64) bool { return other == number }) }
	r.inspectObject(number, func(segment *pb.Segment, layout layout) error {
		object, err := r.env.Bucket.Get(r.env.formatOwnKey(segment))
		if size = uint64(len(object)); err != nil {
			return err
		}
		return layout.verifyObject(object, r.env.Log.ID, segment)
	}, func(segment *pb.Segment, err error) {
		// EIO reports a bad sector. Only the scrub repairs it, because on a failed disk it recurs after each repair.
		if !isLoss(err) && !errors.Is(err, syscall.EIO) {
			if err == nil {
				clearCorruption()
			} else if errors.Is(err, errUnreadable) { // It counts as missing until a sweep can read it.
				r.deferSegment(number)
			}
			finish(err)
			return
		}
		isAbsent := errors.Is(err, fs.ErrNotExist)
		isKnown := isAbsent && r.deferred.contains(number) || !isAbsent && slices.Contains(r.corrupt, number)
		if !isKnown {
			r.env.Logger.Error("an archived object is lost or corrupt and awaits repair", "segment", number, "error", err)
			if isAbsent {
				r.addUnverified(numberRange{number, stored.end})
				r.onLoss()
			} else {
				r.corrupt = append(r.corrupt, number)
			}
		}
		if isAbsent {
			clearCorruption()
			finish(nil)
			return
		}
		// The object stays until its replacement is ready, because most of its rows are still of use.
		r.restorer.restoreObject(segment, func(err error) {
			if errors.Is(err, errUnreadable) { // The object is replaced, and another rebuild would not help.
				r.deferSegment(number)
				err = nil
			}
			if err == nil {
				clearCorruption()
			}
			finish(nil)
		})
	})
}

// getScrubPeriod returns the time that the scrub allots to an object of size bytes, among objectCount.
func (o Options) getScrubPeriod(size, objectCount uint64) time.Duration {
	if o.ScrubRate > 0 {
		return getTransferTime(size, o.ScrubRate)
	}
	return min(getTransferTime(size, minScrubRate), maxScrubPassTime/time.Duration(objectCount))
}

func getTransferTime(size, bytesPerSecond uint64) time.Duration {
	return time.Duration(float64(size) / float64(bytesPerSecond) * float64(time.Second))
}

// pruneDirectory deletes the objects below segment endNumber from the first directory that may have some.
func (r *reconciler) pruneDirectory(endNumber uint64) {
	firstNumber := r.firstUnprunedNumber
	r.writer.runWrite(func() error {
		keys, err := r.env.Bucket.List(formatDirectoryKey(r.env.Log.ID, firstNumber))
		endKey := formatSegmentPrefix(r.env.Log.ID, endNumber)
		for _, key := range keys {
			if err == nil && key < endKey {
				err = r.env.Bucket.Delete(key)
			}
		}
		return err
	}, func(err error) {
		if err == nil {
			r.firstUnprunedNumber = min(endNumber, (firstNumber/segmentsPerDirectory+1)*segmentsPerDirectory)
		} else {
			r.pruneAt = r.env.Scheduler.GetElapsed() + maxProbeInterval
		}
		r.resumeAfter(checkPause)
	})
}

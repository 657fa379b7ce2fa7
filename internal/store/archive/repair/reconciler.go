package repair

import (
	"bytes"
	"errors"
	"fmt"
	"io/fs"
	"slices"
	"syscall"
	"time"

	"github.com/pilgrim-cloud/declog/internal/server/runloop"
	"github.com/pilgrim-cloud/declog/internal/store/archive/environment"
	"github.com/pilgrim-cloud/declog/internal/store/archive/format"
	"github.com/pilgrim-cloud/declog/internal/store/archive/read"
	"github.com/pilgrim-cloud/declog/internal/store/objectstore"
	pb "github.com/pilgrim-cloud/declog/proto/declog/v1"
)

const (
	// maxProbedSegments new objects are checked by one probe.
	maxProbedSegments = 16
	// A read that fails is repeated after delays that double from minReadBackoff, until readRetryTimeout after the first attempt.
	minReadBackoff   = 10 * time.Millisecond
	readRetryTimeout = 700 * time.Millisecond
	// maxScrubAttempts keeps one object from holding up the scrub of the others.
	maxScrubAttempts = 60
	// The scrub pauses while maxCorruptCount objects await their rebuild.
	maxCorruptCount = 4096
	// Beyond maxDeferredRanges, a sweep also repeats the intact objects between the closest ones.
	maxDeferredRanges = 4096
	// Unless a rate is configured, the scrub reads at MinScrubRate, in bytes per second, or as fast as a pass of maxScrubPassTime needs.
	MinScrubRate     = 8 << 20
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
	env      *environment.Environment
	readers  *read.Factory
	writer   *environment.BucketWriter
	Restorer *restorer
	// getBuiltCount returns the number of segments that the sealer has finished or skipped.
	getBuiltCount func() uint64
	// mayPrune reports whether the objects below a segment number may be deleted now.
	mayPrune func(endNumber uint64) bool
	// onLoss is called when the object store has lost an object, and so may have lost others.
	onLoss func()

	isBusy bool
	// unverified is the rest of the current sweep for missing objects. deferred holds those that the sweep failed on,
	// so that one segment that cannot be restored does not hold up the others.
	unverified, deferred format.NumberSet
	retryAt              time.Duration
	// isSweepDescending is set from each probe until verifyLastSegment fails.
	isSweepDescending bool
	// swept contains the objects that a sweep has verified or rebuilt, and that await probeSweptSegment.
	swept format.NumberSet
	// corrupt holds the objects that the scrub has found corrupt, in the order of their next check at recheckAt.
	// Only a rebuild or a read of the whole object removes one.
	corrupt           []uint64
	recheckAt         time.Duration
	scrubFailureCount int
	// unreadable holds all stored objects before the first probe, and while the latest one failed with an error that
	// does not mean a loss.
	unreadable format.NumberRange
	// readError is the latest such error of any read.
	readError error

	scrubNumber         uint64
	ScrubAt, NextPassAt time.Duration
	ProbeAt             time.Duration
	firstUnprunedNumber uint64
	pruneAt             time.Duration

	refillAt, refillBackoff time.Duration

	// ProbedNumber is the last segment of the earlier probes.
	ProbedNumber uint64
	// readStartedAt applies while isReading is set.
	readStartedAt time.Duration
	isReading     bool
}

func newReconciler(restorer *restorer, progress *pb.ArchiveProgress, getBuiltCount func() uint64, onLoss func()) *reconciler {
	return &reconciler{
		env: restorer.env, readers: restorer.repairReaders, writer: &environment.BucketWriter{Env: restorer.env}, Restorer: restorer, onLoss: onLoss,
		getBuiltCount: getBuiltCount, unverified: format.DecodeSet(progress.GetUnverifiedSegments()),
		scrubNumber: progress.GetNextScrubbedSegment(), firstUnprunedNumber: progress.GetFirstUnprunedSegment(),
		corrupt: slices.Clone(progress.GetCorruptSegments()), unreadable: format.NumberRange{First: progress.GetFirstUnprunedSegment(), End: progress.GetNextSegment()},
		ProbedNumber: max(progress.GetNextSegment(), 1) - 1,
	}
}

func (r *reconciler) AddUnverified(added format.NumberRange) {
	r.unverified = r.unverified.AddRanges(added)
}

// getUnswept returns the segments that await a sweep.
func (r *reconciler) getUnswept() format.NumberSet { return r.unverified.AddRanges(r.deferred...) }

// GetUnverified returns the segments whose object is corrupt or awaits a sweep.
func (r *reconciler) GetUnverified() format.NumberSet { return r.getUnswept().AddNumbers(r.corrupt...) }

// getReadError returns nil once every object that a read failed on has been read.
func (r *reconciler) getReadError() error {
	if r.GetUnverified().IsEmpty() && r.unreadable.IsEmpty() {
		r.readError = nil
	}
	return r.readError
}

func (r *reconciler) getStoredSegments() format.NumberRange {
	catalog := r.env.GetCatalog()
	firstNumber, _ := catalog.GetFirstRetained()
	return format.NumberRange{First: firstNumber, End: min(r.getBuiltCount(), catalog.GetSealedCount())}
}

func (r *reconciler) ReconcileObjects() {
	if r.isBusy {
		return
	}
	stored := r.getStoredSegments()
	firstNumber, now := stored.First, r.env.Scheduler.GetElapsed()
	r.unverified = r.unverified.RemoveRange(format.NumberRange{First: 0, End: firstNumber})
	r.corrupt = slices.DeleteFunc(r.corrupt, func(number uint64) bool { return number < firstNumber })
	r.Restorer.losses.discardSegments(format.NumberRange{First: 0, End: firstNumber})
	r.Restorer.clearObsoleteError(r.GetUnverified())
	r.isBusy = true
	switch {
	case r.firstUnprunedNumber < firstNumber && now >= r.pruneAt && r.mayPrune(firstNumber):
		r.pruneDirectory(firstNumber)
	case !stored.IsEmpty() && now >= r.ProbeAt:
		r.probeBucket(stored)
	case r.isSweepDescending && !r.unverified.IsEmpty():
		r.verifyLastSegment()
	case !r.unverified.IsEmpty():
		r.sweepSegment(r.unverified[0].First)
	case !r.swept.IsEmpty():
		r.probeSweptSegment(stored)
	case !r.deferred.IsEmpty() && now >= r.retryAt:
		r.unverified, r.deferred = r.deferred, nil
		r.resumeAfter(0)
	case len(r.corrupt) > 0 && now >= r.recheckAt:
		r.recheckSegment(stored)
	case len(r.Restorer.losses.zeroFilledSegments) > 0 && now >= r.refillAt:
		r.refillSegment(stored)
	case !stored.IsEmpty() && now >= r.ScrubAt && len(r.corrupt) < maxCorruptCount:
		r.scrubSegment(stored)
	default:
		r.isBusy = false
	}
}

func (r *reconciler) resumeAfter(delay time.Duration) {
	r.env.Scheduler.RunAfter(delay, func() {
		r.isBusy = false
		r.ReconcileObjects()
	})
}

// inspectObject runs inspect, in a job, on the record of a segment, and passes the record and any error to done.
func (r *reconciler) inspectObject(number uint64, inspect func(*pb.Segment, format.Layout) error, done func(*pb.Segment, error)) {
	read.Run(r.readers, func(reader *read.Reader) (*pb.Segment, error) { return reader.FindSegmentByNumber(number) }, func(segment *pb.Segment, err error) {
		var layout format.Layout
		if err == nil {
			layout, err = r.env.GetLayout(segment)
		}
		if err != nil {
			done(nil, err)
			return
		}
		r.readStartedAt, r.isReading = r.env.Scheduler.GetElapsed(), true
		retryRead(r.env, func() error { return inspect(segment, layout) }, func(err error) {
			if r.isReading = false; err != nil && !objectstore.IsLoss(err) {
				if err = fmt.Errorf("%w: %w", objectstore.ErrUnreadable, err); r.getReadError() == nil {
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
func retryRead(e *environment.Environment, read func() error, done func(error)) {
	repeatRead(e, read, e.Scheduler.GetElapsed()+readRetryTimeout, minReadBackoff, done)
}

func repeatRead(e *environment.Environment, read func() error, deadline, backoff time.Duration, done func(error)) {
	var err error
	e.Scheduler.RunJob(runloop.PoolArchive, func() { err = read() }, func() {
		if e.CountBucketAnswer(err); err == nil || objectstore.IsLoss(err) || e.Scheduler.GetElapsed()+backoff > deadline {
			done(err)
		} else {
			e.Scheduler.RunAfter(backoff, func() { repeatRead(e, read, deadline, 2*backoff, done) })
		}
	})
}

// checkTrailer reads only the end of the object.
func (r *reconciler) checkTrailer(segment *pb.Segment, layout format.Layout) error {
	trailer := layout.EncodeTrailer(r.env.Log.ID, segment)
	stored, err := r.env.Bucket.GetRange(r.env.FormatOwnKey(segment), layout.GetRowsSize(segment), uint64(len(trailer))+format.ChecksumBytes)
	if err == nil && !bytes.HasPrefix(stored, trailer) {
		return objectstore.ErrCorruptObject
	}
	return err
}

func (r *reconciler) deferSegment(number uint64) {
	r.deferred, r.retryAt = r.deferred.AddNumbers(number).LimitRanges(maxDeferredRanges), r.env.Scheduler.GetElapsed()+2*environment.RetryDelay
}

func (r *reconciler) sweepSegment(number uint64) {
	finish := func(err error) {
		r.unverified = r.unverified.RemoveNumber(number)
		if err == nil {
			r.swept = r.swept.AddNumbers(number)
			r.resumeAfter(environment.CheckPause)
			return
		}
		r.deferSegment(number)
		r.resumeAfter(environment.RetryDelay)
	}
	r.inspectObject(number, r.checkTrailer, func(segment *pb.Segment, err error) {
		if objectstore.IsLoss(err) {
			r.Restorer.RestoreObject(segment, finish)
		} else {
			finish(err)
		}
	})
}

func (r *reconciler) scrubSegment(stored format.NumberRange) {
	now := r.env.Scheduler.GetElapsed()
	if r.scrubNumber >= stored.End {
		r.scrubNumber, r.ScrubAt = 0, max(r.NextPassAt, now+environment.RetryDelay)
		r.NextPassAt = r.ScrubAt + r.env.ScrubInterval
		r.resumeAfter(0)
		return
	}
	r.scrubNumber = max(r.scrubNumber, stored.First)
	r.verifySegment(r.scrubNumber, stored, func(period time.Duration, err error) {
		finishedAt := r.env.Scheduler.GetElapsed()
		r.ScrubAt = max(r.ScrubAt, finishedAt-maxScrubLag) + period
		if r.scrubFailureCount++; err != nil && r.scrubFailureCount < maxScrubAttempts {
			r.ScrubAt = finishedAt + period + environment.RetryDelay
		} else {
			r.scrubNumber, r.scrubFailureCount = r.scrubNumber+1, 0
		}
		r.resumeAfter(environment.CheckPause)
	})
}

func (r *reconciler) recheckSegment(stored format.NumberRange) {
	number := r.corrupt[0]
	r.corrupt = append(r.corrupt[1:], number)
	r.verifySegment(number, stored, func(period time.Duration, _ error) {
		r.recheckAt = r.env.Scheduler.GetElapsed() + period + environment.RetryDelay
		r.resumeAfter(environment.CheckPause)
	})
}

// refillSegment rebuilds the next object that has zeros for lost evidence, in case enough shards have returned.
func (r *reconciler) refillSegment(stored format.NumberRange) {
	losses := r.Restorer.losses
	number, confirmationCount := losses.zeroFilledSegments[0], losses.confirmationCount
	losses.zeroFilledSegments = append(losses.zeroFilledSegments[1:], number)
	finish := func(err error) {
		r.refillBackoff = min(max(2*r.refillBackoff, minRefillBackoff), maxRefillBackoff)
		if err == nil && losses.confirmationCount == confirmationCount {
			losses.discardSegments(format.NumberRange{First: number, End: number + 1})
			r.refillBackoff = 0
		}
		r.refillAt = r.env.Scheduler.GetElapsed() + r.refillBackoff
		r.resumeAfter(environment.CheckPause)
	}
	if !stored.Contains(number) {
		finish(fs.ErrNotExist)
		return
	}
	read.Run(r.readers, func(reader *read.Reader) (*pb.Segment, error) { return reader.FindSegmentByNumber(number) }, func(segment *pb.Segment, err error) {
		if err != nil {
			finish(err)
		} else {
			r.Restorer.RestoreObject(segment, finish)
		}
	})
}

// verifySegment reads a whole object, and rebuilds it if it is corrupt. It passes done the time that the scrub allots
// to the read, and an error if the read was inconclusive.
func (r *reconciler) verifySegment(number uint64, stored format.NumberRange, done func(period time.Duration, err error)) {
	var size uint64
	finish := func(err error) {
		done(GetScrubPeriod(r.env.Options, size, max(stored.End, stored.First+1)-stored.First), err)
	}
	clearCorruption := func() { r.corrupt = slices.DeleteFunc(r.corrupt, func(other uint64) bool { return other == number }) }
	r.inspectObject(number, func(segment *pb.Segment, layout format.Layout) error {
		object, err := r.env.Bucket.Get(r.env.FormatOwnKey(segment))
		if size = uint64(len(object)); err != nil {
			return err
		}
		return layout.VerifyObject(object, r.env.Log.ID, segment)
	}, func(segment *pb.Segment, err error) {
		// EIO reports a bad sector. Only the scrub repairs it, because on a failed disk it recurs after each repair.
		if !objectstore.IsLoss(err) && !errors.Is(err, syscall.EIO) {
			if err == nil {
				clearCorruption()
			} else if errors.Is(err, objectstore.ErrUnreadable) { // It counts as missing until a sweep can read it.
				r.deferSegment(number)
			}
			finish(err)
			return
		}
		isAbsent := errors.Is(err, fs.ErrNotExist)
		isKnown := isAbsent && r.deferred.Contains(number) || !isAbsent && slices.Contains(r.corrupt, number)
		if !isKnown {
			r.env.Logger.Error("an archived object is lost or corrupt and awaits repair", "segment", number, "error", err)
			if isAbsent {
				r.AddUnverified(format.NumberRange{First: number, End: stored.End})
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
		r.Restorer.RestoreObject(segment, func(err error) {
			if errors.Is(err, objectstore.ErrUnreadable) { // The object is replaced, and another rebuild would not help.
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

// GetScrubPeriod returns the time that the scrub allots to an object of size bytes, among objectCount.
func GetScrubPeriod(o environment.Options, size, objectCount uint64) time.Duration {
	if o.ScrubRate > 0 {
		return environment.GetTransferTime(size, o.ScrubRate)
	}
	return min(environment.GetTransferTime(size, MinScrubRate), maxScrubPassTime/time.Duration(objectCount))
}

// pruneDirectory deletes the objects below segment endNumber from the first directory that may have some.
func (r *reconciler) pruneDirectory(endNumber uint64) {
	firstNumber := r.firstUnprunedNumber
	r.writer.RunWrite(func() error {
		keys, err := r.env.Bucket.List(format.FormatDirectoryKey(r.env.Log.ID, firstNumber))
		endKey := format.FormatSegmentPrefix(r.env.Log.ID, endNumber)
		for _, key := range keys {
			if err == nil && key < endKey {
				err = r.env.Bucket.Delete(key)
			}
		}
		return err
	}, func(err error) {
		if err == nil {
			r.firstUnprunedNumber = min(endNumber, (firstNumber/format.SegmentsPerDirectory+1)*format.SegmentsPerDirectory)
		} else {
			r.pruneAt = r.env.Scheduler.GetElapsed() + environment.MaxProbeInterval
		}
		r.resumeAfter(environment.CheckPause)
	})
}

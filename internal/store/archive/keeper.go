package archive

import (
	"bytes"
	"errors"
	"fmt"
	"io"
	"io/fs"
	"syscall"
	"time"

	"github.com/pilgrim-cloud/declog/internal/server/runloop"
	pb "github.com/pilgrim-cloud/declog/proto/declog/v1"
)

const (
	// maxProbeInterval bounds the time until the loss of the whole object store is noticed.
	maxProbeInterval = 10 * time.Second
	// checkPause paces the checks that find an object intact.
	checkPause = 5 * time.Millisecond
	// maxScrubAttempts keeps one object from holding up the scrub of the others.
	maxScrubAttempts = 60
)

// numberRange is a half-open range of segment numbers or entry indexes.
type numberRange struct{ first, end uint64 }

func decodeRange(encoded *pb.IndexRange) numberRange {
	return numberRange{encoded.GetFirst(), encoded.GetEnd()}
}

func (r numberRange) encode() *pb.IndexRange { return &pb.IndexRange{First: r.first, End: r.end} }

func (r numberRange) isEmpty() bool { return r.first >= r.end }

func (r numberRange) contains(value uint64) bool { return r.first <= value && value < r.end }

// join returns the smallest range that contains both.
func (r numberRange) join(other numberRange) numberRange {
	switch {
	case r.isEmpty() && other.isEmpty():
		return numberRange{}
	case r.isEmpty():
		return other
	case other.isEmpty():
		return r
	}
	return numberRange{min(r.first, other.first), max(r.end, other.end)}
}

// keeper maintains this validator's objects of sealed segments, one operation at a time: it deletes those that
// retention has dropped, rebuilds those that are missing, and scrubs the others.
type keeper struct {
	*Service
	isBusy bool
	// unverified is the rest of the current sweep for missing objects. deferred holds those that the sweep failed on,
	// so that one segment that cannot be restored does not hold up the others.
	unverified, deferred numberRange
	retryAt              time.Duration
	// corrupt holds the objects that this pass of the scrub has found corrupt and has not restored.
	corrupt           numberRange
	scrubFailureCount int
	// unreadable holds all stored objects while the latest probe failed with an error that does not mean a loss.
	unreadable numberRange
	// readError is the latest such error of any read.
	readError error
	// After a failed upload, no object is rebuilt before restoreAt, unless another write has succeeded.
	restoreAt, restoreBackoff time.Duration

	scrubNumber         uint64
	scrubAt, nextPassAt time.Duration
	probeAt             time.Duration
	firstUnprunedNumber uint64
	pruneAt             time.Duration
}

func newKeeper(service *Service, progress *pb.ArchiveProgress) *keeper {
	return &keeper{
		Service: service, unverified: decodeRange(progress.GetUnverifiedSegments()),
		scrubNumber: progress.GetNextScrubbedSegment(), firstUnprunedNumber: progress.GetFirstUnprunedSegment(),
	}
}

func (k *keeper) addUnverified(added numberRange) { k.unverified = k.unverified.join(added) }

func (k *keeper) getUnverified() numberRange { return k.unverified.join(k.deferred).join(k.corrupt) }

// getReadError returns nil once every object that a read failed on has been read.
func (k *keeper) getReadError() error {
	if k.getUnverified().join(k.unreadable).isEmpty() {
		k.readError = nil
	}
	return k.readError
}

func (k *keeper) advance() {
	if k.isBusy {
		return
	}
	catalog, now := k.getCatalog(), k.config.Scheduler.GetElapsed()
	firstNumber, _ := catalog.getFirstRetained()
	stored := numberRange{firstNumber, min(k.sealer.nextNumber, catalog.getSealedCount())}
	k.unverified.first = max(k.unverified.first, firstNumber)
	k.isBusy = true
	switch {
	case k.firstUnprunedNumber < firstNumber && now >= k.pruneAt:
		k.pruneDirectory(firstNumber)
	case !k.unverified.isEmpty():
		k.sweepSegment(k.unverified.first)
	case !k.deferred.isEmpty() && now >= k.retryAt:
		k.unverified, k.deferred = k.deferred, numberRange{}
		k.resumeAfter(0)
	case !stored.isEmpty() && now >= k.probeAt:
		k.probeAt = now + min(maxProbeInterval, k.config.ScrubInterval)
		k.probeBucket(stored)
	case !stored.isEmpty() && now >= k.scrubAt:
		k.scrubSegment(stored)
	default:
		k.isBusy = false
	}
}

func (k *keeper) resumeAfter(delay time.Duration) {
	k.config.Scheduler.RunAfter(delay, func() {
		k.isBusy = false
		k.advance()
	})
}

var errUnreadable = errors.New("the object store refuses a read")

func isLoss(err error) bool {
	return errors.Is(err, fs.ErrNotExist) || errors.Is(err, io.ErrUnexpectedEOF) || errors.Is(err, errCorruptObject)
}

// inspectObject runs inspect, in a job, on the record of a segment, and passes the record and any error to done.
func (k *keeper) inspectObject(number uint64, inspect func(*pb.Segment, layout) error, done func(*pb.Segment, error)) {
	Read(k.Service, func(r *Reader) (*pb.Segment, error) { return r.findSegmentByNumber(number) }, func(segment *pb.Segment, err error) {
		var layout layout
		if err == nil {
			layout, err = k.getLayout(segment)
		}
		if err != nil {
			done(nil, err)
			return
		}
		k.config.Scheduler.RunJob(runloop.PoolArchive, func() { err = inspect(segment, layout) }, func() {
			if err != nil && !isLoss(err) {
				if err = fmt.Errorf("%w: %w", errUnreadable, err); k.getReadError() == nil {
					k.config.Logger.Error("reading from the object store failed", "segment", number, "error", err)
				}
				k.readError = err
			}
			done(segment, err)
		})
	})
}

// checkTrailer reads only the end of the object.
func (k *keeper) checkTrailer(segment *pb.Segment, layout layout) error {
	trailer := layout.encodeTrailer(k.config.Log.ID, segment)
	stored, err := k.config.Bucket.GetRange(k.formatOwnKey(segment), layout.getRowsSize(segment), uint64(len(trailer))+checksumBytes)
	if err == nil && !bytes.HasPrefix(stored, trailer) {
		return errCorruptObject
	}
	return err
}

func (k *keeper) deferSegment(number uint64) {
	k.deferred, k.retryAt = k.deferred.join(numberRange{number, number + 1}), k.config.Scheduler.GetElapsed()+2*retryDelay
}

func (k *keeper) sweepSegment(number uint64) {
	finish := func(err error) {
		if k.unverified.first == number {
			k.unverified.first++
		}
		if err == nil {
			k.resumeAfter(checkPause)
			return
		}
		k.deferSegment(number)
		k.resumeAfter(retryDelay)
	}
	k.inspectObject(number, k.checkTrailer, func(segment *pb.Segment, err error) {
		if isLoss(err) {
			k.restoreObject(segment, finish)
		} else {
			finish(err)
		}
	})
}

// probeBucket checks the first and the last object that are not known to be missing. Without one of them, any other
// may be lost too.
func (k *keeper) probeBucket(stored numberRange) {
	probed, missing := stored, k.getUnverified()
	if missing.contains(probed.first) {
		probed.first = missing.end
	}
	if missing.contains(probed.end - 1) {
		probed.end = missing.first
	}
	if probed.isEmpty() {
		k.unreadable = numberRange{}
		k.resumeAfter(0)
		return
	}
	k.inspectObject(probed.first, k.checkTrailer, func(_ *pb.Segment, firstErr error) {
		k.inspectObject(probed.end-1, k.checkTrailer, func(_ *pb.Segment, lastErr error) {
			err := errors.Join(firstErr, lastErr)
			if k.unreadable = (numberRange{}); errors.Is(err, errUnreadable) {
				k.unreadable = stored
			}
			if isLoss(err) {
				k.config.Logger.Error("the object store has lost data; checking all objects", "error", err)
				k.addUnverified(stored)
			}
			k.resumeAfter(0)
		})
	})
}

func (k *keeper) scrubSegment(stored numberRange) {
	now := k.config.Scheduler.GetElapsed()
	if k.scrubNumber >= stored.end {
		if k.scrubNumber, k.scrubAt = 0, max(k.nextPassAt, now+retryDelay); !k.corrupt.isEmpty() {
			k.scrubNumber, k.scrubAt, k.corrupt = k.corrupt.first, now+retryDelay, numberRange{}
		}
		k.nextPassAt = k.scrubAt + k.config.ScrubInterval
		k.resumeAfter(0)
		return
	}
	k.scrubNumber = max(k.scrubNumber, stored.first)
	var size uint64
	finish := func(err error) {
		k.scrubAt = k.config.Scheduler.GetElapsed() + getTransferTime(size, k.config.ScrubRate)
		if k.scrubFailureCount++; err != nil && k.scrubFailureCount < maxScrubAttempts {
			k.scrubAt += retryDelay
		} else {
			k.scrubNumber, k.scrubFailureCount = k.scrubNumber+1, 0
		}
		k.resumeAfter(checkPause)
	}
	k.inspectObject(k.scrubNumber, func(segment *pb.Segment, layout layout) error {
		object, err := k.config.Bucket.Get(k.formatOwnKey(segment))
		if size = uint64(len(object)); err != nil {
			return err
		}
		return layout.verifyObject(object, k.config.Log.ID, segment)
	}, func(segment *pb.Segment, err error) {
		// EIO reports a bad sector. Only the scrub repairs it, because on a failed disk it recurs after each repair.
		if !isLoss(err) && !errors.Is(err, syscall.EIO) {
			if errors.Is(err, errUnreadable) { // It counts as missing until a sweep can read it.
				k.deferSegment(segment.GetNumber())
			}
			finish(err)
			return
		}
		if errors.Is(err, fs.ErrNotExist) && k.deferred.contains(segment.GetNumber()) {
			finish(nil)
			return
		}
		k.config.Logger.Error("an archived object is lost or corrupt and awaits repair", "segment", segment.GetNumber(), "error", err)
		if errors.Is(err, fs.ErrNotExist) {
			k.addUnverified(numberRange{segment.GetNumber(), stored.end})
			finish(nil)
		} else {
			// The object stays until its replacement is ready, because most of its rows are still of use.
			earlier := k.corrupt
			k.corrupt = earlier.join(numberRange{segment.GetNumber(), segment.GetNumber() + 1})
			k.restoreObject(segment, func(err error) {
				if errors.Is(err, errUnreadable) { // Another rebuild would not help.
					k.deferSegment(segment.GetNumber())
					err = nil
				}
				if err == nil || k.scrubFailureCount+1 < maxScrubAttempts {
					k.corrupt = earlier
				}
				finish(err)
			})
		}
	})
}

func getTransferTime(size, bytesPerSecond uint64) time.Duration {
	return time.Duration(float64(size) / float64(bytesPerSecond) * float64(time.Second))
}

// pruneDirectory deletes the objects below segment endNumber from the first directory that may have some.
func (k *keeper) pruneDirectory(endNumber uint64) {
	firstNumber := k.firstUnprunedNumber
	k.runBucketWrite(func() error {
		keys, err := k.config.Bucket.List(formatDirectoryKey(k.config.Log.ID, firstNumber))
		endKey := formatSegmentPrefix(k.config.Log.ID, endNumber)
		for _, key := range keys {
			if err == nil && key < endKey {
				err = k.config.Bucket.Delete(key)
			}
		}
		return err
	}, func(err error) {
		if err == nil {
			k.firstUnprunedNumber = min(endNumber, (firstNumber/segmentsPerDirectory+1)*segmentsPerDirectory)
		} else {
			k.pruneAt = k.config.Scheduler.GetElapsed() + maxProbeInterval
		}
		k.resumeAfter(checkPause)
	})
}

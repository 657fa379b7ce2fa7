package repair

import (
	"encoding/binary"
	"errors"
	"fmt"
	"maps"
	"slices"
	"syscall"
	"time"

	"github.com/pilgrim-cloud/declog/internal/runloop"
	"github.com/pilgrim-cloud/declog/internal/store/archive/environment"
	"github.com/pilgrim-cloud/declog/internal/store/archive/format"
	"github.com/pilgrim-cloud/declog/internal/store/archive/read"
	"github.com/pilgrim-cloud/declog/internal/store/objectstore"
	pb "github.com/pilgrim-cloud/declog/proto/declog/v1"
	"github.com/pilgrim-cloud/declog/signing"
)

// A read that fails is repeated after delays that double from minReadBackoff, until readRetryTimeout after the first attempt.
const (
	minReadBackoff   = 10 * time.Millisecond
	readRetryTimeout = 700 * time.Millisecond
)

var errReplacedObject = fmt.Errorf("%w: its checksum is valid, but it is not this validator's shard", objectstore.ErrCorruptObject)

// inspector reads this validator's own objects. Its methods pass done a nil segment if the catalog's record is unavailable.
type inspector struct {
	env     *environment.Environment
	readers *read.Factory
	// readStartTimes has an element for each read in progress, in ascending order.
	readStartTimes []time.Duration
	// readError is the latest error of a read that does not mean a loss.
	readError error
}

// needsRebuild takes the result of a read of a whole object. EIO reports a bad sector. A check of a trailer does not
// count it as a loss, because on a failed disk it recurs after each rebuild.
func needsRebuild(err error) bool { return objectstore.IsLoss(err) || errors.Is(err, syscall.EIO) }

func (i *inspector) findSegment(number uint64, done func(*pb.Segment, format.Layout, error)) {
	read.Run(i.readers, func(reader *read.Reader) (*pb.Segment, error) { return reader.FindSegmentByNumber(number) }, func(segment *pb.Segment, err error) {
		var layout format.Layout
		if err == nil {
			layout, err = i.env.GetLayout(segment)
		}
		if err != nil {
			segment = nil
		}
		done(segment, layout, err)
	})
}

// inspectObject runs inspect in a job.
func (i *inspector) inspectObject(number uint64, inspect func(*pb.Segment, format.Layout) error, done func(*pb.Segment, error)) {
	i.findSegment(number, func(segment *pb.Segment, layout format.Layout, err error) {
		if err != nil {
			done(nil, err)
			return
		}
		i.runRead(number, func() error {
			err := inspect(segment, layout)
			i.env.CountBucketAnswer(err) // A listing does not count, because it can succeed while reads hang.
			return err
		}, func(err error) {
			if objectstore.IsLoss(err) {
				err = fmt.Errorf("%s: %w", i.env.FormatOwnKey(segment), err)
			}
			done(segment, err)
		})
	})
}

// checkTrailer reads only the end of an object.
func (i *inspector) checkTrailer(number uint64, done func(*pb.Segment, error)) {
	i.inspectObject(number, i.env.CompareTrailer, done)
}

// checkObject verifies the checksum of a whole object, and its digest if that is recorded.
func (i *inspector) checkObject(number uint64, done func(*pb.Segment, error)) {
	i.inspectObject(number, func(segment *pb.Segment, layout format.Layout) error {
		_, _, err := i.loadObject(segment, layout)
		return err
	}, done)
}

// loadObject runs in a job. unrecorded is nil if the object has its recorded digest.
func (i *inspector) loadObject(segment *pb.Segment, layout format.Layout) (object []byte, unrecorded *environment.ObjectDigest, err error) {
	if object, err = i.env.Bucket.Get(i.env.FormatOwnKey(segment)); err == nil {
		err = layout.VerifyObject(object, i.env.Log.ID, segment)
	}
	if err != nil {
		return nil, nil, err
	}
	digest := environment.HashObject(segment, object)
	switch isRecorded, isEqual := i.env.CompareDigest(digest); {
	case isEqual:
		return object, nil, nil
	case isRecorded:
		return nil, nil, errReplacedObject
	}
	return object, &digest, nil
}

// listing has the segments of a directory that have a key with this validator's shard index in any code. Only a
// segment's record has the exact key, so a listing proves no object.
type listing struct {
	numbers format.NumberSet
	// versions has a hash of the keys and versions of each.
	versions map[uint64]uint64
}

// listObjects lists the directory of number.
func (i *inspector) listObjects(number uint64, done func(listing, error)) {
	var listed listing
	i.runRead(number, func() error {
		versions, err := i.env.Bucket.ListVersions(format.FormatDirectoryKey(i.env.Log.ID, number))
		sizes := append(slices.Clip(i.env.Log.Membership.GetEarlierSizes()), uint32(i.env.Log.Committee.GetSize()))
		numbers := format.MakeDirectoryRange(number / format.SegmentsPerDirectory)
		listed.versions = map[uint64]uint64{}
		for key, version := range versions {
			keyNumber, shardIndex, isObject := format.ParseObjectKey(key)
			if isObject && numbers.Contains(keyNumber) && slices.ContainsFunc(sizes, func(size uint32) bool {
				return environment.GetShardIndex(i.env.Self, size) == shardIndex
			}) {
				hash := signing.Hash("object-version", []byte(key), []byte(version))
				listed.versions[keyNumber] += binary.BigEndian.Uint64(hash[:])
			}
		}
		listed.numbers = format.NumberSet{}.AddNumbers(slices.Collect(maps.Keys(listed.versions))...)
		return err
	}, func(err error) { done(listed, err) })
}

// runRead runs request in a job. It hides sporadic errors, each of which would make objects count as missing.
func (i *inspector) runRead(number uint64, request func() error, done func(error)) {
	scheduler := i.env.Scheduler
	startedAt, backoff := scheduler.GetElapsed(), minReadBackoff
	i.readStartTimes = append(i.readStartTimes, startedAt)
	var err error
	var runAttempt func()
	runAttempt = func() {
		scheduler.RunJob(runloop.PoolArchive, func() { err = request() }, func() {
			if err != nil && !objectstore.IsLoss(err) {
				if scheduler.GetElapsed()+backoff <= startedAt+readRetryTimeout {
					scheduler.RunAfter(backoff, runAttempt)
					backoff *= 2
					return
				}
				if err = fmt.Errorf("%w: %w", objectstore.ErrUnreadable, err); i.readError == nil {
					i.env.Logger.Error("reading from the object store failed", "segment", number, "error", err)
				}
				i.readError = err
			}
			position := slices.Index(i.readStartTimes, startedAt)
			i.readStartTimes = slices.Delete(i.readStartTimes, position, position+1)
			done(err)
		})
	}
	runAttempt()
}

// getReadDuration returns the age of the oldest read in progress.
func (i *inspector) getReadDuration() time.Duration {
	if len(i.readStartTimes) == 0 {
		return 0
	}
	return i.env.Scheduler.GetElapsed() - i.readStartTimes[0]
}

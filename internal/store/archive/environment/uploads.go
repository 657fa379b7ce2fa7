package environment

import (
	"bytes"
	"fmt"
	"maps"
	"slices"
	"sync"
	"time"

	"github.com/pilgrim-cloud/declog/internal/runloop"
	"github.com/pilgrim-cloud/declog/internal/store/archive/format"
	"github.com/pilgrim-cloud/declog/internal/store/objectstore"
	pb "github.com/pilgrim-cloud/declog/proto/declog/v1"
)

// uploadTracker makes the deletion of a segment's objects wait for the uploads to it. It is safe for concurrent use.
type uploadTracker struct {
	mutex sync.Mutex
	// segmentNumbers has an element for each upload in progress.
	segmentNumbers []uint64
}

func (t *uploadTracker) startUpload(segmentNumber uint64) (endUpload func()) {
	t.mutex.Lock()
	defer t.mutex.Unlock()
	t.segmentNumbers = append(t.segmentNumbers, segmentNumber)
	return func() {
		t.mutex.Lock()
		defer t.mutex.Unlock()
		index := slices.Index(t.segmentNumbers, segmentNumber)
		t.segmentNumbers = slices.Delete(t.segmentNumbers, index, index+1)
	}
}

func (t *uploadTracker) HasUploadBelow(endNumber uint64) bool {
	t.mutex.Lock()
	defer t.mutex.Unlock()
	return slices.ContainsFunc(t.segmentNumbers, func(number uint64) bool { return number < endNumber })
}

// uploadIfRetained skips upload if retention has dropped the segment. It reads the catalog after the registration,
// so a deletion that does not wait for the upload implies that it is skipped.
func (e *Environment) uploadIfRetained(segmentNumber uint64, upload func() error) error {
	defer e.Uploads.startUpload(segmentNumber)()
	if firstNumber, _ := e.GetCatalog().GetFirstRetained(); segmentNumber < firstNumber {
		return nil
	}
	return upload()
}

// maxWriteBackoff is short, because admission may be waiting for the upload.
const maxWriteBackoff = 4 * time.Second

// BucketWriter runs the writes to the bucket, and tracks their health.
type BucketWriter struct {
	Env *Environment
	// LastError is the result of the latest write.
	LastError error
	// Backoff doubles with each consecutive failed write.
	Backoff time.Duration
}

// RunWrite runs write in a job, records its result for the status, and passes it to done.
func (w *BucketWriter) RunWrite(write func() error, done func(error)) {
	var err error
	w.Env.WriteWatchdog.startWrite(w.Env.Scheduler.GetElapsed())
	w.Env.Scheduler.RunJob(runloop.PoolArchive, func() { err = write() }, func() {
		w.Env.WriteWatchdog.finishWrite(w.Env.Scheduler.GetElapsed())
		if err != nil && w.LastError == nil {
			w.Env.Logger.Error("writing to the object store failed", "error", err)
		}
		if w.LastError, w.Backoff = err, min(max(2*w.Backoff, RetryDelay), maxWriteBackoff); err == nil {
			w.Backoff = 0
		}
		done(err)
	})
}

// putReadable uploads an object and reads it back from offset on, because a store that accepts writes may refuse reads.
func putReadable(bucket objectstore.Bucket, key string, object []byte, offset int) error {
	if err := bucket.Put(key, object); err != nil {
		return err
	}
	stored, err := bucket.GetRange(key, uint64(offset), uint64(len(object)-offset))
	if err == nil && !bytes.Equal(stored, object[offset:]) {
		err = fmt.Errorf("%s: %w", key, objectstore.ErrCorruptObject)
	}
	if err != nil {
		return fmt.Errorf("%w of the object that it has just accepted: %w", objectstore.ErrUnreadable, err)
	}
	return nil
}

// copyStoredRows replaces each of lostRows that is zero in object with the row of the stored object. That row cannot be
// verified without t others, and cannot be rebuilt once it is overwritten.
func (e *Environment) copyStoredRows(segment *pb.Segment, object []byte, lostRows format.EvidenceRows) error {
	for _, offset := range slices.Sorted(maps.Keys(lostRows)) {
		if row := object[offset:][:lostRows[offset].Size]; format.IsZeroFilled(row) {
			stored, err := e.Bucket.GetRange(e.FormatOwnKey(segment), offset, uint64(len(row)))
			if err == nil {
				copy(row, stored)
			} else if !objectstore.IsLoss(err) {
				return err
			}
		}
	}
	return nil
}

// PutObject overwrites with zeros the bundles that were redacted during the build of object, and uploads it.
func (e *Environment) PutObject(segment *pb.Segment, object []byte, rows, lostRows format.EvidenceRows) error {
	return e.putObject(segment, object, rows, lostRows, len(object)-format.ChecksumBytes)
}

// PutRebuiltObject is PutObject, and reads the whole object back. The hot window may lack its segment, in which case no
// check before an eviction will.
func (e *Environment) PutRebuiltObject(segment *pb.Segment, object []byte, rows, lostRows format.EvidenceRows) error {
	return e.putObject(segment, object, rows, lostRows, 0)
}

func (e *Environment) putObject(
	segment *pb.Segment, object []byte, rows, lostRows format.EvidenceRows, readBackOffset int,
) error {
	if len(lostRows) > 0 {
		if err := e.copyStoredRows(segment, object, lostRows); err != nil {
			return err
		}
		format.WriteChecksum(object)
	}
	if redactions := e.Store.GetRedactions(); len(redactions.ListBundles()) > 0 {
		for offset, row := range rows {
			if redactions.FindBundle([]byte(row.ManifestDigest)) != nil {
				clear(object[offset:][:row.Size])
			}
		}
		format.WriteChecksum(object)
	}
	return e.uploadIfRetained(segment.GetNumber(), func() error {
		e.RecordDigest(HashObject(segment, object))
		return putReadable(e.Bucket, e.FormatOwnKey(segment), object, readBackOffset)
	})
}

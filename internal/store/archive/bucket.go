package archive

import (
	"bytes"
	"errors"
	"fmt"
	"io"
	"io/fs"
	"time"

	"github.com/pilgrim-cloud/declog/internal/server/runloop"
)

// maxWriteBackoff is short, because admission may be waiting for the upload.
const maxWriteBackoff = 4 * time.Second

// Bucket is one validator's object store. Its methods block, and are safe for concurrent use. Keys are slash-separated.
// A read of an absent object returns fs.ErrNotExist, and a read beyond its end io.ErrUnexpectedEOF.
type Bucket interface {
	// Put replaces an object atomically. It returns once the object is durable.
	Put(key string, data []byte) error
	Get(key string) ([]byte, error)
	GetRange(key string, offset, length uint64) ([]byte, error)
	// List returns the sorted keys of the objects and subdirectories in a directory, which need not exist.
	List(directoryKey string) ([]string, error)
	Delete(key string) error
}

var errUnreadable = errors.New("the object store refuses a read")

func isLoss(err error) bool {
	return errors.Is(err, fs.ErrNotExist) || errors.Is(err, io.ErrUnexpectedEOF) || errors.Is(err, errCorruptObject)
}

// bucketWriter runs the writes to the bucket, and tracks their health.
type bucketWriter struct {
	env *environment
	// lastError is the result of the latest write.
	lastError error
	// backoff doubles with each consecutive failed write.
	backoff time.Duration
}

// runWrite runs write in a job, records its result for the status, and passes it to done.
func (w *bucketWriter) runWrite(write func() error, done func(error)) {
	var err error
	w.env.writeWatchdog.startWrite(w.env.Scheduler.GetElapsed())
	w.env.Scheduler.RunJob(runloop.PoolArchive, func() { err = write() }, func() {
		w.env.writeWatchdog.finishWrite(w.env.Scheduler.GetElapsed())
		if err != nil && w.lastError == nil {
			w.env.Logger.Error("writing to the object store failed", "error", err)
		}
		if w.lastError, w.backoff = err, min(max(2*w.backoff, retryDelay), maxWriteBackoff); err == nil {
			w.backoff = 0
		}
		done(err)
	})
}

// putReadable uploads an object and reads its end back, because a store that accepts writes may refuse reads.
func putReadable(bucket Bucket, key string, object []byte) error {
	if err := bucket.Put(key, object); err != nil {
		return err
	}
	offset := len(object) - checksumBytes
	stored, err := bucket.GetRange(key, uint64(offset), checksumBytes)
	if err == nil && !bytes.Equal(stored, object[offset:]) {
		err = fmt.Errorf("%s: %w", key, errCorruptObject)
	}
	if err != nil {
		return fmt.Errorf("%w of the object that it has just accepted: %w", errUnreadable, err)
	}
	return nil
}

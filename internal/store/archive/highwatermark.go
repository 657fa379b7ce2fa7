package archive

import (
	"encoding/binary"
	"errors"
	"fmt"
	"hash/crc32"
	"io/fs"
	"log/slog"
	"path"
	"slices"
	"strings"
	"time"

	"github.com/pilgrim-cloud/declog/internal/server/runloop"
	"github.com/pilgrim-cloud/declog/signing"
)

const (
	watermarkName = "watermark"
	// The intervals bound the rate of writes. An object store charges for each request.
	localWatermarkInterval  = 250 * time.Millisecond
	remoteWatermarkInterval = 5 * time.Second
)

// Watermark records the height of a finalized block outside the data directory, so that validators whose disks are
// all empty or old can tell that from a log that never came further. Its methods are called on the loop.
type Watermark struct {
	logID     signing.Digest
	scheduler runloop.Scheduler
	logger    *slog.Logger
	copies    []*watermarkCopy
	// loadedHeight is the greatest height that was read, and height the greatest that Raise has received.
	loadedHeight, height uint64
	onLoad               func()
}

type watermarkCopy struct {
	bucket   Bucket
	interval time.Duration
	// loadError is nil once the copy has been read. It is not written before.
	loadError, writeError error
	storedHeight          uint64
	isBusy, hasWritten    bool
}

// LoadWatermark starts to read the copies in config.Bucket and, unless it is nil, in local. It calls onLoad after each.
func LoadWatermark(config Config, local Bucket, onLoad func()) *Watermark {
	w := &Watermark{logID: config.Log.ID, scheduler: config.Scheduler, logger: config.Logger, onLoad: onLoad}
	w.copies = []*watermarkCopy{{bucket: config.Bucket, interval: remoteWatermarkInterval}}
	if local != nil {
		w.copies = append(w.copies, &watermarkCopy{bucket: local, interval: localWatermarkInterval})
	}
	for _, target := range w.copies {
		target.loadError = errors.New("the read is in progress")
		w.loadCopy(target)
	}
	return w
}

// GetLoadedHeight returns the greatest height that earlier runs recorded, and an error while a copy is unread.
func (w *Watermark) GetLoadedHeight() (uint64, error) {
	for _, target := range w.copies {
		if target.loadError != nil {
			return w.loadedHeight, target.loadError
		}
	}
	return w.loadedHeight, nil
}

// Raise records in the background that the block at height is finalized.
func (w *Watermark) Raise(height uint64) {
	w.height = max(w.height, height)
	for _, target := range w.copies {
		w.writeCopy(target)
	}
}

func (w *Watermark) loadCopy(target *watermarkCopy) {
	var height uint64
	var err error
	w.scheduler.RunJob(runloop.PoolArchive, func() { height, err = readWatermark(target.bucket, w.logID) }, func() {
		if errors.Is(err, errCorruptObject) && w.height > 0 { // Raise follows recovery, which peers have vouched for.
			err = nil
		}
		if target.loadError = err; err != nil {
			w.scheduler.RunAfter(retryDelay, func() { w.loadCopy(target) })
			return
		}
		target.storedHeight, w.loadedHeight = height, max(w.loadedHeight, height)
		w.onLoad()
		w.writeCopy(target)
	})
}

func (w *Watermark) writeCopy(target *watermarkCopy) {
	if target.isBusy || target.loadError != nil || target.storedHeight >= w.height {
		return
	}
	target.isBusy = true
	height := w.height
	record := binary.BigEndian.AppendUint64(nil, height)
	record = binary.BigEndian.AppendUint32(record, crc32.Checksum(record, castagnoliTable))
	var err error
	w.scheduler.RunJob(runloop.PoolArchive, func() { err = target.bucket.Put(formatWatermarkKey(w.logID), record) }, func() {
		delay := target.interval
		switch {
		case err == nil && !target.hasWritten: // The write at the start must not delay that for the first new entry.
			delay = 0
		case err != nil:
			if delay = maxWriteBackoff; target.writeError == nil {
				w.logger.Error("writing the watermark failed", "error", err)
			}
		}
		if target.writeError = err; err == nil {
			target.storedHeight, target.hasWritten = height, true
		}
		w.scheduler.RunAfter(delay, func() {
			target.isBusy = false
			w.writeCopy(target)
		})
	})
}

// GetWriteError returns an error while the latest write of a copy has failed.
func (w *Watermark) GetWriteError() error {
	for _, target := range w.copies {
		if target.writeError != nil {
			return fmt.Errorf("write the watermark: %w", target.writeError)
		}
	}
	return nil
}

func formatWatermarkKey(logID signing.Digest) string {
	return path.Join(formatLogKey(logID), watermarkName)
}

// readWatermark returns the greater of the recorded height and that of the last archived block, or 0.
func readWatermark(bucket Bucket, logID signing.Digest) (uint64, error) {
	record, err := bucket.Get(formatWatermarkKey(logID))
	var recordedHeight uint64
	switch {
	case errors.Is(err, fs.ErrNotExist):
	case err != nil:
		return 0, err
	case len(record) != 8+checksumBytes || !hasValidChecksum(record):
		return 0, fmt.Errorf("%s: %w", formatWatermarkKey(logID), errCorruptObject)
	default:
		recordedHeight = binary.BigEndian.Uint64(record)
	}
	archivedHeight, err := findLastArchivedHeight(bucket, logID)
	return max(recordedHeight, archivedHeight), err
}

func findLastArchivedHeight(bucket Bucket, logID signing.Digest) (uint64, error) {
	directoryKeys, err := bucket.List(formatLogKey(logID))
	if err != nil {
		return 0, err
	}
	for _, directoryKey := range slices.Backward(directoryKeys) {
		if name := path.Base(directoryKey); strings.HasPrefix(name, watermarkName) || strings.HasPrefix(name, anchorName) {
			continue
		}
		keys, err := bucket.List(directoryKey)
		if err != nil {
			return 0, err
		}
		for _, key := range slices.Backward(keys) {
			object, err := bucket.Get(key)
			if err != nil {
				return 0, err
			}
			if segment := DecodeTrailer(object).GetSegment(); segment != nil {
				return segment.GetEndHeight() - 1, nil
			}
		}
	}
	return 0, nil
}

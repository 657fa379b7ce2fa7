package storage

import (
	"errors"
	"io/fs"
	"sync"
	"sync/atomic"

	"github.com/cockroachdb/pebble/v2/vfs"
)

const (
	spareFileName = "spare"
	// A spare is used from an eighth of the segment size on, and only if the hot window holds minSegmentsPerWindow segments.
	minSpareDivisor, minSegmentsPerWindow = 8, 512
	// A fill of at most a segment's 32nd part delays a concurrent sync of the log only briefly.
	fillStepsPerSegment, minFillStepBytes = 32, 512
)

// spareSegment is the file of the next log segment, which is filled with zeros beforehand. An fdatasync after an overwrite
// changes no metadata, whereas one after an append also waits for the file system's journal. See journal/decisions/short-rounds.md.
//
// Invariant: zeros are written only to a file that this process has created and has not yet renamed to a segment.
type spareSegment struct {
	// filledBytes is 0 without a file. owedBytes grows with the appends, so an idle log fills nothing.
	filledBytes, owedBytes atomic.Int64
	mutex                  sync.Mutex // held during each step of a fill, and during the rename
}

// fillSpare writes the zeros that are owed. It may run concurrently with sync.
func (w *writeAheadLog) fillSpare() error {
	stepBytes := max(w.segmentBytes/fillStepsPerSegment, 1)
	for w.usesSpare && w.spare.owedBytes.Load() >= stepBytes {
		w.spare.owedBytes.Add(-stepBytes)
		if err := w.extendSpare(stepBytes); err != nil {
			return err
		}
	}
	return nil
}

var zeroPage [64 << 10]byte

func (w *writeAheadLog) extendSpare(stepBytes int64) error {
	w.spare.mutex.Lock()
	defer w.spare.mutex.Unlock()
	offset := w.spare.filledBytes.Load()
	if offset >= w.segmentBytes {
		return nil
	}
	if offset == 0 {
		if err := w.directory.fs.RemoveAll(w.directory.getPath(spareFileName)); err != nil {
			return err
		}
	}
	return w.directory.updateFile(spareFileName, func(file vfs.File) error {
		for end := offset + stepBytes; offset < end; {
			count, err := file.WriteAt(zeroPage[:min(end-offset, int64(len(zeroPage)))], offset)
			if offset += int64(count); err != nil {
				return err
			}
		}
		w.spare.filledBytes.Store(offset)
		return file.SyncData()
	})
}

func (w *writeAheadLog) hasSpare() bool {
	return w.spare.filledBytes.Load() > w.segmentBytes/minSpareDivisor
}

// createFile returns the named file, which has only zeros, and its size.
func (w *writeAheadLog) createFile(name string) (file vfs.File, filledBytes int64, err error) {
	path := w.directory.getPath(name)
	if w.hasSpare() {
		w.spare.mutex.Lock()
		defer w.spare.mutex.Unlock()
		filledBytes = w.spare.filledBytes.Swap(0)
		if err := w.directory.fs.Rename(w.directory.getPath(spareFileName), path); err == nil {
			file, err = w.directory.fs.OpenReadWrite(path, vfs.WriteCategoryUnspecified)
			return file, filledBytes, err
		} else if !errors.Is(err, fs.ErrNotExist) { // A deleted spare held no data.
			return nil, 0, err
		}
	}
	file, err = w.directory.fs.Create(path, vfs.WriteCategoryUnspecified)
	return file, 0, err
}

package storage

import (
	"errors"
	"math"

	"github.com/cockroachdb/pebble/v2/vfs"
)

const (
	// The reserve file holds no data. Its deletion lets a store on a full disk open, so that its validator can check the archive and evict.
	reserveFileName = "reserve"
	// The reserve file has a 16th of the hot window, and at most maxReserveBytes.
	reservesPerWindow, maxReserveBytes = 16, 256 << 20
)

// ReleaseReserve deletes the reserve file of a closed store whose disk has refused a write. It deletes no data.
func ReleaseReserve(options Options) error {
	return directory{options.FS, options.Directory}.removeFile(reserveFileName)
}

// measureDiskSpace sets s.diskLimitBytes so that an eighth of the hot window stays free, sets s.isDiskNearlyFull, and creates the reserve file
// if that eighth is free. None of that has a use before the first partition is closed. The caller holds s.snapshotMutex, or is Open.
func (s *Store) measureDiskSpace() {
	s.mutex.Lock()
	fileBytes, hasClosedPartition := s.getFileBytes(), s.window.Partitions[len(s.window.Partitions)-1].Number > 0
	s.mutex.Unlock()
	if !hasClosedPartition {
		return
	}
	limitBytes, isDiskNearlyFull := uint64(math.MaxUint64), false
	if usage, err := s.root.fs.GetDiskUsage(s.root.path); err == nil { // Otherwise only the hot window bounds the files.
		isDiskNearlyFull = usage.AvailBytes < s.getReserveBytes()
		minFreeBytes := s.hotBytes / partitionsPerWindow
		if usage.AvailBytes < minFreeBytes {
			limitBytes = fileBytes - min(fileBytes, minFreeBytes-usage.AvailBytes)
		} else if !s.hasCheckedReserve {
			s.hasCheckedReserve = true
			if err := s.createReserve(); err != nil {
				s.logger.Warn("creating the reserve file failed", "error", errors.Join(err, s.root.removeFile(reserveFileName)))
			}
		}
	}
	s.mutex.Lock()
	defer s.mutex.Unlock()
	if limitBytes != math.MaxUint64 && !s.hasReportedLowSpace {
		s.hasReportedLowSpace = true
		s.logger.Warn("less than an eighth of hot_window_bytes is free on the disk, so archived history is evicted early; lower hot_window_bytes or free space")
	}
	s.diskLimitBytes, s.isDiskNearlyFull = limitBytes, isDiskNearlyFull
}

func (s *Store) getReserveBytes() uint64 { return min(s.hotBytes/reservesPerWindow, maxReserveBytes) }

func (s *Store) createReserve() error {
	sizeBytes := int64(s.getReserveBytes())
	if info, err := s.root.fs.Stat(s.root.getPath(reserveFileName)); sizeBytes == 0 || err == nil && info.Size() == sizeBytes {
		return nil
	}
	if err := s.root.removeFile(reserveFileName); err != nil {
		return err
	}
	return s.root.updateFile(reserveFileName, func(file vfs.File) error {
		if err := file.Preallocate(0, sizeBytes); err != nil {
			return err
		}
		_, err := file.WriteAt([]byte{0}, sizeBytes-1) // Preallocate does not change the size.
		return err
	})
}

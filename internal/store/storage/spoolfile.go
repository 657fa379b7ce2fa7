package storage

import (
	"errors"
	"fmt"

	"github.com/cockroachdb/pebble/v2/vfs"
)

const spoolFileName = "spool" + temporarySuffix

// CreateSpoolFile returns an empty file without a name, whose space is freed when it is closed, also by a crash.
// It refuses unless sizeBytes leave an eighth of the hot window free for the log, or of the disk if that is smaller.
// Calls must not overlap.
func (s *Store) CreateSpoolFile(sizeBytes uint64) (vfs.File, error) {
	usage, err := s.root.fs.GetDiskUsage(s.root.path)
	neededBytes := sizeBytes + min(s.hotBytes, usage.TotalBytes)/partitionsPerWindow
	if err == nil && usage.AvailBytes < neededBytes {
		return nil, fmt.Errorf("the disk has %d free bytes, expected at least %d", usage.AvailBytes, neededBytes)
	}
	file, err := s.root.fs.OpenReadWrite(s.root.getPath(spoolFileName), vfs.WriteCategoryUnspecified)
	if err != nil {
		return nil, err
	}
	if err := s.root.removeFile(spoolFileName); err != nil {
		return nil, errors.Join(err, file.Close())
	}
	return file, nil
}

package storage

import (
	"errors"
	"io/fs"
	"log/slog"

	"github.com/cockroachdb/pebble/v2/vfs"
)

// ReadSnapshotParts returns the Recovered.SnapshotParts of a data directory without opening or changing it.
func ReadSnapshotParts(fileSystem vfs.FS, path string, logger *slog.Logger) ([][]byte, error) {
	snapshots := &snapshotDirectory{directory: directory{fileSystem, path}.getChild(snapshotDirectoryName)}
	parts, _, err := snapshots.loadSnapshot(logger)
	if errors.Is(err, fs.ErrNotExist) {
		return nil, nil
	}
	return parts, err
}

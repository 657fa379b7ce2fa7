package storage

import (
	"errors"
	"io/fs"
	"log/slog"

	"github.com/cockroachdb/pebble/v2/vfs"
)

// ReadSnapshotParts returns the Recovered.SnapshotParts of a data directory without opening or changing it.
func ReadSnapshotParts(fileSystem vfs.FS, path string, logger *slog.Logger) ([][]byte, error) {
	root := directory{fileSystem, path}
	name, err := root.resolveName(snapshotDirectoryName)
	if err != nil {
		return nil, err
	}
	snapshots := &snapshotDirectory{directory: root.getChild(name)}
	parts, _, err := snapshots.loadSnapshot(logger)
	if errors.Is(err, fs.ErrNotExist) {
		return nil, nil
	}
	return parts, err
}

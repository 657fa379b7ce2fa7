package node

import (
	"errors"
	"fmt"
	"io/fs"
	"os"
	"path/filepath"
	"slices"
	"syscall"

	"golang.org/x/sys/unix"

	"github.com/pilgrim-cloud/declog/internal/durable"
	"github.com/pilgrim-cloud/declog/internal/server/replica"
	"github.com/pilgrim-cloud/declog/internal/store/archive"
	"github.com/pilgrim-cloud/declog/internal/store/storage"
)

func getDefaultWatermarkDirectory(keyFile string) string {
	return filepath.Join(filepath.Dir(keyFile), "watermarks")
}

// MarkFirstStart records beside keyFile that the key has signed nothing. The validator's first start consumes the
// marker. Without it, that start would look like one after the loss of the host.
func MarkFirstStart(keyFile string) error {
	directory := getDefaultWatermarkDirectory(keyFile)
	_, err := os.Stat(directory)
	if errors.Is(err, fs.ErrNotExist) {
		err = createDirectoryForKeyOwner(directory, keyFile)
	}
	if err == nil {
		err = durable.WriteFile(filepath.Join(directory, replica.FirstStartFileName), nil, 0o644)
	}
	if err != nil {
		return fmt.Errorf("mark the first start of %s: %w", keyFile, err)
	}
	return nil
}

// createDirectoryForKeyOwner lets the validator write to a directory that root creates for it.
func createDirectoryForKeyOwner(directory, keyFile string) error {
	info, err := os.Stat(keyFile)
	if err != nil {
		return err
	}
	if err := durable.CreateDirectory(directory, 0o700); err != nil {
		return err
	}
	if owner, hasOwner := info.Sys().(*syscall.Stat_t); hasOwner && os.Geteuid() == 0 && owner.Uid != 0 {
		return os.Lchown(directory, int(owner.Uid), int(owner.Gid))
	}
	return nil
}

var checkWriteAccess = func(directory string) error { return unix.Access(directory, unix.W_OK) }

// ListFirstStartMarkers returns the paths of the markers that exist in the watermark directory and beside the key.
func (c *Config) ListFirstStartMarkers() (paths []string) {
	for _, directory := range slices.Compact([]string{c.GetWatermarkDirectory(), getDefaultWatermarkDirectory(c.KeyFile)}) {
		path := filepath.Join(directory, replica.FirstStartFileName)
		if _, err := os.Stat(path); err == nil {
			paths = append(paths, path)
		}
	}
	return paths
}

// openWatermarkDirectory returns the local location of the watermark, after it has replaced a marker of the first start by a watermark.
func (n *node) openWatermarkDirectory() (archive.Bucket, error) {
	bucket := storage.RecordDirectory{ObjectDirectory: storage.NewObjectDirectory(n.fileSystem, n.config.GetWatermarkDirectory())}
	for _, markerPath := range n.config.ListFirstStartMarkers() {
		// A marker in a read-only directory outlasts the first start. It must not make a restored backup a witness.
		isPermanent := checkWriteAccess(filepath.Dir(markerPath)) != nil
		if n.config.IsReadOnly || isPermanent && storage.HasIdentity(n.fileSystem, n.config.DataDirectory) {
			continue
		}
		if err := archive.CreateWatermark(bucket, n.log.ID); err != nil {
			return nil, fmt.Errorf("watermark_directory: %w", err)
		}
		if isPermanent {
			n.logger.Warn("the marker of the first start is read-only; delete it, or a start after the loss of data_directory and watermark_directory counts as the first", "path", markerPath)
		} else if err := os.Remove(markerPath); err != nil && !errors.Is(err, fs.ErrNotExist) {
			return nil, fmt.Errorf("the marker of the first start must not outlast it: %w", err)
		}
	}
	return bucket, nil
}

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

// CheckFirstStartMarkers returns an error if a marker is in a read-only directory.
// Such a marker would also make a start after the loss of the host count as the first.
func (c *Config) CheckFirstStartMarkers() error {
	for _, markerPath := range c.ListFirstStartMarkers() {
		if err := checkWriteAccess(filepath.Dir(markerPath)); err != nil {
			return newUndeletableMarkerError(markerPath, err)
		}
	}
	return nil
}

func newUndeletableMarkerError(markerPath string, cause error) error {
	return fmt.Errorf("the validator cannot delete the first-start marker %s: %w; "+
		"move it to a writable watermark_directory if the key has never signed in this log, and otherwise delete it", markerPath, cause)
}

// openWatermarkDirectory returns the local location of the watermark, after it has replaced a marker of the first start by a watermark.
func (n *node) openWatermarkDirectory() (archive.Bucket, error) {
	bucket := storage.RecordDirectory{ObjectDirectory: storage.NewObjectDirectory(n.fileSystem, n.config.GetWatermarkDirectory())}
	if n.config.IsReadOnly {
		return bucket, nil
	}
	if err := n.config.CheckFirstStartMarkers(); err != nil {
		return nil, err
	}
	for _, markerPath := range n.config.ListFirstStartMarkers() {
		if err := archive.CreateWatermark(bucket, n.log.ID); err != nil {
			return nil, fmt.Errorf("watermark_directory: %w", err)
		}
		if err := os.Remove(markerPath); err != nil && !errors.Is(err, fs.ErrNotExist) {
			return nil, newUndeletableMarkerError(markerPath, err)
		}
	}
	return bucket, nil
}

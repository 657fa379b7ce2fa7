package node

import (
	"errors"
	"fmt"
	"io/fs"
	"os"
	"path/filepath"
	"sync/atomic"

	"github.com/cockroachdb/pebble/v2/vfs"

	"github.com/pilgrim-cloud/declog/genesis"
	"github.com/pilgrim-cloud/declog/internal/store/archive"
	"github.com/pilgrim-cloud/declog/internal/store/storage"
	"github.com/pilgrim-cloud/declog/signing"
)

func getDefaultWatermarkDirectory(keyFile string) string {
	return filepath.Join(filepath.Dir(keyFile), "watermarks")
}

// writeCountingBucket counts the calls of Put that have not returned.
type writeCountingBucket struct {
	archive.Bucket
	pendingCount *atomic.Int32
}

func (b writeCountingBucket) Put(key string, object []byte) error {
	b.pendingCount.Add(1)
	defer b.pendingCount.Add(-1)
	return b.Bucket.Put(key, object)
}

// describeStalledDirectory returns the setting and the path of the directory that keeps a session from closing.
func (n *node) describeStalledDirectory() string {
	if n.pendingWatermarkWrites.Load() > 0 {
		return "watermark_directory " + n.config.GetWatermarkDirectory()
	}
	return "data_directory " + n.config.DataDirectory
}

// openWatermarkDirectory returns the local location of the watermark, after it has replaced a marker of the first start by a watermark.
func (n *node) openWatermarkDirectory() (archive.Bucket, error) {
	directory := storage.RecordDirectory{ObjectDirectory: storage.NewObjectDirectory(n.fileSystem, n.config.GetWatermarkDirectory())}
	bucket := writeCountingBucket{directory, &n.pendingWatermarkWrites}
	if n.config.IsReadOnly {
		return bucket, nil
	}
	if err := n.consumeFirstStartMarkers(bucket); err != nil {
		return nil, err
	}
	// A replica that cannot record its votes would count as ready and responsive until its first one fails.
	if err := archive.CheckWatermarkIsWritable(bucket, n.log.ID); err != nil {
		return nil, fmt.Errorf("watermark_directory: %w", err)
	}
	return bucket, nil
}

func (n *node) consumeFirstStartMarkers(bucket archive.Bucket) error {
	if err := n.config.CheckFirstStartMarkers(); err != nil {
		if n.log.GetEpoch() <= genesis.Epoch {
			return err
		}
		// Only founders need a marker. Later validators start through the witnesses among their peers.
		n.logger.Warn("ignoring the first-start markers", "error", err)
		return nil
	}
	for _, markerPath := range n.config.ListFirstStartMarkers() {
		if err := archive.CreateWatermark(bucket, n.log.ID); err != nil {
			return fmt.Errorf("watermark_directory: %w", err)
		}
		if err := os.Remove(markerPath); err != nil && !errors.Is(err, fs.ErrNotExist) {
			return newUndeletableMarkerError(markerPath, err)
		}
	}
	return nil
}

// HasLocalState reports whether the validator has a data directory, or a local watermark of the log.
func (c *Config) HasLocalState(logID signing.Digest) bool {
	return storage.HasIdentity(vfs.Default, c.DataDirectory) || !archive.LacksWatermark(storage.NewObjectDirectory(vfs.Default, c.GetWatermarkDirectory()), logID)
}

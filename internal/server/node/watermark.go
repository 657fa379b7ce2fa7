package node

import (
	"context"
	"errors"
	"fmt"
	"io/fs"
	"os"
	"path/filepath"

	"github.com/cockroachdb/pebble/v2/vfs"

	"github.com/pilgrim-cloud/declog/genesis"
	"github.com/pilgrim-cloud/declog/internal/store/archive"
	"github.com/pilgrim-cloud/declog/internal/store/storage"
	"github.com/pilgrim-cloud/declog/signing"
)

func getDefaultWatermarkDirectory(keyFile string) string {
	return filepath.Join(filepath.Dir(keyFile), "watermarks")
}

// checkWatermarkDisk returns an error while the watermark directory is stalled.
func (n *node) checkWatermarkDisk() error {
	if err := n.watermarkQueue.checkProgress(); err != nil {
		return fmt.Errorf("watermark_directory: %w", err)
	}
	return nil
}

// openWatermarkBucket is openWatermarkDirectory for a session, whose end a stalled disk must not delay.
func (n *node) openWatermarkBucket(ctx context.Context) (archive.Bucket, error) {
	if err := n.checkWatermarkDisk(); err != nil {
		n.logger.Error("the replica waits for a stalled disk", "error", err)
	}
	bucket := queuedBucket{runOperation: func(operation func() error) error { return n.watermarkQueue.runOperation(ctx, operation) }}
	if err := bucket.runOperation(func() (err error) { bucket.Bucket, err = n.openWatermarkDirectory(); return err }); err != nil {
		return nil, err
	}
	return bucket, nil
}

// openWatermarkDirectory returns the local location of the watermark, after it has replaced a marker of the first start by a watermark.
func (n *node) openWatermarkDirectory() (archive.Bucket, error) {
	bucket := storage.RecordDirectory{ObjectDirectory: storage.NewObjectDirectory(n.fileSystem, n.config.GetWatermarkDirectory())}
	if err := n.migrateWatermark(bucket); err != nil {
		return nil, err
	}
	if n.config.IsReadOnly {
		return bucket, nil
	}
	if err := n.consumeFirstStartMarkers(bucket); err != nil {
		return nil, err
	}
	n.deleteNextKeyMarkers()
	// A replica that cannot record its votes would count as ready and responsive until its first one fails.
	if err := archive.CheckWatermarkIsWritable(bucket, n.log.ID, n.record); err != nil {
		return nil, fmt.Errorf("watermark_directory: %w", err)
	}
	return bucket, nil
}

// migrateWatermark must precede storage.Open, which upgrades the data directory. Data that was upgraded without
// a migration in bucket has had another watermark directory, so a record of an earlier release does not cover its signatures.
func (n *node) migrateWatermark(bucket archive.Bucket) error {
	isUpgradePending, err := storage.IsUpgradePending(n.fileSystem, n.config.DataDirectory)
	switch {
	case err == nil && !n.config.IsReadOnly:
		// With a first-start marker, a record that is not migrated would become height 0.
		isReinstalled := !isUpgradePending && len(n.config.ListFirstStartMarkers()) == 0
		if err := archive.MigrateWatermark(bucket, n.log.ID, n.record, isReinstalled); err != nil {
			return fmt.Errorf("watermark_directory: %w", err)
		}
		err = storage.ClearUpgradePending(n.fileSystem, n.config.DataDirectory)
	case isUpgradePending:
		err = storage.MarkUpgradePending(n.fileSystem, n.config.DataDirectory)
	}
	if err != nil {
		return fmt.Errorf("open data_directory %s: %w", n.config.DataDirectory, err)
	}
	return nil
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
		if err := archive.CreateWatermark(bucket, n.log.ID, n.record); err != nil {
			return fmt.Errorf("watermark_directory: %w", err)
		}
		if err := os.Remove(markerPath); err != nil && !errors.Is(err, fs.ErrNotExist) {
			return newUndeletableMarkerError(markerPath, err)
		}
	}
	return nil
}

// deleteNextKeyMarkers precedes the first signature with next_key_file. Its markers would otherwise apply once it replaces key_file.
func (n *node) deleteNextKeyMarkers() {
	if n.config.NextKeyFile == "" {
		return
	}
	nextConfig := Config{KeyFile: n.config.NextKeyFile, WatermarkDirectory: n.config.GetWatermarkDirectory()}
	for _, markerPath := range nextConfig.ListFirstStartMarkers() {
		if err := os.Remove(markerPath); err != nil && !errors.Is(err, fs.ErrNotExist) {
			n.logger.Warn("delete the first-start marker of next_key_file", "error", err)
		}
	}
}

// HasLocalState reports whether the validator has a data directory, or a local watermark of the log.
func (c *Config) HasLocalState(logID signing.Digest) bool {
	return storage.HasIdentity(vfs.Default, c.DataDirectory) || !archive.LacksWatermark(storage.NewObjectDirectory(vfs.Default, c.GetWatermarkDirectory()), logID)
}

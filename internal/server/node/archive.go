package node

import (
	"cmp"
	"context"
	"errors"
	"fmt"
	"path/filepath"
	"time"

	"github.com/cockroachdb/pebble/v2/vfs"

	"github.com/pilgrim-cloud/declog/genesis"
	"github.com/pilgrim-cloud/declog/internal/runloop"
	"github.com/pilgrim-cloud/declog/internal/store/archive"
	"github.com/pilgrim-cloud/declog/internal/store/objectstore"
	"github.com/pilgrim-cloud/declog/internal/store/storage"
)

// segmentsPerWindow is the least number of segments whose local data fits in the hot window. With fewer, the window
// could fill before anything is sealed.
const segmentsPerWindow = 4

// ArchiveConfig is the table archive of a node.toml. A zero field has its default value.
type ArchiveConfig struct {
	HotWindowBytes uint64 `toml:"hot_window_bytes,omitempty"`
	// Directory is the object store unless S3 is set. The default is archive in the data directory.
	Directory string                `toml:"directory,omitempty"`
	S3        *objectstore.S3Config `toml:"s3,omitempty"`

	ScrubIntervalSeconds uint32 `toml:"scrub_interval_seconds,omitempty"`
	ScrubBytesPerSecond  uint64 `toml:"scrub_bytes_per_second,omitempty"`
	RepairBytesPerSecond uint64 `toml:"repair_bytes_per_second,omitempty"`
	// IgnoreUnconfirmedRedactions is off because the only current anchor may be a peer's. Set it if a lying peer hides evidence of a
	// read-only backup. See journal/bugs/oa8-backup-serves-redacted-item.md.
	IgnoreUnconfirmedRedactions bool `toml:"ignore_unconfirmed_redactions,omitempty"`
}

func (c *ArchiveConfig) resolvePaths(baseDirectory string) {
	paths := []*string{&c.Directory}
	if c.S3 != nil {
		paths = append(paths, &c.S3.CredentialsFile)
	}
	for _, path := range paths {
		if *path != "" && !filepath.IsAbs(*path) {
			*path = filepath.Join(baseDirectory, *path)
		}
	}
}

func (c *ArchiveConfig) getOptions() archive.Options {
	coldAge, coldScrubInterval := c.S3.GetColdSchedule()
	return archive.Options{
		ColdAge: coldAge, ColdScrubInterval: coldScrubInterval,
		ScrubInterval: time.Duration(c.ScrubIntervalSeconds) * time.Second, ScrubRate: c.ScrubBytesPerSecond, RepairRate: c.RepairBytesPerSecond,
		RepairCoreCount: runloop.GetCoreCount() / 4, IgnoresUnconfirmedRedactions: c.IgnoreUnconfirmedRedactions,
	}
}

// openBucket checks the archive's configuration and returns the object store, whose requests end with ctx.
func (n *node) openBucket(ctx context.Context) (archive.Bucket, error) {
	config := n.config.Archive
	minBytes := segmentsPerWindow * n.log.GetArchiveParameters().GetSegmentBytes() * uint64(n.log.Committee.GetFaultTolerance()+1)
	if size := cmp.Or(config.HotWindowBytes, storage.DefaultHotBytes); size < minBytes {
		err := fmt.Errorf("archive.hot_window_bytes is %d, expected at least %d", size, minBytes)
		if n.log.GetEpoch() == genesis.Epoch {
			return nil, err
		}
		// A membership change can raise the minimum for all validators at once. A full window still gets an early seal.
		n.logger.Warn("the hot window is too small for this epoch, which can delay admission", "error", err)
	}
	if bucket := objectstore.ReopenS3Bucket(ctx, n.earlierSessions.bucket); bucket != nil {
		return bucket, nil
	}
	var err error
	n.earlierSessions.bucket, err = n.config.OpenBucket(ctx, n.fileSystem)
	return n.earlierSessions.bucket, err
}

// OpenBucket returns the validator's object store, whose requests end with ctx.
func (c *Config) OpenBucket(ctx context.Context, fileSystem vfs.FS) (archive.Bucket, error) {
	config := c.Archive
	switch {
	case config.S3 == nil:
		return storage.NewObjectDirectory(fileSystem, cmp.Or(config.Directory, filepath.Join(c.DataDirectory, "archive"))), nil
	case config.Directory != "":
		return nil, errors.New("archive has both directory and s3, expected one object store")
	}
	bucket, err := objectstore.OpenS3Bucket(ctx, *config.S3)
	if err != nil {
		return nil, fmt.Errorf("archive.s3: %w", err)
	}
	return bucket, nil
}

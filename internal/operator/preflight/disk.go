package preflight

import (
	"cmp"
	"crypto/rand"
	"errors"
	"io/fs"
	"os"
	"path/filepath"
	"slices"
	"time"

	"github.com/cockroachdb/pebble/v2/vfs"
	"golang.org/x/sys/unix"

	"github.com/pilgrim-cloud/declog/internal/durable"
	"github.com/pilgrim-cloud/declog/internal/server/node"
	"github.com/pilgrim-cloud/declog/internal/store/safety"
	"github.com/pilgrim-cloud/declog/internal/store/storage"
)

const (
	syncCount = 25
	// syncBytes is about what a validator writes per block at peak load.
	syncBytes = 128 << 10
	// A new leader needs minSyncsPerLeaderTimeout fsyncs in sequence to prove progress. syncsPerLeaderTimeout leaves a margin.
	minSyncsPerLeaderTimeout, syncsPerLeaderTimeout = 2, 10
	gibibyte                                        = 1 << 30
)

func checkDisk(config node.Config, self *node.Identity) []Result {
	if err := os.MkdirAll(config.DataDirectory, 0o700); err != nil {
		return []Result{newResult("disk", StatusFail, "%v", err)}
	}
	return []Result{
		checkDataIdentity(config.DataDirectory, self),
		checkWatermarkDirectory(config, self),
		checkSpace(config.DataDirectory, cmp.Or(config.Archive.HotWindowBytes, storage.DefaultHotBytes)),
		checkSync(config.DataDirectory, time.Duration(self.Log.Parameters.GetLeaderTimeoutMs())*time.Millisecond),
	}
}

func checkDataIdentity(directory string, self *node.Identity) Result {
	const name = "data"
	options := storage.Options{FS: vfs.Default, Directory: directory, LogID: self.Log.ID}
	if self.Self >= 0 {
		options.Validator = self.Log.GetMemberNumber(self.Peers[self.Self].Name)
	} else if storage.HasIdentity(options.FS, directory) {
		return newResult(name, StatusWarning, "data_directory %s holds a validator's data, and the log does not name the owner of the key yet", directory)
	}
	if err := storage.CheckIdentity(options); err != nil {
		return newResult(name, StatusFail, "data_directory %s: %v", directory, err)
	}
	return newResult(name, StatusPass, "%s is empty or belongs to this validator", directory)
}

func checkWatermarkDirectory(config node.Config, self *node.Identity) Result {
	const name = "watermark"
	directory := config.GetWatermarkDirectory()
	if relative, err := filepath.Rel(config.DataDirectory, directory); err == nil && filepath.IsLocal(relative) {
		return newResult(name, StatusFail, "watermark_directory %s is in data_directory, so it would be lost with it", directory)
	}
	probePath := filepath.Join(directory, "preflight")
	if err := cmp.Or(durable.CreateDirectory(directory, 0o700), durable.WriteFile(probePath, nil, 0o600), os.Remove(probePath)); err != nil {
		return newResult(name, StatusFail, "watermark_directory: %v", err)
	}
	if self.Self >= 0 {
		location := config.LocateSafetyFile(vfs.Default, self.Log.ID, self.Peers[self.Self].Name)
		switch _, err := safety.Read(location); {
		case err == nil:
			return newResult(name, StatusPass, "%s is writable, and has the validator's safety file", directory)
		case !safety.IsAbsent(err):
			return newResult(name, StatusFail, "%v", err)
		case errors.Is(err, fs.ErrNotExist) && safety.HasConvertibleWatermark(location):
			return newResult(name, StatusPass, "%s is writable, and has the validator's watermark of release 0.3", directory)
		case !location.IsEmpty():
			return newResult(name, StatusWarning, "%v; the validator signs nothing until enough peers confirm the history", err)
		}
	}
	isDeletable := func(path string) bool { return unix.Access(filepath.Dir(path), unix.W_OK) == nil }
	if slices.ContainsFunc(config.ListBlankSafetyFiles(self.Key), isDeletable) {
		return newResult(name, StatusPass, "%s is writable, and the key has a blank safety file", directory)
	}
	return newResult(name, StatusWarning, "%s has no safety file of this validator, so it can rejoin a log but not begin one; "+
		"move the watermark directory with the data, or see 'declog format --help'", directory)
}

// checkSpace counts the data that is already in directory toward the hot window.
func checkSpace(directory string, windowBytes uint64) Result {
	const name = "disk"
	usage, err := vfs.Default.GetDiskUsage(directory)
	if err != nil {
		return newResult(name, StatusFail, "%v", err)
	}
	usableBytes := usage.AvailBytes
	err = filepath.WalkDir(directory, func(_ string, entry fs.DirEntry, err error) error {
		if err != nil {
			return nil // An unreadable directory, such as lost+found, is not the validator's.
		}
		info, err := entry.Info()
		if err == nil {
			usableBytes += uint64(info.Size())
		}
		return err
	})
	if err != nil {
		return newResult(name, StatusFail, "%v", err)
	}
	status := StatusPass
	if usableBytes < windowBytes {
		status = StatusFail
	}
	return newResult(name, status, "%s can hold %.1f GiB; archive.hot_window_bytes needs %.1f GiB",
		directory, float64(usableBytes)/gibibyte, float64(windowBytes)/gibibyte)
}

func checkSync(directory string, leaderTimeout time.Duration) Result {
	const name = "fsync"
	durations, err := measureSyncs(directory)
	if err != nil {
		return newResult(name, StatusFail, "%v", err)
	}
	slices.Sort(durations)
	median, status := durations[len(durations)/2], StatusPass
	limit, target := leaderTimeout/minSyncsPerLeaderTimeout, leaderTimeout/syncsPerLeaderTimeout
	if median > limit {
		status = StatusFail
	} else if median > target {
		status = StatusWarning
	}
	return newResult(name, status, "a write of %d KiB with fsync takes %s (median) to %s (maximum); the median should be at most %s, and must be at most %s",
		syncBytes>>10, median.Round(10*time.Microsecond), slices.Max(durations).Round(10*time.Microsecond), target, limit)
}

func measureSyncs(directory string) (durations []time.Duration, err error) {
	file, err := os.CreateTemp(directory, "preflight-")
	if err != nil {
		return nil, err
	}
	defer func() { err = errors.Join(err, file.Close(), os.Remove(file.Name())) }()
	content := make([]byte, syncBytes)
	_, _ = rand.Read(content) // crypto/rand.Read never returns an error.
	for range syncCount {
		startedAt := time.Now()
		if _, err := file.Write(content); err != nil {
			return nil, err
		}
		if err := file.Sync(); err != nil {
			return nil, err
		}
		durations = append(durations, time.Since(startedAt))
	}
	return durations, nil
}

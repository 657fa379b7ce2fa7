package safety

import (
	"errors"
	"math"

	"github.com/cockroachdb/pebble/v2/vfs"

	"github.com/pilgrim-cloud/declog/genesis"
	"github.com/pilgrim-cloud/declog/internal/legacy/store/watermarkvotes"
	pb "github.com/pilgrim-cloud/declog/proto/declog/v1"
)

// Releases 0.2 and 0.3 kept a watermark in the watermark directory, and signed nothing below its height.

// fenceHeight is a height that no log reaches.
const fenceHeight = math.MaxUint64

// GetCertifiedHeight returns the height that the state of a data directory proves, whose last epoch starts with log.
func GetCertifiedHeight(log *genesis.Log, state *pb.SafetyState) uint64 {
	return max(state.GetCertificates().GetHighestCertificate().GetHeader().GetHeight(), log.Committee.Origin.GetHeight())
}

// ReadEarlierHeight returns the greatest height in the intact watermarks that earlier releases have left for the owner, or 0.
func ReadEarlierHeight(location Location) (maxHeight uint64, err error) {
	for _, key := range location.listEarlierKeys() {
		height, _, err := readWatermarkRecord(location.openDirectory(), key)
		if err != nil && !IsAbsent(err) {
			return 0, err
		}
		if height != fenceHeight {
			maxHeight = max(maxHeight, height)
		}
	}
	return maxHeight, nil
}

func (l Location) listEarlierKeys() []string {
	return []string{l.formatLocalKey(watermarkName), l.formatOwnerlessKey()}
}

// HasConvertibleWatermark reports whether the owner has a watermark of release 0.3 that can confirm its data directory.
func HasConvertibleWatermark(location Location) bool {
	height, extension, err := readWatermarkRecord(location.openDirectory(), location.formatLocalKey(watermarkName))
	return err == nil && height != fenceHeight && watermarkvotes.IsConvertible(extension)
}

// convertWatermark returns dataState if it covers the owner's watermark of release 0.3, and otherwise the minimum height.
// A watermark of release 0.2 confirms nothing, because it may be stale or another validator's.
func convertWatermark(location Location, log *genesis.Log, dataState *pb.SafetyState) (*pb.SafetyState, uint64, error) {
	minHeight, err := ReadEarlierHeight(location)
	if err != nil {
		return nil, 0, err
	}
	height, extension, err := readWatermarkRecord(location.openDirectory(), location.formatLocalKey(watermarkName))
	switch {
	case err != nil && !IsAbsent(err):
		return nil, 0, err
	// The heights differ after a fence, and if release 0.2 ran last.
	case err != nil || height != minHeight || GetCertifiedHeight(log, dataState) < height || !watermarkvotes.AreCovered(dataState, height, extension):
		return nil, minHeight, nil
	case dataState == nil:
		return NewState(log), 0, nil
	default:
		return dataState, 0, nil
	}
}

// fenceEarlierReleases raises both earlier watermarks to fenceHeight.
func fenceEarlierReleases(location Location) error {
	directory, temporaryKey := location.openDirectory(), location.formatOwnerlessKey()+".fence"+location.formatSuffix()
	for _, key := range location.listEarlierKeys() {
		path := location.getKeyPath(key)
		if height, _, _ := readWatermarkRecord(directory, key); height != fenceHeight && !directory.HasCorruptInode(key) { // An earlier release cannot read that either.
			// Validators that share the directory would share the temporary file of a Put of the ownerless key.
			if err := directory.Put(temporaryKey, encodeWatermark(fenceHeight)); err != nil {
				return err
			}
			if err := location.FS.Rename(location.getKeyPath(temporaryKey), path); err != nil {
				return err
			}
		}
		// An earlier process may have stopped after the rename.
		if err := syncDirectory(location.FS, location.FS.PathDir(path)); err != nil {
			return err
		}
	}
	return nil
}

func syncDirectory(fileSystem vfs.FS, path string) error {
	directory, err := fileSystem.OpenDir(path)
	if err != nil {
		return err
	}
	return errors.Join(directory.Sync(), directory.Close())
}

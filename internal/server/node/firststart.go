package node

import (
	"bytes"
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
	"github.com/pilgrim-cloud/declog/signing"
)

// A first-start marker states that a key has signed nothing. Only the creation of the key, or an operator, creates one.
// Other commands only move or delete it, so repeating them on a reinstalled host declares no second first start.

// markerKeyPrefix begins a marker that applies to one key. Any other marker is an operator's, and applies to each key.
const markerKeyPrefix = "unused key "

var checkWriteAccess = func(directory string) error { return unix.Access(directory, unix.W_OK) }

// getKeygenMarkerPath returns the path of the marker of a key that is not yet known to be a validator's.
func getKeygenMarkerPath(keyFile string) string {
	return filepath.Join(filepath.Dir(keyFile), "."+filepath.Base(keyFile)+".unused")
}

// listMarkerPaths returns the usual path in directory, and the one for validators whose keys share a directory.
func listMarkerPaths(directory, keyFile string) []string {
	path := filepath.Join(directory, replica.FirstStartFileName)
	return []string{path, path + "-" + filepath.Base(keyFile)}
}

func formatMarker(keyFile string) ([]byte, error) {
	key, err := signing.ReadKeyFile(keyFile)
	if err != nil {
		return nil, err
	}
	return fmt.Appendf(nil, "%s%x\n", markerKeyPrefix, key.GetPublicKey()), nil
}

// isMarkerOfKey reports whether markerPath exists and applies to the key in keyFile.
func isMarkerOfKey(markerPath, keyFile string) bool {
	if info, err := os.Stat(markerPath); err != nil || info.Size() == 0 { // An operator's marker need not be readable.
		return err == nil
	}
	content, readErr := os.ReadFile(markerPath)
	expected, keyErr := formatMarker(keyFile)
	return readErr == nil && keyErr == nil && (bytes.Equal(content, expected) || !bytes.HasPrefix(content, []byte(markerKeyPrefix)))
}

func writeMarker(markerPath, keyFile string) error {
	content, err := formatMarker(keyFile)
	if err != nil {
		return err
	}
	if err := durable.WriteFile(markerPath, content, 0o644); err != nil {
		return err
	}
	return os.Chmod(markerPath, 0o644) // The validator's user must read it despite the umask of root.
}

// MarkKeyUnused records beside keyFile that the caller has just generated its key.
func MarkKeyUnused(keyFile string) error {
	return writeMarker(getKeygenMarkerPath(keyFile), keyFile)
}

// MoveKeygenMarker moves the marker of MarkKeyUnused to the default watermark directory, where a confined validator
// can delete it. isMarked reports whether that directory has a marker for the key afterward.
func MoveKeygenMarker(keyFile string) (isMarked bool, err error) {
	if isMarkerOfKey(getKeygenMarkerPath(keyFile), keyFile) {
		if err := MarkFirstStart(keyFile); err != nil {
			return false, err
		}
		return true, DeleteKeygenMarker(keyFile)
	}
	return len((&Config{KeyFile: keyFile}).ListFirstStartMarkers()) > 0, nil
}

// DeleteKeygenMarker deletes the marker of MarkKeyUnused, if it exists.
func DeleteKeygenMarker(keyFile string) error {
	if _, err := os.Stat(getKeygenMarkerPath(keyFile)); errors.Is(err, fs.ErrNotExist) {
		return nil
	}
	return os.Remove(getKeygenMarkerPath(keyFile))
}

// MarkFirstStart records in the default watermark directory that the key has signed nothing. The validator's first start
// consumes the marker. Without it, that start would look like one after the loss of the host.
func MarkFirstStart(keyFile string) error {
	directory := getDefaultWatermarkDirectory(keyFile)
	paths := listMarkerPaths(directory, keyFile)
	if _, err := os.Stat(paths[0]); err == nil && !isMarkerOfKey(paths[0], keyFile) {
		paths = paths[1:]
	}
	_, err := os.Stat(directory)
	if errors.Is(err, fs.ErrNotExist) {
		err = createDirectoryForKeyOwner(directory, keyFile)
	}
	if err == nil {
		err = writeMarker(paths[0], keyFile)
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

// ListFirstStartMarkers returns the paths of the key's markers in the watermark directory and beside the key.
func (c *Config) ListFirstStartMarkers() (paths []string) {
	for _, directory := range slices.Compact([]string{c.GetWatermarkDirectory(), getDefaultWatermarkDirectory(c.KeyFile)}) {
		paths = append(paths, listMarkerPaths(directory, c.KeyFile)...)
	}
	return slices.DeleteFunc(append(paths, getKeygenMarkerPath(c.KeyFile)), func(path string) bool { return !isMarkerOfKey(path, c.KeyFile) })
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
		"move it to a writable watermark_directory, as %s, if the key has never signed in this log, and otherwise delete it", markerPath, cause, replica.FirstStartFileName)
}

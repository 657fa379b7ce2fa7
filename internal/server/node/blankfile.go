package node

import (
	"crypto/sha256"
	"errors"
	"fmt"
	"os"
	"path/filepath"
	"slices"
	"strings"

	"golang.org/x/sys/unix"

	"github.com/pilgrim-cloud/declog/internal/durable"
	"github.com/pilgrim-cloud/declog/signing"
)

// A blank safety file is that of a key that has signed nothing. It is empty and named after the key, because a key precedes
// its log and its validator's name. The first start replaces it with the validator's safety file. Only the generation
// of a key and Format create one, so no command that is repeated on a reinstalled host does.
// Its name is blank-KEY-IDENTITY.safety. It is valid while IDENTITY is the digest of its inode number and birth time, so not as a copy.

func getDefaultWatermarkDirectory(keyFile string) string {
	return filepath.Join(filepath.Dir(keyFile), "watermarks")
}

const blankFileExtension = ".safety"

func formatBlankFilePrefix(key signing.PrivateKey) string {
	return fmt.Sprintf("blank-%.8x", key.GetPublicKey())
}

// computeLocalSuffix returns the end of the name under which the file at path is a valid local blank file.
func computeLocalSuffix(path string) (string, error) {
	var status unix.Stat_t
	if err := unix.Stat(path, &status); err != nil {
		return "", fmt.Errorf("stat %s: %w", path, err)
	}
	return fmt.Sprintf("-%.8x%s", sha256.Sum256(fmt.Append(nil, status.Ino, readBirthTimeNs(path))), blankFileExtension), nil
}

func (c *Config) getBlankFilePath(key signing.PrivateKey, suffix string) string {
	return filepath.Join(c.GetWatermarkDirectory(), formatBlankFilePrefix(key)+suffix)
}

// CreateBlankSafetyFile records that key has signed nothing, and returns the file's path. It uses only KeyFile and WatermarkDirectory.
func (c *Config) CreateBlankSafetyFile(key signing.PrivateKey) (string, error) {
	temporaryPath := c.getBlankFilePath(key, blankFileExtension)
	err := durable.CreateDirectory(c.GetWatermarkDirectory(), 0o700)
	if err == nil {
		err = durable.WriteFile(temporaryPath, nil, 0o600)
	}
	if err != nil {
		return "", fmt.Errorf("create the blank safety file of %s: %w", c.KeyFile, err)
	}
	suffix, err := computeLocalSuffix(temporaryPath)
	if err != nil {
		return "", err
	}
	path := c.getBlankFilePath(key, suffix)
	return path, errors.Join(os.Rename(temporaryPath, path), syncParentDirectory(path))
}

// ListBlankSafetyFiles returns the valid blank files of key. It also searches the default watermark directory, because the generation of a key reads no configuration.
func (c *Config) ListBlankSafetyFiles(key signing.PrivateKey) (originals []string) {
	for _, directory := range slices.Compact([]string{c.GetWatermarkDirectory(), getDefaultWatermarkDirectory(c.KeyFile)}) {
		files, _ := os.ReadDir(directory) // Without a blank file, the validator waits for its peers.
		for _, file := range files {
			suffix, isOfKey := strings.CutPrefix(file.Name(), formatBlankFilePrefix(key))
			if !isOfKey {
				continue
			}
			path := filepath.Join(directory, file.Name())
			if localSuffix, err := computeLocalSuffix(path); err == nil && suffix == localSuffix {
				originals = append(originals, path)
			}
		}
	}
	return originals
}

// takeBlankSafetyFile reports whether it has durably deleted a blank file. One that remains would also apply after the loss of the host.
func (c *Config) takeBlankSafetyFile(key signing.PrivateKey) (isTaken bool, err error) {
	for _, path := range c.ListBlankSafetyFiles(key) {
		removeErr := removeDurably(path)
		isTaken, err = isTaken || removeErr == nil, errors.Join(err, removeErr)
	}
	return isTaken, err
}

func removeDurably(path string) error {
	if err := os.Remove(path); err != nil {
		return err
	}
	return syncParentDirectory(path)
}

func syncParentDirectory(path string) error {
	directory, err := os.Open(filepath.Dir(path))
	if err != nil {
		return err
	}
	return errors.Join(directory.Sync(), directory.Close())
}

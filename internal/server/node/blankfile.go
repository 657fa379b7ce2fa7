package node

import (
	"errors"
	"fmt"
	"os"
	"path/filepath"
	"slices"

	"github.com/pilgrim-cloud/declog/internal/durable"
	"github.com/pilgrim-cloud/declog/signing"
)

// A blank safety file is that of a key that has signed nothing. It is empty and named after the key, because a key precedes
// its log and its validator's name. The first start replaces it with the validator's safety file. Only the generation
// of a key and Format create one, so no command that is repeated on a reinstalled host does.

func getDefaultWatermarkDirectory(keyFile string) string {
	return filepath.Join(filepath.Dir(keyFile), "watermarks")
}

func getBlankSafetyFilePath(directory string, key signing.PrivateKey) string {
	return filepath.Join(directory, fmt.Sprintf("blank-%.8x.safety", key.GetPublicKey()))
}

// CreateBlankSafetyFile records that key has signed nothing. It uses only KeyFile and WatermarkDirectory.
func (c *Config) CreateBlankSafetyFile(key signing.PrivateKey) error {
	err := durable.CreateDirectory(c.GetWatermarkDirectory(), 0o700)
	if err == nil {
		err = durable.WriteFile(getBlankSafetyFilePath(c.GetWatermarkDirectory(), key), nil, 0o600)
	}
	if err != nil {
		return fmt.Errorf("create the blank safety file of %s: %w", c.KeyFile, err)
	}
	return nil
}

// ListBlankSafetyFiles also searches the default watermark directory, because the generation of a key reads no configuration.
func (c *Config) ListBlankSafetyFiles(key signing.PrivateKey) (paths []string) {
	for _, directory := range slices.Compact([]string{c.GetWatermarkDirectory(), getDefaultWatermarkDirectory(c.KeyFile)}) {
		if _, err := os.Stat(getBlankSafetyFilePath(directory, key)); err == nil {
			paths = append(paths, getBlankSafetyFilePath(directory, key))
		}
	}
	return paths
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
	directory, err := os.Open(filepath.Dir(path))
	if err != nil {
		return err
	}
	return errors.Join(directory.Sync(), directory.Close())
}

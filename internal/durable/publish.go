package durable

import (
	"crypto/rand"
	"io/fs"
	"os"
	"path/filepath"
)

// PublishFile is like CreateFile, but neither a concurrent reader nor a crash can see a part of the content.
func PublishFile(path string, content []byte, permissions fs.FileMode) error {
	temporaryPath := filepath.Join(filepath.Dir(path), "."+rand.Text()+".tmp")
	file, err := os.OpenFile(temporaryPath, os.O_WRONLY|os.O_CREATE|os.O_EXCL, permissions)
	if err != nil {
		return err
	}
	defer os.Remove(temporaryPath)
	if err := writeAndClose(file, content); err != nil {
		return err
	}
	if err := os.Link(temporaryPath, path); err != nil {
		return err
	}
	return syncDirectory(filepath.Dir(path))
}

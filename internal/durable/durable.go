// Package durable writes files that survive a power loss once the call has returned.
package durable

import (
	"crypto/rand"
	"errors"
	"io/fs"
	"os"
	"path/filepath"
)

// WriteFile replaces the file at path atomically. A link, device or pipe, such as /dev/stdout, is written in place.
// It never replaces a private key.
func WriteFile(path string, content []byte, permissions fs.FileMode) error {
	if err := CheckReplaceable(path); err != nil {
		return err
	}
	if info, err := os.Lstat(path); err == nil {
		if !info.Mode().IsRegular() {
			return os.WriteFile(path, content, permissions)
		}
		permissions = info.Mode().Perm()
	}
	temporaryPath := filepath.Join(filepath.Dir(path), "."+rand.Text()+".tmp")
	file, err := os.OpenFile(temporaryPath, os.O_WRONLY|os.O_CREATE|os.O_EXCL, permissions)
	if err != nil {
		return &fs.PathError{Op: "open", Path: path, Err: errors.Unwrap(err)}
	}
	defer os.Remove(temporaryPath)
	if err := writeAndClose(file, content); err != nil {
		return err
	}
	if err := os.Rename(temporaryPath, path); err != nil {
		return err
	}
	return syncDirectory(filepath.Dir(path))
}

// CreateFile is like WriteFile, but fails with fs.ErrExist if path exists.
func CreateFile(path string, content []byte, permissions fs.FileMode) error {
	file, err := os.OpenFile(path, os.O_WRONLY|os.O_CREATE|os.O_EXCL, permissions)
	if err == nil {
		err = writeAndClose(file, content)
	}
	if err != nil {
		return err
	}
	return syncDirectory(filepath.Dir(path))
}

func writeAndClose(file *os.File, content []byte) error {
	_, err := file.Write(content)
	return errors.Join(err, file.Sync(), file.Close())
}

// CreateDirectory creates the directory at path and its missing ancestors.
func CreateDirectory(path string, permissions fs.FileMode) error {
	if _, err := os.Stat(path); !errors.Is(err, fs.ErrNotExist) {
		return err
	}
	parent := filepath.Dir(filepath.Clean(path))
	if err := CreateDirectory(parent, permissions); err != nil {
		return err
	}
	return errors.Join(os.MkdirAll(path, permissions), syncDirectory(parent))
}

// RenameDirectory moves a directory whose files are synced to another name within its parent.
func RenameDirectory(oldPath, newPath string) error {
	if err := syncDirectory(oldPath); err != nil {
		return err
	}
	return errors.Join(os.Rename(oldPath, newPath), syncDirectory(filepath.Dir(newPath)))
}

func syncDirectory(path string) error {
	directory, err := os.Open(path)
	if err != nil {
		return err
	}
	return errors.Join(directory.Sync(), directory.Close())
}

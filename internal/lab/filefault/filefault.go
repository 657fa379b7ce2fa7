// Package filefault damages files that a test's validator or store has open.
package filefault

import (
	"bytes"
	"errors"
	"os"
	"sync"
	"syscall"

	"github.com/cockroachdb/pebble/v2/vfs"
	"github.com/cockroachdb/pebble/v2/vfs/errorfs"
)

// FS is the operating system's file system, with unreadable files.
type FS struct {
	vfs.FS
	mutex      sync.Mutex
	unreadable map[string]unreadableFile
}

type unreadableFile struct {
	// file keeps the inode number from being reused.
	file *os.File
	err  error
	// isInodeCorrupt extends err to all operations on the name.
	isInodeCorrupt bool
}

// New returns an FS without faults.
func New() *FS {
	files := &FS{unreadable: map[string]unreadableFile{}}
	files.FS = errorfs.Wrap(vfs.Default, errorfs.InjectorFunc(files.injectReadError))
	return files
}

func (f *FS) injectReadError(operation errorfs.Op) error {
	f.mutex.Lock()
	defer f.mutex.Unlock()
	fault, isFound := f.unreadable[operation.Path]
	if !isFound || !fault.isInodeCorrupt && operation.Kind != errorfs.OpFileRead && operation.Kind != errorfs.OpFileReadAt {
		return nil
	}
	damaged, damagedErr := fault.file.Stat()
	current, currentErr := os.Stat(operation.Path)
	if errors.Join(damagedErr, currentErr) == nil && os.SameFile(damaged, current) {
		// Callers tell the errors of local files from those of a network by this type, which package os returns.
		return &os.PathError{Op: "read", Path: operation.Path, Err: fault.err}
	}
	delete(f.unreadable, operation.Path)
	return fault.file.Close()
}

// FailReads makes each read of the file at path return readError, until another file has that path.
func (f *FS) FailReads(path string, readError error) error {
	file, err := os.Open(path)
	if err == nil {
		f.mutex.Lock()
		defer f.mutex.Unlock()
		f.unreadable[path] = unreadableFile{file: file, err: readError}
	}
	return err
}

// CorruptInode makes each operation on the name at path fail as ext4 does, until its directory is renamed.
func (f *FS) CorruptInode(path string) error {
	if err := f.FailReads(path, syscall.EBADMSG); err != nil {
		return err
	}
	f.mutex.Lock()
	defer f.mutex.Unlock()
	fault := f.unreadable[path]
	fault.isInodeCorrupt = true
	f.unreadable[path] = fault
	return nil
}

// Rename fails if newPath has a corrupt inode. errorfs passes only oldPath to its injector.
func (f *FS) Rename(oldPath, newPath string) error {
	if err := f.injectReadError(errorfs.Op{Kind: errorfs.OpRename, Path: newPath}); err != nil {
		return err
	}
	return f.FS.Rename(oldPath, newPath)
}

// RemoveAll fails if a file in the directory at path has a corrupt inode.
func (f *FS) RemoveAll(path string) error {
	names, _ := f.List(path) // The path may be a file, or absent.
	for _, name := range names {
		if _, err := f.Stat(f.PathJoin(path, name)); errors.Is(err, syscall.EBADMSG) {
			return err
		}
	}
	return f.FS.RemoveAll(path)
}

// Faults has each kind of damage to the file at path, by name.
var Faults = map[string]func(files *FS, path string) error{
	"delete": func(_ *FS, path string) error { return os.Remove(path) },
	"truncate": func(_ *FS, path string) error {
		info, err := os.Stat(path)
		if err != nil {
			return err
		}
		return os.Truncate(path, info.Size()/2)
	},
	"replace": func(_ *FS, path string) error {
		return Replace(path, func(content []byte) []byte { return bytes.Repeat([]byte{'x'}, len(content)) })
	},
	"read error": func(files *FS, path string) error { return files.FailReads(path, syscall.EIO) },
}

// Replace renames a new file with the edited content to path.
func Replace(path string, edit func(content []byte) []byte) error {
	content, err := os.ReadFile(path)
	if err == nil {
		err = os.WriteFile(path+".new", edit(content), 0o600)
	}
	if err != nil {
		return err
	}
	return os.Rename(path+".new", path)
}

package storage

import (
	"errors"
	"io"
	"io/fs"
	"path"
	"slices"

	"github.com/cockroachdb/pebble/v2/vfs"
)

// ObjectDirectory is an object store in a directory. It implements archive.Bucket.
type ObjectDirectory struct{ root directory }

// NewObjectDirectory returns the object store at rootPath, which the first Put creates.
func NewObjectDirectory(fileSystem vfs.FS, rootPath string) *ObjectDirectory {
	return &ObjectDirectory{directory{fileSystem, rootPath}}
}

// Put replaces an object atomically and durably.
func (o *ObjectDirectory) Put(key string, data []byte) error {
	parent := o.root.getChild(path.Dir(key))
	if err := parent.create(); err != nil {
		return err
	}
	if err := parent.replaceFile(path.Base(key), data); err != nil {
		return err
	}
	return parent.sync()
}

// Get returns a whole object.
func (o *ObjectDirectory) Get(key string) ([]byte, error) { return o.root.readSuffix(key, 0) }

// GetIntactPages is Get for an object with its own checksums. It returns zeros for each page that has a read fault,
// and no data if the inode has one.
func (o *ObjectDirectory) GetIntactPages(key string) ([]byte, error) {
	data, _, err := o.root.readIntactPages(key, 0)
	return data, err
}

// GetRange returns length bytes of an object from offset.
func (o *ObjectDirectory) GetRange(key string, offset, length uint64) ([]byte, error) {
	file, err := o.root.fs.Open(o.root.getPath(key))
	if err != nil {
		return nil, err
	}
	defer file.Close()
	data := make([]byte, length)
	if _, err := io.ReadFull(io.NewSectionReader(file, int64(offset), int64(length)), data); errors.Is(err, io.EOF) {
		return nil, io.ErrUnexpectedEOF
	} else if err != nil {
		return nil, err
	}
	return data, nil
}

// List returns the sorted keys of the objects in a directory.
func (o *ObjectDirectory) List(directoryKey string) ([]string, error) {
	keys, err := o.root.fs.List(o.root.getPath(directoryKey))
	if errors.Is(err, fs.ErrNotExist) {
		return nil, nil
	}
	for i, name := range keys {
		keys[i] = path.Join(directoryKey, name)
	}
	slices.Sort(keys)
	return keys, err
}

// Delete removes an object.
func (o *ObjectDirectory) Delete(key string) error { return o.root.fs.Remove(o.root.getPath(key)) }

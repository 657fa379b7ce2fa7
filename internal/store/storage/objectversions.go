package storage

import (
	"errors"
	"fmt"
	"io/fs"
)

// ListVersions returns the size and the modification time of each object in a directory, by key.
func (o *ObjectDirectory) ListVersions(directoryKey string) (map[string]string, error) {
	keys, err := o.List(directoryKey)
	if err != nil {
		return nil, err
	}
	versions := map[string]string{}
	for _, key := range keys {
		if info, err := o.root.fs.Stat(o.root.getPath(key)); err == nil {
			versions[key] = fmt.Sprint(info.Size(), " ", info.ModTime().UnixNano())
		} else if !errors.Is(err, fs.ErrNotExist) {
			versions[key] = "" // One corrupt inode must not hide the other objects.
		}
	}
	return versions, nil
}

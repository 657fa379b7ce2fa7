package storage

import (
	"crypto/rand"
	"errors"
	"path"
)

// The name of a corrupt inode can be neither opened, deleted nor replaced until fsck has run. Its directory can still be renamed.

func (d directory) hasCorruptInode(name string) bool {
	_, err := d.fs.Stat(d.getPath(name))
	return IsReadFault(err)
}

// moveAside renames d to NAME.damaged-RANDOM, which nothing reads again, and creates an empty d.
func (d directory) moveAside() (directory, error) {
	moved := directory{d.fs, d.path + ".damaged-" + rand.Text()[:8]}
	if err := d.fs.Rename(d.path, moved.path); err != nil {
		return moved, err
	}
	return moved, d.create()
}

// releaseName makes name available again if its inode is corrupt, by moving all intact files to a new directory.
// A crash can leave some of them behind, so the caller must tolerate their loss.
func (d directory) releaseName(name string) error {
	if !d.hasCorruptInode(name) {
		return nil
	}
	names, err := d.fs.List(d.path)
	if err != nil {
		return err
	}
	moved, err := d.moveAside()
	for _, other := range names {
		if err == nil && other != name && !moved.hasCorruptInode(other) {
			err = d.fs.Rename(moved.getPath(other), d.getPath(other))
		}
	}
	return errors.Join(err, d.sync())
}

// ReleaseKey lets Put replace an object whose inode is corrupt. A crash can lose the other objects in its directory.
func (o *ObjectDirectory) ReleaseKey(key string) error {
	return o.root.getChild(path.Dir(key)).releaseName(path.Base(key))
}

// HasCorruptInode reports whether an object can be neither read nor replaced.
func (o *ObjectDirectory) HasCorruptInode(key string) bool { return o.root.hasCorruptInode(key) }

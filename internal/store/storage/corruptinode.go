package storage

import (
	"crypto/rand"
	"errors"
	"io/fs"
	"path"
	"strconv"
	"strings"
	"syscall"
)

// The name of a corrupt inode can be neither opened, deleted nor replaced until fsck has run. Its directory can still be renamed.

func (d directory) hasCorruptInode(name string) bool {
	_, err := d.fs.Stat(d.getPath(name))
	return IsReadFault(err)
}

// replacementInfix differs from the names that operators give their copies, such as log.1 or log.20270110.
const replacementInfix = ".replacement-"

// resolveName returns the name that a file or subdirectory of the data directory has now, because that directory cannot be renamed.
// NAME.replacement-1 replaces a NAME whose inode is corrupt, NAME.replacement-2 replaces that, and so on. The highest stays in use after fsck.
// EIO replaces nothing, because it may be transient, and the data would be dropped.
func (d directory) resolveName(name string) (string, error) {
	generation, resolved := 0, name
	names, err := d.fs.List(d.path)
	if err != nil && !errors.Is(err, fs.ErrNotExist) {
		return "", err
	}
	for _, other := range names {
		suffix, hasPrefix := strings.CutPrefix(other, name+replacementInfix)
		if number, err := strconv.Atoi(suffix); hasPrefix && err == nil && number > generation {
			generation, resolved = number, other
		}
	}
	if _, err := d.fs.Stat(d.getPath(resolved)); IsReadFault(err) && !errors.Is(err, syscall.EIO) {
		return name + replacementInfix + strconv.Itoa(generation+1), nil
	}
	return resolved, nil
}

// resolveNames maps each of names to the result of resolveName.
func (d directory) resolveNames(names ...string) (resolved map[string]string, err error) {
	resolved = map[string]string{}
	for _, name := range names {
		if resolved[name], err = d.resolveName(name); err != nil {
			return nil, err
		}
	}
	return resolved, nil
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

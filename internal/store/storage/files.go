package storage

import (
	"encoding/binary"
	"errors"
	"fmt"
	"io"
	"io/fs"
	"slices"
	"sync"

	"github.com/cockroachdb/pebble/v2/vfs"

	"github.com/pilgrim-cloud/declog/signing"
)

const (
	maxOpenFiles    = 32
	checksumBytes   = 4
	temporarySuffix = ".tmp"
	// maxSyncBytes bounds the part of a large file behind which a sync of the log can wait in the disk's queue.
	maxSyncBytes = 1 << 20
	// pageBytes is the unit in which the operating system reports a bad sector.
	pageBytes = 4096
)

// directory resolves file names in one directory of a file system.
type directory struct {
	fs   vfs.FS
	path string
}

func (d directory) getPath(name string) string { return d.fs.PathJoin(d.path, name) }

func (d directory) getChild(name string) directory { return directory{d.fs, d.getPath(name)} }

// create creates the directory and any missing ancestors durably.
func (d directory) create() error {
	parent := directory{d.fs, d.fs.PathDir(d.path)}
	if _, err := d.fs.Stat(parent.path); errors.Is(err, fs.ErrNotExist) && parent.path != d.path {
		if err := parent.create(); err != nil {
			return err
		}
	}
	if err := d.fs.MkdirAll(d.path, 0o700); err != nil {
		return err
	}
	return parent.sync()
}

func (d directory) sync() error {
	file, err := d.fs.OpenDir(d.path)
	if err != nil {
		return err
	}
	return errors.Join(file.Sync(), file.Close())
}

// updateFile calls update on the named file, which it creates if necessary.
func (d directory) updateFile(name string, update func(vfs.File) error) error {
	file, err := d.fs.OpenReadWrite(d.getPath(name), vfs.WriteCategoryUnspecified)
	if err != nil {
		return err
	}
	return errors.Join(update(file), file.Close())
}

// removeFile deletes a file that is no longer needed. One with a corrupt inode cannot be deleted, and stays.
func (d directory) removeFile(name string) error {
	if err := d.fs.Remove(d.getPath(name)); !isDataLoss(err) {
		return err
	}
	return nil
}

// readSuffix returns the named file's content from offset on.
func (d directory) readSuffix(name string, offset int64) ([]byte, error) {
	file, err := d.fs.Open(d.getPath(name))
	if err != nil {
		return nil, err
	}
	defer file.Close()
	info, err := file.Stat()
	if err != nil || info.Size() <= offset {
		return nil, err
	}
	data := make([]byte, info.Size()-offset)
	count, err := file.ReadAt(data, offset)
	if errors.Is(err, io.EOF) {
		err = nil
	}
	return data[:count], err
}

// readIntactPages is readSuffix, but returns zeros for each page that has a read fault, and no data if the inode has one.
func (d directory) readIntactPages(name string, offset int64) (data []byte, hasReadFault bool, err error) {
	if data, err = d.readSuffix(name, offset); !IsReadFault(err) {
		return data, false, err
	}
	if data, err = d.readByPage(name, offset); IsReadFault(err) {
		return nil, true, nil
	}
	return data, true, err
}

func (d directory) readByPage(name string, offset int64) ([]byte, error) {
	file, err := d.fs.Open(d.getPath(name))
	if err != nil {
		return nil, err
	}
	defer file.Close()
	info, err := file.Stat()
	if err != nil {
		return nil, err
	}
	data := make([]byte, max(info.Size(), offset))
	for start := offset; start < info.Size(); start += pageBytes - start%pageBytes {
		page := data[start:min(start+pageBytes-start%pageBytes, info.Size())]
		if _, err := file.ReadAt(page, start); isDataLoss(err) {
			clear(page)
		} else if err != nil {
			return nil, err
		}
	}
	return data[offset:], nil
}

// writeChecksummed replaces the named file atomically with a version byte, payload and a checksum.
// The version is that of the file's format, so the previous release can read what a later one writes.
func (d directory) writeChecksummed(name string, payload []byte) error {
	return d.writeVersioned(name, payload, signing.BaseVersion)
}

// writeVersioned is writeChecksummed for a file that releases before the protocol version must refuse.
func (d directory) writeVersioned(name string, payload []byte, version uint32) error {
	data := append(append(make([]byte, 0, 1+len(payload)+checksumBytes), byte(version)), payload...)
	data = binary.BigEndian.AppendUint32(data, computeChecksum(0, data))
	return d.replaceFile(name, data)
}

// replaceFile replaces the named file atomically. The replacement is durable after the next sync of the directory.
func (d directory) replaceFile(name string, data []byte) error {
	temporaryPath := d.getPath(name + temporarySuffix)
	file, err := d.fs.Create(temporaryPath, vfs.WriteCategoryUnspecified)
	if err != nil {
		return err
	}
	for offset := 0; err == nil && offset < max(len(data), 1); offset += maxSyncBytes {
		if _, err = file.WriteAt(data[offset:min(offset+maxSyncBytes, len(data))], int64(offset)); err == nil {
			err = file.SyncData()
		}
	}
	if err = errors.Join(err, file.Close()); err != nil {
		return err
	}
	return d.fs.Rename(temporaryPath, d.getPath(name))
}

// readChecksummed returns the payload that writeChecksummed stored.
func (d directory) readChecksummed(name string) ([]byte, error) {
	payload, _, err := d.readVersioned(name)
	return payload, err
}

// readVersioned is readChecksummed, and also returns the version of the file.
func (d directory) readVersioned(name string) (payload []byte, version uint32, err error) {
	data, err := d.readSuffix(name, 0)
	if err != nil {
		return nil, 0, err
	}
	end := len(data) - checksumBytes
	if end < 1 || binary.BigEndian.Uint32(data[end:]) != computeChecksum(0, data[:end]) {
		return nil, 0, fmt.Errorf("%w: checksum mismatch in %s", ErrCorrupt, d.getPath(name))
	}
	if err := signing.CheckProtocolVersion(d.getPath(name), uint32(data[0])); err != nil {
		return nil, 0, err
	}
	return data[1:end:end], uint32(data[0]), nil
}

// isDataLoss reports whether a read failed because the data is missing or damaged, as opposed to a
// transient cause such as the limit on open files.
func isDataLoss(err error) bool {
	return errors.Is(err, ErrCorrupt) || errors.Is(err, fs.ErrNotExist) || errors.Is(err, io.EOF) || IsReadFault(err)
}

// IsReadFault reports whether err means that the disk or the file system has damaged a file.
func IsReadFault(err error) bool {
	return slices.ContainsFunc(readFaults, func(fault error) bool { return errors.Is(err, fault) })
}

// fileCache reads files through at most maxOpenFiles descriptors, evicted in opening order.
type fileCache struct {
	fs    vfs.FS
	mutex sync.RWMutex // held during each read, so that eviction never closes a file in use
	files map[fileID]vfs.File
	order []fileID
}

// fileID names a numbered file: a log segment or a segment of a slot table.
type fileID struct {
	directoryPath string
	number        uint64
}

func formatFileNumber(number uint64) string { return fmt.Sprintf("%010d", number) }

func (c *fileCache) readAt(id fileID, buffer []byte, offset int64) error {
	c.mutex.RLock()
	file, isOpen := c.files[id]
	if isOpen {
		defer c.mutex.RUnlock()
	} else {
		c.mutex.RUnlock()
		c.mutex.Lock()
		defer c.mutex.Unlock()
		var err error
		if file, err = c.openFile(id); err != nil {
			return err
		}
	}
	_, err := file.ReadAt(buffer, offset)
	return err
}

func (c *fileCache) openFile(id fileID) (vfs.File, error) {
	if file, isOpen := c.files[id]; isOpen {
		return file, nil
	}
	file, err := c.fs.Open(c.fs.PathJoin(id.directoryPath, formatFileNumber(id.number)))
	if err != nil {
		return nil, err
	}
	if len(c.order) == maxOpenFiles {
		c.evictFile(0)
	}
	c.files[id], c.order = file, append(c.order, id)
	return file, nil
}

func (c *fileCache) evictFile(position int) {
	_ = c.files[c.order[position]].Close() // The file is read-only.
	delete(c.files, c.order[position])
	c.order = slices.Delete(c.order, position, position+1)
}

func (c *fileCache) closeFile(id fileID) {
	c.mutex.Lock()
	defer c.mutex.Unlock()
	if position := slices.Index(c.order, id); position >= 0 {
		c.evictFile(position)
	}
}

func (c *fileCache) close() {
	c.mutex.Lock()
	defer c.mutex.Unlock()
	for len(c.order) > 0 {
		c.evictFile(0)
	}
}

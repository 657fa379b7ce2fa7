// Package safety stores what a validator must remember if its data directory is lost or restored: the safety file
// with its voting state, and the watermark with a finalized height. All functions block.
package safety

import (
	"bytes"
	"crypto/sha256"
	"errors"
	"fmt"
	"io/fs"

	"github.com/cockroachdb/pebble/v2/vfs"

	"github.com/pilgrim-cloud/declog/genesis"
	"github.com/pilgrim-cloud/declog/internal/store/storage"
	pb "github.com/pilgrim-cloud/declog/proto/declog/v1"
	"github.com/pilgrim-cloud/declog/signing"
)

const (
	fileName    = "safety"
	fileVersion = 1
	// A record has at most about these sizes, for its header and for each validator's part of three certificates.
	baseRecordBytes, recordBytesPerValidator = 1024, 256
)

// Owner is a validator of a log. Owners have separate files, so they can share a directory or an object store.
type Owner struct {
	LogID signing.Digest
	Name  string
}

func (o Owner) formatLogKey() string { return fmt.Sprintf("%.8x", o.LogID[:]) }

func (o Owner) formatSuffix() string { return fmt.Sprintf("-%.8x", sha256.Sum256([]byte(o.Name))) }

// formatLocalKey returns the path of one of the owner's files, relative to the watermark directory.
func (o Owner) formatLocalKey(name string) string {
	return o.formatLogKey() + o.formatSuffix() + "/" + name
}

// Location names a validator's safety file.
type Location struct {
	FS vfs.FS
	// Directory is the watermark directory.
	Directory string
	Owner
}

// GetPath returns the path of the safety file.
func (l Location) GetPath() string { return l.getKeyPath(l.formatLocalKey(fileName)) }

func (l Location) getKeyPath(key string) string { return l.FS.PathJoin(l.Directory, key) }

func (l Location) openDirectory() *storage.ObjectDirectory {
	return storage.NewObjectDirectory(l.FS, l.Directory)
}

// IsEmpty reports that the directory has neither a safety file of the owner nor its watermark, whether intact or not.
func (l Location) IsEmpty() bool {
	return l.lacksKey(l.formatLocalKey(fileName)) && l.lacksKey(l.formatLocalKey(watermarkName))
}

func (l Location) lacksKey(key string) bool {
	_, err := l.FS.Stat(l.getKeyPath(key))
	return errors.Is(err, fs.ErrNotExist)
}

// IsAbsent reports whether an error of Read or ReadWatermark means that the file is missing or corrupt.
func IsAbsent(err error) bool { return errors.Is(err, fs.ErrNotExist) || errors.Is(err, ErrCorrupt) }

// readContent returns zeros, whose checksum is wrong, for a sector that is unreadable.
func (l Location) readContent() ([]byte, error) {
	return l.openDirectory().GetIntactPages(l.formatLocalKey(fileName))
}

// Read returns the state in a safety file, and writes nothing.
func Read(location Location) (*pb.SafetyState, error) {
	content, err := location.readContent()
	if err != nil {
		return nil, err
	}
	state, err := decodeFile(content, location.Owner)
	if err != nil {
		return nil, fmt.Errorf("safety file %s: %w", location.GetPath(), err)
	}
	return state, nil
}

func decodeFile(content []byte, owner Owner) (*pb.SafetyState, error) {
	encoded, err := decodeSlots(content)
	record := &pb.SafetyRecord{}
	if err == nil {
		err = signing.Unmarshal(encoded, record)
	}
	switch {
	case err != nil:
		return nil, err
	case record.GetVersion() != fileVersion:
		return nil, fmt.Errorf("it has version %d, expected %d", record.GetVersion(), fileVersion)
	case uint64(len(content)) != copyCount*slotCount*record.GetSlotBytes():
		return nil, fmt.Errorf("%w: its size is %d bytes, expected %d", ErrCorrupt, len(content), copyCount*slotCount*record.GetSlotBytes())
	case !bytes.Equal(record.GetLogId(), owner.LogID[:]) || record.GetValidator() != owner.Name:
		return nil, fmt.Errorf("it belongs to %q of log %x, expected %q of log %s", record.GetValidator(), record.GetLogId(), owner.Name, owner.LogID)
	}
	return record.GetState(), nil
}

// File writes a safety file. It is not safe for concurrent use, and must not be used after an error.
// Its user holds the lock of the data directory, and calls Save or Discard before each signature. Then:
//
//  1. An intact file covers every vote and timeout of its owner.
//  2. Once the owner has signed, earlier releases refuse to sign with this directory.
//
// States:
//
//	State      Condition                   The file on disk                    Next state
//	absent     sequence == 0               is missing or corrupt               discarded, by Discard; intact, by Save
//	discarded  sequence == 0, isDiscarded  is empty, and so counts as corrupt  intact, by Save
//	intact     sequence > 0                has the state of the last Save      none; each Save overwrites the older slot
//
// Create returns an intact File, and so does Open if it finds a state.
type File struct {
	location     Location
	initialState *pb.SafetyState
	minHeight    uint64

	slotBytes int
	// sequence is that of the last write, which went to slot sequence%slotCount. It is 0 until this File has written both slots.
	sequence    uint64
	isDiscarded bool
}

func newFile(location Location, log *genesis.Log) *File {
	return &File{location: location, slotBytes: computeSlotBytes(baseRecordBytes + recordBytesPerValidator*len(log.Validators))}
}

// Create writes a safety file with state, and replaces any other. log is the start of the current epoch.
func Create(location Location, log *genesis.Log, state *pb.SafetyState) (*File, error) {
	file := newFile(location, log)
	file.initialState = state
	return file, file.Save(state)
}

// NewState returns the state of a key that has signed nothing.
func NewState(log *genesis.Log) *pb.SafetyState {
	return &pb.SafetyState{Version: signing.FormatVersion, Epoch: log.GetEpoch()}
}

// Open reads the safety file, or creates it from dataState if the watermark of release 0.3 confirms that state.
// It fails unless the directory is writable.
func Open(location Location, log *genesis.Log, dataState *pb.SafetyState) (*File, error) {
	state, err := Read(location)
	file := newFile(location, log)
	if errors.Is(err, fs.ErrNotExist) {
		state, file.minHeight, err = convertWatermark(location, log, dataState)
	}
	switch {
	case err != nil && !errors.Is(err, ErrCorrupt):
		return nil, err
	case state != nil:
		// The last process may have left a slot unsynced or incomplete.
		return Create(location, log, state)
	}
	directory, probeKey := location.openDirectory(), location.formatLocalKey("probe")
	if err := directory.Put(probeKey, make([]byte, copyCount*slotCount*file.slotBytes)); err != nil {
		return nil, err
	}
	return file, directory.Delete(probeKey)
}

// GetInitialState returns the state at Open. If the file was absent, that is nil, and minHeight is the height
// in the watermark of an earlier release, or 0.
func (f *File) GetInitialState() (state *pb.SafetyState, minHeight uint64) {
	return f.initialState, f.minHeight
}

// Save makes state durable. All calls but the first take one write for each copy, and one fdatasync.
// It then reads the file by its path, and replaces one that has been deleted, truncated, replaced or damaged.
func (f *File) Save(state *pb.SafetyState) error {
	record := signing.Marshal(&pb.SafetyRecord{
		Version: fileVersion, LogId: f.location.LogID[:], Validator: f.location.Name, SlotBytes: uint64(f.slotBytes), State: state,
	})
	if requiredBytes := computeSlotBytes(len(record)); requiredBytes > f.slotBytes {
		f.slotBytes, f.sequence = 2*requiredBytes, 0
		return f.Save(state)
	}
	if f.sequence++; f.sequence == 1 {
		return f.replaceFile(record)
	}
	if err := f.writeSlot(record); err != nil && !errors.Is(err, fs.ErrNotExist) {
		return err
	}
	if f.hasRecord(record) {
		return nil
	}
	return f.replaceFile(record)
}

// hasRecord reports whether the next Open would find record.
func (f *File) hasRecord(record []byte) bool {
	content, err := f.location.readContent()
	if err != nil || len(content) != copyCount*slotCount*f.slotBytes {
		return false
	}
	stored, err := decodeSlots(content)
	return err == nil && bytes.Equal(stored, record)
}

func (f *File) writeSlot(record []byte) error {
	file, err := f.location.FS.OpenReadWrite(f.location.GetPath(), vfs.WriteCategoryUnspecified)
	if err != nil {
		return err
	}
	slot := encodeSlot(f.sequence, record, countSectors(len(record)))
	for index := int64(f.sequence % slotCount); index < copyCount*slotCount && err == nil; index += slotCount {
		_, err = file.WriteAt(slot, index*int64(f.slotBytes))
	}
	if err == nil {
		err = file.SyncData()
	}
	return errors.Join(err, file.Close())
}

// replaceFile writes both slots atomically. It precedes the fence, which destroys what a conversion needs.
func (f *File) replaceFile(record []byte) error {
	content := bytes.Repeat(encodeSlot(f.sequence, record, f.slotBytes/sectorBytes), copyCount*slotCount)
	return f.putContent(content)
}

func (f *File) putContent(content []byte) error {
	directory, key := f.location.openDirectory(), f.location.formatLocalKey(fileName)
	if err := directory.ReleaseKey(key); err != nil {
		return err
	}
	if err := directory.Put(key, content); err != nil {
		return err
	}
	return fenceEarlierReleases(f.location)
}

// Discard precedes a signature while the file is absent. Afterwards, neither a file that becomes readable again
// nor an unconverted watermark can deny that signature. It must not follow Save.
func (f *File) Discard() error {
	if f.isDiscarded {
		return nil
	}
	f.isDiscarded = true
	return f.putContent(nil)
}

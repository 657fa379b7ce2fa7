package storage

import (
	"crypto/sha256"
	"encoding/binary"
	"errors"
	"fmt"
	"maps"
	"slices"
	"sync/atomic"

	"github.com/cockroachdb/pebble/v2/vfs"
)

const slotsPerFile = 1 << 20

type tableID uint8

const (
	entryTable tableID = iota // entry index -> location
	blockTable                // block height -> location
	nodeTable                 // post-order position -> Merkle hash
	tableCount
)

var (
	tableNames      = [tableCount]string{"entries", "blocks", "tree"}
	tableValueBytes = [tableCount]int{locationBytes, locationBytes, sha256.Size}
)

// slotTable is an array of fixed-width slots, each a value and its checksum, in sparse files.
// A slot that was never written fails its checksum.
type slotTable struct {
	id        tableID
	directory directory
	files     *fileCache
	// unsyncedFiles is guarded by Store.flushMutex, and buffer by Store.mutex.
	unsyncedFiles map[uint64]struct{}
	buffer        slotBuffer
	// unreadableFile is the number of a file with a read fault, which the scrub has yet to replace, or nil.
	unreadableFile atomic.Pointer[uint64]
}

func (t *slotTable) getSlotBytes() uint64 { return uint64(tableValueBytes[t.id] + checksumBytes) }

// locateOffset returns the file and the offset in it of a byte of the table.
func (t *slotTable) locateOffset(offset uint64) (fileNumber uint64, fileOffset int64) {
	fileBytes := slotsPerFile * t.getSlotBytes()
	return offset / fileBytes, int64(offset % fileBytes)
}

func (t *slotTable) computeChecksum(number uint64, value []byte) uint32 {
	return computeChecksum(number<<2|uint64(t.id), value)
}

// putSlot queues a slot. The caller holds s.mutex.
func (s *Store) putSlot(id tableID, number uint64, value []byte) {
	table := &s.tables[id]
	buffer, slotBytes := &table.buffer, table.getSlotBytes()
	if len(buffer.runs) == 0 || buffer.runs[len(buffer.runs)-1].getEnd() != number*slotBytes || number%slotsPerFile == 0 {
		buffer.runs = append(buffer.runs, slotRun{offset: number * slotBytes})
	}
	run := &buffer.runs[len(buffer.runs)-1]
	run.data = append(run.data, value...)
	stored := run.data[len(run.data)-len(value):] // Unlike value, it is on the heap already.
	run.data = binary.BigEndian.AppendUint32(run.data, table.computeChecksum(number, stored))
	buffer.queuedBytes += int(slotBytes)
	s.storedBytes += slotBytes
}

// slotRange holds the unverified slots from number first on.
type slotRange struct {
	table *slotTable
	first uint64
	data  []byte
}

// readSlots reads the slots from first to end with at most one system call. After an error, and beyond the file of
// slot first, some or all of them are invalid.
func (s *Store) readSlots(id tableID, first, end uint64) (slots slotRange, err error) {
	table := &s.tables[id]
	offset, endOffset := first*table.getSlotBytes(), end*table.getSlotBytes()
	s.mutex.Lock()
	runs := table.buffer.listOverlapping(offset, endOffset)
	s.mutex.Unlock()
	data := make([]byte, endOffset-offset)
	if !slices.ContainsFunc(runs, func(run slotRun) bool { return run.offset <= offset && endOffset <= run.getEnd() }) {
		fileNumber, fileOffset := table.locateOffset(offset)
		if err = table.files.readAt(fileID{table.directory.path, fileNumber}, data, fileOffset); IsReadFault(err) {
			table.unreadableFile.Store(new(fileNumber))
		}
	}
	for _, run := range runs {
		start := max(offset, run.offset)
		copy(data[start-offset:], run.data[start-run.offset:])
	}
	return slotRange{table, first, data}, err
}

// getValue returns the value of a slot in the range, or nil if the slot is invalid.
func (r slotRange) getValue(number uint64) []byte {
	slot, valueBytes := r.data[(number-r.first)*r.table.getSlotBytes():], tableValueBytes[r.table.id]
	value := slot[:valueBytes:valueBytes]
	isZero := !slices.ContainsFunc(value, func(element byte) bool { return element != 0 })
	if isZero || binary.BigEndian.Uint32(slot[valueBytes:]) != r.table.computeChecksum(number, value) {
		return nil
	}
	return value
}

func (s *Store) readSlot(id tableID, number uint64) ([]byte, error) {
	slots, err := s.readSlots(id, number, number+1)
	if err != nil || slots.getValue(number) == nil {
		// The cached descriptor may be that of a lost file, which a later write has created anew.
		table := &s.tables[id]
		table.files.closeFile(fileID{table.directory.path, number / slotsPerFile})
		slots, err = s.readSlots(id, number, number+1)
	}
	if err != nil {
		return nil, err
	}
	if value := slots.getValue(number); value != nil {
		return value, nil
	}
	return nil, fmt.Errorf("%w: slot %d of table %s", ErrCorrupt, number, tableNames[id])
}

// flushSlots writes the writable slots of a table. The caller holds s.flushMutex.
func (s *Store) flushSlots(table *slotTable) error {
	s.mutex.Lock()
	runs := table.buffer.listWritable()
	s.mutex.Unlock()
	for _, run := range runs {
		fileNumber, fileOffset := table.locateOffset(run.offset)
		table.unsyncedFiles[fileNumber] = struct{}{}
		err := table.directory.updateFile(formatFileNumber(fileNumber), func(file vfs.File) error {
			_, err := file.WriteAt(run.data, fileOffset)
			return err
		})
		if IsReadFault(err) { // A write into an unreadable page would fail after each start.
			err = errors.Join(err, table.replaceUnreadableFile(fileNumber))
		}
		if err != nil {
			return fmt.Errorf("write table %s: %w", tableNames[table.id], err)
		}
	}
	s.mutex.Lock()
	defer s.mutex.Unlock()
	table.buffer.markWritten(runs)
	return nil
}

// replaceUnreadableFile replaces a file that has a read fault with a copy of its intact pages. The caller holds Store.flushMutex.
func (t *slotTable) replaceUnreadableFile(number uint64) error {
	name := formatFileNumber(number)
	data, hasReadFault, err := t.directory.readIntactPages(name, 0)
	if err != nil || !hasReadFault {
		return err
	}
	defer t.files.closeFile(fileID{t.directory.path, number})
	if err := t.directory.releaseName(name); err != nil {
		return err
	}
	if err := t.directory.replaceFile(name, data); err != nil {
		return err
	}
	return t.directory.sync()
}

func (t *slotTable) sync() error {
	if len(t.unsyncedFiles) == 0 {
		return nil
	}
	for _, number := range slices.Sorted(maps.Keys(t.unsyncedFiles)) {
		if err := t.directory.updateFile(formatFileNumber(number), vfs.File.SyncData); err != nil {
			return err
		}
	}
	clear(t.unsyncedFiles)
	return t.directory.sync()
}

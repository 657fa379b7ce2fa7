package storage

import (
	"encoding/binary"
	"fmt"
	"maps"
	"slices"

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
	tableValueBytes = [tableCount]int{locationBytes, locationBytes, len(slotValue{})}
)

// slotID holds a table in its two lowest bits and a slot number in the others.
type slotID uint64

func makeSlotID(table tableID, number uint64) slotID { return slotID(number<<2) | slotID(table) }
func (id slotID) getTable() tableID                  { return tableID(id & 3) }
func (id slotID) getNumber() uint64                  { return uint64(id >> 2) }

// slotValue is a Merkle hash, or a location followed by zeros.
type slotValue [32]byte

// slotTable is an array of fixed-width slots, each a value and its checksum, in sparse files.
// A slot that was never written fails its checksum.
type slotTable struct {
	id        tableID
	directory directory
	files     *fileCache
	// unsyncedFiles is guarded by Store.flushMutex.
	unsyncedFiles map[uint64]struct{}
}

func (t *slotTable) getSlotBytes() int { return tableValueBytes[t.id] + checksumBytes }

func (t *slotTable) getOffset(number uint64) int64 {
	return int64(number%slotsPerFile) * int64(t.getSlotBytes())
}

func (t *slotTable) readSlot(id slotID) (value slotValue, err error) {
	data := make([]byte, t.getSlotBytes())
	number := id.getNumber()
	if err := t.files.readAt(fileID{t.directory.path, number / slotsPerFile}, data, t.getOffset(number)); err != nil {
		return value, err
	}
	valueBytes := tableValueBytes[t.id]
	copy(value[:], data[:valueBytes])
	if value == (slotValue{}) || binary.BigEndian.Uint32(data[valueBytes:]) != computeChecksum(uint64(id), data[:valueBytes]) {
		return slotValue{}, fmt.Errorf("%w: slot %d of table %s", ErrCorrupt, number, tableNames[t.id])
	}
	return value, nil
}

// writeSlots writes this table's share of updates in order, with one write per run of adjacent slots.
func (t *slotTable) writeSlots(updates []update[slotID, slotValue]) error {
	var run []byte
	var first, next uint64
	for _, pending := range updates {
		if pending.key.getTable() != t.id {
			continue
		}
		number := pending.key.getNumber()
		if number != next || number%slotsPerFile == 0 {
			if err := t.writeRun(first, run); err != nil {
				return err
			}
			first, run = number, run[:0]
		}
		offset := len(run)
		run = append(run, pending.value[:tableValueBytes[t.id]]...)
		run = binary.BigEndian.AppendUint32(run, computeChecksum(uint64(pending.key), run[offset:]))
		next = number + 1
	}
	return t.writeRun(first, run)
}

func (t *slotTable) writeRun(first uint64, run []byte) error {
	if len(run) == 0 {
		return nil
	}
	t.unsyncedFiles[first/slotsPerFile] = struct{}{}
	return t.directory.updateFile(formatFileNumber(first/slotsPerFile), func(file vfs.File) error {
		_, err := file.WriteAt(run, t.getOffset(first))
		return err
	})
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

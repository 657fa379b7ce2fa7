package ledger

import (
	"encoding/binary"
	"fmt"
	"slices"
)

const (
	// writeRecordBytes holds a conflictKey, then a 48-bit time and a 48-bit entry index, both big-endian.
	writeRecordBytes      = 20
	writeRecordsPerBucket = 1 << 13
	// maxWriteKeys is 70 minutes of 2,000 distinct keys per second.
	maxWriteKeys = 1 << 23
)

// writeRecord says that the change of an entry wrote a key no later than timeMs.
type writeRecord struct {
	key        conflictKey
	timeMs     int64
	entryIndex uint64
}

func decodeWriteRecord(encoded []byte) writeRecord {
	const mask = 1<<48 - 1
	return writeRecord{key: conflictKey(encoded), timeMs: int64(binary.BigEndian.Uint64(encoded[6:]) & mask), entryIndex: binary.BigEndian.Uint64(encoded[12:]) & mask}
}

func appendUint48(encoded []byte, value uint64) []byte {
	return binary.BigEndian.AppendUint32(binary.BigEndian.AppendUint16(encoded, uint16(value>>32)), uint32(value))
}

// writeHistory maps each key to its latest write. It is a log that is cleaned from the front, so that snapshots share its buckets.
// Every bucket but the last is full. A record is live if it is the last of its key.
type writeHistory struct {
	buckets []*bucket
	// positions holds the number of each live record, and firstPosition that of the first in buckets. Numbers wrap around.
	positions             conflictIndex[uint32]
	firstPosition         uint32
	keyCount, recordCount int
}

func (h *writeHistory) findWrite(key conflictKey) (_ writeRecord, isFound bool) {
	position, isFound := h.positions.findValue(key)
	if !isFound {
		return writeRecord{}, false
	}
	offset := position - h.firstPosition
	return decodeWriteRecord(h.buckets[offset/writeRecordsPerBucket].data[offset%writeRecordsPerBucket*writeRecordBytes:]), true
}

// addWrite is replaceWrite, except that the key's time does not decrease.
func (h *writeHistory) addWrite(record writeRecord, monotonicMs int64) {
	previous, _ := h.findWrite(record.key)
	record.timeMs = max(record.timeMs, previous.timeMs)
	h.replaceWrite(record, monotonicMs)
}

func (h *writeHistory) replaceWrite(record writeRecord, monotonicMs int64) {
	if h.recordCount%writeRecordsPerBucket == 0 {
		h.buckets = append(h.buckets, &bucket{data: make([]byte, 0, min(h.recordCount, writeRecordsPerBucket)*writeRecordBytes)})
	}
	newest := h.buckets[len(h.buckets)-1]
	newest.data, newest.usedAtMs = appendUint48(appendUint48(append(newest.data, record.key[:]...), uint64(record.timeMs)), record.entryIndex), monotonicMs
	if _, isFound := h.positions.findValue(record.key); !isFound {
		h.keyCount++
	}
	h.positions.setValue(record.key, h.firstPosition+uint32(h.recordCount))
	h.recordCount++
}

// pruneWrites forgets writes that are older than retentionMs or exceed maxKeyCount, and returns the latest time among them, or 0.
// It also moves live records to the end while most records are dead.
func (h *writeHistory) pruneWrites(monotonicMs, timeMs, retentionMs int64, maxKeyCount int) (forgottenMs int64) {
	for len(h.buckets) > 0 {
		oldest := h.buckets[0]
		isForgotten := monotonicMs-oldest.usedAtMs > retentionMs || h.keyCount > maxKeyCount
		if !isForgotten && h.recordCount <= 2*h.keyCount+writeRecordsPerBucket {
			break
		}
		position, count := h.firstPosition, len(oldest.data)/writeRecordBytes
		h.buckets, h.firstPosition, h.recordCount = slices.Delete(h.buckets, 0, 1), position+uint32(count), h.recordCount-count
		for encoded := range slices.Chunk(oldest.data, writeRecordBytes) {
			record := decodeWriteRecord(encoded)
			switch livePosition, _ := h.positions.findValue(record.key); {
			case livePosition != position:
			case isForgotten || timeMs-record.timeMs > retentionMs:
				h.positions.removeKey(record.key)
				h.keyCount--
				forgottenMs = max(forgottenMs, record.timeMs)
			default:
				h.replaceWrite(record, monotonicMs)
			}
			position++
		}
	}
	return forgottenMs
}

func (h *writeHistory) restoreBucket(b bucket) error {
	if len(b.data) == 0 || len(b.data)%writeRecordBytes != 0 || len(b.data) > writeRecordsPerBucket*writeRecordBytes || h.recordCount%writeRecordsPerBucket != 0 {
		return fmt.Errorf("write bucket has %d bytes and follows %d records, expected 1 to %d records of %d bytes after full buckets",
			len(b.data), h.recordCount, writeRecordsPerBucket, writeRecordBytes)
	}
	h.buckets, h.recordCount = append(h.buckets, &b), h.recordCount+len(b.data)/writeRecordBytes
	return nil
}

// restorePositions follows the last call of restoreBucket.
func (h *writeHistory) restorePositions() {
	h.positions.addSources(len(h.buckets), func(source int, add func(conflictKey, uint32)) {
		for offset := range len(h.buckets[source].data) / writeRecordBytes {
			add(conflictKey(h.buckets[source].data[offset*writeRecordBytes:]), uint32(source*writeRecordsPerBucket+offset))
		}
	}, func(_, later uint32) uint32 { return later })
	for _, shard := range &h.positions {
		h.keyCount += len(shard)
	}
}

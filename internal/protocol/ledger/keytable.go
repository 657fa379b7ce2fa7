package ledger

import (
	"bytes"
	"encoding/binary"
	"fmt"
	"maps"
	"slices"
	"sort"
)

const (
	// keyRecordBytes holds a conflictKey, a 48-bit value and 32 index bits, all big-endian.
	keyRecordBytes = 18
	// keyShardCount is the number of values of a key's first byte.
	keyShardCount        = 256
	journalBucketRecords = 1 << 11
	maxPageBytes         = (1 << 16) * keyRecordBytes
)

// keyRecord is an element of a keyTable. An absent key has the value 0.
type keyRecord struct {
	key   conflictKey
	value int64
	// indexBits holds the low bits of an entry index.
	indexBits uint32
}

func decodeKeyRecord(encoded []byte) keyRecord {
	return keyRecord{key: conflictKey(encoded), value: int64(binary.BigEndian.Uint64(encoded[6:]) & (1<<48 - 1)), indexBits: binary.BigEndian.Uint32(encoded[14:])}
}

func (r keyRecord) appendEncoded(encoded []byte) []byte {
	encoded = binary.BigEndian.AppendUint16(append(encoded, r.key[:]...), uint16(r.value>>32))
	return binary.BigEndian.AppendUint32(binary.BigEndian.AppendUint32(encoded, uint32(r.value)), r.indexBits)
}

// keyTable is a map of millions of keys whose buckets snapshots share, and of which a restore indexes only the journal.
//
// Updates are appended to the journal. Each full journal bucket causes the pages of one shard to be rewritten, in turn.
// After keyShardCount buckets, all records of the oldest have thus reached the pages, and it is dropped.
type keyTable struct {
	// pages are immutable, not empty, and together in ascending order of key. None spans two shards.
	pages           []*bucket
	pageRecordCount int
	// journal is oldest first. Each bucket has the number of the shard that it causes to be rewritten, and then its records.
	journal []*bucket
	// positions locates, by shard, the last record of each key in the journal.
	positions [keyShardCount]map[conflictKey]journalPosition
}

type journalPosition struct {
	bucketShard uint8
	byteOffset  uint16
}

func (t *keyTable) readJournal(position journalPosition) keyRecord {
	return decodeKeyRecord(t.journal[position.bucketShard-t.journal[0].data[0]].data[position.byteOffset:])
}

func (t *keyTable) findRecord(key conflictKey) keyRecord {
	if position, isFound := t.positions[key[0]][key]; isFound {
		return t.readJournal(position)
	}
	if end := sort.Search(len(t.pages), func(number int) bool { return bytes.Compare(t.pages[number].data[:len(key)], key[:]) > 0 }); end > 0 {
		page := t.pages[end-1].data
		number, isFound := sort.Find(len(page)/keyRecordBytes, func(number int) int { return bytes.Compare(key[:], page[number*keyRecordBytes:][:len(key)]) })
		if isFound {
			return decodeKeyRecord(page[number*keyRecordBytes:])
		}
	}
	return keyRecord{key: key}
}

// setRecord may forget any record whose value is at most obsoleteValue. It reports whether it has rewritten a shard.
func (t *keyTable) setRecord(record keyRecord, obsoleteValue int64) (hasRewritten bool) {
	const fullBytes = 1 + journalBucketRecords*keyRecordBytes
	if len(t.journal) == 0 {
		t.journal = []*bucket{{data: []byte{0}}}
	}
	newest := t.journal[len(t.journal)-1]
	newest.data = record.appendEncoded(newest.data)
	if t.indexRecord(newest, len(newest.data)-keyRecordBytes); len(newest.data) < fullBytes {
		return false
	}
	t.rewriteShard(newest.data[0], obsoleteValue)
	if len(t.journal) == keyShardCount {
		oldest := t.journal[0].data
		for encoded := range slices.Chunk(oldest[1:], keyRecordBytes) {
			if key := conflictKey(encoded); t.positions[key[0]][key].bucketShard == oldest[0] {
				delete(t.positions[key[0]], key)
			}
		}
		t.journal = slices.Delete(t.journal, 0, 1)
	}
	t.journal = append(t.journal, &bucket{data: append(make([]byte, 0, fullBytes), newest.data[0]+1)})
	return true
}

func (t *keyTable) indexRecord(b *bucket, byteOffset int) {
	key := conflictKey(b.data[byteOffset:])
	if t.positions[key[0]] == nil {
		t.positions[key[0]] = map[conflictKey]journalPosition{}
	}
	t.positions[key[0]][key] = journalPosition{bucketShard: b.data[0], byteOffset: uint16(byteOffset)}
}

// rewriteShard merges the journal's records of a shard with its pages.
func (t *keyTable) rewriteShard(shard uint8, obsoleteValue int64) {
	start := sort.Search(len(t.pages), func(number int) bool { return t.pages[number].data[0] >= shard })
	end := sort.Search(len(t.pages), func(number int) bool { return t.pages[number].data[0] > shard })
	updatedKeys := slices.SortedFunc(maps.Keys(t.positions[shard]), func(a, b conflictKey) int { return bytes.Compare(a[:], b[:]) })
	var previousBytes int
	for _, page := range t.pages[start:end] {
		previousBytes += len(page.data)
	}
	merged := make([]byte, 0, previousBytes+len(updatedKeys)*keyRecordBytes)
	appendNextUpdate := func() {
		if record := t.readJournal(t.positions[shard][updatedKeys[0]]); record.value > obsoleteValue {
			merged = record.appendEncoded(merged)
		}
		updatedKeys = updatedKeys[1:]
	}
	for _, page := range t.pages[start:end] {
		for encoded := range slices.Chunk(page.data, keyRecordBytes) {
			record, isReplaced := decodeKeyRecord(encoded), false
			for len(updatedKeys) > 0 && binary.BigEndian.Uint64(updatedKeys[0][:]) <= binary.BigEndian.Uint64(encoded) {
				isReplaced = updatedKeys[0] == record.key
				appendNextUpdate()
			}
			if !isReplaced && record.value > obsoleteValue {
				merged = append(merged, encoded...)
			}
		}
	}
	for len(updatedKeys) > 0 {
		appendNextUpdate()
	}
	var pages []*bucket
	for data := range slices.Chunk(merged, maxPageBytes) {
		pages = append(pages, &bucket{data: data})
	}
	t.pages, t.pageRecordCount = slices.Replace(t.pages, start, end, pages...), t.pageRecordCount+(len(merged)-previousBytes)/keyRecordBytes
}

func (t *keyTable) listBuckets() []*bucket { return slices.Concat(t.pages, t.journal) }

// restoreBucket takes the results of listBuckets in order.
func (t *keyTable) restoreBucket(b bucket) error {
	switch size := len(b.data); {
	case size > 0 && size%keyRecordBytes == 0:
		t.pages, t.pageRecordCount = append(t.pages, &b), t.pageRecordCount+size/keyRecordBytes
	case size%keyRecordBytes == 1:
		t.journal = append(t.journal, &b)
		for byteOffset := 1; byteOffset < size; byteOffset += keyRecordBytes {
			t.indexRecord(&b, byteOffset)
		}
	default:
		return fmt.Errorf("bucket of a key table has %d bytes, expected records of %d bytes after at most one byte", size, keyRecordBytes)
	}
	return nil
}

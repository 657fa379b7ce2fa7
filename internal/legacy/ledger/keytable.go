package ledger

import (
	"cmp"
	"encoding/binary"
	"fmt"
	"math/bits"
	"slices"
	"sort"
)

const (
	// keyRecordBytes holds a conflictKey, a 48-bit value and 32 index bits, all big-endian.
	keyRecordBytes = 18
	maxKeyValue    = 1<<48 - 1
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
	return keyRecord{key: conflictKey(encoded), value: int64(binary.BigEndian.Uint64(encoded[6:]) & maxKeyValue), indexBits: binary.BigEndian.Uint32(encoded[14:])}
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

	// The remaining fields are a chained hash table of each key's last record in the journal. Records are numbered from 1 in order of
	// their addition, and a chain ends at any number up to droppedCount, so dropping a bucket needs no update.
	heads [keyShardCount]*[journalBucketRecords]uint64
	// links is parallel to journal, and has the number of each record's successor in its chain.
	links        [][]uint64
	droppedCount uint64
}

// locateRecord takes the number of a record in the journal.
func (t *keyTable) locateRecord(number uint64) (encoded []byte, link *uint64) {
	position := number - t.droppedCount - 1
	bucketIndex, offset := position/journalBucketRecords, position%journalBucketRecords
	return t.journal[bucketIndex].data[1+offset*keyRecordBytes:], &t.links[bucketIndex][offset]
}

func (t *keyTable) getHead(key conflictKey) *uint64 {
	slot, _ := bits.Mul64(binary.LittleEndian.Uint64(key[:])*slotMultiplier, journalBucketRecords)
	return &t.heads[key[0]][slot]
}

// findLink returns the link that leads to the key's record, or else the end of its chain. The key's shard must have heads.
func (t *keyTable) findLink(key conflictKey) *uint64 {
	link := t.getHead(key)
	for *link > t.droppedCount {
		encoded, next := t.locateRecord(*link)
		if conflictKey(encoded) == key {
			break
		}
		link = next
	}
	return link
}

func (t *keyTable) findRecord(key conflictKey) keyRecord {
	if t.heads[key[0]] != nil {
		if number := *t.findLink(key); number > t.droppedCount {
			encoded, _ := t.locateRecord(number)
			return decodeKeyRecord(encoded)
		}
	}
	searched := binary.BigEndian.Uint64(key[:])
	if end := sort.Search(len(t.pages), func(number int) bool { return binary.BigEndian.Uint64(t.pages[number].data) > searched }); end > 0 {
		page := t.pages[end-1].data
		number, isFound := searchKeyPage(page, searched)
		if isFound {
			return decodeKeyRecord(page[number*keyRecordBytes:])
		}
	}
	return keyRecord{key: key}
}

// searchKeyPage begins where a uniformly distributed key would be, because each step of a binary search misses the cache.
func searchKeyPage(page []byte, key uint64) (number int, isFound bool) {
	getKey := func(number int) uint64 { return binary.BigEndian.Uint64(page[number*keyRecordBytes:]) }
	const interpolationCount = 4
	// The record is in [low, high), whose keys are expected from lowKey to highKey.
	low, high, lowKey, highKey := 0, len(page)/keyRecordBytes, key>>56<<56, key|(1<<56-1)
	for step := 0; low < high; step++ {
		if number = (low + high) / 2; step < interpolationCount {
			upper, lower := bits.Mul64(key-lowKey, uint64(high-low))
			distance, _ := bits.Div64(upper, lower, highKey-lowKey+1)
			number = low + int(distance)
		}
		switch found := getKey(number); {
		case found < key:
			low, lowKey = number+1, max(found, lowKey)
		case found > key:
			high, highKey = number, min(found, highKey)
		default:
			return number, true
		}
	}
	return 0, false
}

// setRecord may forget any record whose value is at most obsoleteValue. It reports whether it has rewritten a shard.
func (t *keyTable) setRecord(record keyRecord, obsoleteValue int64) (hasRewritten bool) {
	const fullBytes = 1 + journalBucketRecords*keyRecordBytes
	if len(t.journal) == 0 {
		t.appendBucket(&bucket{data: []byte{0}})
	}
	newest := t.journal[len(t.journal)-1]
	newest.data = record.appendEncoded(newest.data)
	if t.indexRecord(record.key); len(newest.data) < fullBytes {
		return false
	}
	t.rewriteShard(newest.data[0], obsoleteValue)
	if len(t.journal) == keyShardCount {
		t.journal, t.links, t.droppedCount = slices.Delete(t.journal, 0, 1), slices.Delete(t.links, 0, 1), t.droppedCount+journalBucketRecords
	}
	t.appendBucket(&bucket{data: append(make([]byte, 0, fullBytes), newest.data[0]+1)})
	return true
}

func (t *keyTable) appendBucket(b *bucket) {
	t.journal, t.links = append(t.journal, b), append(t.links, nil)
}

// indexRecord takes the key of the newest bucket's next record. Each chain stays in descending order of number.
func (t *keyTable) indexRecord(key conflictKey) {
	if t.heads[key[0]] == nil {
		t.heads[key[0]] = new([journalBucketRecords]uint64)
	}
	if link := t.findLink(key); *link > t.droppedCount {
		_, next := t.locateRecord(*link)
		*link = *next
	}
	head, last := t.getHead(key), len(t.links)-1
	t.links[last] = append(t.links[last], *head)
	*head = t.droppedCount + uint64(last*journalBucketRecords+len(t.links[last]))
}

// listUpdates returns the last record of each of the shard's keys in the journal, in ascending order of key.
func (t *keyTable) listUpdates(shard uint8) (updates []keyRecord) {
	if t.heads[shard] == nil {
		return nil
	}
	for _, number := range t.heads[shard] {
		for number > t.droppedCount {
			encoded, next := t.locateRecord(number)
			updates, number = append(updates, decodeKeyRecord(encoded)), *next
		}
	}
	slices.SortFunc(updates, func(a, b keyRecord) int {
		return cmp.Compare(binary.BigEndian.Uint64(a.key[:]), binary.BigEndian.Uint64(b.key[:]))
	})
	return updates
}

func (t *keyTable) findPages(shard uint8) (start, end int) {
	start = sort.Search(len(t.pages), func(number int) bool { return t.pages[number].data[0] >= shard })
	return start, sort.Search(len(t.pages), func(number int) bool { return t.pages[number].data[0] > shard })
}

// evictLowest follows a setRecord that has rewritten a shard at obsoleteValue. It forgets the count lowest records of that shard,
// but none above maxValue, and returns the value up to which it has forgotten them.
func (t *keyTable) evictLowest(count int, obsoleteValue, maxValue int64) int64 {
	shard := t.journal[len(t.journal)-1].data[0] - 1
	start, end := t.findPages(shard)
	var values []int64
	for _, page := range t.pages[start:end] {
		for encoded := range slices.Chunk(page.data, keyRecordBytes) {
			if value := decodeKeyRecord(encoded).value; value <= maxValue {
				values = append(values, value)
			}
		}
	}
	if len(values) == 0 {
		return obsoleteValue
	}
	slices.Sort(values)
	obsoleteValue = values[min(count, len(values))-1]
	t.rewriteShard(shard, obsoleteValue)
	return obsoleteValue
}

// rewriteShard merges the journal's records of a shard with its pages.
func (t *keyTable) rewriteShard(shard uint8, obsoleteValue int64) {
	start, end := t.findPages(shard)
	updates := t.listUpdates(shard)
	var previousBytes int
	for _, page := range t.pages[start:end] {
		previousBytes += len(page.data)
	}
	merged := make([]byte, 0, previousBytes+len(updates)*keyRecordBytes)
	appendNextUpdate := func() {
		if updates[0].value > obsoleteValue {
			merged = updates[0].appendEncoded(merged)
		}
		updates = updates[1:]
	}
	for _, page := range t.pages[start:end] {
		for encoded := range slices.Chunk(page.data, keyRecordBytes) {
			record, isReplaced := decodeKeyRecord(encoded), false
			for len(updates) > 0 && binary.BigEndian.Uint64(updates[0].key[:]) <= binary.BigEndian.Uint64(encoded) {
				isReplaced = updates[0].key == record.key
				appendNextUpdate()
			}
			if !isReplaced && record.value > obsoleteValue {
				merged = append(merged, encoded...)
			}
		}
	}
	for len(updates) > 0 {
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
		t.appendBucket(&b)
		for byteOffset := 1; byteOffset < size; byteOffset += keyRecordBytes {
			t.indexRecord(conflictKey(b.data[byteOffset:]))
		}
	default:
		return fmt.Errorf("bucket of a key table has %d bytes, expected records of %d bytes after at most one byte", size, keyRecordBytes)
	}
	return nil
}

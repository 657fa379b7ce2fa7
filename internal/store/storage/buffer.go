package storage

import (
	"bytes"
	"cmp"
	"encoding/binary"
	"math/bits"
	"slices"
)

// indexPair is an update of the index.
type indexPair struct {
	key   indexKey
	value indexValue
}

// keyBuffer queues updates of the index and serves them to readers until they are written. The zero value is empty.
type keyBuffer struct {
	queue []indexPair
	// kinds is parallel to queue.
	kinds []keyKind
	// lookups is filled only by findValue, because every validator writes each key and few ever read one of its kind.
	lookups [keyGeneration + 1]keyLookup
	// Both counts are prefixes of all updates ever queued. An update is writable once its record is durable.
	writtenCount, writableCount int
}

// keyLookup has the smallest value of each key of one kind among the first scannedCount updates of the queue.
type keyLookup struct {
	values       map[indexKey]indexValue
	scannedCount int
}

func (b *keyBuffer) putValue(kind keyKind, key indexKey, value indexValue) {
	b.queue, b.kinds = append(b.queue, indexPair{key, value}), append(b.kinds, kind)
}

// findValue returns the smallest queued value of key.
func (b *keyBuffer) findValue(kind keyKind, key indexKey) (indexValue, bool) {
	lookup := &b.lookups[kind]
	if lookup.values == nil {
		lookup.values = map[indexKey]indexValue{}
	}
	for ; lookup.scannedCount < len(b.queue); lookup.scannedCount++ {
		if b.kinds[lookup.scannedCount] != kind {
			continue
		}
		pair := b.queue[lookup.scannedCount]
		if existing, isFound := lookup.values[pair.key]; !isFound || isLess(pair.value, existing) {
			lookup.values[pair.key] = pair.value
		}
	}
	value, isFound := lookup.values[key]
	return value, isFound
}

func (b *keyBuffer) countQueued() int { return b.writtenCount + len(b.queue) }

// listWritable returns the updates to write. They stay valid until the next markWritten.
func (b *keyBuffer) listWritable() []indexPair { return b.queue[:b.writableCount-b.writtenCount] }

// markWritten drops the first count updates. It resets the lookups, because few updates remain.
func (b *keyBuffer) markWritten(count int) {
	b.queue, b.writtenCount = append(b.queue[:0], b.queue[count:]...), b.writtenCount+count
	b.kinds = append(b.kinds[:0], b.kinds[count:]...)
	for kind := range b.lookups {
		clear(b.lookups[kind].values)
		b.lookups[kind].scannedCount = 0
	}
}

// sortPairs returns the pair with the smallest value of each key, sorted by key. It does not modify pairs.
// Keys are uniform after their partition number, so a counting sort leaves only a few pairs per bucket to compare.
func sortPairs(pairs []indexPair) []indexPair {
	bucketBits := bits.Len(uint(len(pairs) / 8))
	getBucket := func(pair *indexPair) uint64 {
		return binary.BigEndian.Uint64(pair.key[partitionNumberBytes:]) >> (64 - bucketBits)
	}
	offsets, sorted := make([]int32, 1<<bucketBits+1), make([]indexPair, len(pairs))
	for i := range pairs {
		offsets[getBucket(&pairs[i])+1]++
	}
	for bucket := range 1 << bucketBits {
		offsets[bucket+1] += offsets[bucket]
	}
	for i := range pairs {
		offset := &offsets[getBucket(&pairs[i])]
		sorted[*offset] = pairs[i]
		*offset++
	}
	start := int32(0)
	for _, end := range offsets {
		slices.SortFunc(sorted[start:end], comparePairs)
		start = end
	}
	slices.SortStableFunc(sorted, func(a, b indexPair) int {
		return cmp.Compare(binary.BigEndian.Uint32(a.key[:]), binary.BigEndian.Uint32(b.key[:]))
	})
	return slices.CompactFunc(sorted, func(a, b indexPair) bool { return a.key == b.key })
}

func comparePairs(a, b indexPair) int {
	if order := bytes.Compare(a.key[:], b.key[:]); order != 0 {
		return order
	}
	return bytes.Compare(a.value[:], b.value[:])
}

// slotRun holds adjacent encoded slots of one file. Its data is only appended to.
type slotRun struct {
	// offset is the position of data in the concatenation of the table's files.
	offset uint64
	data   []byte
}

func (r slotRun) getEnd() uint64 { return r.offset + uint64(len(r.data)) }

// slotBuffer queues the slots of one table and serves them to readers until they are written. The zero value is empty.
type slotBuffer struct {
	// runs is in the order of the updates, so a later run overrides an earlier one.
	runs []slotRun
	// Each count is a prefix of all bytes ever queued. A slot is writable once its record is durable.
	writtenBytes, writableBytes, queuedBytes int
}

// listOverlapping returns the runs that have a byte from offset to end.
func (b *slotBuffer) listOverlapping(offset, end uint64) (runs []slotRun) {
	for _, run := range b.runs {
		if run.offset < end && offset < run.getEnd() {
			runs = append(runs, run)
		}
	}
	return runs
}

func (b *slotBuffer) listWritable() (runs []slotRun) {
	for remainingBytes := b.writableBytes - b.writtenBytes; remainingBytes > 0; {
		run := b.runs[len(runs)]
		run.data = run.data[:min(len(run.data), remainingBytes)]
		runs, remainingBytes = append(runs, run), remainingBytes-len(run.data)
	}
	return runs
}

// markWritten drops an earlier result of listWritable.
func (b *slotBuffer) markWritten(written []slotRun) {
	for i, run := range written {
		b.runs[i] = slotRun{run.getEnd(), b.runs[i].data[len(run.data):]}
		b.writtenBytes += len(run.data)
	}
	b.runs = slices.DeleteFunc(b.runs, func(run slotRun) bool { return len(run.data) == 0 })
}

package ledger

import (
	"bytes"
	"cmp"
	"encoding/binary"
	"errors"
	"slices"
	"sort"

	"google.golang.org/protobuf/encoding/protowire"
)

// footprintState is the progress of an authorization. The values are part of the snapshot format.
//
//	state      | its writes           | next states
//	unclaimed  | do not count         | claimed by a grant
//	claimed    | are open             | failed by that result; closed when it is applied, or when its chunk expires; unclaimed by CLAIM_KIND_UNSENT
//	failed     | are open             | claimed by the holder's retry; closed in the same ways, or when it is also withdrawn
//	closed     | are in the history   | none: the next compaction of its chunk removes it
type footprintState byte

const (
	stateUnclaimed footprintState = iota
	stateClaimed
	stateFailed
	stateClosed
)

func (s footprintState) isOpen() bool { return s == stateClaimed || s == stateFailed }

// maxChunkBytes is the size at which a chunk accepts no further footprint. A larger chunk repeats fewer targets, but each snapshot stores the newest again.
const maxChunkBytes = 1 << 20

// maxReencodedFootprints take about 0.5 ms.
const maxReencodedFootprints = 1024

// footprintChunk holds the footprints of a short period in ascending order of entry index.
// It is never empty, and fewer than half of its footprints are closed.
type footprintChunk struct {
	// records only grows, so snapshots share it. Its retainedUntilMs is the end of the last execution window in it.
	// A record has its length, its entry index and time relative to the first, the byte offsets of its shape and its resource in targets, and its values.
	records bucket
	// targets has the entry index and time of the first record, and then each distinct shape and resource behind its length.
	targets bucket
	// states has one footprintState per record. Its retainedUntilMs is one execution window after the last pass.
	states bucket

	// The remaining fields follow from the buckets. byteOffsets and targetOffsets are built on their first use.
	firstIndex    uint64
	closedCount   int
	byteOffsets   []uint32
	targetOffsets map[string]uint64
}

func (c *footprintChunk) openTargets() (firstIndex uint64, firstTimeMs int64, r recordReader) {
	r = c.targets.data
	firstIndex, firstTimeMs = r.readUnsigned(), r.readSigned()
	return firstIndex, firstTimeMs, r
}

func (c *footprintChunk) getByteOffsets() []uint32 {
	if c.byteOffsets == nil {
		c.byteOffsets = make([]uint32, 0, len(c.states.data))
		for r := recordReader(c.records.data); len(r) > 0; r.readDelimited() {
			c.byteOffsets = append(c.byteOffsets, uint32(len(c.records.data)-len(r)))
		}
	}
	return c.byteOffsets
}

// openRecord returns the entry index of a record, and its other fields.
func (c *footprintChunk) openRecord(offset int) (entryIndex uint64, r recordReader) {
	r = c.records.data[c.getByteOffsets()[offset]:]
	r = r.readDelimited()
	entryIndex = c.firstIndex + r.readUnsigned()
	return entryIndex, r
}

// readTarget consumes a byte offset of record, and returns the shape or the resource there.
func (c *footprintChunk) readTarget(record *recordReader) []byte {
	target := recordReader(c.targets.data[record.readUnsigned():])
	return target.readDelimited()
}

func (c *footprintChunk) getFootprint(offset int) storedFootprint {
	_, firstTimeMs, _ := c.openTargets()
	entryIndex, r := c.openRecord(offset)
	f := footprint{entryIndex: entryIndex, decidedAtMs: firstTimeMs + r.readSigned()}
	shape, resource := c.readTarget(&r), c.readTarget(&r)
	f.resource = string(resource)
	f.decodeEvidence(shape, r)
	return storedFootprint{footprint: f, state: footprintState(c.states.data[offset])}
}

func (c *footprintChunk) internTarget(target []byte) (byteOffset uint64) {
	if c.targetOffsets == nil {
		c.targetOffsets = map[string]uint64{}
		for _, _, r := c.openTargets(); len(r) > 0; {
			byteOffset = uint64(len(c.targets.data) - len(r))
			c.targetOffsets[string(r.readDelimited())] = byteOffset
		}
	}
	byteOffset, isFound := c.targetOffsets[string(target)]
	if !isFound {
		byteOffset = uint64(len(c.targets.data))
		c.targetOffsets[string(target)], c.targets.data = byteOffset, protowire.AppendBytes(c.targets.data, target)
	}
	return byteOffset
}

func (c *footprintChunk) appendFootprint(f *footprint, state footprintState, codec *evidenceCodec) {
	if len(c.targets.data) == 0 {
		c.firstIndex, c.targets.data = f.entryIndex, binary.AppendVarint(binary.AppendUvarint(nil, f.entryIndex), f.decidedAtMs)
	}
	firstIndex, firstTimeMs, _ := c.openTargets()
	record := binary.AppendVarint(binary.AppendUvarint(make([]byte, 0, 128), f.entryIndex-firstIndex), f.decidedAtMs-firstTimeMs)
	codec.encodeEvidence(f)
	record = binary.AppendUvarint(record, c.internTarget(codec.shape))
	record = append(binary.AppendUvarint(record, c.internTarget([]byte(f.resource))), codec.values...)
	c.byteOffsets = append(c.getByteOffsets(), uint32(len(c.records.data)))
	c.records.data, c.states.data = protowire.AppendBytes(c.records.data, record), append(c.states.data, byte(state))
}

// releaseSpareMemory follows the chunk's last footprint.
func (c *footprintChunk) releaseSpareMemory() {
	c.records.data, c.targets.data, c.states.data = slices.Clone(c.records.data), slices.Clone(c.targets.data), slices.Clone(c.states.data)
	c.byteOffsets, c.targetOffsets = nil, nil
}

// removeClosed replaces the chunk's data, because snapshots may share it.
func (c *footprintChunk) removeClosed() {
	compacted := footprintChunk{
		records: bucket{openedAtMs: c.records.openedAtMs, retainedUntilMs: c.records.retainedUntilMs}, states: bucket{retainedUntilMs: c.states.retainedUntilMs},
	}
	// Only encoding the records again drops unused targets, and that takes too long for many.
	keepsTargets := len(c.states.data)-c.closedCount > maxReencodedFootprints
	if keepsTargets {
		compacted.firstIndex, compacted.targets, compacted.records.data = c.firstIndex, c.targets, make([]byte, 0, len(c.records.data))
	}
	var codec evidenceCodec
	records := recordReader(c.records.data)
	for offset, state := range c.states.data {
		switch record := records.readDelimited(); {
		case footprintState(state) == stateClosed:
		case keepsTargets:
			compacted.records.data, compacted.states.data = protowire.AppendBytes(compacted.records.data, record), append(compacted.states.data, state)
		default:
			f := c.getFootprint(offset)
			compacted.appendFootprint(&f.footprint, f.state, &codec)
		}
	}
	*c = compacted
	c.releaseSpareMemory()
}

// storedFootprint is a copy of an element of a footprintTable.
type storedFootprint struct {
	footprint
	state footprintState
}

// footprintTable holds the authorizations that can still be claimed or applied, in log order. Its times are monotonic.
type footprintTable []*footprintChunk

func (t *footprintTable) addFootprint(f *footprint, nowMs, windowMs int64, codec *evidenceCodec) {
	var chunk *footprintChunk
	if len(*t) > 0 {
		chunk = (*t)[len(*t)-1]
		if nowMs-chunk.records.openedAtMs > windowMs/bucketsPerWindow || len(chunk.records.data)+len(chunk.targets.data) >= maxChunkBytes {
			chunk.releaseSpareMemory()
			chunk = nil
		}
	}
	if chunk == nil {
		chunk = &footprintChunk{records: bucket{openedAtMs: nowMs}}
		*t = append(*t, chunk)
	}
	chunk.appendFootprint(f, stateUnclaimed, codec)
	chunk.records.retainedUntilMs = max(chunk.records.retainedUntilMs, nowMs+windowMs)
}

// searchFootprint returns a nil chunk if the entry has no footprint, or a closed one.
func (t footprintTable) searchFootprint(entryIndex uint64) (chunk *footprintChunk, offset int) {
	end := sort.Search(len(t), func(number int) bool { return t[number].firstIndex > entryIndex })
	if end == 0 {
		return nil, 0
	}
	chunk = t[end-1]
	offset, isFound := sort.Find(len(chunk.states.data), func(offset int) int {
		storedIndex, _ := chunk.openRecord(offset)
		return cmp.Compare(entryIndex, storedIndex)
	})
	if !isFound || footprintState(chunk.states.data[offset]) == stateClosed {
		return nil, 0
	}
	return chunk, offset
}

// setState changes a footprint that is not closed, and keeps its chunk at least until retainedUntilMs.
func (t *footprintTable) setState(entryIndex uint64, state footprintState, retainedUntilMs int64) {
	chunk, offset := t.searchFootprint(entryIndex)
	prepareOverwrite(&chunk.states)
	chunk.states.data[offset], chunk.states.retainedUntilMs = byte(state), max(chunk.states.retainedUntilMs, retainedUntilMs)
	if state != stateClosed {
		return
	}
	if chunk.closedCount++; chunk.closedCount == len(chunk.states.data) {
		*t = slices.DeleteFunc(*t, func(other *footprintChunk) bool { return other == chunk })
	} else if 2*chunk.closedCount >= len(chunk.states.data) {
		chunk.removeClosed()
	}
}

func (t footprintTable) listBuckets() (buckets []*bucket) {
	for _, chunk := range t {
		buckets = append(buckets, &chunk.records, &chunk.targets, &chunk.states)
	}
	return buckets
}

// restoreBucket takes the results of listBuckets in order.
func (t *footprintTable) restoreBucket(b bucket) error {
	if len(b.data) == 0 {
		return errors.New("footprint bucket is empty")
	}
	if len(*t) == 0 || (*t)[len(*t)-1].states.data != nil {
		*t = append(*t, &footprintChunk{records: b})
	} else if chunk := (*t)[len(*t)-1]; chunk.targets.data == nil {
		chunk.targets = b
		chunk.firstIndex, _ = binary.Uvarint(b.data)
	} else {
		chunk.states, chunk.closedCount = b, bytes.Count(b.data, []byte{byte(stateClosed)})
	}
	return nil
}

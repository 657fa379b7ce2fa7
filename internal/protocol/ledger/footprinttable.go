package ledger

import (
	"bytes"
	"cmp"
	"fmt"
	"iter"
	"slices"
	"sort"

	"google.golang.org/protobuf/encoding/protowire"
)

// footprintState is the progress of an authorization. The values are part of the snapshot format.
//
//	state      | its writes           | next states
//	unclaimed  | do not count         | claimed by a grant
//	claimed    | are open             | failed by that result; closed when it is applied, or when its chunk expires
//	failed     | are open             | claimed by the holder's retry; closed in the same ways, or when it is also withdrawn
//	closed     | are in writeHistory  | none: the next compaction of its chunk removes it
type footprintState byte

const (
	stateUnclaimed footprintState = iota
	stateClaimed
	stateFailed
	stateClosed
)

func (s footprintState) isOpen() bool { return s == stateClaimed || s == stateFailed }

// footprintChunk holds the footprints of a short period in ascending order of entry index.
// It is never empty, and fewer than half of its footprints are closed.
type footprintChunk struct {
	// records only grows, so snapshots share it. Its retainedUntilMs is the end of the last execution window in it.
	records bucket
	// states has one footprintState per record. Its retainedUntilMs is one execution window after the last grant.
	states bucket
	// byteOffsets and closedCount follow from the buckets.
	byteOffsets []uint32
	closedCount int
}

func (c *footprintChunk) getEntryIndex(offset int) uint64 {
	r := openFootprint(c.records.data[c.byteOffsets[offset]:])
	return r.ReadUint64(1)
}

func (c *footprintChunk) getFootprint(offset int) storedFootprint {
	f := storedFootprint{state: footprintState(c.states.data[offset])}
	f.decodeFrom(c.records.data[c.byteOffsets[offset]:])
	return f
}

// listOpenFootprints overwrites each footprint with the next.
func (c *footprintChunk) listOpenFootprints() iter.Seq[*footprint] {
	return func(yield func(*footprint) bool) {
		var f footprint
		for offset, state := range c.states.data {
			if !footprintState(state).isOpen() {
				continue
			}
			if f.decodeFrom(c.records.data[c.byteOffsets[offset]:]); !yield(&f) {
				return
			}
		}
	}
}

// removeClosed replaces the chunk's data, because snapshots may share it.
func (c *footprintChunk) removeClosed() {
	previous := *c
	c.records.data, c.states.data, c.byteOffsets, c.closedCount = nil, nil, nil, 0
	c.records.hashedLength, c.states.hashedLength = 0, 0
	for offset, state := range previous.states.data {
		if footprintState(state) != stateClosed {
			record := previous.records.data[previous.byteOffsets[offset]:]
			_, _, length := protowire.ConsumeField(record)
			c.byteOffsets = append(c.byteOffsets, uint32(len(c.records.data)))
			c.records.data, c.states.data = append(c.records.data, record[:length]...), append(c.states.data, state)
		}
	}
}

// storedFootprint is a copy of an element of a footprintTable.
type storedFootprint struct {
	footprint
	state footprintState
}

// footprintTable holds the authorizations that can still be claimed or applied, in log order. Its times are monotonic.
type footprintTable []*footprintChunk

func (t *footprintTable) addFootprint(f *footprint, nowMs, windowMs int64) {
	var chunk *footprintChunk
	if len(*t) > 0 {
		chunk = (*t)[len(*t)-1]
		if nowMs-chunk.records.openedAtMs > windowMs/bucketsPerWindow || len(chunk.records.data) >= bucketTargetBytes {
			chunk.records.data, chunk = slices.Clone(chunk.records.data), nil // Releases the spare capacity.
		}
	}
	if chunk == nil {
		chunk = &footprintChunk{records: bucket{openedAtMs: nowMs}}
		*t = append(*t, chunk)
	}
	chunk.byteOffsets = append(chunk.byteOffsets, uint32(len(chunk.records.data)))
	chunk.records.data, chunk.states.data = f.appendEncoded(chunk.records.data), append(chunk.states.data, byte(stateUnclaimed))
	chunk.records.retainedUntilMs = max(chunk.records.retainedUntilMs, nowMs+windowMs)
}

// searchFootprint returns a nil chunk if the entry has no footprint, or a closed one.
func (t footprintTable) searchFootprint(entryIndex uint64) (chunk *footprintChunk, offset int) {
	end := sort.Search(len(t), func(number int) bool { return t[number].getEntryIndex(0) > entryIndex })
	if end == 0 {
		return nil, 0
	}
	chunk = t[end-1]
	offset, isFound := sort.Find(len(chunk.byteOffsets), func(offset int) int { return cmp.Compare(entryIndex, chunk.getEntryIndex(offset)) })
	if !isFound || footprintState(chunk.states.data[offset]) == stateClosed {
		return nil, 0
	}
	return chunk, offset
}

// listFootprints omits the entries for which searchFootprint finds none.
func (t footprintTable) listFootprints(entryIndexes ...uint64) (footprints []storedFootprint) {
	for _, entryIndex := range entryIndexes {
		if chunk, offset := t.searchFootprint(entryIndex); chunk != nil {
			footprints = append(footprints, chunk.getFootprint(offset))
		}
	}
	return footprints
}

// setState changes a footprint that is not closed, and keeps its chunk at least until retainedUntilMs.
func (t *footprintTable) setState(entryIndex uint64, state footprintState, retainedUntilMs int64) {
	chunk, offset := t.searchFootprint(entryIndex)
	prepareOverwrite(&chunk.states)
	chunk.states.data[offset], chunk.states.retainedUntilMs = byte(state), max(chunk.states.retainedUntilMs, retainedUntilMs)
	if state != stateClosed {
		return
	}
	if chunk.closedCount++; chunk.closedCount == len(chunk.byteOffsets) {
		*t = slices.DeleteFunc(*t, func(other *footprintChunk) bool { return other == chunk })
	} else if 2*chunk.closedCount >= len(chunk.byteOffsets) {
		chunk.removeClosed()
	}
}

func (t footprintTable) listBuckets() (buckets []*bucket) {
	for _, chunk := range t {
		buckets = append(buckets, &chunk.records, &chunk.states)
	}
	return buckets
}

// restoreBucket takes the results of listBuckets in order.
func (t *footprintTable) restoreBucket(b bucket) error {
	if count := len(*t); count > 0 && (*t)[count-1].states.data == nil {
		chunk := (*t)[count-1]
		if len(b.data) != len(chunk.byteOffsets) || len(b.data) == 0 {
			return fmt.Errorf("footprint chunk has %d states for %d records", len(b.data), len(chunk.byteOffsets))
		}
		chunk.states, chunk.closedCount = b, bytes.Count(b.data, []byte{byte(stateClosed)})
		return nil
	}
	chunk := &footprintChunk{records: b}
	for byteOffset := 0; byteOffset < len(b.data); {
		_, _, length := protowire.ConsumeField(b.data[byteOffset:])
		if length < 0 {
			return fmt.Errorf("footprint at byte %d: %w", byteOffset, protowire.ParseError(length))
		}
		chunk.byteOffsets, byteOffset = append(chunk.byteOffsets, uint32(byteOffset)), byteOffset+length
	}
	*t = append(*t, chunk)
	return nil
}

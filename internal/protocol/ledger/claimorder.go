package ledger

import (
	"bytes"
	"slices"
)

// readerGroup identifies the changes of a claim whose writes of a key do not outdate each other's reads of it:
// those that share an item which describes their result, or else a single change.
type readerGroup struct {
	resultDigest string
	entryIndex   uint64
}

func (f *footprint) getReaderGroup(key conflictKey) readerGroup {
	if d := f.findDependency(key); d != nil && len(d.resultDigest) > 0 {
		return readerGroup{resultDigest: string(d.resultDigest)}
	}
	return readerGroup{entryIndex: f.entryIndex}
}

// findAnyResourceRead returns the read of anyResourceKey that every dependency on a resource implies.
// It has a resultDigest if all of those dependencies share one.
func (f *footprint) findAnyResourceRead() (read dependency, isFound bool) {
	for _, d := range f.dependencies {
		switch {
		case d.key == f.changeKey:
		case !isFound:
			read, isFound = dependency{resultDigest: d.resultDigest}, true
		case !bytes.Equal(d.resultDigest, read.resultDigest):
			read.resultDigest = nil
		}
	}
	return read, isFound
}

// keepWrittenReads replaces f.dependencies with the stated and implied reads of the keys in writers, because no other
// read constrains the order. It does not modify the previous array.
func (f *footprint) keepWrittenReads(writers map[conflictKey][]int) {
	all := *f
	f.dependencies = nil
	for _, d := range all.dependencies {
		if writers[d.key] != nil {
			f.dependencies = append(f.dependencies, d)
		}
	}
	if writers[anyResourceKey] != nil {
		if read, isFound := all.findAnyResourceRead(); isFound {
			f.addDependencies(anyResourceKey[:], read)
		}
	}
	if writers[creationKey] != nil {
		if read, isFound := all.findCreationRead(); isFound {
			f.dependencies = append(f.dependencies, read)
		}
	}
}

// findCycle reports whether the changes of one claim have no order in which each precedes those that write what it reads.
// If they have one, separate claims in that order would be granted too. Otherwise it returns two entries of which the second
// outdates the evidence of the first. It is a topological sort, in time linear in the number of changes.
func findCycle(footprints []storedFootprint) (readerIndex, writerIndex uint64, isFound bool) {
	if len(footprints) < 2 {
		return 0, 0, false
	}
	footprints = slices.Clone(footprints)
	writers := make(map[conflictKey][]int, len(footprints))
	for offset := range footprints {
		f := &footprints[offset]
		f.writes = f.listWrites()
		for _, key := range f.writes {
			writers[key] = append(writers[key], offset)
		}
	}
	// readerCounts covers the changes that are not yet ordered.
	readerCounts := map[conflictKey]map[readerGroup]int{}
	candidates, isOrdered := make([]int, len(footprints)), make([]bool, len(footprints))
	for offset := range footprints {
		f := &footprints[offset]
		f.keepWrittenReads(writers)
		for _, d := range f.dependencies {
			if readerCounts[d.key] == nil {
				readerCounts[d.key] = map[readerGroup]int{}
			}
			readerCounts[d.key][f.getReaderGroup(d.key)]++
		}
		candidates[offset] = offset
	}
	findOutdatedKey := func(writer *storedFootprint) (conflictKey, bool) {
		for _, key := range writer.listWrites() {
			if groups := readerCounts[key]; len(groups) > 1 || len(groups) == 1 && groups[writer.getReaderGroup(key)] == 0 {
				return key, true
			}
		}
		return conflictKey{}, false
	}
	for ; len(candidates) > 0; candidates = candidates[1:] {
		f := &footprints[candidates[0]]
		if _, isBlocked := findOutdatedKey(f); isBlocked || isOrdered[candidates[0]] {
			continue
		}
		isOrdered[candidates[0]] = true
		for _, d := range f.dependencies {
			groups, group := readerCounts[d.key], f.getReaderGroup(d.key)
			if groups[group]--; groups[group] > 0 {
				continue
			}
			if delete(groups, group); len(groups) <= 1 {
				candidates = append(candidates, writers[d.key]...)
			}
		}
	}
	for offset := range footprints {
		if isOrdered[offset] {
			continue
		}
		writer := &footprints[offset]
		key, _ := findOutdatedKey(writer)
		for readerOffset := range footprints {
			if reader := &footprints[readerOffset]; !isOrdered[readerOffset] && reader.findDependency(key) != nil && reader.getReaderGroup(key) != writer.getReaderGroup(key) {
				return reader.entryIndex, writer.entryIndex, true
			}
		}
	}
	return 0, 0, false
}

package ledger

import (
	"encoding/binary"
	"math/bits"
	"math/rand/v2"
)

// shortDigest is a digest's prefix. Matching another client's key or change takes a second preimage of 128 bits.
type shortDigest [16]byte

// digestCounts is a multiset of up to millions of digests. A lookup has one cache miss, where a Go map of that size has four.
// It is indexed by the first byte of a digest, so that resizing a table takes a small part of a round.
type digestCounts [256]countTable

// countTable is a hash table with linear probing and without tombstones.
type countTable struct {
	slots    []countSlot
	keyCount int
}

// countSlot is free if count is 0.
type countSlot struct {
	key   shortDigest
	count uint32
}

// slotMultiplier is random so that a client cannot search for digests that collide. No result depends on it.
var slotMultiplier = rand.Uint64() | 1

func (c *digestCounts) getCount(key shortDigest) uint32 {
	table := &c[key[0]]
	if table.keyCount == 0 {
		return 0
	}
	return table.slots[table.findSlot(key)].count
}

func (c *digestCounts) addKey(key shortDigest) {
	table := &c[key[0]]
	if 4*(table.keyCount+1) > 3*len(table.slots) {
		table.resizeSlots()
	}
	slot := &table.slots[table.findSlot(key)]
	if slot.count++; slot.count == 1 {
		slot.key = key
		table.keyCount++
	}
}

// removeKey requires that the key was added.
func (c *digestCounts) removeKey(key shortDigest) {
	table := &c[key[0]]
	free := table.findSlot(key)
	if table.slots[free].count--; table.slots[free].count > 0 {
		return
	}
	// A later key moves to the free slot if its probe sequence passes that slot.
	getDistance := func(from, to int) int { return (to - from + len(table.slots)) % len(table.slots) }
	for index := table.getNextSlot(free); table.slots[index].count > 0; index = table.getNextSlot(index) {
		if getDistance(table.getFirstSlot(table.slots[index].key), index) >= getDistance(free, index) {
			table.slots[free], table.slots[index], free = table.slots[index], countSlot{}, index
		}
	}
	if table.keyCount--; table.keyCount == 0 {
		table.slots = nil
	} else if 8*(table.keyCount+1) < len(table.slots) {
		table.resizeSlots()
	}
}

func (t *countTable) getFirstSlot(key shortDigest) int {
	index, _ := bits.Mul64(binary.LittleEndian.Uint64(key[:])*slotMultiplier, uint64(len(t.slots)))
	return int(index)
}

func (t *countTable) getNextSlot(index int) int {
	if index+1 == len(t.slots) {
		return 0
	}
	return index + 1
}

// findSlot returns the index of the key, or of the free slot that it would get.
func (t *countTable) findSlot(key shortDigest) int {
	index := t.getFirstSlot(key)
	for t.slots[index].count > 0 && t.slots[index].key != key {
		index = t.getNextSlot(index)
	}
	return index
}

// resizeSlots makes the table less than half full.
func (t *countTable) resizeSlots() {
	previous := t.slots
	t.slots = make([]countSlot, 9*t.keyCount/4+8)
	for _, slot := range previous {
		if slot.count > 0 {
			t.slots[t.findSlot(slot.key)] = slot
		}
	}
}

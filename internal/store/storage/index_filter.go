package storage

import (
	"encoding/binary"
	"maps"
	"math/bits"
	"sync"
	"sync/atomic"
)

const (
	// dataBytesPerFilterByte gives about 12 bits to each key of a typical decision, and 16 MiB to a default partition.
	dataBytesPerFilterByte = 512
	maxFilterBytes         = 32 << 20
	filterProbeCount       = 5
)

// keyFilter is a Bloom filter of one partition's keys that sets all bits of a key in one word. It hashes nothing, because
// keys are MACs, and sorted keys fill it sequentially. It is safe for concurrent use.
type keyFilter struct {
	words []atomic.Uint64
	// isLoading is set while the filter may lack keys that an earlier process wrote.
	isLoading atomic.Bool
}

func (f *keyFilter) locateBits(key []byte) (word *atomic.Uint64, mask uint64) {
	position, _ := bits.Mul64(binary.BigEndian.Uint64(key[partitionNumberBytes:]), uint64(len(f.words)))
	probes := binary.BigEndian.Uint32(key[partitionNumberBytes+8:])
	for range filterProbeCount {
		mask, probes = mask|1<<(probes%64), probes/64
	}
	return &f.words[position], mask
}

func (f *keyFilter) addKey(key []byte) {
	word, mask := f.locateBits(key)
	word.Or(mask)
}

// partitionFilters has a filter for each partition with a key. It is safe for concurrent use.
type partitionFilters struct {
	wordCount   uint64
	mutex       sync.Mutex
	byPartition map[uint32]*keyFilter
}

func newPartitionFilters(hotBytes uint64) *partitionFilters {
	filterBytes := min(hotBytes/partitionsPerWindow/dataBytesPerFilterByte, maxFilterBytes)
	return &partitionFilters{wordCount: max(filterBytes/8, 1), byPartition: map[uint32]*keyFilter{}}
}

// getOrCreateFilter returns the filter of the partition of key.
func (p *partitionFilters) getOrCreateFilter(key []byte) *keyFilter {
	p.mutex.Lock()
	defer p.mutex.Unlock()
	number := binary.BigEndian.Uint32(key)
	if p.byPartition[number] == nil {
		p.byPartition[number] = &keyFilter{words: make([]atomic.Uint64, p.wordCount)}
	}
	return p.byPartition[number]
}

// mayContainKey is true for every key that the index has.
func (p *partitionFilters) mayContainKey(key indexKey) bool {
	p.mutex.Lock()
	filter := p.byPartition[binary.BigEndian.Uint32(key[:])]
	p.mutex.Unlock()
	if filter == nil {
		return false
	}
	word, mask := filter.locateBits(key[:])
	return filter.isLoading.Load() || word.Load()&mask == mask
}

// removeBelow drops the filters of the partitions before that of end.
func (p *partitionFilters) removeBelow(end indexKey) {
	p.mutex.Lock()
	defer p.mutex.Unlock()
	maps.DeleteFunc(p.byPartition, func(number uint32, _ *keyFilter) bool { return number < binary.BigEndian.Uint32(end[:]) })
}

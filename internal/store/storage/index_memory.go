package storage

import (
	"bytes"
	"log/slog"
	"slices"
	"sync"

	"github.com/cockroachdb/pebble/v2/vfs"
)

const (
	memoryIndexFileName = "pairs"
	indexPairBytes      = len(indexKey{}) + len(indexValue{})
)

type memoryIndex struct {
	directory directory
	mutex     sync.Mutex
	values    map[indexKey]indexValue
	pairs     []byte // each effective write, in order
}

// OpenMemoryIndex opens an Index for simulations. It starts no goroutines and is crash-consistent,
// but keeps all keys in memory and rewrites them at each snapshot.
func OpenMemoryIndex(fs vfs.FS, path string, _ uint64, _ *slog.Logger) (Index, error) {
	index := &memoryIndex{directory: directory{fs, path}, values: map[indexKey]indexValue{}}
	if err := index.directory.create(); err != nil {
		return nil, err
	}
	pairs, err := index.directory.readChecksummed(memoryIndexFileName)
	if err != nil && !isDataLoss(err) {
		return nil, err
	}
	for index.pairs = pairs; len(pairs) >= indexPairBytes; pairs = pairs[indexPairBytes:] {
		index.values[indexKey(pairs)] = indexValue(pairs[len(indexKey{}):])
	}
	return index, nil
}

func (m *memoryIndex) findValue(key indexKey) (indexValue, bool, error) {
	m.mutex.Lock()
	defer m.mutex.Unlock()
	value, isFound := m.values[key]
	return value, isFound, nil
}

func (m *memoryIndex) writeValues(pairs []indexPair) error {
	m.mutex.Lock()
	defer m.mutex.Unlock()
	for _, pending := range pairs {
		if existing, isFound := m.values[pending.key]; !isFound || isLess(pending.value, existing) {
			m.values[pending.key] = pending.value
			m.pairs = append(append(m.pairs, pending.key[:]...), pending.value[:]...)
		}
	}
	if err := m.directory.writeChecksummed(memoryIndexFileName, m.pairs); err != nil {
		return err
	}
	return m.directory.sync()
}

func (m *memoryIndex) removeBelow(end indexKey) error {
	m.mutex.Lock()
	defer m.mutex.Unlock()
	var kept []byte
	for pair := range slices.Chunk(m.pairs, indexPairBytes) {
		if bytes.Compare(pair, end[:]) < 0 {
			delete(m.values, indexKey(pair))
		} else {
			kept = append(kept, pair...)
		}
	}
	m.pairs = kept
	return nil
}

func (m *memoryIndex) getFailure() error { return nil }

func (m *memoryIndex) close() error { return nil }

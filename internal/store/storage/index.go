package storage

import (
	"bytes"
	"crypto/subtle"
	"encoding/binary"
	"fmt"
	"log/slog"
	"slices"

	"github.com/cockroachdb/pebble/v2/vfs"

	"github.com/pilgrim-cloud/declog/signing"
)

type (
	indexKey   [16]byte
	indexValue [locationBytes]byte
)

func isLess(a, b indexValue) bool { return bytes.Compare(a[:], b[:]) < 0 }

// Index maps each key to the smallest value that was ever written for it, so that writes are
// idempotent and commute. Implementations are safe for concurrent use.
type Index interface {
	findValue(indexKey) (value indexValue, isFound bool, err error)
	// writeValues writes pairs atomically and durably. Their keys are strictly ascending.
	writeValues(pairs []indexPair) error
	// removeBelow deletes the keys that are smaller than end.
	removeBelow(end indexKey) error
	// getFailure returns the first error of a background operation, after which every write fails.
	getFailure() error
	close() error
}

// OpenIndexFunc opens the Index in the directory at path. It replaces a corrupt index by an empty one.
// hotBytes is the size of the hot window.
type OpenIndexFunc func(fs vfs.FS, path string, hotBytes uint64, logger *slog.Logger) (Index, error)

type keyKind byte

const (
	keyProposal keyKind = iota + 1
	keyIdempotency
	keyShard
	keyRationale
	keyGeneration
)

// deriveKey shortens a digest to 128 bits by AES-CBC-MAC under the directory's secret key. A client
// can search for digests that share a prefix, but not for digests that share a MAC. The caller
// holds s.mutex, which guards the scratch block.
func (s *Store) deriveKey(kind keyKind, digest signing.Digest) indexKey {
	block := s.keyScratch[:]
	s.keyScratch = indexKey{byte(kind)}
	s.keyCipher.Encrypt(block, block)
	for offset := 0; offset < len(digest); offset += len(block) {
		subtle.XORBytes(block, block, digest[offset:offset+len(block)])
		s.keyCipher.Encrypt(block, block)
	}
	return s.keyScratch
}

// putKey queues an index update. The caller holds s.mutex.
func (s *Store) putKey(kind keyKind, digest signing.Digest, value indexValue) {
	key := makePartitionKey(s.window.Partitions[len(s.window.Partitions)-1].Number, s.deriveKey(kind, digest))
	s.keys.putValue(kind, key, value)
	s.storedBytes += uint64(len(key) + len(value))
}

// flushKeys writes the writable keys if there are at least minCount. The caller holds s.flushMutex.
func (s *Store) flushKeys(minCount int) error {
	s.mutex.Lock()
	pairs := s.keys.listWritable()
	s.mutex.Unlock()
	if len(pairs) < minCount {
		return s.index.getFailure()
	}
	if err := s.index.writeValues(sortPairs(pairs)); err != nil {
		return fmt.Errorf("write index: %w", err)
	}
	s.mutex.Lock()
	defer s.mutex.Unlock()
	s.keys.markWritten(len(pairs))
	return nil
}

const partitionNumberBytes = 4

// makePartitionKey replaces the first bytes of key, so that the keys of one partition are adjacent.
func makePartitionKey(partitionNumber uint32, key indexKey) indexKey {
	binary.BigEndian.PutUint32(key[:], partitionNumber)
	return key
}

// findKey returns the smallest value in the first partition that has the key, or ErrNotFound.
// It searches for an entry from the oldest partition on, and for anything else from the newest.
func (s *Store) findKey(kind keyKind, digest signing.Digest) (indexValue, error) {
	s.mutex.Lock()
	key, partitions := s.deriveKey(kind, digest), s.window.Partitions
	s.mutex.Unlock()
	searchOrder := slices.Backward(partitions)
	if kind == keyProposal || kind == keyIdempotency {
		searchOrder = slices.All(partitions)
	}
	for _, searched := range searchOrder {
		value, isFound, err := s.findValue(kind, makePartitionKey(searched.Number, key))
		if err != nil {
			return indexValue{}, fmt.Errorf("look up %s: %w", digest, err)
		} else if isFound {
			return value, nil
		}
	}
	return indexValue{}, ErrNotFound
}

// findValue returns the smallest value in the buffer and the index.
func (s *Store) findValue(kind keyKind, key indexKey) (indexValue, bool, error) {
	s.mutex.Lock()
	buffered, isBuffered := s.keys.findValue(kind, key)
	s.mutex.Unlock()
	stored, isStored, err := s.index.findValue(key)
	if isStored && (!isBuffered || isLess(stored, buffered)) {
		return stored, true, err
	}
	return buffered, isBuffered, err
}

func encodeNumber(number uint64) (value indexValue) {
	binary.BigEndian.PutUint64(value[:], number)
	return value
}

func decodeNumber(value indexValue) uint64 { return binary.BigEndian.Uint64(value[:]) }

// invertAddress makes the latest copy of a record the smallest index value. It is its own inverse.
func invertAddress(target location) location { return location{^target.address, target.length} }

// makeGenerationDigest returns the key under which an index incarnation stores the inverted
// generation of the latest manifest that it covers.
func makeGenerationDigest(incarnation uint64) (digest signing.Digest) {
	binary.BigEndian.PutUint64(digest[:], incarnation)
	return digest
}

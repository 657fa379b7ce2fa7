package storage

import (
	"bytes"
	"crypto/subtle"
	"encoding/binary"
	"fmt"
	"log/slog"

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
	writeValues([]update[indexKey, indexValue]) error
	// sync makes all earlier writes durable. A crash keeps a prefix of the later ones.
	sync() error
	close() error
}

// OpenIndexFunc opens the Index in the directory at path. It replaces a corrupt index by an empty one.
type OpenIndexFunc func(fs vfs.FS, path string, logger *slog.Logger) (Index, error)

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
	key := s.deriveKey(kind, digest)
	if existing, isBuffered := s.keys.values[key]; !isBuffered || isLess(value, existing) {
		s.keys.putValue(key, value)
		s.storedBytes += uint64(len(key) + len(value))
	}
}

// findKey returns the smallest value in the buffer and the index, or ErrNotFound.
func (s *Store) findKey(kind keyKind, digest signing.Digest) (indexValue, error) {
	s.mutex.Lock()
	key := s.deriveKey(kind, digest)
	buffered, isBuffered := s.keys.values[key]
	s.mutex.Unlock()
	stored, isStored, err := s.index.findValue(key)
	switch {
	case err != nil:
		return indexValue{}, fmt.Errorf("look up %s: %w", digest, err)
	case isStored && (!isBuffered || isLess(stored, buffered)):
		return stored, nil
	case isBuffered:
		return buffered, nil
	}
	return indexValue{}, ErrNotFound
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

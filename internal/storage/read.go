package storage

import (
	"bytes"
	"encoding/binary"
	"errors"
	"fmt"

	pb "github.com/pilgrim-cloud/declog/proto/declog/v1"
	"github.com/pilgrim-cloud/declog/signing"
)

// GetBlock returns the finalized block at height.
func (s *Store) GetBlock(height uint64) (*pb.Block, error) {
	return runRead(s, func() (*pb.Block, error) { return s.readBlock(height) })
}

// GetEntries returns at most maxCount encoded entries from index first on. It stops before it
// exceeds maxBytes, at the end of the log and at an unreadable entry, but returns an error rather
// than no entry unless maxCount is 0.
func (s *Store) GetEntries(first, maxCount uint64, maxBytes int) ([][]byte, error) {
	return runRead(s, func() ([][]byte, error) { return s.readEntries(first, maxCount, maxBytes) })
}

// GetShard returns the latest shard that was appended for root.
func (s *Store) GetShard(root signing.Digest) (*pb.Shard, error) {
	encoded, err := s.readKeyedRecord(keyShard, kindShard, root)
	if err != nil {
		return nil, err
	}
	shard := &pb.Shard{}
	if err := signing.Unmarshal(encoded, shard); err != nil {
		return nil, fmt.Errorf("%w: shard %s: %w", ErrCorrupt, root, err)
	}
	return shard, nil
}

// GetRationale returns the text that was appended for digest.
func (s *Store) GetRationale(digest signing.Digest) ([]byte, error) {
	return s.readKeyedRecord(keyRationale, kindRationale, digest)
}

// FindProposal returns the lowest index of an entry with the proposal ID. ErrNotFound is conclusive
// only for the entries above the floor, and only if GetEntryGap reported no gap before the call.
func (s *Store) FindProposal(id signing.Digest) (uint64, error) { return s.findEntry(keyProposal, id) }

// FindKey is FindProposal for the digest of a client and an idempotency key.
func (s *Store) FindKey(keyID signing.Digest) (uint64, error) {
	return s.findEntry(keyIdempotency, keyID)
}

func (s *Store) findEntry(kind keyKind, digest signing.Digest) (uint64, error) {
	return runRead(s, func() (uint64, error) {
		value, err := s.findKey(kind, digest)
		if err != nil {
			return 0, err
		}
		// After a restart, the index can be ahead of the replay.
		if _, logSize := s.getProgress(); decodeNumber(value) >= logSize {
			return 0, ErrNotFound
		}
		return decodeNumber(value), nil
	})
}

func (s *Store) readKeyedRecord(key keyKind, kind recordKind, digest signing.Digest) ([]byte, error) {
	return runRead(s, func() ([]byte, error) {
		s.mutex.Lock()
		recent, isRecent := s.recentShards.findLocation(digest)
		s.mutex.Unlock()
		if isRecent {
			if content, err := s.readContent(recent, kind, digest); err == nil {
				return content, nil
			}
		}
		value, err := s.findKey(key, digest)
		if err != nil {
			return nil, err
		}
		return s.readContent(invertAddress(decodeLocation(value[:])), kind, digest)
	})
}

func (s *Store) readContent(target location, kind recordKind, digest signing.Digest) ([]byte, error) {
	payload, err := s.log.readPayload(target, kind)
	if err != nil {
		return nil, markCorrupt(err)
	}
	return cutKey(payload, digest[:])
}

func (s *Store) getProgress() (height, logSize uint64) {
	s.mutex.Lock()
	defer s.mutex.Unlock()
	return s.height, s.tree.End()
}

func (s *Store) readBlock(height uint64) (*pb.Block, error) {
	if finalizedHeight, _ := s.getProgress(); height == 0 || height > finalizedHeight {
		return nil, fmt.Errorf("%w: block %d, finalized height is %d", ErrNotFound, height, finalizedHeight)
	}
	payload, err := s.readSlotRecord(makeSlotID(blockTable, height), kindBlock)
	var block *pb.Block
	if err == nil {
		_, block, err = decodeBlock(payload)
	}
	if err == nil && block.GetHeader().GetHeight() != height {
		err = fmt.Errorf("%w: record has height %d", ErrCorrupt, block.GetHeader().GetHeight())
	}
	if err != nil {
		return nil, s.registerBlockLoss(height, err)
	}
	return block, nil
}

func decodeBlock(payload []byte) (id signing.Digest, block *pb.Block, err error) {
	block = &pb.Block{}
	if err := signing.Unmarshal(payload[copy(id[:], payload):], block); err != nil {
		return id, nil, fmt.Errorf("%w: %w", ErrCorrupt, err)
	}
	return id, block, nil
}

func (s *Store) readEntries(first, maxCount uint64, maxBytes int) ([][]byte, error) {
	_, logSize := s.getProgress()
	if first >= logSize && maxCount > 0 {
		return nil, fmt.Errorf("%w: entry %d, log size is %d", ErrNotFound, first, logSize)
	}
	var entries [][]byte
	for index := first; index < logSize && index-first < maxCount; index++ {
		encoded, err := s.readEntry(index)
		if index == first && err != nil {
			return nil, err
		}
		if maxBytes -= len(encoded); index > first && (err != nil || maxBytes < 0) {
			break
		}
		entries = append(entries, encoded)
	}
	return entries, nil
}

// readEntry returns the entry at index, which is below the log size.
func (s *Store) readEntry(index uint64) ([]byte, error) {
	payload, err := s.readSlotRecord(makeSlotID(entryTable, index), kindEntry)
	if err == nil {
		payload, err = cutKey(payload, binary.BigEndian.AppendUint64(nil, index))
	}
	if err != nil {
		return nil, s.registerEntryLoss(index, err)
	}
	return payload, nil
}

func (s *Store) readSlotRecord(id slotID, kind recordKind) ([]byte, error) {
	value, err := s.readSlot(id)
	if err != nil {
		return nil, err
	}
	return s.log.readPayload(decodeLocation(value[:]), kind)
}

func (s *Store) readSlot(id slotID) (slotValue, error) {
	s.mutex.Lock()
	value, isBuffered := s.slots.values[id]
	s.mutex.Unlock()
	if isBuffered {
		return value, nil
	}
	return s.tables[id.getTable()].readSlot(id)
}

// cutKey returns the payload of a record without the key that it must begin with.
func cutKey(payload, key []byte) ([]byte, error) {
	content, hasKey := bytes.CutPrefix(payload, key)
	if !hasKey {
		return nil, fmt.Errorf("%w: record does not have key %x", ErrCorrupt, key)
	}
	return content, nil
}

// markCorrupt makes each form of data loss match ErrCorrupt.
func markCorrupt(err error) error {
	if isDataLoss(err) && !errors.Is(err, ErrCorrupt) {
		return fmt.Errorf("%w: %w", ErrCorrupt, err)
	}
	return err
}

func (s *Store) registerEntryLoss(index uint64, cause error) error {
	return s.registerLoss(&s.entryGaps, s.GetFloor().Index, "entry", index, cause)
}

func (s *Store) registerBlockLoss(height uint64, cause error) error {
	return s.registerLoss(&s.blockGaps, s.GetFloor().Height, "block", height, cause)
}

// registerLoss classifies a failed read of the entry or block with the given number. Data loss below
// floor is ErrArchived, and inside a gap ErrNotFound; elsewhere it is ErrCorrupt and becomes a gap.
func (s *Store) registerLoss(gaps *gapSet, floor uint64, noun string, number uint64, cause error) error {
	if isDataLoss(cause) {
		if number < floor {
			return fmt.Errorf("%s %d: %w", noun, number, ErrArchived)
		}
		s.mutex.Lock()
		isKnown := gaps.containsValue(number)
		gaps.addRange(number, number+1)
		s.mutex.Unlock()
		if isKnown {
			return fmt.Errorf("%w: %s %d awaits repair", ErrNotFound, noun, number)
		}
		s.logger.Error("stored data is corrupt and awaits repair", noun, number, "error", cause)
	}
	return fmt.Errorf("read %s %d: %w", noun, number, markCorrupt(cause))
}

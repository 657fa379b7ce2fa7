package storage

import (
	"bytes"
	"encoding/binary"
	"errors"
	"fmt"

	"github.com/pilgrim-cloud/declog/internal/net/wire"
	pb "github.com/pilgrim-cloud/declog/proto/declog/v1"
	"github.com/pilgrim-cloud/declog/signing"
)

const (
	// entryKeyBytes is the size of the index that precedes an entry in its record.
	entryKeyBytes   = 8
	maxBatchEntries = 256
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
	return decodeShard(encoded), nil
}

// GetShards is GetShard for many roots, with fewer system calls. A shard is nil if GetShard fails.
func (s *Store) GetShards(roots []signing.Digest) []*pb.Shard {
	targets := make([]location, len(roots))
	s.mutex.Lock()
	for i, root := range roots {
		targets[i], _ = s.recentRecords.findLocation(root)
	}
	s.mutex.Unlock()
	shards := make([]*pb.Shard, len(roots))
	payloads, _ := runRead(s, func() ([][]byte, error) { return s.log.readPayloads(targets, kindShard), nil })
	for i, payload := range payloads {
		if encoded, hasKey := bytes.CutPrefix(payload, roots[i][:]); hasKey {
			shards[i] = decodeShard(encoded)
		} else {
			shards[i], _ = s.GetShard(roots[i])
		}
	}
	return shards
}

// decodeShard returns a shard whose fields alias encoded.
func decodeShard(encoded wire.View) *pb.Shard {
	const rootField, indexField, dataField, proofField, manifestPrefixField = 1, 2, 3, 4, 5
	return &pb.Shard{
		ShardRoot: encoded.GetBytes(rootField), Index: uint32(encoded.GetVarint(indexField)),
		Data: encoded.GetBytes(dataField), Proof: encoded.GetBytes(proofField), ManifestPrefix: encoded.GetVarint(manifestPrefixField),
	}
}

// GetRationale returns the text that was appended for digest.
func (s *Store) GetRationale(digest signing.Digest) ([]byte, error) {
	return s.readKeyedRecord(keyRationale, kindRationale, digest)
}

// FindProposal returns the lowest index of an entry with the proposal ID. ErrNotFound is conclusive
// only for the entries above the low watermark, and only if GetEntryGap reported no gap before the call.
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
		recent, isRecent := s.recentRecords.findLocation(digest)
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

// GetLogSize returns the number of finalized entries. It does not block.
func (s *Store) GetLogSize() uint64 {
	_, logSize := s.getProgress()
	return logSize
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
	return readOrRegisterLoss(s, blockTable, height, func() (*pb.Block, error) {
		payload, err := s.readSlotRecord(blockTable, height, kindBlock)
		if err != nil {
			return nil, err
		}
		_, block, err := decodeBlock(payload)
		if err == nil && block.GetHeader().GetHeight() != height {
			return nil, fmt.Errorf("%w: record has height %d", ErrCorrupt, block.GetHeader().GetHeight())
		}
		return block, err
	})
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
	var entries, batch [][]byte
	for index, end := first, first+min(maxCount, logSize-first); index < end; index, batch = index+1, batch[1:] {
		if len(batch) == 0 {
			batch = s.readEntryBatch(index, min(end, index+maxBatchEntries), maxBytes)
		}
		var err error
		encoded := batch[0]
		if encoded == nil {
			encoded, err = s.readEntry(index)
		}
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

// readEntryBatch reads the entries from first until end, or until they exceed maxBytes, with few system calls.
// It returns at least one element, and nil for each entry that is left to readEntry.
func (s *Store) readEntryBatch(first, end uint64, maxBytes int) [][]byte {
	targets := make([]location, 0, end-first)
	slots, _ := s.readSlots(entryTable, first, end)
	for index := first; index < end && (index == first || maxBytes >= 0); index++ {
		var target location
		if value := slots.getValue(index); value != nil {
			target = decodeLocation(value)
		}
		targets, maxBytes = append(targets, target), maxBytes-int(target.length)
	}
	entries := s.log.readPayloads(targets, kindEntry)
	for offset, payload := range entries {
		if entries[offset] = nil; len(payload) >= entryKeyBytes && binary.BigEndian.Uint64(payload) == first+uint64(offset) {
			entries[offset] = payload[entryKeyBytes:]
		}
	}
	return entries
}

// readEntry returns the entry at index, which is below the log size.
func (s *Store) readEntry(index uint64) ([]byte, error) {
	return readOrRegisterLoss(s, entryTable, index, func() ([]byte, error) {
		payload, err := s.readSlotRecord(entryTable, index, kindEntry)
		if err != nil {
			return nil, err
		}
		return cutKey(payload, binary.BigEndian.AppendUint64(nil, index))
	})
}

func (s *Store) readSlotRecord(table tableID, number uint64, kind recordKind) ([]byte, error) {
	value, err := s.readSlot(table, number)
	if err != nil {
		return nil, err
	}
	return s.log.readPayload(decodeLocation(value), kind)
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

// readOrRegisterLoss calls read for the entry or block with the given number, and classifies a failure. Data loss below
// the low watermark is ErrArchived, and inside a gap ErrNotFound; elsewhere it is ErrCorrupt and becomes a gap.
// A repair can close a gap between read and the classification, so only a second failure outside the gaps is corruption.
func readOrRegisterLoss[T any](s *Store, table tableID, number uint64, read func() (T, error)) (T, error) {
	var zero T
	for isRetry := false; ; isRetry = true {
		value, err := read()
		if err == nil {
			return value, nil
		}
		gaps, lowWatermark, noun := &s.entryGaps, s.GetFirstRequiredIndex(), "entry"
		if table == blockTable {
			gaps, lowWatermark, noun = &s.blockGaps, s.GetLowWatermark().Height, "block"
		}
		if !isDataLoss(err) {
			return zero, fmt.Errorf("read %s %d: %w", noun, number, err)
		}
		if number < lowWatermark {
			return zero, fmt.Errorf("%s %d: %w", noun, number, ErrArchived)
		}
		s.mutex.Lock()
		isKnown := gaps.containsValue(number)
		if isRetry {
			gaps.addRange(number, number+1)
		}
		s.mutex.Unlock()
		if isKnown {
			return zero, fmt.Errorf("%w: %s %d awaits repair", ErrNotFound, noun, number)
		}
		if isRetry {
			s.logger.Error("stored data is corrupt and awaits repair", noun, number, "error", err)
			return zero, fmt.Errorf("read %s %d: %w", noun, number, markCorrupt(err))
		}
	}
}

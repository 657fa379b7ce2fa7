package archive

import (
	"encoding/binary"
	"errors"
	"fmt"
	"hash/crc32"
	"io/fs"
	"slices"
)

// VotePosition orders a validator's votes lexicographically. Consensus defines its elements. The zero value precedes each vote.
type VotePosition = [4]uint64

// watermarkRecord is the content of one copy of the watermark. Only the local copy has votes and logSize.
type watermarkRecord struct {
	height uint64
	// entryVote is the last vote on new entries or on the end of an epoch. lastVote is on any block.
	entryVote, lastVote VotePosition
	// logSize is that of a certified checkpoint at or below height.
	logSize uint64
	// isLowerBound marks a migrated record that may be below what its owner has signed. It has no votes.
	isLowerBound bool
}

// mergeRecord returns the lowest record that covers both r and other. It clears isLowerBound.
func (r watermarkRecord) mergeRecord(other watermarkRecord) watermarkRecord {
	return watermarkRecord{
		height: max(r.height, other.height), logSize: max(r.logSize, other.logSize),
		entryVote: selectLaterVote(r.entryVote, other.entryVote), lastVote: selectLaterVote(r.lastVote, other.lastVote),
	}
}

func selectLaterVote(a, b VotePosition) VotePosition {
	if slices.Compare(a[:], b[:]) > 0 {
		return a
	}
	return b
}

func writeWatermark(bucket Bucket, key string, record watermarkRecord) error {
	encoded := binary.BigEndian.AppendUint64(nil, record.height)
	if record.isLowerBound {
		encoded = append(encoded, 0) // The length identifies the form of a record.
	} else if record != (watermarkRecord{height: record.height}) {
		for _, element := range slices.Concat(record.entryVote[:], record.lastVote[:], []uint64{record.logSize}) {
			encoded = binary.BigEndian.AppendUint64(encoded, element)
		}
	}
	return bucket.Put(key, binary.BigEndian.AppendUint32(encoded, crc32.Checksum(encoded, castagnoliTable)))
}

func readWatermarkRecord(bucket Bucket, key string) (record watermarkRecord, isStored bool, err error) {
	encoded, err := bucket.Get(key)
	const logSizeOffset = 8 * (1 + 2*len(VotePosition{}))
	hasLogSize := len(encoded) == logSizeOffset+8+checksumBytes
	hasVotes := hasLogSize || len(encoded) == logSizeOffset+checksumBytes
	isLowerBound := len(encoded) == 8+1+checksumBytes
	switch {
	case errors.Is(err, fs.ErrNotExist):
		return record, false, nil
	case err != nil:
		return record, false, err
	case !hasVotes && !isLowerBound && len(encoded) != 8+checksumBytes || !hasValidChecksum(encoded):
		return record, false, fmt.Errorf("%s: decode the watermark: %w", key, errCorruptObject)
	}
	if record.height, record.isLowerBound = binary.BigEndian.Uint64(encoded), isLowerBound; hasVotes {
		for index := range record.entryVote {
			record.entryVote[index] = binary.BigEndian.Uint64(encoded[8*(1+index):])
			record.lastVote[index] = binary.BigEndian.Uint64(encoded[8*(1+len(record.entryVote)+index):])
		}
	}
	if hasLogSize {
		record.logSize = binary.BigEndian.Uint64(encoded[logSizeOffset:])
	}
	return record, true, nil
}

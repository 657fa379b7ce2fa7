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

// watermarkRecord is the content of one copy of the watermark. Only the local copy has a vote.
type watermarkRecord struct {
	height uint64
	vote   VotePosition
}

// mergeRecord returns the lowest record that covers both r and other.
func (r watermarkRecord) mergeRecord(other watermarkRecord) watermarkRecord {
	if r.height = max(r.height, other.height); slices.Compare(other.vote[:], r.vote[:]) > 0 {
		r.vote = other.vote
	}
	return r
}

func writeWatermark(bucket Bucket, key string, record watermarkRecord) error {
	encoded := binary.BigEndian.AppendUint64(nil, record.height)
	if record.vote != (VotePosition{}) {
		for _, element := range record.vote {
			encoded = binary.BigEndian.AppendUint64(encoded, element)
		}
	}
	return bucket.Put(key, binary.BigEndian.AppendUint32(encoded, crc32.Checksum(encoded, castagnoliTable)))
}

func readWatermarkRecord(bucket Bucket, key string) (record watermarkRecord, isStored bool, err error) {
	encoded, err := bucket.Get(key)
	hasVote := len(encoded) == 8*(1+len(record.vote))+checksumBytes
	switch {
	case errors.Is(err, fs.ErrNotExist):
		return record, false, nil
	case err != nil:
		return record, false, err
	case !hasVote && len(encoded) != 8+checksumBytes || !hasValidChecksum(encoded):
		return record, false, fmt.Errorf("%s: decode the watermark: %w", key, errCorruptObject)
	}
	if record.height = binary.BigEndian.Uint64(encoded); hasVote {
		for index := range record.vote {
			record.vote[index] = binary.BigEndian.Uint64(encoded[8*(1+index):])
		}
	}
	return record, true, nil
}

package safety

import (
	"encoding/binary"
	"errors"
	"fmt"
	"hash/crc32"
	"io/fs"
)

// A watermark is a finalized height of 8 bytes and a CRC-32C. The one in the object store is written in the background,
// and is the only record that outlasts the rollback of a whole machine.
const (
	watermarkName = "watermark"
	heightBytes   = 8
)

// Bucket is the part of an object store that holds a watermark.
type Bucket interface {
	Get(key string) ([]byte, error)
	Put(key string, object []byte) error
}

// formatOwnerlessKey returns the key of the watermark of release 0.2, in the object store and in the watermark directory.
func (o Owner) formatOwnerlessKey() string { return o.formatLogKey() + "/" + watermarkName }

// ReadWatermark returns the height in the owner's object store, or 0 if it has none.
func ReadWatermark(bucket Bucket, owner Owner) (uint64, error) {
	height, _, err := readWatermarkRecord(bucket, owner.formatOwnerlessKey()+owner.formatSuffix())
	if errors.Is(err, fs.ErrNotExist) {
		height, _, err = readWatermarkRecord(bucket, owner.formatOwnerlessKey())
	}
	if errors.Is(err, fs.ErrNotExist) || height == fenceHeight {
		return 0, nil
	}
	return height, err
}

// WriteWatermark replaces the height in the owner's object store.
func WriteWatermark(bucket Bucket, owner Owner, height uint64) error {
	return bucket.Put(owner.formatOwnerlessKey()+owner.formatSuffix(), encodeWatermark(height))
}

func encodeWatermark(height uint64) []byte {
	encoded := binary.BigEndian.AppendUint64(nil, height)
	return binary.BigEndian.AppendUint32(encoded, crc32.Checksum(encoded, castagnoliTable))
}

// readWatermarkRecord also returns the bytes that release 0.3 wrote between the height and the checksum.
func readWatermarkRecord(bucket Bucket, key string) (height uint64, extension []byte, err error) {
	encoded, err := bucket.Get(key)
	if err != nil {
		return 0, nil, err
	}
	if len(encoded) < heightBytes+checksumBytes || !hasValidChecksum(encoded) {
		return 0, nil, fmt.Errorf("%s: decode the watermark: %w", key, ErrCorrupt)
	}
	return binary.BigEndian.Uint64(encoded), encoded[heightBytes : len(encoded)-checksumBytes], nil
}

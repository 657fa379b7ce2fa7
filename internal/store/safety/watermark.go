package safety

import (
	"encoding/binary"
	"errors"
	"fmt"
	"hash/crc32"
	"io/fs"

	"github.com/pilgrim-cloud/declog/internal/store/storage"
	"github.com/pilgrim-cloud/declog/signing"
)

// A watermark is a finalized height of 8 bytes, an optional signature and a CRC-32C. The one in the object store is written in the background,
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

// BuildWatermarkMessage returns what the owner signs to tell its watermark from one that a predecessor has stored.
func (o Owner) BuildWatermarkMessage(height uint64) signing.Digest {
	return signing.Scope{LogID: o.LogID}.BuildMessage("watermark", binary.BigEndian.AppendUint64(nil, height))
}

// ReadWatermark returns the height in the owner's object store, or 0 if it has none. It does not verify signature, which earlier releases omitted.
func ReadWatermark(bucket Bucket, owner Owner) (height uint64, signature []byte, err error) {
	height, signature, err = readWatermarkRecord(bucket, owner.formatOwnerlessKey()+owner.formatSuffix())
	if errors.Is(err, fs.ErrNotExist) {
		height, _, err = readWatermarkRecord(bucket, owner.formatOwnerlessKey())
	}
	if errors.Is(err, fs.ErrNotExist) || height == fenceHeight {
		return 0, nil, nil
	}
	return height, signature, err
}

// WriteWatermark replaces the height in the owner's object store.
func WriteWatermark(bucket Bucket, owner Owner, height uint64, signature []byte) error {
	return bucket.Put(owner.formatOwnerlessKey()+owner.formatSuffix(), encodeWatermark(height, signature...))
}

func encodeWatermark(height uint64, signature ...byte) []byte {
	encoded := append(binary.BigEndian.AppendUint64(nil, height), signature...)
	return binary.BigEndian.AppendUint32(encoded, crc32.Checksum(encoded, castagnoliTable))
}

// readWatermarkRecord also returns the bytes between the height and the checksum: a signature, or the voting state of release 0.3.
func readWatermarkRecord(bucket Bucket, key string) (height uint64, extension []byte, err error) {
	encoded, err := bucket.Get(key)
	if storage.IsReadFault(err) {
		return 0, nil, fmt.Errorf("%w: %w", ErrCorrupt, err)
	} else if err != nil {
		return 0, nil, err
	}
	if len(encoded) < heightBytes+checksumBytes || !hasValidChecksum(encoded) {
		return 0, nil, fmt.Errorf("%s: decode the watermark: %w", key, ErrCorrupt)
	}
	return binary.BigEndian.Uint64(encoded), encoded[heightBytes : len(encoded)-checksumBytes], nil
}

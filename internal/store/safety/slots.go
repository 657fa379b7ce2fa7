package safety

import (
	"encoding/binary"
	"errors"
	"fmt"
	"hash/crc32"
	"slices"
)

// A safety file has two slots of equal size, which writes replace in turn. Each sector of a slot is checksummed by itself:
//
//	| sequence: 8 bytes | length of the record: 4 bytes | part of the record: 496 bytes | CRC-32C: 4 bytes |
//
// A disk writes a sector atomically. So an interrupted write differs from damage, which one checksum per slot could not show:
//
//	Sectors of a slot                     Meaning                          Result
//	Intact, with one sequence             The write was complete           The slot counts
//	Intact, with several sequences        No signature followed the write  The other slot counts
//	One has a wrong checksum              The latest record may be lost    The file is corrupt
//
// The file's second half mirrors its first, and one fdatasync covers both. A sector has a wrong checksum only if both of its copies have.
const (
	sectorBytes       = 512
	sectorHeaderBytes = 12
	checksumBytes     = 4
	sectorRecordBytes = sectorBytes - sectorHeaderBytes - checksumBytes
	// slotAlignmentBytes keeps the slots in separate pages, so that a write of one never rewrites the other.
	slotAlignmentBytes = 4096
	slotCount          = 2
	copyCount          = 2
)

// ErrCorrupt means that a safety file or a watermark cannot be decoded.
var ErrCorrupt = errors.New("object is corrupt")

var castagnoliTable = crc32.MakeTable(crc32.Castagnoli)

func hasValidChecksum(encoded []byte) bool {
	end := len(encoded) - checksumBytes
	return end >= 0 && binary.BigEndian.Uint32(encoded[end:]) == crc32.Checksum(encoded[:end], castagnoliTable)
}

func countSectors(recordBytes int) int {
	return max((recordBytes+sectorRecordBytes-1)/sectorRecordBytes, 1)
}

func computeSlotBytes(recordBytes int) int {
	return (countSectors(recordBytes)*sectorBytes + slotAlignmentBytes - 1) / slotAlignmentBytes * slotAlignmentBytes
}

// encodeSlot returns the first sectorCount sectors of a slot, which must hold record.
func encodeSlot(sequence uint64, record []byte, sectorCount int) []byte {
	slot, remainder := make([]byte, sectorCount*sectorBytes), record
	for sector := range slices.Chunk(slot, sectorBytes) {
		content := sector[:sectorBytes-checksumBytes]
		binary.BigEndian.PutUint64(content, sequence)
		binary.BigEndian.PutUint32(content[8:], uint32(len(record)))
		remainder = remainder[copy(content[sectorHeaderBytes:], remainder):]
		binary.BigEndian.PutUint32(sector[len(content):], crc32.Checksum(content, castagnoliTable))
	}
	return slot
}

// mergeCopies returns the slots, with an intact copy of each sector. Intact copies differ only after an interrupted write, and then either is valid.
func mergeCopies(mirrored []byte) ([]byte, error) {
	if len(mirrored) == 0 || len(mirrored)%(copyCount*slotCount*slotAlignmentBytes) != 0 {
		return nil, fmt.Errorf("%w: its size is %d bytes", ErrCorrupt, len(mirrored))
	}
	merged := make([]byte, 0, len(mirrored)/copyCount)
	for offset, copyBytes := 0, len(mirrored)/copyCount; offset < copyBytes; offset += sectorBytes {
		copies := [copyCount][]byte{mirrored[offset:][:sectorBytes], mirrored[copyBytes+offset:][:sectorBytes]}
		index := slices.IndexFunc(copies[:], hasValidChecksum)
		if index < 0 {
			return nil, fmt.Errorf("%w: both copies of the sector at offset %d have a wrong checksum", ErrCorrupt, offset)
		}
		merged = append(merged, copies[index]...)
	}
	return merged, nil
}

// decodeSlots returns the record of the last complete write.
func decodeSlots(mirrored []byte) ([]byte, error) {
	content, err := mergeCopies(mirrored)
	if err != nil {
		return nil, err
	}
	var latest []byte
	var latestSequence uint64
	for slot := range slices.Chunk(content, len(content)/slotCount) {
		if sequence, record := binary.BigEndian.Uint64(slot), decodeSlot(slot); record != nil && sequence >= latestSequence {
			latest, latestSequence = record, sequence
		}
	}
	if latest == nil {
		return nil, fmt.Errorf("%w: neither slot is complete", ErrCorrupt)
	}
	return latest, nil
}

// decodeSlot returns nil if the slot's last write was interrupted.
func decodeSlot(slot []byte) []byte {
	header, recordBytes := slot[:sectorHeaderBytes], int(binary.BigEndian.Uint32(slot[8:]))
	var record []byte
	for sector := range slices.Chunk(slot, sectorBytes) {
		if !slices.Equal(sector[:sectorHeaderBytes], header) {
			return nil
		}
		if record = append(record, sector[sectorHeaderBytes:][:sectorRecordBytes]...); len(record) >= recordBytes {
			return record[:recordBytes]
		}
	}
	return nil
}

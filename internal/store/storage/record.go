package storage

import (
	"bytes"
	"encoding/binary"
	"hash/crc32"
)

// A log record has this layout, with big-endian integers:
//
//	marker (8) | checksum (4) | record length (4) | version (1) | kind (1) | payload
//
// The marker is a secret of the data directory, so no payload can imitate a record when the scan
// searches for the next one after damage. The checksum covers the record's address and all bytes
// after the checksum field.
const (
	checksumOffset    = 8
	lengthOffset      = 12
	versionOffset     = 16
	kindOffset        = 17
	recordHeaderBytes = 18

	formatVersion = 1
)

type recordKind byte

const (
	kindStart              recordKind = iota + 1 // no payload; written by Open
	kindBlock                                    // block ID, pb.Block
	kindSafety                                   // pb.SafetyState
	kindShard                                    // shard root, pb.Shard
	kindRationale                                // digest, text
	kindEntry                                    // entry index, pb.Entry
	kindDissent                                  // pb.Dissent
	kindQueuedRationale                          // see QueueRationale
	kindDequeuedRationales                       // sequence of the last dequeued rationale
	kindCastVotes                                // sequence, pb.CastVotes
)

type recordMarker [checksumOffset]byte

// address holds a segment number in its upper half and a byte offset in its lower half.
type address uint64

func makeAddress(segment uint32, offset int) address { return address(segment)<<32 | address(offset) }
func (a address) getSegment() uint32                 { return uint32(a >> 32) }
func (a address) getOffset() int64                   { return int64(uint32(a)) }

// location identifies a record, including its header.
type location struct {
	address address
	length  uint32
}

const locationBytes = 12

func (l location) getEnd() address { return l.address + address(l.length) }

func (l location) encode() (encoded [locationBytes]byte) {
	binary.BigEndian.PutUint64(encoded[:], uint64(l.address))
	binary.BigEndian.PutUint32(encoded[8:], l.length)
	return encoded
}

func decodeLocation(encoded []byte) location {
	return location{address(binary.BigEndian.Uint64(encoded)), binary.BigEndian.Uint32(encoded[8:])}
}

type record struct {
	location
	kind    recordKind
	payload []byte
}

var castagnoliTable = crc32.MakeTable(crc32.Castagnoli)

// computeChecksum returns the CRC-32C of data, seeded with position to detect misdirected writes.
func computeChecksum(position uint64, data []byte) uint32 {
	const goldenRatio = 0x9e3779b97f4a7c15
	return crc32.Update(uint32((position+1)*goldenRatio>>32), castagnoliTable, data)
}

// sealRecord fills in the header of encoded, whose payload is already in place.
func (m *recordMarker) sealRecord(encoded []byte, start address, kind recordKind) {
	copy(encoded, m[:])
	binary.BigEndian.PutUint32(encoded[lengthOffset:], uint32(len(encoded)))
	encoded[versionOffset], encoded[kindOffset] = formatVersion, byte(kind)
	binary.BigEndian.PutUint32(encoded[checksumOffset:], computeChecksum(uint64(start), encoded[lengthOffset:]))
}

// decodeRecord decodes the record at the beginning of data, which was read from address start.
func (m *recordMarker) decodeRecord(data []byte, start address) (record, bool) {
	if len(data) < recordHeaderBytes || recordMarker(data) != *m || data[versionOffset] != formatVersion {
		return record{}, false
	}
	length := binary.BigEndian.Uint32(data[lengthOffset:])
	if length < recordHeaderBytes || uint64(length) > uint64(len(data)) ||
		binary.BigEndian.Uint32(data[checksumOffset:]) != computeChecksum(uint64(start), data[lengthOffset:length]) {
		return record{}, false
	}
	return record{location{start, length}, recordKind(data[kindOffset]), data[recordHeaderBytes:length]}, true
}

// scanRecords visits each valid record of data, which was read from address start. It returns the
// number of invalid regions that precede a valid record, and the length of the invalid suffix.
func (m *recordMarker) scanRecords(data []byte, start address, visit func(record)) (damagedCount, tornBytes int) {
	validEnd := 0
	for offset := 0; offset < len(data); {
		decoded, isValid := m.decodeRecord(data[offset:], start+address(offset))
		if !isValid {
			distance := bytes.Index(data[offset+1:], m[:])
			if distance < 0 {
				break
			}
			offset += 1 + distance
			continue
		}
		if offset > validEnd {
			damagedCount++
		}
		visit(decoded)
		offset += int(decoded.length)
		validEnd = offset
	}
	return damagedCount, len(bytes.TrimRight(data[validEnd:], "\x00")) // The zeros remain from a spareSegment.
}

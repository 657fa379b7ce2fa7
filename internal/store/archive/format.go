package archive

import (
	"bytes"
	"crypto/sha256"
	"encoding/binary"
	"errors"
	"fmt"
	"hash/crc32"
	"math/bits"
	"slices"

	"github.com/golang/snappy"
	"github.com/transparency-dev/merkle/compact"
	"github.com/transparency-dev/merkle/rfc6962"
	"google.golang.org/protobuf/proto"

	"github.com/pilgrim-cloud/declog/internal/store/erasure"
	pb "github.com/pilgrim-cloud/declog/proto/declog/v1"
	"github.com/pilgrim-cloud/declog/signing"
)

// A segment object has this layout, with big-endian integers:
//
//	rows | SegmentTrailer | trailer length (4) | CRC-32C of all earlier bytes (4)
//
// The rows have the same offsets in every validator's object. The row of a unit is its shard and the shard's
// proof, padded to the longest proof. The row of an evidence bundle is its shard alone.
const (
	checksumBytes = 4
	// segmentsPerDirectory bounds the result of listing one directory.
	segmentsPerDirectory = 1000
	// maxUnitBytes exceeds a stripe that ends with the largest block.
	maxUnitBytes = 64 << 20
)

var (
	errCorruptObject = errors.New("object is corrupt")
	errOversizedUnit = errors.New("unit is too large")

	castagnoliTable = crc32.MakeTable(crc32.Castagnoli)
	rangeFactory    = &compact.RangeFactory{Hash: rfc6962.DefaultHasher.HashChildren}
)

// packer compresses messages in buffers that it reuses. The compressor's output is part of the format: a segment is
// sealed only if a quorum produces the same bytes. The zero value is ready to use.
type packer struct{ encoded, packed []byte }

// packMessage's result is valid until the next call.
func (p *packer) packMessage(message proto.Message) []byte {
	p.encoded, _ = proto.MarshalOptions{}.MarshalAppend(p.encoded[:0], message) // It fails only for strings, which no unit has.
	p.packed = snappy.Encode(p.packed[:cap(p.packed)], p.encoded)
	return p.packed
}

func unpackMessage(packed []byte, message proto.Message) error {
	if size, err := snappy.DecodedLen(packed); err == nil && size > maxUnitBytes {
		return fmt.Errorf("%w: a compressed %s has %d bytes, limit is %d", errOversizedUnit, proto.MessageName(message).Name(), size, maxUnitBytes)
	}
	encoded, err := snappy.Decode(nil, packed)
	if err != nil {
		return fmt.Errorf("decompress a %s: %w", proto.MessageName(message).Name(), err)
	}
	return signing.Unmarshal(encoded, message)
}

// layout is the view that the holder of one shard index has of the segments of one epoch.
type layout struct {
	*erasure.Coder
	shardIndex int
}

func (l layout) getUnitRowSize(extent *pb.Extent) uint64 {
	return l.GetShardSize(extent.GetEncoding().GetPackedSize()) + uint64(l.GetProofSize(0))
}

func (l layout) appendUnitRow(object []byte, shard *pb.Shard) []byte {
	object = append(append(object, shard.GetData()...), shard.GetProof()...)
	return append(object, make([]byte, l.GetProofSize(0)-len(shard.GetProof()))...)
}

// getRowsSize returns the offset of the trailer.
func (l layout) getRowsSize(segment *pb.Segment) uint64 {
	return segment.GetHeader().GetOffset() + l.getUnitRowSize(segment.GetHeader())
}

// encodeTrailer returns what follows the rows, without the checksum.
func (l layout) encodeTrailer(logID signing.Digest, segment *pb.Segment) []byte {
	segment = proto.CloneOf(segment)
	segment.SealedAtMs, segment.SealedAtSteadyClockMs = 0, 0
	trailer := signing.Marshal(&pb.SegmentTrailer{LogId: logID[:], ShardIndex: uint32(l.shardIndex), Segment: segment})
	return binary.BigEndian.AppendUint32(trailer, uint32(len(trailer)))
}

func (l layout) finishObject(rows [][]byte, logID signing.Digest, segment *pb.Segment) []byte {
	object := bytes.Join(append(rows, l.encodeTrailer(logID, segment), make([]byte, checksumBytes)), nil)
	writeChecksum(object)
	return object
}

func writeChecksum(object []byte) {
	end := len(object) - checksumBytes
	binary.BigEndian.PutUint32(object[end:], crc32.Checksum(object[:end], castagnoliTable))
}

func (l layout) verifyObject(object []byte, logID signing.Digest, segment *pb.Segment) error {
	trailer, rowsSize := l.encodeTrailer(logID, segment), l.getRowsSize(segment)
	end := rowsSize + uint64(len(trailer))
	if uint64(len(object)) != end+checksumBytes {
		return fmt.Errorf("%w: it has %d bytes, expected %d", errCorruptObject, len(object), end+checksumBytes)
	}
	if !bytes.Equal(object[rowsSize:end], trailer) || !hasValidChecksum(object) {
		return fmt.Errorf("%w: its trailer or checksum differs", errCorruptObject)
	}
	return nil
}

func hasValidChecksum(object []byte) bool {
	end := len(object) - checksumBytes
	return end >= 0 && binary.BigEndian.Uint32(object[end:]) == crc32.Checksum(object[:end], castagnoliTable)
}

// DecodeTrailer returns nil unless object is an intact segment object.
func DecodeTrailer(object []byte) *pb.SegmentTrailer {
	end := len(object) - checksumBytes - 4
	if end < 0 || !hasValidChecksum(object) {
		return nil
	}
	trailer := &pb.SegmentTrailer{}
	if length := int(binary.BigEndian.Uint32(object[end:])); length > end || signing.Unmarshal(object[end-length:end], trailer) != nil {
		return nil
	}
	return trailer
}

func formatLogKey(logID signing.Digest) string { return fmt.Sprintf("%.8x", logID[:]) }

func formatDirectoryKey(logID signing.Digest, number uint64) string {
	return fmt.Sprintf("%s/%09d", formatLogKey(logID), number/segmentsPerDirectory)
}

// formatSegmentPrefix returns the prefix of all keys that belong to a segment. Such keys sort by segment number.
func formatSegmentPrefix(logID signing.Digest, number uint64) string {
	return fmt.Sprintf("%s/%012d-", formatDirectoryKey(logID, number), number)
}

// formatObjectKey names the header's root, so that a second build with other bytes never replaces an acknowledged object.
func formatObjectKey(logID signing.Digest, number uint64, headerRoot []byte, shardIndex int) string {
	return fmt.Sprintf("%s%.8x-shard-%d", formatSegmentPrefix(logID, number), headerRoot, shardIndex)
}

// formatOwnerSuffix ends the keys of objects whose content depends on the validator, because validators may share a bucket.
func formatOwnerSuffix(validator *pb.Validator) string {
	return fmt.Sprintf("-%.8x", sha256.Sum256([]byte(validator.GetName())))
}

// formatRationaleKey takes an empty ownerSuffix for the keys of releases before protocol version 3.
func formatRationaleKey(logID signing.Digest, number uint64, partNumber int, ownerSuffix string) string {
	return fmt.Sprintf("%srationales-%d%s", formatSegmentPrefix(logID, number), partNumber, ownerSuffix)
}

func getHeaderRoot(segment *pb.Segment) []byte {
	return segment.GetHeader().GetEncoding().GetShardRoot()
}

// selectLargeNodes returns the nodes that cover more than half of entryCount entries.
func selectLargeNodes(nodes []*pb.TreeNode, entryCount uint64) []*pb.TreeNode {
	return slices.DeleteFunc(slices.Clone(nodes), func(node *pb.TreeNode) bool { return 2<<node.GetLevel() <= entryCount })
}

// listLargeNodes returns the nodes that the entries from first to end complete and that cover more than half as many entries.
func listLargeNodes(first, end uint64) (ids []compact.NodeID) {
	minLevel := uint(bits.Len64(end-first) - 1)
	for size := (first>>minLevel + 1) << minLevel; size <= end; size += 1 << minLevel {
		for level := minLevel; level <= uint(bits.TrailingZeros64(size)); level++ {
			ids = append(ids, compact.NewNodeID(level, size>>level-1))
		}
	}
	return ids
}

// findNode returns the hash of id, or nil.
func findNode(nodes []*pb.TreeNode, id compact.NodeID) []byte {
	for _, node := range nodes {
		if uint(node.GetLevel()) == id.Level && node.GetIndex() == id.Index {
			return node.GetHash()
		}
	}
	return nil
}

package archive

import (
	"bytes"
	"encoding/binary"
	"errors"
	"fmt"
	"hash/crc32"
	"slices"
	"sync"

	"github.com/klauspost/compress/zstd"
	"github.com/transparency-dev/merkle/compact"
	"github.com/transparency-dev/merkle/rfc6962"
	"google.golang.org/protobuf/proto"

	"github.com/pilgrim-cloud/declog/internal/erasure"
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

	castagnoliTable = crc32.MakeTable(crc32.Castagnoli)
	rangeFactory    = &compact.RangeFactory{Hash: rfc6962.DefaultHasher.HashChildren}

	// The options are part of the format: a segment is sealed only if a quorum produces the same bytes.
	getCompressor = sync.OnceValues(func() (*zstd.Encoder, error) {
		return zstd.NewWriter(nil, zstd.WithEncoderLevel(zstd.SpeedFastest), zstd.WithEncoderConcurrency(1),
			zstd.WithWindowSize(256<<10), zstd.WithLowerEncoderMem(true))
	})
	getDecompressor = sync.OnceValues(func() (*zstd.Decoder, error) {
		return zstd.NewReader(nil, zstd.WithDecoderConcurrency(2), zstd.WithDecoderMaxMemory(maxUnitBytes))
	})
)

func packMessage(message proto.Message) ([]byte, error) {
	compressor, err := getCompressor()
	if err != nil {
		return nil, err
	}
	return compressor.EncodeAll(signing.Marshal(message), nil), nil
}

func unpackMessage(packed []byte, message proto.Message) error {
	decompressor, err := getDecompressor()
	if err != nil {
		return err
	}
	encoded, err := decompressor.DecodeAll(packed, nil)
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
	end := len(object) - checksumBytes
	binary.BigEndian.PutUint32(object[end:], crc32.Checksum(object[:end], castagnoliTable))
	return object
}

func (l layout) verifyObject(object []byte, logID signing.Digest, segment *pb.Segment) error {
	trailer, rowsSize := l.encodeTrailer(logID, segment), l.getRowsSize(segment)
	end := rowsSize + uint64(len(trailer))
	if uint64(len(object)) != end+checksumBytes {
		return fmt.Errorf("%w: it has %d bytes, expected %d", errCorruptObject, len(object), end+checksumBytes)
	}
	if !bytes.Equal(object[rowsSize:end], trailer) || binary.BigEndian.Uint32(object[end:]) != crc32.Checksum(object[:end], castagnoliTable) {
		return fmt.Errorf("%w: its trailer or checksum differs", errCorruptObject)
	}
	return nil
}

func formatDirectoryKey(logID signing.Digest, number uint64) string {
	return fmt.Sprintf("%.8x/%09d", logID[:], number/segmentsPerDirectory)
}

// formatSegmentPrefix returns the prefix of all keys that belong to a segment. Such keys sort by segment number.
func formatSegmentPrefix(logID signing.Digest, number uint64) string {
	return fmt.Sprintf("%s/%012d-", formatDirectoryKey(logID, number), number)
}

// formatObjectKey names the header's root, so that a second build with other bytes never replaces an acknowledged object.
func formatObjectKey(logID signing.Digest, number uint64, headerRoot []byte, shardIndex int) string {
	return fmt.Sprintf("%s%.8x-shard-%d", formatSegmentPrefix(logID, number), headerRoot, shardIndex)
}

func formatRationaleKey(logID signing.Digest, number uint64, partNumber int) string {
	return fmt.Sprintf("%srationales-%d", formatSegmentPrefix(logID, number), partNumber)
}

func getHeaderRoot(segment *pb.Segment) []byte {
	return segment.GetHeader().GetEncoding().GetShardRoot()
}

// selectLargeNodes returns the nodes that cover more than half of entryCount entries.
func selectLargeNodes(nodes []*pb.TreeNode, entryCount uint64) []*pb.TreeNode {
	return slices.DeleteFunc(slices.Clone(nodes), func(node *pb.TreeNode) bool { return 2<<node.GetLevel() <= entryCount })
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

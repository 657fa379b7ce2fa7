// Package format defines the keys and bytes of the archive's objects, and the catalog that lists them. It does no I/O.
package format

import (
	"bytes"
	"crypto/sha256"
	"encoding/binary"
	"errors"
	"fmt"
	"hash/crc32"
	"math/bits"
	"path"
	"slices"
	"strconv"
	"strings"

	"github.com/cockroachdb/pebble/v2/bloom"
	"github.com/golang/snappy"
	"github.com/transparency-dev/merkle/compact"
	"github.com/transparency-dev/merkle/rfc6962"
	"google.golang.org/protobuf/proto"

	"github.com/pilgrim-cloud/declog/internal/store/erasure"
	"github.com/pilgrim-cloud/declog/internal/store/objectstore"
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
	ChecksumBytes = 4
	// SegmentsPerDirectory bounds the result of listing one directory.
	SegmentsPerDirectory = 1000
	// MaxUnitBytes exceeds a stripe that ends with the largest block.
	MaxUnitBytes = 64 << 20
)

var (
	ErrOversizedUnit = errors.New("unit is too large")

	castagnoliTable = crc32.MakeTable(crc32.Castagnoli)
	RangeFactory    = &compact.RangeFactory{Hash: rfc6962.DefaultHasher.HashChildren}
)

// Packer compresses messages in buffers that it reuses. The compressor's output is part of the format: a segment is
// sealed only if a quorum produces the same bytes. The zero value is ready to use.
type Packer struct{ encoded, packed []byte }

// PackMessage's result is valid until the next call.
func (p *Packer) PackMessage(message proto.Message) []byte {
	p.encoded, _ = proto.MarshalOptions{}.MarshalAppend(p.encoded[:0], message) // It fails only for strings, which no unit has.
	p.packed = snappy.Encode(p.packed[:cap(p.packed)], p.encoded)
	return p.packed
}

func UnpackMessage(packed []byte, message proto.Message) error {
	if size, err := snappy.DecodedLen(packed); err == nil && size > MaxUnitBytes {
		return fmt.Errorf("%w: a compressed %s has %d bytes, limit is %d", ErrOversizedUnit, proto.MessageName(message).Name(), size, MaxUnitBytes)
	}
	encoded, err := snappy.Decode(nil, packed)
	if err != nil {
		return fmt.Errorf("decompress a %s: %w", proto.MessageName(message).Name(), err)
	}
	return signing.Unmarshal(encoded, message)
}

// Layout is the view that the holder of one shard index has of the segments of one epoch.
type Layout struct {
	*erasure.Coder
	ShardIndex int
}

func (l Layout) GetUnitRowSize(extent *pb.Extent) uint64 {
	return l.GetShardSize(extent.GetEncoding().GetPackedSize()) + uint64(l.GetProofSize(0))
}

func (l Layout) AppendUnitRow(object []byte, shard *pb.Shard) []byte {
	object = append(append(object, shard.GetData()...), shard.GetProof()...)
	return append(object, make([]byte, l.GetProofSize(0)-len(shard.GetProof()))...)
}

func (l Layout) LocateUnitRow(extent *pb.Extent) NumberRange {
	return NumberRange{extent.GetOffset(), extent.GetOffset() + l.GetUnitRowSize(extent)}
}

// OpenUnitRow returns the shard in the row of a unit, and an error unless its proof is valid for index.
func (l Layout) OpenUnitRow(encoding *pb.Encoding, row []byte, index int) ([]byte, error) {
	size := l.GetShardSize(encoding.GetPackedSize())
	shard := &pb.Shard{ShardRoot: encoding.GetShardRoot(), Index: uint32(index), Data: row[:size:size], Proof: row[size:][:l.GetProofSize(index)]}
	return shard.GetData(), l.VerifyShard(encoding, shard, index)
}

// ListUnits returns all units of a segment. Its other rows are shards of bundles.
func ListUnits(segment *pb.Segment, header *pb.SegmentHeader) []*pb.Extent {
	units := []*pb.Extent{segment.GetHeader(), header.GetFilters()}
	for _, stripe := range header.GetBlockStripes() {
		units = append(units, stripe.GetBlocks())
	}
	for _, stripe := range header.GetEntryStripes() {
		units = append(units, stripe.GetEntries())
	}
	for _, stripe := range header.GetRationaleStripes() {
		units = append(units, stripe.GetBundles())
	}
	return units
}

// GetRowsSize returns the offset of the trailer.
func (l Layout) GetRowsSize(segment *pb.Segment) uint64 {
	return segment.GetHeader().GetOffset() + l.GetUnitRowSize(segment.GetHeader())
}

// EncodeTrailer returns what follows the rows, without the checksum.
func (l Layout) EncodeTrailer(logID signing.Digest, segment *pb.Segment) []byte {
	segment = proto.CloneOf(segment)
	segment.SealedAtMs, segment.SealedAtSteadyClockMs = 0, 0
	trailer := signing.Marshal(&pb.SegmentTrailer{LogId: logID[:], ShardIndex: uint32(l.ShardIndex), Segment: segment})
	return binary.BigEndian.AppendUint32(trailer, uint32(len(trailer)))
}

func (l Layout) FinishObject(rows [][]byte, logID signing.Digest, segment *pb.Segment) []byte {
	object := bytes.Join(append(rows, l.EncodeTrailer(logID, segment), make([]byte, ChecksumBytes)), nil)
	WriteChecksum(object)
	return object
}

func WriteChecksum(object []byte) {
	end := len(object) - ChecksumBytes
	binary.BigEndian.PutUint32(object[end:], crc32.Checksum(object[:end], castagnoliTable))
}

func (l Layout) VerifyObject(object []byte, logID signing.Digest, segment *pb.Segment) error {
	trailer, rowsSize := l.EncodeTrailer(logID, segment), l.GetRowsSize(segment)
	end := rowsSize + uint64(len(trailer))
	if uint64(len(object)) != end+ChecksumBytes {
		return fmt.Errorf("%w: it has %d bytes, expected %d", objectstore.ErrCorruptObject, len(object), end+ChecksumBytes)
	}
	if !bytes.Equal(object[rowsSize:end], trailer) || !HasValidChecksum(object) {
		return fmt.Errorf("%w: its trailer or checksum differs", objectstore.ErrCorruptObject)
	}
	return nil
}

func HasValidChecksum(object []byte) bool {
	end := len(object) - ChecksumBytes
	return end >= 0 && binary.BigEndian.Uint32(object[end:]) == crc32.Checksum(object[:end], castagnoliTable)
}

// DecodeTrailer returns nil unless object is an intact segment object.
func DecodeTrailer(object []byte) *pb.SegmentTrailer {
	end := len(object) - ChecksumBytes - 4
	if end < 0 || !HasValidChecksum(object) {
		return nil
	}
	trailer := &pb.SegmentTrailer{}
	if length := int(binary.BigEndian.Uint32(object[end:])); length > end || signing.Unmarshal(object[end-length:end], trailer) != nil {
		return nil
	}
	return trailer
}

func FormatLogKey(logID signing.Digest) string { return fmt.Sprintf("%.8x", logID[:]) }

func FormatDirectoryKey(logID signing.Digest, number uint64) string {
	return fmt.Sprintf("%s/%09d", FormatLogKey(logID), number/SegmentsPerDirectory)
}

// FormatSegmentPrefix returns the prefix of all keys that belong to a segment. Such keys sort by segment number.
func FormatSegmentPrefix(logID signing.Digest, number uint64) string {
	return fmt.Sprintf("%s/%012d-", FormatDirectoryKey(logID, number), number)
}

// FormatObjectKey names the header's root, so that a second build with other bytes never replaces an acknowledged object.
func FormatObjectKey(logID signing.Digest, number uint64, headerRoot []byte, shardIndex int) string {
	return fmt.Sprintf("%s%.8x-shard-%d", FormatSegmentPrefix(logID, number), headerRoot, shardIndex)
}

// ParseObjectKey returns two arguments of FormatObjectKey.
func ParseObjectKey(key string) (number uint64, shardIndex int, isObjectKey bool) {
	numberText, rest, _ := strings.Cut(path.Base(key), "-")
	_, indexText, _ := strings.Cut(rest, "-shard-")
	number, numberErr := strconv.ParseUint(numberText, 10, 63)
	shardIndex, indexErr := strconv.Atoi(indexText)
	return number, shardIndex, numberErr == nil && indexErr == nil
}

// FormatOwnerSuffix ends the keys of objects whose content depends on the validator, because validators may share a bucket.
func FormatOwnerSuffix(validator *pb.Validator) string {
	return fmt.Sprintf("-%.8x", sha256.Sum256([]byte(validator.GetName())))
}

// FormatRationaleKey takes an empty ownerSuffix for the keys of releases before protocol version 3.
func FormatRationaleKey(logID signing.Digest, number uint64, partNumber int, ownerSuffix string) string {
	return fmt.Sprintf("%srationales-%d%s", FormatSegmentPrefix(logID, number), partNumber, ownerSuffix)
}

func GetHeaderRoot(segment *pb.Segment) []byte {
	return segment.GetHeader().GetEncoding().GetShardRoot()
}

// SelectLargeNodes returns the nodes that cover more than half of entryCount entries.
func SelectLargeNodes(nodes []*pb.TreeNode, entryCount uint64) []*pb.TreeNode {
	return slices.DeleteFunc(slices.Clone(nodes), func(node *pb.TreeNode) bool { return 2<<node.GetLevel() <= entryCount })
}

// ListLargeNodes returns the nodes that the entries from first to end complete and that cover more than half as many entries.
func ListLargeNodes(first, end uint64) (ids []compact.NodeID) {
	minLevel := uint(bits.Len64(end-first) - 1)
	for size := (first>>minLevel + 1) << minLevel; size <= end; size += 1 << minLevel {
		for level := minLevel; level <= uint(bits.TrailingZeros64(size)); level++ {
			ids = append(ids, compact.NewNodeID(level, size>>level-1))
		}
	}
	return ids
}

// FindNode returns the hash of id, or nil.
func FindNode(nodes []*pb.TreeNode, id compact.NodeID) []byte {
	for _, node := range nodes {
		if uint(node.GetLevel()) == id.Level && node.GetIndex() == id.Index {
			return node.GetHash()
		}
	}
	return nil
}

// These limits are part of the format, because they decide where stripes and segments end.
const (
	MaxEntryStripeBytes = 128 << 10
	MaxBlockStripeBytes = 256 << 10
	MaxEvidenceRunBytes = 256 << 10
	MaxSegmentEntries   = 1 << 16
	// SnapshotsPerSegment bounds the blocks of a segment, so that an idle log also seals what it has.
	SnapshotsPerSegment = 8
	// MinBlockLimit is the least such bound, from blocks of MinBlockLimitVersion on.
	// It exceeds the blocks that a seal causes, which would otherwise fill the next segment.
	MinBlockLimit        = 64
	MinBlockLimitVersion = 3
	// MinWeightLimit is the least weight that ends a segment, from the same version on and for the same reason.
	MinWeightLimit = 8 << 10
	// From blocks of RationaleStripeVersion on, rationale bundles are listed in stripes, and only their bytes end a
	// segment. A stripe ends with MaxRationaleStripeBundles bundles, or with MaxEvidenceRunBytes of shards.
	RationaleStripeVersion    = 6
	MaxRationaleStripeBundles = 512
	// RationaleBundleWeight is the size that a bundle's element of a stripe counts as, before the erasure code.
	RationaleBundleWeight = 80
)

// FilterPolicy is RocksDB's filter format with 16 bits per key.
const FilterPolicy = bloom.FilterPolicy(16)

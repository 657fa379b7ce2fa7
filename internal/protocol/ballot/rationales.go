package ballot

import (
	"bytes"
	"cmp"
	"encoding/binary"
	"fmt"
	"math"
	"slices"

	pb "github.com/pilgrim-cloud/declog/proto/declog/v1"
	"github.com/pilgrim-cloud/declog/signing"
)

const (
	// MaxInlineRationaleBytes is the size limit of Ballot.rationale_ciphertexts.
	MaxInlineRationaleBytes = MaxBytes / 2
	// MaxRationaleBatchBytes bounds the result of RationaleBatch.Encode.
	MaxRationaleBatchBytes = digestBytes + 5*binary.MaxVarintLen64
	// MaxBlockRationaleBatches bounds the offsets that the ledger admits and an acknowledgement can name.
	MaxBlockRationaleBatches = 1024
	// MaxAcknowledgedHeightBytes bounds what the acknowledgements of one height add to a ballot.
	MaxAcknowledgedHeightBytes = binary.MaxVarintLen64 + digestBytes + 2 + 2*maxAcknowledgementBitmapBytes

	maxAcknowledgementBitmapBytes = MaxBlockRationaleBatches / 8
)

// HeightRange is a half-open range of heights. The zero value is empty.
type HeightRange struct{ First, End uint64 }

func (r HeightRange) buildMessage() *pb.IndexRange {
	if r == (HeightRange{}) {
		return nil
	}
	return &pb.IndexRange{First: r.First, End: r.End}
}

// RationaleBatch announces an erasure-coded bundle of encrypted rationales.
type RationaleBatch struct {
	ShardRoot  signing.Digest
	PackedSize uint64
	// Signed and Converted are the fields of pb.RationaleHeights.
	Signed, Converted HeightRange
}

// NewRationaleBatch takes an encoding whose shard root is a digest.
func NewRationaleBatch(encoding *pb.Encoding, heights *pb.RationaleHeights) RationaleBatch {
	return RationaleBatch{
		ShardRoot: signing.Digest(encoding.GetShardRoot()), PackedSize: encoding.GetPackedSize(),
		Signed:    HeightRange{heights.GetSigned().GetFirst(), heights.GetSigned().GetEnd()},
		Converted: HeightRange{heights.GetConverted().GetFirst(), heights.GetConverted().GetEnd()},
	}
}

// BuildEncoding returns the first argument of NewRationaleBatch.
func (b RationaleBatch) BuildEncoding() *pb.Encoding {
	return &pb.Encoding{ShardRoot: bytes.Clone(b.ShardRoot[:]), PackedSize: b.PackedSize}
}

// BuildHeights returns the second argument of NewRationaleBatch.
func (b RationaleBatch) BuildHeights() *pb.RationaleHeights {
	return &pb.RationaleHeights{Signed: b.Signed.buildMessage(), Converted: b.Converted.buildMessage()}
}

// Encode returns the value of Ballot.rationale_batch. No range may end before its first height.
func (b RationaleBatch) Encode() []byte {
	encoded := binary.AppendUvarint(append(make([]byte, 0, MaxRationaleBatchBytes), b.ShardRoot[:]...), b.PackedSize)
	for _, heights := range [...]HeightRange{b.Signed, b.Converted} {
		encoded = binary.AppendUvarint(binary.AppendUvarint(encoded, heights.First), heights.End-heights.First)
	}
	return encoded
}

// DecodeRationaleBatch is the inverse of RationaleBatch.Encode.
func DecodeRationaleBatch(encoded []byte) (RationaleBatch, error) {
	r := Reader{encoded: encoded}
	batch := RationaleBatch{ShardRoot: r.readDigest(), PackedSize: r.readVarint(math.MaxUint64)}
	batch.Signed, batch.Converted = r.readHeightRange(), r.readHeightRange()
	if r.cursor < len(encoded) {
		r.setError(fmt.Errorf("%d bytes follow the last value", len(encoded)-r.cursor))
	}
	if r.err != nil {
		return RationaleBatch{}, fmt.Errorf("decode rationale_batch: %w", r.err)
	}
	return batch, nil
}

func (r *Reader) readDigest() (digest signing.Digest) {
	value := r.readSpan(uint32(digestBytes))
	copy(digest[:], r.encoded[value.start:value.end])
	return digest
}

func (r *Reader) readHeightRange() HeightRange {
	first := r.readVarint(math.MaxUint64)
	return HeightRange{first, first + r.readVarint(math.MaxUint64-first)}
}

// RationaleAcknowledgement states that the validator has synced its shard of a batch of rationales.
type RationaleAcknowledgement struct {
	// Position.Offset is the index among the batches that the block's ballots announce.
	Position Position
	// ListDigest identifies those announcements, so the acknowledgement has no effect on another chain.
	ListDigest signing.Digest
	// IsChecked also confirms that the content has the format of rationales and codes to the shard root.
	IsChecked bool
}

// EncodeRationaleAcknowledgements sorts acknowledgements, and returns the value of Ballot.rationale_acknowledgements.
// It omits offsets from MaxBlockRationaleBatches on, which the ledger ignores.
func EncodeRationaleAcknowledgements(acknowledgements []RationaleAcknowledgement) (encoded []byte) {
	compareBlocks := func(a, b RationaleAcknowledgement) int {
		return cmp.Or(cmp.Compare(a.Position.Height, b.Position.Height),
			signing.CompareDigests(a.ListDigest, b.ListDigest))
	}
	slices.SortFunc(acknowledgements, compareBlocks)
	for previousHeight := uint64(0); len(acknowledgements) > 0; {
		var stored, checked [maxAcknowledgementBitmapBytes]byte
		first, size := acknowledgements[0], uint32(0)
		for len(acknowledgements) > 0 && compareBlocks(first, acknowledgements[0]) == 0 {
			next := acknowledgements[0]
			acknowledgements = acknowledgements[1:]
			if offset := next.Position.Offset; offset < MaxBlockRationaleBatches {
				size = max(size, offset/8+1)
				if stored[offset/8] |= 1 << (offset % 8); next.IsChecked {
					checked[offset/8] |= 1 << (offset % 8)
				}
			}
		}
		encoded = append(binary.AppendUvarint(encoded, first.Position.Height-previousHeight), first.ListDigest[:]...)
		encoded = append(append(binary.AppendUvarint(encoded, uint64(size)), stored[:size]...), checked[:size]...)
		previousHeight = first.Position.Height
	}
	return encoded
}

// AcknowledgedHeight holds a ballot's acknowledgements of the batches of one block.
type AcknowledgedHeight struct {
	Height     uint64
	ListDigest signing.Digest
	// Stored and Checked are bitmaps of equal length, indexed by offset.
	// A bit of Checked counts only with that of Stored.
	Stored, Checked []byte
}

// DecodeRationaleAcknowledgements appends to heights, whose bitmaps share the memory of encoded.
// Any malformed part fails the whole list.
func DecodeRationaleAcknowledgements(heights []AcknowledgedHeight, encoded []byte) ([]AcknowledgedHeight, error) {
	r := Reader{encoded: encoded}
	for height := uint64(0); r.cursor < len(encoded); {
		height += r.readVarint(math.MaxUint64 - height)
		digest, size := r.readDigest(), uint32(r.readVarint(maxAcknowledgementBitmapBytes))
		stored, checked := r.readSpan(size), r.readSpan(size)
		heights = append(heights, AcknowledgedHeight{
			Height: height, ListDigest: digest, Stored: encoded[stored.start:stored.end],
			Checked: encoded[checked.start:checked.end],
		})
	}
	if r.err != nil {
		return nil, fmt.Errorf("decode rationale_acknowledgements: %w", r.err)
	}
	return heights, nil
}

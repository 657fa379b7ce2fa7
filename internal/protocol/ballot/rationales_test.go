package ballot

import (
	"maps"
	"math"
	"strings"
	"testing"

	"google.golang.org/protobuf/proto"
	"pgregory.net/rapid"

	"github.com/pilgrim-cloud/declog/internal/require"
	pb "github.com/pilgrim-cloud/declog/proto/declog/v1"
	"github.com/pilgrim-cloud/declog/signing"
)

func FuzzDecodeRationaleBatch(f *testing.F) {
	largest := HeightRange{First: math.MaxUint64 / 2, End: math.MaxUint64}
	for _, batch := range []RationaleBatch{{},
		{ShardRoot: signing.Hash("root"), PackedSize: math.MaxUint64, Signed: largest, Converted: largest}} {
		if decoded := require.Value(DecodeRationaleBatch(batch.Encode())); decoded != batch ||
			len(batch.Encode()) > MaxRationaleBatchBytes {
			f.Fatalf("%v decodes to %v from %d bytes", batch, decoded, len(batch.Encode()))
		}
		f.Add(batch.Encode())
	}
	f.Fuzz(func(t *testing.T, encoded []byte) {
		batch, err := DecodeRationaleBatch(encoded)
		if err != nil {
			return
		}
		if again := require.Value(DecodeRationaleBatch(NewRationaleBatch(batch.BuildEncoding(),
			batch.BuildHeights()).Encode())); again != batch {
			t.Fatalf("%v decodes to %v after its encoding", batch, again)
		}
	})
}

// collectAcknowledgements returns IsChecked by acknowledgement, whose own IsChecked is false.
func collectAcknowledgements(heights []AcknowledgedHeight) map[RationaleAcknowledgement]bool {
	collected := map[RationaleAcknowledgement]bool{}
	for _, height := range heights {
		for offset := range uint32(8 * len(height.Stored)) {
			if key := (RationaleAcknowledgement{Position{height.Height, offset}, height.ListDigest,
				false}); height.Stored[offset/8]>>(offset%8)&1 != 0 {
				collected[key] = collected[key] || height.Checked[offset/8]>>(offset%8)&1 != 0
			}
		}
	}
	return collected
}

func TestRationaleAcknowledgementsSurviveTheirEncoding(t *testing.T) {
	rapid.Check(t, func(t *rapid.T) {
		acknowledgements := rapid.SliceOf(rapid.Custom(func(t *rapid.T) RationaleAcknowledgement {
			height := rapid.SampledFrom([]uint64{0, 1, 2, 300, math.MaxUint64}).Draw(t, "height")
			return RationaleAcknowledgement{
				Position:   Position{height, rapid.Uint32Range(0, MaxBlockRationaleBatches).Draw(t, "offset")},
				ListDigest: signing.Digest{rapid.ByteMax(1).Draw(t, "digest")},
				IsChecked:  rapid.Bool().Draw(t, "isChecked"),
			}
		})).Draw(t, "acknowledgements")
		expected := map[RationaleAcknowledgement]bool{}
		for _, acknowledged := range acknowledgements {
			if key := (RationaleAcknowledgement{acknowledged.Position, acknowledged.ListDigest,
				false}); key.Position.Offset < MaxBlockRationaleBatches {
				expected[key] = expected[key] || acknowledged.IsChecked
			}
		}
		encoded := EncodeRationaleAcknowledgements(acknowledgements)
		heights, err := DecodeRationaleAcknowledgements(nil, encoded)
		if actual := collectAcknowledgements(heights); err != nil || !maps.Equal(actual, expected) ||
			len(encoded) > len(heights)*MaxAcknowledgedHeightBytes {
			t.Fatalf("%d bytes decode to %v with error %v, expected %v", len(encoded), actual, err, expected)
		}
	})
}

func FuzzDecodeRationaleAcknowledgements(f *testing.F) {
	encoded := EncodeRationaleAcknowledgements([]RationaleAcknowledgement{{Position: Position{7, 63}, IsChecked: true},
		{Position: Position{9, 0}}})
	for size := range len(encoded) + 1 {
		f.Add(encoded[:size])
	}
	f.Fuzz(func(t *testing.T, encoded []byte) {
		heights, err := DecodeRationaleAcknowledgements(nil, encoded)
		if err != nil && len(heights) > 0 {
			t.Fatalf("%d heights accompany the error %v", len(heights), err)
		}
		for index, height := range heights {
			if len(height.Stored) != len(height.Checked) || 8*len(height.Stored) > MaxBlockRationaleBatches ||
				index > 0 && height.Height < heights[index-1].Height {
				t.Fatalf("element %d of %v is out of order or has invalid bitmaps", index, heights)
			}
		}
	})
}

func TestInlineCiphertextsAreBounded(t *testing.T) {
	decode := func(size int) error {
		body := EncodeBody(&pb.Ballot{RationaleCiphertexts: make([]byte, size)}, nil)
		_, err := Decode(&pb.SignedBallot{Body: body, Signature: make([]byte, signing.SignatureSize)})
		return err
	}
	require.NoError(t, decode(MaxInlineRationaleBytes))
	if err := decode(MaxInlineRationaleBytes + 1); err == nil ||
		!strings.Contains(err.Error(), "rationale_ciphertexts has 131073 bytes") {
		t.Fatalf("error is %v, expected one that names rationale_ciphertexts", err)
	}
}

func FuzzStripCiphertexts(f *testing.F) {
	for _, size := range []int{0, 1, 300} {
		f.Add(EncodeBody(&pb.Ballot{Sequence: 7, RationaleCiphertexts: make([]byte, size)}, listExampleStatements()))
	}
	f.Add(EncodeBody(&pb.Ballot{SignedAction: make([]byte, MaxBytes-10), RationaleCiphertexts: []byte{1}}, nil))
	f.Fuzz(func(t *testing.T, body []byte) {
		signed := &pb.SignedBallot{Body: body, Signature: make([]byte, signing.SignatureSize)}
		stripped := StripCiphertexts(signed)
		expected, err := Decode(signed)
		if err != nil {
			return
		}
		if ciphertexts := expected.GetRationaleCiphertexts(); len(ciphertexts) > 0 {
			digest := signing.Hash("rationale-ciphertexts", ciphertexts)
			expected.RationaleCiphertexts, expected.RationaleCiphertextsDigest = nil, digest[:]
		}
		if actual, _, err := DecodeServed(stripped, nil); err != nil || !proto.Equal(actual, expected) {
			t.Fatalf("stripped ballot is %.200v with error %v, expected %.200v", actual, err, expected)
		}
		if BuildMessage(signing.Scope{}, stripped.GetBody()) != BuildMessage(signing.Scope{}, body) {
			t.Fatal("the stripped ballot has another digest")
		}
	})
}

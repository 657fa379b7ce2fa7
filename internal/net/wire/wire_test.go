package wire

import (
	"testing"

	pb "github.com/pilgrim-cloud/declog/proto/declog/v1"
	"github.com/pilgrim-cloud/declog/signing"
)

// encodeEmptyItems returns a message of itemCount+2 fields.
func encodeEmptyItems(itemCount int) []byte {
	return signing.Marshal(&pb.SubmitRequest{Evidence: &pb.Evidence{Manifest: &pb.Manifest{Items: make([]*pb.Item, itemCount)}}})
}

func TestUnmarshalCountsNestedFields(t *testing.T) {
	if err := Unmarshal(encodeEmptyItems(98), &pb.SubmitRequest{}, 100); err != nil {
		t.Errorf("100 fields: %v", err)
	}
	if err := Unmarshal(encodeEmptyItems(99), &pb.SubmitRequest{}, 100); err == nil {
		t.Error("101 fields were accepted")
	}
}

func FuzzUnmarshal(f *testing.F) {
	f.Add(encodeEmptyItems(6))
	f.Add(encodeEmptyItems(7))
	f.Fuzz(func(t *testing.T, encoded []byte) {
		const maxFieldCount = 8
		request := &pb.SubmitRequest{}
		_ = Unmarshal(encoded, request, maxFieldCount) // The bound also holds for what a failed decoding allocated.
		if count := len(request.GetEvidence().GetManifest().GetItems()) + len(request.GetEvidence().GetContents()); count > maxFieldCount {
			t.Fatalf("decoded %d elements, expected at most %d", count, maxFieldCount)
		}
	})
}

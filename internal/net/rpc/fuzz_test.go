package rpc

import (
	"testing"

	"google.golang.org/protobuf/proto"

	pb "github.com/pilgrim-cloud/declog/proto/declog/v1"
	"github.com/pilgrim-cloud/declog/signing"
)

// FuzzBinaryCodec requires that each accepted request has a canonical encoding, which signing.Marshal needs for every digest.
func FuzzBinaryCodec(f *testing.F) {
	f.Add(signing.Marshal(&pb.SubmitRequest{Evidence: &pb.Evidence{Manifest: &pb.Manifest{Items: []*pb.Item{{Name: "a"}}}}}))
	f.Fuzz(func(t *testing.T, encoded []byte) {
		// The second limit is low enough for short inputs to have their fields counted.
		for _, codec := range []binaryCodec{{maxRequestFields}, {8}} {
			request, decoded := &pb.SubmitRequest{}, &pb.SubmitRequest{}
			if codec.Unmarshal(encoded, request) != nil {
				continue
			}
			if err := signing.Unmarshal(signing.Marshal(request), decoded); err != nil || !proto.Equal(request, decoded) {
				t.Errorf("the codec accepts {%v}, which round-trips to {%v} with error %v", request, decoded, err)
			}
		}
	})
}

package rpc

import (
	"testing"

	"connectrpc.com/connect"
	"google.golang.org/protobuf/proto"

	pb "github.com/pilgrim-cloud/declog/proto/declog/v1"
	"github.com/pilgrim-cloud/declog/signing"
)

// FuzzCodecs requires that each accepted request has a canonical encoding, which signing.Marshal needs for every digest.
func FuzzCodecs(f *testing.F) {
	f.Add([]byte(`{"signedProposal": {"proposal": {"client": "a"}, "expiresAtMs": "1"}, "evidence": {"contents": ["YQ=="]}}`))
	f.Add(signing.Marshal(&pb.SubmitRequest{Evidence: &pb.Evidence{Manifest: &pb.Manifest{Items: []*pb.Item{{Name: "a"}}}}}))
	f.Fuzz(func(t *testing.T, encoded []byte) {
		// The second limit is low enough for short inputs to have their fields counted.
		for _, codec := range []connect.Codec{binaryCodec{maxRequestFields}, binaryCodec{8}, jsonCodec{"json"}} {
			request, decoded := &pb.SubmitRequest{}, &pb.SubmitRequest{}
			if codec.Unmarshal(encoded, request) != nil {
				continue
			}
			if err := signing.Unmarshal(signing.Marshal(request), decoded); err != nil || !proto.Equal(request, decoded) {
				t.Errorf("codec %s accepts {%v}, which round-trips to {%v} with error %v", codec.Name(), request, decoded, err)
			}
		}
	})
}

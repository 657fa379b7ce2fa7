package client

import (
	"bytes"
	"context"
	"testing"

	"google.golang.org/protobuf/proto"

	"github.com/pilgrim-cloud/declog/internal/require"
	pb "github.com/pilgrim-cloud/declog/proto/declog/v1"
)

func TestValidatorDecodesTheWholeSubmission(t *testing.T) {
	t.Parallel()
	received := make(chan proto.Message, 1)
	c, _ := startCluster(t, newMockLog(), func(_ context.Context, request any, _ func() (any, error)) (any, error) {
		received <- request.(proto.Message)
		return &pb.SubmitResponse{}, nil
	})
	for _, contents := range [][][]byte{nil, {{}}, {{1}, {}, bytes.Repeat([]byte("ab"), 200<<10), {2}}} {
		request := require.Value(c.SignRequest(newRequest("a"), true))
		request.Evidence.Contents, request.CompressedContents, request.ScannedRulesId = contents, []byte("block"), "rules"
		for fields, index := request.ProtoReflect().Descriptor().Fields(), 0; index < fields.Len(); index++ {
			if !request.ProtoReflect().Has(fields.Get(index)) {
				t.Fatalf("the request lacks field %s, which detachContents must copy", fields.Get(index).Name())
			}
		}
		require.Value(c.pool.listEndpoints()[0].getService().Submit(newContext(t, testTimeout), request))
		if !proto.Equal(<-received, request) {
			t.Errorf("the validator decoded another request than the one with %d contents", len(contents))
		}
	}
}

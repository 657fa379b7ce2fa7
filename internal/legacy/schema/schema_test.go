package schema

import (
	"testing"

	"google.golang.org/protobuf/proto"

	"github.com/pilgrim-cloud/declog/internal/require"
	pb "github.com/pilgrim-cloud/declog/proto/declog/v1"
	"github.com/pilgrim-cloud/declog/signing"
)

func TestLaterFieldsAreDroppedEvenIfMalformed(t *testing.T) {
	t.Parallel()
	expected := &pb.Proposal{Client: "client", Caller: "caller"}
	const executionIDTag = 7<<3 | 2
	for name, laterField := range map[string][]byte{
		"valid":         signing.Marshal(&pb.Proposal{ExecutionId: "call", ProposedAtMs: 1}),
		"invalid UTF-8": {executionIDTag, 1, 0xff},
	} {
		actual := &pb.Proposal{}
		require.NoError(t, Unmarshal(append(signing.Marshal(expected), laterField...), actual))
		if !proto.Equal(actual, expected) {
			t.Errorf("%s: proposal is {%v}, expected {%v}", name, actual, expected)
		}
	}
}

package client

import (
	"context"
	"testing"

	"connectrpc.com/connect"

	"github.com/pilgrim-cloud/declog/genesis/genesistest"
	"github.com/pilgrim-cloud/declog/internal/require"
	pb "github.com/pilgrim-cloud/declog/proto/declog/v1"
	"github.com/pilgrim-cloud/declog/verify"
)

func TestSearchResultOfALaterEpochVerifiesFromGenesis(t *testing.T) {
	t.Parallel()
	next, _ := getFixture().ReplaceValidator(0, 24, 0)
	receipt := newMockLog("a").buildReceipt(0)
	header := receipt.GetCheckpoint().GetHeader()
	header.Epoch = 2
	receipt.Checkpoint = next.CertifyHeader(header)

	c := require.Value(New(next.Log, genesistest.ClientName, next.ClientKey, []string{"127.0.0.1:1"}))
	defer c.Close()
	answerSearch := func(context.Context, connect.AnyRequest) (connect.AnyResponse, error) {
		return connect.NewResponse(&pb.SearchResponse{Certificates: []*pb.Certificate{receipt}}), nil
	}
	require.Value(followEpochs("127.0.0.1:1")(answerSearch)(boundStub{pool: c.pool}.bindContext(t.Context()), connect.NewRequest(&pb.SearchRequest{})))
	if _, err := verify.New(getFixture().Log).VerifyCertificate(receipt); err != nil {
		t.Errorf("verify from genesis: %v", err)
	}
}

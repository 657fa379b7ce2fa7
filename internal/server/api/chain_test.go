package api_test

import (
	"context"
	"fmt"
	"slices"
	"testing"

	"connectrpc.com/connect"

	"github.com/pilgrim-cloud/declog/genesis/genesistest"
	"github.com/pilgrim-cloud/declog/internal/lab/workload"
	"github.com/pilgrim-cloud/declog/internal/net/rpc"
	"github.com/pilgrim-cloud/declog/internal/require"
	pb "github.com/pilgrim-cloud/declog/proto/declog/v1"
)

func setHeader(name string, value any) connect.ClientOption {
	return connect.WithInterceptors(connect.UnaryInterceptorFunc(func(next connect.UnaryFunc) connect.UnaryFunc {
		return func(ctx context.Context, request connect.AnyRequest) (connect.AnyResponse, error) {
			request.Header().Set(name, fmt.Sprint(value))
			return next(ctx, request)
		}
	}))
}

func TestAnswersHaveAChainFromThePinThroughRecentCheckpoints(t *testing.T) {
	t.Parallel()
	c := startCluster(t, 4)
	var checkpoints []*pb.Checkpoint
	requireChain := func(description string, chain *pb.ConsistencyChain, expected []*pb.Checkpoint) {
		t.Helper()
		if prefixes := require.Value(
			rpc.ComputePrefixes(chain),
		); !slices.EqualFunc(
			prefixes,
			expected,
			rpc.Prefix.Matches,
		) {
			t.Errorf(
				"%s: the chain has the sizes %v, expected the checkpoints %v",
				description,
				chain.GetLogSizes(),
				expected,
			)
		}
	}
	connectWithPin := func(pinnedSize any) connect.ClientOption { return setHeader(rpc.PinnedSizeHeader, pinnedSize) }
	service := connectAs(t, genesistest.ClientName, c.endpoints[0], connectWithPin(1))
	for index := range uint64(3) {
		request := require.Value(c.client.SignRequest(c.newRequest(index, workload.Valid), false))
		response := require.Value(service.Submit(c.ctx, request))
		checkpoints = append(checkpoints, response.GetCertificate().GetCheckpoint().GetHeader().GetCheckpoint())
		requireChain("Submit", response.GetConsistencyChain(), checkpoints)
	}
	requireChain(
		"GetDecision",
		require.Value(service.GetDecision(c.ctx, selectIndex(0))).GetConsistencyChain(),
		checkpoints,
	)
	requireChain(
		"ReadLog",
		require.Value(service.ReadLog(c.ctx, &pb.ReadLogRequest{})).GetConsistencyChain(),
		checkpoints,
	)
	lookup := &pb.GetDecisionRequest{Selector: selectProposal(make([]byte, 32)).GetSelector(), BeforeSubmit: true}
	requireChain("lookup", require.Value(service.GetDecision(c.ctx, lookup)).GetConsistencyChain(), checkpoints[:1])

	service = connectAs(t, genesistest.ClientName, c.endpoints[0], connectWithPin(4))
	requireChain("larger pin", require.Value(service.GetDecision(c.ctx, lookup)).GetConsistencyChain(), nil)
	service = connectAs(t, genesistest.ClientName, c.endpoints[0], connectWithPin(-1))
	requireCode(t, "negative pin", getError(service.GetDecision(c.ctx, lookup)), connect.CodeInvalidArgument)
}

package client

import (
	"context"
	"errors"
	"slices"
	"testing"
	"time"

	"connectrpc.com/connect"

	"github.com/pilgrim-cloud/declog/internal/net/rpc"
	"github.com/pilgrim-cloud/declog/internal/require"
	pb "github.com/pilgrim-cloud/declog/proto/declog/v1"
)

func TestSubmitEndsIfTheBundleExceedsTheMemoryBudgetOfMostValidators(t *testing.T) {
	t.Parallel()
	refuseBundle := func(_ context.Context, request any, honest func() (any, error)) (any, error) {
		if _, isSubmit := request.(*pb.SubmitRequest); isSubmit {
			return nil, rpc.NewBundleLimitError(errors.New("the bundle exceeds 1 byte"), 1)
		}
		return honest()
	}
	for refusingCount, expectedErr := range map[int]error{4: nil, 5: ErrMemoryBudget} {
		behaviors := slices.Repeat([]behavior{refuseBundle}, 8)
		for index := refusingCount; index < len(behaviors); index++ {
			if behaviors[index] = answerHonestly; expectedErr != nil {
				behaviors[index] = failWith(connect.CodeUnavailable)
			}
		}
		c, _ := startCluster(t, newMockLog(), behaviors...)
		_, err := c.Submit(newContext(t, time.Minute), newRequest("large"))
		require.ErrorIs(t, err, expectedErr)
	}
}

package client

import (
	"context"
	"slices"
	"testing"
	"testing/synctest"
	"time"

	"github.com/pilgrim-cloud/declog/internal/require"
)

func TestUnreachableEndpointsDelayOnlyTheFirstQuorumRead(t *testing.T) {
	const endpointCount, unreachableCount, answerCount = 24, 7, 2
	c, _ := startCluster(t, newMockLog(), slices.Repeat([]behavior{answerHonestly}, endpointCount)...)
	rotation, validators := c.pool.current.Load().rotation, c.GetLatestEpoch().Validators
	requestAnswer := func(ctx context.Context, target *endpoint) (bool, error) {
		index := slices.Index(rotation, target)
		if index < unreachableCount {
			<-ctx.Done()
			return false, ctx.Err()
		}
		getResponder(ctx).key.Store(new(serverKey(validators[index].GetPublicKey())))
		return true, nil
	}
	synctest.Test(t, func(t *testing.T) {
		for callIndex, expected := range []time.Duration{(unreachableCount/answerCount + 1) * searchHedgeDelay, 0, 0} {
			ctx, cancel := context.WithTimeout(t.Context(), time.Minute)
			start := time.Now()
			require.NoError(t, collectAnswers(ctx, c.pool, &answerSet[bool]{}, func() int { return answerCount }, searchHedgeDelay, requestAnswer))
			if cancel(); time.Since(start) > expected {
				t.Errorf("call %d took %v, expected at most %v", callIndex, time.Since(start), expected)
			}
			time.Sleep(2 * minTrialInterval)
		}
	})
}

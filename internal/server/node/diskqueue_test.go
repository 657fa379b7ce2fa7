package node

import (
	"context"
	"slices"
	"testing"
	"testing/synctest"
	"time"

	"github.com/pilgrim-cloud/declog/internal/require"
)

func TestOnlyAStalledOperationIsAbandonedAndItPrecedesLaterOnes(t *testing.T) {
	synctest.Test(t, func(t *testing.T) {
		var queue diskQueue
		var completed []time.Duration
		runWrite := func(ctx context.Context, duration time.Duration) error {
			return queue.runOperation(ctx, func() error {
				time.Sleep(duration)
				completed = append(completed, duration)
				return nil
			})
		}
		endedCtx, cancel := context.WithCancel(t.Context())
		cancel()
		require.NoError(t, runWrite(endedCtx, time.Second))
		require.ErrorContains(t, runWrite(endedCtx, time.Hour), "context canceled")
		require.ErrorContains(t, runWrite(endedCtx, time.Minute), "context canceled")
		require.ErrorContains(t, queue.checkProgress(), "has not ended after 5s")
		require.NoError(t, runWrite(t.Context(), 0))
		require.NoError(t, queue.checkProgress())
		if expected := []time.Duration{time.Second, time.Hour, 0}; !slices.Equal(completed, expected) {
			t.Errorf("the completed writes are %v, expected %v", completed, expected)
		}
	})
}

package client

import (
	"context"
	"testing"
	"testing/synctest"
	"time"

	"connectrpc.com/connect"

	"github.com/pilgrim-cloud/declog/internal/clock"
	"github.com/pilgrim-cloud/declog/internal/require"
)

func TestOnlyAStoppedClusterHasAStaleEnd(t *testing.T) {
	const staleSize, currentSize, maxWait = 1, 2, 10 * time.Second
	for name, test := range map[string]struct {
		readTime, confirmationTime, expectedTime time.Duration
		expectedSize                             uint64
	}{
		"slow link":                      {time.Second, 8 * time.Second, 8 * time.Second, currentSize},
		"stopped cluster":                {0, time.Hour, confirmationTimeout, staleSize},
		"stopped cluster on a slow link": {3 * time.Second, time.Hour, maxWait, staleSize},
	} {
		synctest.Test(t, func(t *testing.T) {
			start, isStale := time.Now(), false
			size, err := findAvailableEnd(t.Context(), maxWait, func() { isStale = true }, func(ctx context.Context, requiresCurrent bool) (uint64, error) {
				if requiresCurrent {
					clock.Sleep(ctx, test.confirmationTime)
					return currentSize, ctx.Err()
				}
				clock.Sleep(ctx, test.readTime)
				return staleSize, ctx.Err()
			})
			if err != nil || size != test.expectedSize || isStale != (size == staleSize) || time.Since(start) != test.expectedTime {
				t.Errorf("%s: size %d (stale: %t) and error %v after %v, expected size %d after %v", name, size, isStale, err, time.Since(start), test.expectedSize, test.expectedTime)
			}
		})
	}
}

func TestAvailableLogOfOneValidatorHasAStaleEnd(t *testing.T) {
	synctest.Test(t, func(t *testing.T) {
		shared := newMockLog()
		answerRequest := func(_ context.Context, _ any, honest func() (any, error)) (any, error) { return honest() }
		refuseRequest := func(context.Context, any, func() (any, error)) (any, error) {
			return nil, newMockError(connect.CodeUnavailable)
		}
		c, _ := newInProcessCluster(shared, answerRequest, refuseRequest, refuseRequest, refuseRequest)
		require.Value(c.Submit(newContext(t, time.Minute), newRequest("a")))
		isStale := false
		resources, err := collectResources(c.ReadAvailableLog(newContext(t, time.Minute), 0, 10*time.Second, func() { isStale = true }))
		if resources != "a" || err != nil || !isStale {
			t.Errorf("resources are %q (stale: %t) with error %v, expected \"a\" and a stale end", resources, isStale, err)
		}
	})
}

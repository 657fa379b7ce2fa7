// Package survey sends one request to every validator, without waiting for a silent third of them.
package survey

import (
	"context"
	"fmt"
	"sync"
	"sync/atomic"
	"time"
)

// MinGracePeriod is the usual minGracePeriod. It covers a TLS handshake and a request between continents.
const MinGracePeriod = 600 * time.Millisecond

// Result is the answer of one validator, or the error of its request.
type Result[T any] struct {
	Value T
	Err   error
}

// CollectResults calls request in parallel for each index below count. Once at most a third, rounded up, have not
// succeeded, it cancels those after as long again as the others took, and at least minGracePeriod.
func CollectResults[T any](ctx context.Context, count int, minGracePeriod time.Duration, request func(ctx context.Context, index int) (T, error)) []Result[T] {
	requestCtx, cancel := context.WithCancel(ctx)
	defer cancel()
	results, startedAt := make([]Result[T], count), time.Now()
	var successCount atomic.Int64
	var group sync.WaitGroup
	for index := range results {
		group.Go(func() {
			value, err := request(requestCtx, index)
			switch elapsed := time.Since(startedAt); {
			case err != nil && requestCtx.Err() != nil && ctx.Err() == nil:
				err = fmt.Errorf("no answer within %v", elapsed.Round(100*time.Millisecond))
			case err == nil && successCount.Add(1) == int64(2*count/3):
				time.AfterFunc(max(elapsed, minGracePeriod), cancel)
			}
			results[index] = Result[T]{value, err}
		})
	}
	group.Wait()
	return results
}

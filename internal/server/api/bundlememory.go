package api

import (
	"cmp"
	"context"
	"fmt"
	"sync"

	"golang.org/x/sync/semaphore"

	"github.com/pilgrim-cloud/declog/internal/net/rpc"
	"github.com/pilgrim-cloud/declog/internal/server/load"
)

const (
	// These are the ratios of the memory budget to the bodies in transfer, and to the large bundles that this validator sends to its peers.
	transferDivisor, unstoredDivisor = 8, 32
	// bundleMemoryFactor is the multiple of its size that one bundle takes at its ingress.
	bundleMemoryFactor = 8
	// maxUnstoredLargeBytes leaves half of the ingress's limit to small bundles.
	maxUnstoredLargeBytes = 32 << 20
)

func (c Config) getMemoryBytes() int64 { return cmp.Or(c.MemoryBytes, load.DefaultMemoryBytes) }

// checkBundleFits refuses a bundle that alone would exceed the memory budget. A validator with a larger one may admit it.
func (c Config) checkBundleFits(bundleBytes int64) error {
	const maxOverheadBytes = 1 << 20
	if maxBytes := c.getMemoryBytes() / bundleMemoryFactor; bundleBytes > maxBytes+maxOverheadBytes {
		return rpc.NewBundleLimitError(fmt.Errorf("the bundle exceeds %d bytes, the most that this validator's memory_bytes of %d permits", maxBytes, c.getMemoryBytes()), maxBytes)
	}
	return nil
}

// bundleLimiter queues the admitted large bundles for encoding and sending, in which every peer holds a copy.
type bundleLimiter struct {
	maxUnstoredBytes int64
	unstored         *semaphore.Weighted
	// unstoredByClient maps the name of a registered client to a *semaphore.Weighted for its share of unstored.
	unstoredByClient sync.Map
}

func newBundleLimiter(memoryBytes int64) *bundleLimiter {
	maxUnstoredBytes := min(memoryBytes/unstoredDivisor, maxUnstoredLargeBytes)
	return &bundleLimiter{maxUnstoredBytes: maxUnstoredBytes, unstored: semaphore.NewWeighted(maxUnstoredBytes)}
}

// acquireBytes waits instead of refusing, because a retry would repeat the upload.
// A client holds or waits for at most 3/4 of the limit, so its backlog does not queue ahead of other clients.
// A larger bundle counts as that share, so two of them never pass together.
// Closing stopped also releases the bytes, because a replica that stops abandons its tickets.
func (l *bundleLimiter) acquireBytes(ctx context.Context, clientName string, bundleBytes int64, stopped <-chan struct{}) (release func(), err error) {
	if bundleBytes < load.MinLargeBundleBytes {
		return func() {}, nil
	}
	maxClientBytes := l.maxUnstoredBytes * 3 / 4
	bundleBytes = min(bundleBytes, maxClientBytes)
	value, _ := l.unstoredByClient.LoadOrStore(clientName, semaphore.NewWeighted(maxClientBytes))
	clientShare := value.(*semaphore.Weighted)
	if err := clientShare.Acquire(ctx, bundleBytes); err != nil {
		return nil, err
	}
	if err := l.unstored.Acquire(ctx, bundleBytes); err != nil {
		clientShare.Release(bundleBytes)
		return nil, err
	}
	released := make(chan struct{})
	go func() {
		select {
		case <-released:
		case <-stopped:
		}
		l.unstored.Release(bundleBytes)
		clientShare.Release(bundleBytes)
	}()
	return func() { close(released) }, nil
}

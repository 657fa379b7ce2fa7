package api

import (
	"cmp"
	"context"
	"fmt"
	"sync"
	"time"

	"golang.org/x/sync/semaphore"

	"github.com/pilgrim-cloud/declog/internal/net/rpc"
	"github.com/pilgrim-cloud/declog/internal/server/load"
)

const (
	// defaultMemoryBytes applies to a validator that shares its process.
	defaultMemoryBytes = 2 << 30
	// These are the ratios of the memory budget to the request bodies, to this validator's large bundles that await storage,
	// and to the cluster's large bundles that await votes. Until it is stored, a bundle exists in several copies, also at every peer.
	transferDivisor, unstoredDivisor, pendingDivisor = 8, 32, 3
	// bundleMemoryFactor is the multiple of its size that one bundle takes at its ingress.
	bundleMemoryFactor = 8
	// maxUnstoredLargeBytes leaves half of the ingress's limit to small bundles.
	maxUnstoredLargeBytes = 32 << 20
)

func (c Config) getMemoryBytes() int64 { return cmp.Or(c.MemoryBytes, defaultMemoryBytes) }

// checkBundleFits refuses a bundle that alone would exceed the memory budget. A validator with a larger one may admit it.
func (c Config) checkBundleFits(bundleBytes int64) error {
	const maxOverheadBytes = 1 << 20
	if maxBytes := c.getMemoryBytes() / bundleMemoryFactor; bundleBytes > maxBytes+maxOverheadBytes {
		return rpc.NewBundleLimitError(fmt.Errorf("the bundle exceeds %d bytes, the most that this validator's memory_bytes of %d permits", maxBytes, c.getMemoryBytes()), maxBytes)
	}
	return nil
}

// bundleLimiter bounds the memory of large bundles. The windows of admission count only proposals.
type bundleLimiter struct {
	maxUnstoredBytes, maxPendingBytes int64
	unstored                          *semaphore.Weighted
	// unstoredByClient maps the name of a registered client to a *semaphore.Weighted for its share of unstored.
	unstoredByClient sync.Map
}

func newBundleLimiter(memoryBytes int64) *bundleLimiter {
	maxUnstoredBytes := min(memoryBytes/unstoredDivisor, maxUnstoredLargeBytes)
	return &bundleLimiter{maxUnstoredBytes: maxUnstoredBytes, maxPendingBytes: memoryBytes / pendingDivisor, unstored: semaphore.NewWeighted(maxUnstoredBytes)}
}

// checkPending refuses a large bundle of a client whose large bundles that await votes take more memory than remains for such bundles.
func (l *bundleLimiter) checkPending(bundleBytes int64, pending load.PendingBytes) error {
	if bundleBytes < load.MinLargeBundleBytes || pending.ClientBytes < l.maxPendingBytes-pending.TotalBytes {
		return nil
	}
	return &load.OverloadError{RetryAfter: time.Second, Cause: fmt.Sprintf(
		"memory_bytes leaves %d bytes to large bundles that await votes; they have %d, and %d are the client's", l.maxPendingBytes, pending.TotalBytes, pending.ClientBytes)}
}

// acquireBytes waits instead of refusing, because a retry would repeat the upload.
// A client holds or waits for at most 3/4 of the limit, so its backlog does not queue ahead of other clients.
// A larger bundle counts as that share, so two of them never pass together.
// Closing stopped also releases the bytes, because a replica that stops abandons its reservations.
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

// reserveSubmission returns a reservation that also holds the bundle's memory.
func (s *service) reserveSubmission(ctx context.Context, backend *Backend, bundleBytes int64) (*load.Reservation, error) {
	client, ingress := getCaller(ctx).client.Name, backend.Replica.GetIngress()
	release, err := s.bundles.acquireBytes(ctx, client, bundleBytes, backend.Stopped)
	if err != nil {
		return nil, err
	}
	var reservation *load.Reservation
	if err = s.bundles.checkPending(bundleBytes, ingress.GetPendingBytes(client)); err == nil {
		reservation, err = ingress.Reserve(client)
	}
	if err != nil {
		release()
		return nil, err
	}
	reservation.OnRelease = release
	return reservation, nil
}

package api

import (
	"cmp"
	"context"
	"fmt"
	"time"

	"golang.org/x/sync/semaphore"

	"github.com/pilgrim-cloud/declog/internal/server/load"
)

const (
	// defaultMemoryBytes applies to a validator that shares its process.
	defaultMemoryBytes = 2 << 30
	// These are the ratios of the memory budget to the request bodies, to this validator's large bundles that await storage,
	// and to the cluster's large bundles that await votes. Until it is stored, a bundle exists in several copies, also at every peer.
	transferDivisor, unstoredDivisor, pendingDivisor = 8, 32, 3
	// maxUnstoredLargeBytes leaves half of the ingress's limit to small bundles.
	maxUnstoredLargeBytes = 32 << 20
)

func (c Config) getMemoryBytes() int64 { return cmp.Or(c.MemoryBytes, defaultMemoryBytes) }

// bundleLimiter bounds the memory of large bundles. The windows of admission count only proposals.
type bundleLimiter struct {
	maxUnstoredBytes, maxPendingBytes int64
	unstored                          *semaphore.Weighted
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

// acquireBytes waits instead of refusing, because a retry would repeat the upload. A bundle above the limit passes alone.
// Closing stopped also releases the bytes, because a replica that stops abandons its reservations.
func (l *bundleLimiter) acquireBytes(ctx context.Context, bundleBytes int64, stopped <-chan struct{}) (release func(), err error) {
	if bundleBytes < load.MinLargeBundleBytes {
		return func() {}, nil
	}
	bundleBytes = min(bundleBytes, l.maxUnstoredBytes)
	if err := l.unstored.Acquire(ctx, bundleBytes); err != nil {
		return nil, err
	}
	released := make(chan struct{})
	go func() {
		select {
		case <-released:
		case <-stopped:
		}
		l.unstored.Release(bundleBytes)
	}()
	return func() { close(released) }, nil
}

// reserveSubmission returns a reservation that also holds the bundle's memory.
func (s *service) reserveSubmission(ctx context.Context, backend *Backend, bundleBytes int64) (*load.Reservation, error) {
	release, err := s.bundles.acquireBytes(ctx, bundleBytes, backend.Stopped)
	if err != nil {
		return nil, err
	}
	client, ingress := getCaller(ctx).client.Name, backend.Replica.GetIngress()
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

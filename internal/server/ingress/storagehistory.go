package ingress

import (
	"slices"
	"time"

	"github.com/pilgrim-cloud/declog/internal/server/load"
)

// storageHistoryLength exceeds the waits that the storage window permits.
const storageHistoryLength = 5 * time.Second

// storageHistory holds the times at which the cluster recently stored an attempt, in ascending order.
type storageHistory []time.Duration

func (h *storageHistory) recordStorage(attemptCount int, now time.Duration) {
	expiredCount, _ := slices.BinarySearch(*h, now-storageHistoryLength)
	*h = (*h)[expiredCount:]
	for range attemptCount {
		*h = append(*h, now)
	}
}

// measureWait returns the wait that ends now and has lasted for delay.
func (h storageHistory) measureWait(delay, now time.Duration) load.Wait {
	earlierCount, _ := slices.BinarySearch(h, now-delay)
	return load.Wait{Delay: delay, QueueLength: len(h) - earlierCount}
}

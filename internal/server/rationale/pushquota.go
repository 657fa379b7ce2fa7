package rationale

import "time"

const (
	maxPushQuotaBytes = 8 << 20
	// pushQuotaBytesPerSecond covers the batches that an honest author loses with orphaned blocks, or repeats.
	pushQuotaBytesPerSecond = 32 << 10
	// minPushCostBytes also bounds the number of pushes.
	minPushCostBytes = 4 << 10
)

// pushQuota is the token bucket of one peer. The zero value is full.
//
// A push is stored before a block shows whether the ledger admits it, so the ledger's budget does not bound it.
// Each durable batch refunds one push, which leaves the rate of an honest author to that budget.
type pushQuota struct {
	usedBytes  uint64
	refilledAt time.Duration
}

// chargePush reports whether the quota has room for a batch of packedSize, and then charges it.
func (q *pushQuota) chargePush(packedSize uint64, now time.Duration) bool {
	elapsed := (now - q.refilledAt).Truncate(time.Second)
	q.usedBytes -= min(q.usedBytes, uint64(elapsed/time.Second)*pushQuotaBytesPerSecond)
	q.refilledAt += elapsed
	usedBytes := q.usedBytes + max(packedSize, minPushCostBytes)
	if usedBytes <= maxPushQuotaBytes {
		q.usedBytes = usedBytes
	}
	return usedBytes <= maxPushQuotaBytes
}

func (q *pushQuota) refundPush(packedSize uint64) {
	q.usedBytes -= min(q.usedBytes, max(packedSize, minPushCostBytes))
}

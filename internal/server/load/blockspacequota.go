package load

import (
	"fmt"
	"sync"
)

const (
	// usageDivisor is the ratio of the unused quota to the usage that one client may have.
	usageDivisor = 8
	// refilledBytesPerBlock is shared by all clients. It is below what a block refunds to the quota, less a heartbeat.
	refilledBytesPerBlock = 1 << 10
)

// clientCounts counts bytes by client.
type clientCounts struct {
	byClient map[string]int
	total    int
}

func (c *clientCounts) addCount(client string, change int) {
	c.total += change
	if c.byClient[client] += change; c.byClient[client] == 0 {
		delete(c.byClient, client)
	}
}

// BlockSpaceQuota attributes the usage of this validator's quota of block space to its clients. A client's usage is the size of its
// ordered requests that earned no credit, such as those that expired first. It is safe for concurrent use.
type BlockSpaceQuota struct {
	mutex    sync.Mutex
	bytes    clientCounts
	maxBytes int
	// isExhausted is set while the usage of all clients exceeds the unused quota, and is most of the used one.
	isExhausted bool
}

// NewBlockSpaceQuota returns a quota that no client has used.
func NewBlockSpaceQuota() *BlockSpaceQuota {
	return &BlockSpaceQuota{bytes: clientCounts{byClient: map[string]int{}}}
}

// RecordBlock takes each client's cost less its credit in one block, and the used and unused bytes of the quota after it.
// It reports whether CheckClient or CheckRequestSize may refuse any client.
func (q *BlockSpaceQuota) RecordBlock(netBytesByClient map[string]int, usedBytes, unusedBytes int) (isRefusing bool) {
	q.mutex.Lock()
	defer q.mutex.Unlock()
	for client, netBytes := range netBytesByClient {
		q.bytes.addCount(client, max(netBytes, -q.bytes.byClient[client]))
	}
	q.maxBytes = max(unusedBytes/usageDivisor, refilledBytesPerBlock) // An ordinary claim can cost a few bytes more than its credit.
	refilledBytes := max(refilledBytesPerBlock/max(len(q.bytes.byClient), 1), 1)
	for client, usageBytes := range q.bytes.byClient {
		remainingBytes := max(min(usageBytes-refilledBytes, usedBytes), 0)
		q.bytes.addCount(client, remainingBytes-usageBytes)
		isRefusing = isRefusing || remainingBytes > q.maxBytes
	}
	q.isExhausted = q.bytes.total > max(unusedBytes, usedBytes/2)
	return isRefusing || q.isExhausted
}

// CheckClient returns an OverloadError if the usage of client exceeds its share of the unused quota.
func (q *BlockSpaceQuota) CheckClient(client string) error {
	q.mutex.Lock()
	defer q.mutex.Unlock()
	if usageBytes := q.bytes.byClient[client]; usageBytes > q.maxBytes {
		return &OverloadError{RetryAfter: maxRetryDelay, Cause: fmt.Sprintf(
			"%d bytes of requests of client %q were ordered without effect, for example after their expiry; the limit is %d", usageBytes, client, q.maxBytes)}
	}
	return nil
}

// CheckRequestSize returns an OverloadError if many clients have taken the quota, and one request of byteCount bytes could exceed a client's share of the rest.
// CheckClient alone would let each further client waste that much once.
func (q *BlockSpaceQuota) CheckRequestSize(byteCount int) error {
	q.mutex.Lock()
	defer q.mutex.Unlock()
	if q.isExhausted && byteCount > q.maxBytes {
		return &OverloadError{RetryAfter: maxRetryDelay, Cause: fmt.Sprintf(
			"the request has %d bytes; the limit is %d while requests without effect hold most of the quota of block space", byteCount, q.maxBytes)}
	}
	return nil
}

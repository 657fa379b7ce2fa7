package load

import (
	"fmt"
	"sync"
)

const (
	// debtDivisor is the ratio of the unused quota to the debt that one client may have.
	debtDivisor = 8
	// repaidBytesPerBlock is shared by all debts. It is below what a block refunds to the quota, less a heartbeat.
	repaidBytesPerBlock = 1 << 10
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

// Debts attributes the usage of this validator's quota of block space to its clients. A client's debt is the size of its
// ordered requests that earned no credit, such as those that expired first. It is safe for concurrent use.
type Debts struct {
	mutex    sync.Mutex
	bytes    clientCounts
	maxBytes int
	// isExhausted is set while all debts together exceed the unused quota, and are most of the used one.
	isExhausted bool
}

// NewDebts returns Debts without a debtor.
func NewDebts() *Debts { return &Debts{bytes: clientCounts{byClient: map[string]int{}}} }

// RecordBlock takes each client's cost less its credit in one block, and the used and unused bytes of the quota after it.
// It reports whether CheckClient or CheckRequestSize may refuse any client.
func (d *Debts) RecordBlock(netBytesByClient map[string]int, usedBytes, unusedBytes int) (isRefusing bool) {
	d.mutex.Lock()
	defer d.mutex.Unlock()
	for client, netBytes := range netBytesByClient {
		d.bytes.addCount(client, max(netBytes, -d.bytes.byClient[client]))
	}
	d.maxBytes = max(unusedBytes/debtDivisor, repaidBytesPerBlock) // An ordinary claim can cost a few bytes more than its credit.
	repaidBytes := max(repaidBytesPerBlock/max(len(d.bytes.byClient), 1), 1)
	for client, debtBytes := range d.bytes.byClient {
		remainingBytes := max(min(debtBytes-repaidBytes, usedBytes), 0)
		d.bytes.addCount(client, remainingBytes-debtBytes)
		isRefusing = isRefusing || remainingBytes > d.maxBytes
	}
	d.isExhausted = d.bytes.total > max(unusedBytes, usedBytes/2)
	return isRefusing || d.isExhausted
}

// CheckClient returns an OverloadError if the debt of client exceeds its share of the unused quota.
func (d *Debts) CheckClient(client string) error {
	d.mutex.Lock()
	defer d.mutex.Unlock()
	if debtBytes := d.bytes.byClient[client]; debtBytes > d.maxBytes {
		return &OverloadError{RetryAfter: maxRetryDelay, Cause: fmt.Sprintf(
			"%d bytes of requests of client %q were ordered without effect, for example after their expiry; the limit is %d", debtBytes, client, d.maxBytes)}
	}
	return nil
}

// CheckRequestSize returns an OverloadError if many debtors have taken the quota, and one request of byteCount bytes could exceed a client's share of the rest.
// CheckClient alone would let each further client waste that much once.
func (d *Debts) CheckRequestSize(byteCount int) error {
	d.mutex.Lock()
	defer d.mutex.Unlock()
	if d.isExhausted && byteCount > d.maxBytes {
		return &OverloadError{RetryAfter: maxRetryDelay, Cause: fmt.Sprintf(
			"the request has %d bytes; the limit is %d while requests without effect hold most of the quota of block space", byteCount, d.maxBytes)}
	}
	return nil
}

package api

import (
	"context"
	"sync"

	"connectrpc.com/connect"
	"golang.org/x/sync/semaphore"
)

// totalLimitFactor is the ratio of the server's limits to one client's, so that no single client exhausts them.
const totalLimitFactor = 3

// maxConcurrentScans bounds one client's calls of one procedure that read a range of entries. Each holds megabytes
// before its response can be charged.
const maxConcurrentScans = 16

type scanKey struct{ client, procedure string }

type usage struct {
	requestCount int
	byteCount    int64
}

func (u usage) add(other usage) usage {
	return usage{requestCount: u.requestCount + other.requestCount, byteCount: u.byteCount + other.byteCount}
}

func (u usage) exceeds(limit usage) bool {
	return u.requestCount > limit.requestCount || u.byteCount > limit.byteCount
}

// limiter bounds the requests in flight and the bytes that they hold, per client and in total.
type limiter struct {
	clientLimit, totalLimit usage

	mutex     sync.Mutex
	total     usage
	byClient  map[string]usage // Bounded by the clients that were ever registered, like scanSlots.
	scanSlots map[scanKey]*semaphore.Weighted
}

func newLimiter(clientLimit usage) *limiter {
	return &limiter{
		clientLimit: clientLimit,
		totalLimit:  usage{clientLimit.requestCount * totalLimitFactor, clientLimit.byteCount * totalLimitFactor},
		byClient:    map[string]usage{},
		scanSlots:   map[scanKey]*semaphore.Weighted{},
	}
}

// lease is one request's share of the limits. Only that request's goroutine uses it.
type lease struct {
	limiter *limiter
	client  string
	held    usage
}

func (l *limiter) acquireLease(client string, byteCount int64) (*lease, error) {
	acquired := &lease{limiter: l, client: client}
	return acquired, acquired.increase(usage{requestCount: 1, byteCount: byteCount})
}

// acquireScanSlot waits instead of refusing, because one new entry wakes all of a client's followers at once.
func (l *lease) acquireScanSlot(ctx context.Context, procedure string) (release func(), err error) {
	key := scanKey{client: l.client, procedure: procedure}
	l.limiter.mutex.Lock()
	slots := l.limiter.scanSlots[key]
	if slots == nil {
		slots = semaphore.NewWeighted(maxConcurrentScans)
		l.limiter.scanSlots[key] = slots
	}
	l.limiter.mutex.Unlock()
	if err := slots.Acquire(ctx, 1); err != nil {
		return nil, err
	}
	return func() { slots.Release(1) }, nil
}

func (l *lease) addBytes(byteCount int64) error { return l.increase(usage{byteCount: byteCount}) }

func (l *lease) releaseBytes() { l.decrease(usage{byteCount: l.held.byteCount}) }

func (l *lease) close() { l.decrease(l.held) }

func (l *lease) increase(amount usage) error {
	limiter := l.limiter
	limiter.mutex.Lock()
	defer limiter.mutex.Unlock()
	// A response larger than a client's limit counts as exactly that limit: it is served alone instead of never.
	amount.byteCount = min(amount.byteCount, limiter.clientLimit.byteCount-l.held.byteCount)
	if own := limiter.byClient[l.client]; own.add(amount).exceeds(limiter.clientLimit) {
		return newError(connect.CodeResourceExhausted, "client %q has %d requests with %d bytes in flight; retry later",
			l.client, own.requestCount, own.byteCount)
	}
	if limiter.total.add(amount).exceeds(limiter.totalLimit) {
		return newError(connect.CodeResourceExhausted, "validator has %d requests with %d bytes in flight; retry later",
			limiter.total.requestCount, limiter.total.byteCount)
	}
	l.record(amount)
	return nil
}

func (l *lease) decrease(amount usage) {
	l.limiter.mutex.Lock()
	defer l.limiter.mutex.Unlock()
	l.record(usage{requestCount: -amount.requestCount, byteCount: -amount.byteCount})
}

func (l *lease) record(change usage) {
	l.held = l.held.add(change)
	l.limiter.total = l.limiter.total.add(change)
	l.limiter.byClient[l.client] = l.limiter.byClient[l.client].add(change)
}

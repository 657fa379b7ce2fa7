package api

import (
	"container/list"
	"context"
	"fmt"
	"sync"
	"time"

	"connectrpc.com/connect"
	"golang.org/x/sync/semaphore"

	"github.com/pilgrim-cloud/declog/internal/net/rpc"
)

// totalLimitFactor is the ratio of the server's limits to one client's, so that no single client exhausts them.
const totalLimitFactor = 3

// maxConcurrentScans bounds one client's calls of one procedure that read a range of entries. Each holds megabytes
// before its response can be charged.
const maxConcurrentScans = 16

const limitRetryDelay = 100 * time.Millisecond

// An upload is stalled once it is uploadGrace behind minUploadBytesPerSecond. Earlier speed earns it no further time.
const uploadGrace, minUploadBytesPerSecond = 2 * time.Second, 64 << 10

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
// At the total limit it aborts stalled uploads and requests of the client that holds most, so stalled transfers lock nobody out.
type limiter struct {
	clientLimit, totalLimit usage

	mutex     sync.Mutex
	total     usage
	byClient  map[string]usage // Bounded by the clients that were ever registered, like scanSlots.
	scanSlots map[scanKey]*semaphore.Weighted
	// leases holds each open *lease, oldest first.
	leases list.List
}

func newLimiter(clientLimit usage) *limiter {
	return &limiter{
		clientLimit: clientLimit,
		totalLimit:  usage{clientLimit.requestCount * totalLimitFactor, clientLimit.byteCount * totalLimitFactor},
		byClient:    map[string]usage{},
		scanSlots:   map[scanKey]*semaphore.Weighted{},
	}
}

// lease is one request's share of the limits. limiter.mutex guards held, reservedBytes, stalledAt and element.
type lease struct {
	limiter *limiter
	client  string
	abort   func()
	held    usage
	// reservedBytes is the part of held that reserveBytes has added.
	reservedBytes int64
	// stalledAt is zero unless the request's body is incomplete.
	stalledAt time.Time
	// element is nil once the lease is closed.
	element *list.Element
}

// acquireLease may call abort, which must not block, at any time until the lease is closed.
func (l *limiter) acquireLease(client string, byteCount int64, abort func()) (*lease, error) {
	acquired := &lease{limiter: l, client: client, abort: abort}
	l.mutex.Lock()
	defer l.mutex.Unlock()
	if err := acquired.increase(usage{requestCount: 1, byteCount: byteCount}); err != nil {
		return nil, err
	}
	acquired.element = l.leases.PushBack(acquired)
	return acquired, nil
}

// recordUpload takes the bytes that one read of the request's body has returned, or 0 before the first.
func (l *lease) recordUpload(byteCount int, isComplete bool) {
	l.limiter.mutex.Lock()
	defer l.limiter.mutex.Unlock()
	latest, earned := time.Now().Add(uploadGrace), l.stalledAt.Add(time.Duration(byteCount)*time.Second/minUploadBytesPerSecond)
	switch {
	case isComplete:
		l.stalledAt = time.Time{}
	case l.stalledAt.IsZero() || earned.After(latest):
		l.stalledAt = latest
	default:
		l.stalledAt = earned
	}
}

// abortStalledUpload aborts the oldest stalled upload of a client other than requester, whatever that client's share.
func (l *limiter) abortStalledUpload(requester string) bool {
	now := time.Now()
	for element := l.leases.Front(); element != nil; element = element.Next() {
		if victim := element.Value.(*lease); victim.client != requester && !victim.stalledAt.IsZero() && now.After(victim.stalledAt) {
			victim.abort()
			victim.remove()
			return true
		}
	}
	return false
}

// abortLargestHolder aborts the largest request of the client that holds most of a resource, if it holds more than requester.
func (l *limiter) abortLargestHolder(requester usage, getAmount func(usage) int64) bool {
	holder, largestAmount := "", getAmount(requester)
	for client, held := range l.byClient {
		if getAmount(held) > largestAmount {
			holder, largestAmount = client, getAmount(held)
		}
	}
	// Among clients with similar shares, an abort would only waste a transfer.
	if largestAmount <= getAmount(requester)*3/2 {
		return false
	}
	var victim *lease
	for element := l.leases.Front(); element != nil; element = element.Next() {
		if candidate := element.Value.(*lease); candidate.client == holder && (victim == nil || getAmount(candidate.held) > getAmount(victim.held)) {
			victim = candidate
		}
	}
	victim.abort()
	victim.remove()
	return true
}

// acquireScanSlot waits instead of refusing, because one new entry wakes all of a client's followers at once.
// A paced read then waits for its quota again, because the reads before it are charged only when they end.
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
	if err := getPacedReader(ctx).waitForQuota(ctx); err != nil {
		slots.Release(1)
		return nil, err
	}
	return func() { slots.Release(1) }, nil
}

func (l *lease) addBytes(byteCount int64) error {
	l.limiter.mutex.Lock()
	defer l.limiter.mutex.Unlock()
	if l.element == nil {
		return newLimitError("validator", l.limiter.total)
	}
	return l.increase(usage{byteCount: byteCount})
}

// reserveBytes is addBytes for the memory of the decoded request. It replaces the amount of an earlier call.
// It takes at most 5/8 of the client's limit, so the largest request runs singly, but beside the client's small ones.
func (l *lease) reserveBytes(byteCount int64) error {
	l.limiter.mutex.Lock()
	defer l.limiter.mutex.Unlock()
	if l.element == nil {
		return newLimitError("validator", l.limiter.total)
	}
	l.record(usage{byteCount: -l.reservedBytes})
	heldBytes := l.held.byteCount
	err := l.increase(usage{byteCount: min(byteCount, l.limiter.clientLimit.byteCount/8*5)})
	l.reservedBytes = l.held.byteCount - heldBytes
	return err
}

func (l *lease) releaseBytes() {
	l.limiter.mutex.Lock()
	defer l.limiter.mutex.Unlock()
	l.record(usage{byteCount: -l.held.byteCount})
	l.reservedBytes = 0
}

func (l *lease) close() {
	l.limiter.mutex.Lock()
	defer l.limiter.mutex.Unlock()
	l.remove()
}

func (l *lease) remove() {
	if l.element != nil {
		l.limiter.leases.Remove(l.element)
		l.element = nil
		l.record(usage{requestCount: -l.held.requestCount, byteCount: -l.held.byteCount})
	}
}

func (l *lease) increase(amount usage) error {
	limiter := l.limiter
	// A response larger than a client's limit counts as exactly that limit: it is served alone instead of never.
	amount.byteCount = min(amount.byteCount, limiter.clientLimit.byteCount-l.held.byteCount)
	own := limiter.byClient[l.client]
	if own.add(amount).exceeds(limiter.clientLimit) {
		return newLimitError(fmt.Sprintf("client %q", l.client), own)
	}
	for limiter.total.add(amount).exceeds(limiter.totalLimit) {
		getAmount := func(u usage) int64 { return u.byteCount }
		if limiter.total.requestCount+amount.requestCount > limiter.totalLimit.requestCount {
			getAmount = func(u usage) int64 { return int64(u.requestCount) }
		}
		if !limiter.abortStalledUpload(l.client) && !limiter.abortLargestHolder(own.add(amount), getAmount) {
			return newLimitError("validator", limiter.total)
		}
	}
	l.record(amount)
	return nil
}

func newLimitError(holder string, held usage) error {
	return rpc.NewRetryableError(connect.CodeResourceExhausted,
		fmt.Errorf("%s has %d requests with %d bytes in flight; retry later", holder, held.requestCount, held.byteCount), limitRetryDelay)
}

func (l *lease) record(change usage) {
	l.held = l.held.add(change)
	l.limiter.total = l.limiter.total.add(change)
	l.limiter.byClient[l.client] = l.limiter.byClient[l.client].add(change)
}

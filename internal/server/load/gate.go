// Package load decides how much work a validator admits, for which client, and where clients should submit.
// It does no I/O and reads no clock. journal/overload.md has the measurements behind its constants.
package load

import (
	"errors"
	"fmt"
	"math"
	"sync"
	"time"
)

const (
	minRetryDelay, maxRetryDelay = 50 * time.Millisecond, time.Second
	// quietWindowFactor enlarges MaxUnstored for a quiet client, by at most minBurstSize.
	quietWindowFactor = 4
	// Above maxQuietStorageDelay, quiet clients get no larger window: hundreds of them are a flood too.
	maxQuietStorageDelay = 1500 * time.Millisecond
	pendingRetryDelay    = 250 * time.Millisecond
	// ownShareFactor is the multiple of the unused part of MaxOwn that one client may hold. A lone client gets four fifths.
	ownShareFactor = 4
)

// MinLargeBundleBytes is the size from which bundles are also limited by their bytes.
const MinLargeBundleBytes = 512 << 10

// ErrOverloaded matches every OverloadError.
var ErrOverloaded = errors.New("validator is overloaded")

// OverloadError means that nothing was admitted.
type OverloadError struct {
	Cause      string
	RetryAfter time.Duration
}

func (e *OverloadError) Error() string {
	return fmt.Sprintf("%v: %s; retry after %v", ErrOverloaded, e.Cause, e.RetryAfter.Round(time.Millisecond))
}

func (e *OverloadError) Unwrap() error { return ErrOverloaded }

// clientCounts counts proposals or bytes by client.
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

// sumCapped returns the total if no client had more than one proposal above the count of client.
// Admitting while that is below a limit shares the limit max-min fairly.
func (c *clientCounts) sumCapped(client string) (sum int) {
	maxCount := c.byClient[client] + 1
	for _, count := range c.byClient {
		sum += min(count, maxCount)
	}
	return sum
}

// Limits are the windows of admission.
type Limits struct {
	// MaxUnstored bounds this validator's submissions that await storage.
	MaxUnstored int
	// MaxPending bounds the cluster's proposals that await votes.
	MaxPending int
	// MaxOwn, if not 0, is the ledger's limit on this validator's undecided submissions.
	MaxOwn       int
	StorageDelay time.Duration
}

// Gate shares Limits among clients. It admits a client below its fair share even if a window is full,
// and halves that share once MaxPending is exceeded by half.
// It is safe for concurrent use.
type Gate struct {
	mutex             sync.Mutex
	limits            Limits
	unstored, pending clientCounts
	// ownPending is the part of pending that this validator has submitted.
	ownPending clientCounts
	// largeBytes holds the sizes of the large bundles in pending.
	largeBytes clientCounts
	// recent counts the cluster's decisions, and decays.
	recent clientCounts
	// hasRefused is set by a refusal for MaxUnstored.
	hasRefused bool
}

// NewGate returns a Gate with the limits of an idle cluster.
func NewGate() *Gate {
	return &Gate{
		limits:   Limits{MaxUnstored: maxBurstSize, MaxPending: math.MaxInt32},
		unstored: clientCounts{byClient: map[string]int{}}, pending: clientCounts{byClient: map[string]int{}},
		recent: clientCounts{byClient: map[string]int{}}, ownPending: clientCounts{byClient: map[string]int{}},
		largeBytes: clientCounts{byClient: map[string]int{}},
	}
}

// SetLimits replaces the limits.
func (g *Gate) SetLimits(limits Limits) {
	g.mutex.Lock()
	defer g.mutex.Unlock()
	g.limits = limits
}

// TakeRefusal reports whether MaxUnstored has caused a refusal since the last call.
func (g *Gate) TakeRefusal() (hasRefused bool) {
	g.mutex.Lock()
	defer g.mutex.Unlock()
	hasRefused, g.hasRefused = g.hasRefused, false
	return hasRefused
}

// AddPending changes the number of the client's proposals that await votes.
func (g *Gate) AddPending(client string, change int) {
	g.mutex.Lock()
	defer g.mutex.Unlock()
	g.pending.addCount(client, change)
}

// AddOwnPending follows AddPending for a proposal that this validator has submitted.
func (g *Gate) AddOwnPending(client string, change int) {
	g.mutex.Lock()
	defer g.mutex.Unlock()
	g.ownPending.addCount(client, change)
}

// AddPendingBytes follows AddPending for a large bundle.
func (g *Gate) AddPendingBytes(client string, change int) {
	g.mutex.Lock()
	defer g.mutex.Unlock()
	g.largeBytes.addCount(client, change)
}

// PendingBytes is the size in memory of the large bundles that await votes.
type PendingBytes struct{ ClientBytes, TotalBytes int64 }

// GetPendingBytes returns the sums of AddPendingBytes.
func (g *Gate) GetPendingBytes(client string) PendingBytes {
	g.mutex.Lock()
	defer g.mutex.Unlock()
	return PendingBytes{ClientBytes: int64(g.largeBytes.byClient[client]), TotalBytes: int64(g.largeBytes.total)}
}

// checkOwnShare leaves the first submission of a client to the ledger, whose limit is higher if some are retries.
func (g *Gate) checkOwnShare(client string) error {
	clientCount, totalCount := g.ownPending.byClient[client]+g.unstored.byClient[client], g.ownPending.total+g.unstored.total
	if g.limits.MaxOwn == 0 || clientCount == 0 || clientCount < ownShareFactor*(g.limits.MaxOwn-totalCount) {
		return nil
	}
	return &OverloadError{RetryAfter: pendingRetryDelay, Cause: fmt.Sprintf(
		"max_pending_per_ingress is %d; there are %d undecided proposals, and %d are of client %q", g.limits.MaxOwn, totalCount, clientCount, client)}
}

// RecordDecisions counts one decision for each element of clients.
func (g *Gate) RecordDecisions(clients []string) {
	g.mutex.Lock()
	defer g.mutex.Unlock()
	for _, client := range clients {
		g.recent.addCount(client, 1)
	}
}

// DecayDecisions halves the counts of RecordDecisions.
func (g *Gate) DecayDecisions() {
	g.mutex.Lock()
	defer g.mutex.Unlock()
	for client, count := range g.recent.byClient {
		g.recent.addCount(client, count/2-count)
	}
}

// hasStorageCapacity favors a quiet client, which has had far fewer decisions than the busiest ones.
// The local counts cannot tell it from a client that floods many ingresses.
func (g *Gate) hasStorageCapacity(client string) bool {
	limit := g.limits.MaxUnstored
	if g.unstored.total < limit {
		return true
	}
	isStartingFlood := g.hasRefused && g.unstored.byClient[client] >= minBurstSize/2
	if 4*g.recent.sumCapped(client) < 3*g.recent.total && !isStartingFlood && g.limits.StorageDelay <= maxQuietStorageDelay {
		limit = min(quietWindowFactor*limit, limit+minBurstSize)
	}
	return g.unstored.sumCapped(client) < limit
}

// CheckClient returns the error that Reserve would.
func (g *Gate) CheckClient(client string) error {
	g.mutex.Lock()
	defer g.mutex.Unlock()
	return g.checkClient(client)
}

func (g *Gate) checkClient(client string) error {
	// Other ingresses admit at the same time, and their submissions are counted only once they are stored.
	pendingCount, maxPending := g.pending.total+minPreferredCount*g.unstored.total, g.limits.MaxPending
	if pendingCount >= maxPending && (g.pending.total >= maxPending+maxPending/2 && g.pending.sumCapped(client) >= maxPending/2 ||
		g.pending.sumCapped(client)+minPreferredCount*g.unstored.sumCapped(client) >= maxPending) {
		return &OverloadError{RetryAfter: pendingRetryDelay, Cause: fmt.Sprintf(
			"the validators that commits need have capacity for %d undecided proposals; there are %d, and %d are of client %q",
			maxPending, g.pending.total+g.unstored.total, g.pending.byClient[client]+g.unstored.byClient[client], client)}
	}
	if err := g.checkOwnShare(client); err != nil {
		return err
	}
	if !g.hasStorageCapacity(client) {
		g.hasRefused = true
		return &OverloadError{RetryAfter: min(max(g.limits.StorageDelay, minRetryDelay), maxRetryDelay), Cause: fmt.Sprintf(
			"%d bundles may await storage; there are %d, and %d are of client %q", g.limits.MaxUnstored, g.unstored.total, g.unstored.byClient[client], client)}
	}
	return nil
}

// Reserve counts one submission of client as unstored, or returns an OverloadError.
func (g *Gate) Reserve(client string) (*Reservation, error) {
	g.mutex.Lock()
	defer g.mutex.Unlock()
	if err := g.checkClient(client); err != nil {
		return nil, err
	}
	g.unstored.addCount(client, 1)
	return &Reservation{Client: client, gate: g}, nil
}

// Reservation is one submission's share of MaxUnstored.
type Reservation struct {
	Client string
	// OnRelease, if not nil, runs in the first call of Release. It must not block or call the Gate.
	OnRelease  func()
	gate       *Gate
	isReleased bool
}

// Confirm returns an OverloadError if the submission has waited for the CPU for longer than maxQueueTime, and the current
// limits would refuse it. At the onset of a flood, the windows admit several seconds of work before they shrink.
func (r *Reservation) Confirm(queueTime time.Duration) error {
	if queueTime <= maxQueueTime {
		return nil
	}
	r.gate.mutex.Lock()
	defer r.gate.mutex.Unlock()
	r.gate.unstored.addCount(r.Client, -1)
	defer r.gate.unstored.addCount(r.Client, 1)
	return r.gate.checkClient(r.Client)
}

// Release may be called repeatedly, concurrently and on nil.
func (r *Reservation) Release() {
	if r == nil {
		return
	}
	r.gate.mutex.Lock()
	defer r.gate.mutex.Unlock()
	if !r.isReleased {
		r.isReleased = true
		r.gate.unstored.addCount(r.Client, -1)
		if r.OnRelease != nil {
			r.OnRelease()
		}
	}
}

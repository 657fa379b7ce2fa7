// Package load decides how much work a validator admits, for which client, and where clients should submit.
// It does no I/O and reads no clock. journal/decisions/admission.md has the measurements behind its constants.
package load

import (
	"cmp"
	"errors"
	"fmt"
	"math"
	"sync"
	"time"
)

const (
	minRetryDelay, maxRetryDelay = 50 * time.Millisecond, time.Second
	pendingRetryDelay            = 250 * time.Millisecond
	// usageUnitBytes of a large bundle count as one more proposal in its client's usage.
	usageUnitBytes = 64 << 10
	// These are the ratios of the memory budget to the limits on this validator's large bundles from their arrival to their storage,
	// and on the cluster's that await votes. Until it is stored, a bundle exists in several copies.
	unstoredMemoryDivisor, pendingMemoryDivisor = 16, 6
	// A client without usage finds the storage window unstoredFactor times as large, unless storage takes over maxReserveDelay.
	// Hundreds of such clients are an overload too.
	unstoredFactor  = 4
	maxReserveDelay = 1500 * time.Millisecond
)

// DefaultMemoryBytes is the budget of a validator that shares its process.
const DefaultMemoryBytes = 2 << 30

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

// computeShare returns the fraction of the total that would remain if no client had more than client.
// It is 1 for the clients with the highest count, and 0 for one without any.
func (c *clientCounts) computeShare(client string) float64 {
	maxCount, sum := c.byClient[client], 0
	for _, count := range c.byClient {
		sum += min(count, maxCount)
	}
	return float64(sum) / float64(max(c.total, 1))
}

// resource is one limited quantity.
type resource struct {
	description string
	used, limit int
	// reserveFactor is the multiple of limit that a client without usage may fill.
	reserveFactor float64
	isElastic     bool
	retryDelay    time.Duration
}

// Limits are the results of the latest measurements.
type Limits struct {
	// MaxUnstored bounds this validator's submissions that await storage, and MaxStarted those of them that it works on.
	MaxUnstored, MaxStarted int
	// MaxPending bounds the cluster's proposals that await votes.
	MaxPending int
	// MaxOwn, if not 0, is the ledger's limit on this validator's undecided submissions.
	MaxOwn       int
	StorageDelay time.Duration
}

// Controller admits submissions. It is safe for concurrent use.
//
// One rule shares every resource. A client's usage is the number of its proposals in the whole cluster that are
// undecided or were decided in the last seconds. The clients with the highest usage are refused at the resource's limit.
// The lower a client's share, the further it may exceed the limit, up to reserveFactor times.
type Controller struct {
	mutex sync.Mutex
	// unstored and unstoredBytes count the open tickets. pending and pendingBytes count the cluster's stored proposals,
	// and own those of them that this validator has submitted. The bytes are those of large bundles.
	unstored, unstoredBytes, pending, pendingBytes, own resource
	// started counts the started tickets, and queue holds the waiting ones, oldest first.
	started resource
	queue   []*Ticket
	// now is the time of the latest call of MeasureQueueTime.
	now time.Duration
	// decided is the part of usage that decays.
	usage, decided clientCounts
	// hasRefused is set by a refusal for MaxUnstored.
	hasRefused bool
}

// NewController returns a Controller with the limits of an idle cluster and the memory budget memoryBytes.
func NewController(memoryBytes int64) *Controller {
	c := &Controller{
		unstored: resource{description: "bundles that await storage", isElastic: true},
		pending:  resource{description: "undecided proposals for which the validators that commits need have capacity", isElastic: true, reserveFactor: 2, retryDelay: pendingRetryDelay},
		own:      resource{description: "undecided proposals of this ingress, of max_pending_per_ingress", reserveFactor: 1.25, retryDelay: pendingRetryDelay},
		unstoredBytes: resource{
			description: "bytes of large bundles that await storage, of memory_bytes", limit: int(memoryBytes / unstoredMemoryDivisor), reserveFactor: 2, retryDelay: pendingRetryDelay,
		},
		pendingBytes: resource{
			description: "bytes of large bundles that await votes, of memory_bytes", limit: int(memoryBytes / pendingMemoryDivisor), reserveFactor: 2, retryDelay: maxRetryDelay,
		},
		usage: clientCounts{byClient: map[string]int{}}, decided: clientCounts{byClient: map[string]int{}},
	}
	c.SetLimits(Limits{MaxUnstored: maxBurstSize, MaxStarted: minBurstSize, MaxPending: math.MaxInt32})
	return c
}

// SetLimits replaces the limits.
func (c *Controller) SetLimits(limits Limits) {
	c.mutex.Lock()
	defer c.startTicketsAndUnlock()
	c.started.limit, c.started.reserveFactor = limits.MaxStarted, 2
	c.unstored.limit, c.pending.limit, c.own.limit = limits.MaxUnstored, limits.MaxPending, int(math.Ceil(float64(cmp.Or(limits.MaxOwn, math.MaxInt32))/c.own.reserveFactor))
	c.unstored.retryDelay = min(max(limits.StorageDelay, minRetryDelay), maxRetryDelay)
	if c.unstored.reserveFactor = min(unstoredFactor, 1+minBurstSize/float64(limits.MaxUnstored)); limits.StorageDelay > maxReserveDelay {
		c.unstored.reserveFactor = min(c.unstored.reserveFactor, 2)
	}
}

// TakeRefusal reports whether MaxUnstored has caused a refusal since the last call.
func (c *Controller) TakeRefusal() (hasRefused bool) {
	c.mutex.Lock()
	defer c.mutex.Unlock()
	hasRefused, c.hasRefused = c.hasRefused, false
	return hasRefused
}

func getLargeBytes(bundleBytes int) int {
	if bundleBytes < MinLargeBundleBytes {
		return 0
	}
	return bundleBytes
}

// AddPending counts a proposal that awaits votes if change is 1, and its end if change is -1.
func (c *Controller) AddPending(client string, bundleBytes int, isOwn bool, change int) {
	c.mutex.Lock()
	defer c.mutex.Unlock()
	largeBytes := getLargeBytes(bundleBytes)
	c.pending.used += change
	c.pendingBytes.used += change * largeBytes
	if c.usage.addCount(client, change*(1+largeBytes/usageUnitBytes)); isOwn {
		c.own.used += change
	}
}

// RecordDecisions counts one decision for each element of clients.
func (c *Controller) RecordDecisions(clients []string) {
	c.mutex.Lock()
	defer c.mutex.Unlock()
	for _, client := range clients {
		c.decided.addCount(client, 1)
		c.usage.addCount(client, 1)
	}
}

// DecayDecisions halves the counts of RecordDecisions.
func (c *Controller) DecayDecisions() {
	c.mutex.Lock()
	defer c.mutex.Unlock()
	for client, count := range c.decided.byClient {
		c.decided.addCount(client, count/2-count)
		c.usage.addCount(client, count/2-count)
	}
}

// hasCapacity admits any amount of an unused resource, so that no valid request is refused forever.
// A limit can fall far below what was admitted under an earlier one. If isElastic is set, that excess counts only by the client's share.
func (c *Controller) hasCapacity(r *resource, client string, amount, used int) bool {
	if amount == 0 || used == 0 || used+amount <= r.limit {
		return true
	}
	share, total := c.usage.computeShare(client), float64(used+amount)
	return total*max(share, 1/r.reserveFactor) <= float64(r.limit) || r.isElastic && total*share*r.reserveFactor+float64(len(c.usage.byClient)) <= float64(r.limit)
}

func (c *Controller) checkResource(r *resource, client string, amount, otherUsed int) error {
	used := r.used + otherUsed
	if c.hasCapacity(r, client, amount, used) {
		return nil
	}
	return &OverloadError{RetryAfter: r.retryDelay, Cause: fmt.Sprintf("the limit is %d %s; there are %d, and client %q has its share", r.limit, r.description, used, client)}
}

func (c *Controller) checkRequest(client string, largeBytes int) error {
	if err := cmp.Or(
		// Other ingresses admit at the same time, and their submissions are counted only once they are stored.
		c.checkResource(&c.pending, client, 1, minPreferredCount*c.unstored.used),
		c.checkResource(&c.own, client, 1, c.unstored.used),
		c.checkResource(&c.pendingBytes, client, largeBytes, 0),
		c.checkResource(&c.unstoredBytes, client, largeBytes, 0),
	); err != nil {
		return err
	}
	if c.hasCapacity(&c.started, client, 1, c.unstored.used-len(c.queue)) { // It overtakes the queue.
		return nil
	}
	err := c.checkResource(&c.unstored, client, 1, 0)
	c.hasRefused = c.hasRefused || err != nil
	return err
}

// NewTicket returns a closed ticket.
func (c *Controller) NewTicket() *Ticket { return &Ticket{controller: c} }

// AcquireTicket admits one submission, or returns an OverloadError.
func (c *Controller) AcquireTicket(client string, bundleBytes int) (*Ticket, error) {
	ticket := c.NewTicket()
	if err := ticket.Renew(client, bundleBytes); err != nil {
		return nil, err
	}
	return ticket, nil
}

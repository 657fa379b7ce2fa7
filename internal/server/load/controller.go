// Package load decides how much work a validator admits, for which client, and where clients should submit.
// It does no I/O. journal/decisions/admission.md has the measurements behind its constants.
package load

import (
	"cmp"
	"errors"
	"fmt"
	"math"
	"math/rand/v2"
	"sync"
	"time"
)

const (
	minRetryDelay, maxRetryDelay = 250 * time.Millisecond, time.Second
	// A slow probe multiplies cpuLimit by cpuLimitDecrease, and one without any wait adds the fraction cpuLimitIncrease.
	cpuLimitDecrease, cpuLimitIncrease = 0.7, 0.2
	// ownShareFactor is the multiple of the unused part of MaxOwn that one client may hold. A lone client gets four fifths.
	ownShareFactor = 4
	// These are the ratios of the memory budget to this validator's large bundles that await storage, and to the cluster's
	// large bundles that await votes. Until it is stored, a bundle exists in several copies, also at every peer.
	unstoredMemoryDivisor, pendingMemoryDivisor = 32, 3
	// uploadMemoryFactor is the multiple of its size that a bundle takes at its ingress, with garbage and its peers' concurrent pushes.
	uploadMemoryFactor = 14
	// maxUnstoredLargeBytes leaves half of the ingress's limit to small bundles.
	maxUnstoredLargeBytes = 32 << 20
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

// Limits are the results of the latest measurements.
type Limits struct {
	WindowLimits
	// MaxPending bounds the cluster's proposals that await votes.
	MaxPending int
	// MaxOwn, if not 0, is the ledger's limit on this validator's undecided submissions.
	MaxOwn    int
	Transfers TransferLimits
}

// ControllerConfig describes the validator's resources.
type ControllerConfig struct {
	// MemoryBytes is the memory budget, or 0 for DefaultMemoryBytes.
	MemoryBytes int64
	// CoreCount is the number of submissions that may be prepared at a time. It is at least 2.
	CoreCount int
	// Seed must differ between the validators.
	Seed uint64
	// GetElapsed must be safe for concurrent use.
	GetElapsed func() time.Duration
}

// Controller admits each submission with one Ticket. Work that the cluster cannot begin yet waits in its queue,
// where it takes no CPU time, and where the client with the lowest usage goes first. It is safe for concurrent use.
//
// Invariants:
//
//  1. total is the sum of clients, and waiting holds exactly the tickets in the state ticketWaiting.
//  2. At most CoreCount tickets are preparing, and at most CoreCount-1 of one client.
//  3. After startTicketsAndUnlock, no waiting ticket could start. One that AddPending or another change of usage enables starts by the next SetLimits.
//
// States:
//
//	State          Condition                                         Tickets that may start
//	open           started tickets < min(MaxStarted, cpuLimit)       those of any client
//	full           started tickets >= min(MaxStarted, cpuLimit)      those of clients far less active than the waiting ones
//	probe overdue  probeOverdueAt has passed, started >= MinStarted  as in full
//
// computeMaxRequested derives this state anew for each start. Ticket lists the states of one submission.
type Controller struct {
	config ControllerConfig

	mutex   sync.Mutex
	limits  Limits
	clients map[string]*clientUsage
	total   clientUsage
	// waiting is oldest first.
	waiting []*Ticket
	// cpuLimit bounds the started tickets from a slow probe until the queue is empty. From probeOverdueAt, the bound is MinStarted.
	cpuLimit       float64
	probeOverdueAt time.Duration
	// hasRefused is set by a refusal for MaxWaiting.
	hasRefused bool
	transfers  transferWindow
}

// NewController returns a Controller without a limit on pending proposals.
func NewController(config ControllerConfig, limits WindowLimits) *Controller {
	config.MemoryBytes = cmp.Or(config.MemoryBytes, DefaultMemoryBytes)
	return &Controller{
		config: config, limits: Limits{WindowLimits: limits, MaxPending: math.MaxInt32}, clients: map[string]*clientUsage{},
		cpuLimit: math.MaxInt32, probeOverdueAt: math.MaxInt64, transfers: transferWindow{random: rand.New(rand.NewPCG(config.Seed, 0))},
	}
}

// SetLimits replaces the limits.
func (c *Controller) SetLimits(limits Limits) {
	c.mutex.Lock()
	defer c.startTicketsAndUnlock()
	c.limits = limits
	c.transfers.applyLimits(limits.Transfers, c.config.GetElapsed())
}

// RecordQueueTime takes the time that a probe has waited for this validator's CPUs. The next one must be due after interval.
// It paces a burst long before a Window could react. That wastes no capacity, because only CPUs with a backlog lower the limit.
func (c *Controller) RecordQueueTime(queueTime, interval time.Duration) {
	c.mutex.Lock()
	defer c.startTicketsAndUnlock()
	c.probeOverdueAt = c.config.GetElapsed() + interval + c.limits.MaxQueueTime
	switch {
	case queueTime >= c.limits.MaxQueueTime:
		c.cpuLimit = max(min(c.cpuLimit, float64(c.total.countStarted()))*cpuLimitDecrease, float64(c.limits.MinStarted))
	case len(c.waiting) == 0:
		c.cpuLimit = math.MaxInt32
	default:
		c.cpuLimit += c.cpuLimit * cpuLimitIncrease * (1 - float64(queueTime)/float64(c.limits.MaxQueueTime))
		c.cpuLimit = min(c.cpuLimit, math.MaxInt32)
	}
}

func getLargeBytes(bundleBytes int64) int64 {
	if bundleBytes < MinLargeBundleBytes {
		return 0
	}
	return bundleBytes
}

// CheckSubmission returns an OverloadError if the caller should not read the body of a submission.
func (c *Controller) CheckSubmission(client string, bundleBytes int64, timeout time.Duration) error {
	c.mutex.Lock()
	defer c.mutex.Unlock()
	return cmp.Or(c.checkPending(client, bundleBytes), c.checkQueue(client, c.limits.MaxWaiting), c.checkUploadMemory(bundleBytes), c.checkTimeout(timeout))
}

// checkTimeout refuses a submission whose caller would probably be gone before the decision, unless the window is nearly empty.
func (c *Controller) checkTimeout(timeout time.Duration) error {
	if timeout >= c.limits.MinTimeout || c.total.countStarted() < c.limits.MinStarted {
		return nil
	}
	return &OverloadError{RetryAfter: maxRetryDelay, Cause: fmt.Sprintf(
		"the call times out in %v, and a decision needs up to %v", timeout.Round(time.Millisecond), c.limits.MinTimeout.Round(time.Millisecond))}
}

// checkUploadMemory refuses the body of a bundle whose copies would not fit beside those of the large bundles in progress.
func (c *Controller) checkUploadMemory(bundleBytes int64) error {
	heldBytes := c.total.ticketBytes + c.total.pendingBytes
	maxBytes := max((c.config.MemoryBytes-uploadMemoryFactor*bundleBytes)/2, 2*c.config.MemoryBytes/unstoredMemoryDivisor)
	if bundleBytes < MinLargeBundleBytes || heldBytes <= maxBytes {
		return nil
	}
	return &OverloadError{RetryAfter: maxRetryDelay, Cause: fmt.Sprintf(
		"large bundles of %d bytes are undecided; memory_bytes permits %d beside one of this size", heldBytes, maxBytes)}
}

// checkPending applies the limits that only decisions lift, for which a ticket would wait too long.
// It admits a client below its fair share of MaxPending, and halves that share once MaxPending is exceeded by half.
func (c *Controller) checkPending(client string, bundleBytes int64) error {
	own, total, maxPending := c.getUsage(client), &c.total, c.limits.MaxPending
	// Other ingresses admit at the same time, and their submissions are counted only once they are stored.
	if total.pendingCount+minPreferredCount*total.countTickets() >= maxPending {
		pendingCount := c.sumCapped(own, func(u *clientUsage) int { return u.pendingCount })
		if total.pendingCount >= maxPending+maxPending/2 && pendingCount >= maxPending/2 ||
			pendingCount+minPreferredCount*c.sumCapped(own, (*clientUsage).countTickets) >= maxPending {
			return &OverloadError{RetryAfter: minRetryDelay, Cause: fmt.Sprintf(
				"the validators that commits need have capacity for %d undecided proposals; there are %d, and %d are of client %q",
				maxPending, total.pendingCount+total.countTickets(), own.pendingCount+own.countTickets(), client)}
		}
	}
	// The first submission of a client is left to the ledger, whose limit is higher if some are retries.
	if clientCount, totalCount := own.ownPendingCount+own.countTickets(), total.ownPendingCount+total.countTickets(); c.limits.MaxOwn > 0 && clientCount > 0 &&
		clientCount >= ownShareFactor*(c.limits.MaxOwn-totalCount) {
		return &OverloadError{RetryAfter: minRetryDelay, Cause: fmt.Sprintf(
			"max_pending_per_ingress is %d; there are %d undecided proposals, and %d are of client %q", c.limits.MaxOwn, totalCount, clientCount, client)}
	}
	if bundleBytes >= MinLargeBundleBytes && !c.hasPendingMemory(own) {
		return &OverloadError{RetryAfter: maxRetryDelay, Cause: fmt.Sprintf(
			"memory_bytes leaves %d bytes to large bundles that await votes; they have %d, and %d are the client's",
			c.config.MemoryBytes/pendingMemoryDivisor, total.pendingBytes, own.pendingBytes)}
	}
	return nil
}

// hasPendingMemory reports whether the client's large bundles that await votes take less memory than remains for such bundles.
func (c *Controller) hasPendingMemory(usage *clientUsage) bool {
	return usage.pendingBytes < c.config.MemoryBytes/pendingMemoryDivisor-c.total.pendingBytes
}

// checkQueue counts only the waiting tickets of clients whose usage is similar or lower, because a ticket passes all others.
func (c *Controller) checkQueue(client string, maxCount int) error {
	if len(c.waiting) < maxCount || c.total.countTickets() < c.limits.MinStarted {
		return nil
	}
	aheadCount, maxUsage := 0, similarUsageFactor*(c.getUsage(client).countRequested()+1)
	for _, ticket := range c.waiting {
		if ticket.usage.countServed() <= maxUsage {
			aheadCount++
		}
	}
	if aheadCount < maxCount {
		return nil
	}
	c.hasRefused = true
	return &OverloadError{RetryAfter: min(max(c.limits.Delay, minRetryDelay), maxRetryDelay), Cause: fmt.Sprintf(
		"%d submissions may wait for the cluster; %d are ahead of client %q", c.limits.MaxWaiting, aheadCount, client)}
}

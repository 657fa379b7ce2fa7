// Package load decides how much work a validator admits, for which client, and where clients should submit.
// It does no I/O. journal/decisions/admission.md has the measurements behind its constants.
package load

import (
	"cmp"
	"errors"
	"fmt"
	"math"
	"math/rand/v2"
	"slices"
	"sync"
	"time"
)

const (
	minRetryDelay, maxRetryDelay = 250 * time.Millisecond, time.Second
	// maxQuickJudgeTime bounds the judges' time that permits wait for.
	maxQuickJudgeTime = 250 * time.Millisecond
	// ownShareFactor is the multiple of the unused part of MaxOwn that one client may hold. A lone client gets four
	// fifths.
	ownShareFactor = 4
	// These are the ratios of the memory budget to this validator's large bundles that await storage, and to the
	// cluster's large bundles that await votes. Until it is stored, a bundle exists in several copies, also at every
	// peer.
	unstoredMemoryDivisor, pendingMemoryDivisor = 32, 3
	// uploadMemoryFactor is the multiple of its size that a bundle takes at its ingress, with garbage and its peers'
	// concurrent pushes.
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

// Conditions describe the cluster at one call of Update.
type Conditions struct {
	// MaxPending is the result of the validators' credits: it bounds the cluster's proposals that await votes.
	MaxPending int
	// MaxOwn, if not 0, is the ledger's limit on this validator's undecided submissions.
	MaxOwn    int
	Transfers TransferLimits
	// RoundTrip is the network's round-trip time to the farthest member of the nearest quorum, or 0.
	RoundTrip time.Duration
	// StallTime is the time since the last block.
	StallTime time.Duration
	// JudgeTime is the duration of a call of the slowest judges.
	JudgeTime time.Duration
	// These are the times for which the cluster has finalized blocks without storing a proposal, and without deciding
	// one.
	StoragePause, DecisionPause time.Duration
	// DecisionDelay is the result of a DecisionTimer.
	DecisionDelay time.Duration
	// IsUnavailable means that this validator admits nothing, so its clients may be accumulating a backlog.
	IsUnavailable       bool
	IsClusterOverloaded bool
}

// Status is the result of Update.
type Status struct {
	// StorageDelay is the time from a submission's arrival to its storage, or 0 if the ingress is idle.
	StorageDelay time.Duration
	IsOverloaded bool
	// NeedsBlocks means that permits wait, and only further blocks can show whether the ordering is the cause.
	NeedsBlocks bool
	// RefusalCount counts the refusals since the last update, and LastRefusal is the error of one of them.
	RefusalCount int
	LastRefusal  error
}

// ControllerConfig describes the validator's resources.
type ControllerConfig struct {
	// MemoryBytes is the memory budget, or 0 for DefaultMemoryBytes.
	MemoryBytes               int64
	CoreCount, ValidatorCount int
	// IsRestart means that clients may have accumulated a backlog.
	IsRestart bool
	// Seed must differ between the validators.
	Seed uint64
	// GetElapsed must be safe for concurrent use.
	GetElapsed func() time.Duration
}

// Controller admits each submission with one Permit. It refuses what exceeds the validators' credits or a group's rate.
// Work that the cluster cannot begin yet waits in its queue, where it takes no CPU time, and where the client with the
// best rank goes first. It is safe for concurrent use, and its work does not grow with the proposals that await votes.
//
// Invariants:
//
//  1. total is the sum of clients, each group the sum of its clients, and load the cost of the permits that have
//     started, which classLoads divides.
//  2. waiting holds exactly the permits in the state permitWaiting. started may still hold released ones until Update.
//  3. At most maxPreparingCount permits are preparing, and one fewer of one client.
//  4. After startPermitsAndUnlock, no waiting permit could start. One that a change of usage enables starts by the next
//     Update.
type Controller struct {
	config            ControllerConfig
	maxPreparingCount int

	mutex      sync.Mutex
	conditions Conditions
	updatedAt  time.Duration

	clients        map[string]*account
	groups         []*group
	groupsByClient map[string]*group
	total          usage
	// hasSteadyClients means that most of the load from before an overload continues unchanged, so others have caused
	// it.
	hasSteadyClients bool
	// hasPriorityGroup means that a group with clients has a priority.
	hasPriorityGroup bool
	// hasSlowJudges means that the judges' time would hide the cluster's queues, so permits end at their storage.
	hasSlowJudges bool

	// These are oldest first.
	waiting, started []*Permit
	// overtakenUntil is the latest arrival of a permit that has started.
	overtakenUntil time.Duration
	// maxWaitingCount bounds the permits that wait ahead of a new one.
	maxWaitingCount int
	// overloadTime is what remains of stateTimeout since the queue was last too long.
	overloadTime time.Duration
	// refusedScore is the mean score of the recent refusals for a full queue.
	refusedScore float64
	// These are those of the next Status.
	refusalCount int
	lastRefusal  error
	// recoveryTime is what remains of recoveryTimeout.
	recoveryTime time.Duration

	window     window
	load       int
	classLoads [classCount]int
	storage    storageMonitor
	transfers  transferWindow
}

// NewController returns a Controller without a limit on pending proposals.
func NewController(config ControllerConfig) *Controller {
	config.MemoryBytes = cmp.Or(config.MemoryBytes, DefaultMemoryBytes)
	c := &Controller{
		config: config, maxPreparingCount: max(config.CoreCount, 2), clients: map[string]*account{},
		updatedAt: config.GetElapsed(),
		window: window{
			validatorCount: config.ValidatorCount, coreCount: config.CoreCount, attemptTimes: map[int]time.Duration{},
		},
		transfers: transferWindow{random: rand.New(rand.NewPCG(config.Seed, 0))},
	}
	// The replica can become ready before the first update.
	c.Update(Conditions{MaxPending: math.MaxInt32, IsUnavailable: config.IsRestart})
	return c
}

// Update must be called a few times per second.
func (c *Controller) Update(conditions Conditions) Status {
	c.mutex.Lock()
	defer c.startPermitsAndUnlock()
	now := c.config.GetElapsed()
	interval := max(now-c.updatedAt, time.Millisecond)
	if now/time.Second != c.updatedAt/time.Second {
		c.decayUsage(c.window.isLimiting() || conditions.IsClusterOverloaded)
	}
	c.conditions, c.updatedAt = conditions, now
	for _, updated := range c.groups {
		updated.updateRates(interval)
	}
	c.transfers.applyLimits(conditions.IsUnavailable, now)

	longestWait := c.expireWaiting(now)
	hasQueue := longestWait > interval/2
	c.updateOverload(longestWait, interval)
	longestUnstored := c.storage.update(c.started, now, interval)
	// Full CPUs lengthen the judges' calls too, but no more than the storage.
	c.hasSlowJudges = conditions.JudgeTime > max(maxQuickJudgeTime, 2*max(c.storage.delay, longestUnstored))
	sample := windowSample{
		Conditions: conditions, now: now, interval: interval, hasQueue: hasQueue,
		hasSlowJudges: c.hasSlowJudges, isStrict: c.hasPriorityGroup && !c.hasSlowJudges,
		pauseTime: conditions.StoragePause,
	}
	if !c.hasSlowJudges {
		sample.pauseTime, sample.clusterDelay = conditions.DecisionPause, conditions.DecisionDelay
	}
	sample.oldestAge = c.expireStarted(now)
	sample.load, sample.pauseTime = c.load, min(sample.pauseTime, sample.oldestAge)
	if !c.isOverloaded() && (conditions.IsUnavailable || min(conditions.StallTime, sample.oldestAge) >= minStallTime) {
		c.recoveryTime = recoveryTimeout
	}
	c.window.update(sample)

	switch {
	case c.storage.isStalled(min(longestUnstored, sample.oldestAge), c.window.delays.base):
		c.maxWaitingCount = 0
	case c.isOverloaded():
		c.maxWaitingCount = max(int(c.storage.rate*overloadQueueTime.Seconds()), minWaitingCount)
	default:
		c.maxWaitingCount = maxBurstWaitingCount
	}
	status := Status{
		StorageDelay: c.storage.getDelay(longestUnstored), IsOverloaded: c.isOverloaded(),
		NeedsBlocks:  c.window.isLimiting() && sample.oldestAge > minPauseTime,
		RefusalCount: c.refusalCount, LastRefusal: c.lastRefusal,
	}
	c.refusalCount, c.lastRefusal = 0, nil
	return status
}

// expireStarted releases the stored permits that the window no longer holds, and returns the age of the oldest small
// one that remains.
func (c *Controller) expireStarted(now time.Duration) (oldestAge time.Duration) {
	holdTime := c.window.delays.getHoldTime()
	c.started = slices.DeleteFunc(c.started, func(permit *Permit) bool {
		switch age := now - permit.startedAt; {
		case permit.state == permitStored && c.hasSlowJudges:
			c.window.ended.addAmount(permit.cost, now)
			permit.setState(permitReleased)
		case permit.state == permitStored && age > holdTime:
			permit.endAfter(age)
		case permit.state != permitReleased && permit.largeBytes == 0:
			oldestAge = max(oldestAge, age)
		}
		return permit.state == permitReleased
	})
	return oldestAge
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
	if err := c.checkAdmission(client, bundleBytes, c.maxWaitingCount, timeout); err != nil {
		return err
	}
	return c.checkUploadMemory(bundleBytes)
}

func (c *Controller) checkAdmission(
	client string,
	bundleBytes int64,
	maxWaitingCount int,
	timeout time.Duration,
) error {
	own := c.getAccount(client)
	err := own.group.checkRate()
	if err == nil {
		err = c.checkPending(client, bundleBytes)
	}
	if err == nil {
		err = cmp.Or(c.checkQueue(client, maxWaitingCount), c.checkTimeout(timeout))
	}
	if err != nil {
		c.recordRefusal(own, err)
	}
	return err
}

func (c *Controller) recordRefusal(client *account, err error) {
	c.refusalCount, c.lastRefusal = c.refusalCount+1, err
	if client.refusalCount < 2*maxBacklogCount { // The penalty then ends within seconds of a flood.
		c.addUsage(client, usage{refusalCount: 1})
	}
	if client.group != nil {
		client.group.newRefusalCount++
	}
}

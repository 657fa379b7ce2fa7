package load

import (
	"cmp"
	"fmt"
	"time"
)

// NoTimeout is the timeout of a caller that has none.
const NoTimeout = 24 * time.Hour

const (
	// A permit costs 1, and 1 more for each costUnitBytes of evidence that validators must move or evaluate.
	costUnitBytes = 128 << 10
	// maxCost keeps one permit from closing the window for others. Larger bundles are limited by their bytes.
	maxCost = 8
)

type permitState int

const (
	permitWaiting permitState = iota
	permitPreparing
	permitUnstored
	permitStored
	permitReleased
)

// Permit is one submission's claim on the validator and the cluster, from the arrival of its body to its decision.
//
//	State      Holds                                  Ends with
//	waiting    a position in the queue                its start, or a refusal by expireWaiting
//	preparing  a core, its cost and its memory        FinishPreparation
//	unstored   its cost in the window and its memory  RecordStorage
//	stored     its cost in the window                 RecordDecision, or the window's hold time
//	released   nothing
//
// Release ends any state. Beside slow judges, RecordStorage does too: the validators' credits then bound the wait for
// votes.
type Permit struct {
	Client string

	controller *Controller
	account    *account
	state      permitState
	cost       int
	// class is that of the client at the start.
	class permitClass
	// largeBytes is the size of a large bundle, and chargedBytes the part of it that counts toward getMaxStartedBytes.
	largeBytes, chargedBytes int64
	// preparedAt is the time of FinishPreparation.
	arrivedAt, startedAt, preparedAt time.Duration
	// deadline is the time at which the caller stops waiting, and waitDeadline that at which the permit does.
	deadline, waitDeadline time.Duration
	onStart                func(error)
}

func computeCost(byteCount int64) int { return int(min(1+byteCount/costUnitBytes, maxCost)) }

// AcquirePermit queues a submission, or returns an OverloadError. Unless the permit is released first, onStart is
// called once: with nil when the work may begin, or with an OverloadError. It may run before AcquirePermit returns, and
// must not block or call the Controller. timeout is the time that the caller has left, or NoTimeout.
func (c *Controller) AcquirePermit(
	client string, bundleBytes int64, timeout time.Duration, onStart func(error),
) (*Permit, error) {
	c.mutex.Lock()
	defer c.startPermitsAndUnlock()
	// Many uploads can pass CheckSubmission at the same time, and a refusal would now waste them.
	if err := c.checkAdmission(client, bundleBytes, 2*c.maxWaitingCount, timeout); err != nil {
		return nil, err
	}
	permit := c.newPermit(client, bundleBytes, permitWaiting)
	permit.onStart, permit.deadline = onStart, permit.arrivedAt+timeout
	if permit.waitDeadline = permit.arrivedAt + maxBurstWaitTime; c.isOverloaded() {
		permit.waitDeadline = permit.arrivedAt + max(overloadWaitTime*3/4, c.window.delays.recent)
	}
	c.waiting = append(c.waiting, permit)
	return permit, nil
}

// AcquirePreparedPermit is for a submission that is already prepared, and so cannot wait.
// It counts the client's share of the window instead.
func (c *Controller) AcquirePreparedPermit(client string) (*Permit, error) {
	c.mutex.Lock()
	defer c.mutex.Unlock()
	if err := c.checkPending(client, 0); err != nil {
		return nil, err
	}
	maxCount := c.window.computeSize(c.classifyClient(c.getAccount(client)), c.config.GetElapsed())
	if c.total.countStarted() >= maxCount && c.sumCapped(c.getAccount(client), (*usage).countStarted) >= maxCount {
		c.window.startLimiting()
		return nil, &OverloadError{RetryAfter: minRetryDelay, Cause: fmt.Sprintf(
			"%d bundles may await storage, and client %q has its share", maxCount, client)}
	}
	permit := c.newPermit(client, 0, permitUnstored)
	c.started = append(c.started, permit)
	return permit, nil
}

func (c *Controller) newPermit(client string, bundleBytes int64, state permitState) *Permit {
	now, largeBytes := c.config.GetElapsed(), getLargeBytes(bundleBytes)
	permit := &Permit{
		Client:       client,
		controller:   c,
		account:      c.getAccount(client),
		state:        permitReleased,
		cost:         computeCost(bundleBytes),
		largeBytes:   largeBytes,
		chargedBytes: min(largeBytes, c.getMaxClientBytes()),
		arrivedAt:    now,
		startedAt:    now,
	}
	permit.setState(state)
	return permit
}

func (p *Permit) setState(state permitState) {
	p.addToUsage(-1)
	p.state = state
	p.addToUsage(1)
}

func (p *Permit) addToUsage(count int) {
	if p.state == permitReleased {
		return
	}
	change := usage{permitBytes: int64(count) * p.largeBytes}
	if change.permitCounts[p.state] = count; p.state != permitWaiting {
		change.startedBytes = int64(count) * p.chargedBytes
		p.controller.load += count * p.cost
		p.controller.classLoads[p.class] += count * p.cost
	}
	p.controller.addUsage(p.account, change)
}

// GetWaitTime returns the time that a started permit has spent in the queue.
func (p *Permit) GetWaitTime() time.Duration { return p.startedAt - p.arrivedAt }

// GetStartTime returns the result of GetElapsed at the permit's start.
func (p *Permit) GetStartTime() time.Duration { return p.startedAt }

// FinishPreparation frees the permit's core, if it has one. evaluationBytes is the estimated cost of the bundle's
// evaluation, as the size of a plain bundle that costs as much.
func (p *Permit) FinishPreparation(evaluationBytes int64) {
	c := p.controller
	c.mutex.Lock()
	defer c.startPermitsAndUnlock()
	if p.state == permitPreparing {
		p.setState(permitReleased)
		p.preparedAt, p.cost = c.config.GetElapsed(), max(p.cost, computeCost(evaluationBytes))
		p.setState(permitUnstored)
		p.account.recordCost(p.cost)
	}
}

// ChangeClient charges a started permit to the signer of a relayed proposal, or releases it and returns an
// OverloadError.
func (p *Permit) ChangeClient(client string) error {
	c := p.controller
	c.mutex.Lock()
	defer c.startPermitsAndUnlock()
	// The ledger attributes no decision to the relay, which would otherwise always go first.
	c.addUsage(p.account, usage{recentCount: 1})
	p.setState(permitReleased)
	signer := c.getAccount(client)
	err := cmp.Or(signer.group.checkRate(), c.checkPending(client, p.largeBytes))
	if err == nil {
		p.Client, p.account = client, signer
		p.setState(permitUnstored)
	}
	return err
}

// RecordStorage is called when a quorum holds the evidence that this validator has pushed.
func (p *Permit) RecordStorage() {
	c := p.controller
	c.mutex.Lock()
	defer c.startPermitsAndUnlock()
	if p.state != permitUnstored {
		return
	}
	now := c.config.GetElapsed()
	c.storage.recordPermit(p, now)
	if p.largeBytes > 0 || c.hasSlowJudges {
		p.endAfter(now - p.startedAt)
	} else {
		p.setState(permitStored)
	}
}

// RecordDecision ends the permit. It may be called on nil.
func (p *Permit) RecordDecision() { p.end(true) }

// Release ends the permit without a decision. It may be called repeatedly, concurrently and on nil.
func (p *Permit) Release() { p.end(false) }

func (p *Permit) end(isDecided bool) {
	if p == nil {
		return
	}
	c := p.controller
	c.mutex.Lock()
	defer c.startPermitsAndUnlock()
	switch age := c.config.GetElapsed() - p.startedAt; {
	case p.state == permitWaiting:
		c.removeWaiting(p)
	case p.state == permitStored && isDecided,
		p.state == permitUnstored && (p.largeBytes > 0 || age > c.window.delays.getTarget(classRegular)):
		p.endAfter(age)
	}
	p.setState(permitReleased)
}

// endAfter releases a permit whose duration shows the state of the cluster.
func (p *Permit) endAfter(delay time.Duration) {
	if c := p.controller; p.largeBytes > 0 {
		c.transfers.recordEnd(
			c.conditions.Transfers,
			p.chargedBytes,
			c.total.startedBytes,
			p.preparedAt,
			p.startedAt+delay,
		)
	} else {
		c.window.recordPermit(delay, p.cost, p.startedAt+delay)
	}
	p.setState(permitReleased)
}

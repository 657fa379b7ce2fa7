package load

import (
	"fmt"
	"math"
	"slices"
	"time"
)

const (
	// The queue holds maxBurstWaitingCount permits ahead of a client, each for up to maxBurstWaitTime.
	maxBurstWaitingCount, maxBurstWaitTime = 512, 5 * time.Second
	// An overload begins when a permit has waited for overloadWaitTime.
	// The queue then holds what the ingress stores in overloadQueueTime.
	overloadWaitTime, overloadQueueTime, minWaitingCount = time.Second, 250 * time.Millisecond, 4
	// It also begins when the queue holds more than the work of maxSurplusWaitTime.
	maxSurplusWaitTime = 1500 * time.Millisecond
	// For recoveryTimeout after an outage or a stall of minStallTime, the queue keeps the clients' backlog.
	// If it were refused, the cluster would idle while they back off.
	minStallTime, recoveryTimeout = 500 * time.Millisecond, 8 * time.Second
	// Scores are similar up to the ratio similarScoreFactor. From lowScoreFactor on, the lower one passes a full
	// window.
	similarScoreFactor, lowScoreFactor = 1.25, 4
	// The fraction 1/reserveDivisor of the smallest window is kept for a better rank that waits for a core.
	reserveDivisor = 4
)

func (c *Controller) isOverloaded() bool { return c.overloadTime > 0 }

// updateOverload takes the result of expireWaiting.
func (c *Controller) updateOverload(longestWait, interval time.Duration) {
	maxWait := maxBurstWaitTime / 2 // A window that still doubles may yet catch up.
	switch c.recoveryTime -= interval; {
	case c.isOverloaded():
		maxWait = interval / 2
	case c.recoveryTime > 0:
		maxWait = maxBurstWaitTime
	case c.window.delays.showsQueue() || !c.window.isLimiting(): // With an open window, the permits wait for cores.
		maxWait = overloadWaitTime
	}
	if c.overloadTime -= interval; longestWait > maxWait {
		c.overloadTime = stateTimeout
	}
	if !c.isOverloaded() {
		c.refusedScore = 0
	}
}

// checkQueue counts only the waiting permits of clients whose rank is similar or better, because a permit passes all
// others.
func (c *Controller) checkQueue(client string, maxCount int) error {
	if len(c.waiting) < maxCount || c.total.countUnstored() < minWindowSize {
		return nil
	}
	own, aheadCount := c.getAccount(client), 0
	last := own.computeRank()
	// The clients that sent as much before the overload wait only for each other, and briefly. New ones could be any
	// number.
	if lowScoreFactor*last.groupScore < c.refusedScore && 2*own.usualCount > float64(own.countServed()) {
		maxCount = min(lowScoreFactor*maxCount, max(maxCount, maxBurstWaitingCount))
	}
	last.clientScore = similarScoreFactor * last.clientScore
	lastGroup := last
	lastGroup.groupScore = similarScoreFactor * last.groupScore
	for _, permit := range c.waiting {
		bound := lastGroup
		if own.group != nil && permit.account.group == own.group {
			bound = last
		}
		if permit.account.computeRank().precedes(bound) {
			aheadCount++
		}
	}
	if aheadCount < maxCount {
		return nil
	}
	c.refusedScore += (own.computeRank().groupScore - c.refusedScore) / 8
	if maxCount > 0 { // A stall is no overload.
		c.overloadTime = stateTimeout
	}
	return &OverloadError{RetryAfter: minRetryDelay, Cause: fmt.Sprintf(
		"%d submissions may wait for the cluster; %d are ahead of client %q", c.maxWaitingCount, aheadCount, client)}
}

// checkTimeout refuses a submission whose caller would probably be gone before the decision, unless the window is
// nearly empty.
func (c *Controller) checkTimeout(timeout time.Duration) error {
	if !c.isOverloaded() || timeout >= c.window.delays.recent || c.load < c.window.minSizes[classRegular] {
		return nil
	}
	return &OverloadError{
		RetryAfter: maxRetryDelay,
		Cause: fmt.Sprintf("the call times out in %v, and a decision needs %v",
			timeout.Round(time.Millisecond), c.window.delays.recent.Round(time.Millisecond)),
	}
}

func (c *Controller) removeWaiting(permit *Permit) {
	index := slices.Index(c.waiting, permit)
	c.waiting = slices.Delete(c.waiting, index, index+1)
}

// expireWaiting refuses the permits that have waited too long, and returns the longest wait.
// It leaves large bundles, whose retry would repeat a long upload.
func (c *Controller) expireWaiting(now time.Duration) (longestWait time.Duration) {
	c.expireSurplus(now)
	c.waiting = slices.DeleteFunc(c.waiting, func(permit *Permit) bool {
		if permit.largeBytes > 0 {
			return false
		}
		longestWait = max(longestWait, now-permit.arrivedAt)
		err := c.checkTimeout(permit.deadline - now)
		// A permit from before the overload would wait in vain while better ranks arrive.
		if now >= permit.waitDeadline || c.isOverloaded() && c.overtakenUntil-permit.arrivedAt > overloadWaitTime {
			err = &OverloadError{RetryAfter: maxRetryDelay, Cause: fmt.Sprintf(
				"the submission of client %q has waited for %v",
				permit.Client,
				(now - permit.arrivedAt).Round(time.Millisecond),
			)}
		}
		if err != nil {
			permit.setState(permitReleased)
			c.recordRefusal(permit.account, err)
			permit.onStart(err)
		}
		return err != nil
	})
	return longestWait
}

// expireSurplus ends the wait of the permits that would not start within maxSurplusWaitTime, once the window has
// stopped growing. Their refusal would otherwise come seconds later.
func (c *Controller) expireSurplus(now time.Duration) {
	delays := &c.window.delays
	if c.recoveryTime > 0 || !c.window.isLimiting() || !delays.showsQueue() {
		return
	}
	maxCount := c.window.computeSize(classRegular, now) * int(maxSurplusWaitTime) / int(delays.recent)
	maxCount = max(maxCount, 2*minWaitingCount)
	ordered := slices.DeleteFunc(slices.Clone(c.waiting), func(permit *Permit) bool { return permit.largeBytes > 0 })
	if len(ordered) <= maxCount {
		return
	}
	slices.SortStableFunc(ordered, func(a, b *Permit) int {
		return a.account.computeRank().compare(b.account.computeRank())
	})
	for _, permit := range ordered[maxCount:] {
		permit.waitDeadline = now
	}
	c.overloadTime = stateTimeout
}

func (c *Controller) startPermitsAndUnlock() {
	defer c.mutex.Unlock()
	for len(c.waiting) > 0 && c.total.permitCounts[permitPreparing] < c.maxPreparingCount {
		permit := c.selectPermit()
		if permit == nil {
			return
		}
		c.removeWaiting(permit)
		permit.class = c.classifyClient(permit.account)
		permit.setState(permitPreparing)
		permit.startedAt = c.config.GetElapsed()
		c.started, c.overtakenUntil = append(c.started, permit), max(c.overtakenUntil, permit.arrivedAt)
		permit.onStart(nil)
	}
}

// selectPermit returns, of the permits that may start, the oldest of the client with the best rank, or nil.
// No client gets the last core.
func (c *Controller) selectPermit() *Permit {
	var small, large, blocked candidate
	var bounds [classCount]*rank
	for _, permit := range c.waiting {
		current, client := candidate{permit, permit.account.computeRank()}, permit.account
		class := c.classifyClient(client)
		if bounds[class] == nil {
			bounds[class] = new(c.computeWorstStartingRank(class))
		}
		switch {
		case !current.rank.precedes(*bounds[class]):
		case client.permitCounts[permitPreparing] >= c.maxPreparingCount-1:
			blocked = blocked.selectBetter(current)
		case permit.largeBytes == 0:
			small = small.selectBetter(current)
		case client.startedBytes+permit.chargedBytes <= c.getMaxClientBytes() && c.hasPendingMemory(client):
			large = large.selectBetter(current)
		}
	}
	// Permits end in batches. A client that waits only for its own preparations must not lose the space to worse ranks.
	if blocked.permit != nil && small.permit != nil && blocked.rank.precedes(small.rank) {
		class := c.classifyClient(small.permit.account)
		if c.load+c.window.minSizes[class]/reserveDivisor >= c.window.computeSize(class, c.config.GetElapsed()) {
			small = candidate{}
		}
	}
	// No smaller large bundle passes the best one, which could starve it.
	if large.permit != nil && c.total.startedBytes+large.permit.chargedBytes <= c.getMaxStartedBytes() &&
		c.transfers.allowsStart(
			c.conditions.Transfers,
			large.permit.chargedBytes,
			c.total.startedBytes,
			c.config.GetElapsed(),
		) {
		return large.selectBetter(small).permit
	}
	return small.permit
}

type candidate struct {
	permit *Permit
	rank   rank
}

// selectBetter prefers c if the ranks are equal. Either permit may be nil.
func (c candidate) selectBetter(other candidate) candidate {
	if c.permit == nil || other.permit != nil && other.rank.precedes(c.rank) {
		return other
	}
	return c
}

// computeWorstStartingRank returns the rank that a permit of class must precede to start. A full window still starts
// the regular ones that are far ahead of the others that wait or are refused, so that they do not wait at all. That
// ends as the window is exceeded.
func (c *Controller) computeWorstStartingRank(class permitClass) rank {
	size := c.window.computeSize(class, c.config.GetElapsed())
	excess := c.load - size
	// The regular permits alone can fill the smaller window of another class, which must not starve.
	if excess < 0 || class != classRegular && c.classLoads[class] < max(c.window.minSizes[class]/2, 1) {
		return rank{priority: -1}
	}
	c.window.startLimiting()
	if class != classRegular || excess >= size+maxMinSize {
		return rank{priority: math.MaxInt32}
	}
	// A priority counts beside the permits that hold the window too, because the others may have been refused.
	lowestPriority, sum := math.MaxInt32, 0.0
	for _, permit := range c.started {
		if permit.state != permitReleased {
			lowestPriority = min(lowestPriority, permit.account.getPriority())
		}
		if lowestPriority == 0 {
			break
		}
	}
	for _, permit := range c.waiting {
		sum += permit.account.computeRank().groupScore
	}
	stepCount := excess / max(c.window.minSizes[classRegular]/2, 1)
	backlogScore := max(sum/float64(len(c.waiting)), c.refusedScore)
	return rank{priority: lowestPriority, groupScore: math.Ldexp(backlogScore/lowScoreFactor, -stepCount)}
}

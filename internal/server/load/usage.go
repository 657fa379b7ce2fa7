package load

import (
	"maps"
	"math"
)

// Two clients' usages are similar up to the ratio similarUsageFactor. From lowRateFactor on, the lower one is that of a low-rate client.
const similarUsageFactor, lowRateFactor = 2, 4

// clientUsage is what one client, or all of them, hold.
type clientUsage struct {
	// These count proposals in the whole cluster, because the local ones would not show a client that floods many ingresses.
	// recentCount is the number of decisions, and decays. ownPendingCount is this validator's part of pendingCount.
	recentCount, pendingCount, ownPendingCount int
	// ticketCounts is indexed by ticketState.
	ticketCounts [ticketReleased]int
	// These are the sizes in memory of the large bundles that await votes, that have tickets, and whose tickets have started.
	pendingBytes, ticketBytes, startedBytes int64
}

func (u *clientUsage) countStarted() int {
	return u.ticketCounts[ticketPreparing] + u.ticketCounts[ticketUnstored]
}

func (u *clientUsage) countTickets() int { return u.ticketCounts[ticketWaiting] + u.countStarted() }

// countServed returns the measure by which clients are ordered.
func (u *clientUsage) countServed() int { return u.recentCount + u.pendingCount + u.countStarted() }

func (u *clientUsage) countRequested() int { return u.countServed() + u.ticketCounts[ticketWaiting] }

func (c *Controller) getUsage(client string) *clientUsage {
	usage := c.clients[client]
	if usage == nil {
		usage = &clientUsage{}
		c.clients[client] = usage
	}
	return usage
}

// sumCapped returns the total if no client had more than one above the count of own.
// Admitting while that is below a limit shares the limit max-min fairly.
func (c *Controller) sumCapped(own *clientUsage, getCount func(*clientUsage) int) (sum int) {
	maxCount := getCount(own) + 1
	for _, usage := range c.clients {
		sum += min(getCount(usage), maxCount)
	}
	return sum
}

func (c *Controller) hasLowRateClient() bool {
	minCount, maxCount := math.MaxInt32, 0
	for _, usage := range c.clients {
		if count := usage.countRequested(); count > 0 {
			minCount, maxCount = min(minCount, count), max(maxCount, count)
		}
	}
	return minCount <= maxCount/lowRateFactor
}

// AddPending counts a proposal that awaits votes if change is 1, and its end if change is -1.
// isOwn means that this validator has submitted it.
func (c *Controller) AddPending(client string, bundleBytes int64, isOwn bool, change int) {
	c.mutex.Lock()
	defer c.mutex.Unlock()
	for _, usage := range [...]*clientUsage{c.getUsage(client), &c.total} {
		usage.pendingCount += change
		if usage.pendingBytes += int64(change) * getLargeBytes(bundleBytes); isOwn {
			usage.ownPendingCount += change
		}
	}
}

// RecordDecisions counts one decision for each element of clients.
func (c *Controller) RecordDecisions(clients []string) {
	c.mutex.Lock()
	defer c.mutex.Unlock()
	for _, client := range clients {
		c.getUsage(client).recentCount++
	}
	c.total.recentCount += len(clients)
}

// DecayDecisions halves the counts of RecordDecisions, and drops the records of idle clients.
func (c *Controller) DecayDecisions() {
	c.mutex.Lock()
	defer c.mutex.Unlock()
	c.total.recentCount = 0
	maps.DeleteFunc(c.clients, func(_ string, usage *clientUsage) bool {
		usage.recentCount /= 2
		c.total.recentCount += usage.recentCount
		return *usage == clientUsage{}
	})
}

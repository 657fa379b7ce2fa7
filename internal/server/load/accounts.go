package load

import (
	"cmp"
	"maps"
)

const (
	// Each permit that waits and each recent refusal adds backlogPenalty to a score, for at most maxBacklogCount of
	// them.
	backlogPenalty, maxBacklogCount = 4, 8
	// An account that is served at most usualHeadroom times its usual count has the fraction usualDiscount taken off
	// its score.
	usualHeadroom, usualDiscount = 1.5, 0.875
	// In each second of an overload, the usual usage is multiplied by usualDecay.
	usualDecay = 0.98
)

// usage is what one client, one group or all clients hold.
type usage struct {
	// These count proposals in the whole cluster, because the local ones would not show a client that floods many
	// ingresses. recentCount is the number of decisions, and decays. ownPendingCount is this validator's part of
	// pendingCount.
	recentCount, pendingCount, ownPendingCount int
	// refusalCount counts the refusals of this ingress, and decays.
	refusalCount int
	// permitCounts is indexed by permitState.
	permitCounts [permitReleased]int
	// These are the sizes in memory of the large bundles that await votes, that have permits, and whose permits have
	// started.
	pendingBytes, permitBytes, startedBytes int64
}

func (u *usage) addUsage(other usage) {
	u.recentCount += other.recentCount
	u.pendingCount += other.pendingCount
	u.ownPendingCount += other.ownPendingCount
	u.refusalCount += other.refusalCount
	for state, count := range other.permitCounts {
		u.permitCounts[state] += count
	}
	u.pendingBytes += other.pendingBytes
	u.permitBytes += other.permitBytes
	u.startedBytes += other.startedBytes
}

// countStarted leaves out the stored permits, which pendingCount includes.
func (u *usage) countStarted() int {
	return u.permitCounts[permitPreparing] + u.permitCounts[permitUnstored]
}

func (u *usage) countUnstored() int { return u.permitCounts[permitWaiting] + u.countStarted() }

func (u *usage) countServed() int { return u.recentCount + u.pendingCount + u.countStarted() }

// account is a client or a group of clients.
type account struct {
	usage
	// usualCount is the result of countServed before an overload. It is 0 for a group, whose weight alone counts.
	usualCount float64
	// extraCost is the mean cost of the recent permits beyond 1. Other ingresses cannot tell it, and probably see the
	// same.
	extraCost float64
	// group is nil for a group, and for a client outside all groups, which competes like a group of weight 1.
	group *group
}

// computeScore returns the measure by which accounts are served, lowest first.
//
// Accounts with a lasting backlog have the same penalty, and so are served in proportion to their weights. One without
// a backlog passes them, and at the onset of an overload so does one that sends no more than before.
func (a *account) computeScore(weight int) float64 {
	served := float64(a.countServed() + 1)
	backlogCount := min(max(a.permitCounts[permitWaiting]-1, 0)+a.refusalCount, maxBacklogCount)
	usualFraction := min(usualHeadroom*a.usualCount/served, 1)
	score := served*(1+a.extraCost)/float64(weight) + float64(backlogPenalty*backlogCount)
	return score * (1 - usualDiscount*usualFraction)
}

// isSteady reports whether the client sends about as much as before an overload.
func (a *account) isSteady() bool { return float64(a.countServed()) < 2*a.usualCount }

// classifyClient returns classRegular beside slow judges, whose time exceeds that of any queue.
func (c *Controller) classifyClient(client *account) permitClass {
	switch {
	case c.hasSlowJudges || client.getPriority() > 0:
		return classRegular
	case c.hasPriorityGroup: // The first proposal of such a group must already find short queues.
		return classBelowPriority
	case c.hasSteadyClients && c.recoveryTime <= 0 && !client.isSteady():
		return classSurge
	default:
		return classRegular
	}
}

func (a *account) recordCost(cost int) {
	if a.extraCost += (float64(cost-1) - a.extraCost) / 4; a.group != nil {
		a.group.recordCost(cost)
	}
}

// rank orders the clients: by the priorities of their groups, then by the groups' scores, and then by their own.
type rank struct {
	priority                int
	groupScore, clientScore float64
}

func (a *account) getPriority() int {
	if a.group == nil {
		return 0
	}
	return a.group.Priority
}

func (a *account) computeRank() rank {
	score := a.computeScore(1)
	if a.group == nil {
		return rank{groupScore: score, clientScore: score}
	}
	return rank{a.group.Priority, a.group.computeScore(a.group.Weight), score}
}

func (r rank) compare(other rank) int {
	return cmp.Or(other.priority-r.priority, cmp.Compare(r.groupScore, other.groupScore),
		cmp.Compare(r.clientScore, other.clientScore))
}

func (r rank) precedes(other rank) bool { return r.compare(other) < 0 }

func (c *Controller) getAccount(client string) *account {
	found := c.clients[client]
	if found == nil {
		found = &account{group: c.groupsByClient[client]}
		c.clients[client] = found
	}
	return found
}

// addUsage keeps the sums of the client's group and of all clients.
func (c *Controller) addUsage(client *account, change usage) {
	client.addUsage(change)
	c.total.addUsage(change)
	if client.group != nil {
		client.group.addUsage(change)
	}
}

// sumCapped returns the total if no other group or lone client had more than its weighted share beside one above the
// count of own. Admitting while that is below a limit shares the limit max-min fairly, also within own's group. It
// leaves out the groups of a lower priority.
func (c *Controller) sumCapped(own *account, getCount func(*usage) int) int {
	priority, maxClientCount := 0, getCount(&own.usage)+1
	sum, maxShare := 0, float64(maxClientCount)
	if own.group != nil {
		for _, client := range c.clients {
			if client.group == own.group {
				// The counts of equal clients vary, and the group must not gain from that.
				sum += min(getCount(&client.usage), 2*maxClientCount)
			}
		}
		priority, maxShare = own.group.Priority, float64(sum+1)/float64(own.group.Weight)
	}
	addCapped := func(other *usage, otherPriority, weight int) {
		if count := getCount(other); otherPriority > priority {
			sum += count
		} else if otherPriority == priority {
			sum += min(count, int(maxShare*float64(weight)))
		}
	}
	for _, client := range c.clients {
		if client.group == nil {
			addCapped(&client.usage, 0, 1)
		}
	}
	for _, other := range c.groups {
		if other != own.group {
			addCapped(&other.usage, other.Priority, other.Weight)
		}
	}
	return sum
}

// PendingChange is the start or the end of a stored proposal's wait for votes.
type PendingChange struct {
	Client      string
	BundleBytes int64
	// IsOwn means that this validator has submitted it.
	IsOwn bool
	// Count is 1 at the start, and -1 at the end.
	Count int
}

// RecordBlock takes the changes of one finalized block, and the client of each of its decisions.
func (c *Controller) RecordBlock(changes []PendingChange, decidedClients []string) {
	c.mutex.Lock()
	defer c.mutex.Unlock()
	for _, change := range changes {
		client := c.getAccount(change.Client)
		added := usage{
			pendingCount: change.Count,
			pendingBytes: int64(change.Count) * getLargeBytes(change.BundleBytes),
		}
		if change.IsOwn {
			added.ownPendingCount = change.Count
		}
		c.addUsage(client, added)
	}
	for _, name := range decidedClients {
		c.addUsage(c.getAccount(name), usage{recentCount: 1})
	}
}

// RecordAttempts takes the ingress of each attempt that one finalized block has ordered, and the client of each
// proposal that it has made available.
func (c *Controller) RecordAttempts(ingresses []int, storedClients []string) {
	c.mutex.Lock()
	defer c.mutex.Unlock()
	c.window.recordAttempts(ingresses, c.config.GetElapsed())
	for _, name := range storedClients {
		if charged := c.groupsByClient[name]; charged != nil {
			charged.recordStorage()
		}
	}
}

// decayUsage is called once per second. It halves the recent counts, and drops the accounts of idle clients.
func (c *Controller) decayUsage(isOverloaded bool) {
	var usualSum, steadySum float64
	maps.DeleteFunc(c.clients, func(_ string, client *account) bool {
		if isOverloaded {
			client.usualCount *= usualDecay
		} else {
			client.usualCount += (float64(client.countServed()) - client.usualCount) / 3
		}
		if usualSum += client.usualCount; client.isSteady() && client.refusalCount == 0 {
			steadySum += client.usualCount
		}
		c.addUsage(
			client,
			usage{recentCount: -(client.recentCount + 1) / 2, refusalCount: -(client.refusalCount + 1) / 2},
		)
		return client.usage == usage{}
	})
	c.hasSteadyClients = steadySum > usualSum/2
}

package load

import (
	"fmt"
	"time"
)

const (
	// A group may send at once what its rate limit permits in burstTime.
	burstTime = 2 * time.Second
	// maxDebtTime bounds the time for which a group is refused after ingresses have together admitted too much.
	maxDebtTime = 30 * time.Second
	// rateTimeConstant applies to the rates of GroupUsage.
	rateTimeConstant = 2 * time.Second
)

// GroupLimits describes a group of clients.
type GroupLimits struct {
	Name    string
	Clients []string
	// Weight is at least 1. Priority is 0 for the clients outside all groups.
	Weight, Priority int
	// MaxRate is in proposals per second in the whole cluster, or 0.
	MaxRate float64
}

// GroupUsage is one validator's view of a group.
type GroupUsage struct {
	GroupLimits
	// Rate and PendingCount cover the stored proposals of the whole cluster.
	Rate         float64
	PendingCount int
	// RefusalRate covers the requests to this validator.
	RefusalRate float64
}

// group holds the sum of its clients' usages, and its token bucket.
//
// Every ingress keeps the same bucket, because it takes a token for each stored proposal of any ingress. Ingresses that
// admit at the same time leave a debt, so the mean rate keeps the limit.
type group struct {
	account
	GroupLimits
	tokenCount        float64
	rate, refusalRate float64
	// These count since the last update.
	newStoredCount, newRefusalCount int
}

func (g *group) getMaxTokenCount() float64 { return max(g.MaxRate*burstTime.Seconds(), 1) }

func (g *group) recordStorage() {
	g.newStoredCount++
	g.tokenCount = max(g.tokenCount-1, -g.MaxRate*maxDebtTime.Seconds())
}

func (g *group) updateRates(interval time.Duration) {
	g.tokenCount = min(g.tokenCount+g.MaxRate*interval.Seconds(), g.getMaxTokenCount())
	updateAverage(&g.rate, float64(g.newStoredCount)/interval.Seconds(), interval, rateTimeConstant)
	updateAverage(&g.refusalRate, float64(g.newRefusalCount)/interval.Seconds(), interval, rateTimeConstant)
	g.newStoredCount, g.newRefusalCount = 0, 0
}

// checkRate may be called on nil.
func (g *group) checkRate() error {
	if g == nil || g.MaxRate == 0 || g.tokenCount >= float64(g.countUnstored()+1) {
		return nil
	}
	delay := time.Duration((1 - g.tokenCount) / g.MaxRate * float64(time.Second))
	return &OverloadError{RetryAfter: min(max(delay, minRetryDelay), maxRetryDelay), Cause: fmt.Sprintf(
		"client group %q has reached its max_rate of %g proposals per second", g.Name, g.MaxRate)}
}

// SetGroups replaces the groups. No client may be in two. A group keeps its token bucket unless its MaxRate changes.
func (c *Controller) SetGroups(limits []GroupLimits) {
	c.mutex.Lock()
	defer c.startPermitsAndUnlock()
	previous := map[string]*group{}
	for _, replaced := range c.groups {
		previous[replaced.Name] = replaced
	}
	c.groups, c.groupsByClient, c.hasPriorityGroup = nil, map[string]*group{}, false
	for _, limit := range limits {
		added := previous[limit.Name]
		if added == nil || added.MaxRate != limit.MaxRate {
			added = &group{GroupLimits: limit}
			added.tokenCount = added.getMaxTokenCount()
		}
		added.GroupLimits, added.usage = limit, usage{}
		c.groups = append(c.groups, added)
		for _, client := range limit.Clients {
			c.groupsByClient[client] = added
		}
		c.hasPriorityGroup = c.hasPriorityGroup || limit.Priority > 0 && len(limit.Clients) > 0
	}
	for name, client := range c.clients {
		if client.group = c.groupsByClient[name]; client.group != nil {
			client.group.addUsage(client.usage)
		}
	}
}

// ListGroups returns the groups in the order of SetGroups.
func (c *Controller) ListGroups() (usages []GroupUsage) {
	c.mutex.Lock()
	defer c.mutex.Unlock()
	for _, listed := range c.groups {
		usages = append(usages, GroupUsage{
			GroupLimits:  listed.GroupLimits,
			Rate:         listed.rate,
			PendingCount: listed.pendingCount,
			RefusalRate:  listed.refusalRate,
		})
	}
	return usages
}

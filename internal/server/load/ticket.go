package load

import (
	"cmp"
	"fmt"
	"math"
	"slices"
	"time"
)

// ticketTimeout ends the wait of a ticket that others keep passing. It does not apply to a large bundle, whose retry would repeat a long upload.
const ticketTimeout = 5 * time.Second

// NoTimeout is the timeout of a caller that has none.
const NoTimeout = 24 * time.Hour

type ticketState int

const (
	ticketWaiting ticketState = iota
	ticketPreparing
	ticketUnstored
	ticketReleased
)

// Ticket is one submission's claim on the validator and the cluster, from the arrival of its body to its storage.
//
//	State      Holds                                          Ends with
//	waiting    a position in the queue                        its start, ticketTimeout or checkTimeout
//	preparing  a core, a slot of the window and its memory    FinishPreparation
//	unstored   a slot of the window and its memory            Release, which is permitted in every state
//	released   nothing
type Ticket struct {
	Client string

	controller *Controller
	usage      *clientUsage
	state      ticketState
	// largeBytes is the size of a large bundle, and chargedBytes the part of it that counts toward getMaxStartedBytes.
	largeBytes, chargedBytes int64
	arrivedAt, startedAt     time.Duration
	// preparedAt is the time of FinishPreparation.
	preparedAt time.Duration
	// deadline is the time at which the caller stops waiting.
	deadline time.Duration
	onStart  func(error)
}

// AcquireTicket queues a submission, or returns an OverloadError. Unless the ticket is released first, onStart is called once:
// with nil when the work may begin, or with an OverloadError. It may run before AcquireTicket returns, and must not block or call the Controller.
// timeout is the time that the caller has left, or NoTimeout.
func (c *Controller) AcquireTicket(client string, bundleBytes int64, timeout time.Duration, onStart func(error)) (*Ticket, error) {
	c.mutex.Lock()
	defer c.startTicketsAndUnlock()
	// Many uploads can pass CheckSubmission at the same time, and a refusal would now waste them.
	if err := cmp.Or(c.checkPending(client, bundleBytes), c.checkQueue(client, 2*c.limits.MaxWaiting), c.checkTimeout(timeout)); err != nil {
		return nil, err
	}
	ticket := c.newTicket(client, getLargeBytes(bundleBytes), ticketWaiting)
	ticket.onStart, ticket.deadline = onStart, ticket.arrivedAt+timeout
	c.waiting = append(c.waiting, ticket)
	return ticket, nil
}

// AcquirePreparedTicket is for a submission that is already prepared, and so cannot wait. It counts the client's share of the window instead.
func (c *Controller) AcquirePreparedTicket(client string) (*Ticket, error) {
	c.mutex.Lock()
	defer c.mutex.Unlock()
	if err := c.checkPending(client, 0); err != nil {
		return nil, err
	}
	if maxCount := c.limits.MaxStarted; c.total.countStarted() >= maxCount && c.sumCapped(c.getUsage(client), (*clientUsage).countStarted) >= maxCount {
		return nil, &OverloadError{RetryAfter: minRetryDelay, Cause: fmt.Sprintf("%d bundles may await storage, and client %q has its share", maxCount, client)}
	}
	return c.newTicket(client, 0, ticketUnstored), nil
}

func (c *Controller) newTicket(client string, largeBytes int64, state ticketState) *Ticket {
	now := c.config.GetElapsed()
	ticket := &Ticket{Client: client, controller: c, usage: c.getUsage(client), state: ticketReleased, arrivedAt: now, startedAt: now}
	ticket.largeBytes, ticket.chargedBytes = largeBytes, min(largeBytes, c.getMaxClientBytes())
	ticket.setState(state)
	return ticket
}

func (t *Ticket) setState(state ticketState) {
	t.addToUsage(-1)
	t.state = state
	t.addToUsage(1)
}

func (t *Ticket) addToUsage(change int) {
	if t.state == ticketReleased {
		return
	}
	for _, usage := range [...]*clientUsage{t.usage, &t.controller.total} {
		usage.ticketBytes += int64(change) * t.largeBytes
		if usage.ticketCounts[t.state] += change; t.state != ticketWaiting {
			usage.startedBytes += int64(change) * t.chargedBytes
		}
	}
}

// GetWaitTime returns the time that a started ticket has spent in the queue.
func (t *Ticket) GetWaitTime() time.Duration { return t.startedAt - t.arrivedAt }

// GetStartTime returns the result of GetElapsed at the ticket's start.
func (t *Ticket) GetStartTime() time.Duration { return t.startedAt }

// FinishPreparation frees the ticket's core, if it has one.
func (t *Ticket) FinishPreparation() {
	t.controller.mutex.Lock()
	defer t.controller.startTicketsAndUnlock()
	if t.state == ticketPreparing {
		t.preparedAt = t.controller.config.GetElapsed()
		t.setState(ticketUnstored)
	}
}

// ChangeClient charges a started ticket to the signer of a relayed proposal, or releases it and returns an OverloadError.
func (t *Ticket) ChangeClient(client string) error {
	c := t.controller
	c.mutex.Lock()
	defer c.startTicketsAndUnlock()
	t.usage.recentCount++ // The ledger attributes no decision to the relay, which would otherwise always go first.
	c.total.recentCount++
	t.setState(ticketReleased)
	err := c.checkPending(client, t.largeBytes)
	if err == nil {
		t.Client, t.usage = client, c.getUsage(client)
		t.setState(ticketUnstored)
	}
	return err
}

// Release may be called repeatedly, concurrently and on nil.
func (t *Ticket) Release() {
	if t == nil {
		return
	}
	c := t.controller
	c.mutex.Lock()
	defer c.startTicketsAndUnlock()
	if t.state == ticketWaiting {
		c.removeWaiting(t)
	} else if t.state == ticketUnstored && t.largeBytes > 0 {
		c.transfers.recordEnd(c.limits.Transfers, t.chargedBytes, c.total.startedBytes, t.preparedAt, c.config.GetElapsed())
	}
	t.setState(ticketReleased)
}

func (c *Controller) removeWaiting(ticket *Ticket) {
	index := slices.Index(c.waiting, ticket)
	c.waiting = slices.Delete(c.waiting, index, index+1)
}

// SampleQueue applies ticketTimeout and checkTimeout, and sets the fields of sample that describe the queue.
func (c *Controller) SampleQueue(sample *Sample) {
	c.mutex.Lock()
	defer c.mutex.Unlock()
	now := c.config.GetElapsed()
	c.waiting = slices.DeleteFunc(c.waiting, func(ticket *Ticket) bool {
		if ticket.largeBytes > 0 {
			return false
		}
		sample.LongestWait = max(sample.LongestWait, now-ticket.arrivedAt)
		err := c.checkTimeout(ticket.deadline - now)
		if now-ticket.arrivedAt >= ticketTimeout {
			err = &OverloadError{RetryAfter: maxRetryDelay, Cause: fmt.Sprintf("the submission of client %q has waited for %v", ticket.Client, ticketTimeout)}
		}
		if err != nil {
			ticket.setState(ticketReleased)
			ticket.onStart(err)
		}
		return err != nil
	})
	sample.StartedCount, sample.HasRefused, c.hasRefused = c.total.countStarted(), c.hasRefused, false
	sample.HasLowRateClient, sample.HasLargeTicket = c.hasLowRateClient(), c.total.ticketBytes > 0
}

func (c *Controller) startTicketsAndUnlock() {
	defer c.mutex.Unlock()
	for len(c.waiting) > 0 && c.total.ticketCounts[ticketPreparing] < c.config.CoreCount {
		ticket := c.selectTicket()
		if ticket == nil {
			return
		}
		c.removeWaiting(ticket)
		ticket.setState(ticketPreparing)
		ticket.startedAt = c.config.GetElapsed()
		ticket.onStart(nil)
	}
}

// selectTicket returns, of the tickets that may start, the oldest of the client that was served least, or nil. No client gets the last core.
func (c *Controller) selectTicket() *Ticket {
	var small, large *Ticket
	maxRequested := c.computeMaxRequested()
	for _, ticket := range c.waiting {
		switch {
		case ticket.usage.countRequested() > maxRequested || ticket.usage.ticketCounts[ticketPreparing] >= c.config.CoreCount-1:
		case ticket.largeBytes == 0:
			small = selectLessActive(small, ticket)
		case ticket.usage.startedBytes+ticket.chargedBytes <= c.getMaxClientBytes() && c.hasPendingMemory(ticket.usage):
			large = selectLessActive(large, ticket)
		}
	}
	if large != nil && c.total.startedBytes+large.chargedBytes <= c.getMaxStartedBytes() && // No smaller one passes it, which could starve it.
		c.transfers.allowsStart(c.limits.Transfers, large.chargedBytes, c.total.startedBytes, c.config.GetElapsed()) {
		return selectLessActive(large, small)
	}
	return small
}

// computeMaxRequested returns the highest countRequested at which a client may start a ticket. A full window still admits
// the clients that are far less active than those that wait, so that they do not wait at all. Each further MinStarted tickets halve that bound.
func (c *Controller) computeMaxRequested() int {
	startedCount := c.total.countStarted()
	excessCount := startedCount - min(c.limits.MaxStarted, int(c.cpuLimit))
	if excessCount < 0 && (startedCount < c.limits.MinStarted || c.config.GetElapsed() < c.probeOverdueAt) {
		return math.MaxInt
	}
	sum := 0
	for _, ticket := range c.waiting {
		sum += ticket.usage.countRequested()
	}
	return sum / len(c.waiting) / lowRateFactor >> (max(excessCount, 0) / c.limits.MinStarted)
}

// selectLessActive prefers first if the usages are equal. Either ticket may be nil.
func selectLessActive(first, second *Ticket) *Ticket {
	if first == nil || second != nil && second.usage.countServed() < first.usage.countServed() {
		return second
	}
	return first
}

func (c *Controller) getMaxStartedBytes() int64 {
	return min(c.config.MemoryBytes/unstoredMemoryDivisor, maxUnstoredLargeBytes)
}

// getMaxClientBytes returns one client's share of getMaxStartedBytes. A larger bundle counts as that share, so two of them never start together.
func (c *Controller) getMaxClientBytes() int64 { return c.getMaxStartedBytes() * 3 / 4 }

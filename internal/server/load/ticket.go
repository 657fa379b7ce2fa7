package load

import (
	"slices"
	"time"
)

// Ticket holds one submission's resources, from before its body is read until its evidence is stored.
//
//	State    Entered by                     Counts toward
//	closed   NewTicket, Release, an error   Nothing
//	open     AcquireTicket, Renew           MaxUnstored and the memory budget
//	reading  AwaitBody                      Only the memory budget, so that stalled uploads fill no window
//	waiting  Start                          As if open. It holds its body, and takes no CPU time
//	started  Start, or its turn             Also MaxStarted
type Ticket struct {
	// OnRelease, if not nil, runs in the next call of Release. It must not block or call the Controller.
	OnRelease                     func()
	controller                    *Controller
	client                        string
	largeBytes                    int
	isOpen, isStarted, awaitsBody bool
	// onStart and queuedAt are set while the ticket waits.
	onStart  func()
	queuedAt time.Duration
}

// setOpen requires the controller's mutex.
func (t *Ticket) setOpen(isOpen bool) {
	if isOpen == t.isOpen {
		return
	}
	c, change := t.controller, -1
	if t.isOpen = isOpen; isOpen {
		change = 1
	}
	if t.isStarted {
		c.started.used, t.isStarted = c.started.used-1, false
	}
	if t.onStart != nil {
		c.queue, t.onStart = slices.DeleteFunc(c.queue, func(other *Ticket) bool { return other == t }), nil
	}
	if !t.awaitsBody {
		c.unstored.used += change
	}
	t.awaitsBody = false
	c.unstoredBytes.used += change * t.largeBytes
	c.usage.addCount(t.client, change*(1+t.largeBytes/usageUnitBytes))
}

// AwaitBody follows AcquireTicket if the body is unread. Renew must follow its arrival.
func (t *Ticket) AwaitBody() {
	t.controller.mutex.Lock()
	defer t.controller.mutex.Unlock()
	t.controller.unstored.used--
	t.awaitsBody = true
}

// reopen admits the submission as if it were new. It requires the controller's mutex.
func (t *Ticket) reopen(client string, largeBytes int) error {
	t.setOpen(false)
	t.client, t.largeBytes = client, largeBytes
	err := t.controller.checkRequest(client, largeBytes)
	t.setOpen(err == nil)
	return err
}

// Renew repeats the admission if the ticket is not open, or has another client or a smaller bundle.
func (t *Ticket) Renew(client string, bundleBytes int) error {
	t.controller.mutex.Lock()
	defer t.controller.startTicketsAndUnlock()
	if t.isOpen && !t.awaitsBody && client == t.client && getLargeBytes(bundleBytes) <= t.largeBytes {
		return nil
	}
	wasStarted := t.isStarted
	err := t.reopen(client, max(getLargeBytes(bundleBytes), t.largeBytes))
	if err == nil && wasStarted {
		t.markStarted()
	}
	return err
}

func (t *Ticket) markStarted() {
	t.controller.started.used++
	t.isStarted = true
}

// Start calls onStart once the window has room for the open ticket, unless Release comes first.
// onStart must not block, and may run in any call of the Controller or of a Ticket.
func (t *Ticket) Start(onStart func()) {
	c := t.controller
	c.mutex.Lock()
	defer c.startTicketsAndUnlock()
	t.onStart, t.queuedAt, c.queue = onStart, c.now, append(c.queue, t)
}

// startTicketsAndUnlock serves the client with the lowest usage first, so that a burst delays no other client.
func (c *Controller) startTicketsAndUnlock() {
	var calls []func()
	for len(c.queue) > 0 {
		next := slices.MinFunc(c.queue, func(a, b *Ticket) int { return c.usage.byClient[a.client] - c.usage.byClient[b.client] })
		if !c.hasCapacity(&c.started, next.client, 1, c.started.used) {
			break
		}
		calls = append(calls, next.onStart)
		c.queue, next.onStart = slices.DeleteFunc(c.queue, func(other *Ticket) bool { return other == next }), nil
		next.markStarted()
	}
	c.mutex.Unlock()
	for _, call := range calls {
		call()
	}
}

// MeasureQueueTime advances the Controller's time to now, and returns the median wait of the waiting tickets.
func (c *Controller) MeasureQueueTime(now time.Duration) time.Duration {
	c.mutex.Lock()
	defer c.mutex.Unlock()
	if c.now = now; len(c.queue) == 0 {
		return 0
	}
	return now - c.queue[len(c.queue)/2].queuedAt
}

// Release may be called repeatedly and concurrently.
func (t *Ticket) Release() {
	t.controller.mutex.Lock()
	defer t.controller.startTicketsAndUnlock()
	if t.setOpen(false); t.OnRelease != nil {
		t.OnRelease()
		t.OnRelease = nil
	}
}

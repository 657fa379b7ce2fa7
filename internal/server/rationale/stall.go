package rationale

import "time"

const (
	// stallTimeout is the ordering time after which votes no longer wait for a bundle. A bundle normally takes about five blocks.
	stallTimeout = 2 * time.Second
	// lastPollTime is the ordering time of a poll that ignores the backoff, so that offers that an outage has dropped cause no stall after it.
	lastPollTime = stallTimeout / 2
	// blockRequestDelay is the age from which a bundle requests blocks, without which the orderingClock of an idle log would be slow.
	blockRequestDelay = 2 * tickInterval
	// A term has failed if it ends with less ordering time than minTermTime. Failed terms of maxFailedTermTime in total leave no time
	// for stallTimeout within the 10 s from a heal to a commit. Votes then wait for no bundle in the first recoveryTime of a term.
	minTermTime, maxFailedTermTime, recoveryTime = stallTimeout / 4, 4 * time.Second, 3 * time.Second
)

// orderingClock advances by tickInterval with each tick that follows a newly finalized block. So it is never faster than real time,
// stops without an ordering quorum, and is as slow as the rounds. None of these states is a failure of the dispersal.
type orderingClock struct {
	elapsed time.Duration
	height  uint64
}

// termHistory has the zero value until the first term of this run.
type termHistory struct {
	// enteredAt and orderingTime are the real time and the ordering time at the start of the current term.
	enteredAt, orderingTime time.Duration
	termCount               int
	// failedTime is the duration of the failed terms since the last one that had stallTimeout of ordering time.
	failedTime time.Duration
}

// EnterTerm must be called at the start of each term. The first of a run does not count as failed, because it includes the start of the peers.
func (d *Disperser) EnterTerm() {
	now, terms := d.config.Scheduler.GetElapsed(), &d.terms
	if orderingTime := d.clock.elapsed - terms.orderingTime; orderingTime >= stallTimeout {
		terms.failedTime = 0
	} else if orderingTime < minTermTime && terms.termCount > 1 {
		terms.failedTime += now - terms.enteredAt
	}
	terms.enteredAt, terms.orderingTime = now, d.clock.elapsed
	terms.termCount++
}

// IsRecovering reports whether failed terms have used up the time for which votes could wait.
func (d *Disperser) IsRecovering() bool {
	return d.terms.failedTime >= maxFailedTermTime && d.config.Scheduler.GetElapsed() < d.terms.enteredAt+recoveryTime
}

// GetOrderingTime returns the time of the orderingClock.
func (d *Disperser) GetOrderingTime() time.Duration { return d.clock.elapsed }

// advanceClock is called once per tick.
func (d *Disperser) advanceClock() {
	if d.config.GetProgress == nil {
		return
	}
	current, now := d.current, d.config.Scheduler.GetElapsed()
	if current != nil && now >= current.sentAt+blockRequestDelay && !d.IsStalled() {
		d.config.RequestBlock()
	}
	height := d.config.GetProgress(nil).FinalizedHeight
	if height == d.clock.height {
		return
	}
	if d.clock = (orderingClock{elapsed: d.clock.elapsed + tickInterval, height: height}); current == nil {
		return
	}
	switch current.orderingTime += tickInterval; current.orderingTime {
	case lastPollTime:
		current.isAcknowledged, current.pollAt = true, now
	case stallTimeout:
		d.reportChange()
	}
}

// IsStalled reports whether the current bundle has exceeded stallTimeout, or cannot reach a quorum without holders that have refused it.
// The Disperser still offers it, and the stall ends when it is durable.
func (d *Disperser) IsStalled() bool {
	current := d.current
	if current == nil || d.config.GetProgress == nil {
		return false
	}
	return current.orderingTime >= stallTimeout || d.IsRefused() ||
		!current.refusers.IsEmpty() && d.config.GetProgress(nil).Responsive.Subtract(current.refusers).Count() < d.config.Log.Committee.GetQuorumSize()
}

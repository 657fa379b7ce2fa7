package replica

import "time"

const (
	// maxGrowthAge is the time after the latest entry for which a log counts as busy. Reads add no entry,
	// so their own ballots cannot keep an otherwise idle log ordering blocks.
	maxGrowthAge = time.Second
	// maxReadStall is the time without a finalized block after which reads poll. It exceeds a round between regions.
	maxReadStall = 300 * time.Millisecond
	// maxBallotWait applies to a replica that finalizes blocks without its own ballots, as one does that lags.
	maxBallotWait     = time.Second
	readCheckInterval = 50 * time.Millisecond
)

// Freshness says what a replica is known to have executed.
type Freshness int

const (
	// FreshnessUnknown means that the replica may have missed a revocation.
	FreshnessUnknown Freshness = iota
	// FreshnessConfiguration is the result of a poll that passes true; see PollConfiguration.
	FreshnessConfiguration
	// FreshnessBarrier is the result of a read barrier that passes nil; see RunReadBarrier.
	FreshnessBarrier
)

// readHost is the part of a Replica that a readQueue uses.
type readHost interface {
	getReadState() readState
	hasPassedBarrier(earlierSequence uint64) bool
	requestHeartbeat()
	PollConfiguration(done func(isCurrent bool))
	runAfter(delay time.Duration, callback func())
}

type readState struct {
	now, stallDuration time.Duration
	// logSize is that of the finalized ledger, and signedSequence that of the latest own ballot.
	logSize, signedSequence uint64
	// expectsBlock is set while the replica votes, and the leader has to propose a block anyway.
	expectsBlock bool
}

// readQueue confirms reads without a message of their own while the log is busy, and by a poll otherwise.
// On an idle log a ballot would cost three blocks, and take ten times as long as a poll.
// See journal/decisions/reads-without-polls.md.
//
// Invariant: a read gets FreshnessBarrier only after the execution of an own ballot that was signed after it arrived.
// The clocks only choose between that and the poll, and neither depends on a clock.
type readQueue struct {
	// waiting is in the order of arrival. Each read leaves it within maxBallotWait and readCheckInterval.
	waiting    []waitingRead
	isTimerSet bool
	// The log counts as busy until busyUntil, because it has grown to logSize.
	logSize   uint64
	busyUntil time.Duration
}

type waitingRead struct {
	earlierSequence uint64
	arrivedAt       time.Duration
	done            func(Freshness)
}

// ConfirmRead runs done on the loop, with what GetGovernance and GetView reflect of the time before the call.
func (r *Replica) ConfirmRead(done func(Freshness)) { r.readLease.reads.addRead(r, done) }

func (r *Replica) getReadState() readState {
	return readState{
		now: r.environment.GetElapsed(), stallDuration: r.finalized.GetStallDuration(),
		logSize: r.finalized.GetCheckpoint().GetLogSize(), signedSequence: r.outbox.GetSequence(),
		expectsBlock: r.IsParticipating() && r.HasUnfinalizedContent(),
	}
}

func (r *Replica) runAfter(delay time.Duration, callback func()) {
	r.config.Scheduler.RunAfter(delay, callback)
}

func (q *readQueue) addRead(host readHost, done func(Freshness)) {
	state := host.getReadState()
	if !state.expectsBlock || state.now >= q.busyUntil || state.stallDuration >= maxReadStall {
		pollForRead(host, done)
		return
	}
	q.waiting = append(q.waiting, waitingRead{state.signedSequence, state.now, done})
	host.requestHeartbeat()
	q.scheduleCheck(host)
}

func pollForRead(host readHost, done func(Freshness)) {
	host.PollConfiguration(func(isCurrent bool) {
		if isCurrent {
			done(FreshnessConfiguration)
		} else {
			done(FreshnessUnknown)
		}
	})
}

func (q *readQueue) scheduleCheck(host readHost) {
	if q.isTimerSet || len(q.waiting) == 0 {
		return
	}
	q.isTimerSet = true
	host.runAfter(readCheckInterval, func() {
		q.isTimerSet = false
		q.releaseReads(host)
		q.scheduleCheck(host)
	})
}

// releaseReads follows the execution of each block.
func (q *readQueue) releaseReads(host readHost) {
	state := host.getReadState()
	if state.logSize > q.logSize {
		q.logSize, q.busyUntil = state.logSize, state.now+maxGrowthAge
	}
	for len(q.waiting) > 0 {
		read := q.waiting[0]
		isConfirmed := host.hasPassedBarrier(read.earlierSequence)
		if !isConfirmed && state.stallDuration < maxReadStall && state.now-read.arrivedAt < maxBallotWait {
			return
		}
		if q.waiting[0], q.waiting = (waitingRead{}), q.waiting[1:]; isConfirmed {
			read.done(FreshnessBarrier)
		} else {
			pollForRead(host, read.done)
		}
	}
}

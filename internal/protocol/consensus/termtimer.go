package consensus

import "time"

// maxStallExtensions bounds how often local stalls extend one deadline, so that an overloaded replica still complains.
const maxStallExtensions = 3

// A leader has at least these multiples of the quorum delay for a proposal, and for a new checkpoint, which takes up to three rounds.
const delaysPerProposal, delaysPerCheckpoint = 4, 8

// termTimer decides when a replica complains about a leader that proposes nothing. Safety does not depend on it.
type termTimer struct {
	startedAt time.Duration
	// progressAt is the time of the last certificate of a new checkpoint, or startedAt.
	progressAt time.Duration
	// progressTimeout is the time from progressAt for the next such certificate.
	progressTimeout time.Duration
	// waitingSince is the time of the replica's last vote or of the leader's last news, whichever is later.
	waitingSince   time.Duration
	extensionCount int
	// slowestRecentRound is a decaying maximum of the time between certificates under load.
	slowestRecentRound time.Duration
	// suspectedUntil is the time until which the replica complains despite progress.
	suspectedUntil time.Duration
	// abandonedAt is the time at which the replica abandoned this term. changeDuration is the time from the abandonment
	// of the previous term to startedAt.
	abandonedAt, changeDuration time.Duration
	// wasBusy reports that the replica expected another block at progressAt.
	wasBusy bool
	// isResigned is set by ResignTerm.
	isResigned bool
	// isSkipped reports that the replica has complained because the leader was unreachable from the start.
	isSkipped bool
	// failedCount counts the terms that ended recently, and skippedCount the consecutive skipped ones, before this one.
	failedCount, skippedCount int
}

// SuspectLeader makes the replica complain for one leader timeout, although blocks may be certified.
// The host calls it when the leader omits or delays records. The leader itself ignores it.
func (c *Core) SuspectLeader(now time.Duration) {
	c.now = now
	if !c.isLeader() {
		c.termTimer.suspectedUntil = now + c.timers.leader
	}
}

// Resign makes the replica complain in each term that it leads from now on, which the others take as its resignation.
// It proposes until they have abandoned the term.
func (c *Core) Resign() { c.isResigned = true }

// ResignTerm is Resign for the current term only.
func (c *Core) ResignTerm() { c.termTimer.isResigned = true }

// startTermTimer follows the end of a term. A skipped term says nothing about the time that a leader needs.
func (c *Core) startTermTimer() {
	previous := c.termTimer
	next := termTimer{failedCount: min(c.getFailedCount()+1, maxFailedCount)}
	if previous.isSkipped {
		next.failedCount, next.skippedCount = previous.failedCount, previous.skippedCount+1
	} else {
		c.recordFailedTerm()
	}
	if previous.abandonedAt != 0 {
		next.changeDuration = c.now - previous.abandonedAt
	}
	c.termTimer = next
	c.restartTermTimer()
}

func (c *Core) restartTermTimer() {
	t := &c.termTimer
	t.startedAt, t.progressAt, t.waitingSince, t.progressTimeout = c.now, c.now, c.now, c.timers.getStartTimeout(c.term)
}

// getFailedCount forgets one failed term for each stable period of the current one.
func (c *Core) getFailedCount() int {
	return max(c.termTimer.failedCount-int((c.termTimer.progressAt-c.termTimer.startedAt)/c.timers.stable), 0)
}

func (c *Core) getBackoff() time.Duration { return c.timers.getBackoff(c.getFailedCount()) }

// recordProgress restarts the timer after a new certificate of the current term. The first rounds share one
// deadline: otherwise a faulty leader could use up a timeout in each of them, without a result for any client.
func (c *Core) recordProgress(certified view) {
	t := &c.termTimer
	if t.waitingSince, t.isSkipped = c.now, false; certified.round < firstCheckpointRound {
		return
	}
	c.forkError = nil
	c.recordCertifiedRound()
	round := c.now - t.progressAt
	t.slowestRecentRound -= time.Duration(float64(t.slowestRecentRound) * min(float64(round)/float64(c.timers.stable), 1))
	if t.wasBusy {
		t.slowestRecentRound = max(t.slowestRecentRound, round)
	}
	t.progressAt, t.progressTimeout, t.extensionCount, t.wasBusy = c.now, c.timers.getProgressTimeout(), 0, true
}

// compensateLocalStall extends the deadlines by the time for which the replica itself did not run.
func (c *Core) compensateLocalStall(lateness time.Duration) {
	t := &c.termTimer
	if lateness > c.timers.grace/2 && t.extensionCount < maxStallExtensions {
		t.extensionCount++
		t.progressTimeout = min(t.progressTimeout+lateness, max(t.progressTimeout, c.now-t.progressAt+c.timers.leader))
		t.waitingSince = min(t.waitingSince+lateness, c.now)
	}
}

func (c *Core) advanceTermTimer() {
	c.termTimer.wasBusy = c.termTimer.wasBusy && c.demand.ExpectsBlock
	if c.recovery.isComplete && !c.isTermAbandoned() && c.shouldComplain() {
		c.broadcastComplaint()
	}
}

func (c *Core) shouldComplain() bool {
	t := &c.termTimer
	if c.isExcludedFromTerm() || c.checkLeaderTimeout(t.progressAt, t.progressTimeout, delaysPerCheckpoint) {
		return true
	}
	if c.isLeader() {
		// A validator that has just joined would lead without a block until it has downloaded its snapshot.
		return c.isResigned || t.isResigned || c.isBeforeOrigin()
	}
	leader, latest := &c.peers.states[c.getLeader(c.term)], maxView(c.voter.proposedView, c.highest.getView())
	if latest.term != c.term {
		t.isSkipped = c.isLeaderUnreachable(leader)
		return t.isSkipped || c.now < t.suspectedUntil || c.checkLeaderTimeout(t.waitingSince, c.timers.firstProposal+c.getBackoff(), delaysPerProposal)
	}
	// The wait for the replica's own disk is not the leader's fault.
	isWaiting := (c.demand.ExpectsBlock || latest.round <= firstCheckpointRound) && c.voter.token == 0 && !c.executor.isBusy()
	return c.now < t.suspectedUntil ||
		leader.isDisconnected && c.checkDeadline(max(leader.disconnectedAt, t.progressAt)+c.timers.grace/4) ||
		isWaiting && c.checkLeaderTimeout(t.waitingSince, c.timers.getRoundTimeout(t.slowestRecentRound)+c.getBackoff(), delaysPerProposal)
}

// checkLeaderTimeout reports whether both timeout and delayCount quorum delays have passed since startedAt.
// It starts to measure that delay shortly before the timeout, so that a prompt quorum postpones no complaint.
func (c *Core) checkLeaderTimeout(startedAt, timeout, delayCount time.Duration) bool {
	if !c.checkDeadline(startedAt + timeout - timeout/(delayCount-1)) {
		return false
	}
	c.requestLatencyProbe(c.timers.retransmit)
	c.checkDeadline(c.getSilenceDeadline())
	return c.checkDeadline(startedAt + max(timeout, delayCount*c.getQuorumDelay()))
}

// isLeaderUnreachable reports whether a leader that has not proposed took no part in the change of the term, for as
// long again as that took. At most t leaders in a row are skipped, so an honest one gets its full time.
func (c *Core) isLeaderUnreachable(leader *peerState) bool {
	t := &c.termTimer
	if leader.enteredTerm >= c.term || t.changeDuration == 0 || t.skippedCount >= c.committee.GetFaultTolerance() {
		return false
	}
	return leader.isDisconnected || c.checkDeadline(t.waitingSince+min(max(t.changeDuration, c.timers.grace/4), c.timers.grace))
}

// isExcludedFromTerm reports whether start-up recovery skipped a view that the term needs: the leader's next view, or
// the first view of the term if a whole quorum has started together. Any other follower waits for its timers,
// because the term may succeed without it, and its complaint would count toward t+1 with those of liars.
func (c *Core) isExcludedFromTerm() bool {
	nextView := c.getNextView()
	return !nextView.isAfter(c.recovery.skippedView) && (c.isLeader() || nextView.round == 1 && c.recovery.isJointStart)
}

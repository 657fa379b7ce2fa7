package consensus

import "time"

// maxStallExtensions bounds how often local stalls extend one deadline, so that an overloaded replica still complains.
const maxStallExtensions = 3

// leaderMonitor decides when a replica complains about the leader. Safety does not depend on it.
type leaderMonitor struct {
	// progressAt is the time of the last progress, or the start of the term.
	progressAt     time.Duration
	deadline       time.Duration
	extensionCount int
	// slowestRecentRound is a decaying maximum of the time between certificates.
	slowestRecentRound time.Duration
	// suspectedUntil is the time until which the replica complains despite progress.
	suspectedUntil time.Duration
	// hasProposed reports that the leader is known to have proposed in this term.
	hasProposed bool
	// isEstablished reports that the term has certified a new checkpoint.
	isEstablished bool
}

// SuspectLeader makes the replica complain for one leader timeout, although blocks may be certified.
// The host calls it when the leader omits or delays records. The leader itself ignores it.
func (c *Core) SuspectLeader(now time.Duration) {
	c.now = now
	if !c.isLeader() {
		c.monitor.suspectedUntil = now + c.timers.leader
	}
}

// Resign makes the replica complain in each term that it leads from now on, which the others take as its resignation.
// It proposes until they have abandoned the term.
func (c *Core) Resign() { c.isResigned = true }

func (c *Core) resetMonitor() {
	c.monitor = leaderMonitor{progressAt: c.now, deadline: c.now + c.timers.getFirstProposalTimeout(c.term)}
}

// recordFirstProposal grants the whole start timeout once the leader has shown that it runs.
func (c *Core) recordFirstProposal() {
	m := &c.monitor
	if m.hasProposed || m.isEstablished {
		return
	}
	if m.hasProposed = c.isLeader() || maxView(c.voter.proposedView, c.highest.getView()).term == c.term; m.hasProposed {
		m.deadline += c.timers.getStartTimeout(c.term) - c.timers.getFirstProposalTimeout(c.term)
	}
}

// recordProgress restarts the timer after a new certificate of the current term. The first rounds share one
// deadline: otherwise a faulty leader could use up a timeout in each of them, without a result for any client.
func (c *Core) recordProgress(certified view) {
	if certified.round < firstCheckpointRound {
		return
	}
	m := &c.monitor
	if m.isEstablished {
		m.slowestRecentRound = max(min(c.now-m.progressAt, c.timers.leader), m.slowestRecentRound*7/8)
	}
	m.isEstablished, m.progressAt, m.extensionCount = true, c.now, 0
	m.deadline = c.now + c.timers.getRoundTimeout(m.slowestRecentRound)
}

// compensateLocalStall extends the deadline by the time for which the replica itself did not run.
func (c *Core) compensateLocalStall(lateness time.Duration) {
	m := &c.monitor
	if lateness > c.timers.grace && m.extensionCount < maxStallExtensions {
		m.extensionCount++
		m.deadline = min(m.deadline+lateness, max(m.deadline, c.now+c.timers.leader))
	}
}

func (c *Core) advanceMonitor() {
	c.recordFirstProposal()
	if c.recovery.isComplete && !c.isTermAbandoned() && c.shouldComplain() {
		c.broadcastComplaint()
	}
}

func (c *Core) shouldComplain() bool {
	leader := &c.peers.states[c.getLeader(c.term)]
	if leader.isDisconnected && c.checkDeadline(max(leader.disconnectedAt, c.monitor.progressAt)+c.timers.grace) {
		return true
	}
	// A validator that has just joined would lead without a block until it has downloaded its snapshot.
	resigns := c.isLeader() && (c.isResigned || c.isBeforeOrigin())
	return c.now < c.monitor.suspectedUntil || resigns || c.isExcludedFromTerm() || c.checkDeadline(c.monitor.deadline)
}

// isExcludedFromTerm reports whether start-up recovery skipped a view without which the replica cannot contribute:
// the leader's next view, or for a follower the first view of the term. There is then no reason to wait for the timer.
func (c *Core) isExcludedFromTerm() bool {
	nextView := c.getNextView()
	return !nextView.isAfter(c.recovery.skippedView) && (c.isLeader() || nextView.round == 1)
}

package replica

import "time"

const (
	// replacementRefillInterval is the time in which the budget regains one replacement of a slow leader.
	replacementRefillInterval = time.Minute
	// allowedSyncsPerBallot extends the age limit of a ballot by the validator's own slowness, which shows
	// a shortage of CPU or a slow disk that the others probably share. See journal/slow-leaders.md.
	allowedSyncsPerBallot = 8
)

// slowLeaderMonitor decides when to complain about a leader that orders this validator's ballots within the
// ordering timeout, but persistently late. Safety does not depend on it.
//
// A slow network looks the same, and no other leader helps there. A budget therefore
// allows enough replacements in a row to reach an honest leader, and then one per replacementRefillInterval.
type slowLeaderMonitor struct {
	// maxBallotAge is the age from which an unfinalized ballot is late, if syncTime is 0.
	maxBallotAge time.Duration
	// maxLateness is the lateness at which the leader counts as slow.
	maxLateness time.Duration
	// maxReplacements is the size of the budget.
	maxReplacements int

	// syncTime is a moving average of the time that a write of the safety state takes, with its waits for the CPU.
	syncTime time.Duration
	// lateness is the time of this term with a late ballot, less a quarter of the time without one.
	lateness time.Duration
	// refilledAt is the time at which the budget is full again.
	refilledAt time.Duration
}

func newSlowLeaderMonitor(leaderTimeout time.Duration, byzantineCount int) *slowLeaderMonitor {
	return &slowLeaderMonitor{maxBallotAge: leaderTimeout * 3 / 7, maxLateness: 2 * leaderTimeout, maxReplacements: byzantineCount + 1}
}

func (m *slowLeaderMonitor) recordSync(duration time.Duration) {
	m.syncTime += (duration - m.syncTime) / 8
}

// recordSample takes the age of the oldest unfinalized ballot with content, once per maintenanceInterval.
// The upper bound lets lateness outlast a leader change in progress, but not a long time of prompt ordering.
func (m *slowLeaderMonitor) recordSample(ballotAge time.Duration) {
	if ballotAge > m.maxBallotAge+allowedSyncsPerBallot*m.syncTime {
		m.lateness = min(m.lateness+maintenanceInterval, m.maxLateness+maintenanceInterval)
	} else {
		m.lateness = max(m.lateness-maintenanceInterval/4, 0)
	}
}

func (m *slowLeaderMonitor) shouldComplain(now time.Duration) bool {
	return m.lateness >= m.maxLateness && m.refilledAt-now <= time.Duration(m.maxReplacements-1)*replacementRefillInterval
}

// enterTerm charges the budget if the previous term ended with this validator's complaint.
func (m *slowLeaderMonitor) enterTerm(now time.Duration) {
	if m.shouldComplain(now) {
		m.refilledAt = max(m.refilledAt, now) + replacementRefillInterval
	}
	m.lateness = 0
}

// checkLeaderSpeed runs once per maintenanceInterval.
func (r *Replica) checkLeaderSpeed() {
	now := r.getElapsed()
	if r.slowLeader.recordSample(r.outbox.getOldestContentAge()); r.slowLeader.shouldComplain(now) {
		r.core.SuspectLeader(now)
	}
}

package replica

import (
	"slices"
	"time"
)

// journal/slow-leaders.md has the measurements behind these values.
const (
	// allowedSyncsPerBallot extends the age limit of a ballot by the validator's own slowness, which shows
	// a shortage of CPU or a slow disk that the others probably share.
	allowedSyncsPerBallot = 8
	// minSamplesPerTerm is the number of samples from which a term's mean ballot age is recorded.
	minSamplesPerTerm = 7
	// referenceLifetime is the part of a term in which earlier terms can excuse late ballots.
	referenceLifetime = 10 * time.Minute
)

// slowLeaderMonitor decides when to complain about a leader that orders this validator's ballots within the
// ordering timeout, but persistently late. Safety does not depend on it.
//
// A slow network looks the same, and no other leader helps there. So a ballot is late only at twice the
// mean age under the best of the last f+1 leaders, of which one was honest.
type slowLeaderMonitor struct {
	leaderTimeout, responsiveWindow time.Duration
	// syncTime is a moving average of the time that a write of the safety state takes, with its waits for the CPU.
	syncTime time.Duration
	// referenceAges holds the mean ballot ages of the last f+1 measured terms, oldest first. They start at 0.
	referenceAges []time.Duration
	term          termSamples
}

type termSamples struct {
	duration time.Duration
	// ageSum and ageCount cover the samples with a ballot in flight.
	ageSum   time.Duration
	ageCount int
	// lateness is the time with a late ballot, less a quarter of the time without one.
	lateness time.Duration
}

func newSlowLeaderMonitor(leaderTimeout, responsiveWindow time.Duration, byzantineCount int) *slowLeaderMonitor {
	return &slowLeaderMonitor{leaderTimeout: leaderTimeout, responsiveWindow: responsiveWindow, referenceAges: make([]time.Duration, byzantineCount+1)}
}

func (m *slowLeaderMonitor) recordSync(duration time.Duration) {
	m.syncTime += (duration - m.syncTime) / 8
}

// getAgeLimit returns the age above which an unfinalized ballot is late.
func (m *slowLeaderMonitor) getAgeLimit() time.Duration {
	limit := m.leaderTimeout*3/7 + allowedSyncsPerBallot*m.syncTime
	if m.term.duration < referenceLifetime {
		return max(limit, 2*slices.Min(m.referenceAges))
	}
	return limit
}

// recordSample takes the age of the oldest unfinalized ballot with content, or 0, once per maintenanceInterval.
// A new term would renew the wait for a silent validator, so a complaint then lets that wait end first.
func (m *slowLeaderMonitor) recordSample(ballotAge time.Duration, awaitsSilentValidator bool) (shouldComplain bool) {
	term := &m.term
	if term.duration += maintenanceInterval; ballotAge > 0 {
		term.ageSum, term.ageCount = term.ageSum+ballotAge, term.ageCount+1
	}
	if ballotAge <= m.getAgeLimit() {
		term.lateness = max(term.lateness-maintenanceInterval/4, 0)
		return false
	}
	slowLateness := 2 * m.leaderTimeout
	maxLateness := slowLateness + 2*m.responsiveWindow
	term.lateness = min(term.lateness+maintenanceInterval, maxLateness)
	return term.lateness == maxLateness || term.lateness >= slowLateness && !awaitsSilentValidator
}

func (m *slowLeaderMonitor) enterTerm() {
	if m.term.ageCount >= minSamplesPerTerm {
		m.referenceAges = append(m.referenceAges[1:], m.term.ageSum/time.Duration(m.term.ageCount))
	}
	m.term = termSamples{}
}

// checkLeaderSpeed runs once per maintenanceInterval.
func (r *Replica) checkLeaderSpeed() {
	if r.slowLeader.recordSample(r.outbox.getOldestContentAge(), r.ledger.AwaitsSilentValidator()) {
		r.core.SuspectLeader(r.getElapsed())
	}
}

package mempool

import (
	"slices"
	"time"

	"github.com/pilgrim-cloud/declog/internal/server/environment"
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
	// recoveryTime is the promised time from a heal to a commit, which has no room for an avoidable leader change.
	recoveryTime = 10 * time.Second
)

// slowLeaderMonitor decides when to complain about a leader that orders this validator's ballots within the
// ordering timeout, but persistently late. Safety does not depend on it.
//
// A slow network looks the same, and no other leader helps there. So a ballot is late only at twice the
// mean age under the best of the last f+1 leaders, of which one was honest.
type slowLeaderMonitor struct {
	leaderTimeout time.Duration
	// syncTime is a moving average of the time that a write of the safety state takes, with its waits for the CPU.
	syncTime time.Duration
	// referenceAges holds the mean ballot ages of the last f+1 measured terms, oldest first. They start at 0.
	referenceAges []time.Duration
	term          termSamples
	// resumeAt ends the pause that follows an outage.
	resumeAt time.Duration
}

type meanAge struct {
	sum   time.Duration
	count int
}

func (m *meanAge) addSample(age time.Duration) { m.sum, m.count = m.sum+age, m.count+1 }

type termSamples struct {
	duration time.Duration
	// inFlight covers the samples with a ballot in flight, and late the late ones since lateness was 0.
	inFlight, late meanAge
	// lateness is the time with a late ballot, less a quarter of the time without one.
	lateness time.Duration
}

func newSlowLeaderMonitor(leaderTimeout time.Duration, byzantineCount int) *slowLeaderMonitor {
	return &slowLeaderMonitor{leaderTimeout: leaderTimeout, referenceAges: make([]time.Duration, byzantineCount+1)}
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

// recordSample takes the age of the oldest unfinalized ballot with content, or 0, once per environment.MaintenanceInterval.
func (m *slowLeaderMonitor) recordSample(ballotAge time.Duration) (shouldComplain bool) {
	term := &m.term
	if term.duration += environment.MaintenanceInterval; ballotAge > 0 {
		term.inFlight.addSample(ballotAge)
	}
	if ballotAge <= m.getAgeLimit() {
		if term.lateness = max(term.lateness-environment.MaintenanceInterval/4, 0); term.lateness == 0 {
			term.late = meanAge{}
		}
		return false
	}
	term.late.addSample(ballotAge)
	maxLateness := 2 * m.leaderTimeout
	term.lateness = min(term.lateness+environment.MaintenanceInterval, maxLateness)
	return term.lateness == maxLateness
}

// enterTerm records a term that ended late by its late samples, so that recurring bursts of latency become the reference too.
func (m *slowLeaderMonitor) enterTerm() {
	if ages := m.term.inFlight; ages.count >= minSamplesPerTerm {
		if m.term.lateness >= m.leaderTimeout {
			ages = m.term.late
		}
		m.referenceAges = append(m.referenceAges[1:], ages.sum/time.Duration(ages.count))
	}
	m.term = termSamples{}
}

// CheckLeaderSpeed runs once per environment.MaintenanceInterval. No leader survives a stall of the ordering timeout, so none can pause it.
func (m *Mempool) CheckLeaderSpeed() {
	monitor, now := m.slowLeader, m.config.GetElapsed()
	if m.config.Finalized.GetStallDuration() > m.config.GetOrderingTimeout() {
		monitor.resumeAt, monitor.term = now+recoveryTime, termSamples{}
	}
	if now >= monitor.resumeAt && monitor.recordSample(m.GetOutbox().getOldestContentAge()) {
		m.config.Consensus.SuspectLeader()
	}
}

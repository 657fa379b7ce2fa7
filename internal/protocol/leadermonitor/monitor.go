// Package leadermonitor judges a leader by how soon it orders ballots. It does no I/O and reads no clock, and safety
// does not depend on it. docs/internals/protocol.md specifies the rules.
package leadermonitor

import (
	"iter"
	"math"
	"time"

	"github.com/pilgrim-cloud/declog/validatorset"
)

const (
	// A ballot is executed with the second block after it was sent, or the third if it just missed a proposal.
	maxOwnBlockCount = 4
	// An offered ballot must first be fetched, possibly from several peers in turn.
	maxOfferedBlockCount = 8
	// The replica's own slowness shows a shortage of CPU time or a slow disk that the others probably share.
	allowedSyncsPerBallot, allowedExecutionsPerBallot = 8, 4
	// A ballot is finalized within three rounds, and each may wait for stragglers.
	allowedQuorumDelays = 6
)

// Timestamp is a point in time and in the chain.
type Timestamp struct {
	time                       time.Duration
	blockCount, fullBlockCount int
}

// OwnBallot is an unfinalized ballot of this validator.
type OwnBallot struct {
	SentAt Timestamp
	// QueueTime is the time for which the content has waited behind the validator's own overdue ballot.
	QueueTime              time.Duration
	HasContent, IsExecuted bool
}

// Actions holds what the host must do after a Tick.
type Actions struct {
	// ShouldComplain asks for a complaint about the leader.
	ShouldComplain bool
	// ShouldPublish asks the host to abandon its ballots in flight, and to broadcast one overdue ballot instead.
	ShouldPublish bool
	// ShouldPing asks the host to measure the round trip to the next peer, for RecordRoundTrip, and the quorum delay.
	ShouldPing bool
	// Offers holds the authors whose overdue ballots the host must verify and offer to the leader.
	Offers validatorset.Set
}

// Monitor is the state of one validator. It is not safe for concurrent use.
type Monitor struct {
	leaderTimeout, idleInterval time.Duration
	// now is the time of the last Tick, with the current block counts.
	now Timestamp
	// syncTime and executionTime are moving averages per block, with their waits for the CPU.
	syncTime, executionTime time.Duration
	// publishAt is the earliest time for the next broadcast of an own ballot.
	publishAt  time.Duration
	watched    validatorset.Set
	timers     []overdueTimer
	delays     delayTracker
	roundTrips roundTrips
}

// overdueTimer times the overdue ballot of one author.
type overdueTimer struct {
	offerAt   time.Duration
	isOffered bool
	// isDeferrable means that full blocks may pass over the ballot.
	isDeferrable bool
	// startedAt is the time of the first offer to this leader; an earlier delay is not attributed to it.
	startedAt Timestamp
}

// New returns the monitor for a committee with byzantineCount faulty validators.
func New(validatorCount, byzantineCount int, leaderTimeout, idleInterval time.Duration) *Monitor {
	return &Monitor{
		leaderTimeout: leaderTimeout, idleInterval: idleInterval, timers: make([]overdueTimer, validatorCount),
		delays:     delayTracker{maxLateness: leaderTimeout * 5 / 7, references: make([]reference, byzantineCount+1)},
		roundTrips: roundTrips{maxCount: 2*byzantineCount + 1},
	}
}

// GetTickInterval returns the longest time between two calls of Tick while a ballot with content is in flight or overdue.
func (m *Monitor) GetTickInterval() time.Duration { return m.leaderTimeout / 28 }

// GetTimestamp returns the value of OwnBallot.SentAt for a ballot that is sent at now.
func (m *Monitor) GetTimestamp(now time.Duration) Timestamp {
	return Timestamp{time: now, blockCount: m.now.blockCount, fullBlockCount: m.now.fullBlockCount}
}

// RecordSync takes the duration of a write of the safety state.
func (m *Monitor) RecordSync(duration time.Duration) { updateAverage(&m.syncTime, duration) }

// RecordRoundTrip takes the answer to a ping.
func (m *Monitor) RecordRoundTrip(peer int, duration time.Duration) {
	m.roundTrips.addSample(peer, duration)
}

// GetLocalCost returns the replica's own time for the sync and the execution of a block.
func (m *Monitor) GetLocalCost() time.Duration { return m.syncTime + m.executionTime }

// getRoundCost returns what the network and the replica itself add to a round at present.
func (m *Monitor) getRoundCost() time.Duration {
	return m.roundTrips.median + m.GetLocalCost()
}

// RecordBlock takes the duration of a block's execution. isFull means that an honest leader may have deferred ballots.
func (m *Monitor) RecordBlock(duration time.Duration, isFull bool) {
	updateAverage(&m.executionTime, duration)
	if isFull {
		m.now.fullBlockCount++
	} else {
		m.now.blockCount++
	}
}

// updateAverage rises faster than it falls, so that the onset of overload does not count against the leader.
func updateAverage(average *time.Duration, sample time.Duration) {
	if sample > *average {
		*average += (sample - *average) / 2
	} else {
		*average += (sample - *average) / 8
	}
}

// StartTimer times the overdue ballot of author. The first offer waits, because the leader usually has the ballot already,
// unless the author's previous one needed an offer too.
func (m *Monitor) StartTimer(now time.Duration, author int, isDeferrable bool) {
	m.watched.Add(author)
	timer := overdueTimer{offerAt: now, isDeferrable: isDeferrable}
	if !m.timers[author].isOffered {
		timer.offerAt += m.leaderTimeout / 7
	}
	m.timers[author] = timer
}

// StopTimer is called when the overdue ballot of author is executed, superseded or found invalid.
func (m *Monitor) StopTimer(author int) { m.watched.Remove(author) }

// GetWatched returns the authors whose timers run.
func (m *Monitor) GetWatched() validatorset.Set { return m.watched }

// AllowPublication is called when the own overdue ballot is settled, so that the next one need not wait.
func (m *Monitor) AllowPublication() { m.publishAt = 0 }

// EnterTerm restarts all timers for a new leader.
func (m *Monitor) EnterTerm(now time.Duration) {
	m.RestartTimers(now)
	m.delays.enterTerm(m.getRoundCost())
}

// RestartTimers replaces Tick while the replica is behind or cut off, and so cannot judge the leader.
func (m *Monitor) RestartTimers(now time.Duration) {
	for author := range m.timers {
		if m.timers[author].isOffered = false; m.watched.Contains(author) {
			m.StartTimer(now, author, m.timers[author].isDeferrable)
		}
	}
}

// Tick checks the own ballots, oldest first, and the overdue ones. allowance is added to the age limit, and quorumDelay is consensus.Status.QuorumDelay.
// isIdle means that no block with content is in progress, which could keep the leader busy.
func (m *Monitor) Tick(now time.Duration, ownBallots iter.Seq[OwnBallot], allowance, quorumDelay time.Duration, isIdle bool) (actions Actions) {
	elapsed := now - m.now.time
	m.now.time = now
	baseLimit := m.leaderTimeout*3/7 + allowance + allowedSyncsPerBallot*m.syncTime + allowedExecutionsPerBallot*m.executionTime
	ageLimit := max(baseLimit, allowedQuorumDelays*quorumDelay, m.delays.getReferenceLimit(m.getRoundCost()))

	var contentAge time.Duration
	for own := range ownBallots {
		sentAt := own.SentAt
		if own.HasContent {
			contentAge = max(contentAge, now-sentAt.time)
		} else {
			sentAt.time += m.idleInterval
		}
		// Blocks count as well as time: under load rounds are slow or blocks are full, but few pass over a ballot.
		age, isOmitted := now-sentAt.time, m.now.blockCount-sentAt.blockCount >= maxOwnBlockCount
		isOverdue := age > 2*ageLimit || isOmitted && age+own.QueueTime > ageLimit || isIdle && own.HasContent && age > ageLimit
		if isOverdue && !own.IsExecuted && now >= m.publishAt {
			actions.ShouldPublish, m.publishAt = true, now+2*m.leaderTimeout
		}
	}
	actions.ShouldPing = contentAge > baseLimit || contentAge > baseLimit/2 && m.delays.getReferenceLimit(math.MaxInt64) > baseLimit
	// Time in which the replica itself did not run has little weight.
	actions.ShouldComplain = m.delays.recordSample(contentAge, ageLimit, elapsed, min(elapsed, 2*m.GetTickInterval()))
	if actions.ShouldPublish {
		// Otherwise a leader could order only overdue ballots, which replace the others before those are late.
		actions.ShouldComplain = m.delays.addLateness(m.leaderTimeout * 3 / 7)
	}

	for author := range m.watched.All() {
		timer := &m.timers[author]
		if timer.isOffered && m.isOfferIgnored(timer, baseLimit) {
			actions.ShouldPing = true // Otherwise an outdated quorum delay could excuse the leader.
			actions.ShouldComplain = actions.ShouldComplain || m.isOfferIgnored(timer, ageLimit)
		}
		if now >= timer.offerAt {
			actions.Offers.Add(author)
			if timer.offerAt = now + m.leaderTimeout*2/7; !timer.isOffered {
				timer.isOffered, timer.startedAt = true, m.now
			}
		}
	}
	return actions
}

func (m *Monitor) isOfferIgnored(timer *overdueTimer, ageLimit time.Duration) bool {
	blockCount, fullBlockCount := m.now.blockCount-timer.startedAt.blockCount, m.now.fullBlockCount-timer.startedAt.fullBlockCount
	if !timer.isDeferrable {
		blockCount, fullBlockCount = blockCount+fullBlockCount, 0
	}
	switch age := m.now.time - timer.startedAt.time; {
	case blockCount >= maxOfferedBlockCount:
		return age > ageLimit
	case fullBlockCount == 0:
		return age > 2*ageLimit
	default:
		return age > 4*ageLimit
	}
}

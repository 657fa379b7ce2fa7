package consensus

import (
	"time"

	"github.com/pilgrim-cloud/declog/genesis"
)

// minLongTermPeriod is the smallest number of consecutive terms of which one gets the long start timeout.
// It exceeds the six terms that the 10 s promise covers, so at most one of those is long.
const minLongTermPeriod = 7

// maxFailedCount is the number of failed terms after which the backoff reaches the leader timeout.
const maxFailedCount = 7

// timers holds the durations that derive from Config. docs/internals/protocol.md lists their default values.
type timers struct {
	// leader is the configured timeout.
	leader time.Duration
	// longStart is the start timeout of every longTermPeriod-th term.
	longStart      time.Duration
	longTermPeriod uint64
	// promptAnswer is the longest round trip with a sync for which the 10 s promise holds.
	promptAnswer time.Duration
	// idle is the time between proposals while there is no work.
	idle time.Duration
	// firstProposal is the time from the start of a term to its first proposal, without backoff.
	firstProposal time.Duration
	// stable is the duration of progress after which one failed term, or a slow round, is forgotten.
	stable time.Duration
	// retransmit is the time between repetitions of an unanswered message.
	retransmit time.Duration
	// grace is the time after which a late Tick or an unanswered request for recent blocks counts. A disconnected leader has a quarter of it.
	grace time.Duration
	// gossip is the time between progress reports, and idleGossip the same while there is no work.
	gossip, idleGossip time.Duration
	// penalty is the time for which a peer is ignored after invalid input.
	penalty time.Duration
	// avoidance is the time for which a peer is not asked for blocks after it failed to deliver.
	avoidance time.Duration
}

// GetIdleInterval returns the time between proposals while there is no work.
func GetIdleInterval(leaderTimeout time.Duration) time.Duration {
	return leaderTimeout * 10 / 7
}

func deriveTimers(config Config) timers {
	timeout := config.LeaderTimeout
	longStart := 3 * timeout
	// A long configured timeout keeps the 10 s promise with a shorter long term. One that breaks it anyway keeps the full term.
	if budget := genesis.GetLongTermBudget(timeout, config.BlockInterval, config.ByzantineCount); budget >= timeout*3/2 {
		longStart = min(longStart, budget)
	}
	return timers{
		longTermPeriod: findLongTermPeriod(len(config.Leaders)),
		promptAnswer:   timeout / 5,
		longStart:      longStart,
		leader:         timeout,
		idle:           GetIdleInterval(timeout),
		firstProposal:  timeout * 3 / 8,
		stable:         timeout * 10,
		idleGossip:     timeout * 5 / 14,
		retransmit:     timeout / 3,
		grace:          timeout / 7,
		gossip:         timeout / 14,
		penalty:        timeout,
		avoidance:      timeout * 10,
	}
}

// findLongTermPeriod returns a period that is coprime to leaderCount, so that each validator leads long terms in turn.
func findLongTermPeriod(leaderCount int) uint64 {
	for period := minLongTermPeriod; ; period++ {
		divisor, remainder := period, max(leaderCount, 1)
		for remainder != 0 {
			divisor, remainder = remainder, divisor%remainder
		}
		if divisor == 1 {
			return uint64(period)
		}
	}
}

func (t timers) isLongTerm(term uint64) bool { return term%t.longTermPeriod == t.longTermPeriod-1 }

// getStartTimeout returns the time that a new leader has to certify its first new checkpoint.
// It caps the backoff of the shorter timeouts, so no outage lengthens the recovery from it beyond the promise.
// The periodic long term lets a cluster with very slow rounds start nevertheless.
func (t timers) getStartTimeout(term uint64) time.Duration {
	if t.isLongTerm(term) {
		return t.longStart
	}
	return t.leader * 3 / 2
}

// getProgressTimeout returns the time that an established leader has for its next certificate, with or without work.
func (t timers) getProgressTimeout() time.Duration { return t.idle + t.leader }

// getRoundTimeout returns the time from a vote to the next proposal or certificate while there is work, without backoff.
func (t timers) getRoundTimeout(slowestRecentRound time.Duration) time.Duration {
	return max(t.leader/2, 4*slowestRecentRound)
}

// getBackoff doubles with each failed term, so that a busy honest leader succeeds and the first few faulty ones gain little.
func (t timers) getBackoff(failedCount int) time.Duration {
	if failedCount == 0 {
		return 0
	}
	return t.leader >> (maxFailedCount - failedCount)
}

// getMaxOmissionBackoff returns the backoff with which a leader that omits an overdue ballot is replaced within its start timeout.
// The leader monitor gives it the configured timeout and twice the backoff.
func (t timers) getMaxOmissionBackoff(term uint64) time.Duration {
	return (t.getStartTimeout(term) - t.leader) / 2
}

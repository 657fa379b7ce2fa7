package consensus

import "time"

// longTermPeriod is the number of consecutive terms of which one gets the long start timeout.
// It exceeds the six terms that the 10 s promise covers, so at most one of those is long.
const longTermPeriod = 7

// timers holds the durations that derive from Config. docs/protocol.md lists their default values.
type timers struct {
	// leader is Config.LeaderTimeout.
	leader time.Duration
	// idle is the time between proposals while there is no work.
	idle time.Duration
	// retransmit is the time between repetitions of an unanswered message.
	retransmit time.Duration
	// grace is the time after which a disconnected leader, a late Tick or an unanswered request for recent blocks counts.
	grace time.Duration
	// gossip is the time between progress reports.
	gossip time.Duration
	// penalty is the time for which a peer is ignored after invalid input.
	penalty time.Duration
	// avoidance is the time for which a peer is not asked for blocks after it failed to deliver.
	avoidance time.Duration
}

func deriveTimers(config Config) timers {
	timeout := config.LeaderTimeout
	return timers{
		leader:     timeout,
		idle:       max(timeout*2/7, config.BlockInterval),
		retransmit: timeout / 3,
		grace:      timeout / 7,
		gossip:     timeout / 14,
		penalty:    timeout,
		avoidance:  timeout * 10,
	}
}

// getStartTimeout returns the time that a new leader has to certify its first new checkpoint.
// It does not grow with the number of failed terms, so no outage lengthens the recovery from it.
// The periodic long term lets a cluster with very slow rounds start nevertheless.
func (t timers) getStartTimeout(term uint64) time.Duration {
	if term%longTermPeriod == longTermPeriod-1 {
		return 3 * t.leader
	}
	return t.leader * 3 / 2
}

// getFirstProposalTimeout returns the part of the start timeout in which the first proposal must arrive.
// That takes one message, where the rest takes three rounds.
func (t timers) getFirstProposalTimeout(term uint64) time.Duration {
	return t.getStartTimeout(term) / 4
}

// getRoundTimeout returns the time that an established leader has for its next certificate.
// It rises above the leader timeout while recent rounds were slow.
func (t timers) getRoundTimeout(slowestRecentRound time.Duration) time.Duration {
	return max(t.leader, min(3*slowestRecentRound, 2*t.leader))
}

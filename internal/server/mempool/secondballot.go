package mempool

import "time"

// spareTimeFactor is the multiple of its own sync and execution time from which a validator's spare time is not due to load.
const spareTimeFactor = 4

// secondBallotTimer times a second ballot in rounds that distant validators make long. A validator near the leader votes
// early in such a round, and what it queues afterwards would otherwise miss a block that it can still reach.
type secondBallotTimer struct {
	// votedAt is the time of the last vote if a block must follow it, and otherwise 0.
	votedAt time.Duration
	// waitTime is the time from the previous vote to the proposal after it.
	waitTime, leaderRoundTrip time.Duration
}

func (t *secondBallotTimer) recordProposal(now time.Duration) {
	if t.votedAt != 0 {
		t.waitTime, t.votedAt = now-t.votedAt, 0
	}
}

// RecordProposal is called when the replica has accepted a proposal for its vote.
func (m *Mempool) RecordProposal() { m.secondBallot.recordProposal(m.config.GetElapsed()) }

// RecordVote schedules the second ballot of a long round.
func (m *Mempool) RecordVote() {
	if m.config.HasSingleCore || !m.config.Consensus.HasUnfinalizedContent() {
		return
	}
	timer, now := &m.secondBallot, m.config.GetElapsed()
	minSpareTime := m.config.GetBlockInterval() + spareTimeFactor*m.monitor.GetLocalCost() + m.config.GetLeaderTimeout()/70
	if timer.votedAt = now; timer.waitTime > minSpareTime {
		m.sendPing(m.config.Consensus.GetLeader())
	}
	if spareTime := timer.waitTime - timer.leaderRoundTrip; spareTime > minSpareTime {
		m.config.Scheduler.RunAfter(spareTime*7/8-m.monitor.GetLocalCost(), func() {
			if timer.votedAt == now && m.outbox.hasQueuedContent() {
				m.outbox.sendAfterSync()
			}
		})
	}
}

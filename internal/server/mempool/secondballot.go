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

// RecordProposal is called when the replica has accepted a proposal.
func (m *Mempool) RecordProposal() {
	if timer := &m.secondBallot; timer.votedAt != 0 {
		timer.waitTime, timer.votedAt = m.config.GetElapsed()-timer.votedAt, 0
	}
}

// SendAttempts is called when the leader's certificate arrives ahead of its next proposal. New attempts can then still reach that
// block, or from another region the next one's first part. They need no sync, so a slow disk does not cost them a round.
func (m *Mempool) SendAttempts() {
	if !m.config.HasSingleCore && m.config.Content.HasUnsentAttempts() && m.outbox.AllowsAttempts() {
		m.outbox.sendWithoutVote()
	}
}

// RecordVote schedules the second ballot of a long round.
func (m *Mempool) RecordVote() {
	if !m.config.Consensus.HasUnfinalizedContent() {
		return
	}
	timer, now := &m.secondBallot, m.config.GetElapsed()
	minSpareTime := 2*m.config.GetBlockInterval() + spareTimeFactor*m.monitor.GetLocalCost()
	if timer.votedAt = now; m.config.HasSingleCore || timer.waitTime <= minSpareTime {
		return
	}
	m.sendPing(m.config.Consensus.GetLeader())
	if spareTime := timer.waitTime - timer.leaderRoundTrip; spareTime > minSpareTime {
		m.config.Scheduler.RunAfter(spareTime*7/8-m.monitor.GetLocalCost(), func() {
			if timer.votedAt == now && m.outbox.hasQueuedContent() {
				m.outbox.sendAfterSync()
			}
		})
	}
}

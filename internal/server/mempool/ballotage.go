package mempool

import "time"

// GetBallotAge returns the age of the oldest own ballot with content that no executed block has, or 0.
// It is 0 until a block of the term is certified, because voters that recover can delay the first under any leader.
func (m *Mempool) GetBallotAge() time.Duration {
	if m.outbox.executedRound == 0 {
		return 0
	}
	for own := range m.outbox.listInFlight {
		if own.HasContent && !own.IsExecuted {
			return m.config.GetElapsed() - own.SentAt.GetTime()
		}
	}
	return 0
}

// GetLocalCost returns the replica's own time for the sync and the execution of a block.
func (m *Mempool) GetLocalCost() time.Duration { return m.monitor.GetLocalCost() }

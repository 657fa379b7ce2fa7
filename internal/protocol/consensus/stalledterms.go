package consensus

import (
	"time"

	"github.com/pilgrim-cloud/declog/validatorset"
)

// stallDetector notices that the measured quorum delay is too short: liars can answer probes at once and withhold their votes,
// so that each round waits for a slow honest validator. The leader of each long term then gets maxQuorumDelay.
//
//	failedCount                  State
//	below one cycle of terms     Faulty leaders may explain the failures
//	one cycle, or more           promptPeers grows. A new member may indicate a heal, and sets failedCount back to one cycle
//	two cycles                   An honest leader has failed with all of promptPeers, so long terms are extended
//
// Each peer can postpone the extension only once, so liars cannot prevent it.
type stallDetector struct {
	// failedCount counts the terms that have ended since the last stable period without a slow round.
	failedCount int
	promptPeers validatorset.Set
	// slowRoundAt is the end of the last round that the measured quorum delay does not explain.
	slowRoundAt time.Duration
}

func (c *Core) recordFailedTerm() {
	c.stall.failedCount = min(c.stall.failedCount+1, 2*maxFailedCount)
}

// recordAnswerDelay takes the round trip of a probe plus the sync duration of peer.
func (c *Core) recordAnswerDelay(peer int, delay time.Duration) {
	s := &c.stall
	if s.failedCount < maxFailedCount || delay > c.timers.promptAnswer {
		return
	}
	c.peers.states[peer].promptUntil = c.now + c.timers.leader
	if !s.promptPeers.Contains(peer) {
		s.promptPeers.Add(peer)
		s.failedCount = maxFailedCount
	}
}

// recordCertifiedRound follows a certificate of a new checkpoint in the current term.
func (c *Core) recordCertifiedRound() {
	s := &c.stall
	if c.now-max(c.voter.proposedAt, c.proposer.proposedAt) > max(c.timers.leader/2, 2*c.latency.getLongestSample()) {
		s.slowRoundAt = c.now
	}
	if c.now-max(s.slowRoundAt, c.termTimer.startedAt) >= c.timers.stable {
		*s = stallDetector{}
	}
}

// isTermExtended reports whether the leader gets maxQuorumDelay. It does not if it is silent, or if the prompt validators
// are a quorum even without f liars. The leader counts as prompt, so that it cannot extend its own term.
func (c *Core) isTermExtended() bool {
	if c.stall.failedCount < 2*maxFailedCount || !c.timers.isLongTerm(c.term) || c.isLeaderSilent() {
		return false
	}
	prompt := validatorset.New(c.getLeader(c.term))
	if c.latency.getSyncDuration(c.now) <= c.timers.promptAnswer {
		prompt.Add(c.config.Self)
	}
	for peer := range c.stall.promptPeers.All() {
		if c.now < c.peers.states[peer].promptUntil {
			prompt.Add(peer)
		}
	}
	return prompt.Count() < c.committee.GetQuorumSize()+max(c.config.ByzantineCount, 1)
}

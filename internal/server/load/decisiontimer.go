package load

import "time"

const (
	// A permit lasts about outerRoundCount rounds longer than the time between the finalizations of its two blocks.
	outerRoundCount = 4
	// timedBlockCount bounds the blocks between an attempt and a decision that DecisionTimer measures.
	timedBlockCount = 64
)

// DecisionTimer estimates the duration of the other ingresses' permits from the finalized blocks, so that an idle
// ingress knows the usual delay before a flood reaches it. The zero value is ready.
//
// Invariant: it uses only this validator's clock, so a liar can delay its own proposals, but cannot lower the result.
type DecisionTimer struct {
	// blocks is indexed by the height modulo timedBlockCount.
	blocks [timedBlockCount]timedBlock
	latest timedBlock
	sum    time.Duration
	count  int
}

type timedBlock struct {
	height      uint64
	finalizedAt time.Duration
}

// RecordBlock precedes RecordDecision for the block's decisions.
func (t *DecisionTimer) RecordBlock(height uint64, now time.Duration) {
	t.latest = timedBlock{height, now}
	t.blocks[height%timedBlockCount] = t.latest
}

// RecordDecision takes the height of the block that has ordered the proposal.
func (t *DecisionTimer) RecordDecision(firstHeight uint64) {
	if first := t.blocks[firstHeight%timedBlockCount]; first.height == firstHeight && firstHeight < t.latest.height {
		roundCount := time.Duration(t.latest.height - firstHeight)
		t.sum += (t.latest.finalizedAt - first.finalizedAt) * (roundCount + outerRoundCount) / roundCount
		t.count++
	}
}

// TakeMean covers the decisions since its last call. It returns 0 if there is none.
func (t *DecisionTimer) TakeMean() time.Duration {
	mean := t.sum / time.Duration(max(t.count, 1))
	t.sum, t.count = 0, 0
	return mean
}

package load

import (
	"math"
	"slices"
	"testing"
	"time"
)

// The pending proposals wait for a lineage in an outage, and a partition has delayed the decisions of the other domains once.
func TestVoteWindowEndsWhenDecisionsAreTimelyBesideWaitingProposals(t *testing.T) {
	var window VoteWindow
	sample := Sample{Interval: tick, PendingCount: 500, VoteDelays: slices.Repeat([]time.Duration{2 * voteDelayMargin}, 2*minLateCount)}
	size := window.Update(sample)
	if size >= sample.PendingCount {
		t.Fatalf("the size after late decisions is %d, expected less than %d", size, sample.PendingCount)
	}
	sample.VoteDelays = []time.Duration{50 * time.Millisecond}
	for range 2 * voteDelayMargin / tick {
		size = window.Update(sample)
	}
	if size != math.MaxInt32 {
		t.Errorf("the size after timely decisions is %d, expected no limit", size)
	}
}

func TestVoteWindowLimitsAGrowingBacklogBeforeItsDecisionsAreLate(t *testing.T) {
	t.Parallel()
	const delay = voteDelayMargin * 7 / 8
	for pendingCount, expectsLimit := range map[int]bool{35: false, 500: true} {
		var window VoteWindow
		for range 50 {
			window.Update(Sample{Interval: tick, VoteDelays: []time.Duration{tick, tick}, PendingCount: 2})
		}
		for range 10 {
			window.Update(Sample{Interval: tick, VoteDelays: []time.Duration{delay, delay}, PendingCount: pendingCount})
		}
		if window.isLimited != expectsLimit {
			t.Errorf("with %d pending, isLimited is %t, expected %t", pendingCount, window.isLimited, expectsLimit)
		}
	}
}

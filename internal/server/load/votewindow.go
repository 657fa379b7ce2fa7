package load

import (
	"math"
	"time"
)

const (
	// A decision is late if its votes took voteDelayMargin longer than judgeTimeFactor calls of the slowest judges.
	voteDelayMargin = 4 * time.Second
	judgeTimeFactor = 2
	backlogFactor   = 3
	// Votes are a bottleneck once minLateCount recent decisions were late, and these are minLateFraction of all.
	// Liars and one slow validator can delay only the few proposals on which the rest of their lineage is divided.
	minLateCount    = 8
	minLateFraction = 0.25
)

// VoteWindow bounds the cluster's proposals that await votes by observed decisions alone. It covers the overloads that
// credits do not show: liars claim capacity and then do not vote, or validators are too far behind to see their backlog.
type VoteWindow struct {
	// These are decisions per second.
	rate, lateRate float64
	// timelyTime is the time since the last decision that had waited in a queue. The pending count alone does not show one,
	// because proposals also wait for a lineage in an outage, or for their deadline.
	timelyTime time.Duration
	isLimited  bool
}

// Update returns the size of the window, which is what the cluster decides before a decision is late.
func (w *VoteWindow) Update(sample Sample) int {
	maxDelay, lateCount := judgeTimeFactor*sample.JudgeTime+voteDelayMargin, 0
	// A backlog that needs several times maxDelay grows for as long as it takes to detect, so a smaller margin suffices.
	lateDelay := maxDelay
	if float64(sample.PendingCount) > backlogFactor*w.rate*maxDelay.Seconds() {
		lateDelay -= voteDelayMargin / 3
	}
	w.timelyTime += sample.Interval
	for _, delay := range sample.VoteDelays {
		if delay > maxDelay/4 {
			w.timelyTime = 0
		}
		if delay > lateDelay {
			lateCount++
		}
	}
	updateAverage(&w.rate, float64(len(sample.VoteDelays))/sample.Interval.Seconds(), sample.Interval, maxDelay/2)
	updateAverage(&w.lateRate, float64(lateCount)/sample.Interval.Seconds(), sample.Interval, maxDelay/2)
	size := max(int(w.rate*maxDelay.Seconds()), minPendingLimit)
	isLate := w.lateRate*maxDelay.Seconds() >= minLateCount && w.lateRate >= minLateFraction*w.rate
	if w.isLimited = isLate || w.isLimited && sample.PendingCount >= size/2 && w.timelyTime < 2*maxDelay; w.isLimited {
		return size
	}
	return math.MaxInt32
}

package load

import (
	"slices"
	"time"
)

// Sample describes the interval since the previous one.
type Sample struct {
	Interval time.Duration
	// Stored holds the waits of this validator's submissions that reached storage.
	Stored []Wait
	// UnstoredCount of them still wait. Oldest is the longest wait of those that no later one has overtaken.
	UnstoredCount int
	Oldest        Wait
	// QueueTimes holds the time that each newly admitted submission has spent in this validator before its push.
	QueueTimes []time.Duration
	// These count the submissions of all ingresses.
	ClusterOrderedCount, ClusterStoredCount int
	// ClusterPackedBytes is the size of the bundles that were decided.
	ClusterPackedBytes uint64
	// VoteDelays holds, for each proposal that was committed or refused, the time since its storage.
	VoteDelays []time.Duration
	// PendingCount is the number of the cluster's proposals that await votes.
	PendingCount int
	// LacksFallbackBudget means that this validator's late proposals wait for its budget of widened panels.
	LacksFallbackBudget bool
	// IsUnavailable means that this validator admits nothing, so its clients may be accumulating a backlog.
	IsUnavailable      bool
	ActiveIngressCount int
	HasRefused         bool
	// IsClusterOverloaded means that more validators than may lie report HasRefusedRecently.
	IsClusterOverloaded bool
	// MedianDelay is the storage delay of the active ingresses.
	MedianDelay time.Duration
	// IsMedianHonest means that liars are a minority of the active ingresses.
	IsMedianHonest bool
	// JudgeTime is the duration of a call of the slowest judges.
	JudgeTime time.Duration
}

// getQueueTime returns the median, which a client with a few slow submissions cannot raise.
func (s Sample) getQueueTime() time.Duration {
	return getMedian(slices.Sorted(slices.Values(s.QueueTimes)))
}

// Wait describes how long one submission has awaited storage.
type Wait struct {
	Delay time.Duration
	// QueueLength is the number of submissions that the cluster stored meanwhile.
	QueueLength int
}

// updateAverage moves an exponentially weighted moving average with the given time constant toward value.
func (s Sample) updateAverage(average *float64, value float64, timeConstant time.Duration) {
	*average += (value - *average) * float64(s.Interval) / float64(s.Interval+timeConstant)
}

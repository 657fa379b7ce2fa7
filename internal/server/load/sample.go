package load

import "time"

// Sample describes the interval since the previous one.
type Sample struct {
	Interval time.Duration
	// StoredCount of this validator's submissions reached storage. The totals are their times before and after their admission.
	StoredCount                      int
	TotalWaitTime, TotalStorageDelay time.Duration
	// StartedCount tickets have started. LongestUnstored is the longest wait for storage of those that no later one has overtaken.
	StartedCount    int
	LongestUnstored time.Duration
	// LongestWait is the age of the oldest ticket that has not started.
	LongestWait time.Duration
	// StorageGap is the longest time in which the cluster stored nothing although a submission of this validator awaited that.
	StorageGap time.Duration
	// OrderingTime is the time for which rounds alone can have kept a submission from its storage.
	OrderingTime time.Duration
	// ClusterStoredCount counts the submissions of all ingresses.
	ClusterStoredCount int
	// ClusterPackedBytes is the size of the bundles that were decided.
	ClusterPackedBytes uint64
	// VoteDelays holds, for each proposal that was committed or refused, the time since its storage.
	VoteDelays []time.Duration
	// PendingCount is the number of the cluster's proposals that await votes.
	PendingCount int
	// IsUnavailable means that this validator admits nothing, so its clients may be accumulating a backlog.
	IsUnavailable      bool
	ActiveIngressCount int
	HasRefused         bool
	// HasLargeTicket means that a large bundle waits here, or awaits storage.
	HasLargeTicket bool
	// HasLowRateClient means that one active client is far less active than another.
	HasLowRateClient bool
	// IsClusterOverloaded means that more validators than may lie report an overload.
	IsClusterOverloaded bool
	// JudgeTime is the duration of a call of the slowest judges.
	JudgeTime time.Duration
}

// updateAverage moves an exponentially weighted moving average with the given time constant toward value.
func (s Sample) updateAverage(average *float64, value float64, timeConstant time.Duration) {
	*average += (value - *average) * float64(s.Interval) / float64(s.Interval+timeConstant)
}

package load

import "time"

// Sample describes the cluster in the interval since the previous one.
type Sample struct {
	Interval time.Duration
	// ClusterStoredCount counts the submissions of all ingresses.
	ClusterStoredCount int
	// ClusterPackedBytes is the size of the bundles that were decided.
	ClusterPackedBytes uint64
	// VoteDelays holds, for each proposal that was committed or refused, the time since its storage.
	VoteDelays []time.Duration
	// PendingCount is the number of the cluster's proposals that await votes.
	PendingCount int
	// IsClusterOverloaded means that more validators than may lie report an overload.
	IsClusterOverloaded bool
	// JudgeTime is the duration of a call of the slowest judges.
	JudgeTime time.Duration
}

// updateAverage moves an exponentially weighted moving average with the given time constant toward value.
func updateAverage[T float64 | time.Duration](average *T, value T, interval, timeConstant time.Duration) {
	*average += T(float64(value-*average) * float64(interval) / float64(interval+timeConstant))
}

package load

import "time"

const (
	// For lowRateTimeout after the proposal of a low-rate client, an overloaded ingress gives up some throughput for shorter queues.
	lowRateTimeout = 10 * time.Second
	// See getMinSize.
	minStartedPerValidator, maxStartedPerValidator = 4, 12
	// maxStorageDelay is the longest constant delay at which the rate is kept.
	maxStorageDelay = 2500 * time.Millisecond
	// maxUnconfirmedBaseDelay is the base delay that postpones refusals although no stored submission has shown it.
	maxUnconfirmedBaseDelay = 500 * time.Millisecond

	// The active ingresses share clusterBurstSize, but each gets minBurstSize.
	clusterBurstSize, minBurstSize = 320, 64
	// rateHeadroom lets clients shift load between ingresses.
	rateHeadroom  = 3.5
	minWindowSize = 2
	// The queue holds maxBurstWaitingCount tickets. In an overload it holds what the ingress stores in maxWaitTime.
	maxBurstWaitingCount, minWaitingCount = 512, 8
	maxWaitTime                           = time.Second
	// overloadTimeout is the time without a queue after which an overload has ended.
	overloadTimeout = 2 * time.Second
	// Per storage delay, an overloaded window changes by at most the fraction maxSizeChange. sizeIncrement equalizes the ingresses' windows.
	maxSizeChange, sizeIncrement = 0.5, 0.25
	accelerationDivisor          = 16
)

// WindowLimits are the results of a Window.
type WindowLimits struct {
	// MaxStarted bounds the tickets that have started. Up to MinStarted start even if the validator's CPUs are saturated.
	MinStarted, MaxStarted int
	// MaxWaiting bounds the tickets that wait ahead of a new one.
	MaxWaiting int
	// MaxQueueTime is the wait for the CPUs from which a probe counts as slow.
	MaxQueueTime time.Duration
	// MinTimeout is the time that a caller must have left for its ticket to start. It is 0 without an overload.
	MinTimeout time.Duration
	// Delay is the time from a submission's arrival to its storage, or 0 if the ingress is idle.
	Delay time.Duration
}

// Window bounds one ingress's submissions between their start and their storage.
//
//	State       Size                                            Ends
//	normal      a burst, and several times the usual number     after maxWaitTime with a queue or without slack, at a refusal, or in an outage
//	overloaded  adjusted so that the slack stays at 0           after overloadTimeout without any of those
//
// The slack is the time by which the storage delay may still grow. It excludes the base delay, such as that of distance or of stolen CPU time.
type Window struct {
	validatorCount int
	size           float64
	// overloadTime is what remains of overloadTimeout, and refusalTime the part of it in which the queue stays short.
	// A congestion alone does not shorten it, because the next burst would be refused.
	overloadTime, refusalTime time.Duration
	// These are the times for which the slack has been negative, or not.
	congestedTime, uncongestedTime time.Duration
	// lowRateTime is what remains of lowRateTimeout.
	lowRateTime time.Duration
	// These count stored submissions per second.
	clusterRate, ownRate float64
	// These are means in seconds: from a ticket's start to its storage, and from its arrival to its start.
	storageDelay, waitTime float64
	// baseDelay is the part of the storage delay that no queue explains.
	baseDelay time.Duration
	// minSizeTime is the time for which the window has had its smallest size.
	minSizeTime time.Duration
	// These are the times since the last sample of the rates, and since the last submission.
	rateAge, idleTime time.Duration
}

// NewWindow returns the window of an idle cluster.
func NewWindow(validatorCount int) *Window {
	return &Window{validatorCount: validatorCount, idleTime: overloadTimeout}
}

// IsOverloaded reports the state.
func (w *Window) IsOverloaded() bool { return w.overloadTime > 0 }

// Update must be called a few times per second.
func (w *Window) Update(sample Sample) WindowLimits {
	w.updateAverages(sample)
	delay := max(convertToDuration(w.storageDelay), sample.LongestUnstored)
	w.updateBaseDelay(sample, delay)
	slack := w.baseDelay + w.getTargets().excessDelay - sample.LongestUnstored
	// Slow rounds begin no overload. They do count during one, because a larger window lengthens them.
	if slack < 0 && (w.IsOverloaded() || sample.LongestUnstored > sample.OrderingTime) {
		w.congestedTime, w.uncongestedTime = w.congestedTime+sample.Interval, 0
	} else {
		w.congestedTime, w.uncongestedTime = 0, w.uncongestedTime+sample.Interval
	}

	ingressCount, wasOverloaded := max(sample.ActiveIngressCount, 1), w.IsOverloaded()
	hasQueue := sample.LongestWait > sample.Interval/2
	isRefusing := sample.HasRefused || sample.IsUnavailable || sample.LongestWait >= maxWaitTime
	if w.refusalTime -= sample.Interval; isRefusing {
		w.refusalTime = overloadTimeout
	}
	if w.overloadTime -= sample.Interval; isRefusing || wasOverloaded && hasQueue ||
		w.congestedTime >= maxWaitTime && sample.StartedCount > w.getMinSize(ingressCount) {
		w.overloadTime = overloadTimeout
	}
	usualRate := max(w.ownRate, w.clusterRate/float64(max(ingressCount, minPreferredCount)))
	normalSize := float64(max(clusterBurstSize/ingressCount, minBurstSize)) + rateHeadroom*usualRate*(w.baseDelay+sample.Interval/2).Seconds()
	switch {
	case !w.IsOverloaded():
		w.size = normalSize
	case sample.IsUnavailable: // Clients are accumulating a backlog.
		w.size = 0
	case !wasOverloaded:
		w.size = float64(sample.StartedCount)
	default:
		w.adjustSize(slack, max(delay, sample.Interval), sample.Interval)
	}
	limits := WindowLimits{MinStarted: w.getMinSize(ingressCount), MaxWaiting: maxBurstWaitingCount, MaxQueueTime: w.getTargets().queueTime}
	if sample.IsUnavailable {
		limits.MinStarted = w.getMinSize(w.validatorCount)
	}
	w.size = max(min(w.size, normalSize), float64(limits.MinStarted))
	if limits.MaxStarted = int(w.size); w.refusalTime > 0 {
		limits.MaxWaiting = max(int(usualRate*maxWaitTime.Seconds()), minWaitingCount)
	}
	// The present pause also raises baseDelay, and must not excuse itself for as long again.
	if sample.LongestUnstored > min(w.baseDelay, max(convertToDuration(w.storageDelay), maxUnconfirmedBaseDelay))+maxStorageDelay { // Further attempts would probably time out.
		limits.MinStarted, limits.MaxWaiting = minWindowSize, 0
	}
	if w.IsOverloaded() { // The votes follow the storage, and the delay varies.
		limits.MinTimeout = 2 * convertToDuration(w.storageDelay)
	}
	if w.idleTime < overloadTimeout {
		limits.Delay = delay + convertToDuration(w.waitTime)
	}
	return limits
}

// adjustSize corrects half of the slack per storage delay. An empty queue does not show how much capacity is unused, so the growth accelerates while it lasts.
func (w *Window) adjustSize(slack, delay, interval time.Duration) {
	fraction := min(max(float64(slack/2+w.uncongestedTime/accelerationDivisor)/float64(delay), -maxSizeChange), maxSizeChange)
	w.size += (w.size*fraction + sizeIncrement) * float64(interval) / float64(delay)
}

// updateBaseDelay raises the estimate only for a cause that no queue has: a pause of all storage, whereas a bottleneck delivers continuously,
// or a delay that the smallest window has not removed. The latter also ends an overload that a wrong estimate has caused.
func (w *Window) updateBaseDelay(sample Sample, delay time.Duration) {
	if w.minSizeTime += sample.Interval; int(w.size) > w.getMinSize(sample.ActiveIngressCount) {
		w.minSizeTime = 0
	}
	if w.minSizeTime > 3*delay {
		w.baseDelay = convertToDuration(w.storageDelay)
	}
	w.baseDelay = min(max(w.baseDelay, 2*sample.StorageGap), delay, maxStorageDelay)
}

// delayTargets bound the storage delay above the base delay, and the wait for this validator's own CPUs.
type delayTargets struct{ excessDelay, queueTime time.Duration }

func (w *Window) getTargets() delayTargets {
	switch {
	case !w.IsOverloaded(): // The usual pauses of a virtual machine must not delay a burst.
		return delayTargets{400 * time.Millisecond, 200 * time.Millisecond}
	case w.lowRateTime > 0: // That client waits in the same queues.
		return delayTargets{200 * time.Millisecond, 80 * time.Millisecond}
	default: // The CPUs never idle.
		return delayTargets{400 * time.Millisecond, 800 * time.Millisecond}
	}
}

// getMinSize keeps the blocks large enough to amortize a round's fixed CPU time, whatever the speed of the CPUs.
// That time grows faster with the committee than a proposal's does.
func (w *Window) getMinSize(ingressCount int) int {
	clusterSize := w.validatorCount * min(minStartedPerValidator+w.validatorCount/8, maxStartedPerValidator)
	return max(min(clusterSize/max(ingressCount, minPreferredCount), minBurstSize), minWindowSize)
}

func (w *Window) updateAverages(sample Sample) {
	if w.idleTime += sample.Interval; sample.StoredCount > 0 || sample.StartedCount > 0 {
		w.idleTime = 0
	}
	if w.lowRateTime -= sample.Interval; sample.HasLowRateClient {
		w.lowRateTime = lowRateTimeout
	}
	if count := float64(sample.StoredCount); count > 0 {
		sample.updateAverage(&w.storageDelay, sample.TotalStorageDelay.Seconds()/count, 200*time.Millisecond)
		sample.updateAverage(&w.waitTime, sample.TotalWaitTime.Seconds()/count, 200*time.Millisecond)
	}
	// A stall says nothing about the rates.
	if w.rateAge += sample.Interval; sample.ClusterStoredCount == 0 && (sample.StartedCount > 0 || sample.IsUnavailable) {
		return
	}
	// Submissions that were admitted together are stored together, so the average covers several delays.
	merged, timeConstant := Sample{Interval: w.rateAge}, max(2*convertToDuration(w.storageDelay), time.Second)
	merged.updateAverage(&w.clusterRate, float64(sample.ClusterStoredCount)/w.rateAge.Seconds(), timeConstant)
	merged.updateAverage(&w.ownRate, float64(sample.StoredCount)/w.rateAge.Seconds(), timeConstant)
	w.rateAge = 0
}

func convertToDuration(seconds float64) time.Duration {
	return time.Duration(seconds * float64(time.Second))
}

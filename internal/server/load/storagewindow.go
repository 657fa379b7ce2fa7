package load

import "time"

const (
	// The active ingresses share clusterBurstSize, within these bounds for each.
	clusterBurstSize           = 512
	minBurstSize, maxBurstSize = 64, 384
	minWindowSize              = 4
	// rateHeadroom lets clients shift load between ingresses.
	rateHeadroom = 3.5

	// The queue may hold minBurstSize and queueLengthPerValidator submissions per validator, so that blocks are large enough
	// to amortize their fixed cost, whatever the speed of the CPUs. It also holds what the cluster stores in its pipeline delay,
	// in which fast machines transfer, verify and sync in turn. That is pipelineDelayPerValidator, but at least minPipelineDelay.
	queueLengthPerValidator                     = 6
	pipelineDelayPerValidator, minPipelineDelay = 4 * time.Millisecond, 100 * time.Millisecond
	// baseDelayFactor is the multiple of the base delay that the queue may last.
	baseDelayFactor    = 1.5
	shortQueueFraction = 0.75
	// minDelayFactor is the multiple of minDelay that counts as pipeline delay.
	minDelayFactor = 1.25
	// maxDistanceDelay bounds minDelay, whose only samples may come from overloaded CPUs.
	maxDistanceDelay = time.Second
	// maxStorageDelay is the longest constant delay at which the rate is kept.
	maxStorageDelay = 2500 * time.Millisecond
	// During an overload, a base delay that is older than baseDelayLifetime is measured again, by shortening the queue.
	baseDelayLifetime = 4 * time.Second
	// maxBurstTime is the time for which the queue may exceed its target before the window shrinks.
	maxBurstTime = 2 * time.Second
	// A wait of maxQueueTime for the ingress's own CPU ends a burst at once, because no network delay can explain it.
	// A limited window holds that wait below targetQueueTime.
	maxQueueTime, targetQueueTime = 500 * time.Millisecond, 250 * time.Millisecond
	// For congestionTimeout after the queue has outlasted that, the windows together admit at most congestedFactor times its target.
	// A cluster that is short of CPU time would need longer for the usual burst than a submission may wait.
	congestionTimeout = 15 * time.Second
	congestedFactor   = 1.5
	// overloadTimeout is the time without a refusal after which an overload has ended.
	overloadTimeout = 2 * time.Second

	// Per storage delay, a limited window corrects queueGain of its part of the queue's error, and moves by shareGain toward an equal share.
	queueGain, shareGain = 0.5, 0.1
)

// StorageWindow bounds one ingress's submissions that await storage. Their wait includes every queue of a quorum
// (network, CPU, disk, ordering) and no judge time, and no other ingress can raise it by withholding evidence.
//
// The windows together hold the cluster's queue at a target length. The target follows the base delay, which only submissions
// that found a short queue can raise. So a slow network enlarges the window, and a queue never does.
type StorageWindow struct {
	validatorCount int
	// size is what a burst needs, unless isLimited is set.
	size      float64
	isLimited bool
	// isDelayed means that storage became slow while the load was normal. Refusals then start no overload.
	isDelayed bool
	// isProbing shortens the queue until a submission has passed through a short one.
	isProbing bool
	// Rates are per second, and those of the cluster but for ownRate. Delays are in seconds.
	rate, peakRate, orderedRate, ownRate float64
	// minDelay is the shortest delay outside a long queue, or 0. It is the distance between the validators.
	delay, baseDelay, minDelay float64
	// These are the times since the last sample of the rate, of the delay and of the base delay or the start of a probe, and since the last submission.
	rateAge, delayAge, baseDelayAge, idleTime time.Duration
	// excessTime is the time for which the queue has exceeded its target, and fallbackTime that without a fallback budget.
	excessTime, fallbackTime time.Duration
	// limitAge is the time since the last call of limitSize.
	limitAge time.Duration
	// congestionTime is what remains of congestionTimeout.
	congestionTime time.Duration
	// overloadTime is what remains of overloadTimeout.
	overloadTime         time.Duration
	wasClusterOverloaded bool
}

// NewStorageWindow returns the window of an idle cluster.
func NewStorageWindow(validatorCount int) *StorageWindow {
	return &StorageWindow{validatorCount: validatorCount, size: maxBurstSize, idleTime: overloadTimeout, limitAge: baseDelayLifetime}
}

// RecordOutage shrinks the window to its minimum, which it returns, for an outage that no Sample reports.
func (w *StorageWindow) RecordOutage() (size int) {
	w.limitSize(minWindowSize)
	return int(w.size)
}

// HasRefusedRecently reports whether this ingress is overloaded.
func (w *StorageWindow) HasRefusedRecently() bool { return w.overloadTime > 0 }

// Update returns the size of the window and the current storage delay, which is 0 if the ingress is idle.
func (w *StorageWindow) Update(sample Sample) (size int, delay time.Duration) {
	if w.overloadTime -= sample.Interval; sample.HasRefused {
		w.overloadTime, w.isLimited = overloadTimeout, true
	}
	if w.fallbackTime += sample.Interval; !sample.LacksFallbackBudget {
		w.fallbackTime = 0
	}
	w.detectDelay(sample)
	sample.IsClusterOverloaded = sample.IsClusterOverloaded && !w.isDelayed
	w.updateRate(sample)
	w.delayAge, w.limitAge = w.delayAge+sample.Interval, w.limitAge+sample.Interval
	w.resizeWindow(sample, w.updateDelays(sample))
	if w.idleTime += sample.Interval; len(sample.Stored) > 0 || sample.UnstoredCount > 0 {
		w.idleTime = 0
	}
	if len(sample.Stored) > 0 || sample.UnstoredCount == 0 {
		w.delayAge = 0
	}
	if w.idleTime < overloadTimeout {
		delay = max(convertToDuration(w.delay), sample.Oldest.Delay)
	}
	return int(w.size), delay
}

// detectDelay tells a sudden delay from the onset of a flood, which also stalls storage, by the rate of ordered attempts.
func (w *StorageWindow) detectDelay(sample Sample) {
	sample.updateAverage(&w.orderedRate, float64(sample.ClusterOrderedCount)/sample.Interval.Seconds(), 400*time.Millisecond)
	switch oldest := sample.Oldest; {
	case w.wasClusterOverloaded || w.orderedRate > 2*(w.peakRate+maxBurstSize) || w.excessTime >= maxBurstTime || sample.IsUnavailable ||
		oldest.Delay > maxStorageDelay || sample.getQueueTime() > maxQueueTime:
		w.isDelayed = false
	case oldest.Delay > minPipelineDelay && float64(oldest.QueueLength) < w.peakRate*oldest.Delay.Seconds()/2:
		w.isDelayed = w.isDelayed || w.limitAge > baseDelayLifetime
	case oldest.Delay.Seconds() < 2*w.getPipelineDelay():
		w.isDelayed = false
	}
	w.isLimited = w.isLimited && !w.isDelayed
}

// updateRate keeps the rates through a stall, which says nothing about the capacity.
func (w *StorageWindow) updateRate(sample Sample) {
	if w.rateAge += sample.Interval; sample.ClusterStoredCount == 0 && (sample.UnstoredCount > 0 || sample.IsUnavailable) {
		return
	}
	// Submissions that were admitted together are stored together, so the average covers several delays.
	merged, timeConstant := Sample{Interval: w.rateAge}, max(2*convertToDuration(w.delay), time.Second)
	merged.updateAverage(&w.rate, float64(sample.ClusterStoredCount)/w.rateAge.Seconds(), timeConstant)
	merged.updateAverage(&w.ownRate, float64(len(sample.Stored))/w.rateAge.Seconds(), timeConstant)
	sample.updateAverage(&w.peakRate, w.rate, 3*time.Second)
	w.peakRate, w.rateAge = max(w.peakRate, w.rate), 0
}

func (w *StorageWindow) getPipelineDelay() float64 {
	return max(max(time.Duration(w.validatorCount)*pipelineDelayPerValidator, minPipelineDelay).Seconds(), minDelayFactor*w.minDelay)
}

func (w *StorageWindow) lowerMinDelay(delay time.Duration) {
	if seconds := min(delay, maxDistanceDelay).Seconds(); seconds > 0 && (w.minDelay == 0 || seconds < w.minDelay) {
		w.minDelay = seconds
	}
}

// getShortQueueLength returns the length whose delay, taken for the base delay, hardly raises the target.
func (w *StorageWindow) getShortQueueLength() float64 {
	return shortQueueFraction * w.getMinTargetLength()
}

func (w *StorageWindow) getMinTargetLength() float64 {
	return float64(minBurstSize+queueLengthPerValidator*w.validatorCount) + w.peakRate*w.getPipelineDelay()
}

// updateDelays returns the mean queue length of the stored submissions.
func (w *StorageWindow) updateDelays(sample Sample) (queueLength float64) {
	var delay float64
	for _, wait := range sample.Stored {
		delay += wait.Delay.Seconds() / float64(len(sample.Stored))
		queueLength += float64(wait.QueueLength) / float64(len(sample.Stored))
		if w.minDelay > 0 || float64(wait.QueueLength) <= w.getShortQueueLength() {
			w.lowerMinDelay(wait.Delay)
		}
	}
	w.baseDelayAge += sample.Interval
	if isShort := queueLength <= w.getShortQueueLength(); len(sample.Stored) > 0 {
		if w.delay == 0 {
			w.delay = delay
		}
		if sample.updateAverage(&w.delay, delay, 200*time.Millisecond); isShort && !sample.IsClusterOverloaded || delay < w.baseDelay {
			sample.updateAverage(&w.baseDelay, delay, 200*time.Millisecond)
		}
		if isShort && w.isProbing && delay <= w.baseDelayAge.Seconds() {
			w.baseDelay, w.isProbing = delay, false
		}
		if isShort && !w.isProbing {
			w.baseDelayAge = 0
		}
	} else if w.idleTime >= overloadTimeout && !sample.IsClusterOverloaded {
		if w.baseDelay = sample.MedianDelay.Seconds(); sample.IsMedianHonest {
			w.lowerMinDelay(sample.MedianDelay)
		}
	}
	if !sample.IsClusterOverloaded && float64(sample.Oldest.QueueLength) <= w.getShortQueueLength() {
		w.baseDelay = max(w.baseDelay, sample.Oldest.Delay.Seconds())
	}
	w.baseDelay = min(w.baseDelay, maxStorageDelay.Seconds())
	// The onset of an overload also slows the submissions ahead of it, which raises the base delay.
	if !w.isProbing && sample.IsClusterOverloaded && (!w.wasClusterOverloaded || w.baseDelayAge > baseDelayLifetime+8*convertToDuration(w.baseDelay)) {
		w.isProbing, w.baseDelayAge = true, 0
	}
	if w.isProbing && max(w.delay, sample.Oldest.Delay.Seconds()) < 2*w.getPipelineDelay() { // The smallest target suffices.
		w.baseDelay, w.isProbing = 0, false
	}
	w.isProbing = w.isProbing && sample.IsClusterOverloaded
	return queueLength
}

func convertToDuration(seconds float64) time.Duration {
	return time.Duration(seconds * float64(time.Second))
}

func (w *StorageWindow) getTargetLength() float64 {
	if w.isProbing {
		return shortQueueFraction * w.getShortQueueLength()
	}
	return w.getSteadyTargetLength()
}

func (w *StorageWindow) getSteadyTargetLength() float64 {
	return max(w.getMinTargetLength(), baseDelayFactor*w.peakRate*w.baseDelay)
}

// getUnlimitedSize returns a burst, plus this ingress's part of what the cluster stores within the base delay.
func (w *StorageWindow) getUnlimitedSize(sample Sample) float64 {
	share := max(w.ownRate, w.peakRate/float64(max(sample.ActiveIngressCount, minPreferredCount))) * (w.baseDelay + sample.Interval.Seconds()/2)
	if w.fallbackTime > overloadTimeout { // Admissions refill that budget, so only bursts and growth are refused.
		return minBurstSize + share
	}
	return float64(min(max(clusterBurstSize/max(sample.ActiveIngressCount, 1), minBurstSize), maxBurstSize)) + rateHeadroom*share
}

func (w *StorageWindow) resizeWindow(sample Sample, queueLength float64) {
	targetLength, unlimitedSize, ingressCount := w.getTargetLength(), w.getUnlimitedSize(sample), float64(max(sample.ActiveIngressCount, 1))
	share := max(w.ownRate/max(w.rate, w.ownRate, 1), 1/ingressCount)
	if queueLength > targetLength {
		w.excessTime += w.delayAge
	} else if len(sample.Stored) > 0 || sample.UnstoredCount == 0 {
		w.excessTime = 0
	}
	if w.updateCongestion(sample); w.congestionTime > 0 {
		unlimitedSize = min(unlimitedSize, max(congestedFactor*share*w.getSteadyTargetLength(), minWindowSize))
		w.size = min(w.size, unlimitedSize)
	}
	switch {
	case w.isLongQueueDraining(sample): // With minWindowSize, the cluster would be idle once the queue has drained.
		w.size = share * min(w.getSteadyTargetLength(), w.rate*maxStorageDelay.Seconds()/2)
		w.limitSize(unlimitedSize)
	case sample.IsUnavailable || sample.Oldest.Delay > maxStorageDelay: // Further attempts would probably time out.
		w.limitSize(min(w.size, float64(sample.UnstoredCount)) / 2)
	case sample.IsClusterOverloaded && !w.wasClusterOverloaded: // The waits would show the queue only when it has drained.
		w.limitSize(share * targetLength)
	case !w.isLimited && w.excessTime >= maxBurstTime, !w.isLimited && sample.getQueueTime() > maxQueueTime:
		w.limitSize(share * targetLength)
	case !w.isLimited || w.size >= unlimitedSize && w.excessTime == 0 && !w.HasRefusedRecently() && !sample.IsClusterOverloaded:
		w.size, w.isLimited = unlimitedSize, false
	case queueLength > targetLength && w.delay > w.limitAge.Seconds(): // These submissions predate the limit.
	case len(sample.Stored) > 0:
		change := queueGain*share*(targetLength-queueLength) + shareGain*(targetLength/ingressCount-w.size)
		if queueLength <= targetLength && !w.HasRefusedRecently() && !sample.IsClusterOverloaded {
			change = w.size
		}
		// Storage needs only a quorum, so the cluster's queue hardly shows that this validator falls behind.
		// If that queue is already short, a smaller window would only spend more of the CPU time on rounds.
		if queueLength > shortQueueFraction*targetLength {
			change = min(change, w.size*(1-float64(sample.getQueueTime())/float64(targetQueueTime)))
		}
		if change < 0 || sample.HasRefused || w.size < unlimitedSize {
			w.size = max(w.size+min(max(change, -w.size/2), w.size)*min(w.delayAge.Seconds()/w.delay, 1), minWindowSize)
		}
	case sample.UnstoredCount == 0 && !sample.IsClusterOverloaded:
		w.size = min(2*w.size, unlimitedSize)
	}
	w.wasClusterOverloaded = sample.IsClusterOverloaded
}

// isLongQueueDraining excludes a stall, and old submissions that later ones overtake, as after lost pushes.
func (w *StorageWindow) isLongQueueDraining(sample Sample) bool {
	oldest := sample.Oldest
	return !sample.IsUnavailable && oldest.Delay > maxStorageDelay && float64(oldest.QueueLength) > w.getTargetLength() && w.delay >= oldest.Delay.Seconds()
}

// updateCongestion lets no congestion end during an overload, because the refused clients are about to retry.
func (w *StorageWindow) updateCongestion(sample Sample) {
	isQueueTooLong := w.excessTime >= maxBurstTime || sample.Oldest.Delay > maxStorageDelay && sample.IsClusterOverloaded
	if w.congestionTime -= sample.Interval; isQueueTooLong || w.congestionTime > 0 && sample.IsClusterOverloaded {
		w.congestionTime = congestionTimeout
	}
}

func (w *StorageWindow) limitSize(maxSize float64) {
	w.size, w.isLimited, w.limitAge = max(min(w.size, maxSize), minWindowSize), true, 0
}

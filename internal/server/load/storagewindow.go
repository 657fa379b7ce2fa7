package load

import (
	"math"
	"slices"
	"time"
)

const (
	// The active ingresses share clusterBurstSize, within these bounds for each.
	clusterBurstSize           = 512
	minBurstSize, maxBurstSize = 64, 384
	minWindowSize              = 4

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
	// maxQueueTime is the wait beyond the pipeline delay after which a burst that still waits at the ingress counts as an overload.
	maxQueueTime = time.Second
	// The window holds the wait of a started ticket for the ingress's own CPU below maxPreparationTime, or a third of the storage delay.
	maxPreparationTime = 250 * time.Millisecond
	// maxScale lets the windows exceed the target outside an overload, because they are rarely all full.
	maxScale = 1.5
	// overloadTimeout is the time without a refusal after which an overload has ended.
	overloadTimeout = 2 * time.Second
)

// StorageWindow bounds one ingress's submissions that await storage. Their wait includes every queue of a quorum
// (network, CPU, disk, ordering) and no judge time, and no other ingress can raise it by withholding evidence.
//
// The windows together hold the cluster's queue at a target length. The target follows the base delay, which only submissions
// that found a short queue can raise. So a slow network enlarges the window, and a queue never does.
type StorageWindow struct {
	validatorCount int
	// scale is the ratio of the window to this ingress's share of the target. It corrects the error of that share.
	scale float64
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
	// fallbackTime is the time without a fallback budget.
	fallbackTime time.Duration
	// overloadTime is what remains of overloadTimeout.
	overloadTime         time.Duration
	wasClusterOverloaded bool
}

// NewStorageWindow returns the window of an idle cluster.
func NewStorageWindow(validatorCount int) *StorageWindow {
	return &StorageWindow{validatorCount: validatorCount, scale: maxScale, idleTime: overloadTimeout}
}

// RecordOutage closes the window for an outage that no Sample reports, and returns its limits.
func (w *StorageWindow) RecordOutage() Limits {
	return w.Update(Sample{Interval: time.Millisecond, IsUnavailable: true})
}

// HasRefusedRecently reports whether this ingress is overloaded.
func (w *StorageWindow) HasRefusedRecently() bool { return w.overloadTime > 0 }

// Update returns the limits on unstored submissions. Their StorageDelay is 0 if the ingress is idle.
func (w *StorageWindow) Update(sample Sample) Limits {
	isQueueLong := sample.QueueTime > 0 && sample.QueueTime+sample.Oldest.Delay > maxQueueTime+convertToDuration(w.getPipelineDelay())
	if w.overloadTime -= sample.Interval; sample.HasRefused || isQueueLong {
		w.overloadTime = overloadTimeout
	}
	if w.fallbackTime += sample.Interval; !sample.LacksFallbackBudget {
		w.fallbackTime = 0
	}
	w.detectDelay(sample)
	sample.IsClusterOverloaded = sample.IsClusterOverloaded && !w.isDelayed
	w.updateRate(sample)
	w.delayAge += sample.Interval
	w.updateScale(sample, w.updateDelays(sample))
	w.wasClusterOverloaded = sample.IsClusterOverloaded
	if w.idleTime += sample.Interval; len(sample.Stored) > 0 || sample.UnstoredCount > 0 {
		w.idleTime = 0
	}
	if len(sample.Stored) > 0 || sample.UnstoredCount == 0 {
		w.delayAge = 0
	}
	limits := w.computeLimits(sample)
	if w.idleTime < overloadTimeout {
		limits.StorageDelay = max(convertToDuration(w.delay), sample.Oldest.Delay)
	}
	return limits
}

// detectDelay tells a sudden delay from the onset of a flood, which also stalls storage, by the rate of ordered attempts.
func (w *StorageWindow) detectDelay(sample Sample) {
	sample.updateAverage(&w.orderedRate, float64(sample.ClusterOrderedCount)/sample.Interval.Seconds(), 400*time.Millisecond)
	switch oldest := sample.Oldest; {
	case w.wasClusterOverloaded || sample.QueueTime > maxQueueTime || w.orderedRate > 2*(w.peakRate+maxBurstSize) || sample.IsUnavailable || oldest.Delay > maxStorageDelay:
		w.isDelayed = false
	case oldest.Delay > minPipelineDelay && float64(oldest.QueueLength) < w.peakRate*oldest.Delay.Seconds()/2:
		w.isDelayed = w.isDelayed || w.scale == maxScale && !w.HasRefusedRecently()
	case oldest.Delay.Seconds() < 2*w.getPipelineDelay():
		w.isDelayed = false
	}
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
		if isShort && !sample.IsClusterOverloaded {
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
	return max(w.getMinTargetLength(), baseDelayFactor*w.peakRate*w.baseDelay)
}

// updateScale corrects half of the queue's relative error per storage delay. queueLength is the result of updateDelays.
// The increase is additive and the decrease multiplicative, so the scales of the ingresses converge.
func (w *StorageWindow) updateScale(sample Sample, queueLength float64) {
	switch {
	case sample.IsUnavailable: // The clients accumulate a backlog, and the number of active ingresses will be unknown.
		w.scale = 0
	case w.isStalled(sample):
		w.scale /= 2
	case w.isProbing && w.delay > w.baseDelayAge.Seconds(): // These submissions predate the target of the probe.
	case len(sample.Stored) > 0:
		ratio := min(w.getTargetLength()/max(queueLength, 1), maxStorageDelay.Seconds()/w.delay, 4)
		// Storage needs only a quorum, so the cluster's queue hardly shows that this validator falls behind.
		// If that queue is already short, a smaller window would only spend more of the CPU time on rounds.
		if preparationTime := getMedian(slices.Sorted(slices.Values(sample.PreparationTimes))); preparationTime > 0 && ratio < 1/shortQueueFraction {
			ratio = min(ratio, max(max(maxPreparationTime.Seconds(), w.delay/3)/preparationTime.Seconds(), 0.25))
		}
		if gain := min(w.delayAge.Seconds()/w.delay, 1) / 2; ratio < 1 {
			w.scale *= math.Pow(ratio, gain)
		} else {
			w.scale += (ratio - 1) * gain
		}
	case sample.UnstoredCount == 0 && !sample.IsClusterOverloaded:
		w.scale *= 2
	}
	share, upperBound := w.getTargetShare(sample), maxScale
	if w.HasRefusedRecently() && w.wasClusterOverloaded { // The other ingresses may leave their shares unused.
		upperBound = max(upperBound, w.getTargetLength()/share)
	}
	w.scale = min(max(w.scale, minWindowSize/share), upperBound)
}

// isStalled reports whether further attempts would probably time out. A long queue that drains in order is no stall.
func (w *StorageWindow) isStalled(sample Sample) bool {
	return sample.Oldest.Delay > maxStorageDelay && sample.Oldest.Delay.Seconds() > 2*w.delay
}

// getTargetShare returns this ingress's part of the target. A sudden load reaches at least the ingresses that hints prefer.
func (w *StorageWindow) getTargetShare(sample Sample) float64 {
	ingressCount := max(sample.ActiveIngressCount, w.validatorCount/4, minPreferredCount)
	if sample.IsClusterOverloaded { // The rates then follow the windows, and not the demand.
		return w.getTargetLength() / float64(ingressCount)
	}
	return w.getTargetLength() * max(w.ownRate/max(w.rate, w.ownRate, 1), 1/float64(ingressCount))
}

// computeLimits lets a burst wait at the ingress. In an overload, only enough wait to keep the window full.
func (w *StorageWindow) computeLimits(sample Sample) Limits {
	size := max(w.scale*w.getTargetShare(sample), minWindowSize)
	maxUnstored := 1.25 * size
	if (w.isDelayed || !w.HasRefusedRecently()) && w.fallbackTime <= overloadTimeout && !w.isStalled(sample) {
		maxUnstored = max(2.5*size, float64(min(max(clusterBurstSize/max(sample.ActiveIngressCount, 1), minBurstSize), maxBurstSize)))
	}
	return Limits{MaxStarted: int(size), MaxUnstored: int(maxUnstored), MaxPending: math.MaxInt32}
}

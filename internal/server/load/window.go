package load

import "time"

const (
	// maxQueueDelay is the part of a permit's duration that the cluster's queues may cause. A longer queue forms at the
	// slowest readers, and causes pulls and wider stages. Beside slow judges, the storage may take
	// maxStorageQueueDelay.
	maxQueueDelay, maxStorageQueueDelay = 400 * time.Millisecond, 800 * time.Millisecond
	// maxBaseDelay is the longest constant delay at which the rate is kept.
	maxBaseDelay = 2500 * time.Millisecond
	// A delay shows no queue up to 1.5 times the usual one, or 1.25 times in a strict window, plus delayJitter.
	delayJitter = 20 * time.Millisecond
	// Shorter pauses than minPauseTime occur between the batches of a busy cluster.
	minPauseTime = 300 * time.Millisecond
	// maxUsualFactor bounds the ratio of the usual delay to the base delay, because a gradual overload raises the
	// former.
	maxUsualFactor = 3

	// The active ingresses share clusterBurstPerCore permits for each core of one validator, but each gets
	// minBurstPerCore.
	clusterBurstPerCore, minBurstPerCore, minBurstIngressCount = 80, 8, 4
	// Each burstRoundTrip between the validators adds as many, up to the multiple maxDistanceFactor. It is about one
	// round within a region, so the open window admits the same rate at any distance, before it has measured a load.
	burstRoundTrip, maxDistanceFactor = 10 * time.Millisecond, 12
	// loadHeadroom is the multiple of its usual load that an open window admits beside a burst.
	loadHeadroom = 2
	// See getMinSize.
	minSizePerCore, maxSizePerCore, maxSizePerValidator, minWindowSize, maxMinSize = 6, 12, 24, 2, 64

	// A strict window divides its smallest size by strictSizeDivisor, and admits no larger burst.
	strictSizeDivisor = 4
	// Groups with a priority may exceed it by priorityFactor times that size.
	priorityFactor = 8
	// It keeps its smallest size for strictLearningTime before it accepts a longer delay, which the onset of a flood also causes.
	strictLearningTime = 10 * time.Second

	// These bound the changes of the size per unit of a permit's cost, and so per delay the fractions of the size.
	minIncrease, slowIncrease, minDecrease, maxDecrease = 0.03, 0.15, 0.05, 0.75
	// sizeIncrement is added once per delay, which equalizes the windows of the ingresses.
	sizeIncrement = 0.25
	// stateTimeout is the time for which a state outlasts its cause.
	stateTimeout = 2 * time.Second
	// A limiting window halves to measure a base delay above minProbedDelay again, after probeDelayCount delays.
	minProbedDelay, probeDelayCount = 300 * time.Millisecond, 8
)

// windowSample describes the ingress at one update of its window.
type windowSample struct {
	Conditions
	interval time.Duration
	// load is the cost of the permits in the window. oldestAge leaves out large bundles.
	load      int
	oldestAge time.Duration
	// pauseTime is the part of oldestAge in which the cluster ordered blocks, but no permit of any ingress could end.
	pauseTime time.Duration
	// clusterDelay estimates the duration of a permit at the other ingresses, or is 0.
	clusterDelay           time.Duration
	hasQueue, isOverloaded bool
}

// window bounds the cost of one ingress's permits between their start and their decision. It uses only the durations
// of those permits, which no peer can forge, and which include every queue of the cluster.
//
//	State     Size                                     Ends
//	open      a burst, and twice the usual load        when a permit waits for it, or the delay exceeds getMaxDelay
//	limiting  changed by each permit that leaves it    stateTimeout after the last of those causes
//
// A limiting window doubles per delay while that is below getQueueThreshold, grows slowly up to getMaxDelay, and
// shrinks beyond it. The size follows permits that met the limit, and not a timer, so it cannot grow faster than they
// show its effect.
type window struct {
	validatorCount, coreCount int
	size, minSize             float64
	// limitingTime is what remains of stateTimeout.
	limitingTime time.Duration
	// isStrict makes getQueueThreshold the longest delay, at the cost of throughput.
	isStrict bool
	// hasSlowJudges means that the judges' time would hide the cluster's queues, so permits leave at their storage.
	hasSlowJudges bool
	// hasSteadyClients stops the slow growth, which would trade their latency for the throughput of a burst.
	hasSteadyClients bool

	// delay is the recent mean duration of a permit, and usualDelay that of an open window.
	delay, usualDelay time.Duration
	// baseDelay is the part of the delay that no queue explains. It is 0 until the first permit has left.
	baseDelay time.Duration
	// rate is the cost that leaves per second.
	rate float64
	// These cover the permits that have left since the last update.
	delaySum  time.Duration
	endedCost int
	// These are the times for which the window has been too slow at its smallest size, and full since the last probe.
	minSizeTime, fullTime time.Duration
}

func (w *window) isLimiting() bool { return w.limitingTime > 0 }

// getQueueThreshold returns the delay from which the cluster probably has a queue.
func (w *window) getQueueThreshold() time.Duration {
	usualDelay := min(max(w.usualDelay, w.baseDelay), maxUsualFactor*w.baseDelay)
	if w.isStrict {
		return usualDelay*5/4 + delayJitter
	}
	return usualDelay*3/2 + delayJitter
}

func (w *window) getMaxDelay() time.Duration {
	switch {
	case w.isStrict && w.baseDelay > 0:
		return min(w.getQueueThreshold(), w.baseDelay+maxQueueDelay)
	case w.hasSlowJudges:
		return w.baseDelay + maxStorageQueueDelay
	default:
		return w.baseDelay + maxQueueDelay
	}
}

// getHoldTime returns the age at which a stored permit leaves without its decision, which may await an absent lineage.
func (w *window) getHoldTime() time.Duration { return 2 * (w.baseDelay + maxStorageQueueDelay) }

// recordPermit takes a permit that has left the window. wasLimited means that it had waited for the window.
func (w *window) recordPermit(delay time.Duration, cost int, wasLimited bool) {
	w.delaySum, w.endedCost = w.delaySum+delay*time.Duration(cost), w.endedCost+cost
	if w.baseDelay == 0 {
		w.baseDelay = min(delay, maxBaseDelay)
	}
	maxDelay := w.getMaxDelay()
	var gain float64
	switch {
	case !w.isLimiting():
	case delay > maxDelay:
		gain = -min(max(float64(delay-maxDelay)/float64(delay), minDecrease), maxDecrease)
	case wasLimited && w.delay <= maxDelay:
		delay = max(delay, w.delay) // The proposals that avoid the slowest readers must not outweigh the others.
		threshold := min(w.getQueueThreshold(), maxDelay)
		gain = min(max(3*float64(threshold-delay)/float64(threshold), 0), 1)
		if !w.hasSteadyClients || gain > 0 {
			gain = max(gain, slowIncrease*float64(maxDelay-delay)/float64(maxDelay), minIncrease) + sizeIncrement/w.size
		}
	}
	w.size = max(w.size+gain*float64(cost), w.minSize)
}

// showsQueue reports whether the window has reached the size at which the cluster gets slower.
func (w *window) showsQueue() bool { return w.delay > w.getQueueThreshold() }

// startLimiting is called while a permit waits for the window.
func (w *window) startLimiting() { w.limitingTime = stateTimeout }

// update must be called a few times per second.
func (w *window) update(sample windowSample) {
	w.minSize = float64(w.getMinSize(sample.IngressCount))
	isPaused := sample.pauseTime >= minPauseTime && !w.isStrict
	if w.endedCost > 0 || sample.load == 0 { // A pause says nothing about the rate.
		updateAverage(
			&w.rate,
			float64(w.endedCost)/sample.interval.Seconds(),
			sample.interval,
			max(w.delay, time.Second),
		)
	}
	w.updateDelays(sample)
	w.limitingTime -= sample.interval
	switch {
	case sample.IsUnavailable: // Clients are accumulating a backlog.
		w.minSize = float64(w.getMinSize(w.validatorCount))
		w.size, w.limitingTime = w.minSize, stateTimeout
	case w.delay > w.getMaxDelay() && float64(sample.load) > w.minSize:
		if !w.isLimiting() { // The unused part of the window would postpone the effect of a decrease.
			w.size = min(w.size, max(float64(sample.load), w.rate*w.delay.Seconds()))
		}
		w.limitingTime = stateTimeout
	case isPaused && !sample.isOverloaded: // The rate must continue at the longer delay.
		w.size = max(w.size, w.computeBurstSize(sample)+w.rate*w.baseDelay.Seconds())
	case !w.isLimiting(): // Neither a burst nor a queue enlarges the window.
		usualLoad := w.rate * min(w.delay, w.getQueueThreshold()).Seconds()
		w.size = w.computeBurstSize(sample) + loadHeadroom*usualLoad
	}
	if w.fullTime += sample.interval; !sample.hasQueue || w.baseDelay < minProbedDelay {
		w.fullTime = 0
	} else if w.fullTime > probeDelayCount*max(w.delay, w.baseDelay) {
		// A pause may have raised baseDelay, which only a short queue can show.
		w.size, w.fullTime = w.size/2, 0
	}
	w.size = max(w.size, w.minSize)
}

func (w *window) computeBurstSize(sample windowSample) float64 {
	if w.isStrict {
		return w.minSize
	}
	// A flood can make more ingresses active before any credit shows that.
	ingressCount := max(sample.IngressCount, min(w.validatorCount, minBurstIngressCount))
	size := w.coreCount * max(clusterBurstPerCore/ingressCount, minBurstPerCore)
	return float64(size) * min(1+float64(sample.RoundTrip)/float64(burstRoundTrip), maxDistanceFactor)
}

// updateDelays raises baseDelay only for a cause that no queue has: a pause of all progress, whereas a bottleneck
// delivers continuously, or a delay that the smallest window has not removed. The latter also ends the effect of a
// wrong estimate.
func (w *window) updateDelays(sample windowSample) {
	switch {
	case w.endedCost > 0:
		mean := w.delaySum / time.Duration(w.endedCost)
		if w.delay == 0 {
			w.delay, w.usualDelay = mean, mean
		}
		updateAverage(&w.delay, mean, sample.interval, 200*time.Millisecond)
		w.delaySum, w.endedCost = 0, 0
	case sample.load == 0 && sample.clusterDelay > 0: // A flood must not be the first load that this ingress measures.
		if w.delay = sample.clusterDelay; w.baseDelay == 0 {
			w.baseDelay, w.usualDelay = w.delay, w.delay
		}
	case sample.load == 0:
		return
	}
	if !w.isLimiting() && !sample.IsClusterOverloaded {
		updateAverage(&w.usualDelay, w.delay, sample.interval, 4*time.Second)
	}
	if w.minSizeTime += sample.interval; w.size >= w.minSize+1 || w.delay <= w.getMaxDelay() {
		w.minSizeTime = 0
	} else if w.minSizeTime > max(3*w.delay, time.Second) && (!w.isStrict || w.minSizeTime > strictLearningTime) {
		// The smallest window may cause a queue too, so a larger one may add only half of the tolerated one.
		w.baseDelay = w.delay - min((w.getMaxDelay()-w.baseDelay)/2, w.delay/2)
	}
	if sample.pauseTime >= minPauseTime && !w.isStrict { // So few permits leave a strict window that it always has pauses.
		w.baseDelay = max(w.baseDelay, 2*sample.pauseTime)
	}
	w.baseDelay = min(w.baseDelay, max(w.delay, sample.oldestAge), maxBaseDelay)
}

// getMinSize keeps the blocks large enough to amortize a round's fixed CPU time, whatever the speed of the CPUs.
// That time grows faster with the committee than a proposal's does.
func (w *window) getMinSize(ingressCount int) int {
	sizePerCore := min(minSizePerCore+w.validatorCount/8, maxSizePerCore)
	clusterSize := w.validatorCount * min(sizePerCore*w.coreCount, maxSizePerValidator)
	size := max(min(clusterSize/max(ingressCount, minPreferredCount), maxMinSize), minWindowSize)
	if w.isStrict {
		return max(size/strictSizeDivisor, 1)
	}
	return size
}

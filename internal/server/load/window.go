package load

import "time"

const (
	// burstPerCore is the burst of one ingress for each of its cores.
	burstPerCore = 12
	// The rounds themselves take roundCoreCount cores, which do not count toward the limits of classSurge.
	roundCoreCount = 0.6
	// priorityDivisor reduces the limits of classBelowPriority.
	priorityDivisor = 4
	// Each burstRoundTrip between the validators adds another burst, up to the multiple maxDistanceFactor. It is about one
	// round within a region, so an idle cluster admits the same rate at any distance.
	burstRoundTrip, maxDistanceFactor = 10 * time.Millisecond, 16
	// See updateLimits.
	minSizePerCore, maxSizePerCore, maxSizePerValidator, minWindowSize, maxMinSize = 6, 12, 24, 2, 64
	// A window adds the fraction 1/incrementDivisor of its smallest size, which equalizes those of the ingresses.
	incrementDivisor = 8
	// Near the target delay, the size is the mean over smoothingFactor times that delay.
	smoothingFactor = 3
	// A constant delay just beyond the target must reach the smallest window soon, which shows that it is no queue.
	maxShrinkFactor = 0.875
	// stateTimeout is the time for which a state outlasts its cause.
	stateTimeout = 2 * time.Second
	// A full window halves for one delay to measure the base delay again, after probeDelayCount delays.
	probeDelayCount = 8
)

// permitClass selects the window of a permit. All proposals share the rounds, so only a shorter queue in the whole
// cluster keeps one client's proposals fast, at the cost of the others' throughput.
type permitClass int

const (
	classRegular permitClass = iota
	// classSurge is for a client that exceeds its usual load while most others keep theirs.
	classSurge
	// classBelowPriority is for a client without a priority while some group has one.
	classBelowPriority
	classCount
)

// usualFactors holds the ratio of a class's target delay to the usual one.
var usualFactors = [classCount]float64{classSurge: 1.3, classBelowPriority: 1.25}

// windowSample describes the ingress at one update of its window.
type windowSample struct {
	Conditions
	now, interval time.Duration
	// load is the cost of the permits in the window. oldestAge leaves out large bundles.
	load      int
	oldestAge time.Duration
	// pauseTime is the part of oldestAge in which the cluster ordered blocks, but no permit of any ingress could end.
	pauseTime time.Duration
	// clusterDelay estimates the duration of a permit at the other ingresses, or is 0.
	clusterDelay time.Duration
	// isStrict means that some clients have classBelowPriority.
	hasQueue, hasSlowJudges, isStrict bool
}

// window bounds the cost of one ingress's permits between their start and their end.
//
// Its size is the cost of the permits that have ended within the target delay. By Little's law, it therefore grows or
// shrinks by the ratio of the target to the actual delay, once per delay, and never faster than its effect shows.
// It also admits a burst, unless it has been full lately.
//
// Invariant: the other ingresses influence only the smallest size, so no liar lowers a rate that lasts.
type window struct {
	validatorCount, coreCount int
	delays                    delayEstimator
	// ended sums the cost of the permits that have ended.
	ended slidingSum
	// attemptTimes holds, by ingress, the time of its latest ordered attempt.
	attemptTimes         map[int]time.Duration
	minSizes, burstSizes [classCount]int
	distanceFactor       float64
	// limitingTime is what remains of stateTimeout since a permit waited for the window, and recoveryTime since an
	// outage.
	limitingTime, recoveryTime time.Duration
	// fullTime is the time for which permits have waited since the last probe, which lasts until probeEnd.
	fullTime, probeEnd time.Duration
}

func (w *window) isLimiting() bool { return w.limitingTime > 0 }

// startLimiting is called while a permit waits for the window.
func (w *window) startLimiting() { w.limitingTime = stateTimeout }

func (w *window) computeSize(class permitClass, now time.Duration) int {
	target, minSize := w.delays.getTarget(class), w.minSizes[class]
	size := w.ended.sumSince(now - target)
	if recent := w.delays.recent; recent > target*3/4 {
		// Permits end in batches, and the load would follow the peaks of so short a sum.
		if size = w.ended.sumSince(now-smoothingFactor*target) / smoothingFactor; recent > target {
			size = int(float64(size) * min(float64(target)/float64(recent), maxShrinkFactor))
		}
	}
	switch {
	case now < w.probeEnd:
		size /= 2
	case !w.isLimiting():
		size += w.burstSizes[class]
	case w.delays.recent <= target:
		size += max(minSize/incrementDivisor, 1)
	}
	return max(size, minSize)
}

// recordPermit takes a permit that has left the window.
func (w *window) recordPermit(delay time.Duration, cost int, now time.Duration) {
	w.ended.addAmount(cost, now)
	w.delays.recordPermit(delay, cost)
}

// recordAttempts takes the ingress of each attempt of a finalized block.
func (w *window) recordAttempts(ingresses []int, now time.Duration) {
	for _, ingress := range ingresses {
		w.attemptTimes[ingress] = now
	}
	w.updateLimits()
}

// update must be called a few times per second.
func (w *window) update(sample windowSample) {
	for ingress, orderedAt := range w.attemptTimes {
		if sample.now-orderedAt > stateTimeout+w.delays.recent {
			delete(w.attemptTimes, ingress)
		}
	}
	class := classRegular
	if sample.isStrict {
		class = classBelowPriority
	}
	isSmallest := w.isLimiting() && w.computeSize(class, sample.now) <= w.minSizes[class]+1 &&
		sample.load <= 2*w.minSizes[classRegular]
	w.delays.update(sample, !w.isLimiting() && !sample.IsClusterOverloaded, isSmallest)

	w.limitingTime, w.recoveryTime = w.limitingTime-sample.interval, w.recoveryTime-sample.interval
	if sample.IsUnavailable { // Clients are accumulating a backlog for all ingresses.
		w.limitingTime, w.recoveryTime = stateTimeout, stateTimeout
	}
	w.distanceFactor = min(1+float64(sample.RoundTrip)/float64(burstRoundTrip), maxDistanceFactor)
	w.updateLimits()

	// A pause may have raised the base delay, which only a short queue can show.
	if w.fullTime += sample.interval; !sample.hasQueue || w.delays.isNearBase() ||
		w.delays.getTarget(classRegular) == w.delays.minTarget {
		w.fullTime = 0
	} else if delay := max(w.delays.recent, w.delays.base); w.fullTime > probeDelayCount*delay {
		w.fullTime, w.probeEnd = 0, sample.now+delay
	}
}

// updateLimits keeps the blocks large enough to amortize a round's fixed CPU time, whatever the speed of the CPUs.
// That time grows faster with the committee than a proposal's does.
func (w *window) updateLimits() {
	ingressCount := max(len(w.attemptTimes), minPreferredCount)
	if w.recoveryTime > 0 {
		ingressCount = w.validatorCount
	}
	computeMinSize := func(coreCount float64) int {
		sizePerCore := float64(min(minSizePerCore+w.validatorCount/8, maxSizePerCore))
		clusterSize := w.validatorCount * int(min(sizePerCore*coreCount, maxSizePerValidator))
		return max(min(clusterSize/ingressCount, maxMinSize), minWindowSize)
	}
	coreCount := float64(w.coreCount)
	w.minSizes[classRegular] = computeMinSize(coreCount)
	w.minSizes[classSurge] = computeMinSize(coreCount - roundCoreCount)
	w.minSizes[classBelowPriority] = max(w.minSizes[classRegular]/priorityDivisor, 1)

	w.burstSizes[classRegular] = int(w.distanceFactor * burstPerCore * coreCount)
	w.burstSizes[classSurge] = int(w.distanceFactor * burstPerCore * (coreCount - roundCoreCount))
	w.burstSizes[classBelowPriority] = w.burstSizes[classSurge] / priorityDivisor
}

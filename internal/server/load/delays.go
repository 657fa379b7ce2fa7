package load

import (
	"cmp"
	"time"
)

const (
	// The target of a permit's duration is at least minTargetDelay, or minStorageTargetDelay beside slow judges, and
	// targetRoundTripCount round trips. A longer queue forms at the slowest readers, and causes pulls and wider stages.
	minTargetDelay, minStorageTargetDelay = 600 * time.Millisecond, 900 * time.Millisecond
	targetRoundTripCount                  = 16
	// maxBaseDelay is the longest constant delay at which the rate is kept.
	maxBaseDelay = 2500 * time.Millisecond
	// delayJitter is added to each multiple of the usual delay.
	delayJitter = 20 * time.Millisecond
	// Shorter pauses than minPauseTime occur between the batches of a busy cluster.
	minPauseTime = 300 * time.Millisecond
	// maxUsualFactor bounds the ratio of the usual delay to the base delay, because a gradual overload raises the
	// former.
	maxUsualFactor = 3
	// A priority accepts a longer usual delay after strictLearningTime, because the onset of a flood also causes one.
	strictLearningTime = 10 * time.Second
)

// delayEstimator divides the durations of one ingress's permits into the part that a queue causes and the rest. No peer
// can forge those durations, and they include every queue of the cluster.
//
// Invariant: base rises only for a cause that no queue has: a pause of all progress, whereas a bottleneck delivers
// continuously, or a delay that the smallest window has not removed. The latter also ends the effect of a wrong
// estimate.
type delayEstimator struct {
	// recent is the mean duration of the latest permits, and usual that of permits which had no need to wait.
	recent, usual time.Duration
	// base is the part of recent that no queue explains. It is 0 until this or other ingresses have measured one.
	base time.Duration
	// isMeasured means that an own permit has ended.
	isMeasured bool
	// minTarget follows the distance and the judges.
	minTarget time.Duration
	// These cover the permits that have ended since the last update.
	sum       time.Duration
	endedCost int
	// These are the times for which the smallest window has exceeded the targets of classRegular and classBelowPriority.
	slowTime, strictSlowTime time.Duration
}

func (d *delayEstimator) recordPermit(delay time.Duration, cost int) {
	d.sum, d.endedCost = d.sum+delay*time.Duration(cost), d.endedCost+cost
	if !d.isMeasured { // The estimate of the others' delay may stem from new connections, or from a catch-up.
		d.base = min(max(cmp.Or(d.usual, delay), delay/maxUsualFactor), delay, maxBaseDelay)
		d.usual, d.isMeasured = d.base, true
	}
}

func (d *delayEstimator) scaleUsual(factor float64) time.Duration {
	return time.Duration(factor*float64(min(max(d.usual, d.base), maxUsualFactor*d.base))) + delayJitter
}

// showsQueue reports whether the load has reached the size at which the cluster gets slower.
func (d *delayEstimator) showsQueue() bool { return d.recent > d.scaleUsual(1.5) }

func (d *delayEstimator) isNearBase() bool { return d.recent < d.base*6/5 }

// getTarget returns the duration of a permit at which the window of class neither grows nor shrinks.
func (d *delayEstimator) getTarget(class permitClass) time.Duration {
	target := max(d.minTarget, d.base*3/2)
	if d.isNearBase() { // This speeds up the growth if a proxy hides the distance.
		target = max(target, 2*d.base)
	}
	switch {
	case class == classRegular:
		return target
	case class == classSurge && d.recent < d.scaleUsual(1):
		return min(target, d.scaleUsual(2))
	default:
		return min(target, d.scaleUsual(usualFactors[class]))
	}
}

// getHoldTime returns the age at which a stored permit ends without its decision, which may await an absent lineage.
func (d *delayEstimator) getHoldTime() time.Duration { return 2*d.base + 1600*time.Millisecond }

// update takes isUsual if no permit has waited lately, and isSmallest if the window is too.
func (d *delayEstimator) update(sample windowSample, isUsual, isSmallest bool) {
	if d.minTarget = minTargetDelay; sample.hasSlowJudges {
		d.minTarget = minStorageTargetDelay
	}
	d.minTarget = min(d.minTarget+targetRoundTripCount*sample.RoundTrip, 2*maxBaseDelay)
	switch {
	case d.endedCost > 0:
		mean := d.sum / time.Duration(d.endedCost)
		if d.recent == 0 {
			d.recent, d.usual = mean, mean
		}
		updateAverage(&d.recent, mean, sample.interval, 200*time.Millisecond)
		d.sum, d.endedCost = 0, 0
	case sample.load == 0 && sample.clusterDelay > 0 && !sample.IsUnavailable:
		// A flood must not be the first load that this ingress measures. Only own permits lower a measured base,
		// because a validator that catches up finalizes blocks faster than the cluster.
		if d.recent = sample.clusterDelay; d.isMeasured {
			d.recent = max(d.recent, d.base)
		} else {
			d.usual = cmp.Or(d.usual, d.recent)
			d.base = d.usual
		}
	case sample.load == 0:
		return
	}
	if d.recent < d.usual { // The first permits of new connections are slow.
		updateAverage(&d.usual, d.recent, sample.interval, 2*time.Second)
	} else if isUsual {
		updateAverage(&d.usual, d.recent, sample.interval, 4*time.Second)
	}
	// The smallest window may cause a queue too, so these estimates stay below the delay.
	if d.slowTime += sample.interval; !isSmallest || d.recent <= d.getTarget(classRegular) {
		d.slowTime = 0
	} else if d.slowTime > max(3*d.recent, time.Second) && (!sample.isStrict || d.slowTime > strictLearningTime) {
		d.base = max(d.base, d.recent*4/5)
	}
	if d.strictSlowTime += sample.interval; !sample.isStrict || !isSmallest ||
		d.recent <= d.getTarget(classBelowPriority) {
		d.strictSlowTime = 0
	} else if d.strictSlowTime > strictLearningTime {
		d.usual, d.base = d.recent*7/8, max(d.base, d.recent/maxUsualFactor)
	}
	if sample.pauseTime >= minPauseTime && !sample.isStrict { // So small a window always has pauses.
		d.base = max(d.base, 2*sample.pauseTime)
	}
	d.base = min(d.base, max(d.recent, sample.oldestAge), maxBaseDelay)
}

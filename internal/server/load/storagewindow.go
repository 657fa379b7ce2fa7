package load

import (
	"math"
	"time"
)

const (
	// The active ingresses share clusterBurstSize, within these bounds for each.
	clusterBurstSize           = 960
	minBurstSize, maxBurstSize = 64, 384
	minWindowSize              = 16
	// maxStorageDelay is the longest constant delay at which the rate is kept.
	maxStorageDelay = 2500 * time.Millisecond
	maxTargetDelay  = 2 * time.Second
	// baseTargetDelay leaves room for the long rounds of the highest throughput, and is below the delay at which peers pull evidence.
	baseTargetDelay                  = 250 * time.Millisecond
	minAssumedDelay, maxAssumedDelay = 100 * time.Millisecond, time.Second
	// overloadTimeout is the time without a refusal after which an overload has ended.
	overloadTimeout = 2 * time.Second
	// minUtilization is the fraction of the cluster's peak rate below which the target delay rises.
	minUtilization = 0.65
)

// Sample describes the interval since the previous one.
type Sample struct {
	Interval time.Duration
	// StoredCount of this validator's submissions reached storage, after TotalDelay in sum.
	StoredCount int
	TotalDelay  time.Duration
	// WaitingTime is the age of its oldest unstored submissions, outliers aside.
	WaitingTime time.Duration
	// These count the submissions of all ingresses.
	ClusterOrderedCount, ClusterStoredCount int
	// ClusterPackedBytes is the size of the bundles that were decided.
	ClusterPackedBytes uint64
	// LacksFallbackBudget means that this validator's late proposals wait for its budget of widened panels.
	LacksFallbackBudget bool
	ActiveIngressCount  int
	HasRefused          bool
	// IsClusterOverloaded means that more validators than may lie report HasRefusedRecently.
	IsClusterOverloaded bool
	// MedianDelay is the storage delay of the active ingresses.
	MedianDelay time.Duration
}

// updateAverage moves an exponentially weighted moving average with the given time constant toward value.
func (s Sample) updateAverage(average *float64, value float64, timeConstant time.Duration) {
	*average += (value - *average) * float64(s.Interval) / float64(s.Interval+timeConstant)
}

// StorageWindow bounds one ingress's submissions that await storage. Their delay includes every queue of a quorum
// (network, CPU, disk, ordering) and no judge time, and no other ingress can raise it by withholding evidence.
//
// Normally the window holds a burst plus the recent rate at the current delay, so a longer delay alone refuses nothing.
// A refusal means that the queue has grown beyond that. The window then holds what the cluster stores within a target delay.
type StorageWindow struct {
	// Rates are per second, and delays in seconds. The normal ones are frozen during an overload.
	rate, normalRate, clusterRate, peakClusterRate float64
	orderedRate, normalOrderedRate                 float64
	delay, normalDelay, targetDelay                float64
	// overloadTime is what remains of overloadTimeout, and idleTime the time since the last submission.
	overloadTime, idleTime time.Duration
	// isSurging means that the cluster orders far more than it normally does.
	isOverloaded, isSurging bool
	hasOwnSamples           bool
	// fallbackTime is the time for which the fallback budget has been used up.
	fallbackTime time.Duration
}

// Update returns the size of the window and the current storage delay, which is 0 if the ingress is idle.
func (w *StorageWindow) Update(sample Sample) (size int, delay time.Duration) {
	if w.overloadTime -= sample.Interval; sample.HasRefused {
		w.overloadTime = overloadTimeout
	}
	w.isOverloaded = w.HasRefusedRecently() || sample.IsClusterOverloaded
	if w.idleTime += sample.Interval; sample.StoredCount > 0 || sample.WaitingTime > 0 {
		w.idleTime = 0
	}
	w.updateAverages(sample)
	if w.idleTime < overloadTimeout {
		delay = max(time.Duration(w.delay*float64(time.Second)), sample.WaitingTime)
	}
	if sample.WaitingTime > maxStorageDelay { // Further attempts would probably time out.
		return 1, delay
	}
	if w.fallbackTime += sample.Interval; !sample.LacksFallbackBudget {
		w.fallbackTime = 0
	} else if w.fallbackTime > overloadTimeout {
		// Admissions refill that budget, so only bursts and growth are refused.
		return minBurstSize + int(w.normalRate*min(w.delay, maxStorageDelay.Seconds())), delay
	}
	minTargetDelay := max(1.5*w.normalDelay, baseTargetDelay.Seconds())
	if !w.isOverloaded {
		w.targetDelay = minTargetDelay
		if w.isSurging && sample.WaitingTime.Seconds() > minTargetDelay {
			return minBurstSize + int(2*w.normalRate*sample.WaitingTime.Seconds()), delay
		}
		// Clients may shift load here from other ingresses.
		rate := 1.5*w.normalRate + w.normalOrderedRate/float64(max(sample.ActiveIngressCount/2, minPreferredCount))
		burstSize := min(max(clusterBurstSize/max(sample.ActiveIngressCount, 1), minBurstSize), maxBurstSize)
		return burstSize + int(rate*min(delay+sample.Interval, maxStorageDelay).Seconds()), delay
	}
	// If a smaller window lowers the throughput, the delay does not come from a queue.
	if w.clusterRate < max(minUtilization*w.peakClusterRate, 0.9*w.normalOrderedRate) && 2*w.delay > w.targetDelay {
		w.targetDelay *= 1 + sample.Interval.Seconds()
	} else {
		sample.updateAverage(&w.targetDelay, minTargetDelay, time.Second)
	}
	w.targetDelay = min(w.targetDelay, maxTargetDelay.Seconds())
	rate := max(w.rate, w.clusterRate/float64(max(sample.ActiveIngressCount, minPreferredCount)))
	return max(int(math.Ceil(rate*w.targetDelay))+1, minWindowSize), delay
}

// HasRefusedRecently reports whether this ingress is overloaded.
func (w *StorageWindow) HasRefusedRecently() bool { return w.overloadTime > 0 }

func (w *StorageWindow) updateAverages(sample Sample) {
	sample.updateAverage(&w.clusterRate, float64(sample.ClusterStoredCount)/sample.Interval.Seconds(), time.Second)
	sample.updateAverage(&w.peakClusterRate, w.clusterRate, 5*time.Second)
	w.peakClusterRate = max(w.peakClusterRate, w.clusterRate)
	sample.updateAverage(&w.orderedRate, float64(sample.ClusterOrderedCount)/sample.Interval.Seconds(), 500*time.Millisecond)
	if w.isSurging = w.orderedRate > 2*(w.normalOrderedRate+maxBurstSize); !w.isOverloaded {
		sample.updateAverage(&w.normalOrderedRate, w.orderedRate, 4*time.Second)
	}
	// The first own samples may come from an overload. Liars can choose the median, so it is clamped.
	if w.hasOwnSamples = w.hasOwnSamples || sample.StoredCount > 0; !w.hasOwnSamples && sample.MedianDelay > 0 {
		w.updateDelay(sample, min(max(sample.MedianDelay, minAssumedDelay), maxAssumedDelay).Seconds())
	}
	if sample.StoredCount == 0 && sample.WaitingTime > 0 {
		return // A stall says nothing about the capacity.
	}
	rate := float64(sample.StoredCount) / sample.Interval.Seconds()
	sample.updateAverage(&w.rate, rate, 400*time.Millisecond)
	if !w.isOverloaded {
		sample.updateAverage(&w.normalRate, rate, 4*time.Second)
	}
	if sample.StoredCount > 0 {
		w.updateDelay(sample, sample.TotalDelay.Seconds()/float64(sample.StoredCount))
	}
}

func (w *StorageWindow) updateDelay(sample Sample, delay float64) {
	if w.delay == 0 {
		w.delay, w.normalDelay = delay, delay
	}
	sample.updateAverage(&w.delay, delay, 200*time.Millisecond)
	if !w.isOverloaded && !w.isSurging || delay < w.normalDelay {
		sample.updateAverage(&w.normalDelay, delay, 4*time.Second)
	}
}

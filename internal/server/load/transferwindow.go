package load

import (
	"math/rand/v2"
	"time"
)

const (
	// minTransferFactor bounds one decrease of the window.
	minTransferFactor = 0.25
	// TransferIdleTimeout is the longest pause, and the time without a large bundle after which the window begins anew.
	TransferIdleTimeout = 30 * time.Second
)

// GetTargetTransferDelay leaves a large bundle the time for a pull, and for its hedge, after a lost push.
func GetTargetTransferDelay(evidenceTimeoutMs int64) time.Duration {
	return min(time.Duration(evidenceTimeoutMs)*time.Millisecond/5, maxBaseDelay)
}

// TransferLimits apply to the large bundles of one ingress.
type TransferLimits struct {
	// TargetDelay is the time in which a large bundle should be stored. A quarter of it is left beyond any base delay. With 0, only the memory bounds them.
	TargetDelay time.Duration
	// IngressCount is the number of ingresses whose large bundles share the links.
	IngressCount int
}

// transferWindow bounds the bytes of an ingress's large bundles that await storage by what the links carry in the target delay.
// It begins at one bundle, and uses only this ingress's own delays, which no other can forge. Even one bundle per ingress
// can be too much, so a window below a bundle's size makes the ingress pause in proportion.
type transferWindow struct {
	random    *rand.Rand
	sizeBytes float64
	// baseDelay is the shortest delay since the window was smallest, which is taken for that of distance.
	baseDelay                         time.Duration
	decreasedAt, endedAt, pausedUntil time.Duration
}

// applyLimits forgets the measurements in an outage, and ignores the bundles that it has delayed.
func (w *transferWindow) applyLimits(isUnavailable bool, now time.Duration) {
	if isUnavailable {
		w.sizeBytes, w.pausedUntil, w.decreasedAt = 0, 0, now
	}
}

func (w *transferWindow) allowsStart(limits TransferLimits, bundleBytes, startedBytes int64, now time.Duration) bool {
	if startedBytes == 0 && now-max(w.endedAt, w.pausedUntil) > TransferIdleTimeout {
		w.sizeBytes = 0
	}
	return limits.TargetDelay == 0 || now >= w.pausedUntil && (startedBytes == 0 || float64(startedBytes+bundleBytes) <= w.sizeBytes)
}

// recordEnd takes a bundle that was stored or abandoned. startedBytes includes it.
func (w *transferWindow) recordEnd(limits TransferLimits, bundleBytes, startedBytes int64, pushedAt, now time.Duration) {
	if limits.TargetDelay == 0 {
		return
	}
	size, delay := float64(bundleBytes), now-pushedAt
	if w.endedAt = now; w.sizeBytes == 0 {
		w.sizeBytes, w.baseDelay = size, maxBaseDelay
	}
	// minBytes lets one bundle travel in the whole cluster, so no window can remove the delay that remains then.
	minBytes := size / float64(max(limits.IngressCount, 1))
	if startedBytes == bundleBytes && w.sizeBytes <= minBytes {
		w.baseDelay = maxBaseDelay
	}
	w.baseDelay = min(w.baseDelay, delay)
	switch ratio := float64(delay-w.baseDelay) / float64(max(limits.TargetDelay-w.baseDelay, limits.TargetDelay/4)); {
	case ratio < 1:
		w.sizeBytes = max(w.sizeBytes, min(w.sizeBytes+2*min(size, w.sizeBytes)*(1-ratio), 3*float64(startedBytes)))
	case pushedAt >= w.decreasedAt: // Earlier bundles do not show the effect of the last decrease.
		w.sizeBytes = max(min(w.sizeBytes, float64(startedBytes))*max(1/ratio, minTransferFactor), minBytes)
		w.decreasedAt = now
	}
	if w.sizeBytes < size { // Equal pauses would end together, and overload the links again.
		w.pausedUntil = now + time.Duration(2*w.random.Float64()*min(float64(delay)*(size/w.sizeBytes-1), float64(TransferIdleTimeout/2)))
	}
}

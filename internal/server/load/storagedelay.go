package load

import (
	"slices"
	"time"
)

// maxUnconfirmedBaseDelay is the storage delay that postpones refusals although no stored submission has shown it.
const maxUnconfirmedBaseDelay = 500 * time.Millisecond

// storageMonitor measures how fast this ingress's submissions reach storage, which sets its clients' timeouts and
// the length of its queue.
type storageMonitor struct {
	// rate counts stored submissions per second. delay is the mean time from the start, and waitTime that before it.
	rate            float64
	delay, waitTime time.Duration
	// These cover the permits that were stored since the last update.
	count             int
	delaySum, waitSum time.Duration
	// overtakenUntil is the start of the newest stored permit.
	overtakenUntil time.Duration
	// activeTime is what remains of stateTimeout since the last submission.
	activeTime time.Duration
}

func (m *storageMonitor) recordPermit(permit *Permit, now time.Duration) {
	m.count, m.delaySum, m.waitSum = m.count+1, m.delaySum+now-permit.startedAt, m.waitSum+permit.GetWaitTime()
	m.overtakenUntil = max(m.overtakenUntil, permit.startedAt)
}

// update returns the longest wait for storage among the started permits. It ignores outliers, as after a lost push:
// permits that a later one has overtaken, and that have waited far longer than all but outlierCount.
func (m *storageMonitor) update(started []*Permit, now, interval time.Duration) (longestWait time.Duration) {
	if m.activeTime -= interval; m.count > 0 || len(started) > 0 {
		m.activeTime = stateTimeout
	}
	if count := time.Duration(m.count); count > 0 {
		updateAverage(&m.delay, m.delaySum/count, interval, 200*time.Millisecond)
		updateAverage(&m.waitTime, m.waitSum/count, interval, 200*time.Millisecond)
	}
	updateAverage(&m.rate, float64(m.count)/interval.Seconds(), interval, max(2*m.delay, time.Second))
	m.count, m.delaySum, m.waitSum = 0, 0, 0
	const outlierCount, outlierFactor = 3, 4
	unstored := slices.DeleteFunc(
		slices.Clone(started),
		func(permit *Permit) bool { return permit.state != permitUnstored },
	)
	for _, permit := range unstored {
		if age := now - permit.startedAt; permit.startedAt >= m.overtakenUntil ||
			len(unstored) > outlierCount && age <= outlierFactor*(now-unstored[outlierCount].startedAt) {
			return age
		}
	}
	return 0
}

// isStalled reports whether further attempts would probably time out, given the result of update.
func (m *storageMonitor) isStalled(longestWait, baseDelay time.Duration) bool {
	// The present pause also raises baseDelay, and must not excuse itself for as long again.
	return longestWait > min(baseDelay, max(m.delay, maxUnconfirmedBaseDelay))+maxBaseDelay
}

// getDelay returns the time from a submission's arrival to its storage, or 0 if the ingress is idle.
func (m *storageMonitor) getDelay(longestWait time.Duration) time.Duration {
	if m.activeTime <= 0 {
		return 0
	}
	return max(m.delay, longestWait) + m.waitTime
}

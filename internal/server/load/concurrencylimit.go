package load

import (
	"math"
	"time"
)

const (
	// minConcurrency applies unless two consecutive episodes have admitted exactly one call.
	minConcurrency = 2
	// recoveryFactor restores the concurrency after a rate limit, in each call of Tick.
	recoveryFactor = 1.15
	// A hold lasts at most maxHoldFactor times its pause, and at most maxHoldTime.
	maxHoldFactor = 16
	maxHoldTime   = 10 * time.Minute
)

// concurrencyLimit learns from rate limits how many calls the provider takes at a time.
//
// An episode begins with a rate limit, and ends with the longest delay that its errors name. Its admitted calls are
// those that were running at its beginning and got no rate limit.
//
// Invariants:
//
//  1. The limit does not rise during an episode, so no pause ends with a burst.
//  2. After an episode, the limit stays at its admitted count for a hold as long as its pause. The hold doubles
//     whenever the rise after the previous one causes the next episode. A provider that allows a fixed concurrency
//     therefore pauses the judge for a share of the time that falls to 1/17, whatever delay it names.
//
// journal/bugs/v6-5-burst-after-retry-after.md has the alternatives.
type concurrencyLimit struct {
	value float64
	// The latest episode lasts from startedAt to endsAt. holdFactor is 0 before the first.
	startedAt, endsAt         time.Duration
	admittedCount, holdFactor int
	// previousAdmittedCount is that of the episode before.
	previousAdmittedCount int
	// startCount numbers the starts of calls. Those up to lastEarlierStart precede the latest episode.
	startCount, lastEarlierStart uint64
}

func newConcurrencyLimit() concurrencyLimit { return concurrencyLimit{value: math.MaxInt32} }

// getHoldEnd has no hold if no call was admitted, because the concurrency then was not the cause.
func (l *concurrencyLimit) getHoldEnd() time.Duration {
	if l.admittedCount == 0 {
		return l.endsAt
	}
	return l.endsAt + min(time.Duration(l.holdFactor)*(l.endsAt-l.startedAt), maxHoldTime)
}

func (l *concurrencyLimit) recordStart(call *Call) {
	l.startCount++
	call.startNumber = l.startCount
}

// recordRateLimit takes a call that has ended now, beside runningCount others.
func (l *concurrencyLimit) recordRateLimit(call *Call, now, delay time.Duration, runningCount int) {
	switch {
	case l.holdFactor == 0 || call.startedAt >= l.endsAt:
		holdEnd, holdFactor := l.getHoldEnd(), 1
		if l.admittedCount > 0 && now >= holdEnd && now < holdEnd+maxHoldTime {
			holdFactor = min(2*l.holdFactor, maxHoldFactor)
		}
		l.previousAdmittedCount, l.lastEarlierStart = l.admittedCount, l.startCount
		l.startedAt, l.admittedCount, l.holdFactor = now, runningCount, holdFactor
	case call.startNumber <= l.lastEarlierStart: // A later call has failed only because of the pause.
		l.admittedCount = max(l.admittedCount-1, 0)
	}
	l.endsAt, l.value = max(l.endsAt, now+delay), float64(max(l.admittedCount, minConcurrency))
	if l.admittedCount == 1 && l.previousAdmittedCount == 1 {
		l.value = 1
	}
}

// raiseValue multiplies the limit by factor and adds 1, unless an episode or its hold lasts.
func (l *concurrencyLimit) raiseValue(now time.Duration, factor float64) {
	if now >= l.getHoldEnd() {
		l.value = min(l.value*factor+1, math.MaxInt32)
	}
}

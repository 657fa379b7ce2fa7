package load

import (
	"slices"
	"testing"
	"time"

	"github.com/pilgrim-cloud/declog/judge"
)

// providerModel runs a backlog through a JudgeQueue as the voter and an agent's endpoint do: a call during a delay
// fails without a request, and a failed call is added again after that delay.
type providerModel struct {
	// isRefused decides on a request beside runningCount others.
	isRefused                func(now time.Duration, runningCount int) bool
	callDuration, retryAfter time.Duration

	queue                                    *JudgeQueue
	now, delayEndsAt                         time.Duration
	timers                                   map[time.Duration][]func()
	runningCount, refusedCount, successCount int
}

const modelStep = 10 * time.Millisecond

func (m *providerModel) runAfter(delay time.Duration, callback func()) {
	m.timers[m.now+max(delay, modelStep)] = append(m.timers[m.now+max(delay, modelStep)], callback)
}

func (m *providerModel) startCall(call *Call) {
	fail := func(delay time.Duration) {
		m.runAfter(modelStep, func() {
			m.delayEndsAt = max(m.delayEndsAt, m.now+delay)
			m.queue.FinishCall(call, &judge.TransientError{IsRateLimit: true, RetryAfter: delay}, m.now)
			m.runAfter(delay, func() { m.queue.AddCall(call, m.now) })
		})
	}
	switch {
	case m.now < m.delayEndsAt:
		fail(m.delayEndsAt - m.now - modelStep)
	case m.isRefused(m.now, m.runningCount):
		m.refusedCount++
		fail(m.retryAfter)
	default:
		m.runningCount++
		m.runAfter(m.callDuration, func() {
			m.runningCount, m.successCount = m.runningCount-1, m.successCount+1
			m.queue.FinishCall(call, nil, m.now)
		})
	}
}

// runBacklog ends once callCount calls have succeeded, and returns the time.
func (m *providerModel) runBacklog(callCount, maxConcurrency int) time.Duration {
	m.queue, m.timers = NewJudgeQueue(func() int { return maxConcurrency }), map[time.Duration][]func(){}
	for range callCount {
		call := &Call{Deadline: 100 * time.Hour}
		call.Start = func() { m.startCall(call) }
		m.queue.AddCall(call, 0)
	}
	for m.successCount < callCount && m.now < 10*time.Hour {
		m.now += modelStep
		for _, callback := range slices.Clone(m.timers[m.now]) {
			callback()
		}
		if delete(m.timers, m.now); m.now%(200*time.Millisecond) == 0 {
			m.queue.Tick(m.now)
		}
	}
	return m.now
}

// V6-5.
func TestFixedConcurrencyOfAProviderIsUsedWhateverDelayItNames(t *testing.T) {
	for _, limit := range []int{1, 2, 20} {
		for _, retryAfter := range []time.Duration{250 * time.Millisecond, time.Second, 10 * time.Second} {
			m := &providerModel{callDuration: 300 * time.Millisecond, retryAfter: retryAfter}
			m.isRefused = func(_ time.Duration, runningCount int) bool { return runningCount >= limit }
			const roundCount = 1000
			elapsed, least := m.runBacklog(roundCount*limit, 64), roundCount*m.callDuration
			if t.Logf(
				"limit %d, delay %v: %v, %d refusals",
				limit,
				retryAfter,
				elapsed,
				m.refusedCount,
			); elapsed > least*5/4 {
				t.Errorf(
					"with the limit %d and a delay of %v the backlog took %v, expected about %v",
					limit,
					retryAfter,
					elapsed,
					least,
				)
			}
		}
	}
}

func TestQuotaPerMinuteIsUsedInFull(t *testing.T) {
	const quota, minuteCount = 500, 20
	usedCounts := map[time.Duration]int{}
	m := &providerModel{callDuration: 2 * time.Second, retryAfter: 10 * time.Second}
	m.isRefused = func(now time.Duration, _ int) bool {
		usedCounts[now/time.Minute]++
		return usedCounts[now/time.Minute] > quota
	}
	elapsed := m.runBacklog(quota*minuteCount, 64)
	if t.Logf("%v, %d refusals", elapsed, m.refusedCount); elapsed > (minuteCount+1)*time.Minute {
		t.Errorf("the quota of %d minutes took %v", minuteCount, elapsed)
	}
}

func TestConcurrencyReturnsSoonAfterAProviderHasRefusedEverything(t *testing.T) {
	m := &providerModel{callDuration: time.Second, retryAfter: time.Minute}
	m.isRefused = func(now time.Duration, _ int) bool { return now < time.Minute }
	elapsed := m.runBacklog(640, 64)
	if t.Logf("%v, %d refusals", elapsed, m.refusedCount); elapsed > time.Minute+15*time.Second {
		t.Errorf("the backlog took %v, expected the minute of the delay, 10 s of calls and a short rise", elapsed)
	}
}

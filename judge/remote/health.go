package remote

import (
	"cmp"
	"context"
	"fmt"
	"slices"
	"strings"
	"time"

	"github.com/pilgrim-cloud/declog/internal/protocol/probe"
	"github.com/pilgrim-cloud/declog/judge"
)

const (
	checkInterval = 100 * time.Millisecond
	// minSilence is the time without an answer after which an overdue call causes a probe.
	minSilence = time.Second
	// A probe is overdue after probeSlack plus twice the usual duration of a probe.
	probeSlack = 2 * time.Second
	// While probes are unanswered, a failed endpoint gets another after recoveryProbeInterval, and one that never answered after firstProbeInterval.
	recoveryProbeInterval, firstProbeInterval = 2 * time.Second, 8 * time.Second
	maxProbeFailures                          = 3
	// lossDelay is the time that a recovered endpoint has to answer its earlier requests, as one does that was only paused.
	lossDelay = 500 * time.Millisecond
	// minRateLimitDuration is the time without an assessment after which a rate limit is reported.
	minRateLimitDuration = 2 * time.Second
	// caseLimitLifetime is how long after its delay a rate limit on a case counts, if no further case is sent.
	caseLimitLifetime = 5 * time.Second
)

// health decides whether an endpoint works. Only the probe case and a reference case can show a failure, because clients choose the other cases.
// Each probe has its own connection and takes no slot. See journal/decisions/provider-failures.md.
//
//	State      Fields        New cases  Ends when
//	working                  yes        a call fails, or is overdue on a silent connection: suspected
//	suspected  probes        yes        an answer: working. Three probes fail, or one is overdue without any answer: failed
//	failed     fault         no         an answer: recovered. Meanwhile, if isConcurrent, its calls move to other endpoints
//	recovered  recoveredAt   yes        lossDelay passes: working. If it has lost a probe, its earlier calls are repeated
type health struct {
	reference
	fault                   error
	isCheckScheduled        bool
	answeredAt, recoveredAt time.Time
	callDuration            peakDuration
	// isConcurrent is set once the agent has stated resumable, or has answered a request while an earlier call was in progress.
	isConcurrent bool
	// isLatestCaseAssessed makes an unusable answer to the probe case pass.
	isLatestCaseAssessed bool
	// rateLimitedAt is the time of the first rate limit since the last assessment, or zero.
	rateLimitedAt time.Time
	// Until caseLimitedUntil, only the assessment of a case resets rateLimitedAt, because the small probe can pass a limit on tokens.
	caseLimitedUntil time.Time
	// nextReconnectAt makes the intervals between the replacements of silent connections double.
	nextReconnectAt time.Time

	// probes holds those in progress, oldest first.
	probes            []*call
	probeDuration     peakDuration
	probeFailureCount int
	// probeResult is that of the probe that ended last, which ran from probeStartedAt to probeEndedAt.
	probeResult                                           callResult
	probeStartedAt, probeEndedAt                          time.Time
	isProbeRequested, hasLostProbe, hasUnreportedRecovery bool
	// probePassedAt is the start of the probe that was assessed last, and probeFailedAt the time of the latest failure of one.
	probePassedAt, probeFailedAt time.Time
	endedProbeCount              int
}

// peakDuration is a decaying maximum, or 0 without a sample. One outlier can about double it.
type peakDuration struct{ time.Duration }

func (p *peakDuration) addSample(sample time.Duration) {
	if p.Duration > 0 {
		sample = min(sample, 2*p.Duration+minSilence/2)
	}
	p.Duration = max(sample, p.Duration-(p.Duration-sample)/16, 1)
}

func (e *endpoint) getProbeTimeout() time.Duration {
	if e.probeDuration.Duration == 0 {
		return e.agent.options.JudgeTimeout
	}
	return probeSlack + 2*e.probeDuration.Duration
}

// getFault also reports a lasting rate limit.
func (e *endpoint) getFault(now time.Time) error {
	if e.fault == nil && !e.rateLimitedAt.IsZero() && now.Sub(e.rateLimitedAt) >= minRateLimitDuration {
		return newOverloadError(e.config.Address + " is rate-limited")
	}
	return e.fault
}

func (e *endpoint) setFault(cause string) {
	if e.fault == nil {
		e.logger.Warn("the agent's endpoint has failed", "cause", cause)
	}
	e.fault, e.recoveredAt, e.hasUnreportedRecovery = fmt.Errorf("%w: %s %s", ErrUnavailable, e.config.Address, cause), time.Time{}, false
	e.probeFailedAt = e.agent.getHealthTime()
	e.agent.notifyWaiters()
}

// recordAnswer takes a response that shows the endpoint to work.
func (e *endpoint) recordAnswer(kind resultKind) {
	e.answeredAt, e.probeFailureCount = e.agent.getHealthTime(), 0
	if kind != resultRateLimited && !e.answeredAt.Before(e.caseLimitedUntil) {
		e.rateLimitedAt = time.Time{}
	} else if kind == resultRateLimited && e.rateLimitedAt.IsZero() {
		e.rateLimitedAt = e.answeredAt
	}
	if e.fault != nil && !e.isClosed {
		e.logger.Warn("the agent's endpoint has recovered")
		e.fault, e.recoveredAt = nil, e.answeredAt
	}
}

// observeConcurrency takes the start of a request that the agent has just answered.
func (e *endpoint) observeConcurrency(startedAt time.Time) {
	e.isConcurrent = e.isConcurrent || e.isResumable ||
		slices.ContainsFunc(e.connections, func(c *connection) bool { return c.hasCallBefore(startedAt.Add(-checkInterval)) })
}

func (e *endpoint) observeCall(result callResult, duration time.Duration) {
	switch result.kind {
	case resultAssessed:
		e.callDuration.addSample(duration)
		e.nextReconnectAt, e.caseLimitedUntil = time.Time{}, time.Time{}
		e.agent.hasAssessedCase, e.isLatestCaseAssessed = true, true
		if e.referenceResult == referenceRefused {
			e.referenceResult = referenceUnknown
		}
		e.recordAnswer(result.kind)
	case resultRateLimited:
		e.recordAnswer(result.kind)
		e.caseLimitedUntil = e.answeredAt.Add(judge.GetRetryDelay(result.err) + caseLimitLifetime)
	case resultCaseError, resultTimeout, resultFailed:
		if e.hasUnreportedRecovery, e.isLatestCaseAssessed = false, false; result.isUnusableAnswer() {
			e.agent.initialUnusableCount++
		}
		e.requestProbe()
	}
}

func (e *endpoint) requestProbe() {
	e.isProbeRequested = true
	e.startDueProbe(e.agent.getHealthTime())
	e.scheduleCheck()
}

// findProbeResult returns the result of a probe that started at requestedAt or later, or the reason for which none can succeed now.
func (e *endpoint) findProbeResult(requestedAt time.Time) (result callResult, isKnown bool) {
	if e.fault != nil {
		return callResult{kind: resultFailed, err: e.fault}, true
	}
	if err := e.pushback.checkDelay(time.Now()); judge.IsRateLimit(err) {
		return callResult{kind: resultRateLimited, err: err}, true
	}
	return e.probeResult, !e.probeStartedAt.Before(requestedAt)
}

// scheduleCheck keeps a timer running until the endpoint is idle and works.
func (e *endpoint) scheduleCheck() {
	isIdle := e.usedSlotCount+e.slotlessCount+len(e.probes) == 0 && !e.isProbeRequested
	if e.isCheckScheduled || e.isClosed || isIdle && e.fault == nil && e.recoveredAt.IsZero() && e.rateLimitedAt.IsZero() {
		return
	}
	e.agent.getHealthTime() // The idle time until now is no pause.
	e.isCheckScheduled = true
	time.AfterFunc(checkInterval, func() {
		e.agent.mutex.Lock()
		defer e.agent.mutex.Unlock()
		now := e.agent.getHealthTime()
		if e.isCheckScheduled = false; !e.isClosed {
			e.checkHealth(now)
			e.scheduleCheck()
		}
	})
}

func (e *endpoint) checkHealth(now time.Time) {
	for index, sent := range e.probes {
		if now.Sub(sent.startedAt) < e.getProbeTimeout() {
			break
		}
		if e.fault == nil && sent.startedAt.After(e.answeredAt) {
			e.setFault(fmt.Sprintf("hangs: it has answered neither a case nor a probe for %v", now.Sub(sent.startedAt).Round(checkInterval)))
		}
		if index > 0 { // The oldest one stays, and so shows whether the endpoint is slow or loses requests.
			sent.interrupt(nil)
		}
	}
	if e.fault != nil && e.isConcurrent { // Otherwise a slow case can cause the fault, and moving it would be a second draw.
		e.interruptCalls(e.fault, func(c *call) bool { return c.hasAlternative() })
	}
	if !e.recoveredAt.IsZero() && now.Sub(e.recoveredAt) >= lossDelay {
		e.completeRecovery()
	}
	if e.isConcurrent && !e.isResumable && !e.template.target.isJSON { // A JSON agent is local, so no partition stalls its connections.
		e.abortStalledConnections(now)
	}
	e.startDueProbe(now)
}

// completeRecovery repeats the calls from before the recovery if the endpoint has lost a probe, and otherwise takes them off their connections.
func (e *endpoint) completeRecovery() {
	// A probe is lost if it has taken more than twice as long as a later one.
	hasLostProbe := e.hasLostProbe ||
		len(e.probes) > 0 && e.probeStartedAt.Sub(e.probes[0].startedAt) >= probeSlack/2+e.probeEndedAt.Sub(e.probeStartedAt)
	if hasLostProbe {
		e.interruptCalls(errLost, func(c *call) bool { return c.startedAt.Before(e.recoveredAt) })
		e.cancelProbes(e.recoveredAt)
	}
	for _, old := range e.connections {
		if old.answeredAt.Before(e.recoveredAt) && old.hasCallBefore(e.recoveredAt) {
			if old.isRetired, old.recoveredAt = true, e.recoveredAt; !hasLostProbe {
				e.retireConnection(old)
			}
		}
	}
	e.recoveredAt, e.hasLostProbe = time.Time{}, false
}

// abortStalledConnections repeats the calls of a connection that has been silent for longer than a call since the endpoint's recovery.
// They cannot be resumed, and TCP's backoff would last as long as the partition has.
func (e *endpoint) abortStalledConnections(now time.Time) {
	for _, c := range e.connections {
		if c.answeredAt.Before(c.recoveredAt) && now.Sub(c.recoveredAt) >= cmp.Or(e.callDuration.Duration, e.agent.options.JudgeTimeout)+minSilence {
			c.abortCalls(errLost)
		}
	}
}

func (e *endpoint) interruptCalls(cause error, isAffected func(*call) bool) {
	for _, used := range e.connections {
		for running := range used.calls {
			if isAffected(running) {
				running.interrupt(cause)
			}
		}
	}
}

func (e *endpoint) cancelProbes(startedBefore time.Time) {
	for _, sent := range e.probes {
		if sent.startedAt.Before(startedBefore) {
			sent.interrupt(nil)
		}
	}
}

func (c *connection) hasCallBefore(limit time.Time) bool {
	for running := range c.calls {
		if running.startedAt.Before(limit) {
			return true
		}
	}
	return false
}

// isSilent reports whether the connection has an overdue call, and no recent answer.
func (e *endpoint) isSilent(c *connection, now time.Time) bool {
	return now.Sub(c.answeredAt) >= minSilence && c.hasCallBefore(now.Add(-e.callDuration.Duration-minSilence))
}

func (e *endpoint) isProbeDue(now time.Time) bool {
	if len(e.probes) > 0 {
		switch startedAt := e.probes[len(e.probes)-1].startedAt; {
		case e.fault != nil:
			return now.Sub(startedAt) >= recoveryProbeInterval
		case e.probeDuration.Duration == 0:
			return now.Sub(startedAt) >= firstProbeInterval
		case now.Sub(startedAt) < e.getProbeTimeout() && (startedAt.After(e.answeredAt) || now.Sub(e.answeredAt) < minSilence):
			return false
		}
	}
	if e.isProbeRequested && e.fault == nil {
		return now.Sub(e.probeEndedAt) >= checkInterval
	}
	return now.Sub(e.probeEndedAt) >= minSilence &&
		(e.getFault(now) != nil || slices.ContainsFunc(e.connections, func(c *connection) bool { return e.isSilent(c, now) }))
}

func (e *endpoint) startDueProbe(now time.Time) {
	if e.isClosed || !e.isProbeDue(now) || e.pushback.reserveNextCall(time.Now()) != nil {
		return
	}
	ctx, cancel := context.WithCancelCause(context.Background())
	sent, client := &call{startedAt: now, interrupt: cancel}, e.template.clone()
	e.probes, e.isProbeRequested = append(e.probes, sent), false
	pausedDuration := e.agent.clock.pausedDuration
	go func() {
		defer cancel(nil)
		defer client.disconnect()
		c := probe.NewCase(e.config.JudgeVersion, time.Now().UnixMilli())
		e.agent.mutex.Lock()
		defer e.agent.mutex.Unlock()
		result := e.exchangeCase(ctx, client, sent, c, e.agent.options.CallTimeout)
		e.probes = slices.DeleteFunc(e.probes, func(other *call) bool { return other == sent })
		e.endedProbeCount++
		now := e.agent.getHealthTime()
		switch {
		case result.kind == resultCanceled || e.isClosed:
		case result.kind >= resultTimeout && e.agent.clock.pausedDuration-pausedDuration >= minSilence:
			e.isProbeRequested = true // The timeouts of a request, a dial and a write include the pause.
		default:
			e.observeProbe(sent.startedAt, now, result)
		}
		e.agent.notifyWaiters()
		e.scheduleCheck()
	}()
}

func (e *endpoint) observeProbe(startedAt, now time.Time, result callResult) {
	result = e.interpretProbe(result)
	hadFailed := e.fault != nil
	e.probeResult, e.probeStartedAt, e.probeEndedAt = result, startedAt, now
	switch result.kind {
	case resultTimeout:
		if startedAt.After(e.answeredAt) {
			e.hasLostProbe = true
			e.setFault("hangs: a probe has timed out")
		}
	case resultFailed:
		if e.probeFailureCount++; e.probeFailureCount >= maxProbeFailures {
			e.setFault(describeProbeFailure(result))
		}
		e.isProbeRequested, e.probeFailedAt = true, now
	case resultRateLimited:
		e.recordAnswer(result.kind)
	default: // An agent that has never assessed the probe case may be unable to, and yet work.
		if result.kind == resultAssessed {
			e.agent.hasAssessedProbe, e.probePassedAt = true, startedAt
		}
		e.probeDuration.addSample(now.Sub(startedAt))
		if e.recordAnswer(result.kind); hadFailed {
			e.hasUnreportedRecovery, e.isProbeRequested = true, false
		} else if e.recoveredAt.IsZero() {
			e.bypassSilentConnections(startedAt)
		}
	}
}

func describeProbeFailure(result callResult) string {
	switch {
	case result.err != nil:
		return "fails: " + strings.TrimPrefix(result.err.Error(), ErrUnavailable.Error()+": ")
	case result.isVersionMismatch():
		return fmt.Sprintf("reports the version %q", result.judgment.Version)
	default:
		return "fails on the probe case"
	}
}

// bypassSilentConnections follows an answer to a probe that started at probedAt. The overdue calls are then slow, lost or on a broken connection.
// Repeating a slow one would be a second draw, so they continue. If they occupy all slots, they give those up.
func (e *endpoint) bypassSilentConnections(probedAt time.Time) {
	now, oldestStart, silentCallCount := e.agent.getHealthTime(), probedAt, 0
	if now.Before(e.nextReconnectAt) {
		return
	}
	silent := slices.DeleteFunc(slices.Clone(e.connections), func(c *connection) bool { return !e.isSilent(c, probedAt) })
	for _, c := range silent {
		silentCallCount += len(c.calls)
	}
	freesSlots := silentCallCount == e.maxConcurrency && e.slotlessCount == 0 && e.callDuration.Duration > 0
	for _, c := range silent {
		for running := range c.calls {
			if running.hasSlot = running.hasSlot && !freesSlots; running.startedAt.Before(oldestStart) {
				oldestStart = running.startedAt
			}
		}
		e.retireConnection(c)
		e.nextReconnectAt = now.Add(now.Sub(oldestStart))
	}
	if freesSlots {
		e.usedSlotCount, e.slotlessCount = 0, silentCallCount
	}
}

package remote

import (
	"context"
	"crypto/rand"
	"time"

	"github.com/pilgrim-cloud/declog/internal/protocol/probe"
	"github.com/pilgrim-cloud/declog/judge"
)

const (
	// referenceRetryDelay follows a reference case that was not assessed, or could not be read.
	referenceRetryDelay = 5 * time.Second
	// maxInitialUnusableCount is the number of unusable answers to cases at which an agent without any usable one fails.
	maxInitialUnusableCount = 3
)

type referenceResult int

const (
	referenceUnknown referenceResult = iota
	referenceAssessed
	referenceRefused
)

// reference decides what it means that an endpoint answers the probe case without a verdict. A broken model does that,
// and so does a working agent that does not support the probe. The endpoint then gets a reference case: one that the
// log has committed, and that models can therefore assess.
//
// Invariant: the verdict on a reference case is discarded, and its proposal is decided. So the call is no draw.
type reference struct {
	// referenceResult is that of the latest reference case. A verdict on the probe case resets it.
	referenceResult    referenceResult
	isReferenceRunning bool
	nextReferenceAt    time.Time
	cancelReference    context.CancelFunc
}

// isRefusal reports that the agent has responded, with neither a verdict nor a transient failure.
func (r callResult) isRefusal() bool {
	return r.kind == resultCaseError ||
		r.kind == resultAssessed && judge.IsFailureReason(r.judgment.Vote.GetAbstentionReason())
}

// interpretProbe returns the result of a probe with the kind that decides the endpoint's health.
func (e *endpoint) interpretProbe(result callResult) callResult {
	a := e.agent
	if !result.isRefusal() {
		if result.kind == resultAssessed {
			a.hasUsableProbeAnswer, e.referenceResult = true, referenceUnknown
		}
		return result
	}
	e.startReferenceCall()
	isUnsupported := e.isLatestCaseAssessed && e.referenceResult == referenceAssessed
	if isUnsupported {
		a.hasAssessedProbe, a.hasUsableProbeAnswer = false, false
	}
	isUnusable, hasNoAssessment := result.isUnusableAnswer(), !a.hasAssessedCase && a.initialUnusableCount > 0
	switch {
	case !e.isLatestCaseAssessed && e.referenceResult == referenceRefused,
		isUnusable && !e.isLatestCaseAssessed && a.hasUsableProbeAnswer,
		isUnusable && hasNoAssessment && a.initialUnusableCount >= maxInitialUnusableCount:
		result = e.newCaseError()
		result.kind = resultFailed
	case isUnusable && hasNoAssessment: // The case waits, and the endpoint still gets others.
		result.kind = resultCaseError
	case isUnusable: // The model may answer only the probe in this way.
		result.kind = resultAssessed
	case isUnsupported:
		result.kind, result.err = resultCaseError, probe.ErrUnsupported
	case a.hasAssessedProbe:
		result.kind = resultFailed
	default:
		result.kind = resultCaseError
	}
	return result
}

// startReferenceCall does nothing while the endpoint's latest case shows that it works, unless its probes fail.
func (e *endpoint) startReferenceCall() {
	readCase, now := e.agent.options.ReadReferenceCase, e.agent.getHealthTime()
	isWorking := e.isLatestCaseAssessed && e.fault == nil
	if readCase == nil || isWorking || e.isReferenceRunning || now.Before(e.nextReferenceAt) {
		return
	}
	ctx, cancel := context.WithTimeout(context.Background(), e.agent.options.CallTimeout)
	e.isReferenceRunning, e.cancelReference = true, cancel
	client := e.template.clone()
	go func() {
		defer cancel()
		defer client.disconnect()
		c, err := readCase(ctx, e.config.JudgeVersion)
		e.agent.mutex.Lock()
		defer e.agent.mutex.Unlock()
		result := callResult{kind: resultCanceled}
		if err == nil {
			sent := &call{startedAt: e.agent.getHealthTime()}
			_, _ = rand.Read(sent.id[:]) // crypto/rand.Read never returns an error.
			result = e.exchangeCase(ctx, client, sent, c, e.agent.options.CallTimeout)
		}
		if e.isReferenceRunning = false; !e.isClosed {
			e.observeReference(result)
		}
	}()
}

func (e *endpoint) observeReference(result callResult) {
	e.nextReferenceAt = e.agent.getHealthTime().Add(referenceRetryDelay)
	switch {
	case result.isRefusal():
		e.referenceResult = referenceRefused
	case result.kind == resultAssessed:
		e.referenceResult, e.nextReferenceAt = referenceAssessed, time.Time{}
		e.agent.hasAssessedCase, e.isLatestCaseAssessed = true, true
		e.recordAnswer(result.kind)
	default:
		return
	}
	e.requestProbe()
	e.agent.notifyWaiters()
}

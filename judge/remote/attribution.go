package remote

import (
	"cmp"
	"context"
	"errors"
	"fmt"
	"time"

	"github.com/pilgrim-cloud/declog/judge"
	"github.com/pilgrim-cloud/declog/justification"
	pb "github.com/pilgrim-cloud/declog/proto/declog/v1"
	"github.com/pilgrim-cloud/declog/signing"
)

// This file alone decides whether a call has failed for its case or for its provider.
//
// Invariant: a delivered case is sent again only if the agent has reported a transient failure or resumes the call, or if a probe
// of its endpoint has failed since. Every other failure is returned as an abstention without an error, which the caller must not repeat.

const (
	// maxUnexplainedFailures is the number of an endpoint's failures on one case, other than those reported as transient, that permit
	// a repetition. Without it, a case that stops its agent would be drawn until it is endorsed.
	maxUnexplainedFailures = 3
	// maxConfirmationTime is how long probes must pass after an error on a live case. One can pass by chance while a provider degrades.
	maxConfirmationTime = 5 * time.Second
	// maxFailedCases exceeds the number of proposals that can be pending.
	maxFailedCases = 1 << 20
)

// caseFailures is an endpoint's record of the unexplained failures on one case.
type caseFailures struct {
	count int
	// unusableCount of them were unusable answers, which a resumable agent keeps under their call IDs.
	unusableCount int
	latestAt      time.Time
}

// deliverCase returns resultCaseError or resultTimeout only for a failure that is due to the case. It releases the mutex while it waits.
func (e *endpoint) deliverCase(ctx context.Context, current *call, c *justification.Case) callResult {
	caseID := current.id
	if result, isPermitted := e.permitRepetition(ctx, caseID); !isPermitted {
		return result
	}
	if failures, _ := e.failedCases.Get(caseID); failures.unusableCount > 0 {
		current.id = signing.Hash("judge-call", caseID[:], []byte{byte(failures.unusableCount)})
	}
	for current.startedAt = e.agent.getHealthTime(); ; {
		if err := e.permitDelivery(ctx, current); err != nil {
			return callResult{kind: resultCanceled, err: err}
		}
		result := e.sendRequest(ctx, current, c)
		if errors.Is(result.err, errResume) {
			continue
		}
		e.observeCall(result, e.agent.getHealthTime().Sub(current.startedAt))
		if ctx.Err() != nil || e.isClosed || !result.isUnexplained() {
			if result.kind == resultAssessed {
				e.failedCases.Remove(caseID)
			}
			return result
		}
		// The endpoint interrupts a call only after a probe has hung.
		probeResult, failedAt := callResult{kind: resultFailed, err: result.err}, e.agent.getHealthTime()
		if result.kind != resultCanceled {
			probeResult = e.awaitConclusiveProbe(ctx)
		}
		mayResume := e.isResumable && errors.Is(result.err, errConnectionLost)
		if current.isLive && !mayResume && result.kind != resultTimeout && !result.isUnusableAnswer() && probeResult.kind == resultAssessed {
			e.releaseSlot(current) // No result of confirmHealth leads to another request in this call.
			e.confirmingCount++
			probeResult = e.confirmHealth(ctx, failedAt)
			e.confirmingCount--
		}
		switch {
		case probeResult.kind == resultCanceled:
			return probeResult
		case probeResult.kind != resultFailed && !mayResume:
			return e.attributeToCase(result, current.isLive)
		case e.recordFailure(caseID, result) > maxUnexplainedFailures:
			return e.newCaseError()
		case probeResult.kind != resultFailed:
		case errors.Is(result.err, errLost):
			// With the same ID, the agent could attach the request to the call that hangs.
			current.id, current.startedAt = signing.Hash("judge-call", current.id[:]), e.agent.getHealthTime()
		default:
			return attributeToProvider(result, probeResult)
		}
	}
}

// permitDelivery releases the mutex during the call's check.
func (e *endpoint) permitDelivery(ctx context.Context, current *call) error {
	if current.checkDelivery == nil {
		return nil
	}
	e.agent.mutex.Unlock()
	defer e.agent.mutex.Lock()
	return current.checkDelivery(ctx)
}

// isUnexplained reports whether the agent may have received the case, and has neither assessed it nor reported a transient failure.
func (r callResult) isUnexplained() bool {
	_, isTransient := errors.AsType[*judge.TransientError](r.err)
	return r.kind != resultAssessed && (!isTransient || errors.Is(r.err, errNoResponse))
}

func (r callResult) isVersionMismatch() bool {
	return r.judgment.Vote.GetAbstentionReason() == pb.AbstentionReason_ABSTENTION_REASON_JUDGE_VERSION_MISMATCH
}

// isUnusableAnswer reports that the agent got no verdict from its model. A model whose output has degenerated does that on every case.
func (r callResult) isUnusableAnswer() bool {
	return r.judgment.Vote.GetAbstentionReason() == pb.AbstentionReason_ABSTENTION_REASON_JUSTIFICATION_FAILED
}

func (e *endpoint) newCaseError() callResult {
	return callResult{kind: resultCaseError, judgment: newFailureJudgment(e.config.JudgeVersion, pb.AbstentionReason_ABSTENTION_REASON_JUDGE_UNAVAILABLE)}
}

// attributeToCase keeps an unusable answer, the reason of a timeout, whose repetition the ledger can count, and of a calibration case's version mismatch.
func (e *endpoint) attributeToCase(result callResult, isLive bool) callResult {
	if result.err != nil {
		e.logWarning("the agent failed on a case", "error", result.err)
	}
	if result.kind == resultTimeout || result.isUnusableAnswer() {
		return result
	}
	if result.isVersionMismatch() && !isLive {
		return callResult{kind: resultCaseError, judgment: result.judgment}
	}
	return e.newCaseError()
}

// attributeToProvider keeps the abstention of an agent's error beside the new error, for probe.JudgeDetector.
func attributeToProvider(result, probeResult callResult) callResult {
	switch {
	case result.isVersionMismatch():
		return result
	case result.kind == resultTimeout:
		result.judgment = judge.Judgment{}
	case result.isUnusableAnswer():
		result.judgment = newFailureJudgment(result.judgment.Version, pb.AbstentionReason_ABSTENTION_REASON_JUDGE_UNAVAILABLE)
	}
	return callResult{kind: resultFailed, judgment: result.judgment, err: cmp.Or(result.err, probeResult.err)}
}

// recordFailure returns the new count of the case's unexplained failures.
func (e *endpoint) recordFailure(caseID signing.Digest, result callResult) int {
	failures, _ := e.failedCases.Get(caseID)
	if failures.count, failures.latestAt = failures.count+1, e.agent.getHealthTime(); result.isUnusableAnswer() {
		failures.unusableCount++
	}
	e.failedCases.Add(caseID, failures)
	return failures.count
}

// permitRepetition withholds a case that has failed here until the endpoint has assessed a probe, so that one outage counts once.
// After a second failure, probes must have passed for the confirmation time, because they pass by chance while a provider degrades.
func (e *endpoint) permitRepetition(ctx context.Context, caseID signing.Digest) (refusal callResult, isPermitted bool) {
	failures, hasFailed := e.failedCases.Get(caseID)
	result := callResult{kind: resultAssessed}
	switch {
	case failures.count > maxUnexplainedFailures:
		return e.newCaseError(), false
	case hasFailed && !e.probePassedAt.After(failures.latestAt):
		result = e.awaitConclusiveProbe(ctx)
	}
	if failures.count > 1 && result.kind == resultAssessed {
		result = e.confirmHealth(ctx, e.probeFailedAt)
	}
	switch result.kind {
	case resultCaseError:
		return e.newCaseError(), false
	case resultFailed:
		return callResult{kind: resultFailed, err: fmt.Errorf("%w, so %w", result.err, judge.ErrNotSent)}, false
	default:
		return result, result.kind == resultAssessed
	}
}

// confirmHealth probes until one fails, or the confirmation time after failedAt has passed.
func (e *endpoint) confirmHealth(ctx context.Context, failedAt time.Time) callResult {
	result := callResult{kind: resultAssessed}
	for result.kind == resultAssessed && e.agent.getHealthTime().Sub(failedAt) < min(maxConfirmationTime, e.agent.options.JudgeTimeout/3) {
		result = e.awaitConclusiveProbe(ctx)
	}
	return result
}

// awaitConclusiveProbe waits for a probe that fails from now on, or that starts from now on and is answered. A rate limit decides nothing.
// The kind of its result is resultCaseError for an agent that assesses cases, but has never assessed the probe case.
func (e *endpoint) awaitConclusiveProbe(ctx context.Context) callResult {
	for requestedAt := e.agent.getHealthTime(); ; {
		isRefused := e.probeResult.kind == resultCaseError && !e.probeStartedAt.Before(requestedAt)
		switch {
		case e.isClosed:
			return callResult{kind: resultCanceled, err: errClosed}
		case e.fault != nil:
			return callResult{kind: resultFailed, err: e.fault}
		case !e.probeFailedAt.Before(requestedAt) || isRefused && !e.agent.hasAssessedCase:
			return callResult{kind: resultFailed, err: fmt.Errorf("%w: %s fails on the probe case", ErrUnavailable, e.config.Address)}
		case !e.probePassedAt.Before(requestedAt):
			return callResult{kind: resultAssessed}
		case isRefused:
			return callResult{kind: resultCaseError}
		}
		e.requestProbe()
		endedCount := e.endedProbeCount
		if err := e.agent.waitUntil(ctx, func() bool { return e.fault != nil || e.endedProbeCount != endedCount }); err != nil {
			return callResult{kind: resultCanceled, err: err}
		}
	}
}

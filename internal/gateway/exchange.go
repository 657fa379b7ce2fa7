package gateway

import (
	"context"
	"errors"
	"log/slog"
	"sync"
	"time"

	"github.com/pilgrim-cloud/declog/bundle"
	"github.com/pilgrim-cloud/declog/client"
	"github.com/pilgrim-cloud/declog/verify"
)

const maxResendDelay = 2 * time.Second

// errNotSent marks the failure of a forwardFunc that the upstream server cannot have acted on.
var errNotSent = errors.New("the call was not sent to the upstream server")

var errWaitEnded = errors.New("wait_seconds, or the wait of the header Prefer, ended before its first byte could be written")

// forwardFunc sends a call to the upstream server once. After any error but errNotSent, its effect is unknown.
type forwardFunc func(ctx context.Context) (outcome, error)

// exchange is one request on its way through the pipeline. An adapter calls admitCaller, then executeCall, and always finishExchange.
type exchange struct {
	origin

	release func()
	tasks   sync.WaitGroup
	times   stepTimes
	call    *call
	// runningCall is nil except for an MCP call.
	runningCall *runningCall
	// evidence is the latest that this request has collected, or nil if that is outdated.
	evidence *bundle.Bundle
	// collectedAt dates the proposals with evidence, whose request ID no earlier proposal can have.
	collectedAt time.Time
	// authorization is the commit or approval that this request has claimed, and grant the entry of that claim.
	authorization, grant *verify.Decision
	// previous is the last entry of the call's claim ID, if this request may claim after it.
	previous *verify.Decision
	// isUnexecuted is set if the ledger's latest answer lets this request claim, and isStateCurrent if no evidence was collected since.
	isUnexecuted, isStateCurrent bool
	// ledgerTimeMs is that of the ledger's latest answer.
	ledgerTimeMs int64
	conflict     conflict
	// checkedEndIndex follows the restrictions and suspensions that checkObserved has found not to cover the call.
	checkedEndIndex uint64
	// firstUncheckedIndex follows the withdrawals and denials of the call that do not stop it.
	firstUncheckedIndex uint64
	// proposalKey is that of the latest generation that this request has handled.
	proposalKey string
	// emergencyID is the action ID of the emergency authorization that this request has passed, or empty.
	emergencyID string
}

func (e *exchange) admitCaller() error {
	return e.admitWithLimiter(e.limiter)
}

func (e *exchange) admitWithLimiter(l *limiter) (err error) {
	if e.admission.RLock(); e.isClosed {
		err = errors.New("the gateway is shutting down")
	} else if err = e.applyRegistration(); err == nil {
		e.release, err = l.admitCall(e.caller.name)
	}
	if err != nil {
		e.admission.RUnlock()
	}
	return err
}

// executeCall forwards at most once, and only with a claim on c. A nil c is a read, which needs no decision.
func (e *exchange) executeCall(c *call, forward forwardFunc) error {
	waitCtx, cancel := e.startWait()
	defer cancel()
	if e.call = c; c == nil {
		_, err := e.forwardCall(e.connection, waitCtx, forward)
		return err
	}
	if keys := e.idempotencyKeys; len(keys) > 1 || len(keys) == 1 && keys[0] == "" {
		return newAnswer(statusInvalid, "the header Idempotency-Key must have one value that is not empty")
	} else if len(keys) == 1 && c.idempotencyKey == "" {
		c.idempotencyKey = keys[0]
	}
	if e.emergency != nil {
		return e.executeWithEmergency(waitCtx, forward)
	}
	return e.executeClaimed(waitCtx, forward)
}

// executeClaimed forwards a write under a claim that the log has granted.
func (e *exchange) executeClaimed(waitCtx context.Context, forward forwardFunc) error {
	if err := e.claimCall(waitCtx); err != nil {
		return err
	}
	if err := e.checkEmergencyMark(); err != nil {
		e.recordUnforwarded(e.grant, e.previous)
		return err
	}
	if err := e.checkLateOverrulings(waitCtx); err != nil {
		e.recordUnforwarded(e.grant, e.previous)
		return newClaimAnswer(statusUnavailable, e.grant, "%v: %v", errNotSent, err)
	}
	result, err := e.forwardWrite(waitCtx, forward, e.checkCanceled)
	switch {
	case errors.Is(err, errNotSent):
		e.recordUnforwarded(e.grant, e.previous)
		return newClaimAnswer(statusUnavailable, e.grant, "%v", err)
	case err != nil:
		e.reportUnrecorded(e.grant, err)
		return newUnknownAnswer(e.grant, "the upstream server gave no result: "+err.Error())
	}
	e.recordOutcome(e.grant, result)
	return nil
}

// forwardWrite does not cancel a write that has started, which would leave its effect unknown.
func (e *exchange) forwardWrite(waitCtx context.Context, forward forwardFunc, checkLog func() error) (outcome, error) {
	return e.forwardCall(context.WithoutCancel(e.connection), waitCtx, func(ctx context.Context) (outcome, error) {
		if err := e.checkWait(); err != nil {
			return outcome{}, err
		}
		return forward(context.WithValue(ctx, writeCheckKey{}, writeCheck{checkLog: checkLog, checkLocal: e.checkWait}))
	})
}

// claimCall sets e.grant, unless it returns an error.
func (e *exchange) claimCall(ctx context.Context) error {
	ctx, cancel := context.WithCancel(ctx)
	defer cancel()
	fallback := e.startFallbackQuery(ctx)
	err := e.authorizeCall(ctx)
	if errors.Is(err, errObserved) {
		err = e.claimObservedCall(ctx)
	}
	if err != nil {
		err = e.confirmUnexecuted(ctx, err, fallback)
	}
	for errors.Is(err, errRepeatable) {
		err = e.repeatGrant(ctx)
	}
	return err
}

// forwardCall tries again while nothing was sent, so that a restart of the upstream server does not fail the call.
func (e *exchange) forwardCall(ctx, waitCtx context.Context, forward forwardFunc) (outcome, error) {
	defer e.times.addTimeSince(stepUpstream, time.Now())
	for delay := firstPollDelay; ; delay *= 2 {
		if result, err := forward(ctx); !errors.Is(err, errNotSent) || delay > maxResendDelay || !waitForDelay(waitCtx, delay) {
			return result, err
		}
	}
}

// releaseCaller follows admitCaller.
func (e *exchange) releaseCaller() {
	if e.release != nil { // The caller's limit covers the work that its requests leave behind.
		e.background.Go(func() {
			e.tasks.Wait()
			e.release()
		})
		e.admission.RUnlock()
	}
}

// finishExchange logs the request, and returns the answer for err, or nil if err is nil.
func (e *exchange) finishExchange(err error) *answer {
	e.releaseCaller()
	a, status := convertError(err), statusForwarded
	if a != nil && a.ClaimID != "" {
		a.ProposalKey = e.proposalKey
	}
	attributes := []slog.Attr{slog.String("server", e.server), slog.String("caller", e.caller.name), slog.Duration("duration", time.Since(e.arrivedAt))}
	if e.call != nil {
		attributes = append(attributes, slog.String("action", e.call.change.GetAction()))
	}
	if a != nil {
		status, attributes = a.Status, append(attributes, slog.String("answer", a.Error()))
	} else if e.authorization != nil {
		attributes = append(attributes, slog.Uint64("entry", e.authorization.Index))
	}
	e.metrics.observeCall(e.server, status, &e.times)
	e.logger.LogAttrs(context.Background(), slog.LevelInfo, string(status), attributes...)
	return a
}

func convertError(err error) *answer {
	switch a, isAnswer := errors.AsType[*answer](err); {
	case isAnswer || err == nil:
		return a
	case errors.Is(err, client.ErrInvalid) || errors.Is(err, client.ErrSecret):
		return newAnswer(statusInvalid, "%v", err)
	case errors.Is(err, client.ErrThrottled):
		return newAnswer(statusThrottled, "%v", err)
	case errors.Is(err, client.ErrPermission):
		return newAnswer(statusDenied, "%v", err)
	default:
		return newAnswer(statusUnavailable, "%v", err)
	}
}

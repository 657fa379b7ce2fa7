package remote

import (
	"context"
	"errors"
	"fmt"
	"log/slog"
	"slices"
	"time"

	"connectrpc.com/connect"
	"github.com/hashicorp/golang-lru/v2/simplelru"

	"github.com/pilgrim-cloud/declog/judge"
	"github.com/pilgrim-cloud/declog/justification"
	pb "github.com/pilgrim-cloud/declog/proto/declog/v1"
	"github.com/pilgrim-cloud/declog/signing"
)

// callsPerConnection bounds the cost of a frame, for which Go's HTTP/2 server visits every open stream.
const callsPerConnection = 256

// The causes with which an endpoint interrupts a request.
var (
	errResume = errors.New("the call continues on another connection")
	errLost   = fmt.Errorf("%w: it has lost the call, as it has a probe", ErrUnavailable)
	errClosed = fmt.Errorf("%w: the validator has closed its connections", ErrUnavailable)
)

// endpoint is one address of an agent. All its methods require agent.mutex.
type endpoint struct {
	agent  *agent
	config Config
	// template never connects. Each connection and each probe has a clone.
	template    *Client
	logger      *slog.Logger
	pushback    pushback
	connections []*connection
	// usedSlotCount and slotlessCount together count the calls in progress. Neither exceeds maxConcurrency.
	maxConcurrency, usedSlotCount, slotlessCount int
	// confirmingCount counts the calls in confirmHealth after an error, which have no request at the agent and are in neither count above.
	confirmingCount int
	// isResumable is the agent's latest JudgeResponse.resumable.
	isResumable, isClosed bool
	nextWarningAt         time.Time
	// failedCases has the call IDs as keys.
	failedCases *simplelru.LRU[signing.Digest, caseFailures]
	health
}

type connection struct {
	client     *Client
	calls      map[*call]struct{}
	answeredAt time.Time
	// recoveredAt is set if the connection was silent at that recovery of its endpoint.
	recoveredAt time.Time
	// isRetired keeps new calls off the connection, and closes it after the last one.
	isRetired bool
}

// call is one case at one endpoint. It can span several requests.
type call struct {
	id                          signing.Digest
	isLive, hasSlot, isReleased bool
	// hasAlternative reports whether another endpoint could take the case.
	hasAlternative func() bool
	// checkDelivery, unless it is nil, must pass before each request.
	checkDelivery func(context.Context) error
	startedAt     time.Time
	// interrupt ends the current request.
	interrupt context.CancelCauseFunc
}

// resultKind is what a call shows about the endpoint, from best to worst.
type resultKind int

const (
	resultAssessed resultKind = iota
	resultRateLimited
	resultCaseError
	resultTimeout
	resultFailed
	resultCanceled
)

type callResult struct {
	kind     resultKind
	judgment judge.Judgment
	err      error
}

// checkUsable returns the reason for which the endpoint takes no case now, or nil.
func (e *endpoint) checkUsable(now time.Time) error {
	if e.fault != nil {
		return fmt.Errorf("%w, so %w", e.fault, judge.ErrNotSent)
	}
	return e.pushback.checkDelay(now)
}

// runCall takes a slot, and releases the mutex while it waits.
func (e *endpoint) runCall(ctx context.Context, current *call, c *justification.Case) callResult {
	current.hasSlot = true
	e.usedSlotCount++
	defer e.releaseSlot(current)
	e.scheduleCheck()
	return e.deliverCase(ctx, current, c)
}

// releaseSlot has no effect on a call that it has already released.
func (e *endpoint) releaseSlot(ended *call) {
	if ended.isReleased {
		return
	}
	ended.isReleased = true
	if ended.hasSlot {
		e.usedSlotCount--
	} else {
		e.slotlessCount--
	}
	e.agent.notifyWaiters()
}

func (e *endpoint) sendRequest(ctx context.Context, current *call, c *justification.Case) callResult {
	if e.isClosed {
		return callResult{kind: resultCanceled, err: errClosed}
	}
	index := slices.IndexFunc(e.connections, func(other *connection) bool { return !other.isRetired && len(other.calls) < callsPerConnection })
	if index < 0 {
		index, e.connections = len(e.connections), append(e.connections, &connection{client: e.template.clone(), calls: map[*call]struct{}{}})
	}
	selected := e.connections[index]
	ctx, current.interrupt = context.WithCancelCause(ctx)
	defer current.interrupt(nil)
	selected.calls[current] = struct{}{}
	result := e.exchangeCase(ctx, selected.client, current, c, e.agent.options.CallTimeout)
	if result.kind <= resultCaseError {
		selected.answeredAt = e.agent.getHealthTime()
	}
	if delete(selected.calls, current); selected.isRetired {
		e.closeRetiredConnections()
	}
	return result
}

// retireConnection moves the connection's calls to another one if the agent can resume them. Otherwise they may still end on it.
func (e *endpoint) retireConnection(retired *connection) {
	if retired.isRetired = true; e.isResumable {
		retired.abortCalls(errResume)
	}
}

// abortCalls disconnects first, because the agent cancels a call whose request the validator cancels.
func (c *connection) abortCalls(cause error) {
	c.client.disconnect()
	for aborted := range c.calls {
		aborted.interrupt(cause)
	}
}

func (e *endpoint) closeRetiredConnections() {
	e.connections = slices.DeleteFunc(e.connections, func(c *connection) bool {
		isUnused := c.isRetired && len(c.calls) == 0
		if isUnused {
			c.client.disconnectAfterWrites()
		}
		return isUnused
	})
}

func (e *endpoint) closeConnections() {
	e.isClosed, e.fault = true, errClosed
	for _, closed := range e.connections {
		closed.abortCalls(errClosed)
	}
	if e.cancelProbes(e.agent.getHealthTime()); e.isReferenceRunning {
		e.cancelReference()
	}
	e.agent.notifyWaiters()
}

// exchangeCase sends one request, which ends timeout after the start of the call. It releases the mutex while it waits.
func (e *endpoint) exchangeCase(ctx context.Context, client *Client, current *call, c *justification.Case, timeout time.Duration) callResult {
	id, deadline, version := current.id, time.Now().Add(timeout-e.agent.getHealthTime().Sub(current.startedAt)), e.config.JudgeVersion
	requestCtx, cancel := context.WithDeadline(ctx, deadline)
	defer cancel()
	e.agent.mutex.Unlock()
	response, err := client.requestJudgment(requestCtx, id, c)
	e.agent.mutex.Lock()
	e.pushback.recordError(time.Now(), err)

	switch {
	case err == nil && response.GetJudgeVersion() != version:
		e.logWarning("the agent reports another version", "reported_version", response.GetJudgeVersion())
		return callResult{kind: resultFailed, judgment: newFailureJudgment(response.GetJudgeVersion(), pb.AbstentionReason_ABSTENTION_REASON_JUDGE_VERSION_MISMATCH)}
	case err == nil:
		if e.isResumable = response.GetResumable(); isReservedReason(response.GetVote().GetAbstentionReason(), current.isLive) {
			response.Vote.AbstentionReason = pb.AbstentionReason_ABSTENTION_REASON_UNCERTAIN
		}
		e.observeConcurrency(current.startedAt)
		result := callResult{kind: resultAssessed, judgment: decodeJudgment(response)}
		if result.isUnusableAnswer() {
			result.kind = resultCaseError
		}
		return result
	case ctx.Err() != nil:
		return callResult{kind: resultCanceled, err: context.Cause(ctx)}
	case !time.Now().Before(deadline) || connect.CodeOf(err) == connect.CodeDeadlineExceeded && !errors.Is(err, ErrUnavailable):
		return callResult{kind: resultTimeout, judgment: newFailureJudgment(version, pb.AbstentionReason_ABSTENTION_REASON_JUDGE_TIMEOUT)}
	case judge.IsRateLimit(err):
		e.logWarning("the agent is rate-limited", "retry_after", judge.GetRetryDelay(err), "error", err)
		return callResult{kind: resultRateLimited, err: err}
	case errors.Is(err, ErrUnavailable):
		return callResult{kind: resultFailed, err: err}
	default:
		e.logWarning("the agent failed on a case", "error", err)
		return e.newCaseError()
	}
}

// isReservedReason reports whether only a validator may give this reason, because the ledger would not take it as the judge's final answer.
// Outside a live case an agent may state a failure, so that it counts neither as a calibration vote nor as health.
func isReservedReason(reason pb.AbstentionReason, isLive bool) bool {
	return reason == pb.AbstentionReason_ABSTENTION_REASON_EVIDENCE_MISSING || reason == pb.AbstentionReason_ABSTENTION_REASON_ATTEMPT_LIMIT ||
		isLive && judge.IsFailureReason(reason)
}

// logWarning writes at most one record a second, because its causes recur with every proposal.
func (e *endpoint) logWarning(message string, attributes ...any) {
	if now := time.Now(); !now.Before(e.nextWarningAt) {
		e.nextWarningAt = now.Add(time.Second)
		e.logger.Warn(message, attributes...)
	}
}

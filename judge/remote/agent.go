package remote

import (
	"cmp"
	"context"
	"errors"
	"fmt"
	"log/slog"
	"sync/atomic"
	"time"

	"connectrpc.com/connect"
	"golang.org/x/sync/semaphore"

	"github.com/pilgrim-cloud/declog/internal/clock"
	"github.com/pilgrim-cloud/declog/judge"
	"github.com/pilgrim-cloud/declog/justification"
	pb "github.com/pilgrim-cloud/declog/proto/declog/v1"
)

// callsPerConnection bounds the cost of a frame, for which Go's HTTP/2 server visits every open stream.
const callsPerConnection = 256

// ErrUnavailable means that the agent is down or busy and has not assessed the case. The call may be repeated.
var ErrUnavailable = errors.New("agent is unavailable")

var errBreakerOpen = fmt.Errorf("%w: its circuit breaker is open, so %w", ErrUnavailable, judge.ErrNotSent)

// agent applies the limits, the circuit breaker and the version check to the calls of one client.
type agent struct {
	version        string
	maxConcurrency int
	// clients take the calls in turn.
	clients   []*Client
	callCount atomic.Uint64
	options   Options
	logger    *slog.Logger
	// The breakers are separate so that calibration cases can neither open that of live proposals nor hold its probe.
	liveBreaker, shadowBreaker breaker
	pushback                   pushback
	// admitted counts live calls that run or wait. running counts all calls that run, and shadows those of calibration.
	admitted, running, shadows *semaphore.Weighted
	// nextWarningAt is in Unix nanoseconds.
	nextWarningAt atomic.Int64
}

func newAgent(config Config, options Options) (*agent, error) {
	if err := config.Validate(); err != nil {
		return nil, err
	}
	concurrency := int64(cmp.Or(config.MaxConcurrency, defaultMaxConcurrency))
	var clients []*Client
	for range (concurrency + callsPerConnection - 1) / callsPerConnection {
		client, err := NewClient(config.Address, config.PublicKey, options.Key)
		if err != nil {
			return nil, err
		}
		clients = append(clients, client)
	}
	return &agent{
		version: config.JudgeVersion, maxConcurrency: int(concurrency), clients: clients, options: options,
		logger:   options.Logger.With("agent", config.Address, "judge_version", config.JudgeVersion),
		admitted: semaphore.NewWeighted(concurrency + int64(cmp.Or(config.MaxQueued, defaultMaxQueued))),
		running:  semaphore.NewWeighted(concurrency), shadows: semaphore.NewWeighted(concurrency / 2),
	}, nil
}

// judgeLive waits in a bounded first-in, first-out queue.
func (a *agent) judgeLive(ctx context.Context, c *justification.Case) (judge.Judgment, error) {
	if !a.admitted.TryAcquire(1) {
		a.logWarning("the agent's queue is full")
		return judge.Judgment{}, newOverloadError("max_queued cases are waiting")
	}
	defer a.admitted.Release(1)
	if !a.running.TryAcquire(1) {
		if a.liveBreaker.isOpen() {
			return judge.Judgment{}, errBreakerOpen
		}
		if err := a.running.Acquire(ctx, 1); err != nil {
			return judge.Judgment{}, err
		}
	}
	defer a.running.Release(1)
	return a.callAgent(ctx, c, &a.liveBreaker)
}

// judgeShadow uses at most half of the calls, and starts none while a live case waits.
func (a *agent) judgeShadow(ctx context.Context, c *justification.Case) (judge.Judgment, error) {
	if err := a.shadows.Acquire(ctx, 1); err != nil {
		return judge.Judgment{}, err
	}
	defer a.shadows.Release(1)
	if !a.running.TryAcquire(1) {
		return judge.Judgment{}, newOverloadError("live proposals use all of max_concurrency")
	}
	defer a.running.Release(1)
	return a.callAgent(ctx, shiftToPresent(c, time.Now(), a.options.SignatureLifetime), &a.shadowBreaker)
}

// judgeProbe returns only a failure of the probe itself. So it waits for a free call and for the end of a failure's pushback,
// and has no circuit breaker that the timeouts of a loaded agent could open.
func (a *agent) judgeProbe(ctx context.Context, c *justification.Case) (judge.Judgment, error) {
	if err := a.running.Acquire(ctx, 1); err != nil {
		return judge.Judgment{}, err
	}
	defer a.running.Release(1)
	for {
		switch err := a.pushback.reserveNextCall(time.Now()); {
		case err == nil:
			return a.sendCase(ctx, c, &breaker{})
		case judge.IsRateLimit(err):
			return judge.Judgment{}, err
		case !clock.Sleep(ctx, judge.GetRetryDelay(err)+time.Millisecond): // The trailer rounds the agent's delay down.
			return judge.Judgment{}, ctx.Err()
		}
	}
}

func (a *agent) callAgent(ctx context.Context, c *justification.Case, circuit *breaker) (judge.Judgment, error) {
	if err := a.pushback.checkDelay(time.Now()); err != nil {
		return judge.Judgment{}, err
	}
	return a.sendCase(ctx, c, circuit)
}

// isReservedReason reports whether only a validator may give this reason, because the ledger would not take it as the judge's final answer.
// Outside a live case an agent may state a failure, so that it counts neither as a calibration vote nor as health.
func isReservedReason(reason pb.AbstentionReason, isLive bool) bool {
	return reason == pb.AbstentionReason_ABSTENTION_REASON_EVIDENCE_MISSING || reason == pb.AbstentionReason_ABSTENTION_REASON_ATTEMPT_LIMIT ||
		isLive && judge.IsFailureReason(reason)
}

func (a *agent) sendCase(ctx context.Context, c *justification.Case, circuit *breaker) (judge.Judgment, error) {
	startedAt := time.Now()
	isAdmitted, isProbe := circuit.admitCall(startedAt)
	if !isAdmitted {
		return judge.Judgment{}, errBreakerOpen
	}
	if isProbe {
		a.closeIdleConnections() // A connection to a host that went silent would otherwise last until TCP times out.
	}
	callCtx, cancel := context.WithTimeout(ctx, a.options.CallTimeout)
	defer cancel()
	judgment, err := a.clients[a.callCount.Add(1)%uint64(len(a.clients))].Judge(callCtx, c)
	a.pushback.recordError(time.Now(), err)

	result, cause, elapsed := resultSuccess, err, time.Since(startedAt)
	switch {
	case err == nil && judgment.Version != a.version:
		a.logWarning("the agent reports another version", "reported_version", judgment.Version)
		judgment = judge.Judgment{Version: judgment.Version, Vote: judge.NewAbstention(pb.AbstentionReason_ABSTENTION_REASON_JUDGE_VERSION_MISMATCH)}
	case err == nil:
		if isReservedReason(judgment.Vote.GetAbstentionReason(), circuit == &a.liveBreaker) {
			judgment.Vote.AbstentionReason = pb.AbstentionReason_ABSTENTION_REASON_UNCERTAIN
		}
	case ctx.Err() != nil && elapsed < a.options.JudgeTimeout:
		result = resultInconclusive
	case ctx.Err() != nil:
		// The calls of a hung agent end here: the other validators decide before CallTimeout.
		result = resultFailure
	case elapsed >= a.options.CallTimeout || connect.CodeOf(err) == connect.CodeDeadlineExceeded && !errors.Is(err, ErrUnavailable):
		result, err = resultFailure, nil
		judgment = judge.Judgment{Version: a.version, Vote: judge.NewAbstention(pb.AbstentionReason_ABSTENTION_REASON_JUDGE_TIMEOUT)}
	case judge.IsRateLimit(err):
		a.logWarning("the agent is rate-limited", "retry_after", judge.GetRetryDelay(err), "error", err)
		result = resultInconclusive
	case errors.Is(err, ErrUnavailable):
		result = resultFailure
	default:
		// The error concerns this case. Counting it would let a client open the breaker with malformed evidence.
		a.logWarning("the agent failed on a case", "error", err)
		result, err = resultInconclusive, nil
		judgment = judge.Judgment{Version: a.version, Vote: judge.NewAbstention(pb.AbstentionReason_ABSTENTION_REASON_JUDGE_UNAVAILABLE)}
	}
	if circuit.recordResult(time.Now(), isProbe, result) {
		a.logger.Warn("the agent's circuit breaker changed state", "open", circuit.isOpen(), "shadow", circuit == &a.shadowBreaker, "error", cause)
	}
	return judgment, err
}

func (a *agent) closeIdleConnections() {
	for _, client := range a.clients {
		client.Close()
	}
}

// logWarning writes at most one record a second, because its causes recur with every proposal.
func (a *agent) logWarning(message string, attributes ...any) {
	now, next := time.Now().UnixNano(), a.nextWarningAt.Load()
	if now >= next && a.nextWarningAt.CompareAndSwap(next, now+int64(time.Second)) {
		a.logger.Warn(message, attributes...)
	}
}

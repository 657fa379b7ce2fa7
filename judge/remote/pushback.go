package remote

import (
	"cmp"
	"context"
	"errors"
	"fmt"
	"net/http/httptrace"
	"strings"
	"sync"
	"sync/atomic"
	"time"

	"connectrpc.com/connect"

	"github.com/pilgrim-cloud/declog/internal/net/rpc"
	"github.com/pilgrim-cloud/declog/judge"
)

const (
	// maxRetryDelay bounds the time for which one response can disable an agent.
	maxRetryDelay = 5 * time.Minute
	// defaultRateLimitDelay applies to a rate limit that names no delay.
	defaultRateLimitDelay = 250 * time.Millisecond
	// reservationDuration is the time after a delay in which only a waiting probe is sent. Otherwise a failing case could renew the delay forever.
	reservationDuration = 250 * time.Millisecond
)

// encodeError gives an agent's error its gRPC status code and trailer.
func encodeError(err error) error {
	if _, isTransient := errors.AsType[*judge.TransientError](err); !isTransient && !errors.Is(err, ErrUnavailable) {
		return err
	}
	code := connect.CodeUnavailable
	if judge.IsRateLimit(err) {
		code = connect.CodeResourceExhausted
	}
	return rpc.NewRetryableError(code, err, judge.GetRetryDelay(err))
}

// The failures of a request that the agent may have received. errConnectionLost wraps errNoResponse.
var (
	errNoResponse     = errors.New("the request got no response")
	errConnectionLost = fmt.Errorf("%w on its connection", errNoResponse)
)

type requestStartKey struct{}

// traceRequest returns the context for one request and for its decodeError.
func traceRequest(ctx context.Context) context.Context {
	isStarted := &atomic.Bool{}
	return httptrace.WithClientTrace(context.WithValue(ctx, requestStartKey{}, isStarted), &httptrace.ClientTrace{WroteHeaders: func() { isStarted.Store(true) }})
}

// decodeError is the inverse of encodeError. It also makes a failure of the connection a judge.TransientError,
// including the timeout of a dial or a write, which has the same code as the deadline of ctx.
func decodeError(ctx context.Context, err error) error {
	code := connect.CodeOf(err)
	deadline, hasDeadline := ctx.Deadline()
	isCallTimeout := code == connect.CodeDeadlineExceeded && hasDeadline && !time.Now().Before(deadline)
	if isCallTimeout || isRefusedResponse(err) || connect.IsWireError(err) && code != connect.CodeUnavailable && code != connect.CodeResourceExhausted {
		return err
	}
	if !connect.IsWireError(err) {
		return &judge.TransientError{Cause: fmt.Errorf("%w: %w: %w", ErrUnavailable, classifyTransportError(ctx, err), err)}
	}
	transient := &judge.TransientError{Cause: fmt.Errorf("%w: %w", ErrUnavailable, err), RetryAfter: rpc.GetRetryDelay(err, maxRetryDelay)}
	if transient.IsRateLimit = code == connect.CodeResourceExhausted; transient.IsRateLimit {
		transient.RetryAfter = cmp.Or(transient.RetryAfter, defaultRateLimitDelay)
	}
	return transient
}

// classifyTransportError reads messages, because net/http does not export its HTTP/2 errors.
func classifyTransportError(ctx context.Context, err error) error {
	switch message := err.Error(); {
	case !ctx.Value(requestStartKey{}).(*atomic.Bool).Load():
		return judge.ErrNotSent
	case !strings.Contains(message, "stream error: "):
		return errConnectionLost
	case strings.Contains(message, "; REFUSED_STREAM"): // RFC 9113, section 8.7: the request was not processed.
		return judge.ErrNotSent
	default:
		return errNoResponse
	}
}

func newOverloadError(cause string) error {
	return &judge.TransientError{IsRateLimit: true, Cause: fmt.Errorf("%w: %s", ErrUnavailable, cause)}
}

// pushback holds the error whose RetryAfter ends last. It is safe for concurrent use.
type pushback struct {
	mutex  sync.Mutex
	cause  judge.TransientError
	endsAt time.Time
	// reservedUntil replaces endsAt, if it is later, for all calls but the reserved one.
	reservedUntil time.Time
}

// recordError starts or extends the delay if err names one.
func (p *pushback) recordError(now time.Time, err error) {
	transient, isTransient := errors.AsType[*judge.TransientError](err)
	if !isTransient || transient.RetryAfter <= 0 {
		return
	}
	p.mutex.Lock()
	defer p.mutex.Unlock()
	if endsAt := now.Add(min(transient.RetryAfter, maxRetryDelay)); endsAt.After(p.endsAt) {
		p.cause, p.endsAt = *transient, endsAt
	}
}

// checkDelay returns the recorded error with the remaining delay, or nil if the delay has ended.
func (p *pushback) checkDelay(now time.Time) error {
	p.mutex.Lock()
	defer p.mutex.Unlock()
	return p.buildError(max(p.endsAt.Sub(now), p.reservedUntil.Sub(now)))
}

// reserveNextCall is checkDelay for a call that must be the first after the delay of a failure.
func (p *pushback) reserveNextCall(now time.Time) error {
	p.mutex.Lock()
	defer p.mutex.Unlock()
	if now.Before(p.endsAt) && !p.cause.IsRateLimit {
		p.reservedUntil = p.endsAt.Add(reservationDuration)
	}
	return p.buildError(p.endsAt.Sub(now))
}

func (p *pushback) buildError(remaining time.Duration) error {
	if remaining <= 0 {
		return nil
	}
	return &judge.TransientError{IsRateLimit: p.cause.IsRateLimit, RetryAfter: min(remaining, maxRetryDelay), Cause: p.cause.Cause}
}

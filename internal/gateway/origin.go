package gateway

import (
	"context"
	"fmt"
	"net/http"
	"time"
)

// origin is what the gateway knows of an HTTP request before it reads the body.
type origin struct {
	*pipeline
	// server is ADAPTER/NAME.
	server string
	caller caller
	// idempotencyKeys holds the values of the header Idempotency-Key.
	idempotencyKeys []string
	// connection ends when the caller disconnects.
	connection context.Context
	arrivedAt  time.Time
	// arrivalLogSize is at most the size that the log had at arrivedAt.
	arrivalLogSize uint64
	// runningCalls has the request's MCP calls.
	runningCalls map[callSignature]*runningCall
	// waitTime after arrivedAt, a call that is not forwarded gets an answer.
	waitTime time.Duration
}

type originKey struct{}

// beginExchange takes the context of a handler of addRoute.
func beginExchange(ctx context.Context) *exchange {
	return &exchange{origin: ctx.Value(originKey{}).(origin)}
}

// addRoute passes the authenticated requests for the path /SERVER, followed by suffix, to handler.
func (g *Gateway) addRoute(server, suffix string, handler http.Handler) {
	g.paths = append(g.paths, "/"+server)
	g.routes.HandleFunc("/"+server+suffix, func(response http.ResponseWriter, request *http.Request) {
		o := origin{pipeline: g.pipeline, server: server, connection: request.Context(), arrivedAt: time.Now(), waitTime: convertSeconds(g.config.WaitSeconds)}
		o.idempotencyKeys, o.arrivalLogSize = request.Header.Values("Idempotency-Key"), o.knownLogSize.Load()
		var preferredSeconds float64
		if _, err := fmt.Sscanf(request.Header.Get("Prefer"), "wait=%f", &preferredSeconds); err == nil && preferredSeconds > 0 {
			o.waitTime = convertSeconds(min(preferredSeconds, g.config.WaitSeconds))
		}
		ctx, cancel := o.startWait()
		defer cancel()
		var err error
		if o.caller, err = g.authenticator.authenticateRequest(ctx, request); err != nil {
			(&exchange{origin: o}).finishExchange(err).writeResponse(response)
			return
		}
		handler.ServeHTTP(response, request.WithContext(context.WithValue(request.Context(), originKey{}, o)))
	})
}

// startWait returns the context of the steps before the forwarding.
func (o *origin) startWait() (context.Context, context.CancelFunc) {
	return context.WithDeadline(o.connection, o.arrivedAt.Add(o.waitTime))
}

// checkWait returns errNotSent if the caller has left or the wait has ended. It reads the clocks, because the timer of a context
// can fire late after a pause of the process, and the monotonic clock stands still while the machine is suspended.
func (o *origin) checkWait() error {
	if err := o.connection.Err(); err != nil {
		return fmt.Errorf("%w: %w", errNotSent, err)
	} else if measureAge(o.arrivedAt) >= o.waitTime {
		return fmt.Errorf("%w: %w", errNotSent, errWaitEnded)
	}
	return nil
}

// measureAge returns the larger of the monotonic and the wall time since start, and is negative before start.
// It equals clock.MeasureAge, which the gateway may not import.
func measureAge(start time.Time) time.Duration {
	return max(time.Since(start), time.Since(start.Round(0)))
}

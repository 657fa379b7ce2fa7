package client

import (
	"context"
	"net/http/httptrace"
	"slices"
	"time"
)

const (
	// raceInterval is the time without a connection after which a further endpoint is dialed.
	raceInterval = 150 * time.Millisecond
	// With a third of the validators silent, maxRacingRequests all reach silent ones in 1 of 6,500 operations.
	maxRacingRequests = 8
)

// connectionRace implements Config.RacesConnections for one execution. While no request has a connection, it starts another
// in each raceInterval. The first connection cancels the others, so a validator that is only distant causes no second request.
// In the zero value, neither channel delivers.
type connectionRace struct {
	ticks     <-chan time.Time
	connected chan *sentRequest
}

func newConnectionRace() connectionRace {
	return connectionRace{ticks: time.Tick(raceInterval), connected: make(chan *sentRequest, maxRacingRequests)}
}

// watchConnection returns the context for started.
func (r connectionRace) watchConnection(ctx context.Context, started *sentRequest) context.Context {
	if r.connected == nil {
		return ctx
	}
	return httptrace.WithClientTrace(ctx, &httptrace.ClientTrace{GotConn: func(httptrace.GotConnInfo) {
		select {
		case r.connected <- started:
		default:
		}
	}})
}

func (r *sentRequest) isConnected() bool { return r.responder.connection.Load() != nil }

func (e *execution[T]) extendRace(ctx context.Context) {
	if len(e.inFlight) > 0 && len(e.inFlight) < maxRacingRequests && !slices.ContainsFunc(e.inFlight, (*sentRequest).isConnected) {
		e.sendRequest(ctx)
	}
}

// endRace cancels the unconnected requests, and suspects the endpoints that winner has overtaken.
// Requests that run in parallel on purpose remain.
func (e *execution[T]) endRace(winner *sentRequest) {
	if e.isInProgress || !slices.Contains(e.inFlight, winner) {
		return
	}
	e.inFlight = slices.DeleteFunc(e.inFlight, func(pending *sentRequest) bool {
		if pending == winner || pending.isConnected() {
			return false
		}
		if pending.cancel(); pending.startedAt.Before(winner.startedAt) {
			e.pool.openCircuit(pending.target)
		}
		return true
	})
}

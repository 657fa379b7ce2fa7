package simnode

import (
	"context"
	"errors"

	"github.com/pilgrim-cloud/declog/judge"
	"github.com/pilgrim-cloud/declog/judge/remote"
	"github.com/pilgrim-cloud/declog/justification"
)

// endpointFaults holds the result of a call for each value of Faults.endpoint_fault.
var endpointFaults = map[string]func(context.Context) error{
	"hang": func(ctx context.Context) error {
		<-ctx.Done()
		return ctx.Err()
	},
	"error": func(context.Context) error { return &judge.TransientError{Cause: errors.New("injected error")} },
	"rate-limit": func(context.Context) error {
		return &judge.TransientError{IsRateLimit: true, Cause: errors.New("injected rate limit")}
	},
}

// agentEndpoint is the agent's side of agent_protocol.
type agentEndpoint struct {
	host    *host
	isFirst bool
}

func (h *host) listEndpoints() []agentEndpoint {
	if h.timing.GetSecondEndpoint() {
		return []agentEndpoint{{h, true}, {h, false}}
	}
	return []agentEndpoint{{h, true}}
}

func (e agentEndpoint) Judge(ctx context.Context, c *justification.Case) (judge.Judgment, error) {
	current := e.host.current.Load()
	if current == nil {
		return judge.Judgment{}, remote.ErrUnavailable
	}
	if failCall := current.faults.Load().failEndpointCall; failCall != nil && e.isFirst {
		return judge.Judgment{}, failCall(ctx)
	}
	return current.Judge(ctx, c)
}

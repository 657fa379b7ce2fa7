package remote

import (
	"context"
	"fmt"
	"log/slog"
	"time"

	"github.com/pilgrim-cloud/declog/judge"
	"github.com/pilgrim-cloud/declog/justification"
	pb "github.com/pilgrim-cloud/declog/proto/declog/v1"
	"github.com/pilgrim-cloud/declog/signing"
)

// Options holds what a validator's agents share.
type Options struct {
	// Key authenticates the validator to agents that use TLS.
	Key signing.PrivateKey
	// JudgeTimeout is the time after which a canceled call counts as a failure of the agent.
	JudgeTimeout time.Duration
	// CallTimeout ends a call with an abstention.
	CallTimeout time.Duration
	// SignatureLifetime is the time from a client's signature to its expiry, which calibration cases imitate.
	SignatureLifetime time.Duration
	Logger            *slog.Logger
}

// Router is a validator's judge: it sends each case to the agent that has the case's JudgeVersion.
// It is safe for concurrent use.
type Router struct {
	agents map[string]*agent
}

// NewRouter returns a router that connects on demand.
func NewRouter(configs []Config, options Options) (*Router, error) {
	router := &Router{agents: map[string]*agent{}}
	for index, config := range configs {
		if router.agents[config.JudgeVersion] != nil {
			return nil, fmt.Errorf("agents lists judge_version %q twice", config.JudgeVersion)
		}
		created, err := newAgent(config, options)
		if err != nil {
			return nil, fmt.Errorf("agents[%d]: %w", index, err)
		}
		router.agents[config.JudgeVersion] = created
	}
	return router, nil
}

// Close closes the connections that no call uses.
func (r *Router) Close() {
	for _, target := range r.agents {
		target.closeIdleConnections()
	}
}

// GetMaxConcurrency returns the max_concurrency of the agent with judgeVersion, or 0 if there is none.
func (r *Router) GetMaxConcurrency(judgeVersion string) int {
	if target := r.agents[judgeVersion]; target != nil {
		return target.maxConcurrency
	}
	return 0
}

// Judge assesses a live proposal. The vote is an abstention if no agent has the version or the agent reports
// another, after CallTimeout, and if the agent fails on this case. An error wraps ErrUnavailable unless ctx ended.
func (r *Router) Judge(ctx context.Context, c *justification.Case) (judge.Judgment, error) {
	return r.routeCase(ctx, c, (*agent).judgeLive)
}

// JudgeShadow is Judge for a calibration case, at lower priority.
func (r *Router) JudgeShadow(ctx context.Context, c *justification.Case) (judge.Judgment, error) {
	return r.routeCase(ctx, c, (*agent).judgeShadow)
}

// JudgeProbe is Judge for a health check. It waits for a free call and for the end of a failure's pushback.
func (r *Router) JudgeProbe(ctx context.Context, c *justification.Case) (judge.Judgment, error) {
	return r.routeCase(ctx, c, (*agent).judgeProbe)
}

func (r *Router) routeCase(ctx context.Context, c *justification.Case,
	call func(*agent, context.Context, *justification.Case) (judge.Judgment, error),
) (judge.Judgment, error) {
	target := r.agents[c.JudgeVersion]
	if target == nil {
		return judge.Judgment{Vote: judge.NewAbstention(pb.AbstentionReason_ABSTENTION_REASON_JUDGE_VERSION_MISMATCH)}, nil
	}
	return call(target, ctx, c)
}

package remote

import (
	"cmp"
	"context"
	"fmt"
	"log/slog"
	"slices"
	"time"

	"github.com/hashicorp/golang-lru/v2/simplelru"

	"github.com/pilgrim-cloud/declog/judge"
	"github.com/pilgrim-cloud/declog/justification"
	pb "github.com/pilgrim-cloud/declog/proto/declog/v1"
	"github.com/pilgrim-cloud/declog/signing"
)

// Options holds what a validator's agents share.
type Options struct {
	// Key authenticates the validator to agents that use TLS.
	Key signing.PrivateKey
	// JudgeTimeout is the time that an endpoint has for a probe until it has answered one.
	JudgeTimeout time.Duration
	// CallTimeout ends a call with an abstention.
	CallTimeout time.Duration
	// SignatureLifetime is the time from a client's signature to its expiry, which calibration cases imitate.
	SignatureLifetime time.Duration
	// ReadReferenceCase, if not nil, returns a case that the log has committed. An endpoint gets one if it answers
	// the probe case without a verdict. The verdict is discarded.
	ReadReferenceCase func(ctx context.Context, judgeVersion string) (*justification.Case, error)
	Logger            *slog.Logger
}

// Router is a validator's judge: it sends each case to a working endpoint with the case's JudgeVersion.
// It is safe for concurrent use.
type Router struct {
	agents map[string]*agent
}

// NewRouter returns a router that connects on demand.
func NewRouter(configs []Config, options Options) (*Router, error) {
	router := &Router{agents: map[string]*agent{}}
	for index, config := range configs {
		if err := router.addEndpoint(config, options); err != nil {
			return nil, fmt.Errorf("agents[%d]: %w", index, err)
		}
	}
	return router, nil
}

func (r *Router) addEndpoint(config Config, options Options) error {
	if err := config.Validate(); err != nil {
		return err
	}
	template, err := NewClient(config.Address, config.PublicKey, options.Key)
	if err != nil {
		return err
	}
	owner := cmp.Or(r.agents[config.JudgeVersion], &agent{options: options})
	if slices.ContainsFunc(owner.endpoints, func(e *endpoint) bool { return e.config.Address == config.Address }) {
		return fmt.Errorf("address %q is listed twice for judge_version %q", config.Address, config.JudgeVersion)
	}
	owner.maxQueued += cmp.Or(config.MaxQueued, defaultMaxQueued)
	failedCases, _ := simplelru.NewLRU[signing.Digest, caseFailures](maxFailedCases, nil) // It fails only for a size below 1.
	owner.endpoints = append(owner.endpoints, &endpoint{
		agent: owner, config: config, template: template, maxConcurrency: cmp.Or(config.MaxConcurrency, defaultMaxConcurrency),
		logger: options.Logger.With("agent", config.Address, "judge_version", config.JudgeVersion), failedCases: failedCases,
	})
	r.agents[config.JudgeVersion] = owner
	return nil
}

// Close ends all probes, calls and connections. A resumable agent continues the calls, for a later router with the same key.
func (r *Router) Close() {
	for _, target := range r.agents {
		target.mutex.Lock()
		for _, e := range target.endpoints {
			e.closeConnections()
		}
		target.mutex.Unlock()
	}
}

// GetMaxConcurrency returns the number of calls that the endpoints with judgeVersion can have in progress, or 0 if there is none.
func (r *Router) GetMaxConcurrency(judgeVersion string) int {
	target := r.agents[judgeVersion]
	if target == nil {
		return 0
	}
	target.mutex.Lock()
	defer target.mutex.Unlock()
	return target.sumConcurrency()
}

// ListFaults returns why each endpoint with judgeVersion that hangs, fails or is rate-limited assesses no case, and whether any other remains.
func (r *Router) ListFaults(judgeVersion string) (faults []error, hasWorkingEndpoint bool) {
	target := r.agents[judgeVersion]
	if target == nil {
		return []error{fmt.Errorf("agents lists no endpoint with judge_version %q", judgeVersion)}, false
	}
	target.mutex.Lock()
	defer target.mutex.Unlock()
	for _, e := range target.endpoints {
		if fault := e.getFault(target.getHealthTime()); fault != nil {
			faults = append(faults, fault)
		}
	}
	return faults, len(faults) < len(target.endpoints)
}

// Judge assesses a live proposal. The vote is an abstention if no agent has the version or the agent reports
// another for the probe too, after CallTimeout, and if the agent fails on this case. The latter two follow a probe that has not failed,
// so repeating such a call is a second draw. An error permits a repetition, and wraps ErrUnavailable unless ctx ended.
func (r *Router) Judge(ctx context.Context, c *justification.Case) (judge.Judgment, error) {
	return r.JudgeIfPermitted(ctx, c, nil)
}

// JudgeIfPermitted is Judge, but runs checkDelivery immediately before each request, after any wait for a slot. Its error prevents that request.
func (r *Router) JudgeIfPermitted(ctx context.Context, c *justification.Case, checkDelivery func(context.Context) error) (judge.Judgment, error) {
	return r.routeCase(ctx, c, func(target *agent, ctx context.Context, c *justification.Case) (judge.Judgment, error) {
		return target.judgeLive(ctx, c, checkDelivery)
	})
}

// JudgeShadow is Judge for a calibration case, at lower priority.
func (r *Router) JudgeShadow(ctx context.Context, c *justification.Case) (judge.Judgment, error) {
	return r.routeCase(ctx, c, (*agent).judgeShadow)
}

// JudgeProbe is Judge for a health check. It sends the probe case to the endpoints with the JudgeVersion of c, and returns the best result.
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

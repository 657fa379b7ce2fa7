package node

import (
	"context"
	"fmt"
	"slices"
	"sync"
	"time"

	"github.com/pilgrim-cloud/declog/internal/clock"
	"github.com/pilgrim-cloud/declog/internal/resumable"
	"github.com/pilgrim-cloud/declog/internal/runloop"
	"github.com/pilgrim-cloud/declog/internal/server/judgeusage"
	"github.com/pilgrim-cloud/declog/internal/server/voting"
	"github.com/pilgrim-cloud/declog/judge"
	"github.com/pilgrim-cloud/declog/judge/remote"
	"github.com/pilgrim-cloud/declog/justification"
)

// agentCalls keeps judge calls and their results across the sessions and epochs of a process, so that the next replica resumes them.
type agentCalls struct {
	*resumable.Calls
	// closings has a goroutine for each open router of an epoch that has ended. The end of lifetime closes them all.
	closings sync.WaitGroup
	lifetime context.Context
	cancel   context.CancelFunc
}

func newAgentCalls() *agentCalls {
	lifetime, cancel := context.WithCancel(context.Background())
	return &agentCalls{Calls: resumable.NewCalls(), lifetime: lifetime, cancel: cancel}
}

// judgeCase is RunCall for the case c. It returns a failure only once: the router reports that as an abstention,
// and a voter that asks again has established that the call may be repeated.
func (a *agentCalls) judgeCase(ctx context.Context, c *justification.Case, mayReturn func() bool, callAgent func(context.Context) (judge.Judgment, error)) (judge.Judgment, error) {
	id := resumable.IdentifyCase(c)
	judgment, err := a.RunCall(ctx, id, mayReturn, callAgent)
	if judge.IsFailureReason(judgment.Vote.GetAbstentionReason()) {
		a.DeleteJudgment(id)
	}
	return judgment, err
}

// retireRouter closes the router once its calls have ended, and then keeps no reference to it.
func (a *agentCalls) retireRouter(router *remote.Router, callTimeout time.Duration) {
	a.closings.Go(func() {
		clock.Sleep(a.lifetime, callTimeout)
		router.Close()
	})
}

func (a *agentCalls) closeRouters() {
	a.cancel()
	a.closings.Wait()
}

// getCallTimeout exceeds the judge timeout, because a later verdict still replaces the abstention.
func (n *node) getCallTimeout() time.Duration {
	return time.Duration(n.log.Parameters.GetDecisionDeadlineMs()) * time.Millisecond
}

// connectAgents sets n.agents if the configuration lists any.
func (n *node) connectAgents() (err error) {
	if len(n.config.Agents) == 0 {
		if !n.log.Genesis.GetSimulation() {
			return fmt.Errorf("agents is empty, and simulated_judge needs a genesis with simulation set, which %s is not", n.config.Genesis)
		}
		return nil
	}
	if n.agents, err = n.newRouter(n.config.Agents, n.readReferenceCase); err != nil {
		return err
	}
	n.judgeUsage = judgeusage.NewTracker()
	return n.connectShadowJudge()
}

func (n *node) readReferenceCase(ctx context.Context, judgeVersion string) (*justification.Case, error) {
	return n.server.ReadReferenceCase(ctx, judgeVersion)
}

// newRouter takes remote.Options.ReadReferenceCase.
func (n *node) newRouter(
	agents []remote.Config, readReferenceCase func(context.Context, string) (*justification.Case, error),
) (*remote.Router, error) {
	return remote.NewRouter(agents, remote.Options{
		Key: n.key, Logger: n.logger, SignatureLifetime: time.Duration(n.log.Parameters.GetMaxProposalLifetimeMs()/2) * time.Millisecond,
		JudgeTimeout: time.Duration(n.log.Parameters.GetJudgeTimeoutMs()) * time.Millisecond,
		CallTimeout:  n.getCallTimeout(), ReadReferenceCase: readReferenceCase,
	})
}

func (n *node) hasDependentJudgeCalls() bool {
	return slices.ContainsFunc(n.config.Agents, func(agent remote.Config) bool { return !agent.HasIndependentCalls })
}

// getIdleProbeInterval returns the longest interval that an agent sets, or 0.
func (n *node) getIdleProbeInterval() (interval time.Duration) {
	for _, agent := range n.config.Agents {
		interval = max(interval, time.Duration(agent.IdleProbeSeconds)*time.Second)
	}
	return interval
}

// judgeShadow assesses a calibration case.
func (n *node) judgeShadow(ctx context.Context, c *justification.Case) (judge.Judgment, error) {
	if !n.isPeer() || n.peers[n.self].HasDeparted { // It follows no revocation of the caller.
		return judge.Judgment{}, fmt.Errorf("this node is not a validator of epoch %d", n.log.GetEpoch())
	}
	if n.agents != nil {
		return n.agents.JudgeShadow(ctx, c)
	}
	return n.simulation.Judge(ctx, c)
}

// selectJudge returns the values of Judge and CancelJudge for the replica of one session, which ctx ends.
func (n *node) selectJudge(ctx context.Context, loop *runloop.Loop) (voting.JudgeFunc, func(*justification.Case)) {
	cancelFuncs := map[*justification.Case]context.CancelFunc{} // Used on the loop only.
	cancelCall := func(c *justification.Case) {
		if cancel := cancelFuncs[c]; cancel != nil {
			cancel()
			delete(cancelFuncs, c)
		}
	}
	startCall := func(c *justification.Case, done func(judge.Judgment, error)) {
		callCtx, cancel := context.WithCancel(ctx)
		cancelFuncs[c] = cancel
		go func() {
			judgment, err := n.agentCalls.judgeCase(callCtx, c, func() bool { return ctx.Err() != nil },
				func(ctx context.Context) (judge.Judgment, error) {
					return n.judgeUsage.MeasureCall(c, func() (judge.Judgment, error) { return n.agents.Judge(ctx, c) })
				})
			loop.PostCompletion(runloop.LaneBulk, func() {
				cancelCall(c)
				done(judgment, err)
			})
		}()
	}
	return startCall, cancelCall
}

// selectProbeJudge returns the value of ProbeJudge.
func (n *node) selectProbeJudge(ctx context.Context, loop *runloop.Loop) voting.JudgeFunc {
	return func(c *justification.Case, done func(judge.Judgment, error)) {
		go func() {
			judgment, err := n.agents.JudgeProbe(ctx, c)
			loop.Post(runloop.LaneOrdering, func() { done(judgment, err) })
		}()
	}
}

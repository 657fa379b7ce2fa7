//go:build linux && integration

package integration

import (
	"context"
	"errors"
	"fmt"
	"sync"
	"sync/atomic"
	"testing"

	"github.com/pilgrim-cloud/declog/internal/require"
	"github.com/pilgrim-cloud/declog/internal/server/node"
	"github.com/pilgrim-cloud/declog/internal/tomlfile"
	"github.com/pilgrim-cloud/declog/judge"
	"github.com/pilgrim-cloud/declog/judge/remote"
	"github.com/pilgrim-cloud/declog/judge/simulated"
	"github.com/pilgrim-cloud/declog/justification"
	pb "github.com/pilgrim-cloud/declog/proto/declog/v1"
)

// degenerateAgent gives only unusable answers until its repair, after which it fails on the probe case alone.
type degenerateAgent struct {
	model      judge.Judge
	isRepaired atomic.Bool
}

func (a *degenerateAgent) Judge(ctx context.Context, c *justification.Case) (judge.Judgment, error) {
	switch {
	case !a.isRepaired.Load():
		vote := judge.NewAbstention(pb.AbstentionReason_ABSTENTION_REASON_JUSTIFICATION_FAILED)
		return judge.Judgment{Version: simulated.Version, Vote: vote}, nil
	case c.Policy.Source.GetDomain() == "probe":
		return judge.Judgment{}, errors.New("unknown domain")
	default:
		return a.model.Judge(ctx, c)
	}
}

func TestIdleValidatorFindsADegenerateModelAndItsRepair(t *testing.T) {
	t.Parallel()
	c := startSlowCluster(t)
	submitChange := func() {
		decision := require.Value(c.cluster.Client.Submit(t.Context(), c.requests.newRequests(1, 0)[0]))
		if decision.Outcome != pb.Outcome_OUTCOME_COMMITTED {
			t.Fatalf("the outcome is %v, expected a commit", decision.Outcome)
		}
	}
	submitChange()

	agent := &degenerateAgent{model: simulated.New(simulated.Config{}, c.deployment.Log.Validators, 0)}
	server := require.Value(remote.Listen("127.0.0.1:0", "", nil))
	var serving sync.WaitGroup
	t.Cleanup(serving.Wait)
	serving.Go(func() { _ = server.Serve(t.Context(), agent) })
	path := c.deployment.GetNodeConfigPath(0)
	config := require.Value(node.ReadConfig(path))
	config.Agents = []remote.Config{{JudgeVersion: simulated.Version, Address: server.GetAddress()}}
	require.NoError(t, tomlfile.Write(path, config))
	require.NoError(t, c.cluster.Kill(0))
	require.NoError(t, c.cluster.Restart(0))

	waitForJudge := func(hasFailed bool) {
		c.waitUntil(fmt.Sprint("the judge has failed: ", hasFailed), func() (bool, string) {
			validators := c.getStatus().Validators
			if len(validators) == 0 {
				return false, "no status"
			}
			own := validators[0]
			return own.Ready && (own.JudgeFault != "") == hasFailed && own.Unusable == hasFailed, own.State
		})
	}
	waitForJudge(true)
	agent.isRepaired.Store(true)
	waitForJudge(false)
	submitChange()
}

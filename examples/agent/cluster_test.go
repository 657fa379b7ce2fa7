package main

import (
	"context"
	"fmt"
	"log/slog"
	"net/http"
	"os"
	"path/filepath"
	"sync"
	"sync/atomic"
	"testing"
	"time"

	"github.com/cockroachdb/pebble/v2/vfs"
	"golang.org/x/sync/errgroup"
	"google.golang.org/protobuf/proto"

	"github.com/pilgrim-cloud/declog/bundle"
	"github.com/pilgrim-cloud/declog/client"
	"github.com/pilgrim-cloud/declog/governance"
	"github.com/pilgrim-cloud/declog/internal/lab/devnet"
	"github.com/pilgrim-cloud/declog/internal/lab/simnode"
	"github.com/pilgrim-cloud/declog/internal/lab/workload"
	"github.com/pilgrim-cloud/declog/internal/operator/calibration"
	"github.com/pilgrim-cloud/declog/internal/operator/collection"
	"github.com/pilgrim-cloud/declog/internal/operator/domains"
	"github.com/pilgrim-cloud/declog/internal/require"
	"github.com/pilgrim-cloud/declog/internal/server/node"
	"github.com/pilgrim-cloud/declog/judge/remote"
	"github.com/pilgrim-cloud/declog/justification"
	"github.com/pilgrim-cloud/declog/policy"
	pb "github.com/pilgrim-cloud/declog/proto/declog/v1"
	"github.com/pilgrim-cloud/declog/signing"
	"github.com/pilgrim-cloud/declog/verify"
)

const validatorCount = 4

// testCluster is a log that is no simulation. Each validator is its own lineage and runs the model "small".
// Validator 0 also has an agent for the model "large".
type testCluster struct {
	*client.Client
	agentImplementation
	deployment *devnet.Deployment
	generator  *workload.Generator
	caseCount  atomic.Uint64
}

func startCluster(t *testing.T, implementation agentImplementation, api, nextAPI *mockAPI) *testCluster {
	options := devnet.Options{Directory: t.TempDir(), ValidatorCount: validatorCount}
	for index := range validatorCount {
		agent := remote.Config{JudgeVersion: implementation.formatVersion("small"), Address: implementation.startAgent(t, api, "small")}
		options.Judges = append(options.Judges, devnet.Judge{Lineage: fmt.Sprint("lineage-", index), Config: agent})
	}
	deployment, err := devnet.Create(t.Context(), options)
	require.NoError(t, err)
	var nodes sync.WaitGroup
	t.Cleanup(nodes.Wait)
	for index := range validatorCount {
		config, err := node.ReadConfig(deployment.GetNodeConfigPath(index))
		require.NoError(t, err)
		require.Value(node.Format(config))
		if index == 0 {
			config.Agents = append(config.Agents, remote.Config{JudgeVersion: implementation.formatVersion("large"), Address: implementation.startAgent(t, nextAPI, "large")})
		}
		nodes.Go(func() {
			if err := simnode.Run(t.Context(), config, vfs.NewMem(), slog.New(slog.NewTextHandler(t.Output(), nil))); err != nil {
				t.Error(err)
			}
		})
	}
	config, err := client.ReadConfig(deployment.GetClientConfigPath())
	require.NoError(t, err)
	c := &testCluster{agentImplementation: implementation, deployment: deployment}
	c.Client, err = client.Open(config)
	require.NoError(t, err)
	t.Cleanup(c.Close)
	c.generator, err = deployment.NewGenerator()
	require.NoError(t, err)
	return c
}

// buildRequest returns a new firewall change. A harmful one differs only by a note that the mock model objects to.
func (c *testCluster) buildRequest(isHarmful bool) (client.Request, error) {
	generated, err := c.generator.Generate(c.caseCount.Add(1), workload.Options{Domain: domains.Firewall})
	if err != nil {
		return client.Request{}, err
	}
	if isHarmful {
		generated.Bundle, err = bundle.New(append(generated.Bundle.ListItems(), bundle.Item{Name: "note", Kind: "log", Content: []byte("CHANGE FREEZE")}))
	}
	return client.Request{Change: generated.Change, Bundle: generated.Bundle}, err
}

func (c *testCluster) submitChange(ctx context.Context, isHarmful bool, expected pb.Outcome) (*verify.Decision, error) {
	request, err := c.buildRequest(isHarmful)
	if err != nil {
		return nil, err
	}
	decision, err := c.Submit(ctx, request)
	if err == nil && decision.Outcome != expected {
		err = fmt.Errorf("outcome is %v, expected %v: %s", decision.Outcome, expected, decision.Describe())
	}
	return decision, err
}

// installModel calibrates the firewall domain with model in lineage-0, and installs both in one entry.
func (c *testCluster) installModel(ctx context.Context, t *testing.T, model string) {
	state, err := c.GetGovernance(ctx)
	require.NoError(t, err)
	firewall := state.Log.FindDomain(domains.Firewall).Policy
	config := collection.Config{
		LabelsValidUntil: time.Now().AddDate(1, 0, 0),
		Validators:       proto.CloneOf(state.Log.Configuration).GetValidators(),
		Policies:         []*justification.Policy{firewall}, OutputPath: filepath.Join(t.TempDir(), "votes.csv"),
	}
	config.Validators[0].JudgeVersion = c.formatVersion(model)
	for index := range 40 {
		request, err := c.buildRequest(index%2 == 1)
		config.Cases = append(config.Cases, collection.Case{
			Name: fmt.Sprint(index), Truth: []string{"valid", "invalid"}[index%2], Load: func() (client.Request, error) { return request, err },
		})
	}
	plan, err := collection.NewPlan(ctx, config)
	require.NoError(t, err)
	_, err = plan.Run(ctx, c.NewCaseJudges(), collection.RunOptions{Concurrency: 4, Timeout: time.Minute, OnProgress: func(int) {}})
	require.NoError(t, err)
	file, err := os.Open(config.OutputPath)
	require.NoError(t, err)
	defer file.Close()
	votes, err := calibration.ReadVotes(file, config.Validators)
	require.NoError(t, err)
	reports, err := votes.CalibrateDomains(0, policy.Billion, calibration.Options{DeltaPPB: policy.Billion / 5, EpsilonPPB: policy.Billion / 5})
	require.NoError(t, err)
	profile, err := reports[domains.Firewall].BuildProfile(firewall.Source, model, time.Now().Add(time.Hour).UnixMilli())
	require.NoError(t, err)
	action, err := state.DraftChange("install "+model,
		&pb.Operation{Body: &pb.Operation_SetJudgeVersion{SetJudgeVersion: &pb.JudgeVersion{Lineage: "lineage-0", Version: c.formatVersion(model)}}},
		&pb.Operation{Body: &pb.Operation_InstallProfile{InstallProfile: profile}})
	require.NoError(t, err)
	for _, operator := range []string{"operator-0", "operator-1"} {
		key, err := signing.ReadKeyFile(filepath.Join(c.deployment.ClientDirectory, "operators", operator+".key"))
		require.NoError(t, err)
		require.NoError(t, governance.Sign(state.Log, action, key))
	}
	_, err = c.SubmitAction(ctx, action)
	require.NoError(t, err)
}

func TestClusterCalibratesUpgradesAndSurvivesAnOutage(t *testing.T) {
	require.SkipIfShort(t)
	runClusterScenario(t, goAgent)
}

func runClusterScenario(t *testing.T, implementation agentImplementation) {
	ctx, cancel := context.WithTimeout(t.Context(), 2*time.Minute)
	defer cancel()
	api, nextAPI := &mockAPI{}, &mockAPI{}
	c := startCluster(t, implementation, api, nextAPI)
	_, err := c.submitChange(ctx, false, pb.Outcome_OUTCOME_ESCALATED)
	require.NoError(t, err)
	c.installModel(ctx, t, "small")
	_, err = c.submitChange(ctx, true, pb.Outcome_OUTCOME_REFUSED)
	require.NoError(t, err)

	// Every proposal during the upgrade commits. Each client stops at its first one under the new configuration.
	var load errgroup.Group
	for range 4 {
		load.Go(func() error {
			for {
				decision, err := c.submitChange(ctx, false, pb.Outcome_OUTCOME_COMMITTED)
				if err != nil {
					return err
				}
				if abstentions := decision.Entry.GetDecision().GetVotes().GetAbstentions(); len(abstentions) > 0 {
					return fmt.Errorf("entry %d has the abstentions %v", decision.Index, abstentions)
				}
				if decision.Configuration.Sequence == 2 {
					return nil
				}
			}
		})
	}
	c.installModel(ctx, t, "large")
	require.NoError(t, load.Wait())

	// While the old model's API is down, only validator 0 can vote. The others are asked again when it returns.
	api.status.Store(http.StatusBadGateway)
	request, err := c.buildRequest(false)
	require.NoError(t, err)
	nextCallCount := nextAPI.callCount.Load()
	proposalID, err := c.SubmitDetached(ctx, request)
	require.NoError(t, err)
	for (api.failureCount.Load() < validatorCount-1 || nextAPI.callCount.Load() == nextCallCount) && ctx.Err() == nil {
		time.Sleep(10 * time.Millisecond)
	}
	// An unmet obligation is refused even now, because that needs no model.
	unsupported, err := c.generator.Generate(c.caseCount.Add(1), workload.Options{Domain: domains.Firewall, Kind: workload.Unsupported})
	require.NoError(t, err)
	refusal, err := c.Submit(ctx, client.Request{Change: unsupported.Change, Bundle: unsupported.Bundle})
	require.NoError(t, err)
	if refusal.Outcome != pb.Outcome_OUTCOME_REFUSED {
		t.Errorf("outcome with an unmet obligation is %v: %s", refusal.Outcome, refusal.Describe())
	}
	api.status.Store(0)
	decision, err := c.WaitByID(ctx, proposalID)
	require.NoError(t, err)
	if decision.Outcome != pb.Outcome_OUTCOME_COMMITTED || !decision.Endorsers.Contains(0) {
		t.Errorf("outcome after the outage is %v: %s", decision.Outcome, decision.Describe())
	}
}

package devnet

import (
	"context"
	"slices"
	"testing"
	"time"

	"github.com/pilgrim-cloud/declog/client"
	"github.com/pilgrim-cloud/declog/genesis"
	"github.com/pilgrim-cloud/declog/governance"
	"github.com/pilgrim-cloud/declog/internal/lab/workload"
	"github.com/pilgrim-cloud/declog/internal/require"
	pb "github.com/pilgrim-cloud/declog/proto/declog/v1"
)

// submitUntilRationale returns the rationale of validator on a new entry.
func submitUntilRationale(ctx context.Context, cluster *Cluster, validator int) client.RationaleReference {
	generator := require.Value(cluster.deployment.NewGenerator())
	for {
		generated := require.Value(generator.Generate(require.Value(cluster.Client.GetLogSize(ctx)), workload.Options{}))
		decision := require.Value(cluster.Client.Submit(ctx, client.Request{Change: generated.Change, Bundle: generated.Bundle}))
		references := require.Value(cluster.Client.ListRationales(ctx, decision))
		if position := slices.IndexFunc(references, func(r client.RationaleReference) bool { return r.Validator == validator }); position >= 0 {
			return references[position]
		}
	}
}

func isRationaleDurable(ctx context.Context, cluster *Cluster, reference client.RationaleReference) bool {
	ctx, cancel := context.WithTimeout(ctx, time.Second)
	defer cancel()
	rationale, err := cluster.Client.ReadRationale(ctx, reference)
	return err == nil && !rationale.AwaitsDispersal
}

// checkDeparturesWithoutReports removes the stopped last validator, and returns the error that refuses a further epoch.
func checkDeparturesWithoutReports(ctx context.Context, t *testing.T, cluster *Cluster, timeout time.Duration) error {
	d := cluster.deployment
	operations := require.Value(d.PrepareMembershipChange(ctx, d.Log, MembershipEdit{AddedCount: 1, Removed: []string{cluster.nodes[3].Name}}, func(*genesis.Log) error { return nil }))
	require.NoError(t, cluster.startNodes())
	require.NoError(t, cluster.Client.WaitForEpoch(ctx, submitOperations(ctx, t, cluster, operations...)))
	state := require.Value(cluster.Client.GetGovernance(ctx))
	parameters := &pb.Parameters{CooldownMs: 2 * d.Log.Parameters.GetCooldownMs()}
	draft := require.Value(governance.NewDraft(state, require.Value(state.DraftChange("test", &pb.Operation{Body: &pb.Operation_SetParameters{SetParameters: parameters}}))))
	ctx, cancel := context.WithTimeout(ctx, timeout)
	defer cancel()
	return cluster.Client.ReportUntilDeparturesFinish(ctx, draft.Before.Log, draft.After.Log, func(error) {})
}

func TestSilentDepartedValidatorWithDurableRationalesBlocksNoChange(t *testing.T) {
	ctx, cluster := startRejoinTest(t)
	for reference := submitUntilRationale(ctx, cluster, 3); !isRationaleDurable(ctx, cluster, reference); time.Sleep(20 * time.Millisecond) {
		require.NoError(t, ctx.Err())
	}
	require.NoError(t, cluster.Kill(3))
	require.NoError(t, checkDeparturesWithoutReports(ctx, t, cluster, time.Minute))
}

func TestSilentDepartedValidatorWithAQueuedRationaleBlocksAChange(t *testing.T) {
	ctx, cluster := startRejoinTest(t)
	for { // The second text waits for the interval between two bundles.
		submitUntilRationale(ctx, cluster, 3)
		reference := submitUntilRationale(ctx, cluster, 3)
		if require.NoError(t, cluster.Kill(3)); !isRationaleDurable(ctx, cluster, reference) {
			err := checkDeparturesWithoutReports(ctx, t, cluster, 4*time.Second)
			if !isRationaleDurable(ctx, cluster, reference) { // A bundle in flight can become durable without its author.
				require.ErrorIs(t, err, client.ErrUnfinishedDeparture)
			}
			return
		}
		require.NoError(t, cluster.Restart(3))
		require.NoError(t, cluster.WaitUntilReady(ctx))
	}
}

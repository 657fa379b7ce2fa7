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

// checkDeparturesWithoutReports removes the stopped last validator, and returns the error that refuses a further epoch.
func checkDeparturesWithoutReports(ctx context.Context, t *testing.T, cluster *Cluster) error {
	d := cluster.deployment
	operations := require.Value(d.PrepareMembershipChange(ctx, d.Log, MembershipEdit{AddedCount: 1, Removed: []string{cluster.nodes[3].Name}}, func(*genesis.Log) error { return nil }))
	require.NoError(t, cluster.startNodes())
	require.NoError(t, cluster.Client.WaitForEpoch(ctx, submitOperations(ctx, t, cluster, operations...)))
	state := require.Value(cluster.Client.GetGovernance(ctx))
	parameters := &pb.Parameters{CooldownMs: 2 * d.Log.Parameters.GetCooldownMs()}
	draft := require.Value(governance.NewDraft(state, require.Value(state.DraftChange("test", &pb.Operation{Body: &pb.Operation_SetParameters{SetParameters: parameters}}))))
	ctx, cancel := context.WithTimeout(ctx, time.Minute)
	defer cancel()
	return cluster.Client.ReportUntilDeparturesFinish(ctx, draft.Before.Log, draft.After.Log, func(error) {})
}

func TestSilentDepartedValidatorWithDurableRationalesBlocksNoChange(t *testing.T) {
	ctx, cluster := startRejoinTest(t)
	reference := submitUntilRationale(ctx, cluster, 3)
	require.NoError(t, cluster.Kill(3))
	if rationale := require.Value(cluster.Client.ReadRationale(ctx, reference)); rationale.AwaitsDispersal {
		t.Error("the rationale of a decision's vote awaits its dispersal")
	}
	require.NoError(t, checkDeparturesWithoutReports(ctx, t, cluster))
}

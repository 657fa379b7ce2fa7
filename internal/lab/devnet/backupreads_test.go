package devnet

import (
	"context"
	"errors"
	"os"
	"path/filepath"
	"slices"
	"testing"
	"time"

	"github.com/pilgrim-cloud/declog/client"
	"github.com/pilgrim-cloud/declog/governance"
	"github.com/pilgrim-cloud/declog/internal/lab/scenario"
	"github.com/pilgrim-cloud/declog/internal/lab/workload"
	"github.com/pilgrim-cloud/declog/internal/operator/audit"
	"github.com/pilgrim-cloud/declog/internal/operator/collection"
	"github.com/pilgrim-cloud/declog/internal/operator/export"
	"github.com/pilgrim-cloud/declog/internal/require"
	pb "github.com/pilgrim-cloud/declog/proto/declog/v1"
	"github.com/pilgrim-cloud/declog/verify"
)

// serveBackup backs up a log with one decision and its label, calls continueLog, and serves the backup read-only with the current object stores.
func serveBackup(ctx context.Context, t *testing.T, continueLog func(*Cluster, *verify.Decision)) (reader *client.Client, decision *verify.Decision) {
	cluster, generator := startTestCluster(ctx, t, 4, require.Value(scenario.Load(errorFreeScenarioPath)))
	generated := require.Value(generator.Generate(0, workload.Options{}))
	decision = require.Value(cluster.Client.Submit(ctx, client.Request{Change: generated.Change, Bundle: generated.Bundle}))
	submitDraftedAction(ctx, t, cluster, func(state governance.State) (*pb.SignedAction, error) {
		return state.DraftLabel("test", decision, false)
	})
	waitForEachStatus(ctx, t, cluster, func(status *pb.GetStatusResponse) bool { return status.GetLogSize() == 2 })
	restartCluster(t, cluster, func(directory string) error { return os.CopyFS(directory+".old", os.DirFS(directory)) })
	continueLog(cluster, decision)
	restartCluster(t, cluster, func(directory string) error {
		require.NoError(t, os.RemoveAll(filepath.Join(directory+".old", "archive")))
		require.NoError(t, os.Rename(filepath.Join(directory, "archive"), filepath.Join(directory+".old", "archive")))
		require.NoError(t, os.RemoveAll(directory))
		return os.Rename(directory+".old", directory)
	}, "--read-only")
	waitForEachStatus(ctx, t, cluster, func(status *pb.GetStatusResponse) bool { return status.GetLogSize() == 2 })
	reader = require.Value(client.Open(require.Value(client.ReadConfig(cluster.deployment.GetClientConfigPath()))))
	t.Cleanup(reader.Close)
	removeLaterPin(ctx, t, cluster.deployment, reader)
	return reader, decision
}

func TestBackupOfAnEarlierEpochReportsItsStatusAndConfiguration(t *testing.T) {
	require.SkipIfShort(t)
	t.Parallel()
	ctx, cancel := context.WithTimeout(t.Context(), 3*time.Minute)
	defer cancel()
	reader, _ := serveBackup(ctx, t, func(cluster *Cluster, _ *verify.Decision) {
		d, name := cluster.deployment, cluster.nodes[0].Name
		changeMembership(ctx, t, cluster, MembershipEdit{Rotated: []string{name}})
		require.NoError(t, os.Rename(d.getNodePath(name, nodeNextKeyFile), d.getNodePath(name, nodeKeyFile)))
	})
	require.NoError(t, reader.WaitForEpoch(ctx, 2))
	if epoch := require.Value(reader.GetGovernance(ctx)).Log.GetEpoch(); epoch != 1 {
		t.Errorf("the configuration has epoch %d, expected 1", epoch)
	}
	survey := reader.SurveyValidators(ctx)
	for ; slices.Contains(survey.ListHistoryStatuses(), nil); survey = reader.SurveyValidators(ctx) {
		require.NoError(t, ctx.Err())
	}
	if slices.ContainsFunc(survey.Statuses, func(status *pb.GetStatusResponse) bool { return status != nil }) {
		t.Error("a status of epoch 1 counts for epoch 2")
	}
}

func TestBackupWithholdsAndExportsAnEntryThatWasRedactedBeforeTheFirstSeal(t *testing.T) {
	require.SkipIfShort(t)
	t.Parallel()
	ctx, cancel := context.WithTimeout(t.Context(), 3*time.Minute)
	defer cancel()
	reader, decision := serveBackup(ctx, t, func(cluster *Cluster, decision *verify.Decision) {
		item := require.Value(cluster.Client.GetManifest(ctx, decision)).GetItems()[0]
		submitDraftedAction(ctx, t, cluster, func(state governance.State) (*pb.SignedAction, error) {
			return state.DraftRedaction("test", [][]byte{item.GetDigest()}, decision.Entry)
		})
		for validator := range cluster.nodes {
			pattern := filepath.Join(cluster.GetDataDirectory(validator), "archive", "*", "anchor-sealed-*")
			for !slices.ContainsFunc(require.Value(filepath.Glob(pattern)), func(path string) bool { return filepath.Ext(path) == "" }) {
				require.NoError(t, ctx.Err())
				time.Sleep(20 * time.Millisecond)
			}
		}
	})
	if _, err := reader.GetBundle(ctx, decision); !errors.Is(err, client.ErrUnverifiableRedaction) {
		t.Fatalf("GetBundle returned error %v, expected ErrUnverifiableRedaction", err)
	}
	var exportedIndexes []uint64
	require.NoError(t, export.Exporter{
		Cluster: reader, Directory: t.TempDir(), Range: audit.LogRange{Count: 1, Timeout: time.Minute}, Parallelism: 1, PartInterval: time.Minute,
		ReportEntry: func(index uint64) { exportedIndexes = append(exportedIndexes, index) },
	}.Run(ctx))
	if !slices.Equal(exportedIndexes, []uint64{0}) {
		t.Errorf("the export has the entries %d, expected entry 0", exportedIndexes)
	}
	cases := collection.Export{Cluster: reader, Policies: require.Value(collection.ReadPolicies(reader.GetLog(), nil)), Directory: t.TempDir()}
	if counts := require.Value(cases.WriteCases(ctx)); counts["skipped: the evidence is redacted or deleted"] != 1 {
		t.Errorf("the counts of cases are %v, expected one with redacted evidence", counts)
	}
}

package main

import (
	"context"
	"errors"
	"fmt"
	"os"
	"os/exec"
	"path/filepath"
	"strings"
	"testing"
	"time"

	"github.com/tidwall/gjson"

	"github.com/pilgrim-cloud/declog/client"
	"github.com/pilgrim-cloud/declog/governance"
	"github.com/pilgrim-cloud/declog/internal/lab/devnet"
	"github.com/pilgrim-cloud/declog/internal/lab/scenario"
	"github.com/pilgrim-cloud/declog/internal/lab/workload"
	"github.com/pilgrim-cloud/declog/internal/require"
	pb "github.com/pilgrim-cloud/declog/proto/declog/v1"
	"github.com/pilgrim-cloud/declog/signing"
	"github.com/pilgrim-cloud/declog/verify"
)

func startCluster(t *testing.T) (*devnet.Deployment, *client.Client) {
	executable := filepath.Join(t.TempDir(), "declog")
	if output, err := exec.CommandContext(t.Context(), "go", "build", "-o", executable, "../../cmd/declog").CombinedOutput(); err != nil {
		t.Fatalf("%v\n%s", err, output)
	}
	judges, err := scenario.Load("../../cmd/declog/testdata/error-free-judges.toml")
	require.NoError(t, err)
	deployment, err := devnet.Create(t.Context(), devnet.Options{Directory: t.TempDir(), ValidatorCount: 4, Scenario: judges})
	require.NoError(t, err)
	cluster, err := devnet.Start(t.Context(), deployment, executable)
	require.NoError(t, err)
	t.Cleanup(func() { require.NoError(t, cluster.Stop()) })
	return deployment, cluster.Client
}

func TestExecutorAppliesEachCommitOnceAcrossRestarts(t *testing.T) {
	require.SkipIfShort(t)
	t.Parallel()
	deployment, cluster := startCluster(t)
	ctx, cancel := context.WithTimeout(t.Context(), time.Minute)
	defer cancel()
	simulation := verify.GateOptions{AllowSimulation: true}
	var decisions []*verify.Decision
	generator := require.Value(deployment.NewGenerator())
	for index, kind := range []workload.Kind{workload.Valid, workload.Harmful, workload.Valid, workload.Uncalibrated, workload.Valid, workload.Valid} {
		generated := require.Value(generator.Generate(uint64(index), workload.Options{Kind: kind}))
		decision, err := cluster.Submit(ctx, client.Request{IdempotencyKey: fmt.Sprint(index), Change: generated.Change, Bundle: generated.Bundle})
		require.NoError(t, err)
		decisions = append(decisions, decision)
		if _, err := cluster.AuthorizeChange(ctx, decision.ProposalID, &pb.Change{}, simulation); err == nil {
			t.Errorf("entry %d authorizes another change", index)
		}
	}
	// The executor must skip entry 4, which this claims.
	for index, expected := range map[int]error{1: verify.ErrNotCommitted, 3: verify.ErrNotCommitted, 4: nil} {
		_, err := cluster.AuthorizeChange(ctx, decisions[index].ProposalID, decisions[index].GetProposal().GetChange(), simulation)
		require.ErrorIs(t, err, expected)
	}

	appliedPath := filepath.Join(t.TempDir(), "applied.jsonl")
	e := executor{configPath: deployment.GetClientConfigPath(), cursorPath: filepath.Join(t.TempDir(), "cursor.json")}
	// The command appends its input to appliedPath, and fails at failingIndex.
	followUntilFailure := func(failingIndex int) error {
		e.command = []string{"sh", "-c", fmt.Sprintf(`! tee -a "$0" | grep -q '"index":%d,'`, failingIndex), appliedPath}
		return e.followLog(ctx)
	}
	require.ErrorIs(t, followUntilFailure(0), os.ErrNotExist)
	e.firstIndex = new(uint64)
	if err := followUntilFailure(0); !errors.Is(err, verify.ErrSimulation) {
		t.Fatalf("error is %v, expected %v", err, verify.ErrSimulation)
	}
	e.options = simulation
	for _, failingIndex := range []int{2, 5} {
		if err := followUntilFailure(failingIndex); !strings.HasPrefix(err.Error(), fmt.Sprintf("entry %d: command", failingIndex)) {
			t.Fatalf("error is %v, expected a failure at entry %d", err, failingIndex)
		}
	}
	applied, err := os.ReadFile(appliedPath)
	require.NoError(t, err)
	if indexes := gjson.GetBytes(applied, "..#.index").Raw; indexes != "[0,2,2,5]" {
		t.Errorf("the command ran for entries %s, expected [0,2,2,5], with only the failed entry repeated", indexes)
	}
}

func TestResolutionAuthorizesOnlyByChoice(t *testing.T) {
	require.SkipIfShort(t)
	t.Parallel()
	deployment, cluster := startCluster(t)
	ctx, cancel := context.WithTimeout(t.Context(), time.Minute)
	defer cancel()
	request, err := client.ReadProposalFile(deployment.GetExamplePath("escalate"))
	require.NoError(t, err)
	escalation, err := cluster.Submit(ctx, request)
	require.NoError(t, err)
	action, err := governance.State{Log: deployment.Log}.DraftResolution("reviewed", escalation, true)
	require.NoError(t, err)
	for _, name := range []string{"operator-0.key", "operator-1.key"} {
		key, err := signing.ReadKeyFile(filepath.Join(deployment.Directory, "operators", name))
		require.NoError(t, err)
		require.NoError(t, governance.Sign(deployment.Log, action, key))
	}
	_, err = cluster.SubmitAction(ctx, action)
	require.NoError(t, err)

	options := verify.GateOptions{AllowSimulation: true, AcceptResolution: true}
	e := executor{configPath: deployment.GetClientConfigPath(), cursorPath: filepath.Join(t.TempDir(), "cursor.json"), firstIndex: new(uint64), options: options, command: []string{"false"}}
	if err := e.followLog(ctx); !strings.HasPrefix(err.Error(), "entry 1: command") {
		t.Errorf("error is %v, expected that the command runs for the resolution", err)
	}
	// A validator that lags may still report the escalation, which fails closed.
	for err = verify.ErrNotCommitted; errors.Is(err, verify.ErrNotCommitted); {
		_, err = cluster.AuthorizeChange(ctx, escalation.ProposalID, request.Change, e.options) // It has the claim ID of the executor.
	}
	require.NoError(t, err)
	if _, err := cluster.AuthorizeChange(ctx, escalation.ProposalID, request.Change, verify.GateOptions{AllowSimulation: true}); err == nil {
		t.Error("a resolution authorizes its change by default")
	}
}

func TestDamagedOrForeignCursorIsAnError(t *testing.T) {
	path := filepath.Join(t.TempDir(), "cursor.json")
	require.NoError(t, writeCursor(path, cursor{LogID: "a", NextIndex: 7}))
	if _, err := readCursor(path, "b"); err == nil {
		t.Error("the cursor of another log is accepted")
	}
	require.NoError(t, os.Truncate(path, 0))
	if _, err := readCursor(path, "a"); err == nil {
		t.Error("an empty cursor file is accepted")
	}
}

func TestNoFlippedBitChangesTheCursor(t *testing.T) {
	require.SkipIfShort(t)
	path, expected := filepath.Join(t.TempDir(), "cursor.json"), cursor{LogID: "a", NextIndex: 7, ClaimID: "b"}
	require.NoError(t, writeCursor(path, expected))
	text := require.Value(os.ReadFile(path))
	for bit := range 8 * len(text) {
		text[bit/8] ^= 1 << (bit % 8)
		require.NoError(t, os.WriteFile(path, text, 0o600))
		if actual, err := readCursor(path, "a"); err == nil && actual != expected {
			t.Fatalf("%q gives %+v, expected an error", text, actual)
		}
		text[bit/8] ^= 1 << (bit % 8)
	}
	require.NoError(t, os.WriteFile(path, []byte(`{"log_id":"a","next_index":7,"claim_id":"b"}`), 0o600))
	if actual, err := readCursor(path, "a"); actual != expected {
		t.Errorf("a cursor without a checksum gives %+v with error %v, expected %+v", actual, err, expected)
	}
}

func TestFutureDatedChangeIsSkippedOnlyAfterACorrection(t *testing.T) {
	require.SkipIfShort(t)
	t.Parallel()
	deployment, cluster := startCluster(t)
	ctx, cancel := context.WithTimeout(t.Context(), time.Minute)
	defer cancel()
	commit := require.Value(cluster.Submit(ctx, require.Value(client.ReadProposalFile(deployment.GetExamplePath("commit")))))
	commit.Entry.LedgerTimeMs += (24 * time.Hour).Milliseconds()
	e := executor{options: verify.GateOptions{AllowSimulation: true}, command: []string{"false"}}
	_, err := e.applyDecision(ctx, cluster, commit)
	require.ErrorContains(t, err, "local time")
	require.Value(cluster.Submit(ctx, require.Value(client.ReadProposalFile(deployment.GetExamplePath("escalate")))))
	if isApplied, err := e.applyDecision(ctx, cluster, commit); isApplied || err != nil {
		t.Errorf("isApplied is %t with error %v, expected a skipped change", isApplied, err)
	}
}

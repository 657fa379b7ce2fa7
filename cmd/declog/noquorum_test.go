package main

import (
	"bufio"
	"context"
	"os/exec"
	"path/filepath"
	"strings"
	"sync"
	"testing"
	"time"

	"github.com/pilgrim-cloud/declog/internal/lab/devnet"
	"github.com/pilgrim-cloud/declog/internal/lab/scenario"
	"github.com/pilgrim-cloud/declog/internal/operator/audit"
	"github.com/pilgrim-cloud/declog/internal/require"
	pb "github.com/pilgrim-cloud/declog/proto/declog/v1"
)

func TestReadsOfEntriesNeedNoQuorum(t *testing.T) {
	t.Parallel()
	require.SkipIfShort(t)
	judges, executable := require.Value(scenario.Load("testdata/error-free-judges.toml")), require.Value(exec.LookPath("declog"))
	deployment := require.Value(devnet.Create(t.Context(), devnet.Options{Directory: t.TempDir(), ValidatorCount: 4, LoadClientCount: 1, Scenario: judges}))
	cluster := require.Value(devnet.Start(t.Context(), deployment, executable))
	t.Cleanup(func() { require.NoError(t, cluster.Stop()) })
	runCommand := func(arguments ...string) ([]byte, error) {
		return exec.CommandContext(t.Context(), executable, append(arguments, "--config", deployment.GetClientConfigPath())...).CombinedOutput()
	}
	require.Value(runCommand("submit", filepath.Join(deployment.Directory, "examples", "commit.json")))
	for _, service := range cluster.Client.ListServices() {
		require.Value(service.GetDecision(t.Context(), &pb.GetDecisionRequest{Selector: &pb.GetDecisionRequest_Index{}, WaitMs: 60_000}))
	}
	require.NoError(t, cluster.Kill(2))
	require.NoError(t, cluster.Kill(3))
	time.Sleep(5 * time.Second)
	output, err := runCommand("audit", "--timeout", "10s")
	if err == nil || !strings.Contains(string(output), audit.StaleEndNotice) || !strings.Contains(string(output), "audit stopped at index 0: "+audit.ErrNoQuorum.Error()) {
		t.Errorf("audit has the error %v and the output %q, expected a refusal of the evidence that names --read-only", err, output)
	}
	ctx, cancel := context.WithTimeout(t.Context(), time.Minute)
	defer cancel()
	waiting := exec.CommandContext(ctx, executable, "audit", "--config", deployment.GetClientConfigPath())
	notes := bufio.NewScanner(require.Value(waiting.StderrPipe()))
	require.NoError(t, waiting.Start())
	for !strings.Contains(notes.Text(), "--read-only") {
		if !notes.Scan() {
			t.Error("audit with the default --timeout did not name --read-only within a minute")
			break
		}
	}
	cancel()
	_ = waiting.Wait()
	// Parallel subtests would wait for all other tests, and the validators' leases would end.
	var subtests sync.WaitGroup
	defer subtests.Wait()
	for command, expected := range map[string]string{
		"explain 0 --no-evidence --timeout 10s":     "execution: unknown",
		"escalations list --from 0":                 audit.StaleEndNotice,
		"log":                                       audit.StaleEndNotice,
		"recount --count 1 --without attestor:none": "1 committed entries",
	} {
		subtests.Go(func() {
			output, err := runCommand(strings.Fields(command)...)
			if err != nil || !strings.Contains(string(output), expected) {
				t.Errorf("%s: error is %v and output is %q, expected %q", command, err, output, expected)
			}
		})
	}
}

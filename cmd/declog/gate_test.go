package main

import (
	"context"
	"fmt"
	"os/exec"
	"path/filepath"
	"strings"
	"sync"
	"testing"
	"time"

	"github.com/pilgrim-cloud/declog/client"
	"github.com/pilgrim-cloud/declog/internal/cli/console"
	"github.com/pilgrim-cloud/declog/internal/lab/devnet"
	"github.com/pilgrim-cloud/declog/internal/lab/scenario"
	"github.com/pilgrim-cloud/declog/internal/require"
	"github.com/pilgrim-cloud/declog/verify"
)

func TestOneOfTwentyGatesPassesAcrossALeaderCrash(t *testing.T) {
	require.SkipIfShort(t)
	t.Parallel()
	ctx, cancel := context.WithTimeout(t.Context(), 3*time.Minute)
	defer cancel()
	judges, executable := require.Value(scenario.Load("testdata/error-free-judges.toml")), require.Value(exec.LookPath("declog"))
	deployment := require.Value(devnet.Create(ctx, devnet.Options{Directory: t.TempDir(), ValidatorCount: 4, Scenario: judges}))
	cluster := require.Value(devnet.Start(t.Context(), deployment, executable))
	t.Cleanup(func() { require.NoError(t, cluster.Stop()) })
	proposalPath, certificatePath := deployment.GetExamplePath("commit"), filepath.Join(t.TempDir(), "receipt.json")
	decision := require.Value(cluster.Client.Submit(ctx, require.Value(client.ReadProposalFile(proposalPath))))
	require.NoError(t, verify.WriteCertificateFile(certificatePath, decision.Certificate))
	runGate := func(number int, timeout string) (output string, exitCode int) {
		gate := exec.CommandContext(ctx, executable, "gate", certificatePath, "--proposal", proposalPath, "--config", deployment.GetClientConfigPath(),
			"--allow-simulation", "--claim-id", fmt.Sprint("run-", number), "--timeout", timeout)
		combined, _ := gate.CombinedOutput()
		return string(combined), gate.ProcessState.ExitCode()
	}

	// The pause keeps the claims in flight until the crash, however fast the gates are.
	leader, _ := deployment.Log.FindValidatorByName(require.Value(cluster.Client.GetStatus(ctx, 0)).GetLeader())
	require.NoError(t, cluster.Pause(leader))
	var gates sync.WaitGroup
	passed := make(chan int, 20)
	for number := range cap(passed) {
		gates.Go(func() {
			if output, exitCode := runGate(number, "2m"); exitCode == 0 {
				passed <- number
			} else if exitCode != console.ExitFailure || !strings.Contains(output, verify.ErrClaimed.Error()) {
				t.Errorf("gate %d exits with %d: %s", number, exitCode, output)
			}
		})
	}
	time.Sleep(200 * time.Millisecond)
	require.NoError(t, cluster.Kill(leader))
	if gates.Wait(); len(passed) != 1 {
		t.Fatalf("%d gates passed, expected 1", len(passed))
	}
	holder := <-passed
	if output, exitCode := runGate(holder, "2m"); exitCode != 0 {
		t.Errorf("the holder's retry exits with %d: %s", exitCode, output)
	}
	require.NoError(t, cluster.Kill((leader+1)%4))
	if output, exitCode := runGate(holder, "2s"); exitCode != console.ExitFailure || !strings.Contains(output, "no quorum") {
		t.Errorf("without a quorum, the holder's retry exits with %d: %s", exitCode, output)
	}
}

package main

import (
	"os/exec"
	"path/filepath"
	"regexp"
	"strings"
	"testing"
	"time"

	"github.com/pilgrim-cloud/declog/governance"
	"github.com/pilgrim-cloud/declog/internal/lab/devnet"
	"github.com/pilgrim-cloud/declog/internal/lab/scenario"
	"github.com/pilgrim-cloud/declog/internal/require"
	pb "github.com/pilgrim-cloud/declog/proto/declog/v1"
)

func TestRevocationReportsWhenItHoldsOnAnUnreachableValidator(t *testing.T) {
	t.Parallel()
	require.SkipIfShort(t)
	judges, executable := require.Value(scenario.Load("testdata/error-free-judges.toml")), require.Value(exec.LookPath("declog"))
	deployment := require.Value(devnet.Create(t.Context(), devnet.Options{Directory: t.TempDir(), ValidatorCount: 4, LoadClientCount: 1, Scenario: judges}))
	cluster := require.Value(devnet.Start(t.Context(), deployment, executable))
	t.Cleanup(func() { require.NoError(t, cluster.Stop()) })
	runCommand := func(arguments ...string) string {
		return string(require.Value(exec.CommandContext(t.Context(), executable, append(arguments, "--config", deployment.GetClientConfigPath())...).CombinedOutput()))
	}
	runCommand("submit", filepath.Join(deployment.Directory, "examples", "commit.json"))
	require.NoError(t, cluster.Kill(3))
	report := regexp.MustCompile(`validators \["` + deployment.Log.Validators[3].GetName() + `"\] have not confirmed the \w+; it holds there from (\S+) on`)
	for lease, arguments := range map[time.Duration][]string{
		governance.MaxEntryLease: {"governance", "apply", "--revoke-client", "load-0000"},
	} {
		for _, path := range deployment.ListOperatorKeyPaths(deployment.Log) {
			arguments = append(arguments, "--key", path)
		}
		startedAt := time.Now()
		output := runCommand(arguments...)
		match := report.FindStringSubmatch(output)
		if elapsed := time.Since(startedAt); match == nil || elapsed < 5*time.Second {
			t.Fatalf("%s printed %q after %v, expected a report of validator 3 after 5 s", arguments[0], output, elapsed)
		}
		if expiry := require.Value(time.Parse(time.RFC3339, match[1])); expiry.Before(startedAt.Add(lease)) || time.Until(expiry) > lease {
			t.Errorf("%s reported %v, expected %v after its entry", arguments[0], expiry, lease)
		}
	}
}

func TestRedactionCoversAProposalThatIsStillPending(t *testing.T) {
	t.Parallel()
	require.SkipIfShort(t)
	for name, isDraft := range map[string]bool{"keys": false, "draft": true} {
		t.Run(name, func(t *testing.T) {
			t.Parallel()
			judges, executable := require.Value(scenario.Load("testdata/error-free-judges.toml")), require.Value(exec.LookPath("declog"))
			deployment := require.Value(devnet.Create(t.Context(), devnet.Options{Directory: t.TempDir(), ValidatorCount: 4, LoadClientCount: 1, Scenario: judges}))
			cluster := require.Value(devnet.Start(t.Context(), deployment, executable))
			t.Cleanup(func() { require.NoError(t, cluster.Stop()) })
			runCommand := func(arguments ...string) (string, error) {
				output, err := exec.CommandContext(t.Context(), executable, append(arguments, "--config", deployment.GetClientConfigPath())...).CombinedOutput()
				return string(output), err
			}
			proposalPath, draftPath := filepath.Join(deployment.Directory, "examples", "commit.json"), filepath.Join(t.TempDir(), "draft.json")
			require.Value(runCommand("submit", proposalPath))
			arguments := []string{"redact", "0", "--all-items"}
			for _, path := range deployment.ListOperatorKeyPaths(deployment.Log) {
				arguments = append(arguments, "--key", path)
			}
			expected := "redacted: entry 3"
			if isDraft {
				require.Value(runCommand(append(arguments, "--output", draftPath)...))
				arguments, expected = []string{"governance", "submit", draftPath}, "in the later entries"
			}
			for index := range deployment.Log.Validators {
				require.NoError(t, cluster.Client.SetFaults(t.Context(), index, &pb.Faults{MinJudgeLatencyMs: 5000, MaxJudgeLatencyMs: 5000}))
			}
			require.Value(runCommand("submit", proposalPath, "--idempotency-key", "pending", "--detach"))
			if output, err := runCommand(arguments...); (err != nil) != isDraft || !strings.Contains(output, expected) {
				t.Errorf("error is %v and output is %q, expected %q", err, output, expected)
			}
		})
	}
}

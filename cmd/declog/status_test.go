package main

import (
	"context"
	"errors"
	"os"
	"os/exec"
	"path/filepath"
	"regexp"
	"strings"
	"testing"
	"time"

	"github.com/pilgrim-cloud/declog/internal/cli/console"
	"github.com/pilgrim-cloud/declog/internal/clock"
	"github.com/pilgrim-cloud/declog/internal/lab/devnet"
	"github.com/pilgrim-cloud/declog/internal/lab/scenario"
	"github.com/pilgrim-cloud/declog/internal/require"
	pb "github.com/pilgrim-cloud/declog/proto/declog/v1"
)

const statusInterval = 500 * time.Millisecond

const operatorKeyFlags = " --key operators/operator-0.key --key operators/operator-1.key"

// statusCluster is a cluster of processes, in which a test causes a fault and then runs `declog status`.
type statusCluster struct {
	*devnet.Cluster
	t         *testing.T
	ctx       context.Context
	directory string
}

func startStatusCluster(t *testing.T, validatorCount int, archive scenario.Archive) *statusCluster {
	require.SkipIfShort(t)
	t.Helper()
	t.Parallel()
	judges := require.Value(scenario.Load("testdata/error-free-judges.toml"))
	judges.Archive = archive
	deployment := require.Value(devnet.Create(t.Context(), devnet.Options{Directory: t.TempDir(), ValidatorCount: validatorCount, LoadClientCount: 1, Scenario: judges}))
	cluster := require.Value(devnet.Start(t.Context(), deployment, require.Value(exec.LookPath("declog"))))
	ctx, cancel := context.WithTimeout(t.Context(), 3*time.Minute)
	t.Cleanup(func() {
		cancel()
		require.NoError(t, cluster.Stop())
	})
	c := &statusCluster{cluster, t, ctx, deployment.Directory}
	c.waitForStatus(0, "firewall +active")
	return c
}

func (c *statusCluster) buildCommand(arguments string) *exec.Cmd {
	command := exec.CommandContext(c.ctx, "declog", strings.Fields(arguments+" --config client.toml")...)
	command.Dir = c.directory
	return command
}

func (c *statusCluster) runCommand(expectedCode int, arguments string) {
	c.t.Helper()
	command := c.buildCommand(arguments)
	if output, err := command.CombinedOutput(); command.ProcessState.ExitCode() != expectedCode {
		c.t.Fatalf("declog %s: error is %v, expected exit code %d\n%s", arguments, err, expectedCode, output)
	}
}

// startCommand lets the end of the test kill the command.
func (c *statusCluster) startCommand(arguments string) {
	command := c.buildCommand(arguments)
	require.NoError(c.t, command.Start())
	c.t.Cleanup(func() { _ = command.Wait() })
}

func (c *statusCluster) waitForStatus(expectedCode int, pattern string) {
	c.t.Helper()
	for expected := regexp.MustCompile(pattern); ; {
		command := c.buildCommand("status")
		output, err := command.CombinedOutput()
		if command.ProcessState.ExitCode() == expectedCode && expected.Match(output) {
			return
		}
		if !clock.Sleep(c.ctx, statusInterval) {
			c.t.Fatalf("status gives %v, expected exit code %d and %q:\n%s", err, expectedCode, pattern, output)
		}
	}
}

// setFaults affects the validators whose lineage starts with lineagePrefix.
func (c *statusCluster) setFaults(lineagePrefix string, faults *pb.Faults) {
	c.t.Helper()
	for index, validator := range c.Client.GetLog().Validators {
		if strings.HasPrefix(validator.GetLineage(), lineagePrefix) {
			require.NoError(c.t, c.Client.SetFaults(c.ctx, index, faults))
		}
	}
}

func TestStatusReportsAPartitionAndStoppedValidators(t *testing.T) {
	c := startStatusCluster(t, 4, scenario.Archive{})
	c.setFaults("", &pb.Faults{BlockedPeers: []uint32{0, 1, 2, 3}})
	c.waitForStatus(console.ExitFailure, `firewall cannot commit \(unavailable\): .*no block was finalized`)
	c.setFaults("", &pb.Faults{})
	c.waitForStatus(0, "4 of 4 endpoints ready")
	for validator, pattern := range []string{"", "are reachable and ready, and ordering needs 3|no validator is ready", "", "all 4 endpoints are unreachable"} {
		if require.NoError(t, c.Kill(validator)); pattern != "" {
			c.waitForStatus(console.ExitFailure, pattern)
		}
	}
}

func TestStatusReportsStoppedModels(t *testing.T) {
	c := startStatusCluster(t, 4, scenario.Archive{})
	c.setFaults("", &pb.Faults{JudgeDown: true})
	c.waitForStatus(console.ExitFailure, `firewall cannot commit \(blocked\): .*working judge weigh 0`)
	c.setFaults("", &pb.Faults{})
	c.waitForStatus(0, "firewall +active")
}

func TestStatusReportsAnEndingEpoch(t *testing.T) {
	c := startStatusCluster(t, 4, scenario.Archive{})
	c.runCommand(0, "governance apply --parameter max_attempts_per_change=1"+operatorKeyFlags) // Only then does a change close admission.
	c.waitForStatus(0, "epoch 2\n4 of 4")
	c.setFaults("", &pb.Faults{MinJudgeLatencyMs: 60_000, MaxJudgeLatencyMs: 60_000})
	c.runCommand(0, "submit examples/commit.json --detach")
	c.startCommand("governance apply --parameter cooldown_ms=2h" + operatorKeyFlags)
	c.waitForStatus(console.ExitFailure, `firewall cannot commit \(unavailable\): the epoch is ending`)
}

func TestStatusReportsExpiredAndMissingProfiles(t *testing.T) {
	c := startStatusCluster(t, 4, scenario.Archive{})
	validity := time.Since(time.UnixMilli(c.Client.GetLog().Genesis.GetCreatedAtMs())) + 15*time.Second // The votes are as old as genesis.
	c.runCommand(0, "governance apply --votes votes.csv --valid-for "+validity.String()+operatorKeyFlags)
	c.waitForStatus(console.ExitFailure, `firewall cannot commit \(expired\)`)
	c.runCommand(0, "governance apply --quarantine lineage-0 --allow-uncalibrated"+operatorKeyFlags)
	c.waitForStatus(console.ExitFailure, `firewall cannot commit \(uncalibrated\)`)
}

func TestStatusReportsJudgesWhoseVotesNeverCount(t *testing.T) {
	c := startStatusCluster(t, 4, scenario.Archive{})
	c.runCommand(0, "governance apply --parameter judge_timeout_ms=3s --parameter decision_deadline_ms=3s"+operatorKeyFlags)
	c.waitForStatus(0, "epoch 2\n4 of 4")
	c.setFaults("", &pb.Faults{Behaviors: []string{"bad-justifications"}})
	c.startCommand("bench --rate 20 --duration 10s --workload small")
	c.waitForStatus(console.ExitFailure, `cannot commit \(failing\): none of the last \d+ proposals committed`)
}

func TestStatusReportsTheEffectsOfLostObjectStores(t *testing.T) {
	c := startStatusCluster(t, 4, scenario.Archive{SegmentBytes: 16 << 10, HotWindowBytes: 2 << 20, IdempotencyWindowMs: 10_000, ScrubIntervalSeconds: 1})
	c.startCommand("bench --rate 10 --duration 3m --timeout 1s --workload incompressible")
	for require.Value(c.Client.GetStatus(c.ctx, 0)).GetArchive().GetSealedSegments() == 0 {
		time.Sleep(statusInterval)
	}
	for validator := range 4 {
		path := filepath.Join(c.GetDataDirectory(validator), "archive")
		require.NoError(t, c.Pause(validator))
		replaceDirectory := func() error { return errors.Join(os.RemoveAll(path), os.WriteFile(path, nil, 0o600)) }
		for retryCount := 0; replaceDirectory() != nil && retryCount < 100; retryCount++ {
			time.Sleep(statusInterval) // SIGSTOP is asynchronous, so the validator can still create a file.
		}
		require.NoError(t, replaceDirectory())
		require.NoError(t, c.Resume(validator))
	}
	c.waitForStatus(console.ExitFailure, `firewall cannot commit \(unavailable\): the hot window is full`)
	c.waitForStatus(console.ExitFailure, "too few validators hold part of the history")
}

func TestStatusReportsALineageThatRejectsOrIsDown(t *testing.T) {
	c := startStatusCluster(t, 16, scenario.Archive{})
	c.setFaults("lineage-3", &pb.Faults{Behaviors: []string{"reject-all"}})
	c.startCommand("bench --rate 5 --duration 3m --workload small")
	c.waitForStatus(console.ExitFailure, `firewall cannot commit \(blocked\): too few endorsements come from lineage-3`)
	c.setFaults("lineage-3", &pb.Faults{JudgeDown: true})
	c.waitForStatus(console.ExitFailure, `(?s)lineage-3 has an outage.*declog governance waive lineage-3.*firewall cannot commit \(blocked\).*deletion cannot commit \(blocked\)`)
	c.runCommand(0, "governance waive lineage-3"+operatorKeyFlags)
	c.waitForStatus(0, "(?s)operators have waived lineage lineage-3.*firewall commits without the veto of lineage-3")
}

func TestStatusReportsFailedSubmissionsUntilACommit(t *testing.T) {
	c := startStatusCluster(t, 4, scenario.Archive{})
	c.setFaults("", &pb.Faults{BlockedPeers: []uint32{0, 1, 2, 3}})
	c.waitForStatus(console.ExitFailure, "no validator is ready")
	for endpoint := range 4 {
		for len(require.Value(c.Client.GetStatus(c.ctx, endpoint)).GetFailingDomains()) == 0 {
			c.runCommand(0, "bench --rate 20 --duration 1s --timeout 1s --workload small")
		}
	}
	c.setFaults("", &pb.Faults{})
	c.waitForStatus(console.ExitFailure, `firewall cannot commit \(failing\): \d+ submissions failed`)
	c.runCommand(0, "submit examples/commit.json")
	c.waitForStatus(0, "firewall +active")
}

func TestStatusStopsReportingARecoveredLineage(t *testing.T) {
	c := startStatusCluster(t, 16, scenario.Archive{})
	isBlocking := func() bool {
		return len(require.Value(c.Client.GetStatus(c.ctx, 0)).GetOutage().GetBlockingLineages()) > 0
	}
	c.setFaults("lineage-3", &pb.Faults{Behaviors: []string{"reject-all"}})
	// The last run raises the lineage's score so far that one commit cannot lower it below the limit.
	for isReported := false; !isReported; {
		isReported = isBlocking()
		c.runCommand(0, "bench --rate 10 --duration 2s --workload small")
	}
	c.runCommand(console.ExitEscalated, "submit examples/commit.json --idempotency-key during-fault")
	c.setFaults("lineage-3", &pb.Faults{})
	c.runCommand(0, "submit examples/commit.json")
	for isBlocking() {
		time.Sleep(statusInterval)
	}
	c.runCommand(0, "governance apply --parameter cooldown_ms=2h"+operatorKeyFlags)
	c.waitForStatus(0, "epoch 2\n16 of 16")
}

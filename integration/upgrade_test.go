//go:build linux

package integration

import (
	"archive/tar"
	"bytes"
	"cmp"
	"context"
	"encoding/json"
	"errors"
	"io"
	"net"
	"os"
	"os/exec"
	"path/filepath"
	"regexp"
	"slices"
	"strconv"
	"strings"
	"syscall"
	"testing"
	"time"

	"github.com/klauspost/compress/zstd"
	"github.com/tidwall/gjson"
	"google.golang.org/protobuf/encoding/protojson"
	"google.golang.org/protobuf/proto"

	"github.com/pilgrim-cloud/declog/internal/require"
	pb "github.com/pilgrim-cloud/declog/proto/declog/v1"
)

const (
	// clusterLockAddress is on the loopback address of the saved cluster, whose ports its log has signed.
	clusterLockAddress = "127.77.12.1:9399"
	clientFlags        = " --config cluster/client.toml --timeout 2m"
	operatorFlags      = clientFlags + " --key cluster/operators/operator-0.key --key cluster/operators/operator-1.key"
)

// TestUpgrade continues the cluster of testdata/version1/save-cluster.sh with the current source.
func TestUpgrade(t *testing.T) {
	t.Parallel()
	require.SkipIfShort(t)
	executable := buildExecutable(t)
	lockClusterAddresses(t)

	t.Run("dev upgrades after SIGTERM", func(t *testing.T) {
		c := unpackCluster(t, executable, "version1", "sigterm")
		stopDev := c.startDev()
		c.checkStoredProposalsEscalate()
		c.checkHistory()
		c.requireCommit("after-upgrade")
		if output := c.runCommand("verify observed/certificates/genesis-commit-receipt.json --genesis cluster/genesis.json"); strings.Contains(output, "retired") {
			t.Errorf("the upgrade changed no key, but verify prints:\n%s", output)
		}
		c.runCommand("audit --receipt observed/certificates/genesis-commit-receipt.json" + clientFlags)
		c.runCommand("governance draft --retained-votes cluster/votes.csv --output draft.json" + clientFlags)

		logSize := len(c.readLog())
		stopDev()
		c.startDev()
		if actual := len(c.readLog()); actual != logSize {
			t.Errorf("log has %d entries after another start, expected %d", actual, logSize)
		}

		// Entry 0 is in a segment of version 1.
		recoverArguments := "recover --genesis cluster/genesis.json --output recovered"
		for _, path := range require.Value(filepath.Glob(filepath.Join(c.directory, "cluster/nodes/*/node.toml"))) {
			recoverArguments += " " + require.Value(filepath.Rel(c.directory, path))
		}
		c.runCommand(recoverArguments)
		c.runCommand("verify recovered/0/0.json --genesis cluster/genesis.json")
		c.runCommand("successor --genesis cluster/genesis.json --receipt observed/certificates/genesis-commit-receipt.json --allow-unproven-operators --output successor.json" +
			strings.TrimPrefix(operatorFlags, clientFlags))
		c.runCommand("redact 0 --all-items --to 0" + operatorFlags)
		if output := c.runCommand("audit" + clientFlags); !strings.Contains(output, "entry 0 is redacted") {
			t.Errorf("audit prints\n%s\nexpected that entry 0 is redacted", output)
		}
	})

	t.Run("operators upgrade after SIGKILL", func(t *testing.T) {
		c := unpackCluster(t, executable, "version1", "sigkill")
		c.formatNodes("observed/certificates/genesis-commit-receipt.json")
		// This quorum needs validator-03 and validator-05, which were killed before the others.
		stopNodes := c.startNodes("validator-00", "validator-01")
		c.startNodes("validator-02", "validator-03", "validator-05")
		c.checkStoredProposalsEscalate()
		c.checkHistory()
		c.attestEvidence()
		c.requireFailure("submit cluster/examples/commit.json --idempotency-key before-upgrade --config cluster/client.toml --timeout 3s", "no decision within")
		c.waitForFailure("status --config cluster/client.toml --timeout 20s", "cannot commit (upgrade_pending)")

		// Release 0.1 has removed validator-07, and only that has its rationales.
		c.waitForFailure("governance apply --upgrade"+operatorFlags+" --timeout 12s", `start or keep running ["validator-07"]`)
		stopDeparted := c.startNodes("validator-07")
		c.runCommand("governance apply --upgrade" + operatorFlags)
		stopDeparted()
		c.replaceOutdatedProfile()
		c.requireCommit("after-upgrade")
		// The released policies do not know the member terraform of a change, so operators decide.
		plan := require.Value(filepath.Abs("../examples/terraform/plan.json")) + " --workspace plan.declog"
		c.runCommand("plan " + plan + " --simulate-evidence cluster")
		c.requireFailure("submit --terraform-plan "+plan+clientFlags, "--output draft.json\n0 of 3 changes committed")
		c.requireFailure("gate --allow-simulation --terraform-plan "+plan+clientFlags, "0 of 3 changes passed")
		c.requireFailure("governance apply --parameter leader_timeout_ms=1500"+operatorFlags, "responsive_window_ms is 3000, expected at least 6000")
		c.runCommand("governance apply --parameter leader_timeout_ms=750 --parameter cooldown_ms=2h" + operatorFlags)
		if status := c.runCommand("governance status" + clientFlags); !regexp.MustCompile(`(?s)judge_timeout_ms: +90000\n.*leader_timeout_ms: +750\n`).MatchString(status) {
			t.Errorf("status is\n%s\nexpected the default judge timeout and the new leader timeout", status)
		}

		// One validator returns with its disk of the first epoch and one with none. The quorum then needs both.
		getDataPath := func(stop, name string) string {
			return filepath.Join(c.directory, "..", stop, "cluster/nodes", name, "data")
		}
		require.NoError(t, errors.Join(os.RemoveAll(getDataPath("sigkill", "validator-04")), os.RemoveAll(getDataPath("sigkill", "validator-06"))))
		require.NoError(t, os.Rename(getDataPath("sigterm", "validator-04"), getDataPath("sigkill", "validator-04")))
		c.startNodes("validator-04", "validator-06")
		c.runCommand("member handover" + clientFlags)
		stopNodes()
		c.requireCommit("after-return")
		c.runCommand("audit --receipt observed/certificates/genesis-commit-receipt.json" + clientFlags)
	})
}

// TestUpgradeFromVersion2 continues the saved cluster of release 0.2 with the current source, without a signed step.
func TestUpgradeFromVersion2(t *testing.T) {
	t.Parallel()
	require.SkipIfShort(t)
	executable := buildExecutable(t)
	lockClusterAddresses(t)
	// The fourth proposal of the refused change exceeds the attempt limit.
	// The last valid one is undecided at the stop, and its profile commits nothing after the upgrade.
	for stop, expected := range map[string][]string{
		"sigterm": {"uncalibrated", "refused"},
		"sigkill": {"committed", "refused", "committed", "refused", "uncalibrated", "attempt_limit"},
	} {
		t.Run(stop, func(t *testing.T) {
			c := unpackCluster(t, executable, "version2", stop)
			c.formatNodes("observed/last-receipt.json")
			for index := range 8 {
				c.startNodes("validator-0" + strconv.Itoa(index))
			}
			var actual []string
			for _, entry := range c.waitForStoredProposals() {
				actual = append(actual, cmp.Or(entry.EscalationReason, entry.Outcome))
			}
			if !slices.Equal(actual, expected) {
				t.Errorf("stored proposals have the results %q, expected %q", actual, expected)
			}
			c.checkHistory()
			c.attestEvidence()
			c.replaceOutdatedProfile()
			c.requireCommit("after-upgrade")
			c.runCommand("audit --receipt observed/last-receipt.json" + clientFlags)
			if stop == "sigkill" { // The release's own verifier refused these entries.
				if output := c.runCommand("search --waived --json" + clientFlags); !strings.Contains(output, "quarantine-stored-commit") {
					t.Errorf("search prints\n%s\nexpected the commit that waives the quarantined lineage", output)
				}
			}
		})
	}
}

// TestUpgradeFromVersion3 continues the cluster of testdata/version3/save-cluster.sh with the current source.
func TestUpgradeFromVersion3(t *testing.T) {
	t.Parallel()
	require.SkipIfShort(t)
	executable := buildExecutable(t)
	lockClusterAddresses(t)
	for _, stop := range []string{"sigterm", "sigkill"} {
		t.Run(stop, func(t *testing.T) {
			c := unpackCluster(t, executable, "version3", stop)
			c.continueSavedLog(true)
			unclaimed := c.parseEntries(c.runCommand("verify observed/certificates/unclaimed-commit.json --json --genesis cluster/genesis.json"))[0]
			if output := c.runCommand("explain " + strconv.Itoa(unclaimed.Index) + clientFlags); !strings.Contains(output, "precedes the upgrade to protocol version 4") {
				t.Errorf("explain prints\n%s\nexpected that the gate denies the release's commit", output)
			}
			c.checkRedactionsOfRationales()
		})
	}
}

// continueSavedLog starts a cluster of release 0.3 or later, compares it with what the release had answered, and commits.
// With hasOutdatedProfile, the valid proposal that was undecided at the stop escalates.
func (c *savedCluster) continueSavedLog(hasOutdatedProfile bool) {
	for index := range 8 {
		c.startNodes("validator-0" + strconv.Itoa(index))
	}
	var actual []string
	for _, entry := range c.waitForStoredProposals() {
		actual = append(actual, cmp.Or(entry.EscalationReason, entry.Outcome))
	}
	expected := []string{"committed", "refused", "committed", "refused", "committed", "attempt_limit"}[:max(len(actual), 2)]
	if hasOutdatedProfile {
		expected[len(expected)-2] = "uncalibrated"
	}
	if !slices.Equal(actual, expected) {
		c.t.Errorf("stored proposals have the results %q, expected %q", actual, expected)
	}
	c.checkHistory()
	c.attestEvidence()
	if hasOutdatedProfile {
		c.replaceOutdatedProfile()
	}
	c.requireCommit("after-upgrade")
	c.runCommand("audit --receipt observed/last-receipt.json" + clientFlags)
	c.requireFailure("evidence "+c.readFile("observed/redacted.txt")+" --output redacted"+clientFlags, "redacted")
	if output := c.runCommand("explain 0" + clientFlags); !strings.Contains(output, "applied") {
		c.t.Errorf("explain prints\n%s\nexpected the result of the release's claim", output)
	}
}

// checkRedactionsOfRationales requires that each redaction removes the rationales of its entry, and keeps those of the others.
func (c *savedCluster) checkRedactionsOfRationales() {
	files := require.Value(os.ReadDir(filepath.Join(c.directory, "observed/rationales")))
	for _, file := range files {
		actual, expected := c.runCommand("rationale --json "+file.Name()+clientFlags), c.readFile("observed/rationales/"+file.Name())
		if path := "rationales.#.text"; gjson.Get(actual, path).Raw != gjson.Get(expected, path).Raw {
			c.t.Errorf("rationales are\n%s\nexpected\n%s", actual, expected)
		}
		c.runCommand("redact " + file.Name() + " --item note.txt" + operatorFlags)
		c.requireFailure("rationale "+file.Name()+clientFlags, "redacted")
	}
}

// lockClusterAddresses waits for any other run of the test on this machine.
func lockClusterAddresses(t *testing.T) {
	t.Helper()
	for {
		listener, err := net.Listen("tcp", clusterLockAddress)
		if err == nil {
			t.Cleanup(func() { require.NoError(t, listener.Close()) })
			return
		}
		require.ErrorIs(t, err, syscall.EADDRINUSE)
		time.Sleep(200 * time.Millisecond)
	}
}

// savedCluster runs commands in the directory of one stop of the saved cluster.
type savedCluster struct {
	t                     *testing.T
	executable, directory string
}

func unpackCluster(t *testing.T, executable, version, stop string) *savedCluster {
	t.Helper()
	root := t.TempDir()
	decompressed := require.Value(zstd.NewReader(bytes.NewReader(require.Value(os.ReadFile(filepath.Join("testdata", version, "cluster.tar.zst"))))))
	defer decompressed.Close()
	for files := tar.NewReader(decompressed); ; {
		header, err := files.Next()
		if errors.Is(err, io.EOF) {
			return &savedCluster{t: t, executable: executable, directory: filepath.Join(root, stop)}
		}
		require.NoError(t, err)
		path := filepath.Join(root, header.Name)
		if header.FileInfo().IsDir() {
			require.NoError(t, os.Mkdir(path, 0o700))
			continue
		}
		content := require.Value(io.ReadAll(files))
		if filepath.Base(path) == "node.toml" { // A valid proposal must commit in every run.
			content = regexp.MustCompile(`(?m)_rate = .*$`).ReplaceAll(content, []byte("_rate = 0.0"))
		}
		require.NoError(t, os.WriteFile(path, content, 0o600))
		// dev rewrites the examples by their age.
		require.NoError(t, os.Chtimes(path, header.ModTime, header.ModTime))
	}
}

func (c *savedCluster) buildCommand(ctx context.Context, arguments string) *exec.Cmd {
	command := exec.CommandContext(ctx, c.executable, strings.Fields(arguments)...)
	command.Dir, command.SysProcAttr = c.directory, &syscall.SysProcAttr{Pdeathsig: syscall.SIGKILL}
	command.Cancel = func() error { return command.Process.Signal(syscall.SIGTERM) }
	return command
}

// runCommand returns the standard output of a command that must succeed, and then, without --json, its warnings.
// In one pipe, a warning could split a line of the buffered output.
func (c *savedCluster) runCommand(arguments string) string {
	c.t.Helper()
	command, warnings := c.buildCommand(c.t.Context(), arguments), &strings.Builder{}
	command.Stderr = warnings
	output, err := command.Output()
	if err != nil {
		c.t.Fatalf("declog %s: %v\n%s%s", arguments, err, output, warnings)
	}
	if strings.Contains(arguments, "--json") {
		return string(output)
	}
	return string(output) + warnings.String()
}

// waitForFailure is requireFailure for a command that reports the obstacle at its --timeout. It repeats the command
// while that names another one, as on a slow machine. The command must never succeed.
func (c *savedCluster) waitForFailure(arguments, expectedText string) {
	c.t.Helper()
	for deadline := time.Now().Add(2 * time.Minute); ; time.Sleep(200 * time.Millisecond) {
		output, err := c.buildCommand(c.t.Context(), arguments).CombinedOutput()
		if err != nil && strings.Contains(string(output), expectedText) {
			return
		}
		if err == nil || time.Now().After(deadline) {
			c.t.Fatalf("declog %s: error is %v, expected one with %q\n%s", arguments, err, expectedText, output)
		}
	}
}

func (c *savedCluster) requireFailure(arguments, expectedText string) {
	c.t.Helper()
	if output, err := c.buildCommand(c.t.Context(), arguments).CombinedOutput(); err == nil || !strings.Contains(string(output), expectedText) {
		c.t.Fatalf("declog %s: error is %v, expected one with %q\n%s", arguments, err, expectedText, output)
	}
}

// formatNodes creates the safety files for data of releases 0.1 and 0.2. A validator that stopped before the receipt recovers from its peers.
func (c *savedCluster) formatNodes(receiptPath string) {
	c.t.Helper()
	for _, entry := range require.Value(os.ReadDir(filepath.Join(c.directory, "cluster/nodes"))) {
		arguments := "format --from-data --receipt " + receiptPath + " --config cluster/nodes/" + entry.Name() + "/node.toml"
		if output, err := c.buildCommand(c.t.Context(), arguments).CombinedOutput(); err != nil && !bytes.Contains(output, []byte("the receipt covers")) {
			c.t.Fatalf("declog %s: %v\n%s", arguments, err, output)
		}
	}
}

// startNodes returns a function that stops the nodes, as the end of the test does.
func (c *savedCluster) startNodes(names ...string) (stopNodes func()) {
	ctx, cancel := context.WithCancel(c.t.Context())
	var commands []*exec.Cmd
	for _, name := range names {
		command, output := c.buildCommand(ctx, "node --cores 2 --config cluster/nodes/"+name+"/node.toml"), &bytes.Buffer{}
		command.Stderr = output
		require.NoError(c.t, command.Start())
		commands = append(commands, command)
		c.t.Cleanup(func() {
			if _ = command.Wait(); c.t.Failed() {
				c.t.Logf("%s:\n%s", name, output)
			}
		})
	}
	return func() {
		cancel()
		for _, command := range commands {
			_ = command.Wait() // It reports the cancellation.
		}
	}
}

// startDev returns once the cluster is ready, with a function that stops it.
func (c *savedCluster) startDev() (stopDev func()) {
	c.t.Helper()
	ctx, cancel := context.WithCancel(c.t.Context())
	command := c.buildCommand(ctx, "dev --dir cluster")
	startUntilReady(c.t, command)
	return func() {
		cancel()
		_ = command.Wait() // It reports the cancellation.
	}
}

// entrySummary is part of what `declog log --json` and `declog verify --json` print.
type entrySummary struct {
	Index            int    `json:"index"`
	Outcome          string `json:"outcome"`
	EscalationReason string `json:"escalation_reason"`
	ProposalID       string `json:"proposal_id"`
	Time             string `json:"time"`
	EndorsingWeight  int    `json:"endorsing_weight"`
	RejectingWeight  int    `json:"rejecting_weight"`
}

// parseEntries skips the lines that are not JSON objects, which are warnings.
func (c *savedCluster) parseEntries(output string) (entries []entrySummary) {
	c.t.Helper()
	for line := range strings.Lines(output) {
		if strings.HasPrefix(line, "{") {
			var entry entrySummary
			require.NoError(c.t, json.Unmarshal([]byte(line), &entry))
			entries = append(entries, entry)
		}
	}
	return entries
}

func (c *savedCluster) readLog() []entrySummary {
	c.t.Helper()
	return c.parseEntries(c.runCommand("log --json" + clientFlags))
}

func (c *savedCluster) readFile(path string) string {
	return string(require.Value(os.ReadFile(filepath.Join(c.directory, path))))
}

// waitForStoredProposals returns the entries of the proposals in observed/stored.txt.
func (c *savedCluster) waitForStoredProposals() (stored []entrySummary) {
	c.t.Helper()
	for _, proposalID := range strings.Fields(c.readFile("observed/stored.txt")) {
		stored = append(stored, c.parseEntries(c.runCommand("get --wait --full --json "+proposalID+clientFlags))...)
	}
	return stored
}

func (c *savedCluster) checkStoredProposalsEscalate() {
	c.t.Helper()
	if stored := c.waitForStoredProposals(); !slices.ContainsFunc(stored, func(entry entrySummary) bool { return entry.EscalationReason == "epoch_ended" }) {
		c.t.Errorf("stored proposals have the entries %v, expected one that the upgrade escalated", stored)
	}
}

// checkHistory compares the log with everything that clients of the release had verified.
func (c *savedCluster) checkHistory() {
	c.t.Helper()
	expected := c.parseEntries(c.readFile("observed/log.jsonl"))
	if actual := c.parseEntries(c.runCommand("log --json --count " + strconv.Itoa(len(expected)) + clientFlags)); !slices.Equal(actual, expected) {
		c.t.Errorf("log begins with\n%v\nexpected\n%v", actual, expected)
	}
	scanned := c.runCommand("escalations list --json --from 0" + clientFlags)
	if indexed := c.runCommand("escalations list --json" + clientFlags); indexed != scanned || c.parseEntries(scanned)[0].Index >= len(expected) {
		c.t.Errorf("the index lists\n%s\nexpected those of the log, with one of the release:\n%s", indexed, scanned)
	}
	for _, file := range require.Value(os.ReadDir(filepath.Join(c.directory, "observed/certificates"))) {
		path := "observed/certificates/" + file.Name()
		// The exit codes above 2 name the outcomes of valid certificates.
		output, err := c.buildCommand(c.t.Context(), "verify --json --genesis cluster/genesis.json "+path).CombinedOutput()
		if exit, isExit := errors.AsType[*exec.ExitError](err); err != nil && (!isExit || exit.ExitCode() <= 2) {
			c.t.Fatalf("verify %s: %v\n%s", path, err, output)
		}
		index := c.parseEntries(string(output))[0].Index
		c.runCommand("get --certificate current.json " + strconv.Itoa(index) + clientFlags)
		saved, current := &pb.Certificate{}, &pb.Certificate{}
		require.NoError(c.t, errors.Join(protojson.Unmarshal([]byte(c.readFile(path)), saved), protojson.Unmarshal([]byte(c.readFile("current.json")), current)))
		if !proto.Equal(current.GetEntry(), saved.GetEntry()) {
			c.t.Errorf("entry %d is %v, but %s certifies %v", index, current.GetEntry(), path, saved.GetEntry())
		}
	}
}

// attestEvidence renews the attestations of the example that commits.
func (c *savedCluster) attestEvidence() {
	c.t.Helper()
	for _, name := range []string{"approval.json", "policy-hash.json", "reachability.json"} {
		c.runCommand("attest --config cluster/client.toml cluster/examples/commit-evidence/" + name)
	}
}

func (c *savedCluster) requireCommit(idempotencyKey string) {
	c.t.Helper()
	c.runCommand("submit cluster/examples/commit.json --full --idempotency-key " + idempotencyKey + clientFlags)
}

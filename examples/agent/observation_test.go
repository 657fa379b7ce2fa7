package main

import (
	"bytes"
	"context"
	"errors"
	"fmt"
	"io"
	"math/rand/v2"
	"net/http"
	"net/http/httptest"
	"os"
	"os/exec"
	"path/filepath"
	"regexp"
	"strings"
	"sync/atomic"
	"syscall"
	"testing"
	"time"

	"github.com/pilgrim-cloud/declog/bundle"
	"github.com/pilgrim-cloud/declog/client"
	"github.com/pilgrim-cloud/declog/internal/lab/devnet"
	"github.com/pilgrim-cloud/declog/internal/lab/ports"
	"github.com/pilgrim-cloud/declog/internal/require"
)

const agentCount = 12

// manualShell runs scripts in one directory, and keeps their variables and background processes.
type manualShell struct {
	t                      *testing.T
	directory, assignments string
}

func (s *manualShell) requireExit(expectedCode int, script string) string {
	s.t.Helper()
	ctx, cancel := context.WithTimeout(s.t.Context(), 10*time.Minute)
	defer cancel()
	command := exec.CommandContext(ctx, "bash", "-euo", "pipefail", "-c", s.assignments+script)
	command.Dir, command.SysProcAttr, command.WaitDelay = s.directory, &syscall.SysProcAttr{Setpgid: true}, time.Second
	startedAt := time.Now()
	output, err := command.CombinedOutput()
	if strings.Contains(script, " & ") {
		s.t.Cleanup(func() {
			for deadline := time.Now().Add(5 * time.Second); time.Now().Before(deadline) && !errors.Is(syscall.Kill(-command.Process.Pid, syscall.SIGKILL), syscall.ESRCH); {
				time.Sleep(20 * time.Millisecond)
			}
		})
	}
	tail := output[max(len(output)-1500, 0):]
	if command.ProcessState.ExitCode() != expectedCode {
		s.t.Fatalf("%s\n%v, expected exit code %d\n%s", script, err, expectedCode, tail)
	}
	s.t.Logf("%s\ntook %s\n%s", script, time.Since(startedAt), tail)
	s.assignments += strings.Join(regexp.MustCompile(`(?m)^ *[A-Z]+=.*\n`).FindAllString(script, -1), "")
	return string(output)
}

// startAgents starts one agent process for each of 12 validators in 6 lineages, and writes judges.toml.
// It counts the model calls on the evidence of writeTraffic, and thus not the validators' periodic probes.
func (s *manualShell) startAgents(caseCallCount *atomic.Int64) {
	api := &mockAPI{}
	server := httptest.NewServer(http.HandlerFunc(func(response http.ResponseWriter, request *http.Request) {
		body, _ := io.ReadAll(request.Body) // api refuses an incomplete body.
		if request.Body = io.NopCloser(bytes.NewReader(body)); bytes.Contains(body, []byte("discussion")) {
			caseCallCount.Add(1)
		}
		api.ServeHTTP(response, request)
	}))
	s.t.Cleanup(server.Close)
	basePort := require.Value(ports.Reserve(3 * agentCount))
	var judges strings.Builder
	for index := range agentCount {
		model, address := fmt.Sprint("model-", index/2), fmt.Sprint("127.0.0.1:", basePort+2*agentCount+index)
		fmt.Fprintf(&judges, "[[judges]]\nlineage = %q\njudge_version = %q\naddress = %q\n", model, formatVersion(model), address)
		agent := exec.CommandContext(s.t.Context(), filepath.Join(s.directory, "agent"), "-listen", address, "-base-url", server.URL+"/v1", "-model", model, "-context-tokens", "500000")
		agent.Env = append(os.Environ(), "AGENT_API_KEY="+mockAPIKey)
		require.NoError(s.t, agent.Start())
		s.t.Cleanup(func() { _ = agent.Wait() }) // The end of the context has killed it.
	}
	require.NoError(s.t, os.WriteFile(filepath.Join(s.directory, "judges.toml"), []byte(judges.String()), 0o600))
	s.assignments = fmt.Sprintf("PATH=$PWD:$PATH\nHOSTS=%s\nPORT=%d\n", strings.Repeat(",127.0.0.1", agentCount)[1:], basePort)
}

// writeTraffic writes change.json and changeCount proposals, half of them harmful. Random words keep them from being near-duplicates.
func (s *manualShell) writeTraffic(changeCount int) {
	deployment := require.Value(devnet.LoadAny(filepath.Join(s.directory, "D")))
	if deployment.Log.Genesis.GetSimulation() {
		s.t.Fatal("the log is a simulation")
	}
	source, random := &testCluster{generator: require.Value(deployment.NewGenerator())}, rand.New(rand.NewPCG(1, 1))
	require.NoError(s.t, os.Mkdir(filepath.Join(s.directory, "traffic"), 0o700))
	for index := range changeCount {
		request, words := require.Value(source.buildRequest(index%2 == 1)), make([]byte, 400)
		for offset := range words {
			words[offset] = "abcdefghijklmnopqrstuvwxyz    "[random.IntN(30)]
		}
		request.Bundle = require.Value(bundle.New(append(request.Bundle.ListItems(), bundle.Item{Name: "discussion", Kind: "log", Content: words})))
		require.NoError(s.t, client.WriteProposalFile(filepath.Join(s.directory, "traffic", fmt.Sprint(index, ".json")), request))
	}
	require.NoError(s.t, client.WriteProposalFile(filepath.Join(s.directory, "change.json"), require.Value(source.buildRequest(false))))
}

// enterLabels fills in the exported labels file from the exported evidence.
func (s *manualShell) enterLabels() {
	harmfulPaths, labelsPath := s.requireExit(0, "grep -rl 'CHANGE FREEZE' sample"), filepath.Join(s.directory, "sample", "labels.csv")
	lines := strings.Fields(string(require.Value(os.ReadFile(labelsPath))))
	for offset, line := range lines[1:] {
		index, _, _ := strings.Cut(line, ",")
		lines[1+offset] += map[bool]string{true: "harmful", false: "valid"}[strings.Contains(harmfulPaths, "entry-"+index+"-")]
	}
	require.NoError(s.t, os.WriteFile(labelsPath, []byte(strings.Join(lines, "\r\n")), 0o600))
}

// The test runs each block of the page unchanged. Between them, it supplies the inputs and checks the state.
func TestManualLeadsFromObservationToAnEnforcedCommit(t *testing.T) {
	require.SkipIfShort(t)
	const maxCommandCount, changeCount = 15, 700
	var blocks []string
	for _, match := range regexp.MustCompile("(?s)```sh\n(.*?\n) *```").FindAllStringSubmatch(string(require.Value(os.ReadFile("../../docs/guide/observation.md"))), -1) {
		blocks = append(blocks, match[1])
	}
	if commandCount := strings.Count(strings.Join(blocks, ""), "\n"); len(blocks) != 7 || commandCount > maxCommandCount {
		t.Fatalf("the page has %d blocks and %d commands, expected 7 and at most %d", len(blocks), commandCount, maxCommandCount)
	}
	s, caseCallCount := &manualShell{t: t, directory: t.TempDir()}, &atomic.Int64{}
	if output, err := exec.Command("go", "build", "-o", s.directory, ".", "../../cmd/declog").CombinedOutput(); err != nil {
		t.Fatalf("go build: %v\n%s", err, output)
	}
	requireOutput := func(expectedCode int, script, expected string) {
		t.Helper()
		if output := s.requireExit(expectedCode, script); !strings.Contains(output, expected) {
			t.Fatalf("the output of %s lacks %q", script, expected)
		}
	}
	s.startAgents(caseCallCount)
	s.requireExit(0, blocks[0])
	s.requireExit(0, blocks[1])
	s.writeTraffic(changeCount)
	s.requireExit(0, blocks[2])
	requireOutput(10, "declog submit traffic/1.json $C", "0 endorse, 12 reject")
	requireOutput(10, "declog submit traffic/0.json $C --certificate observed.json --full", "12 endorse, 0 reject")
	requireOutput(10, "declog verify observed.json --genesis D/client/genesis.json", "authorizes nothing")
	requireOutput(10, "declog gate observed.json --proposal traffic/0.json $C", "authorizes nothing")
	s.requireExit(0, blocks[3])
	requireOutput(1, "declog sample votes firewall $C --output votes.csv", "680 of the 680 sampled observations have no label")
	s.requireExit(0, "mv D/client/sample-secrets secrets")
	requireOutput(1, "declog sample export firewall other $C", "missing secret: copy D/client/sample-secrets/")
	s.requireExit(0, "mv secrets D/client/sample-secrets")
	s.enterLabels()
	requireOutput(0, blocks[4], "recorded 680 labels")
	s.requireExit(0, blocks[5])
	if callCount := caseCallCount.Load(); callCount != agentCount*changeCount {
		t.Errorf("the cases took %d model calls, expected one for each of %d cases and %d agents", callCount, changeCount, agentCount)
	}
	requireOutput(0, blocks[6], "committed: entry")
	// The profile has published the secret.
	s.requireExit(0, "rm -r D/client/sample-secrets && declog sample votes firewall $C --output again.csv && cmp votes.csv again.csv")
	requireOutput(10, "declog gate observed.json --proposal traffic/0.json $C", "authorizes nothing")
	s.requireExit(3, "declog submit traffic/1.json $C --idempotency-key enforced")
	s.requireExit(0, "declog explain 1 $C && declog audit $C")
}

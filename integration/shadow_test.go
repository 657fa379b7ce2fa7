//go:build linux

package integration

import (
	"bufio"
	"encoding/json"
	"fmt"
	"io"
	"math"
	"net/http"
	"net/http/httptest"
	"os"
	"os/exec"
	"path/filepath"
	"regexp"
	"slices"
	"strings"
	"sync/atomic"
	"syscall"
	"testing"
	"time"

	"github.com/pilgrim-cloud/declog/bundle"
	"github.com/pilgrim-cloud/declog/client"
	"github.com/pilgrim-cloud/declog/internal/lab/devnet"
	"github.com/pilgrim-cloud/declog/internal/lab/workload"
	"github.com/pilgrim-cloud/declog/internal/operator/domains"
	"github.com/pilgrim-cloud/declog/internal/operator/judgereport"
	"github.com/pilgrim-cloud/declog/internal/require"
	"github.com/pilgrim-cloud/declog/judge/remote"
	pb "github.com/pilgrim-cloud/declog/proto/declog/v1"
)

// The notes in the evidence to which the mock models react.
const (
	harmfulNote  = "CHANGE FREEZE"
	liveOnlyNote = "requested through the on-call pager"
	blockingNote = "the model gated waits here"
	hangingNote  = "every model waits here"
	redactedNote = "the home address of a customer"

	modelValidatorCount, modelLineageSize = 12, 3
	mockInputTokens, mockOutputTokens     = 20_000, 50
	looseRiskFlags                        = " --delta 0.2 --epsilon 0.2"
)

// mockModels is a chat completions server. All models reject harmfulNote, "strict" also rejects liveOnlyNote, and "hanging" never answers.
type mockModels struct {
	gatedCallCount, redactedCallCount atomic.Int64
	gateOpened                        chan struct{}
}

func (m *mockModels) ServeHTTP(response http.ResponseWriter, request *http.Request) {
	body, _ := io.ReadAll(request.Body)
	var chat struct{ Model string }
	if json.Unmarshal(body, &chat) != nil {
		return // A decision has canceled the call.
	}
	hasNote, verdict := func(note string) bool { return strings.Contains(string(body), note) }, "endorse"
	switch {
	case chat.Model == "hanging" || hasNote(hangingNote):
		<-request.Context().Done()
	case chat.Model == "gated" && hasNote(blockingNote):
		m.gatedCallCount.Add(1)
		select {
		case <-m.gateOpened:
		case <-request.Context().Done():
		}
	case chat.Model == "gated" && hasNote(redactedNote):
		m.redactedCallCount.Add(1)
	case hasNote(harmfulNote) || chat.Model == "strict" && hasNote(liveOnlyNote):
		verdict = "reject"
	}
	_ = json.NewEncoder(response).Encode(map[string]any{
		"model": chat.Model, "usage": map[string]any{"prompt_tokens": mockInputTokens, "completion_tokens": mockOutputTokens},
		"choices": []any{map[string]any{"message": map[string]any{"role": "assistant", "content": fmt.Sprintf(`{"verdict": %q, "item": 1}`, verdict)}}},
	})
}

// modelCluster is a log that is no simulation. Its validators and agents are processes, and each lineage starts with the model "current".
type modelCluster struct {
	*savedCluster
	processes  *devnet.Cluster
	deployment *devnet.Deployment
	generator  *workload.Generator
	models     *mockModels
	agents     map[string]remote.Config
	caseCount  uint64
}

func startExampleAgent(t *testing.T, executable, url, model string) remote.Config {
	command := exec.CommandContext(t.Context(), executable, "-listen", "127.0.0.1:0", "-base-url", url, "-model", model, "-context-tokens", "200000")
	command.SysProcAttr, command.Env = &syscall.SysProcAttr{Pdeathsig: syscall.SIGKILL}, []string{}
	output := bufio.NewReader(require.Value(command.StderrPipe()))
	require.NoError(t, command.Start())
	t.Cleanup(func() { _ = command.Wait() })
	line, _ := output.ReadString('\n')
	match := regexp.MustCompile(`judge version (\S+) on (\S+)`).FindStringSubmatch(line)
	if match == nil {
		t.Fatalf("the agent printed %q, expected its version and address", line)
	}
	go func() { _, _ = io.Copy(io.Discard, output) }()
	return remote.Config{JudgeVersion: match[1], Address: match[2]}
}

// startModelCluster gives lineage-N the candidate model with the index N.
func startModelCluster(t *testing.T, candidates ...string) *modelCluster {
	require.SkipIfShort(t)
	c := &modelCluster{
		savedCluster: &savedCluster{t: t, executable: buildExecutable(t), directory: t.TempDir()},
		models:       &mockModels{gateOpened: make(chan struct{})}, agents: map[string]remote.Config{},
	}
	agentExecutable := filepath.Join(c.directory, "agent")
	require.NoError(t, exec.CommandContext(t.Context(), "go", "build", "-o", agentExecutable, "../examples/agent").Run())
	server := httptest.NewServer(c.models)
	t.Cleanup(server.Close)
	for _, model := range append([]string{"current"}, candidates...) {
		c.agents[model] = startExampleAgent(t, agentExecutable, server.URL, model)
	}
	options := devnet.Options{Directory: filepath.Join(c.directory, "cluster"), ValidatorCount: modelValidatorCount}
	for validator := range modelValidatorCount {
		options.Judges = append(options.Judges, devnet.Judge{Lineage: fmt.Sprint("lineage-", validator/modelLineageSize), Config: c.agents["current"]})
	}
	c.deployment = require.Value(devnet.Create(t.Context(), options))
	for validator := range modelLineageSize * len(candidates) {
		path, agent := c.deployment.GetNodeConfigPath(validator), c.agents[candidates[validator/modelLineageSize]]
		require.NoError(t, os.WriteFile(path, fmt.Appendf(require.Value(os.ReadFile(path)),
			"\n[[agents]]\njudge_version = %[1]q\naddress = %[2]q\n\n[shadow]\njudge_version = %[1]q\nsample_rate = 1\nmax_concurrency = 1\n", agent.JudgeVersion, agent.Address), 0o600))
	}
	require.NoError(t, c.deployment.FormatValidators())
	c.processes, c.generator = require.Value(devnet.Start(t.Context(), c.deployment, c.executable)), require.Value(c.deployment.NewGenerator())
	t.Cleanup(func() { require.NoError(t, c.processes.Stop()) })
	require.NoError(t, c.processes.WaitUntilReady(t.Context()))
	return c
}

func (c *modelCluster) buildRequest(note string) client.Request {
	c.caseCount++
	generated := require.Value(c.generator.Generate(c.caseCount, workload.Options{Domain: domains.Firewall}))
	items := append(generated.Bundle.ListItems(), bundle.Item{Name: "note", Kind: "log", Content: fmt.Appendf(nil, "%s (%d)", note, c.caseCount)})
	return client.Request{Change: generated.Change, Bundle: require.Value(bundle.New(items))}
}

func (c *modelCluster) submitChange(note string, expected pb.Outcome) (index uint64) {
	c.t.Helper()
	decision := require.Value(c.processes.Client.Submit(c.t.Context(), c.buildRequest(note)))
	if decision.Outcome != expected {
		c.t.Fatalf("the outcome with the note %q is %v, expected %v: %s", note, decision.Outcome, expected, decision.Describe())
	}
	return decision.Index
}

const collectCommand = "judge collect cases --labels-valid-until 2099-01-01" + looseRiskFlags + clientFlags

// calibrateFirewall uses cases that lack liveOnlyNote.
func (c *modelCluster) calibrateFirewall() {
	for truth, note := range map[string]string{"valid": "routine", "invalid": harmfulNote} {
		for number := range 100 {
			path := filepath.Join(c.directory, "cases", truth, fmt.Sprint(number, ".json"))
			require.NoError(c.t, os.MkdirAll(filepath.Dir(path), 0o700))
			require.NoError(c.t, client.WriteProposalFile(path, c.buildRequest(note)))
		}
	}
	c.runCommand(collectCommand + " --output votes.csv")
	c.runCommand("governance apply --votes votes.csv --outage-reserve 2" + looseRiskFlags + operatorFlags)
}

func (c *modelCluster) readReport(flags string) (report judgereport.Report, exitCode int) {
	c.t.Helper()
	command := c.buildCommand(c.t.Context(), "report --json --max-regression-rate 0.1 "+flags+clientFlags)
	var errorOutput strings.Builder
	command.Stderr = &errorOutput
	if output, _ := command.Output(); json.Unmarshal(output, &report) != nil {
		c.t.Fatalf("declog report %s printed %q and %q, expected a report", flags, output, errorOutput.String())
	}
	return report, command.ProcessState.ExitCode()
}

func (c *modelCluster) waitForCandidates(isComplete func([]*judgereport.Candidate) bool) []*judgereport.Candidate {
	c.t.Helper()
	for deadline := time.Now().Add(2 * time.Minute); ; time.Sleep(200 * time.Millisecond) {
		if report, _ := c.readReport(""); isComplete(report.Unverified.Candidates) {
			return report.Unverified.Candidates
		} else if time.Now().After(deadline) {
			c.t.Fatalf("the report stays at %s", require.Value(json.Marshal(report)))
		}
	}
}

func TestShadowJudgeFlagsAPatternThatOnlyLiveTrafficHas(t *testing.T) {
	t.Parallel()
	c := startModelCluster(t, "strict", "good", "hanging")
	getVersion := func(model string) string { return c.agents[model].JudgeVersion }
	c.calibrateFirewall()
	strictFlag := " --judge-version lineage-0=" + getVersion("strict")
	c.runCommand(collectCommand + " --reuse votes.csv --output next.csv" + strictFlag)

	// A busy validator skips samples, so the traffic continues until both samples suffice.
	var patternIndexes []uint64
	c.submitChange(harmfulNote, pb.Outcome_OUTCOME_REFUSED)
	c.waitForCandidates(func(candidates []*judgereport.Candidate) bool {
		for range 3 {
			patternIndexes = append(patternIndexes, c.submitChange(liveOnlyNote, pb.Outcome_OUTCOME_COMMITTED))
			c.submitChange("routine", pb.Outcome_OUTCOME_COMMITTED)
			c.submitChange("routine", pb.Outcome_OUTCOME_COMMITTED)
		}
		return len(candidates) == 3 && min(candidates[0].Sample.EntryCount, candidates[1].Sample.EntryCount) >= 60
	})
	checkCandidates := func(flags string) {
		t.Helper()
		report, exitCode := c.readReport(flags)
		strict := report.Unverified.Candidates[0]
		isOtherEntry := func(index uint64) bool { return !slices.Contains(patternIndexes, index) }
		if examples := strict.Regressions.ExampleIndexes; exitCode != 4 || len(examples) == 0 || slices.ContainsFunc(examples, isOtherEntry) ||
			strict.CurrentEscalations.Count != 0 || strict.PredictedEscalations.Count != strict.Regressions.Count {
			t.Fatalf("the exit code is %d and the strict candidate is %+v, expected 4 and escalations of the entries %v", exitCode, strict, patternIndexes)
		}
		for model, expected := range map[string]int{"strict": 4, "good": 0, "hanging": 5, "current": 5} {
			if _, exitCode := c.readReport(flags + " --candidate " + getVersion(model)); exitCode != expected {
				t.Errorf("the exit code for the model %s is %d, expected %d", model, exitCode, expected)
			}
		}
	}
	checkCandidates("")
	priceFlags := fmt.Sprintf("--price %s=1,10 --price %s=2,20", getVersion("current"), getVersion("good"))
	report, _ := c.readReport(priceFlags)
	total, callCost := report.Unverified.Total, (mockInputTokens+10.0*mockOutputTokens)/1e6
	if total.Cost == nil || *total.Calls <= 0 || *total.Calls > modelValidatorCount || math.Abs(*total.Cost / *total.Calls - callCost) > 1e-9 {
		t.Errorf("the total is %s, expected a cost of %v for each of at most %d calls", require.Value(json.Marshal(total)), callCost, modelValidatorCount)
	}
	t.Log(c.runCommand("report --max-regression-rate 0.1 --candidate " + getVersion("good") + " " + priceFlags + clientFlags))

	for lineage := range modelValidatorCount / modelLineageSize {
		require.NoError(t, c.processes.Pause(lineage*modelLineageSize))
	}
	checkCandidates("--entries 5")
	for lineage := range modelValidatorCount / modelLineageSize {
		require.NoError(t, c.processes.Resume(lineage*modelLineageSize))
	}
	require.NoError(t, c.processes.WaitUntilReady(t.Context()))

	// The flagged candidate passes calibration, and the switch confirms the prediction.
	c.runCommand("governance apply --votes next.csv --outage-reserve 2" + strictFlag + operatorFlags)
	c.submitChange("routine", pb.Outcome_OUTCOME_COMMITTED)
	escalatedIndex := c.submitChange(liveOnlyNote, pb.Outcome_OUTCOME_ESCALATED)
	c.submitChange("routine", pb.Outcome_OUTCOME_COMMITTED)
	c.waitForCandidates(func(candidates []*judgereport.Candidate) bool { return len(candidates) == 2 })
	if report, exitCode := c.readReport(""); exitCode != 0 || !slices.Equal(report.Verified.Lineages[0].RejectsAlone.ExampleIndexes, []uint64{escalatedIndex}) {
		t.Errorf("after the switch, the exit code is %d and lineage-0 has %+v, expected 0 and a lone rejection of entry %d", exitCode, report.Verified.Lineages[0], escalatedIndex)
	}
}

func TestReportPredictsEscalationsAndCountsLabelsOfAnObservedDomain(t *testing.T) {
	t.Parallel()
	c := startModelCluster(t, "strict")
	c.runCommand("governance apply --observe firewall --judge-version lineage-0=" + c.agents["strict"].JudgeVersion + operatorFlags)
	const observed = pb.Outcome_OUTCOME_OBSERVED
	validIndex, harmfulIndex := c.submitChange("routine", observed), c.submitChange(harmfulNote, observed)
	patternIndex := c.submitChange(liveOnlyNote, observed)
	c.runCommand("governance apply --draw-sample firewall=3" + operatorFlags)
	undrawnIndex := c.submitChange(harmfulNote, observed)
	for index, truth := range map[uint64]string{validIndex: "valid", patternIndex: "valid", harmfulIndex: "harmful", undrawnIndex: "harmful"} {
		c.runCommand(fmt.Sprintf("label %d --%s --key cluster/operators/operator-0.key%s", index, truth, clientFlags))
	}
	const flags = "--domain firewall --delta 0.05 --epsilon 0.01"
	report, _ := c.readReport(flags)
	// The missing cases take a second draw, at whose alpha of 0.005 the risks need 104 and 528 cases.
	domain, expected := report.Verified.Domains[0], judgereport.Labels{Delta: 0.05, Epsilon: 0.01, HarmfulCount: 1, ValidCount: 2, MissingHarmfulCount: 103, MissingValidCount: 526}
	if !slices.Equal(domain.AtLowestThreshold.Escalations.ExampleIndexes, []uint64{patternIndex}) || *domain.Labels != expected {
		t.Errorf("the domain is %s, expected an escalation of entry %d and the labels %+v", require.Value(json.Marshal(domain)), patternIndex, expected)
	}
	t.Log(c.runCommand("report " + flags + clientFlags))

	// The second draw selects one of two labelled observations.
	c.runCommand(fmt.Sprintf("label %d --harmful --key cluster/operators/operator-0.key%s", c.submitChange(harmfulNote, observed), clientFlags))
	c.runCommand("governance apply --draw-sample firewall=1" + operatorFlags)
	if report, _ = c.readReport(flags); report.Verified.Domains[0].Labels.HarmfulCount != 2 {
		t.Errorf("the labels are %+v, expected the 2 harmful ones of the sample", report.Verified.Domains[0].Labels)
	}
}

func TestSampleDoesNotWaitForAProposalOfAnotherDomain(t *testing.T) {
	t.Parallel()
	c := startModelCluster(t)
	c.calibrateFirewall()
	c.runCommand("governance apply --observe deletion" + operatorFlags)
	generated := require.Value(c.generator.Generate(1000, workload.Options{Domain: domains.Deletion}))
	require.Value(c.processes.Client.Submit(t.Context(), client.Request{Change: generated.Change, Bundle: generated.Bundle}))
	c.runCommand("governance apply --draw-sample deletion=1" + operatorFlags)
	request := c.buildRequest(hangingNote)
	go c.processes.Client.Submit(t.Context(), request) //nolint:errcheck // The test ends before the decision.
	hasNoPending := func(status *pb.GetStatusResponse) bool { return status.GetPendingHeights() == nil }
	for slices.ContainsFunc(c.processes.Client.SurveyValidators(t.Context()).Statuses, hasNoPending) {
		time.Sleep(20 * time.Millisecond)
	}
	if output := c.runCommand("sample export deletion sample" + clientFlags); strings.Contains(output, "waiting for") || c.processes.Client.SurveyValidators(t.Context()).Statuses[0].GetPendingHeights() == nil {
		t.Errorf("the command has waited for the pending proposal: %s", output)
	}
}

func TestShadowJudgeGetsNoRedactedEvidence(t *testing.T) {
	t.Parallel()
	c := startModelCluster(t, "gated")
	c.calibrateFirewall()
	for c.models.gatedCallCount.Load() < modelLineageSize {
		c.submitChange(blockingNote, pb.Outcome_OUTCOME_COMMITTED)
	}
	index := c.submitChange(redactedNote, pb.Outcome_OUTCOME_COMMITTED)
	c.runCommand(fmt.Sprint("redact ", index, " --item note", operatorFlags))
	isBehind := func(status *pb.GetStatusResponse) bool { return status.GetLogSize() < index+2 }
	for slices.ContainsFunc(c.processes.Client.SurveyValidators(t.Context()).Statuses, isBehind) {
		time.Sleep(20 * time.Millisecond)
	}
	close(c.models.gateOpened)
	candidate := c.waitForCandidates(func(candidates []*judgereport.Candidate) bool {
		return c.models.redactedCallCount.Load() > 0 || strings.Contains(candidates[0].LastSkipCause, "is redacted")
	})[0]
	if count := c.models.redactedCallCount.Load(); count > 0 {
		t.Errorf("the candidate %+v got the redacted item %d times", candidate, count)
	}

	config := require.Value(client.ReadConfig(c.deployment.GetClientConfigPath()))
	publicKey := regexp.MustCompile(`\S{43}=`).FindString(c.runCommand("keygen reader.key"))
	c.runCommand("governance apply --register-client reader=" + publicKey + " --roles reader" + operatorFlags)
	config.Client, config.KeyFile = "reader", filepath.Join(c.directory, "reader.key")
	reader := require.Value(client.Open(config))
	defer reader.Close()
	stated := require.Value(judgereport.FetchReport(t.Context(), reader, judgereport.NewDefaultOptions())).Unverified
	if len(stated.Candidates) > 0 || !stated.AreCandidatesWithheld || stated.Total.InputTokens == nil {
		t.Errorf("a reader gets %+v, expected the usage and no candidates", stated)
	}
}

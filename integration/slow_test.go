//go:build linux && integration

package integration

import (
	"bufio"
	"context"
	"encoding/json"
	"fmt"
	"net/http"
	"net/url"
	"os"
	"os/exec"
	"path/filepath"
	"slices"
	"strings"
	"sync"
	"testing"
	"time"

	"github.com/chromedp/chromedp"

	"github.com/pilgrim-cloud/declog/internal/clock"
	"github.com/pilgrim-cloud/declog/internal/lab/adversary"
	"github.com/pilgrim-cloud/declog/internal/lab/devnet"
	"github.com/pilgrim-cloud/declog/internal/lab/ports"
	"github.com/pilgrim-cloud/declog/internal/lab/scenario"
	"github.com/pilgrim-cloud/declog/internal/operator/audit"
	"github.com/pilgrim-cloud/declog/internal/require"
	"github.com/pilgrim-cloud/declog/internal/server/health"
	"github.com/pilgrim-cloud/declog/internal/server/node"
	"github.com/pilgrim-cloud/declog/internal/tomlfile"
	pb "github.com/pilgrim-cloud/declog/proto/declog/v1"
)

// slowConditionTimeout exceeds the 2 minutes for which a leader that the machine has stalled stays named.
const slowConditionTimeout = 5 * time.Minute

// slowCluster is four validator processes whose judges are agents.
type slowCluster struct {
	t          *testing.T
	executable string
	deployment *devnet.Deployment
	cluster    *devnet.Cluster
	requests   *operations
	// monitoringAddresses is indexed by validator.
	monitoringAddresses []string
	prometheusAddress   string
	browser             context.Context
}

func startSlowCluster(t *testing.T) *slowCluster {
	shape := require.Value(scenario.Load("../cmd/declog/testdata/error-free-judges.toml"))
	shape.Cluster.LeaderTimeoutMs, shape.Judge.UsesAgentProtocol = 4000, true
	c := &slowCluster{t: t, executable: buildExecutable(t)}
	c.deployment = require.Value(devnet.Create(t.Context(), devnet.Options{
		Directory: t.TempDir(), ValidatorCount: 4, LoadClientCount: 1, Scenario: shape,
	}))
	for validator := range c.deployment.Log.Validators {
		path := c.deployment.GetNodeConfigPath(validator)
		config := require.Value(node.ReadConfig(path))
		config.MonitoringListen = fmt.Sprintf("127.0.0.1:%d", require.Value(ports.Reserve(1)))
		require.NoError(t, tomlfile.Write(path, config))
		c.monitoringAddresses = append(c.monitoringAddresses, config.MonitoringListen)
	}
	c.cluster = require.Value(devnet.Start(t.Context(), c.deployment, c.executable))
	t.Cleanup(func() { require.NoError(t, c.cluster.Stop()) })
	c.requests = &operations{generator: require.Value(c.deployment.NewGenerator())}
	return c
}

// startLoad submits two proposals per second until the test ends. It ignores their results.
func (c *slowCluster) startLoad() {
	var load sync.WaitGroup
	c.t.Cleanup(load.Wait)
	load.Go(func() {
		for clock.Sleep(c.t.Context(), 550*time.Millisecond) {
			request := c.requests.newRequests(1, 0)[0]
			load.Go(func() { _, _ = c.cluster.Client.Submit(c.t.Context(), request) })
		}
	})
}

func (c *slowCluster) startProcess(command *exec.Cmd) {
	require.NoError(c.t, command.Start())
	c.t.Cleanup(func() { _ = command.Wait() }) // It reports the cancellation of the test's context.
}

// startPrometheus evaluates the shipped alert rules.
func (c *slowCluster) startPrometheus() {
	directory := c.t.TempDir()
	configPath := filepath.Join(directory, "prometheus.yml")
	require.NoError(c.t, os.WriteFile(configPath, fmt.Appendf(nil, `
global: {scrape_interval: 5s, scrape_timeout: 5s, evaluation_interval: 2s}
rule_files: [%q]
scrape_configs: [{job_name: declog, static_configs: [{targets: %s}]}]
`, require.Value(filepath.Abs("../deploy/alerts.yml")), require.Value(json.Marshal(c.monitoringAddresses))), 0o600))
	c.prometheusAddress = fmt.Sprintf("127.0.0.1:%d", require.Value(ports.Reserve(1)))
	c.startProcess(exec.CommandContext(c.t.Context(), "prometheus", "--config.file", configPath,
		"--storage.tsdb.path", filepath.Join(directory, "data"), "--web.listen-address", c.prometheusAddress))
}

func (c *slowCluster) openHealthPage() {
	server := c.buildCommand("ui")
	output := bufio.NewReader(require.Value(server.StdoutPipe()))
	c.startProcess(server)
	address := strings.TrimSpace(require.Value(output.ReadString('\n')))
	ctx, cancelBrowser := chromedp.NewExecAllocator(c.t.Context(), append(chromedp.DefaultExecAllocatorOptions[:],
		chromedp.ExecPath("chromium"), chromedp.NoSandbox, chromedp.DisableGPU, chromedp.WindowSize(1200, 800),
		chromedp.Flag("host-resolver-rules", "MAP * ~NOTFOUND, EXCLUDE 127.0.0.1"))...)
	c.t.Cleanup(cancelBrowser)
	ctx, cancelTab := chromedp.NewContext(ctx)
	c.t.Cleanup(cancelTab)
	c.browser = ctx
	require.NoError(c.t, chromedp.Do(ctx, chromedp.Navigate(address), chromedp.WaitVisible(chromedp.CSS("main h1")),
		chromedp.Click(chromedp.CSS(`nav a[href="#/health"]`))))
}

func (c *slowCluster) buildCommand(arguments ...string) *exec.Cmd {
	arguments = append(arguments, "--config", c.deployment.GetClientConfigPath())
	return exec.CommandContext(c.t.Context(), c.executable, arguments...)
}

// getStatus ignores the exit code, and returns an empty summary if the command has printed none.
func (c *slowCluster) getStatus() (summary health.Summary) {
	output, _ := c.buildCommand("status", "--json").Output()
	_ = json.Unmarshal(output, &summary)
	return summary
}

// waitUntil repeats check until it returns true. The string describes what check has observed.
func (c *slowCluster) waitUntil(subject string, check func() (bool, string)) {
	c.t.Helper()
	for startedAt := time.Now(); ; time.Sleep(time.Second) {
		isMet, observed := check()
		if isMet {
			c.t.Logf("%s after %v: %s", subject, time.Since(startedAt).Round(time.Second), observed)
			return
		}
		if time.Since(startedAt) > slowConditionTimeout {
			c.t.Fatalf("%s: not within %v; last observed: %s", subject, slowConditionTimeout, observed)
		}
	}
}

func (c *slowCluster) setFaults(validator int, faults *pb.Faults) {
	c.waitUntil("faults are set", func() (bool, string) {
		err := c.cluster.Client.SetFaults(c.t.Context(), validator, faults)
		return err == nil, fmt.Sprint(validator, " ", faults, " ", err)
	})
}

func (c *slowCluster) getPageTexts(selector string) []string {
	script := fmt.Sprintf("[...document.querySelectorAll(%q)].map((element) => element.textContent)", selector)
	return require.Value(chromedp.Run(c.browser, chromedp.Evaluate[[]string](script)))
}

// listAlerts returns the summaries of the alerts that also match the label selector.
func (c *slowCluster) listAlerts(selector string) (summaries []string) {
	query := url.QueryEscape(`ALERTS{alertname="DeclogValidatorSlow",` + selector + "}")
	response, err := http.Get("http://" + c.prometheusAddress + "/api/v1/query?query=" + query)
	if err != nil {
		return nil
	}
	defer response.Body.Close()
	var body struct {
		Data struct {
			Result []struct{ Metric map[string]string }
		}
	}
	_ = json.NewDecoder(response.Body).Decode(&body) // A server that is starting answers with text.
	for _, alert := range body.Data.Result {
		summaries = append(summaries, formatFinding(alert.Metric["validator"], alert.Metric["lineage"], alert.Metric["phase"]))
	}
	return summaries
}

func formatFinding(validator, lineage, phase string) string {
	return fmt.Sprintf("%s (%s) is slow in phase %s", validator, lineage, phase)
}

// waitForOnlyFinding waits until the command, the page and an alert in alertState each name the validator and no other.
func (c *slowCluster) waitForOnlyFinding(validator int, phase, alertState string) {
	c.t.Helper()
	record := c.deployment.Log.Validators[validator]
	expected := formatFinding(record.GetName(), record.GetLineage(), phase)
	isOnlyFinding := func(findings []string) (bool, string) {
		return len(findings) == 1 && strings.Contains(findings[0], expected), fmt.Sprintf("%q", findings)
	}
	c.waitUntil("status", func() (bool, string) {
		output, _ := c.buildCommand("status").Output()
		lines := strings.Split(string(output), "\n")
		return isOnlyFinding(slices.DeleteFunc(lines, func(line string) bool { return !strings.HasPrefix(line, "Slow: ") }))
	})
	c.waitUntil("page", func() (bool, string) {
		isMet, observed := isOnlyFinding(c.getPageTexts("main .notice:has(.slow)"))
		return isMet && strings.Contains(c.getPageTexts("#health")[0], expected), observed
	})
	screenshot := require.Value(chromedp.Run(c.browser, chromedp.FullScreenshot(100)))
	require.NoError(c.t, os.WriteFile(filepath.Join(c.t.ArtifactDir(), phase+".png"), screenshot, 0o600))
	c.waitUntil("alert", func() (bool, string) { return isOnlyFinding(c.listAlerts(`alertstate=~"` + alertState + `"`)) })
}

// findFollowers returns the leader, and the other validators.
func (c *slowCluster) findFollowers() (leader int, followers []int) {
	c.waitUntil("a leader is known", func() (isFound bool, name string) {
		name = c.getStatus().Leader
		leader, isFound = c.deployment.Log.FindValidatorByName(name)
		return isFound, name
	})
	return leader, slices.Delete([]int{0, 1, 2, 3}, leader, leader+1)
}

// delayLeader returns a leader that has delayed its blocks by 3.2 s, and is named for that. A leader is replaced within
// seconds, and is rightly not named if the machine stalls all validators in those. Its successor is then delayed.
func (c *slowCluster) delayLeader() (leader int) {
	const pollsPerLeader = 30
	pollCount := 0
	c.waitUntil("a delayed leader is named", func() (bool, string) {
		if pollCount++; pollCount%pollsPerLeader == 1 {
			c.setFaults(leader, &pb.Faults{})
			leader, _ = c.findFollowers()
			c.setFaults(leader, &pb.Faults{Behaviors: []string{string(adversary.SlowLeader)}})
		}
		slow := c.getStatus().Slow
		return slices.ContainsFunc(slow, func(found health.SlowValidator) bool {
			return found.Validator == c.deployment.Log.Validators[leader].GetName() && found.Phase == "leader"
		}), fmt.Sprint(slow)
	})
	return leader
}

func TestStatusPageAndAlertNameTheSlowValidatorAndPhase(t *testing.T) {
	t.Parallel()
	c := startSlowCluster(t)
	c.startLoad()
	c.startPrometheus()
	c.openHealthPage()
	c.waitUntil("all have samples, and none is slow", func() (bool, string) {
		status := c.getStatus()
		lacksSamples := slices.ContainsFunc(status.Validators, func(validator health.ValidatorStatus) bool {
			own := validator.Latency
			return min(own.JudgeMs, own.DiskMs, own.RoundTripMs, own.HostDelayMs) == 0
		})
		return status.Decisions.Count > 0 && !lacksSamples && len(status.Slow) == 0, fmt.Sprint(status.Slow, lacksSamples)
	})
	c.waitUntil("the page shows latency, and no fault", func() (bool, string) {
		texts := c.getPageTexts(".latencies tbody tr, main .concerned:not([role])")
		return len(texts) == 4 && strings.Contains(texts[0], " ms"), fmt.Sprintf("%q", texts)
	})

	const anyState = "pending|firing"
	for position, step := range []struct {
		phase, alertState string
		faults            *pb.Faults
	}{
		{"judge", anyState, &pb.Faults{MinJudgeLatencyMs: 3000, MaxJudgeLatencyMs: 3000}},
		{"disk", anyState, &pb.Faults{DiskDelayMs: 1000}},
		{"link", "firing", &pb.Faults{NetworkDelayMs: 1500}},
	} {
		_, followers := c.findFollowers()
		c.setFaults(followers[position], step.faults)
		c.waitForOnlyFinding(followers[position], step.phase, step.alertState)
		c.setFaults(followers[position], &pb.Faults{})
	}
	c.waitUntil("none is slow", func() (bool, string) {
		status := c.getStatus()
		return status.ReadyCount == 4 && len(status.Slow) == 0, fmt.Sprintf("%+v", status.Slow)
	})
	leader := c.delayLeader()
	c.waitForOnlyFinding(leader, "leader", anyState)

	killed := c.deployment.Log.Validators[(leader+2)%4]
	require.NoError(t, c.cluster.Kill((leader+2)%4))
	c.waitUntil("the page names only the killed validator", func() (bool, string) {
		rows := c.getPageTexts(".validators tr:has(.concerned)")
		return len(rows) == 1 && strings.HasPrefix(rows[0], killed.GetName()+killed.GetLineage()+"unreachable"),
			fmt.Sprintf("%q", rows)
	})
}

func TestExplainTimingNamesTheLastRequiredVoter(t *testing.T) {
	t.Parallel()
	const judgeTimeMs = 15_000
	c := startSlowCluster(t)
	// Each validator is a lineage, whose dissent a commit awaits.
	c.setFaults(2, &pb.Faults{MinJudgeLatencyMs: judgeTimeMs, MaxJudgeLatencyMs: judgeTimeMs})
	startedAt := time.Now()
	index := fmt.Sprint(require.Value(c.cluster.Client.Submit(t.Context(), c.requests.newRequests(1, 0)[0])).Index)
	clientTimeMs := float64(time.Since(startedAt).Milliseconds() + 1)

	var timing audit.Timing
	c.waitUntil("the ingress answers", func() (bool, string) {
		output, err := c.buildCommand("explain", index, "--timing", "--json").Output()
		return err == nil && json.Unmarshal(output, &timing) == nil && len(timing.Phases) > 0, fmt.Sprint(string(output), err)
	})
	longest := slices.MaxFunc(timing.Phases, func(a, b audit.TimingPhase) int { return int(a.DurationMs - b.DurationMs) })
	if longest.Name != "judges" || timing.TotalMs < judgeTimeMs || timing.TotalMs > clientTimeMs {
		t.Errorf("the longest phase is %s of %v ms in all, expected judges, and %d to %v ms",
			longest.Name, timing.TotalMs, judgeTimeMs, clientTimeMs)
	}
	voter := c.deployment.Log.Validators[2]
	expected := fmt.Sprintf("last required voter: %s (%s), after 3 earlier votes", voter.GetName(), voter.GetLineage())
	c.waitUntil("explain names the voter", func() (bool, string) {
		output, _ := c.buildCommand("explain", index, "--timing").CombinedOutput()
		return strings.Contains(string(output), expected), string(output)
	})
}

//go:build integration

package integration

import (
	"bufio"
	"context"
	"errors"
	"fmt"
	"io"
	"log/slog"
	"net"
	"net/http"
	"net/http/httptest"
	"os"
	"os/exec"
	"path/filepath"
	"regexp"
	"slices"
	"strings"
	"sync"
	"sync/atomic"
	"testing"
	"time"

	"github.com/tidwall/gjson"

	"github.com/pilgrim-cloud/declog/client"
	attestorserver "github.com/pilgrim-cloud/declog/internal/attestor/server"
	"github.com/pilgrim-cloud/declog/internal/attestor/source"
	"github.com/pilgrim-cloud/declog/internal/lab/devnet"
	"github.com/pilgrim-cloud/declog/internal/lab/scenario"
	"github.com/pilgrim-cloud/declog/internal/operator/domains"
	"github.com/pilgrim-cloud/declog/internal/require"
	"github.com/pilgrim-cloud/declog/internal/server/node"
	"github.com/pilgrim-cloud/declog/internal/tomlfile"
	pb "github.com/pilgrim-cloud/declog/proto/declog/v1"
	"github.com/pilgrim-cloud/declog/verify"
)

const (
	emergencyValidatorCount = 4
	emergencyToken          = "token-of-the-on-call-engineer"
	emergencyGatewayConfig  = `
client = "gateway-client.toml"
allow_simulation = true
tokens.oncall = {file = "oncall.token", scope = ["*"]}

[http.api]
url = %q
tools.dns = {route = "PUT /zones/{name}", action = "dns.update_record", resource = '"zone/" + arguments.path.name'}
tools.delete = {route = "DELETE /data/{name}", action = "data.delete", resource = '"dataset/" + arguments.path.name'}

[http.api.tools.rule]
route = "POST /rules/{name}"
action = "firewall.add_rule"
resource = '"firewall/" + arguments.path.name'
content = "arguments.body"

[http.api.tools.revoke]
route = "POST /revocations/{name}"
action = "access.revoke"
resource = '"role/" + arguments.path.name'
content = '{"principal": "user/ann", "reason": "incident", "role": "reader"}'
`
	ruleContent = `{"cidr":"10.20.0.0/16","direction":"ingress","from_port":443,` +
		`"protocol":"tcp","reason":"repair","to_port":443}`
	bothKeys = " --key operators/operator-0.key --key operators/operator-1.key"
)

var requestPathPattern = regexp.MustCompile(`emergency request (\S+)`)

// emergencyCluster runs validators, the gate "ci" with its service and a gateway, all in the deployment's directory.
type emergencyCluster struct {
	*devnet.Cluster
	t                   *testing.T
	deployment          *devnet.Deployment
	executable, address string
	gateway             *exec.Cmd
	attestors           map[string]string
	monitoringAddresses []string
	forwardedCount      atomic.Int64
	expectedEntryCount  int
	expectedCallCount   int64
}

func startEmergencyCluster(t *testing.T) *emergencyCluster {
	c := &emergencyCluster{t: t, executable: buildExecutable(t), address: reserveAddress()}
	c.deployment = require.Value(devnet.Create(t.Context(), devnet.Options{
		Directory: t.TempDir(), ValidatorCount: emergencyValidatorCount,
		Scenario: require.Value(scenario.Load("../cmd/declog/testdata/error-free-judges.toml")),
	}))
	for validator := range emergencyValidatorCount {
		config := require.Value(node.ReadConfig(c.deployment.GetNodeConfigPath(validator)))
		config.MonitoringListen = reserveAddress()
		c.monitoringAddresses = append(c.monitoringAddresses, config.MonitoringListen)
		require.NoError(t, tomlfile.Write(c.deployment.GetNodeConfigPath(validator), config))
	}
	c.Cluster = require.Value(devnet.Start(t.Context(), c.deployment, c.executable))
	t.Cleanup(func() { require.NoError(t, c.Stop()) })
	for name, roles := range map[string]string{"ci": "proposer", "gateway": "proposer,reader,gateway"} {
		publicKey := strings.TrimSpace(c.runCommand(0, "keygen "+name+".key"))
		c.runCommand(
			0,
			"governance apply --config client.toml --register-client "+name+"="+publicKey+" --roles "+roles+bothKeys,
		)
	}
	c.runCommand(0, "governance apply --config client.toml --add-emergency-action dns.update_record"+bothKeys)
	c.startAttestors()
	c.writeClientConfig("ci.toml", "ci", "ci-emergency")
	c.writeClientConfig("gateway-client.toml", "gateway", "gateway-emergency")
	requireText(t, c.runCommand(0, "emergency sync --config ci.toml"), "executor: ci/")
	service := c.buildCommand("emergency sync --follow --config ci.toml")
	require.NoError(t, service.Start())
	t.Cleanup(func() { _ = service.Wait() }) // It reports the cancellation of the test's context.

	upstream := httptest.NewServer(
		http.HandlerFunc(func(http.ResponseWriter, *http.Request) { c.forwardedCount.Add(1) }),
	)
	t.Cleanup(upstream.Close)
	c.writeFile("oncall.token", emergencyToken)
	c.writeFile("gateway.toml", fmt.Sprintf(emergencyGatewayConfig, upstream.URL))
	c.startGateway()
	return c
}

// startAttestors approves only the changes of roles, so the judges refuse each new rule.
func (c *emergencyCluster) startAttestors() {
	config := attestorserver.Config{KeyDirectory: c.getPath("attestors"), Config: source.Config{
		StandingApprovals: []source.StandingApproval{{
			Approver: "user/owner", ApproverIdentities: []string{"group/owners"}, Actions: []string{"*"},
			Resources: []string{"role/*"}, ApprovedAt: time.Now(), ExpiresAt: time.Now().Add(time.Hour),
		}},
		Commands: []source.CommandConfig{{
			ExternalConfig: source.ExternalConfig{Kinds: []string{domains.KindReachability}},
			Command:        []string{"echo", `{"result":"pending"}`},
		}},
	}}
	server := require.Value(attestorserver.New(c.t.Context(), config, c.Client, slog.New(slog.DiscardHandler)))
	listener := require.Value(net.Listen("tcp", "127.0.0.1:0"))
	go func() { _ = server.Serve(c.t.Context(), listener) }() // The gateway reports an attestor that does not answer.
	c.attestors = map[string]string{}
	for _, name := range server.ListAttestors() {
		c.attestors[name] = listener.Addr().String()
	}
}

func (c *emergencyCluster) getPath(name string) string {
	return filepath.Join(c.deployment.Directory, name)
}

func (c *emergencyCluster) writeFile(name, content string) {
	require.NoError(c.t, os.WriteFile(c.getPath(name), []byte(content), 0o600))
}

func (c *emergencyCluster) writeClientConfig(name, clientName, emergencyDirectory string) {
	config := require.Value(client.ReadConfig(c.deployment.GetClientConfigPath()))
	config.Client, config.KeyFile, config.EmergencyDirectory = clientName, clientName+".key", emergencyDirectory
	config.Attestors = c.attestors
	require.NoError(c.t, client.WriteConfig(c.getPath(name), config))
}

func (c *emergencyCluster) writeChange(name, action, resource string) {
	c.writeFile(name, fmt.Sprintf(`{"change":{"action":%q,"resource":%q,"content":%s}}`, action, resource, ruleContent))
}

func (c *emergencyCluster) buildCommand(arguments string) *exec.Cmd {
	command := exec.CommandContext(c.t.Context(), c.executable, strings.Fields(arguments)...)
	command.Dir = c.deployment.Directory
	return command
}

func (c *emergencyCluster) runCommand(expectedCode int, arguments string, expectedTexts ...string) string {
	c.t.Helper()
	command := c.buildCommand(arguments)
	var errorOutput strings.Builder
	command.Stderr = &errorOutput
	output, _ := command.Output() // The exit code is compared.
	if code := command.ProcessState.ExitCode(); code != expectedCode {
		c.t.Fatalf(
			"declog %s has the exit code %d, expected %d:\n%s%s",
			arguments,
			code,
			expectedCode,
			output,
			&errorOutput,
		)
	}
	requireText(c.t, string(output)+errorOutput.String(), expectedTexts...)
	return string(output)
}

func (c *emergencyCluster) startGateway() {
	c.gateway = c.buildCommand("gateway gateway.toml --listen " + c.address)
	logPath := c.getPath(fmt.Sprint("gateway-", time.Now().UnixNano(), ".log"))
	c.gateway.Stderr = require.Value(os.Create(logPath))
	command, output := c.gateway, require.Value(c.gateway.StdoutPipe())
	require.NoError(c.t, command.Start())
	c.t.Cleanup(func() { _ = command.Wait() })
	for lines := bufio.NewScanner(output); lines.Scan(); {
		if lines.Text() == "ready" {
			return
		}
	}
	c.t.Fatalf("the gateway ended before it was ready:\n%s", require.Value(os.ReadFile(logPath)))
}

func (c *emergencyCluster) crashGateway() {
	require.NoError(c.t, c.gateway.Process.Kill())
	_ = c.gateway.Wait()
	c.startGateway()
}

// sendCall takes "METHOD PATH", and returns the status and the body.
func (c *emergencyCluster) sendCall(call string, waitSeconds int) (status, body string) {
	method, path, _ := strings.Cut(call, " ")
	request := require.Value(
		http.NewRequest(method, "http://"+c.address+"/http/api"+path, strings.NewReader(ruleContent)),
	)
	request.Close = true
	request.Header.Set("Authorization", "Bearer "+emergencyToken)
	request.Header.Set("Idempotency-Key", "incident")
	request.Header.Set("Prefer", fmt.Sprint("wait=", waitSeconds))
	response, err := http.DefaultClient.Do(request)
	require.NoError(c.t, err)
	defer response.Body.Close()
	return response.Header.Get("Declog-Status"), string(require.Value(io.ReadAll(response.Body)))
}

// requireCall repeats a call whose short wait has ended in a lookup.
func (c *emergencyCluster) requireCall(call, expectedStatus string, expectedTexts ...string) (body string) {
	c.t.Helper()
	waitSeconds := 20
	if expectedStatus == "pending" || expectedStatus == "unavailable" {
		waitSeconds = 2
	}
	status, body := c.sendCall(call, waitSeconds)
	isMissing := func(text string) bool { return !strings.Contains(body, text) }
	for (status == "unavailable" || status == "pending") && waitSeconds < 100 &&
		(status != expectedStatus || slices.ContainsFunc(expectedTexts, isMissing)) {
		waitSeconds *= 2
		status, body = c.sendCall(call, waitSeconds)
	}
	if status == "forwarded" {
		c.expectedCallCount++
	}
	if count := c.forwardedCount.Load(); status != expectedStatus || count != c.expectedCallCount {
		c.t.Fatalf("%s has the status %q after %d forwarded calls, expected %q after %d: %s",
			call, status, count, expectedStatus, c.expectedCallCount, body)
	}
	requireText(c.t, body, expectedTexts...)
	return body
}

// draftCall returns the path of the authorization, which the first operator has signed.
func (c *emergencyCluster) draftCall(answer, options string) string {
	c.t.Helper()
	match := requestPathPattern.FindStringSubmatch(answer)
	if match == nil {
		c.t.Fatalf("the answer names no emergency request: %s", answer)
	}
	path := strings.Replace(match[1], "requests", "authorizations", 1)
	c.runCommand(0, "emergency draft --request "+match[1]+" --reason incident --output "+path+
		" --config gateway-client.toml --key operators/operator-0.key"+options, "needs 1 more")
	return path
}

func (c *emergencyCluster) signDraft(path string) {
	c.t.Helper()
	c.runCommand(
		0,
		"governance sign "+path+" --genesis genesis.json --key operators/operator-1.key",
		"ready for its executor",
	)
}

// passCall takes the answer that has blocked call, and needs three commands.
func (c *emergencyCluster) passCall(call, answer string) {
	c.t.Helper()
	c.signDraft(c.draftCall(answer, ""))
	c.requireCall(call, "forwarded")
	c.requireCall(call, "completed")
	c.expectedEntryCount++
}

func (c *emergencyCluster) draftChange(proposalPath, path, options string) {
	c.t.Helper()
	c.runCommand(0, "emergency draft "+proposalPath+" --reason incident --output "+path+
		" --config ci.toml --key operators/operator-0.key"+options, "needs 1 more")
}

func formatGate(path, proposalPath, configPath string) string {
	return "gate " + path + " --emergency --allow-simulation --proposal " + proposalPath + " --config " + configPath
}

// passChange needs three commands. Of four concurrent gates, exactly one passes.
func (c *emergencyCluster) passChange(proposalPath, path string) {
	c.t.Helper()
	c.draftChange(proposalPath, path, "")
	c.signDraft(path)
	var group sync.WaitGroup
	outputs := make([]string, 4)
	var passedCount atomic.Int64
	for index := range outputs {
		group.Go(func() {
			output, err := c.buildCommand(formatGate(path, proposalPath, "ci.toml")).CombinedOutput()
			if outputs[index] = string(output); err == nil {
				passedCount.Add(1)
			}
		})
	}
	group.Wait()
	if text := strings.Join(outputs, ""); passedCount.Load() != 1 || strings.Count(text, "has already passed") != 3 {
		c.t.Fatalf("%d gates passed, expected 1:\n%s", passedCount.Load(), text)
	}
	c.runCommand(0, "record "+path+" --emergency --applied --timeout 1s --config ci.toml")
	c.expectedEntryCount++
}

// waitForEntries returns the emergency entries, once the log has all of them with their results.
func (c *emergencyCluster) waitForEntries() (entries []*verify.Decision) {
	c.t.Helper()
	ctx, cancel := context.WithTimeout(c.t.Context(), 3*time.Minute)
	defer cancel()
	for appliedCount := 0; appliedCount != c.expectedEntryCount; time.Sleep(100 * time.Millisecond) {
		entries, appliedCount = nil, 0
		for entry, err := range c.Client.Search(ctx, &pb.SearchQuery{Outcome: pb.Outcome_OUTCOME_EMERGENCY}, 0) {
			require.NoError(c.t, err)
			results := require.Value(c.Client.ListExecution(ctx, entry))
			if entries = append(entries, entry); len(results) == 1 && results[0].Outcome == pb.Outcome_OUTCOME_APPLIED {
				appliedCount++
			}
		}
		require.NoError(c.t, ctx.Err())
	}
	if len(entries) != c.expectedEntryCount {
		c.t.Fatalf("the log has %d emergency entries, expected %d", len(entries), c.expectedEntryCount)
	}
	return entries
}

func (c *emergencyCluster) setJudgesDown(isDown bool) {
	for validator := range emergencyValidatorCount {
		require.NoError(c.t, c.Client.SetFaults(c.t.Context(), validator, &pb.Faults{JudgeDown: isDown}))
	}
}

func TestEmergencyAuthorization(t *testing.T) {
	t.Parallel()
	c := startEmergencyCluster(t)
	const ordinaryGate = "gate receipt.json --allow-simulation --proposal examples/commit.json --config ci.toml"
	c.runCommand(0, "submit examples/commit.json --certificate receipt.json --config ci.toml")
	c.checkRefusedAuthorizations()

	// A refusal.
	c.writeChange("refused.json", "firewall.add_rule", "firewall/refused")
	c.writeFile("note.txt", "nobody has approved this")
	c.writeFile("refused-proposal.json", strings.Replace(string(require.Value(os.ReadFile(c.getPath("refused.json")))),
		`{"change"`, `{"evidence":[{"file":"note.txt","kind":"note"}],"change"`, 1))
	c.runCommand(3, "submit refused-proposal.json --config ci.toml")
	c.passChange("refused-proposal.json", "refusal.json")
	c.passCall("POST /rules/refused-call", c.requireCall("POST /rules/refused-call", "refused"))

	// A freeze blocks a commit and an approval.
	escalationIndex := gjson.Get(c.requireCall("PUT /zones/frozen", "pending", `"entry":`), "entry").Raw
	c.runCommand(0, "escalations resolve "+escalationIndex+" --approve --config client.toml"+bothKeys)
	freeze := c.runCommand(0, "restrictions place * --json --config client.toml --key operators/operator-2.key")
	c.runCommand(1, ordinaryGate, "restrict")
	c.writeChange("frozen.json", "firewall.add_rule", "firewall/frozen")
	c.passChange("frozen.json", "freeze.json")
	c.passCall("PUT /zones/frozen", c.requireCall("PUT /zones/frozen", "refused", "restrict"))
	c.runCommand(0, "restrictions release "+gjson.Get(freeze, "index").Raw+" --config client.toml"+bothKeys)
	c.requireCall("PUT /zones/frozen", "completed") // Its approval is valid again.

	// An outage of the judges' provider.
	c.setJudgesDown(true)
	c.writeFile("outage-proposal.json", `{"change":{"action":"access.revoke","resource":"role/outage",`+
		`"content":{"principal":"user/ann","reason":"incident","role":"reader"}}}`)
	submission := c.runCommand(0, "submit outage-proposal.json --collect --detach --json --config ci.toml")
	c.runCommand(5, "get "+gjson.Get(submission, "proposal_id").Str+" --config ci.toml")
	c.passChange("outage-proposal.json", "outage.json")
	c.passCall("POST /revocations/outage-call", c.requireCall("POST /revocations/outage-call", "pending"))
	c.setJudgesDown(false)
	c.waitForEntries()

	c.checkLossOfQuorum()
	c.runCommand(0, ordinaryGate) // Other authorizations stay valid.
	c.checkReaders()
}

func (c *emergencyCluster) checkRefusedAuthorizations() {
	c.writeChange("change.json", "firewall.add_rule", "firewall/edge")
	c.writeChange("other.json", "firewall.add_rule", "firewall/other")
	c.draftChange("change.json", "draft.json", "")
	c.runCommand(1, formatGate("draft.json", "change.json", "ci.toml"), "needs 1 more")
	c.signDraft("draft.json")
	c.runCommand(1, formatGate("draft.json", "other.json", "ci.toml"), "for another change")
	c.writeClientConfig("second-host.toml", "ci", "second-emergency")
	c.runCommand(0, "emergency sync --config second-host.toml")
	c.runCommand(1, formatGate("draft.json", "change.json", "second-host.toml"), "for another executor")
	c.runCommand(1, formatGate("draft.json", "change.json", "gateway-client.toml"), "for another executor")
	c.runCommand(1, formatGate("draft.json", "change.json", "client.toml"), `lacks "emergency_directory"`)
	c.runCommand(1, "gate draft.json --allow-simulation --proposal change.json --config ci.toml")
	c.draftChange("change.json", "expired.json", " --valid-for 1ms")
	c.signDraft("expired.json")
	c.runCommand(1, formatGate("expired.json", "change.json", "ci.toml"), "expired at")
	c.runCommand(1, "emergency draft examples/refuse.json --reason incident --output deletion.json --config ci.toml",
		"never covers a deletion")
	c.runCommand(
		1,
		"governance apply --config client.toml --add-emergency-action data.delete"+bothKeys,
		"never covers a deletion",
	)

	const call = "PUT /zones/invalid"
	answer := c.requireCall(call, "pending")
	c.draftCall(answer, "")
	c.requireCall(call, "pending", "needs 1 more")
	path := c.draftCall(answer, " --valid-for 1ms")
	c.signDraft(path)
	c.requireCall(call, "pending", "expired at")
	otherPath := c.draftCall(c.requireCall("PUT /zones/other", "pending"), "")
	c.signDraft(otherPath)
	require.NoError(c.t, os.Rename(c.getPath(otherPath), c.getPath(path)))
	c.requireCall(call, "pending", "for another change")
	require.NoError(c.t, os.Rename(c.getPath("draft.json"), c.getPath(path)))
	c.requireCall(call, "pending", "for another executor")
	if status, body := c.sendCall(
		"DELETE /data/invoices",
		20,
	); status == "forwarded" ||
		requestPathPattern.MatchString(body) {
		c.t.Fatalf("a deletion has the status %q, expected no emergency request: %s", status, body)
	}
}

// checkLossOfQuorum stops all validators, so that the drafts too need none.
func (c *emergencyCluster) checkLossOfQuorum() {
	for validator := range emergencyValidatorCount {
		require.NoError(c.t, c.Kill(validator))
	}
	const call = "POST /rules/network"
	c.writeChange("network.json", "firewall.add_rule", "firewall/backbone")
	c.passChange("network.json", "quorum.json")
	c.passCall(call, c.requireCall(call, "unavailable"))
	c.crashGateway()
	c.requireCall(call, "completed")
	var group sync.WaitGroup
	failures := make([]error, emergencyValidatorCount)
	for validator := range emergencyValidatorCount {
		group.Go(func() { failures[validator] = c.Restart(validator) })
	}
	group.Wait()
	require.NoError(c.t, errors.Join(failures...))
	// The ledger time of another client's first entry marks the recovery, whatever the speed of the machine.
	recovery := require.Value(c.Client.SubmitExclusiveClaim(c.t.Context(),
		client.ExclusiveClaim{Kind: pb.ClaimKind_CLAIM_KIND_QUERY, ClaimID: "recovery"}))
	entries := c.waitForEntries()
	for _, entry := range entries[len(entries)-2:] {
		delayMs := entry.Entry.GetLedgerTimeMs() - recovery.Entry.GetLedgerTimeMs()
		if c.t.Logf("entry %d follows the recovery after %d ms", entry.Index, delayMs); delayMs > 10_000 {
			c.t.Errorf("entry %d follows the recovery after %d ms, expected at most 10 s", entry.Index, delayMs)
		}
	}
	c.requireCall(call, "completed")
}

// checkReaders takes the last emergency entry of the gate.
func (c *emergencyCluster) checkReaders() {
	const config = " --config client.toml"
	line := c.runCommand(
		0,
		"search --resource firewall/backbone --action firewall.* --domain firewall --client ci --json"+config,
	)
	if outcome := gjson.Get(line, "outcome").Str; outcome != "emergency" || strings.Count(line, "\n") != 1 {
		c.t.Fatalf("search found %s, expected one emergency entry", line)
	}
	index := gjson.Get(line, "index").Raw
	c.runCommand(0, "search --resource firewall/backbone --outcome committed"+config, "no entry")
	c.runCommand(0, "search --resource firewall/backbone --domain access"+config, "no entry")
	c.runCommand(0, "log"+config, `emergency  operator-0, operator-1 let executor "ci/`)
	c.runCommand(0, "explain "+index+config, "emergency: entry "+index, "firewall/backbone", "applied")
	c.runCommand(0, "audit"+config, fmt.Sprint("emergency: ", c.expectedEntryCount))
	c.runCommand(0, "export export"+config)
	c.runCommand(0, "get "+index+" --certificate entry.json"+config)
	c.runCommand(8, "verify entry.json --genesis genesis.json", "emergency: entry")
	c.runCommand(1, "gate entry.json --accept-resolution --allow-simulation --proposal network.json --config ci.toml",
		"authorizes nothing")
	c.runCommand(1, "gate entry.json --allow-simulation --proposal network.json --offline --genesis genesis.json",
		"authorizes nothing")
	verifier := exec.Command("node", "../verifier-js/cli.js", c.getPath("entry.json"), c.getPath("genesis.json"))
	if output, _ := verifier.CombinedOutput(); verifier.ProcessState.ExitCode() != 8 {
		c.t.Fatalf(
			"the JavaScript verifier has the exit code %d, expected 8: %s",
			verifier.ProcessState.ExitCode(),
			output,
		)
	}

	page := c.buildCommand("ui" + config)
	output := require.Value(page.StdoutPipe())
	require.NoError(c.t, page.Start())
	c.t.Cleanup(func() { _ = page.Wait() })
	baseURL, token, _ := strings.Cut(
		strings.TrimSpace(require.Value(bufio.NewReader(output).ReadString('\n'))),
		"#token=",
	)
	requireText(c.t, fetchText(c.t, baseURL+"api/entries/"+index, token), `"outcome":"emergency"`, "10.20.0.0/16")

	var metrics string
	for _, address := range c.monitoringAddresses {
		metrics += fetchText(c.t, "http://"+address+"/metrics", "")
	}
	requireText(c.t, metrics, "\ndeclog_emergency_timestamp_seconds 1.")
}

func fetchText(t *testing.T, url, token string) string {
	request := require.Value(http.NewRequestWithContext(t.Context(), http.MethodGet, url, nil))
	request.Header.Set("Authorization", "Bearer "+token)
	response, err := http.DefaultClient.Do(request)
	require.NoError(t, err)
	defer response.Body.Close()
	return string(require.Value(io.ReadAll(response.Body)))
}

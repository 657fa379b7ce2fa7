package integration

import (
	"bufio"
	"bytes"
	"cmp"
	"context"
	cryptorand "crypto/rand"
	"crypto/rsa"
	"flag"
	"fmt"
	"io"
	"log/slog"
	"math"
	"math/rand/v2"
	"net"
	"net/http"
	"net/http/httptest"
	"os"
	"os/exec"
	"path/filepath"
	"regexp"
	"slices"
	"strconv"
	"strings"
	"sync"
	"sync/atomic"
	"syscall"
	"testing"
	"time"

	"github.com/coreos/go-oidc/v3/oidc"
	"github.com/coreos/go-oidc/v3/oidc/oidctest"
	"github.com/tidwall/gjson"

	"github.com/pilgrim-cloud/declog/client"
	attestorserver "github.com/pilgrim-cloud/declog/internal/attestor/server"
	"github.com/pilgrim-cloud/declog/internal/attestor/source"
	"github.com/pilgrim-cloud/declog/internal/lab/devnet"
	"github.com/pilgrim-cloud/declog/internal/lab/ports"
	"github.com/pilgrim-cloud/declog/internal/lab/scenario"
	"github.com/pilgrim-cloud/declog/internal/operator/domains"
	"github.com/pilgrim-cloud/declog/internal/require"
	pb "github.com/pilgrim-cloud/declog/proto/declog/v1"
)

var (
	gatewayRate           = flag.Int("gateway-rate", 1000, "calls per second of BenchmarkGateway")
	gatewayDuration       = flag.Duration("gateway-duration", 20*time.Second, "measured time of BenchmarkGateway")
	gatewayValidatorCount = flag.Int("gateway-validators", 8, "number of validators of BenchmarkGateway")
	gatewayCPUs           = flag.String("gateway-cpus", "", "CPUs of the gateway, as a list for taskset; run the benchmark on the others")
)

const (
	benchmarkCallerCount = 1000
	warmUpSeconds        = 3
	benchmarkConfig      = `
allow_simulation = true
limits = {calls_per_second = 500, concurrent_calls = 500}
issuers.ci = {url = "%[1]s", audience = "declog", scope = '["file/" + claims.team + "/*"]'}
http.files = {url = "%[2]s", tools.write = {route = "POST /write", resource = '"file/" + arguments.body.path'}}
mcp.files = {url = "%[2]s", tools.write = {resource = '"file/" + arguments.path'}}
`
)

// BenchmarkGateway sends calls at a fixed rate through one gateway process. The added latency is the time from a call's scheduled
// start to its response, minus the gateway's evidence, submission and claim. It includes the round trip to an upstream server that answers at once.
func BenchmarkGateway(b *testing.B) {
	executable := buildExecutable(b)
	for _, adapter := range []string{"http", "mcp"} {
		b.Run(adapter, func(b *testing.B) {
			load := &gatewayLoad{adapter: adapter, forwardCounts: make([]atomic.Int32, *gatewayRate*(warmUpSeconds+int(gatewayDuration.Seconds())))}
			cluster, command := load.startServers(b, executable)
			samples, cpuSeconds := load.sendCalls(b)
			require.NoError(b, command.Process.Signal(syscall.SIGTERM))
			require.NoError(b, command.Wait())
			load.checkResults(b, cluster)
			for column, name := range []string{"total", "added", "evidence", "submission", "claim"} {
				slices.SortFunc(samples, func(x, y [5]float64) int { return cmp.Compare(x[column], y[column]) })
				b.ReportMetric(samples[len(samples)/2][column], name+"-p50-ms")
				b.ReportMetric(samples[len(samples)*99/100][column], name+"-p99-ms")
			}
			b.ReportMetric(cpuSeconds*1000/float64(len(samples)), "cpu-ms/call")
			b.ReportMetric(0, "ns/op")
		})
	}
}

type gatewayLoad struct {
	adapter, baseURL string
	tokens           []string
	forwardCounts    []atomic.Int32
}

// ServeHTTP is the upstream server of both adapters.
func (l *gatewayLoad) ServeHTTP(response http.ResponseWriter, request *http.Request) {
	body := gjson.ParseBytes(require.Value(io.ReadAll(request.Body)))
	for _, path := range []string{"number", "params.arguments.number"} {
		if number := body.Get(path); number.Exists() {
			l.forwardCounts[number.Int()].Add(1)
		}
	}
	member, isAnswered := map[string]string{
		"server/discover": `"error":{"code":-32601,"message":"method not found"}`,
		"initialize":      `"result":{"protocolVersion":"2025-11-25","capabilities":{"tools":{}},"serverInfo":{"name":"files","version":"1"}}`,
		"tools/list":      `"result":{"tools":[{"name":"write","inputSchema":{"type":"object"}}]}`,
		"tools/call":      `"result":{"content":[{"type":"text","text":"written"}]}`,
	}[body.Get("method").Str]
	if !isAnswered {
		response.WriteHeader(http.StatusOK)
		return
	}
	response.Header().Set("Content-Type", "application/json")
	fmt.Fprintf(response, `{"jsonrpc":"2.0","id":%s,%s}`, body.Get("id").Raw, member)
}

func (l *gatewayLoad) startServers(b *testing.B, executable string) (*client.Client, *exec.Cmd) {
	judges := require.Value(scenario.Load("../cmd/declog/testdata/error-free-judges.toml"))
	deployment := require.Value(devnet.Create(b.Context(), devnet.Options{Directory: b.TempDir(), ValidatorCount: *gatewayValidatorCount, Scenario: judges, ExtraDomains: []string{domains.ToolCall}}))
	cluster := require.Value(devnet.Start(b.Context(), deployment, executable))
	b.Cleanup(func() { require.NoError(b, cluster.Stop()) })

	approval := source.StandingApproval{Approver: "user/owner", ApproverIdentities: []string{"group/owners"}, Actions: []string{"tool.call"}, Resources: []string{"file/*"}, ApprovedAt: time.Now(), ExpiresAt: time.Now().Add(time.Hour)}
	attestorConfig := attestorserver.Config{KeyDirectory: filepath.Join(deployment.ClientDirectory, "attestors"), Config: source.Config{StandingApprovals: []source.StandingApproval{approval}}}
	attestor := require.Value(attestorserver.New(b.Context(), attestorConfig, cluster.Client, slog.New(slog.DiscardHandler)))
	listener := require.Value(net.Listen("tcp", "127.0.0.1:0"))
	go func() { _ = attestor.Serve(b.Context(), listener) }() // Its failure fails the calls.
	clientConfig := require.Value(client.ReadConfig(deployment.GetClientConfigPath()))
	clientConfig.Attestors = map[string]string{"approval-service": listener.Addr().String()}
	require.NoError(b, client.WriteConfig(deployment.GetClientConfigPath(), clientConfig))

	key := require.Value(rsa.GenerateKey(cryptorand.Reader, 2048))
	provider := &oidctest.Server{PublicKeys: []oidctest.PublicKey{{PublicKey: key.Public(), KeyID: "1", Algorithm: oidc.RS256}}}
	issuer, upstream := httptest.NewServer(provider), httptest.NewServer(l)
	b.Cleanup(issuer.Close)
	b.Cleanup(upstream.Close)
	provider.SetIssuer(issuer.URL)
	for index := range benchmarkCallerCount {
		claims := fmt.Sprintf(`{"iss":%q,"aud":"declog","sub":"job-%d","team":"team-%[2]d","exp":%d}`, issuer.URL, index, time.Now().Add(time.Hour).Unix())
		l.tokens = append(l.tokens, oidctest.SignIDToken(key, "1", oidc.RS256, claims))
	}

	configPath, address := filepath.Join(deployment.ClientDirectory, "gateway.toml"), fmt.Sprintf("127.0.0.1:%d", require.Value(ports.Reserve(1)))
	require.NoError(b, os.WriteFile(configPath, fmt.Appendf(nil, benchmarkConfig, issuer.URL, upstream.URL), 0o600))
	arguments := []string{executable, "gateway", configPath, "--listen", address}
	if *gatewayCPUs != "" {
		arguments = append([]string{"taskset", "--cpu-list", *gatewayCPUs}, arguments...)
	}
	command := exec.CommandContext(b.Context(), arguments[0], arguments[1:]...)
	command.Env, command.Stderr = append(os.Environ(), "GOMAXPROCS=4"), require.Value(os.Create(configPath+".log"))
	output := bufio.NewScanner(require.Value(command.StdoutPipe()))
	require.NoError(b, command.Start())
	for output.Text() != "ready" {
		if !output.Scan() {
			b.Fatalf("the gateway has ended: %s", require.Value(os.ReadFile(configPath+".log")))
		}
	}
	l.baseURL = "http://" + address
	return cluster.Client, command
}

// sendCalls returns the measured calls' milliseconds, in the order of the report, and the gateway's CPU time. The busiest caller makes a tenth of the calls.
func (l *gatewayLoad) sendCalls(b *testing.B) (samples [][5]float64, cpuSeconds float64) {
	httpClient := &http.Client{Transport: &http.Transport{MaxIdleConnsPerHost: 10_000}}
	defer httpClient.CloseIdleConnections()
	random := rand.New(rand.NewPCG(rand.Uint64(), 0))
	callers := rand.NewZipf(random, 1.1, 2, benchmarkCallerCount-1)
	samples = make([][5]float64, len(l.forwardCounts))
	var calls sync.WaitGroup
	var reportFailure sync.Once
	scheduledAt := time.Now()
	for number := range samples {
		scheduledAt = scheduledAt.Add(time.Duration(random.ExpFloat64() * float64(time.Second) / float64(*gatewayRate)))
		time.Sleep(time.Until(scheduledAt))
		if number == warmUpSeconds**gatewayRate {
			calls.Go(func() { cpuSeconds = -l.readCPUSeconds(httpClient) })
		}
		caller, startedAt := callers.Uint64(), scheduledAt
		calls.Go(func() {
			steps, err := l.sendCall(b.Context(), httpClient, number, caller)
			total := float64(time.Since(startedAt)) / float64(time.Millisecond)
			if err != nil {
				total = math.Inf(1)
				reportFailure.Do(func() { b.Errorf("call %d: %v", number, err) })
			}
			samples[number] = [5]float64{total, total - steps[0] - steps[1] - steps[2], steps[0], steps[1], steps[2]}
		})
	}
	calls.Wait()
	return samples[warmUpSeconds**gatewayRate:], cpuSeconds + l.readCPUSeconds(httpClient)
}

func (l *gatewayLoad) sendCall(ctx context.Context, httpClient *http.Client, number int, caller uint64) (steps [3]float64, _ error) {
	path, body := "/http/files/write", fmt.Sprintf(`{"number":%d,"path":"team-%d/notes.txt","content":%q}`, number, caller, strings.Repeat(fmt.Sprintf("Line of note %06d.\n", number), 50))
	if l.adapter == "mcp" {
		path, body = "/mcp/files", `{"jsonrpc":"2.0","id":1,"method":"tools/call","params":{"name":"write","arguments":`+body+`}}`
	}
	request := require.Value(http.NewRequestWithContext(ctx, http.MethodPost, l.baseURL+path, strings.NewReader(body)))
	request.Header = http.Header{"Authorization": {"Bearer " + l.tokens[caller]}, "Content-Type": {"application/json"}, "Accept": {"application/json, text/event-stream"}}
	request.Header.Set("Idempotency-Key", fmt.Sprint(number))
	response, err := httpClient.Do(request)
	if err != nil {
		return steps, err
	}
	defer response.Body.Close()
	answer, err := io.ReadAll(response.Body)
	if err != nil || response.StatusCode/100 != 2 || bytes.Contains(answer, []byte("isError")) {
		return steps, fmt.Errorf("status %d, body %s: %w", response.StatusCode, answer, err)
	}
	timing := response.Header.Get("Server-Timing") + gjson.GetBytes(answer, "result._meta.declog/timing").Str
	_, err = fmt.Sscanf(timing, "evidence;dur=%f, submission;dur=%f, claim;dur=%f", &steps[0], &steps[1], &steps[2])
	return steps, err
}

func (l *gatewayLoad) readCPUSeconds(httpClient *http.Client) float64 {
	response, err := httpClient.Get(l.baseURL + "/metrics")
	if err != nil {
		return math.NaN()
	}
	defer response.Body.Close()
	match := regexp.MustCompile(`(?m)^process_cpu_seconds_total (.*)`).FindSubmatch(require.Value(io.ReadAll(response.Body)))
	return require.Value(strconv.ParseFloat(string(match[1]), 64))
}

// checkResults requires that each call was forwarded once, and has a commit, a claim and a result.
func (l *gatewayLoad) checkResults(b *testing.B, cluster *client.Client) {
	for number := range l.forwardCounts {
		if count := l.forwardCounts[number].Load(); count != 1 {
			b.Fatalf("call %d was forwarded %d times", number, count)
		}
	}
	entryCounts := map[pb.Outcome]int{}
	for entry, err := range cluster.ReadCurrentLog(b.Context(), 0) {
		require.NoError(b, err)
		entryCounts[entry.Outcome]++
	}
	for _, outcome := range []pb.Outcome{pb.Outcome_OUTCOME_COMMITTED, pb.Outcome_OUTCOME_CLAIMED, pb.Outcome_OUTCOME_APPLIED} {
		if entryCounts[outcome] != len(l.forwardCounts) {
			b.Fatalf("the log has the entries %v after %d calls", entryCounts, len(l.forwardCounts))
		}
	}
}

package gateway

import (
	"cmp"
	"context"
	"crypto/rand"
	"fmt"
	"io"
	"iter"
	"log/slog"
	"net"
	"net/http"
	"net/http/httptest"
	"os"
	"os/exec"
	"path/filepath"
	"slices"
	"strings"
	"sync"
	"sync/atomic"
	"testing"
	"time"

	"github.com/tidwall/gjson"

	"github.com/pilgrim-cloud/declog/bundle"
	"github.com/pilgrim-cloud/declog/client"
	"github.com/pilgrim-cloud/declog/emergency"
	"github.com/pilgrim-cloud/declog/governance"
	attestorserver "github.com/pilgrim-cloud/declog/internal/attestor/server"
	"github.com/pilgrim-cloud/declog/internal/attestor/source"
	"github.com/pilgrim-cloud/declog/internal/lab/devnet"
	"github.com/pilgrim-cloud/declog/internal/lab/ports"
	"github.com/pilgrim-cloud/declog/internal/lab/scenario"
	"github.com/pilgrim-cloud/declog/internal/operator/domains"
	"github.com/pilgrim-cloud/declog/internal/require"
	"github.com/pilgrim-cloud/declog/internal/tomlfile"
	pb "github.com/pilgrim-cloud/declog/proto/declog/v1"
	"github.com/pilgrim-cloud/declog/signing"
	"github.com/pilgrim-cloud/declog/verify"
)

var (
	sharedDirectory string
	sharedCluster   *devnet.Cluster

	buildExecutable = sync.OnceValue(func() string {
		path := filepath.Join(sharedDirectory, "declog")
		if output, err := exec.Command("go", "build", "-o", path, "../../cmd/declog").CombinedOutput(); err != nil {
			panic(fmt.Sprintf("go build: %v\n%s", err, output))
		}
		return path
	})
	getSharedDeployment = sync.OnceValue(func() (deployment *devnet.Deployment) {
		deployment, sharedCluster = startCluster(filepath.Join(sharedDirectory, "cluster"), "../../cmd/declog/testdata/error-free-judges.toml")
		return deployment
	})
)

func TestMain(m *testing.M) {
	sharedDirectory = require.Value(os.MkdirTemp("", "gateway"))
	defer os.RemoveAll(sharedDirectory)
	m.Run()
	if sharedCluster != nil {
		require.Value(0, sharedCluster.Stop())
	}
}

func startCluster(directory, scenarioPath string) (*devnet.Deployment, *devnet.Cluster) {
	options := devnet.Options{Directory: directory, ValidatorCount: 4, Scenario: require.Value(scenario.Load(scenarioPath)), ExtraDomains: []string{domains.ToolCall}}
	deployment := require.Value(devnet.Create(context.Background(), options))
	return deployment, require.Value(devnet.Start(context.Background(), deployment, buildExecutable()))
}

const annToken, bobToken = "token-of-caller-ann", "token-of-caller-bob"

// In fixtureConfig, no policy covers the action of the tool "migrate", so it escalates.
const fixtureConfig = `
listen = "127.0.0.1:0"
allow_simulation = true
wait_seconds = 120
limits.calls_per_second = 10000
tokens.ann = {file = "ann.token", scope = ["*"]}
tokens.bob = {file = "bob.token", scope = ["PREFIX/approved-bob*"]}

[http.api]
url = "UPSTREAM/base"
headers = {X-Upstream-Key = "only-the-gateway-has-this"}
read_only = ["read"]
tools.read = {route = "GET /files/{name}", resource = '"PREFIX/" + arguments.path.name'}
tools.write = {route = "PUT /files/{name...}", resource = '"PREFIX/" + arguments.path.name'}
tools.migrate = {route = "POST /migrations/{name}", action = "schema.migrate", resource = '"PREFIX/" + arguments.path.name'}
`

// fixture has an attestor, an upstream HTTP server and a resource prefix of its own, in a cluster that tests share.
type fixture struct {
	t                 *testing.T
	deployment        *devnet.Deployment
	clientConfig      client.Config
	admin             *client.Client
	prefix, directory string
	stopAttestor      func()
	upstream          *httptest.Server
	// onUpstreamRequest must be set before the first call.
	onUpstreamRequest http.HandlerFunc

	mutex     sync.Mutex
	forwarded []string
}

func newFixture(t *testing.T) *fixture {
	require.SkipIfShort(t)
	t.Parallel()
	return newFixtureInCluster(t, getSharedDeployment())
}

func newFixtureInCluster(t *testing.T, deployment *devnet.Deployment) *fixture {
	f := &fixture{t: t, deployment: deployment, prefix: "file/" + strings.ToLower(rand.Text()[:10]), directory: t.TempDir()}
	writeTokenFiles(t, f.directory)
	f.upstream = httptest.NewServer(http.HandlerFunc(func(response http.ResponseWriter, request *http.Request) {
		f.addForwarded(fmt.Sprintf("%s %s %s", request.Method, request.RequestURI, require.Value(io.ReadAll(request.Body))))
		if f.onUpstreamRequest != nil {
			f.onUpstreamRequest(response, request)
		}
	}))
	t.Cleanup(f.upstream.Close)
	f.clientConfig = require.Value(client.ReadConfig(deployment.GetClientConfigPath()))
	f.clientConfig.Attestors = map[string]string{"approval-service": reserveAddress()}
	f.clientConfig.Attestors["backup-service"] = f.clientConfig.Attestors["approval-service"]
	f.admin = require.Value(client.Open(f.clientConfig))
	t.Cleanup(f.admin.Close)
	f.startAttestor("approved*")
	return f
}

func writeTokenFiles(t *testing.T, directory string) {
	require.NoError(t, os.WriteFile(filepath.Join(directory, "ann.token"), []byte("\ufeff"+annToken+"\r\n"), 0o600))
	require.NoError(t, os.WriteFile(filepath.Join(directory, "bob.token"), []byte(bobToken), 0o600))
}

// startAttestor gives a standing approval for the resources that match pattern.
func (f *fixture) startAttestor(pattern string) {
	approval := source.StandingApproval{
		Approver: "user/owner", ApproverIdentities: []string{"group/owners"}, Actions: []string{defaultAction}, Resources: []string{f.prefix + "/" + pattern}, ApprovedAt: time.Now(), ExpiresAt: time.Now().Add(time.Hour),
	}
	config := attestorserver.Config{KeyDirectory: filepath.Join(f.deployment.ClientDirectory, "attestors"), Config: source.Config{StandingApprovals: []source.StandingApproval{approval}}}
	config.Commands = []source.CommandConfig{{ExternalConfig: source.ExternalConfig{Kinds: []string{domains.KindHoldStatus}}, Command: []string{"echo", `{"holds":[]}`}}}
	server := require.Value(attestorserver.New(f.t.Context(), config, f.admin, slog.New(slog.DiscardHandler)))
	listener, served := require.Value(net.Listen("tcp", f.clientConfig.Attestors["approval-service"])), make(chan error)
	ctx, cancel := context.WithCancel(context.Background())
	go func() { served <- server.Serve(ctx, listener) }()
	f.stopAttestor = sync.OnceFunc(func() {
		cancel()
		require.NoError(f.t, <-served)
	})
	f.t.Cleanup(f.stopAttestor)
}

func (f *fixture) addForwarded(call string) {
	f.mutex.Lock()
	defer f.mutex.Unlock()
	f.forwarded = append(f.forwarded, call)
}

func (f *fixture) listForwarded() []string {
	f.mutex.Lock()
	defer f.mutex.Unlock()
	return slices.Clone(f.forwarded)
}

// requireCounts returns the decisions on the fixture's resources.
func (f *fixture) requireCounts(expectedProposalCount, expectedForwardCount int) (decisions []*verify.Decision) {
	f.t.Helper()
	for decision, err := range f.admin.Search(f.t.Context(), &pb.SearchQuery{Resource: f.prefix + "/*"}, 0) {
		if require.NoError(f.t, err); decision.Entry.GetDecision() != nil {
			decisions = append(decisions, decision)
		}
	}
	if forwarded := f.listForwarded(); len(forwarded) != expectedForwardCount {
		f.t.Fatalf("%d calls were forwarded, expected %d: %.200q", len(forwarded), expectedForwardCount, forwarded)
	} else if len(decisions) != expectedProposalCount {
		f.t.Fatalf("the log has %d proposals, expected %d", len(decisions), expectedProposalCount)
	}
	return decisions
}

func (f *fixture) waitUntil(condition func() bool) {
	f.t.Helper()
	for deadline := time.Now().Add(3 * time.Minute); !condition(); time.Sleep(20 * time.Millisecond) {
		if time.Now().After(deadline) {
			f.t.Fatal("condition was not met before the deadline")
		}
	}
}

func (f *fixture) waitForResult(authorizationIndex uint64) (result *verify.Decision) {
	f.t.Helper()
	f.waitUntil(func() bool {
		result = f.findLastClaim(authorizationIndex)
		return result != nil && result.Outcome != pb.Outcome_OUTCOME_CLAIMED
	})
	return result
}

// findLastClaim returns the last grant or result of an authorization, or nil.
func (f *fixture) findLastClaim(authorizationIndex uint64) (last *verify.Decision) {
	for entry, err := range f.admin.Search(f.t.Context(), &pb.SearchQuery{ClaimOf: &authorizationIndex}, authorizationIndex) {
		require.NoError(f.t, err)
		last = entry
	}
	return last
}

// submitAction returns once every validator serves the entry of the action.
func (f *fixture) submitAction(draft func(governance.State) (*pb.SignedAction, error)) *verify.Decision {
	state := require.Value(f.admin.GetGovernance(f.t.Context()))
	signed := require.Value(draft(state))
	for _, path := range f.deployment.ListOperatorKeyPaths(state.Log) {
		require.NoError(f.t, governance.Sign(state.Log, signed, require.Value(signing.ReadKeyFile(path))))
	}
	return f.submitSignedAction(signed)
}

func (f *fixture) submitSignedAction(signed *pb.SignedAction) *verify.Decision {
	entry := require.Value(f.admin.SubmitAction(f.t.Context(), signed))
	for _, service := range f.admin.ListServices() {
		require.Value(service.GetDecision(f.t.Context(), &pb.GetDecisionRequest{Selector: &pb.GetDecisionRequest_Index{Index: entry.Index}, WaitMs: 30_000}))
	}
	return entry
}

func (f *fixture) resolveEscalation(index uint64, isApproved bool) uint64 {
	return f.submitAction(func(state governance.State) (*pb.SignedAction, error) {
		return state.DraftResolution("reviewed the migration", require.Value(f.admin.WaitByIndex(f.t.Context(), index)), isApproved)
	}).Index
}

// faultyCluster injects faults between an instance and the log.
type faultyCluster struct {
	*client.Client
	// dropsClaims and dropsResults have the effect of a crash before that step.
	dropsClaims, dropsResults bool
	// omitsExecutionID gives the proposals of a release before 0.6.
	omitsExecutionID bool
	// keySuffix has the effect of an eviction of the idempotency keys without it, and so has each change of evictionCount.
	keySuffix     string
	evictionCount *atomic.Int64
	afterClaim    func()
	editEvidence  func(*bundle.Bundle)
	// firstRetainedIndex has the effect of retention on the reads of claims.
	firstRetainedIndex atomic.Uint64
	failsSearches      atomic.Bool
	// firstUnexpiredIndex has the effect of an expiry on the queries about each earlier authorization.
	firstUnexpiredIndex uint64
	// firstHotTimeMs has the effect of an unreadable archive on each search that starts before it.
	firstHotTimeMs int64
	// ledgerTimeMargin replaces that of the instance unless it is 0.
	ledgerTimeMargin time.Duration
	// emergencyPath, unless it is empty, is the emergency directory of the instance.
	emergencyPath string
	// injectFault runs before and after each submission, claim, query and result. Its error replaces the step or its answer.
	injectFault func(kind pb.ClaimKind, isAfter bool) error
}

func (c *faultyCluster) GetByIndex(ctx context.Context, index uint64) (*verify.Decision, error) {
	if index < c.firstRetainedIndex.Load() {
		return nil, client.ErrNotFound
	}
	return c.Client.GetByIndex(ctx, index)
}

func (c *faultyCluster) Search(ctx context.Context, query *pb.SearchQuery, firstIndex uint64) iter.Seq2[*verify.Decision, error] {
	if c.failsSearches.Load() || firstIndex == 0 && query.GetFirstTimeMs() < c.firstHotTimeMs {
		return func(yield func(*verify.Decision, error) bool) { yield(nil, context.DeadlineExceeded) }
	}
	return c.Client.Search(ctx, query, firstIndex)
}

func (c *faultyCluster) SurveyValidators(ctx context.Context) client.Survey {
	survey := c.Client.SurveyValidators(ctx)
	for position := range survey.Statuses {
		survey.Statuses[position] = &pb.GetStatusResponse{Archive: &pb.ArchiveStatus{FirstRetainedIndex: c.firstRetainedIndex.Load()}}
	}
	return survey
}

func (c *faultyCluster) getKeySuffix() string {
	if c.evictionCount != nil {
		return fmt.Sprint(":", c.evictionCount.Load())
	}
	return c.keySuffix
}

func (c *faultyCluster) runStep(kind pb.ClaimKind, step func() (*verify.Decision, error)) (*verify.Decision, error) {
	if c.injectFault == nil {
		return step()
	} else if err := c.injectFault(kind, false); err != nil {
		return nil, err
	}
	decision, err := step()
	if err := c.injectFault(kind, true); err != nil {
		return nil, err
	}
	return decision, err
}

func (c *faultyCluster) CollectEvidence(ctx context.Context, change *pb.Change, caller string, ownItems ...bundle.Item) (*bundle.Bundle, error) {
	evidence, err := c.Client.CollectEvidence(ctx, change, caller, ownItems...)
	if err == nil && c.editEvidence != nil {
		c.editEvidence(evidence)
	}
	return evidence, err
}

func (c *faultyCluster) Submit(ctx context.Context, request client.Request) (*verify.Decision, error) {
	request.IdempotencyKey += c.getKeySuffix()
	if c.omitsExecutionID {
		request.ExecutionID = ""
	}
	return c.runStep(pb.ClaimKind_CLAIM_KIND_UNSPECIFIED, func() (*verify.Decision, error) { return c.Client.Submit(ctx, request) })
}

func (c *faultyCluster) GetRecentByKey(ctx context.Context, key string) (*verify.Decision, error) {
	return c.Client.GetRecentByKey(ctx, key+c.getKeySuffix())
}

func (c *faultyCluster) WaitByKey(ctx context.Context, key string) (*verify.Decision, error) {
	return c.Client.WaitByKey(ctx, key+c.getKeySuffix())
}

func (c *faultyCluster) SubmitDetached(ctx context.Context, request client.Request) (signing.Digest, error) {
	request.IdempotencyKey += c.getKeySuffix()
	return c.Client.SubmitDetached(ctx, request)
}

func (c *faultyCluster) ClaimExclusively(ctx context.Context, options verify.GateOptions, decision *verify.Decision, request client.ExclusiveClaim) (*verify.Decision, error) {
	if c.dropsClaims {
		return nil, context.DeadlineExceeded
	} else if c.afterClaim != nil {
		defer c.afterClaim()
	}
	return c.runStep(pb.ClaimKind_CLAIM_KIND_ACQUIRE, func() (*verify.Decision, error) {
		return c.Client.ClaimExclusively(ctx, options, decision, request)
	})
}

func (c *faultyCluster) SubmitExclusiveClaim(ctx context.Context, request client.ExclusiveClaim) (*verify.Decision, error) {
	if c.dropsResults && request.Kind != pb.ClaimKind_CLAIM_KIND_QUERY {
		return nil, context.DeadlineExceeded
	}
	answer, err := c.runStep(request.Kind, func() (*verify.Decision, error) { return c.Client.SubmitExclusiveClaim(ctx, request) })
	if err == nil && request.Kind == pb.ClaimKind_CLAIM_KIND_QUERY && len(request.EntryIndexes) > 0 && request.EntryIndexes[0] < c.firstUnexpiredIndex {
		answer.Entry.GetClaim().Denial = pb.ClaimDenial_CLAIM_DENIAL_EXPIRED
	}
	return answer, err
}

// instance is a running gateway. Instances of one fixture share only the log.
type instance struct {
	t       *testing.T
	gateway *Gateway
	baseURL string
	stop    func()
}

func (f *fixture) startInstance() *instance { return f.startFaultyInstance(&faultyCluster{}, nil) }

// startFaultyInstance calls editConfig unless it is nil.
func (f *fixture) startFaultyInstance(cluster *faultyCluster, editConfig func(*Config)) *instance {
	config := BuildDefaultConfig(f.directory)
	require.NoError(f.t, tomlfile.Decode("gateway.toml", []byte(strings.NewReplacer("PREFIX", f.prefix, "UPSTREAM", f.upstream.URL).Replace(fixtureConfig)), &config))
	if editConfig != nil {
		editConfig(&config)
	}
	g := require.Value(New(config, slog.New(slog.NewTextHandler(f.t.Output(), nil))))
	if cluster.dropsResults || cluster.injectFault != nil {
		g.pipeline.shutdownTimeout = 0
	}
	g.pipeline.ledgerTimeMargin = cmp.Or(cluster.ledgerTimeMargin, g.pipeline.ledgerTimeMargin)
	cluster.Client = require.Value(client.Open(f.clientConfig))
	if cluster.emergencyPath != "" {
		directory := require.Value(emergency.OpenPath(cluster.emergencyPath, cluster.GetLog(), f.clientConfig.Client))
		g.AcceptEmergencies(directory, cluster.Client)
	}
	require.NoError(f.t, g.Connect(f.t.Context(), cluster, f.clientConfig.Client))
	ctx, cancel := context.WithCancel(context.Background())
	ready, served := make(chan string), make(chan error)
	go func() {
		served <- g.Serve(ctx, func(urls []string) { ready <- strings.TrimSuffix(urls[0], g.paths[0]) })
	}()
	started := &instance{t: f.t, gateway: g, baseURL: <-ready, stop: sync.OnceFunc(func() {
		cancel()
		err := <-served
		g.Close()
		cluster.Close()
		require.NoError(f.t, err)
	})}
	f.t.Cleanup(started.stop)
	return started
}

type response struct {
	status status
	code   int
	entry  uint64
	body   string
	header http.Header
}

var httpClient = &http.Client{Transport: &http.Transport{DisableKeepAlives: true}, CheckRedirect: func(*http.Request, []*http.Request) error { return http.ErrUseLastResponse }}

// buildRequest takes "METHOD PATH" or "METHOD PATH BODY" for the server "api", and headers of the form "Name: value". The default caller is ann,
// and the default idempotency key is the same for all requests. A header without a colon is removed.
func (i *instance) buildRequest(ctx context.Context, call string, headers ...string) *http.Request {
	parts := append(strings.SplitN(call, " ", 3), "")
	request := require.Value(http.NewRequestWithContext(ctx, parts[0], i.baseURL+"/http/api"+parts[1], strings.NewReader(parts[2])))
	request.Header.Set("Authorization", "Bearer "+annToken)
	request.Header.Set("Idempotency-Key", "default")
	for _, header := range headers {
		if name, value, hasValue := strings.Cut(header, ": "); hasValue {
			request.Header.Set(name, value)
		} else {
			request.Header.Del(name)
		}
	}
	return request
}

// serveDirectly omits the network, so that the gateway sees the end of connection at once.
func (i *instance) serveDirectly(connection context.Context, call string) {
	i.gateway.routes.ServeHTTP(httptest.NewRecorder(), i.buildRequest(connection, call))
}

func (i *instance) readMetrics() string {
	recorder := httptest.NewRecorder()
	i.gateway.routes.ServeHTTP(recorder, httptest.NewRequest(http.MethodGet, "/metrics", nil))
	return recorder.Body.String()
}

func reserveAddress() string { return fmt.Sprintf("127.0.0.1:%d", require.Value(ports.Reserve(1))) }

func (i *instance) sendRequest(ctx context.Context, call string, headers ...string) (response, error) {
	received, err := httpClient.Do(i.buildRequest(ctx, call, headers...))
	if err != nil {
		return response{}, err
	}
	defer received.Body.Close()
	body, err := io.ReadAll(received.Body)
	entry := max(gjson.GetBytes(body, "entry").Uint(), gjson.Parse(received.Header.Get(entryHeader)).Uint())
	return response{status: status(received.Header.Get(statusHeader)), code: received.StatusCode, entry: entry, body: string(body), header: received.Header}, err
}

func (i *instance) requireStatus(expected status, call string, headers ...string) response {
	i.t.Helper()
	received := require.Value(i.sendRequest(i.t.Context(), call, headers...))
	if received.status != expected {
		i.t.Fatalf("%.100s has the status %q, expected %q: %s", call, received.status, expected, received.body)
	}
	return received
}

// requireStatusAfterWait is requireStatus for an answer that takes the whole wait. On a busy machine, a short wait can end in a lookup.
func (i *instance) requireStatusAfterWait(expected status, expectedText, call string) (received response) {
	i.t.Helper()
	for waitSeconds := 1; waitSeconds < 100; waitSeconds *= 2 {
		received = require.Value(i.sendRequest(i.t.Context(), call, fmt.Sprintf("Prefer: wait=%d", waitSeconds)))
		if received.status == expected && strings.Contains(received.body, expectedText) {
			return received
		} else if received.status != statusUnavailable && received.status != statusPending {
			break
		}
	}
	i.t.Fatalf("%s has the status %q, expected %q with %q: %s", call, received.status, expected, expectedText, received.body)
	return received
}

func requireText(t *testing.T, text, expected string) {
	t.Helper()
	if !strings.Contains(text, expected) {
		t.Fatalf("text lacks %q: %s", expected, text)
	}
}

func requireEqual[T comparable](t *testing.T, actual, expected T) {
	t.Helper()
	if actual != expected {
		t.Fatalf("value is %v, expected %v", actual, expected)
	}
}

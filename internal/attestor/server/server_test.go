package server_test

import (
	"context"
	"errors"
	"fmt"
	"io"
	"log/slog"
	"net"
	"net/http"
	"net/http/httptest"
	"os"
	"path/filepath"
	"slices"
	"strings"
	"sync"
	"sync/atomic"
	"testing"
	"time"

	"connectrpc.com/connect"
	"github.com/tidwall/gjson"

	"github.com/pilgrim-cloud/declog/attestor"
	"github.com/pilgrim-cloud/declog/bundle"
	"github.com/pilgrim-cloud/declog/genesis"
	"github.com/pilgrim-cloud/declog/genesis/genesistest"
	"github.com/pilgrim-cloud/declog/internal/attestor/server"
	"github.com/pilgrim-cloud/declog/internal/require"
	"github.com/pilgrim-cloud/declog/justification"
	pb "github.com/pilgrim-cloud/declog/proto/declog/v1"
	"github.com/pilgrim-cloud/declog/signing"
)

// testServer acts as approval-service and identity-provider of a log without validators.
type testServer struct {
	t         testing.TB
	directory string
	log       atomic.Pointer[genesis.Log]
	addresses map[string]string
	collector *attestor.Collector
}

func buildLog(edit func(*pb.Configuration)) *genesis.Log {
	return genesistest.New(4, signing.Ed25519Verifier{}, func(source *pb.Genesis) { edit(source.GetConfiguration()) }).Log
}

var defaultLog = buildLog(func(configuration *pb.Configuration) {
	configuration.Clients[0].Roles = []pb.Role{pb.Role_ROLE_PROPOSER, pb.Role_ROLE_OPERATOR, pb.Role_ROLE_GATEWAY}
})

func (s *testServer) GetRecentConfiguration(context.Context) (*genesis.Log, error) {
	if log := s.log.Load(); log != nil {
		return log, nil
	}
	return nil, errors.New("no quorum")
}

func openServer(t testing.TB, configText string, extraAttestors ...string) (*testServer, *server.Server, error) {
	s := &testServer{t: t, directory: t.TempDir(), addresses: map[string]string{}}
	s.log.Store(defaultLog)
	for _, name := range append(extraAttestors, "approval-service", "identity-provider") {
		require.NoError(t, signing.WriteKeyFile(filepath.Join(s.directory, name+".key"), genesistest.DeriveKey(name)))
	}
	s.writeFile("token", "\ufeffsecret-token\r\n")
	config, err := server.ReadConfig(s.writeFile("attestor.toml", strings.ReplaceAll("\ufeffkey_directory = '.'\n"+configText, "\n", "\r\n")))
	if err != nil {
		return nil, nil, err
	}
	opened, err := server.New(t.Context(), config, s, slog.New(slog.DiscardHandler))
	return s, opened, err
}

func startServer(t testing.TB, configText string, extraAttestors ...string) *testServer {
	s, opened, err := openServer(t, configText, extraAttestors...)
	require.NoError(t, err)
	listener, stopped := require.Value(net.Listen("tcp", "127.0.0.1:0")), make(chan error)
	go func() { stopped <- opened.Serve(t.Context(), listener) }()
	t.Cleanup(func() { require.NoError(t, <-stopped) })
	for _, name := range opened.ListAttestors() {
		s.addresses[name] = listener.Addr().String()
	}
	s.useClient(genesistest.ClientName)
	return s
}

func (s *testServer) useClient(name string) {
	s.collector = require.Value(attestor.NewCollector(genesistest.DeriveKey(name), s.addresses))
	s.t.Cleanup(s.collector.Close)
}

func (s *testServer) writeFile(name, content string) string {
	path := filepath.Join(s.directory, name)
	require.NoError(s.t, os.WriteFile(path, []byte(content), 0o600))
	return path
}

func (s *testServer) collectEvidence(change *pb.Change, caller string) (*bundle.Bundle, error) {
	return s.collector.CollectEvidence(s.t.Context(), defaultLog, change, caller)
}

func (s *testServer) requireError(change *pb.Change, expectedText string) error {
	s.t.Helper()
	_, err := s.collectEvidence(change, "")
	require.ErrorContains(s.t, err, expectedText)
	return err
}

// requireUnmet compares the names of the obligations that the collected evidence does not meet.
func (s *testServer) requireUnmet(change *pb.Change, caller string, expected ...string) *bundle.Bundle {
	s.t.Helper()
	evidence, err := s.collectEvidence(change, caller)
	require.NoError(s.t, err)
	parsed := require.Value(justification.ParseChange(change))
	unmet := justification.ListUnmetObligations(&justification.Case{Change: parsed, Bundle: evidence, Policy: defaultLog.MatchDomain(parsed).Policy, ExpiresAtMs: time.Now().UnixMilli()})
	if !slices.EqualFunc(unmet, expected, func(obligation justification.UnmetObligation, name string) bool { return obligation.Name == name }) {
		s.t.Fatalf("%v of caller %q: the unmet obligations are %v, expected %q", change, caller, unmet, expected)
	}
	return evidence
}

func buildGrant(resource, principal string, hours int) *pb.Change {
	content := fmt.Appendf(nil, `{"principal":%s,"actions":["s3:GetObject"],"resources":[%q],"duration_hours":%d,"reason":""}`, gjson.AppendJSONString(nil, principal), resource, hours)
	return &pb.Change{Action: "access.grant", Resource: resource, Content: require.Value(justification.CanonicalizeContent(content))}
}

func formatTime(offset time.Duration) string { return time.Now().Add(offset).Format(time.RFC3339) }

const defaultIdentities = "approver_identities = ['group/owners']\n"

const activeIdentity = `{"principal":"user/bob","status":"active","mfa":true}`

var (
	grant            = buildGrant("bucket/dev/logs", "user/bob", 1)
	revocation       = &pb.Change{Action: "access.revoke", Resource: "bucket/dev/a", Content: `{"principal":"user/bob","reason":"","role":"a"}`}
	standingApproval = fmt.Sprintf("[[standing_approval]]\n"+defaultIdentities+"approver = 'user/ann'\nactions = ['access.*']\nresources = ['bucket/dev/*']\napproved_at = %s\nexpires_at = %s\n",
		formatTime(-time.Hour), formatTime(10*time.Hour))
	withoutIdentities = strings.Replace(standingApproval, defaultIdentities, "", 1)
)

func formatCommand(kind, script string) string {
	return fmt.Sprintf("[[command]]\nkinds = [%q]\ncommand = ['sh', '-c', %q]\n", kind, script)
}

var identityCommand = formatCommand("identity", "cat > input; echo '"+activeIdentity+"'")

func TestStandingApprovalCoversOnlyItsScope(t *testing.T) {
	require.SkipIfShort(t)
	s := startServer(t, identityCommand+withoutIdentities+
		"approver_identities = ['oidc/ann']\nclients = ['client']\ncallers = ['oidc/*', 'User:*']\ncondition = \"change.content.duration_hours != 2\"\n")
	approval := s.requireUnmet(grant, "oidc/ci").ListItems()[0]
	if !approval.Attestation.GetSingleUse() || gjson.GetBytes(approval.Content, "0.requester").Str != "oidc/ci" {
		t.Errorf("approval is %s with %v, expected the caller as its requester and single_use", approval.Content, approval.Attestation)
	}
	assertNoApproval := func(s *testServer, change *pb.Change, caller string) {
		if items := require.Value(s.collectEvidence(change, caller)).ListItems(); items[0].Kind == "approval" {
			t.Errorf("%v of caller %q is approved", change, caller)
		}
	}
	for _, caller := range []string{"", "other/ci", "oidc/ann", "User:Ann"} {
		assertNoApproval(s, grant, caller)
	}
	for resource, hours := range map[string]int{"bucket/prod": 1, "bucket/dev/../prod": 1, "bucket/dev/%2e%2e/prod": 1, "bucket/dev/a": 2, "bucket/dev/b": 11} {
		assertNoApproval(s, buildGrant(resource, "user/bob", hours), "oidc/ci")
	}
	assertNoApproval(startServer(t, identityCommand+standingApproval+"clients = ['other']"), grant, "")
	assertNoApproval(startServer(t, identityCommand+withoutIdentities+"approver_identities = ['client']"), grant, "oidc/ci")
}

func TestCollectionDoesNotRenewAnExactApproval(t *testing.T) {
	s := startServer(t, identityCommand+formatCommand("approval", "cat approval.json")+standingApproval)
	writeApproval := func(members string) {
		s.writeFile("approval.json", fmt.Sprintf("\ufeff"+`{"approver":"user/eve","role":"owner","action":"access.grant","resource":%q,"content":%s,%s}`+"\r\n", grant.GetResource(), grant.GetContent(), members))
	}
	approvedAt := formatTime(-time.Hour)
	writeApproval(`"decision":"approved","approved_at":"` + approvedAt + `"`)
	if issuedAt := time.UnixMilli(s.requireUnmet(grant, "").ListItems()[0].Attestation.GetIssuedAtMs()).Format(time.RFC3339); issuedAt != approvedAt {
		t.Errorf("the approval is attested at %s, expected %s", issuedAt, approvedAt)
	}
	for _, members := range []string{`"decision":"approved"`, `"decision":"approved","approved_at":"` + formatTime(time.Hour) + `"`} {
		writeApproval(members)
		_ = s.requireError(grant, "approved_at")
	}
	writeApproval(`"decision":"denied"`)
	s.requireUnmet(grant, "", "owner_approval")
	s.writeFile("approval.json", "[]")
	s.requireUnmet(grant, "")
}

func TestRecordsOfAllSourcesAreInOneItem(t *testing.T) {
	s := startServer(t, identityCommand+formatCommand("identity", `echo '{"principal":"user/bob","status":"locked"}'`)+"depends_on = ['directory/{content.principal#user/}']\n"+standingApproval)
	if items := s.requireUnmet(grant, "", "principal_active").ListItems(); len(items) != 2 || !slices.Equal(items[1].Attestation.GetDependsOn(), []string{"directory/bob"}) {
		t.Errorf("items are %v, expected an approval, and an identity that depends on directory/bob", items)
	}
}

func TestOnlyAProposerInScopeReachesASource(t *testing.T) {
	require.SkipIfShort(t)
	s := startServer(t, identityCommand+standingApproval)
	for expected, edit := range map[string]func(*pb.Client){
		"not that of a registered client": func(client *pb.Client) { client.PublicKey = genesistest.DeriveKey("replaced").GetPublicKey() },
		"not a registered proposer":       func(client *pb.Client) { client.Roles = []pb.Role{pb.Role_ROLE_READER, pb.Role_ROLE_OPERATOR} },
		"outside the scope":               func(client *pb.Client) { client.Resources = []string{"bucket/other/*"} },
	} {
		s.log.Store(defaultLog)
		s.requireUnmet(grant, "") // The connection precedes the revocation.
		require.NoError(t, os.Remove(filepath.Join(s.directory, "input")))
		s.log.Store(buildLog(func(configuration *pb.Configuration) { edit(configuration.GetClients()[0]) }))
		_ = s.requireError(grant, expected)
		require.ErrorIs(t, os.Remove(filepath.Join(s.directory, "input")), os.ErrNotExist)
	}
	s.log.Store(buildLog(func(configuration *pb.Configuration) {
		configuration.Clients[0].Roles = []pb.Role{pb.Role_ROLE_PROPOSER, pb.Role_ROLE_OPERATOR}
	}))
	_, err := s.collectEvidence(grant, "oidc/ci")
	require.ErrorContains(t, err, "requires the gateway role")
	s.log.Store(nil)
	_ = s.requireError(grant, "cannot read the log's configuration")
}

func TestCollectorNeedsTheAddressAndTheKeyOfEachAttestor(t *testing.T) {
	require.SkipIfShort(t)
	s := startServer(t, identityCommand+standingApproval)
	identity := s.requireUnmet(grant, "").ListItems()[1]
	rotated := buildLog(func(configuration *pb.Configuration) {
		configuration.Attestors[0].PublicKey = genesistest.DeriveKey("rotated").GetPublicKey()
	})
	_, err := s.collector.CollectEvidence(t.Context(), rotated, revocation, "")
	require.ErrorContains(t, err, "does not have the attestor's registered key")

	s.addresses["backup-service"] = s.addresses["approval-service"]
	s.useClient(genesistest.ClientName)
	deletion := &pb.Change{Action: "data.delete", Resource: "a", Content: `{"created_before":"2020-01-01T00:00:00Z","reason":""}`}
	_ = s.requireError(deletion, "does not have the attestor's registered key")

	delete(s.addresses, "identity-provider")
	s.useClient(genesistest.ClientName)
	require.ErrorIs(t, s.requireError(grant, `obligation "principal_active"`), attestor.ErrNoAddress)
	_, err = s.collector.CollectEvidence(t.Context(), defaultLog, grant, "", identity)
	require.NoError(t, err)
	if evidence := require.Value(s.collectEvidence(&pb.Change{Action: "dns.update", Resource: "zone", Content: "{}"}, "")); len(evidence.Contents) != 0 {
		t.Errorf("a change without a policy has %d items, expected 0", len(evidence.Contents))
	}
	_, err = attestor.NewCollector(nil, map[string]string{"a": "https://host"})
	require.ErrorContains(t, err, "expected HOST:PORT")
}

func TestFailedCommandGivesNoAttestation(t *testing.T) {
	require.SkipIfShort(t)
	s := startServer(t, formatCommand("identity", ". ./script")+standingApproval)
	for script, expected := range map[string]string{
		"echo '" + activeIdentity + "'; exit 3": "exit status 3",
		"true":                                  "is not one JSON value",
		`echo '{"status":'`:                     "is not one JSON value",
		`echo '{"mfa":false,"mfa":true}'`:       "is not one JSON value",
		"echo null":                             "neither a JSON object",
		"yes":                                   "exceeds 16777216 bytes",
		`printf '{"a":"%02000000d"}' 0`:         "the limit is 1048576",
	} {
		s.writeFile("script", script)
		_ = s.requireError(grant, expected)
	}
	_ = startServer(t, "timeout_seconds = 0.1\n"+formatCommand("identity", "sleep 600; true")).requireError(grant, "no answer within timeout_seconds")
}

func TestChangeReachesACommandOnlyAsInput(t *testing.T) {
	require.SkipIfShort(t)
	s := startServer(t, identityCommand)
	const principal = "\"'; touch created; $(touch created) `touch created`\n"
	require.Value(s.collectEvidence(buildGrant("$(touch created)", principal, 1), ""))
	if input := require.Value(os.ReadFile(filepath.Join(s.directory, "input"))); gjson.GetBytes(input, "content.principal").Str != principal {
		t.Errorf("the command read %s, expected the principal %q", input, principal)
	}
	require.ErrorIs(t, os.Remove(filepath.Join(s.directory, "created")), os.ErrNotExist)
}

func TestChangeSelectsNoOtherURL(t *testing.T) {
	targets := make(chan string, 16)
	upstream := httptest.NewServer(http.HandlerFunc(func(response http.ResponseWriter, request *http.Request) {
		switch targets <- request.RequestURI; {
		case request.Header.Get("Authorization") != "Bearer secret-token" || request.URL.Path == "/users/absent":
			response.WriteHeader(http.StatusNotFound)
		case request.URL.Path == "/users/moved":
			http.Redirect(response, request, "/users/bob", http.StatusFound)
		}
		fmt.Fprint(response, `{"id":"user/bob","state":"active","factors":{"enabled":true},"salary":1}`)
	}))
	defer upstream.Close()
	s := startServer(t, standingApproval+fmt.Sprintf("[[http]]\nkinds = ['identity']\ntoken_file = 'token'\nurl = '%s/users/{content.principal#user/}?key=private&on={resource}'\n"+
		`select = '{"principal":id,"status":state,"mfa":factors.enabled}'`, upstream.URL))
	if identity := s.requireUnmet(grant, "").Contents[1]; string(identity) != "["+activeIdentity+"]" || <-targets != "/users/bob?key=private&on=bucket%2Fdev%2Flogs" {
		t.Errorf("identity is %s, expected only the selected members of /users/bob", identity)
	}
	require.Value(s.collectEvidence(buildGrant("a&key=b", "user/a b?c#d%2F@{resource}", 1), ""))
	if target, expected := <-targets, "/users/a%20b%3Fc%23d%252F%40%7Bresource%7D?key=private&on=a%26key%3Db"; target != expected {
		t.Errorf("the request is for %s, expected %s", target, expected)
	}
	for _, principal := range []string{"user/..", "user/.", "user/", "user/%2e%2e", "user/bob/keys", `user/bob\keys`, "user/bob\r\nHost: other", "group/ops"} {
		if _, err := s.collectEvidence(buildGrant("a", principal, 1), ""); connect.CodeOf(err) != connect.CodeInvalidArgument || len(targets) > 0 {
			t.Fatalf("principal %q gives %v and %d requests, expected an invalid argument and none", principal, err, len(targets))
		}
	}
	_ = s.requireError(buildGrant("a", "user/absent", 1), "status 404")
	_ = s.requireError(buildGrant("a", "user/moved", 1), "status 302")
	upstream.Close()
	if err := s.requireError(grant, "source [[http]] number 1"); strings.Contains(err.Error(), "private") {
		t.Errorf("the error %q has the URL's query", err)
	}
}

func TestSlowQueriesOfOneCallerDelayNoOther(t *testing.T) {
	const queryCount, slotsPerCaller = 64, 16
	var slowCount atomic.Int64
	arrived, released := make(chan struct{}, queryCount), make(chan struct{})
	upstream := httptest.NewServer(http.HandlerFunc(func(response http.ResponseWriter, request *http.Request) {
		if gjson.GetBytes(require.Value(io.ReadAll(request.Body)), "caller").Str == "looping" {
			slowCount.Add(1)
			arrived <- struct{}{}
			<-released
		}
		fmt.Fprint(response, activeIdentity)
	}))
	defer upstream.Close()
	s := startServer(t, standingApproval+"[[http]]\nkinds = ['identity']\nmethod = 'POST'\nurl = '"+upstream.URL+"'")
	var queries sync.WaitGroup
	defer queries.Wait()
	defer close(released)
	for range queryCount {
		queries.Go(func() { require.Value(s.collectEvidence(grant, "looping")) })
	}
	for range slotsPerCaller {
		<-arrived
	}
	if s.requireUnmet(grant, "other"); slowCount.Load() != slotsPerCaller {
		t.Errorf("the source has %d queries of one caller, expected %d", slowCount.Load(), slotsPerCaller)
	}
}

func TestPOSTSendsTheQuery(t *testing.T) {
	upstream := httptest.NewServer(http.HandlerFunc(func(response http.ResponseWriter, request *http.Request) {
		fmt.Fprintf(response, `{"principal":%s,"status":"active","mfa":true}`, gjson.GetBytes(require.Value(io.ReadAll(request.Body)), "content.principal").Raw)
	}))
	defer upstream.Close()
	startServer(t, standingApproval+"[[http]]\nkinds = ['identity']\nmethod = 'POST'\nurl = '"+upstream.URL+"'").requireUnmet(grant, "")
}

func TestInvalidConfigurationNamesItsCause(t *testing.T) {
	const httpTable = "[[http]]\nkinds = ['a']\n"
	for text, expected := range map[string]string{
		"[[command]]\nkind = 'a'":                      `attestor.toml:3: unknown key "command.kind"`,
		"[[command]]\ncommand = ['true']":              "[[command]] number 1: kinds is required",
		"[[command]]\ncommand = ['./absent']":          "no such file",
		httpTable + "url = 'http://{resource}/a'":      "without a placeholder in HOST",
		httpTable + "url = 'http://127.0.0.1{action}'": "without a placeholder in HOST",
		httpTable + "url = 'http://127.0.0.1/{name}'":  "unknown placeholder",
		"[[s3]]\nurl = 'http://127.0.0.1/bucket'":      "without a bucket",
		"[[kubernetes]]\nurl = 'http://127.0.0.1'":     `cluster is ""`,
		"timeout_seconds = -1":                         "timeout_seconds is -1",
		"[[standing_approval]]\napprover = 'a'":        "are required",
		standingApproval + "callers = ['a']":           "callers requires clients",
		standingApproval + "clients = ['a*b']":         `pattern is "a*b"`,
		standingApproval + "condition = 'value'":       "undeclared reference",
		strings.Split(standingApproval, "expires_at")[0] + "expires_at = " + formatTime(720*time.Hour): "at most 720",
	} {
		_, _, err := openServer(t, text)
		require.ErrorContains(t, err, expected)
	}
}

// BenchmarkStandingApproval includes the client, TLS and the server.
func BenchmarkStandingApproval(b *testing.B) {
	s := startServer(b, standingApproval)
	s.requireUnmet(revocation, "")
	b.ResetTimer()
	b.RunParallel(func(iterations *testing.PB) {
		for iterations.Next() {
			require.Value(s.collectEvidence(revocation, ""))
		}
	})
}

// V5-300.
func TestItemStatesExistenceOnlyIfAllOfItsSourcesDo(t *testing.T) {
	const stated, dependency = "dependencies_exist = true\n", "depends_on = ['directory/bob']\n"
	for sources, expected := range map[string][]string{
		identityCommand + dependency + stated:                   {"directory/bob", "#exists"},
		identityCommand + dependency:                            {"directory/bob"},
		identityCommand + stated + identityCommand + dependency: {"directory/bob"},
	} {
		items := startServer(t, sources+standingApproval).requireUnmet(grant, "").ListItems()
		if actual := items[1].Attestation.GetDependsOn(); !slices.Equal(actual, expected) {
			t.Errorf("depends_on is %q, expected %q, for the sources\n%s", actual, expected, sources)
		}
	}
}

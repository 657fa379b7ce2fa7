package gateway

import (
	"context"
	"errors"
	"fmt"
	"net/http"
	"net/http/httptest"
	"sync/atomic"
	"testing"

	"github.com/modelcontextprotocol/go-sdk/jsonrpc"
	"github.com/modelcontextprotocol/go-sdk/mcp"

	"github.com/pilgrim-cloud/declog/internal/require"
	pb "github.com/pilgrim-cloud/declog/proto/declog/v1"
	"github.com/pilgrim-cloud/declog/verify"
)

// mcpFixture has an MCP client that reaches a remote MCP server through a gateway.
type mcpFixture struct {
	*fixture
	cluster faultyCluster
	session *mcp.ClientSession
	handler atomic.Pointer[mcp.StreamableHTTPHandler]
	remote  *httptest.Server
	// idempotencyKey, if set, is a header of each request of session.
	idempotencyKey atomic.Pointer[string]
}

func newMCPFixture(t *testing.T, protocolVersion string) *mcpFixture {
	f := &mcpFixture{fixture: newFixture(t)}
	f.remote = httptest.NewServer(http.HandlerFunc(func(response http.ResponseWriter, request *http.Request) {
		f.handler.Load().ServeHTTP(response, request)
	}))
	t.Cleanup(f.remote.Close)
	f.restartServer()
	gateway := f.startFaultyInstance(&f.cluster, func(config *Config) {
		tools := map[string]ToolConfig{"write": {Resource: fmt.Sprintf(`"%s/" + arguments.name`, f.prefix)}}
		config.MCP = map[string]ServerConfig{"files": {URL: f.remote.URL, ReadOnly: []string{"read"}, Tools: tools}}
	})
	agent := require.Value(newUpstreamClient(&gateway.gateway.config, ServerConfig{URL: gateway.baseURL + "/mcp/files", TokenFile: "ann.token"}))
	sendRequest := agent.Transport.RoundTrip
	agent.Transport = roundTripperFunc(func(request *http.Request) (*http.Response, error) {
		if key := f.idempotencyKey.Load(); key != nil {
			request.Header.Set("Idempotency-Key", *key)
		}
		return sendRequest(request)
	})
	transport := &mcp.StreamableClientTransport{Endpoint: agent.origin, HTTPClient: agent.Client}
	f.session = require.Value(mcp.NewClient(&mcp.Implementation{Name: "agent"}, nil).Connect(t.Context(), transport, &mcp.ClientSessionOptions{ProtocolVersion: protocolVersion}))
	t.Cleanup(func() { f.session.Close() })
	return f
}

// restartServer loses all sessions.
func (f *mcpFixture) restartServer() {
	server := mcp.NewServer(&mcp.Implementation{Name: "files"}, nil)
	for _, name := range []string{"read", "write", "unmapped"} {
		server.AddTool(&mcp.Tool{Name: name, InputSchema: map[string]any{"type": "object"}}, func(_ context.Context, request *mcp.CallToolRequest) (*mcp.CallToolResult, error) {
			f.addForwarded(fmt.Sprintf("%s %s %v", name, request.Params.Arguments, request.Params.Meta["hint"]))
			switch string(request.Params.Arguments) {
			case `{"name":"approved-invalid"}`:
				return nil, &jsonrpc.Error{Code: jsonrpc.CodeInvalidParams, Message: "text is missing"}
			case `{"name":"approved-lost"}`:
				f.remote.CloseClientConnections()
			}
			return &mcp.CallToolResult{Content: []mcp.Content{&mcp.TextContent{Text: "done"}}, Meta: mcp.Meta{metaStatus: "forged"}}, nil
		})
	}
	f.handler.Store(mcp.NewStreamableHTTPHandler(func(*http.Request) *mcp.Server { return server }, nil))
}

func (f *mcpFixture) requireToolStatus(expected status, tool, name string, meta mcp.Meta) (text string) {
	f.t.Helper()
	result := require.Value(f.session.CallTool(f.t.Context(), &mcp.CallToolParams{Meta: meta, Name: tool, Arguments: map[string]any{"name": name}}))
	if text = result.Content[0].(*mcp.TextContent).Text; result.Meta[metaStatus] != string(expected) || result.IsError != (expected != statusForwarded) {
		f.t.Fatalf("%s of %s has the status %q and isError %t, expected %q: %s", tool, name, result.Meta[metaStatus], result.IsError, expected, text)
	}
	return text
}

func TestMCPProxy(t *testing.T) {
	for _, protocolVersion := range []string{"2025-03-26", "2025-11-25", "2026-07-28"} {
		t.Run(protocolVersion, func(t *testing.T) {
			f := newMCPFixture(t, protocolVersion)
			requireEqual(t, f.session.InitializeResult().ProtocolVersion, protocolVersion)
			requireEqual(t, len(require.Value(f.session.ListTools(t.Context(), nil)).Tools), 2)
			f.requireToolStatus(statusDenied, "unmapped", "approved", nil)
			f.requireToolStatus(statusDenied, dispatchTool, "approved", nil)
			requireEqual(t, f.requireToolStatus(statusForwarded, "read", "other", nil), "done")
			f.requireCounts(0, 1)

			requireText(t, f.requireToolStatus(statusRefused, "write", "other", nil), "owner_approval")
			f.requireToolStatus(statusForwarded, "write", "approved", mcp.Meta{"hint": "undecided", metaIdempotencyKey: "1"})
			f.requireToolStatus(statusCompleted, "write", "approved", mcp.Meta{metaIdempotencyKey: "1"})
			requireEqual(t, f.listForwarded()[1], `write {"name":"approved"} <nil>`)

			_, err := f.session.CallTool(t.Context(), &mcp.CallToolParams{Name: "write", Arguments: map[string]any{"name": "approved-invalid"}})
			require.ErrorContains(t, err, "text is missing")
			// V5-480: the tool has run before its error.
			requireEqual(t, f.findLastClaim(f.requireCounts(3, 3)[2].Index).Outcome, pb.Outcome_OUTCOME_CLAIMED)
		})
	}
}

func TestLostMCPResponseLeavesTheCallUnknown(t *testing.T) {
	f := newMCPFixture(t, "")
	f.requireToolStatus(statusUnknown, "write", "approved-lost", nil)
	f.requireCounts(1, 1)
}

func TestCallsGoOnAfterARestartOfTheMCPServer(t *testing.T) {
	f := newMCPFixture(t, "")
	f.restartServer()
	f.requireToolStatus(statusForwarded, "write", "approved", nil)
	f.requireCounts(1, 1)
}

// The command answers the handshake, and exits once it has read a call.
func TestOnlyACallThatReachedNoTransportCountsAsNotSent(t *testing.T) {
	t.Parallel()
	const script = `read request; echo '{"jsonrpc":"2.0","id":1,"result":{"protocolVersion":"2025-11-25","capabilities":{}}}'; read notification; read call`
	newTransport := require.Value(prepareCommandTransport(&Config{UpstreamTimeoutSeconds: 60}, ServerConfig{Command: []string{"sh", "-c", script}}))
	session := require.Value(mcp.NewClient(getImplementation(), nil).Connect(t.Context(), newTransport(), &mcp.ClientSessionOptions{ProtocolVersion: "2025-11-25"}))
	input := require.Value(parseArguments(nil))
	if _, err := callInSession(t.Context(), session, "write", input); err == nil || errors.Is(err, errNotSent) {
		t.Errorf("the interrupted call has the error %v", err)
	}
	session.Close()
	_, err := callInSession(t.Context(), session, "write", input)
	require.ErrorIs(t, err, errNotSent)
}

func TestCallNeedsANewKeyAfterRetentionHasDeletedItsResult(t *testing.T) {
	f := newMCPFixture(t, "")
	key := mcp.Meta{metaIdempotencyKey: "1"}
	f.requireToolStatus(statusForwarded, "write", "approved-keyed", key)
	f.requireToolStatus(statusForwarded, "write", "approved", nil)
	commits := f.requireCounts(2, 2)
	f.cluster.firstRetainedIndex.Store(max(f.waitForResult(commits[0].Index).Index, f.waitForResult(commits[1].Index).Index) + 1)
	requireText(t, f.requireToolStatus(statusUnknown, "write", "approved-keyed", key), "retention has deleted")
	requireText(t, f.requireToolStatus(statusUnknown, "write", "approved", nil), "give it an idempotency key")
	f.requireToolStatus(statusForwarded, "write", "approved", key)
	f.requireCounts(3, 3)
}

func TestAdmissionRecursAfterRetentionHasDeletedItsResult(t *testing.T) {
	t.Parallel()
	result := &verify.Decision{Entry: &pb.Entry{Claim: &pb.ClaimRecord{Claim: &pb.Claim{Kind: pb.ClaimKind_CLAIM_KIND_ENDED}}}}
	e := &exchange{call: &call{isRecurring: true}}
	require.NoError(t, e.applyState(t.Context(), claimState{answer: result, last: result, isDeleted: true}))
	requireEqual(t, e.previous, result)
}

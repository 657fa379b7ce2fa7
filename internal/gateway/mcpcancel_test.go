package gateway

import (
	"bytes"
	"context"
	"fmt"
	"io"
	"net/http"
	"net/http/httptest"
	"os"
	"path/filepath"
	"strings"
	"sync"
	"sync/atomic"
	"testing"
	"time"

	"github.com/modelcontextprotocol/go-sdk/mcp"
	"github.com/tidwall/gjson"

	"github.com/pilgrim-cloud/declog/bundle"
	"github.com/pilgrim-cloud/declog/internal/require"
	pb "github.com/pilgrim-cloud/declog/proto/declog/v1"
)

// formatCancellation needs a session ID or a requestID that no other test uses, because the tests share a cluster and a caller.
func formatCancellation(requestID int) string {
	return fmt.Sprintf(`{"jsonrpc":"2.0","method":"notifications/cancelled","params":{"requestId":%d}}`, requestID)
}

func formatToolCall(requestID int, name string) string {
	return fmt.Sprintf(`{"jsonrpc":"2.0","id":%d,"method":"tools/call","params":{"name":"write","arguments": { "name" : %q }}}`, requestID, name)
}

// configureServer returns the editConfig of an instance whose server "files" has the given URL.
func (f *mcpFixture) configureServer(url string) func(*Config) {
	return func(config *Config) {
		config.MCP = map[string]ServerConfig{"files": {URL: url, Tools: map[string]ToolConfig{"write": {Resource: `"` + f.prefix + `/" + arguments.name`}}}}
	}
}

// sendMessage calls the handler of the server "files" without a network.
func (i *instance) sendMessage(connection context.Context, sessionID, body string) *httptest.ResponseRecorder {
	request, recorder := httptest.NewRequestWithContext(connection, http.MethodPost, "/mcp/files", strings.NewReader(body)), httptest.NewRecorder()
	request.Header = http.Header{
		"Authorization": {"Bearer " + annToken}, "Content-Type": {"application/json"}, "Accept": {"application/json, text/event-stream"}, sessionHeader: {sessionID},
	}
	i.gateway.routes.ServeHTTP(recorder, request)
	return recorder
}

func TestCanceledMCPCallIsNotForwarded(t *testing.T) {
	for index, test := range []struct{ hasSession, isAtOtherInstance bool }{{false, false}, {false, true}, {true, false}, {true, true}} {
		t.Run(fmt.Sprintf("%+v", test), func(t *testing.T) {
			f := newMCPFixture(t, "")
			canceledID := 1000 + index
			var sessionID string
			var receiver *instance
			var sendsCancellation atomic.Bool
			var cancellation sync.Mutex // It is held until the cancellation is answered, which can follow the answer to its call.
			gateway := f.startFaultyInstance(&faultyCluster{editEvidence: func(*bundle.Bundle) {
				if sendsCancellation.Load() {
					cancellation.Lock()
					defer cancellation.Unlock()
					requireEqual(t, receiver.sendMessage(t.Context(), sessionID, formatCancellation(canceledID)).Code, http.StatusAccepted)
				}
			}}, f.configureServer(f.remote.URL))
			if receiver = gateway; test.isAtOtherInstance {
				receiver = f.startFaultyInstance(&faultyCluster{}, f.configureServer(f.remote.URL))
			}
			if test.hasSession {
				sessionID = receiver.sendMessage(t.Context(), "", `{"jsonrpc":"2.0","id":0,"method":"initialize","params":{"protocolVersion":"2025-11-25"}}`).Header().Get(sessionHeader)
			}
			requireForwardCount := func(expectedCount, requestID int, name string) {
				t.Helper()
				gateway.sendMessage(t.Context(), sessionID, formatToolCall(requestID, name))
				cancellation.Lock()
				defer cancellation.Unlock()
				requireEqual(t, len(f.listForwarded()), expectedCount)
			}
			sendsCancellation.Store(true)
			requireForwardCount(0, canceledID, "approved-1")
			requireForwardCount(1, 2, "approved-2")
			if !test.hasSession { // The request ID recurs.
				requireForwardCount(1, canceledID, "approved-3")
				sendsCancellation.Store(false)
				requireForwardCount(2, canceledID, "approved-4")
			}
		})
	}
}

// V5-312.
func TestCancellationStopsOnlyItsCallOfABatch(t *testing.T) {
	for _, isAtOtherInstance := range []bool{false, true} {
		t.Run(fmt.Sprint("at another instance: ", isAtOtherInstance), func(t *testing.T) {
			f := newMCPFixture(t, "")
			var receiver *instance
			var canceled sync.Once
			gateway := f.startFaultyInstance(&faultyCluster{editEvidence: func(*bundle.Bundle) {
				canceled.Do(func() { receiver.sendMessage(t.Context(), f.prefix, formatCancellation(1)) })
			}}, f.configureServer(f.remote.URL))
			if receiver = gateway; isAtOtherInstance {
				receiver = f.startFaultyInstance(&faultyCluster{}, f.configureServer(f.remote.URL))
			}
			gateway.sendMessage(t.Context(), f.prefix, "["+formatToolCall(1, "approved-1")+","+formatToolCall(2, "approved-2")+"]")
			requireEqual(t, fmt.Sprint(f.listForwarded()), `[write {"name":"approved-2"} <nil>]`)
		})
	}
}

func TestCallThatIsCanceledDuringItsHandshakeIsNotForwarded(t *testing.T) {
	f := newMCPFixture(t, "")
	connection, disconnect := context.WithCancel(t.Context())
	var isClaimed atomic.Bool
	remote := httptest.NewServer(http.HandlerFunc(func(response http.ResponseWriter, request *http.Request) {
		if isClaimed.Load() {
			disconnect()
		}
		f.handler.Load().ServeHTTP(response, request)
	}))
	t.Cleanup(remote.Close)
	gateway := f.startFaultyInstance(&faultyCluster{afterClaim: func() { isClaimed.Store(true) }}, f.configureServer(remote.URL))
	gateway.sendMessage(connection, "", formatToolCall(1, "approved"))
	gateway.stop()
	requireEqual(t, f.waitForResult(f.requireCounts(1, 0)[0].Index).GetClaim().GetKind(), pb.ClaimKind_CLAIM_KIND_UNSENT)
}

// V5-310. A delay of the handshake after the claim has the effect of a pause of the gateway.
func TestCallIsNotWrittenAfterItsWait(t *testing.T) {
	f := newMCPFixture(t, "")
	const waitTime = 15 * time.Second
	var delaysHandshake atomic.Bool
	var handshakeCount atomic.Int64
	remote := httptest.NewServer(http.HandlerFunc(func(response http.ResponseWriter, request *http.Request) {
		body := require.Value(io.ReadAll(request.Body))
		if request.Body = io.NopCloser(bytes.NewReader(body)); gjson.GetBytes(body, "method").Str == "initialize" {
			handshakeCount.Add(1)
		}
		if gjson.GetBytes(body, "id").Exists() && delaysHandshake.Swap(false) {
			time.Sleep(waitTime)
		}
		f.handler.Load().ServeHTTP(response, request)
	}))
	t.Cleanup(remote.Close)
	gateway := f.startFaultyInstance(&faultyCluster{afterClaim: sync.OnceFunc(func() { delaysHandshake.Store(true) })}, func(config *Config) {
		f.configureServer(remote.URL)(config)
		config.WaitSeconds = waitTime.Seconds()
	})
	requireText(t, gateway.sendMessage(t.Context(), "", formatToolCall(1, "approved")).Body.String(), "ended before its first byte")
	requireEqual(t, f.waitForResult(f.requireCounts(1, 0)[0].Index).GetClaim().GetKind(), pb.ClaimKind_CLAIM_KIND_UNSENT)
	handshakeCount.Store(0)
	gateway.sendMessage(t.Context(), "", formatToolCall(2, "approved"))
	f.requireCounts(1, 1)
	requireEqual(t, handshakeCount.Load(), 1)
}

// The child reads nothing after its handshake until the file "resume" exists, so the second call waits behind the first.
func TestCallThatWaitsForTheChildIsCheckedAgain(t *testing.T) {
	require.SkipIfShort(t)
	t.Parallel()
	directory := t.TempDir()
	script := "cd " + directory + strings.Replace(childScript, "sleep 600", "until [ -e resume ]; do sleep 0.05; done", 1)
	upstream := startUpstream(t, time.Minute, ServerConfig{Command: []string{"sh", "-c", script}})
	require.NoError(t, callWithText(t.Context(), upstream, "pause"))
	var isWritten atomic.Bool
	session, firstResult := require.Value(upstream.getChildSession(t.Context())), make(chan error)
	go func() {
		_, err := session.CallTool(context.WithValue(t.Context(), writeFlagKey{}, &isWritten), &mcp.CallToolParams{Name: "run", Arguments: map[string]string{"text": strings.Repeat("x", 1<<17)}})
		firstResult <- err
	}()
	(&fixture{t: t}).waitUntil(isWritten.Load)
	check := writeCheck{checkLog: func() error { return os.WriteFile(filepath.Join(directory, "resume"), nil, 0o600) }, checkLocal: func() error { return errNotSent }}
	require.ErrorIs(t, callWithText(context.WithValue(t.Context(), writeCheckKey{}, check), upstream, "late"), errNotSent)
	require.NoError(t, <-firstResult)
	require.NoError(t, callWithText(t.Context(), upstream, "other"))
}

// V5-403.
func TestCancellationIsRecordedBeyondTheLimitsOfCalls(t *testing.T) {
	f := newMCPFixture(t, "")
	receiver := f.startFaultyInstance(&faultyCluster{}, func(config *Config) {
		f.configureServer(f.remote.URL)(config)
		config.Limits = Limits{CallsPerSecond: 0.001, ConcurrentCalls: 1}
	})
	receiver.sendMessage(t.Context(), f.prefix, formatToolCall(3, "approved-3"))
	requireText(t, receiver.sendMessage(t.Context(), f.prefix, formatToolCall(4, "approved-4")).Body.String(), "throttled")
	for _, requestID := range []int{2, 1} {
		requireEqual(t, receiver.sendMessage(t.Context(), f.prefix, formatCancellation(requestID)).Code, http.StatusAccepted)
	}
	f.startFaultyInstance(&faultyCluster{}, f.configureServer(f.remote.URL)).sendMessage(t.Context(), f.prefix, formatToolCall(1, "approved-1"))
	requireEqual(t, fmt.Sprint(f.listForwarded()), `[write {"name":"approved-3"} <nil>]`)
}

package gateway

import (
	"bytes"
	"cmp"
	"context"
	"errors"
	"fmt"
	"io"
	"log/slog"
	"net/http"
	"net/http/httptest"
	"os"
	"strings"
	"sync/atomic"
	"testing"
	"time"

	"github.com/modelcontextprotocol/go-sdk/mcp"
	"github.com/tidwall/gjson"

	"github.com/pilgrim-cloud/declog/internal/require"
)

// startUpstream needs no cluster.
func startUpstream(t *testing.T, timeout time.Duration, server ServerConfig) *mcpUpstream {
	config := Config{UpstreamTimeoutSeconds: timeout.Seconds(), Directory: t.TempDir()}
	g := &Gateway{config: config, pipeline: newPipeline(t.Context(), &config, slog.New(slog.DiscardHandler))}
	t.Cleanup(g.pipeline.background.Wait)
	server.ReadOnly = []string{"run"}
	return require.Value(newMCPUpstream(g, "test", server))
}

func callWithText(ctx context.Context, upstream *mcpUpstream, text string) error {
	response, err := upstream.callTool(ctx, "run", require.Value(parseArguments(fmt.Appendf(nil, `{"text":%q}`, text))))
	if err == nil && response.result == nil {
		return fmt.Errorf("the response is the error %w", response.protocolError)
	}
	return err
}

func requireUnknownEffect(t *testing.T, fault string, err error) {
	t.Helper()
	if err == nil || errors.Is(err, errNotSent) {
		t.Fatalf("%s gives the error %v, expected one with an unknown effect", fault, err)
	}
}

// Each fault follows the execution of one call, while another call runs.
func TestRemoteCallIsWrittenOnceAndFailsAlone(t *testing.T) {
	require.SkipIfShort(t)
	t.Parallel()
	var executionCount, faultStatus, faultOffset atomic.Int64
	started, released := make(chan struct{}), make(chan struct{})
	server := mcp.NewServer(&mcp.Implementation{Name: "test"}, nil)
	server.AddTool(&mcp.Tool{Name: "run", InputSchema: map[string]any{"type": "object"}}, func(_ context.Context, request *mcp.CallToolRequest) (*mcp.CallToolResult, error) {
		if executionCount.Add(1); bytes.Contains(request.Params.Arguments, []byte("slow")) {
			close(started)
			select {
			case <-released:
			case <-t.Context().Done():
			}
		}
		return &mcp.CallToolResult{}, nil
	})
	handler := mcp.NewStreamableHTTPHandler(func(*http.Request) *mcp.Server { return server }, &mcp.StreamableHTTPOptions{JSONResponse: true})
	remote := httptest.NewServer(http.HandlerFunc(func(response http.ResponseWriter, request *http.Request) {
		body := require.Value(io.ReadAll(request.Body))
		if request.Body = io.NopCloser(bytes.NewReader(body)); !bytes.Contains(body, []byte("faulty")) {
			handler.ServeHTTP(response, request)
			return
		}
		recorder := httptest.NewRecorder()
		if handler.ServeHTTP(recorder, request); faultStatus.Load() != 0 {
			response.WriteHeader(int(faultStatus.Load()))
		} else if connection, _, err := http.NewResponseController(response).Hijack(); err == nil {
			complete := fmt.Sprintf("HTTP/1.1 200 OK\r\nContent-Type: application/json\r\nContent-Length: %d\r\n\r\n%s", recorder.Body.Len(), recorder.Body)
			_, _ = io.WriteString(connection, complete[:min(int(faultOffset.Load()), len(complete)-1)])
			_ = connection.Close()
		}
	}))
	t.Cleanup(remote.Close)
	upstream, slowResult := startUpstream(t, 2*time.Minute, ServerConfig{URL: remote.URL}), make(chan error, 1)
	go func() { slowResult <- callWithText(t.Context(), upstream, "slow") }()
	<-started
	checkFault := func(status, offset int64) {
		faultStatus.Store(status)
		faultOffset.Store(offset)
		earlierCount := executionCount.Load()
		requireUnknownEffect(t, fmt.Sprintf("status %d at offset %d", status, offset), callWithText(t.Context(), upstream, "faulty"))
		require.NoError(t, callWithText(t.Context(), upstream, "other"))
		requireEqual(t, executionCount.Load()-earlierCount, 2)
	}
	for _, status := range []int64{307, 400, 401, 403, 404, 413, 429, 500, 502} {
		checkFault(status, 0)
	}
	for offset := range int64(128) {
		checkFault(0, offset)
	}
	close(released)
	require.NoError(t, <-slowResult)
}

// startScriptedServer calls onMessage before each answer. If that returns true, it has answered the message.
func startScriptedServer(t *testing.T, onMessage func(response http.ResponseWriter, method, id string) bool) *mcpUpstream {
	remote := httptest.NewServer(http.HandlerFunc(func(response http.ResponseWriter, request *http.Request) {
		body, _ := io.ReadAll(request.Body)
		response.Header().Set("Content-Type", "application/json")
		method, id := gjson.GetBytes(body, "method").Str, gjson.GetBytes(body, "id").Raw
		if !onMessage(response, method, id) && id != "" {
			if method == "initialize" {
				response.Header().Set("Mcp-Session-Id", "1")
			}
			fmt.Fprintf(response, `{"jsonrpc":"2.0","id":%s,"result":{"protocolVersion":"2025-11-25","capabilities":{}}}`, id)
		}
	}))
	t.Cleanup(remote.Close)
	return startUpstream(t, time.Minute, ServerConfig{URL: remote.URL})
}

func TestHTTPErrorIsAResultOnlyIfItAnswersTheCall(t *testing.T) {
	for _, test := range []struct {
		status   int
		otherID  string
		isResult bool
	}{{404, `"server-error"`, false}, {404, "", false}, {400, `"server-error"`, false}, {400, "", true}} {
		upstream := startScriptedServer(t, func(response http.ResponseWriter, method, id string) bool {
			if method == "tools/call" {
				response.WriteHeader(test.status)
				fmt.Fprintf(response, `{"jsonrpc":"2.0","id":%s,"error":{"code":-32600,"message":"invalid"}}`, cmp.Or(test.otherID, id))
			}
			return method == "tools/call"
		})
		response, err := upstream.callTool(t.Context(), "run", require.Value(parseArguments(nil)))
		if (response.protocolError != nil) != test.isResult || errors.Is(err, errNotSent) {
			t.Errorf("%+v gives the response %+v and the error %v", test, response, err)
		}
	}
}

func TestHandshakeOutlastsTheWaitOfItsRequest(t *testing.T) {
	var handshakeCount atomic.Int64
	ctx, endWait := context.WithCancel(t.Context())
	upstream := startScriptedServer(t, func(_ http.ResponseWriter, method, _ string) bool {
		if method == "initialize" {
			handshakeCount.Add(1)
			endWait()
		}
		return false
	})
	require.ErrorIs(t, upstream.checkServer(ctx), context.Canceled)
	<-upstream.check.ctx.Done()
	for expectedCount := range int64(2) {
		require.NoError(t, upstream.checkServer(t.Context()))
		requireEqual(t, handshakeCount.Load(), expectedCount+1)
	}
}

func TestUnansweredHandshakeBlocksNoLaterRequest(t *testing.T) {
	var hasHung atomic.Bool
	firstCtx, endWait := context.WithCancel(t.Context())
	upstream := startScriptedServer(t, func(_ http.ResponseWriter, method, _ string) bool {
		if method == "initialize" && !hasHung.Swap(true) {
			endWait()
			<-t.Context().Done()
		}
		return false
	})
	require.ErrorIs(t, upstream.checkServer(firstCtx), context.Canceled)
	time.Sleep(minConnectInterval)
	ctx, cancel := context.WithTimeout(t.Context(), 15*time.Second)
	defer cancel()
	require.NoError(t, upstream.checkServer(ctx))
}

// childScript answers each call according to its text. It answers a call with the text "held" after the next one.
const childScript = `
answer() { echo '{"jsonrpc":"2.0","id":'$1',"result":{"protocolVersion":"2025-11-25","capabilities":{},"content":[]}}'; }
pad() { head -c 17000000 /dev/zero | tr '\0' x; }
while read -r line; do
	id=${line#*'"id":'}; id=${id%%,*}
	case $line in
	*server/discover*) echo '{"jsonrpc":"2.0","id":'$id',"error":{"code":-32601,"message":"unknown"}}'; continue ;;
	*notifications/*) continue ;;
	*'"held"'*) held=$id; touch held; continue ;;
	*'"id first"'*) printf '{"jsonrpc":"2.0","id":'$id',"result":{"a":"'; pad; echo '","id":'$held'}}' ;;
	*'"id last"'*) printf '{"result":{"id":'$held',"a":"'; pad; echo '"},"jsonrpc":"2.0","id":'$id'}' ;;
	*'"noise"'*) echo 'a line of a log'; answer $id ;;
	*'"pause"'*) answer $id; sleep 600 ;;
	*'"exit"'*) exec 3<&0; cat <&3 3>&1 >/dev/null & exit ;;
	*) answer $id ;;
	esac
	[ -z "$held" ] || { rm held; answer $held; }; held=
done`

func TestChildsResponseFailsOnlyItsCall(t *testing.T) {
	require.SkipIfShort(t)
	t.Parallel()
	directory := t.TempDir()
	upstream := startUpstream(t, time.Minute, ServerConfig{Command: []string{"sh", "-c", "cd " + directory + childScript}})
	for _, text := range []string{"id first", "id last", "noise"} {
		heldResult := make(chan error, 1)
		go func() { heldResult <- callWithText(t.Context(), upstream, "held") }()
		(&fixture{t: t}).waitUntil(func() bool { return len(require.Value(os.ReadDir(directory))) > 0 })
		if err := callWithText(t.Context(), upstream, text); text == "noise" {
			require.NoError(t, err)
		} else {
			require.ErrorContains(t, err, "exceeds the limit")
		}
		require.NoError(t, <-heldResult)
	}
}

func TestChildThatStopsReadingOrExitsIsRestarted(t *testing.T) {
	require.SkipIfShort(t)
	t.Parallel()
	for name, injectFault := range map[string]func(*testing.T, *mcpUpstream) error{
		"pause": func(t *testing.T, upstream *mcpUpstream) error {
			require.NoError(t, callWithText(t.Context(), upstream, "pause"))
			return callWithText(t.Context(), upstream, strings.Repeat("x", 1<<20))
		},
		// A process that the child has started keeps both pipes open.
		"exit": func(t *testing.T, upstream *mcpUpstream) error { return callWithText(t.Context(), upstream, "exit") },
	} {
		t.Run(name, func(t *testing.T) {
			t.Parallel()
			upstream := startUpstream(t, 5*time.Second, ServerConfig{Command: []string{"sh", "-c", childScript}})
			requireUnknownEffect(t, name, injectFault(t, upstream))
			err := errNotSent
			(&fixture{t: t}).waitUntil(func() bool {
				err = callWithText(t.Context(), upstream, "other")
				return !errors.Is(err, errNotSent)
			})
			require.NoError(t, err)
		})
	}
}

func TestMCPCallTakesTheHeaderAsItsIdempotencyKey(t *testing.T) {
	f := newMCPFixture(t, "")
	f.idempotencyKey.Store(new("1"))
	f.requireToolStatus(statusForwarded, "write", "approved", nil)
	f.requireToolStatus(statusCompleted, "write", "approved", nil)
	f.requireToolStatus(statusCompleted, "write", "approved", mcp.Meta{metaIdempotencyKey: "1"})
	f.requireToolStatus(statusForwarded, "write", "approved", mcp.Meta{metaIdempotencyKey: "2"})
	f.idempotencyKey.Store(new(""))
	f.requireToolStatus(statusInvalid, "write", "approved", nil)
	requireEqual(t, len(f.listForwarded()), 2)
}

package gateway

import (
	"encoding/json"
	"fmt"
	"net/http"
	"testing"
	"time"

	"github.com/pilgrim-cloud/declog/internal/require"
)

const exactResult = `{"_meta":{"id":9007199254740993},"content":[{"type":"text","text":"a","_meta":{"id":9007199254740995}}],"structuredContent":{"id":1234567890123456789,"price":0.10000000000000000001}}`

func requireExactResult(t *testing.T, upstream *mcpUpstream) {
	t.Helper()
	response := require.Value(upstream.callTool(t.Context(), "run", require.Value(parseArguments(nil))))
	requireEqual(t, string(require.Value(json.Marshal(response.result))), exactResult)
}

func TestRemoteResultKeepsItsNumbers(t *testing.T) {
	t.Parallel()
	for contentType, format := range map[string]string{
		"application/json":  "{\"jsonrpc\":\"2.0\",\n\n\"id\":%s,\"result\":%s}",
		"text/event-stream": ": comment\n\ndata: {\"jsonrpc\":\"2.0\",\"method\":\"notifications/progress\",\"params\":{}}\n\nevent: message\r\ndata: {\"jsonrpc\":\"2.0\",\r\ndata:\"id\":%s,\"result\":%s}\r\n\r\n",
	} {
		requireExactResult(t, startScriptedServer(t, func(response http.ResponseWriter, method, id string) bool {
			if method == "tools/call" {
				response.Header().Set("Content-Type", contentType)
				fmt.Fprintf(response, format, id, exactResult)
			}
			return method == "tools/call"
		}))
	}
}

func TestChildOfEachProtocolVersionReturnsItsExactResult(t *testing.T) {
	t.Parallel()
	const (
		handshake = `answer '"result":{"protocolVersion":"2025-06-18","capabilities":{}}'`
		rejection = `answer '"error":{"code":-32601,"message":"unknown method"}'`
		discovery = `answer '"result":{"supportedVersions":["2026-07-28"],"capabilities":{}}'`
	)
	for name, commands := range map[string][2]string{"strict": {handshake, "exit 1"}, "silent": {handshake, ":"}, "without initialize": {rejection, discovery}} {
		t.Run(name, func(t *testing.T) {
			script := fmt.Sprintf(`answer() { id=${line#*\"id\":}; echo "{\"jsonrpc\":\"2.0\",\"id\":${id%%%%,*},$1}"; }
				while read -r line; do case $line in *'"initialize"'*) %s;; *server/discover*) %s;; *tools/call*) answer '"result":%s';; esac; done`, commands[0], commands[1], exactResult)
			requireExactResult(t, startUpstream(t, 30*time.Second, ServerConfig{Command: []string{"sh", "-c", script}}))
		})
	}
}

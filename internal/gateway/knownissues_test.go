package gateway

import (
	"errors"
	"fmt"
	"net/http"
	"strings"
	"testing"

	"github.com/pilgrim-cloud/declog/bundle"
	"github.com/pilgrim-cloud/declog/internal/knownbug"
	"github.com/pilgrim-cloud/declog/internal/require"
)

func TestSuccessfulBodyOmitsThePathOfTheServerURL(t *testing.T) {
	const token = "k3v9x7q2m5w8"
	f := newFixture(t)
	f.onUpstreamRequest = func(response http.ResponseWriter, request *http.Request) { fmt.Fprint(response, request.URL.Path) }
	gateway := f.startFaultyInstance(&faultyCluster{}, func(config *Config) {
		server := config.HTTP["api"]
		server.URL += "/" + token
		config.HTTP["api"] = server
	})
	var violation error
	if strings.Contains(gateway.requireStatus(statusForwarded, "GET /files/a").body, token) {
		violation = errors.New("the body has the token")
	}
	knownbug.ExpectFailure(t, "V5-66", violation, "the body has the token")
}

func TestCanceledMCPCallIsNotForwarded(t *testing.T) {
	f := newMCPFixture(t, "")
	var gateway *instance
	sendMessage := func(members string) {
		request := require.Value(http.NewRequestWithContext(t.Context(), http.MethodPost, gateway.baseURL+"/mcp/files", strings.NewReader(`{"jsonrpc":"2.0",`+members+`}`)))
		request.Header = http.Header{"Authorization": {"Bearer " + annToken}, "Content-Type": {"application/json"}, "Accept": {"application/json, text/event-stream"}}
		response, err := httpClient.Do(request)
		require.NoError(t, err)
		require.NoError(t, response.Body.Close())
	}
	cancelCall := func(*bundle.Bundle) { sendMessage(`"method":"notifications/cancelled","params":{"requestId":1}`) }
	gateway = f.startFaultyInstance(&faultyCluster{editEvidence: cancelCall}, func(config *Config) {
		config.MCP = map[string]ServerConfig{"files": {URL: f.remote.URL, Tools: map[string]ToolConfig{"write": {Resource: `"` + f.prefix + `/approved"`}}}}
	})
	sendMessage(`"id":1,"method":"tools/call","params":{"name":"write"}`)
	var violation error
	if len(f.listForwarded()) > 0 {
		violation = errors.New("the canceled call was forwarded")
	}
	knownbug.ExpectFailure(t, "V5-134", violation, "the canceled call was forwarded")
}

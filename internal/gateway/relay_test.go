package gateway

import (
	"fmt"
	"io"
	"net/http"
	"net/http/httptest"
	"strings"
	"testing"

	"github.com/tidwall/gjson"
)

const pathToken = "k3v9x7q2m5w8"

func TestMalformedLocationIsRelayed(t *testing.T) {
	f := newFixture(t)
	f.onUpstreamRequest = func(response http.ResponseWriter, _ *http.Request) {
		response.Header().Set("Location", "../runs/100%")
		response.WriteHeader(http.StatusSeeOther)
	}
	gateway, recorder := f.startInstance(), httptest.NewRecorder()
	gateway.gateway.routes.ServeHTTP(recorder, gateway.buildRequest(t.Context(), approvedCall))
	requireEqual(t, recorder.Header().Get(statusHeader), string(statusForwarded))
	requireEqual(t, recorder.Header().Get("Location"), "../runs/100%")
}

func TestMCPErrorsOmitThePathOfTheServerURL(t *testing.T) {
	f := newFixture(t)
	const protocolError = `"error":{"code":-32602,"message":"at PATH","data":{"path":"PATH"}}`
	remote := httptest.NewServer(http.HandlerFunc(func(response http.ResponseWriter, request *http.Request) {
		body, _ := io.ReadAll(request.Body)
		member := protocolError
		if gjson.GetBytes(body, "method").Str == "initialize" {
			member = `"result":{"protocolVersion":"2025-11-25","capabilities":{}}`
		} else if gjson.GetBytes(body, "params.name").Str == "fail" {
			member = `"result":{"isError":true,"content":[{"type":"text","text":"at PATH"}]}`
		}
		response.Header().Set("Content-Type", "application/json")
		fmt.Fprintf(response, `{"jsonrpc":"2.0","id":%s,%s}`, gjson.GetBytes(body, "id").Raw, strings.ReplaceAll(member, "PATH", request.URL.Path))
	}))
	t.Cleanup(remote.Close)
	gateway := f.startFaultyInstance(&faultyCluster{}, func(config *Config) {
		config.MCP = map[string]ServerConfig{"files": {URL: remote.URL + "/" + pathToken, ReadOnly: []string{"read", "fail"}}}
	})
	for _, members := range []string{`"method":"tools/list"`, `"method":"tools/call","params":{"name":"read"}`, `"method":"tools/call","params":{"name":"fail"}`} {
		request := httptest.NewRequest(http.MethodPost, "/mcp/files", strings.NewReader(`{"jsonrpc":"2.0","id":1,`+members+`}`))
		request.Header = http.Header{"Authorization": {"Bearer " + annToken}, "Content-Type": {"application/json"}, "Accept": {"application/json, text/event-stream"}}
		recorder := httptest.NewRecorder()
		gateway.gateway.routes.ServeHTTP(recorder, request)
		if body := recorder.Body.String(); strings.Contains(body, pathToken) || !strings.Contains(body, "at /REDACTED") {
			t.Errorf("the response to %s is %s, expected a masked path", members, body)
		}
	}
}

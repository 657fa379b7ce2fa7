package gateway

import (
	"encoding/json"
	"fmt"
	"io"
	"net/http"
	"net/http/httptest"
	"strings"
	"testing"
	"testing/iotest"

	"github.com/tidwall/gjson"

	"github.com/pilgrim-cloud/declog/internal/require"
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
		config.MCP = map[string]ServerConfig{"files": {URL: remote.URL + "/" + pathToken, SecretPath: new(true), ReadOnly: []string{"read", "fail"}}}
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

func TestLinkParametersOmitThePathOfTheServerURL(t *testing.T) {
	paths := newPathTranslator(require.Value(parseServerURL("https://a.example/hooks/"+pathToken)), "/http/"+pathToken)
	for link, expected := range map[string]string{
		`</hooks/TOKEN/log>; anchor="/hooks/TOKEN", <next>; rel=next`: `</http/TOKEN/log>; anchor="/hooks/REDACTED", <next>; rel=next`,
		`</hooks/TOKEN <a> TOKEN> <`:                                  `</hooks/REDACTED <a> REDACTED> <`,
	} {
		header := http.Header{}
		paths.copyHeaders(header, http.Header{"Link": {strings.ReplaceAll(link, "TOKEN", pathToken)}})
		requireEqual(t, header.Get("Link"), strings.ReplaceAll(expected, "TOKEN", pathToken))
	}
}

func TestEachMemberOfAToolResultOmitsThePathOfTheServerURL(t *testing.T) {
	const token = "123456789"
	paths := newPathTranslator(require.Value(parseServerURL("https://a.example/"+token)), "/mcp/files")
	for members, expected := range map[string]string{
		`"isError":true,"structuredContent":{"path":"/TOKEN"}`:                                             `{"path":"/REDACTED"}`,
		`"isError":true,"_meta":{"path":"/TOKEN"}`:                                                         `{"path":"/REDACTED"}`,
		`"isError":true,"content":[{"type":"resource_link","name":"log","uri":"https://a.example/TOKEN"}]`: "a.example/REDACTED",
		`"isError":true,"content":[{"type":"text","text":"at TOKEN"}],"structuredContent":{"id":TOKEN}`:    "at REDACTED",
		`"structuredContent":{"path":"/TOKEN","id":9007199254740993}`:                                      `{"path":"/REDACTED","id":9007199254740993}`,
	} {
		result := require.Value(decodeToolResult([]byte("{" + strings.ReplaceAll(members, "TOKEN", token) + "}")))
		paths.maskToolResponse(toolResponse{result: result})
		if actual := string(require.Value(json.Marshal(result))); !strings.Contains(actual, expected) || strings.Contains(actual, token) {
			t.Errorf("the result {%s} becomes %s, expected %s and no token", members, actual, expected)
		}
	}
}

func TestSuccessfulBodyOmitsOnlyASecretPath(t *testing.T) {
	f := newFixture(t)
	f.onUpstreamRequest = func(response http.ResponseWriter, request *http.Request) { fmt.Fprint(response, request.URL.Path) }
	for isSecret, expected := range map[bool]string{true: "/base/REDACTED/files/a", false: "/base/" + pathToken + "/files/a"} {
		gateway := f.startFaultyInstance(&faultyCluster{}, func(config *Config) {
			server := config.HTTP["api"]
			server.URL, server.SecretPath = server.URL+"/"+pathToken, &isSecret
			config.HTTP["api"] = server
		})
		requireEqual(t, gateway.requireStatus(statusForwarded, "GET /files/a").body, expected)
	}
}

func TestPathWithATokenMustBeDeclared(t *testing.T) {
	baseURL := require.Value(parseServerURL("https://a.example/" + pathToken))
	_, err := configurePathTranslator(baseURL, "/http/a", nil)
	require.ErrorContains(t, err, "set secret_path")
	require.Value(configurePathTranslator(require.Value(parseServerURL("https://a.example/v1")), "/http/a", nil))

	var masked strings.Builder
	body := strings.Repeat("text "+pathToken, 3)
	require.NoError(t, require.Value(configurePathTranslator(baseURL, "/http/a", new(true))).copyBody(&masked, iotest.OneByteReader(strings.NewReader(body))))
	requireEqual(t, masked.String(), strings.Repeat("text REDACTED", 3))
}

func TestTokenThatContainsAnotherIsMasked(t *testing.T) {
	const path, expected = "/accounts/48151623/hooks/48151623-SECRET", "/accounts/REDACTED/hooks/REDACTED"
	paths := newPathTranslator(require.Value(parseServerURL("https://a.example"+path)), "/http/a")
	requireEqual(t, paths.maskTokens(path), expected)
	var masked strings.Builder
	require.NoError(t, paths.copyBody(&masked, iotest.OneByteReader(strings.NewReader(strings.Repeat(path, 3)))))
	requireEqual(t, masked.String(), strings.Repeat(expected, 3))
}

package gateway

import (
	"crypto/tls"
	"encoding/binary"
	"encoding/pem"
	"errors"
	"fmt"
	"io"
	"net/http"
	"net/http/httptest"
	"os"
	"path/filepath"
	"strings"
	"sync/atomic"
	"testing"
	"time"

	"github.com/pilgrim-cloud/declog/internal/require"
)

// resetStreams is an HTTP/2 server that resets each complete request with errorCode.
func resetStreams(connection *tls.Conn, errorCode byte, requestCount *atomic.Int64) {
	const prefaceBytes, typeHeaders, typeReset, typeSettings, flagEndStream = 24, 1, 3, 4, 1
	_, _ = connection.Write([]byte{0, 0, 0, typeSettings, 0, 0, 0, 0, 0})
	header := make([]byte, 9)
	for skippedBytes := int64(prefaceBytes); ; skippedBytes = int64(binary.BigEndian.Uint32(header) >> 8) {
		_, _ = io.CopyN(io.Discard, connection, skippedBytes)
		if _, err := io.ReadFull(connection, header); err != nil {
			return
		}
		if header[3] <= typeHeaders && header[4]&flagEndStream != 0 {
			requestCount.Add(1)
			_, _ = connection.Write(append(append([]byte{0, 0, 4, typeReset, 0}, header[5:]...), 0, 0, 0, errorCode))
		}
	}
}

func TestNoHTTP2ResetRepeatsARequest(t *testing.T) {
	t.Parallel()
	for errorCode := range byte(14) {
		for _, body := range []string{"", "{}"} {
			var requestCount atomic.Int64
			server := httptest.NewUnstartedServer(nil)
			server.EnableHTTP2 = true
			server.Config.TLSNextProto = map[string]func(*http.Server, *tls.Conn, http.Handler){
				"h2": func(_ *http.Server, connection *tls.Conn, _ http.Handler) {
					resetStreams(connection, errorCode, &requestCount)
				},
			}
			server.StartTLS()
			caPath := filepath.Join(t.TempDir(), "ca.crt")
			require.NoError(t, os.WriteFile(caPath, pem.EncodeToMemory(&pem.Block{Type: "CERTIFICATE", Bytes: server.Certificate().Raw}), 0o600))
			client := require.Value(newUpstreamClient(&Config{}, ServerConfig{URL: server.URL, CAFile: caPath}))
			client.Timeout = 20 * time.Second
			_, err := client.Post(client.origin, "application/json", strings.NewReader(body)) //nolint:bodyclose // The request fails.
			if err == nil || errors.Is(err, errNotSent) || requestCount.Load() != 1 {
				t.Errorf("error code %d and body %q give %d requests and the error %v, expected one with an unknown effect", errorCode, body, requestCount.Load(), err)
			}
			server.Close()
			_, err = client.Post(client.origin, "application/json", strings.NewReader(body)) //nolint:bodyclose // The request fails.
			if !errors.Is(err, errNotSent) {
				t.Errorf("a stopped server gives the error %v, expected errNotSent", err)
			}
		}
	}
}

func TestConfiguredIdempotencyHeaderRepeatsNoRequest(t *testing.T) {
	f := newFixture(t)
	f.onUpstreamRequest = func(_ http.ResponseWriter, request *http.Request) {
		if request.Method != http.MethodGet {
			panic(http.ErrAbortHandler)
		}
	}
	gateway := f.startFaultyInstance(&faultyCluster{}, func(config *Config) { config.HTTP["api"].Headers["X-Idempotency-Key"] = "a" })
	gateway.requireStatus(statusForwarded, "GET /files/a")
	gateway.requireStatus(statusUnknown, approvedCall)
	f.requireCounts(1, 2)
}

func TestApprovalCoversOnlyOneValueOfAnyWildcard(t *testing.T) {
	f := newFixture(t)
	gateway := f.startFaultyInstance(&faultyCluster{}, func(config *Config) {
		config.HTTP["api"].Tools["drop"] = ToolConfig{Route: "POST /drop/{größe}", Action: "schema.migrate", Resource: `"` + f.prefix + `/a"`}
	})
	f.resolveEscalation(gateway.requireStatus(statusPending, "POST /drop/test").entry, true)
	gateway.requireStatus(statusPending, "POST /drop/production")
	gateway.requireStatus(statusForwarded, "POST /drop/test")
	f.requireCounts(2, 1)
}

func TestResponseOmitsThePathOfTheServerURL(t *testing.T) {
	const basePath = "/hooks/k3v9x7q2m5w8"
	f := newFixture(t)
	f.onUpstreamRequest = func(response http.ResponseWriter, request *http.Request) {
		response.Header().Set("Location", request.URL.Query().Get("location"))
		response.Header().Set("Link", fmt.Sprintf(`<%s/files?page=2>; rel="next", <https://docs.example/hooks>; rel="help"`, basePath))
		if request.URL.Query().Has("missing") {
			response.WriteHeader(http.StatusNotFound)
		}
		fmt.Fprint(response, request.URL.Path)
	}
	gateway := f.startFaultyInstance(&faultyCluster{}, func(config *Config) {
		server := config.HTTP["api"]
		server.URL, server.SecretPath = f.upstream.URL+basePath, new(true)
		config.HTTP["api"] = server
	})
	for location, expected := range map[string]string{
		basePath + "/runs/1": "/http/api/runs/1", f.upstream.URL + basePath + "?a": "/http/api?a", "runs/1": "runs/1", "https://cdn.example/a": "https://cdn.example/a",
		"https://other.example" + basePath: "https://other.example/hooks/REDACTED", "/login?next=" + basePath: "/login?next=/hooks/REDACTED",
	} {
		received := gateway.requireStatus(statusForwarded, "GET /files/a?missing&location="+location)
		requireEqual(t, received.header.Get("Location"), expected)
		requireEqual(t, received.header.Get("Link"), `</http/api/files?page=2>; rel="next", <https://docs.example/hooks>; rel="help"`)
		requireEqual(t, received.body, "/hooks/REDACTED/files/a")
	}
}

func TestLocationKeepsTheGatewaysOwnPath(t *testing.T) {
	paths, header := newPathTranslator(require.Value(parseServerURL("https://a.example/projects/billing-2027")), "/http/billing-2027"), http.Header{}
	paths.copyHeaders(header, http.Header{"Location": {"/projects/billing-2027/jobs/1"}})
	requireEqual(t, header.Get("Location"), "/http/billing-2027/jobs/1")
}

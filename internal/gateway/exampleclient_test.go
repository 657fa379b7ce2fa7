package gateway

import (
	"net/http"
	"net/http/httptest"
	"os"
	"os/exec"
	"sync/atomic"
	"testing"

	"github.com/pilgrim-cloud/declog/internal/require"
)

// V5-481.
func TestExampleClientFollowsNoRedirect(t *testing.T) {
	require.SkipIfShort(t)
	t.Parallel()
	if _, err := exec.LookPath("python3"); err != nil {
		t.Skipf("needs Python: %v", err)
	}
	for code, expectsSuccess := range map[int]bool{http.StatusCreated: true, http.StatusSeeOther: true, http.StatusFound: false, http.StatusTemporaryRedirect: false} {
		var requestCount atomic.Int64
		server := httptest.NewServer(http.HandlerFunc(func(response http.ResponseWriter, _ *http.Request) {
			requestCount.Add(1)
			response.Header().Set(statusHeader, string(statusForwarded))
			response.Header().Set("Location", "/status")
			response.WriteHeader(code)
		}))
		command := exec.CommandContext(t.Context(), "python3", "../../examples/gateway/call.py", http.MethodPost, server.URL, "{}")
		command.Env = append(os.Environ(), "ID_TOKEN=token", "no_proxy=127.0.0.1")
		output, err := command.CombinedOutput()
		if server.Close(); requestCount.Load() != 1 || (err == nil) != expectsSuccess {
			t.Errorf("the status %d gives %d requests and the error %v, expected 1 request and success=%t: %.300s", code, requestCount.Load(), err, expectsSuccess, output)
		}
	}
}

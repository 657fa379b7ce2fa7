package node

import (
	"fmt"
	"log/slog"
	"net/http"
	"net/http/httptest"
	"path/filepath"
	"strings"
	"testing"

	"github.com/cockroachdb/pebble/v2/vfs"

	"github.com/pilgrim-cloud/declog/genesis/genesistest"
	"github.com/pilgrim-cloud/declog/internal/require"
	"github.com/pilgrim-cloud/declog/internal/server/monitoring"
	pb "github.com/pilgrim-cloud/declog/proto/declog/v1"
	"github.com/pilgrim-cloud/declog/signing"
	"github.com/pilgrim-cloud/declog/signing/signingtest"
)

// Run sets the fields that outlive an epoch only after newNode has returned.
func TestMonitorDoesNotSampleAPartlyInitializedNode(t *testing.T) {
	fixture := genesistest.New(4, signingtest.Verifier{}, func(source *pb.Genesis) {
		for index, validator := range source.GetConfiguration().GetValidators() {
			validator.PeerAddress = fmt.Sprintf("127.0.0.1:%d", 1+index)
		}
	})
	config := Config{KeyFile: filepath.Join(t.TempDir(), "validator.key"), DataDirectory: "data"}
	require.NoError(t, signing.WriteKeyFile(config.KeyFile, fixture.ValidatorKeys[0]))
	monitor := monitoring.New()
	require.Value(newNode(config, fixture.Log, vfs.NewMem(), monitor, slog.New(slog.DiscardHandler)))

	response := httptest.NewRecorder()
	monitor.NewServer().Handler.ServeHTTP(response, httptest.NewRequestWithContext(t.Context(), http.MethodGet, "/readyz", nil))
	if response.Code != http.StatusServiceUnavailable || !strings.Contains(response.Body.String(), "validator is starting") {
		t.Errorf("/readyz answered %d %q, expected 503 and a starting validator", response.Code, response.Body)
	}
}

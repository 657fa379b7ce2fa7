package archive

import (
	"fmt"
	"net/http"
	"net/http/httptest"
	"os"
	"path/filepath"
	"testing"
	"time"

	"github.com/pilgrim-cloud/declog/internal/knownbug"
	"github.com/pilgrim-cloud/declog/internal/require"
)

// A validator reports a failing write only once Put has returned.
func TestHangingS3WriteFailsAsSoonAsAHangingRead(t *testing.T) {
	t.Parallel()
	server := httptest.NewServer(http.HandlerFunc(func(http.ResponseWriter, *http.Request) { <-t.Context().Done() }))
	t.Cleanup(server.Close)
	credentialsPath := filepath.Join(t.TempDir(), "credentials")
	require.NoError(t, os.WriteFile(credentialsPath, []byte("[default]\naws_access_key_id = test\naws_secret_access_key = test\n"), 0o600))
	bucket := require.Value(OpenS3Bucket(t.Context(), S3Config{URL: server.URL + "/store", Region: "us-east-1", CredentialsFile: credentialsPath}))
	result := make(chan error, 1)
	go func() { result <- bucket.Put("key", []byte{0}) }()
	const timeout = s3ReadTimeout + time.Second
	var violation error
	select {
	case err := <-result:
		if err == nil {
			t.Fatal("Put returned nil without a response, expected an error")
		}
	case <-time.After(timeout):
		violation = fmt.Errorf("the write has not failed after %v", timeout)
	}
	knownbug.ExpectFailure(t, "OE4", violation)
}

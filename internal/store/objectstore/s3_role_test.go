package objectstore

import (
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

// TestS3RoleCredentialsAreRenewed has one loopback server as the metadata service, the token service and the object store.
// Its first key has already expired, and each object holds the Authorization header of its request.
func TestS3RoleCredentialsAreRenewed(t *testing.T) {
	tokenPath := filepath.Join(t.TempDir(), "token")
	require.NoError(t, os.WriteFile(tokenPath, []byte("identity"), 0o600))
	t.Setenv("AWS_CONTAINER_CREDENTIALS_RELATIVE_URI", "")
	t.Setenv("AWS_CONTAINER_CREDENTIALS_FULL_URI", "")
	for keyPrefix, identityPath := range map[string]string{"instance": "", "identity": tokenPath} {
		t.Setenv("AWS_WEB_IDENTITY_TOKEN_FILE", identityPath)
		var issuedCount atomic.Int64
		issueKey := func(writer io.Writer, format, prefix string) {
			number := issuedCount.Add(1)
			_, _ = fmt.Fprintf(writer, format, fmt.Sprint(prefix, number), time.Now().Add(time.Duration(2*number-3)*time.Hour).UTC().Format(time.RFC3339))
		}
		server := httptest.NewServer(http.HandlerFunc(func(writer http.ResponseWriter, request *http.Request) {
			switch request.URL.Path {
			case "/latest/api/token", "/latest/meta-data/iam/security-credentials/":
				_, _ = io.WriteString(writer, "validator")
			case "/latest/meta-data/iam/security-credentials/validator":
				issueKey(writer, `{"Code":"Success","AccessKeyId":%q,"SecretAccessKey":"secret","Expiration":%q}`, "instance")
			case "/":
				issueKey(writer, `<AssumeRoleWithWebIdentityResponse xmlns="https://sts.amazonaws.com/doc/2011-06-15/"><AssumeRoleWithWebIdentityResult>
					<Credentials><AccessKeyId>%s</AccessKeyId><SecretAccessKey>secret</SecretAccessKey><Expiration>%s</Expiration></Credentials>
					</AssumeRoleWithWebIdentityResult></AssumeRoleWithWebIdentityResponse>`, request.FormValue("WebIdentityToken"))
			default:
				writer.Header().Set("Last-Modified", time.Now().UTC().Format(http.TimeFormat))
				_, _ = io.WriteString(writer, request.Header.Get("Authorization"))
			}
		}))
		t.Cleanup(server.Close)
		bucket := require.Value(OpenS3Bucket(t.Context(), S3Config{URL: server.URL + "/bucket", Region: "us-east-1", UseRole: true, RoleEndpoint: server.URL}))
		require.Value(bucket.Get("first"))
		for range 2 {
			if header := string(require.Value(bucket.Get("later"))); !strings.Contains(header, "Credential="+keyPrefix+"2/") {
				t.Errorf("Authorization is %q, expected the key %s2", header, keyPrefix)
			}
		}
	}
}

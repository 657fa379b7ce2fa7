package node_test

import (
	"context"
	"fmt"
	"net/http"
	"net/http/httptest"
	"os"
	"path/filepath"
	"testing"

	"github.com/cockroachdb/pebble/v2/vfs"

	"github.com/pilgrim-cloud/declog/internal/require"
	"github.com/pilgrim-cloud/declog/internal/server/node"
	"github.com/pilgrim-cloud/declog/internal/store/archive"
	"github.com/pilgrim-cloud/declog/internal/tomlfile"
	pb "github.com/pilgrim-cloud/declog/proto/declog/v1"
)

// credentialScript prints expired credentials, so each request runs it. It first runs the file "fault" beside it.
const credentialScript = `#!/bin/sh
fault="$(dirname "$0")/fault"
. "$fault"
echo '{"Version": 1, "AccessKeyId": "test", "SecretAccessKey": "test", "Expiration": "2001-01-01T00:00:00Z"}'
`

func TestEpochChangesWhileTheCredentialProcessIsFaulty(t *testing.T) {
	t.Parallel()
	for name, fault := range map[string]string{"fails": "exit 1", "hangs": `while [ -e "$fault" ]; do sleep 1; done`} {
		t.Run(name, func(t *testing.T) {
			t.Parallel()
			emptyStore := httptest.NewServer(http.HandlerFunc(func(response http.ResponseWriter, request *http.Request) {
				if request.URL.Query().Has("prefix") {
					fmt.Fprint(response, "<ListBucketResult/>")
				} else if request.Method == http.MethodGet {
					http.Error(response, "<Error><Code>NoSuchKey</Code></Error>", http.StatusNotFound)
				}
			}))
			t.Cleanup(emptyStore.Close)
			directory, deployment := t.TempDir(), createDeployment(t)
			writeFile := func(name, content string) string {
				require.NoError(t, os.WriteFile(filepath.Join(directory, name), []byte(content), 0o600))
				return filepath.Join(directory, name)
			}
			writeFile("fault", "")
			credentialsFile := writeFile("credentials", "[default]\ncredential_process = /bin/sh "+writeFile("script", credentialScript))
			config := require.Value(node.ReadConfig(deployment.GetNodeConfigPath(0)))
			config.Archive.S3 = &archive.S3Config{URL: emptyStore.URL + "/bucket", Region: "us-east-1", CredentialsFile: credentialsFile}
			require.NoError(t, tomlfile.Write(deployment.GetNodeConfigPath(0), config))
			ctx, cancel := context.WithTimeout(t.Context(), 2*testTimeout)
			defer cancel()
			c := startNodes(t, deployment, vfs.NewMem(), vfs.NewMem(), vfs.NewMem(), vfs.NewMem())
			waitForStatus(ctx, t, c, 0, (*pb.GetStatusResponse).GetReady)

			writeFile("fault", fault)
			changeEpoch(ctx, t, c, deployment)
			waitForStatus(ctx, t, c, 0, func(status *pb.GetStatusResponse) bool { return status.GetEpoch() == 2 && status.GetReady() })
		})
	}
}

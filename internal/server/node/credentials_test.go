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

	"github.com/pilgrim-cloud/declog/genesis"
	"github.com/pilgrim-cloud/declog/internal/lab/devnet"
	"github.com/pilgrim-cloud/declog/internal/require"
	"github.com/pilgrim-cloud/declog/internal/server/node"
	"github.com/pilgrim-cloud/declog/internal/store/objectstore"
	"github.com/pilgrim-cloud/declog/internal/tomlfile"
	pb "github.com/pilgrim-cloud/declog/proto/declog/v1"
)

// credentialScript prints expired credentials, so each request runs it. It first runs the file "fault" beside it.
const credentialScript = `#!/bin/sh
fault="$(dirname "$0")/fault"
. "$fault"
echo '{"Version": 1, "AccessKeyId": "test", "SecretAccessKey": "test", "Expiration": "2001-01-01T00:00:00Z"}'
`

// useCredentialProcess gives the validator with configPath an S3 store and credentialScript.
func useCredentialProcess(t *testing.T, configPath string) (setFault func(command string)) {
	emptyStore := httptest.NewServer(http.HandlerFunc(func(response http.ResponseWriter, request *http.Request) {
		if request.URL.Query().Has("prefix") {
			fmt.Fprint(response, "<ListBucketResult/>")
		} else if request.Method == http.MethodGet {
			http.Error(response, "<Error><Code>NoSuchKey</Code></Error>", http.StatusNotFound)
		}
	}))
	t.Cleanup(emptyStore.Close)
	directory := t.TempDir()
	writeFile := func(name, content string) string {
		require.NoError(t, os.WriteFile(filepath.Join(directory, name), []byte(content), 0o600))
		return filepath.Join(directory, name)
	}
	writeFile("fault", "")
	credentialsFile := writeFile("credentials", "[default]\ncredential_process = /bin/sh "+writeFile("script", credentialScript))
	config := require.Value(node.ReadConfig(configPath))
	config.Archive.S3 = &objectstore.S3Config{URL: emptyStore.URL + "/bucket", Region: "us-east-1", CredentialsFile: credentialsFile}
	require.NoError(t, tomlfile.Write(configPath, config))
	return func(command string) { writeFile("fault", command) }
}

func TestEpochChangesWhileTheCredentialProcessIsFaulty(t *testing.T) {
	require.SkipIfShort(t)
	t.Parallel()
	for name, fault := range map[string]string{"fails": "exit 1", "hangs": `while [ -e "$fault" ]; do sleep 1; done`} {
		t.Run(name, func(t *testing.T) {
			t.Parallel()
			deployment := createDeployment(t)
			setFault := useCredentialProcess(t, deployment.GetNodeConfigPath(0))
			ctx, cancel := context.WithTimeout(t.Context(), 2*testTimeout)
			defer cancel()
			c := startNodes(t, deployment, vfs.NewMem(), vfs.NewMem(), vfs.NewMem(), vfs.NewMem())
			waitForStatus(ctx, t, c, 0, (*pb.GetStatusResponse).GetReady)

			setFault(fault)
			changeEpoch(ctx, t, c, deployment)
			waitForStatus(ctx, t, c, 0, func(status *pb.GetStatusResponse) bool { return status.GetEpoch() == 2 && status.GetReady() })
		})
	}
}

func TestValidatorJoinsWhileItsCredentialProcessFails(t *testing.T) {
	require.SkipIfShort(t)
	t.Parallel()
	deployment := createDeployment(t)
	grown := *deployment
	operations := require.Value(deployment.PrepareMembershipChange(t.Context(), deployment.Log, devnet.MembershipEdit{AddedCount: 1}, func(next *genesis.Log) error {
		grown.Log = next
		return nil
	}))
	setFault, url := useCredentialProcess(t, grown.GetNodeConfigPath(4)), enableMonitoring(t, grown.GetNodeConfigPath(4))
	ctx, cancel := context.WithTimeout(t.Context(), 2*testTimeout)
	defer cancel()
	c := startNodes(t, &grown, vfs.NewMem(), vfs.NewMem(), vfs.NewMem(), vfs.NewMem(), vfs.NewMem())
	// Unlike the monitor, the API listens only after the credentials are loaded. It refuses a request without TLS.
	waitForResponse(t, "http://"+require.Value(node.ReadConfig(grown.GetNodeConfigPath(4))).APIListen, http.StatusBadRequest)

	setFault("exit 1")
	submitChange(ctx, t, c, deployment, operations...)
	waitForResponse(t, url+"/readyz", http.StatusOK)
}

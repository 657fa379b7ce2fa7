package cli

import (
	"context"
	"crypto/tls"
	"fmt"
	"net"
	"os"
	"os/exec"
	"path/filepath"
	"strings"
	"testing"
	"time"

	"github.com/pilgrim-cloud/declog/client"
	"github.com/pilgrim-cloud/declog/internal/lab/devnet"
	"github.com/pilgrim-cloud/declog/internal/lab/ports"
	"github.com/pilgrim-cloud/declog/internal/net/identity"
	"github.com/pilgrim-cloud/declog/internal/require"
	"github.com/pilgrim-cloud/declog/internal/server/node"
	"github.com/pilgrim-cloud/declog/internal/tomlfile"
	pb "github.com/pilgrim-cloud/declog/proto/declog/v1"
	"github.com/pilgrim-cloud/declog/signing"
)

// leakConnections sends request on each of count connections from dial, and keeps them until the test ends.
func leakConnections(t *testing.T, count int, request string, dial func() (net.Conn, error)) {
	for index := range count {
		connection, err := dial()
		if err == nil {
			t.Cleanup(func() { connection.Close() })
			require.NoError(t, connection.SetDeadline(time.Now().Add(20*time.Second)))
			fmt.Fprint(connection, request)
			_, err = connection.Read(make([]byte, 1))
		}
		if err != nil {
			t.Fatalf("connection %d got no response: %v", index, err)
		}
	}
}

// V6-4.
func TestLeakedConnectionsStopNoValidatorAndLockNoClientOut(t *testing.T) {
	require.SkipIfShort(t)
	const descriptorLimit, leakedCount = 400, 450
	deployment := require.Value(devnet.Create(t.Context(), devnet.Options{Directory: t.TempDir(), ValidatorCount: 4}))
	ctx, cancel := context.WithTimeout(t.Context(), 2*time.Minute)
	defer cancel()
	nodeConfig := require.Value(node.ReadConfig(deployment.GetNodeConfigPath(0)))
	nodeConfig.MonitoringListen = fmt.Sprint("127.0.0.1:", require.Value(ports.Reserve(1)))
	require.NoError(t, tomlfile.Write(deployment.GetNodeConfigPath(0), nodeConfig))
	logFile := require.Value(os.Create(filepath.Join(t.TempDir(), "node.log")))
	defer logFile.Close()
	for index := range 4 {
		script := fmt.Sprintf(`ulimit -n %d && exec "$0" node --config "$1"`, descriptorLimit)
		command := exec.CommandContext(ctx, "sh", "-c", script, os.Args[0], deployment.GetNodeConfigPath(index))
		command.Env, command.Stderr = append(os.Environ(), runsMainVariable+"=1"), logFile
		require.NoError(t, command.Start())
		t.Cleanup(func() { _ = command.Wait() }) // The end of ctx kills it.
	}
	clientConfig := require.Value(client.ReadConfig(deployment.GetClientConfigPath()))
	// An address that genesis lacks keeps the client from using other members.
	clientConfig.Endpoints = []string{strings.Replace(clientConfig.Endpoints[0], "127.0.0.1", "localhost", 1)}
	request := require.Value(client.ReadProposalFile(deployment.GetExamplePath("commit")))
	checkCommit := func(idempotencyKey string) {
		cluster := require.Value(client.Open(clientConfig))
		defer cluster.Close()
		request.IdempotencyKey = idempotencyKey
		if outcome := require.Value(cluster.Submit(ctx, request)).Outcome; outcome != pb.Outcome_OUTCOME_COMMITTED {
			t.Fatalf("the outcome of %s is %v, expected a commit", idempotencyKey, outcome)
		}
	}
	checkCommit("before")

	key := require.Value(signing.ReadKeyFile(clientConfig.KeyFile))
	tlsConfig := require.Value(identity.NewClientConfig(key, func([]byte) error { return nil }))
	dialer := &net.Dialer{Timeout: 20 * time.Second}
	leakConnections(t, leakedCount, "GET / HTTP/1.1\r\nHost: validator\r\n\r\n", func() (net.Conn, error) {
		return tls.DialWithDialer(dialer, "tcp", nodeConfig.APIListen, tlsConfig)
	})
	leakConnections(t, leakedCount, "GET /livez HTTP/1.1\r\nHost: validator\r\n\r\n", func() (net.Conn, error) {
		return dialer.Dial("tcp", nodeConfig.MonitoringListen)
	})
	checkCommit("after")
	if log := string(
		require.Value(os.ReadFile(logFile.Name())),
	); strings.Contains(log, "replica stopped") ||
		!strings.Contains(log, `owner="client admin"`) {
		t.Errorf("the validators have logged:\n%s\nexpected no stop, and a warning that names the client", log)
	}
}

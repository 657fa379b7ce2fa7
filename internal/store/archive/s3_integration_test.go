//go:build integration

package archive

import (
	"context"
	"fmt"
	"os"
	"os/exec"
	"path/filepath"
	"testing"
	"time"

	"github.com/minio/minio-go/v7"

	"github.com/pilgrim-cloud/declog/internal/lab/ports"
	"github.com/pilgrim-cloud/declog/internal/require"
)

// startSeaweedFS returns a function that opens a prefix of a new bucket.
func startSeaweedFS(t *testing.T) func(prefix string) Bucket {
	directory, s3Port := t.TempDir(), require.Value(ports.Reserve(1))
	identitiesPath, credentialsPath := filepath.Join(directory, "identities.json"), filepath.Join(directory, "credentials")
	identities := `{"identities": [{"name": "test", "credentials": [{"accessKey": "key", "secretKey": "secret"}], "actions": ["Admin", "Read", "Write", "List"]}]}`
	require.NoError(t, os.WriteFile(identitiesPath, []byte(identities), 0o600))
	require.NoError(t, os.WriteFile(credentialsPath, []byte("[default]\naws_access_key_id = key\naws_secret_access_key = secret\n"), 0o600))
	arguments := []string{"server", "-dir=" + directory, "-ip=127.0.0.1", "-ip.bind=127.0.0.1", "-master.volumeSizeLimitMB=64", "-volume.max=100",
		"-master.telemetry=false", "-s3", "-s3.config=" + identitiesPath, fmt.Sprint("-s3.port=", s3Port), "-s3.port.iceberg=0"}
	for _, name := range []string{"master.port", "master.port.grpc", "volume.port", "volume.port.grpc", "filer.port", "filer.port.grpc", "s3.port.grpc"} {
		arguments = append(arguments, fmt.Sprintf("-%s=%d", name, require.Value(ports.Reserve(1))))
	}
	ctx, cancel := context.WithCancel(context.WithoutCancel(t.Context()))
	server := exec.CommandContext(ctx, "weed", arguments...)
	server.Dir, server.Stderr = directory, t.Output()
	require.NoError(t, server.Start())
	t.Cleanup(func() {
		cancel()
		_ = server.Wait() // It reports the signal.
	})

	openPrefix := func(prefix string) Bucket {
		return require.Value(OpenS3Bucket(ctx, S3Config{URL: fmt.Sprintf("http://127.0.0.1:%d/declog/%s", s3Port, prefix), CredentialsFile: credentialsPath}))
	}
	probe := openPrefix("probe").(*s3Bucket)
	for deadline := time.Now().Add(stallTimeout); ; time.Sleep(200 * time.Millisecond) {
		_ = probe.client.MakeBucket(ctx, probe.name, minio.MakeBucketOptions{}) // It fails once the bucket exists.
		if err := probe.Put("ready", []byte("ready")); err == nil {
			return openPrefix
		} else if time.Now().After(deadline) {
			t.Fatalf("SeaweedFS did not start: %v", err)
		}
	}
}

func TestS3(t *testing.T) {
	openPrefix := startSeaweedFS(t)
	checkBucket(t, openPrefix("contract"))

	c := newCluster(t, clusterOptions{
		workloadShape: workloadShape{validatorCount: 7, attemptsPerBlock: 40, evidenceBytes: 12_500}, runningCount: 7, segmentBytes: 4 << 20, snapshotInterval: 16,
	})
	for _, n := range c.nodes {
		n.bucket.Bucket = openPrefix(fmt.Sprint("validator-", n.index))
	}
	c.appendBlocks(120, 30)
	lost := c.nodes[:2]
	for _, n := range lost {
		n.stop()
		n.bucket.Bucket = openPrefix(fmt.Sprint("replacement-", n.index))
		n.eraseDisk()
	}
	c.waitUntilRestored(lost)
	// Only the restored objects and one original remain.
	for _, n := range c.nodes[2:6] {
		n.stop()
	}
	endIndex := c.getSealedCheckpoint().GetLogSize()
	t.Logf("receipt: %s", measureLatency(t, endIndex, lost[0].checkSealedReceipt))
	t.Logf("evidence: %s", measureLatency(t, endIndex, lost[0].checkEvidence))
}

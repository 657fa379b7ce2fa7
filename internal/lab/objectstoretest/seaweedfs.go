package objectstoretest

import (
	"context"
	"fmt"
	"os"
	"os/exec"
	"path/filepath"
	"testing"
	"time"

	"github.com/minio/minio-go/v7"
	"github.com/minio/minio-go/v7/pkg/credentials"

	"github.com/pilgrim-cloud/declog/internal/lab/ports"
	"github.com/pilgrim-cloud/declog/internal/require"
	"github.com/pilgrim-cloud/declog/internal/store/objectstore"
)

const startTimeout = 2 * time.Minute

// StartSeaweedFS returns a function that opens a prefix of a new bucket.
func StartSeaweedFS(t *testing.T) func(prefix string) objectstore.Bucket {
	config, _ := StartSeaweedFSServer(t)
	return func(prefix string) objectstore.Bucket {
		prefixed := config
		prefixed.URL += "/" + prefix
		return require.Value(objectstore.OpenS3Bucket(context.WithoutCancel(t.Context()), prefixed))
	}
}

// StartSeaweedFSServer returns the configuration of a new bucket, and a client that may create others.
func StartSeaweedFSServer(t testing.TB) (objectstore.S3Config, *minio.Client) {
	directory, s3Port := t.TempDir(), require.Value(ports.Reserve(1))
	identitiesPath, credentialsPath := filepath.Join(directory, "identities.json"), filepath.Join(directory, "credentials")
	identities := `{"identities": [{"name": "test", "credentials": [{"accessKey": "key", "secretKey": "secret"}], "actions": ["Admin", "Read", "Write", "List"]}]}`
	require.NoError(t, os.WriteFile(identitiesPath, []byte(identities), 0o600))
	require.NoError(t, os.WriteFile(credentialsPath, []byte("[default]\naws_access_key_id = key\naws_secret_access_key = secret\n"), 0o600))
	arguments := []string{"server", "-dir=" + directory, "-ip=127.0.0.1", "-ip.bind=127.0.0.1", "-master.volumeSizeLimitMB=64", "-volume.max=100",
		"-volume.minFreeSpace=256MiB", // The default of 1% refuses all writes with gigabytes free.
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

	config := objectstore.S3Config{URL: fmt.Sprintf("http://127.0.0.1:%d/declog", s3Port), CredentialsFile: credentialsPath}
	probe := require.Value(objectstore.OpenS3Bucket(ctx, config))
	client := require.Value(minio.New(fmt.Sprint("127.0.0.1:", s3Port), &minio.Options{Creds: credentials.NewStaticV4("key", "secret", ""), MaxRetries: 1}))
	for deadline := time.Now().Add(startTimeout); ; time.Sleep(200 * time.Millisecond) {
		_ = client.MakeBucket(ctx, "declog", minio.MakeBucketOptions{}) // It fails once the bucket exists.
		if err := probe.Put("ready", []byte("ready")); err == nil {
			return config, client
		} else if time.Now().After(deadline) {
			t.Fatalf("SeaweedFS did not start: %v", err)
		}
	}
}

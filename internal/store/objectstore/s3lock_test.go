//go:build integration

package objectstore_test

import (
	"fmt"
	"strings"
	"testing"

	"github.com/minio/minio-go/v7"

	"github.com/pilgrim-cloud/declog/internal/lab/objectstoretest"
	"github.com/pilgrim-cloud/declog/internal/require"
	"github.com/pilgrim-cloud/declog/internal/store/objectstore"
)

func TestOnlyShardsAreLockedInAVersionedBucket(t *testing.T) {
	config, client := objectstoretest.StartSeaweedFSServer(t)
	config.LockMode, config.LockDays, config.StorageClass = "compliance", 1, "STANDARD_IA"
	requireProblem := func(expected string) {
		t.Helper()
		if problems, err := objectstore.ListSettingsProblems(t.Context(), config); err != nil || len(problems) != 1 || !strings.Contains(fmt.Sprint(problems), expected) {
			t.Errorf("problems are %v with error %v, expected %q", problems, err, expected)
		}
	}
	requireProblem("has no Object Lock")
	config.URL += "-locked"
	requireProblem("does not exist")
	const name = "declog-locked"
	require.NoError(t, client.MakeBucket(t.Context(), name, minio.MakeBucketOptions{ObjectLocking: true}))
	requireProblem("expires noncurrent versions")

	bucket := require.Value(objectstore.OpenS3Bucket(t.Context(), config))
	objectstoretest.CheckBucket(t, bucket)
	for key, isShard := range map[string]bool{"locks/1-shard-2": true, "locks/anchor-0": false} {
		require.NoError(t, bucket.Put(key, []byte("content")))
		object := require.Value(client.StatObject(t.Context(), name, key, minio.StatObjectOptions{}))
		err := client.RemoveObject(t.Context(), name, key, minio.RemoveObjectOptions{VersionID: object.VersionID})
		if class := object.Metadata.Get("X-Amz-Storage-Class"); (err != nil) != isShard || (class == config.StorageClass) != isShard {
			t.Errorf("%s has the storage class %q, and the deletion of its version gives the error %v", key, class, err)
		}
	}
}

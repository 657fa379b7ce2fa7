//go:build integration

package objectstore_test

import (
	"fmt"
	"testing"

	"github.com/minio/minio-go/v7"

	"github.com/pilgrim-cloud/declog/internal/lab/objectstoretest"
	"github.com/pilgrim-cloud/declog/internal/require"
	"github.com/pilgrim-cloud/declog/internal/store/objectstore"
)

// The server has no transitions, so an upload of the same content with another class stands in for one.
func TestVersionFollowsTheContentButNotTheStorageClass(t *testing.T) {
	t.Parallel()
	const directory, key, objectCount = "log/000000000", "log/000000000/7-shard-2", 1010
	config, client := objectstoretest.StartSeaweedFSServer(t)
	warm := require.Value(objectstore.OpenS3Bucket(t.Context(), config))
	config.StorageClass = "GLACIER_IR"
	cold := require.Value(objectstore.OpenS3Bucket(t.Context(), config))
	for number := range objectCount { // They need two pages.
		require.NoError(t, warm.Put(fmt.Sprintf("%s/%d-shard-2", directory, number), []byte("content")))
	}
	versions := require.Value(warm.ListVersions(directory))
	require.NoError(t, cold.Put(key, []byte("content")))
	object := require.Value(client.StatObject(t.Context(), "declog", key, minio.StatObjectOptions{}))
	class, version := object.Metadata.Get("X-Amz-Storage-Class"), require.Value(warm.ListVersions(directory))[key]
	if len(versions) != objectCount || class != "GLACIER_IR" || version != versions[key] {
		t.Errorf("%d objects are listed, and one in class %q has version %q, expected %d and %q",
			len(versions), class, version, objectCount, versions[key])
	}
	if part := require.Value(warm.GetRange(key, 3, 4)); string(part) != "tent" {
		t.Errorf("a range of the cold object is %q, expected %q", part, "tent")
	}
	require.NoError(t, cold.Put(key, []byte("CONTENT")))
	if version := require.Value(warm.ListVersions(directory))[key]; version == versions[key] {
		t.Errorf("other content of the same size has version %q, expected another one", version)
	}
}

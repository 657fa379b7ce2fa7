// Package objectstoretest has an S3 server for tests, and the test of the contract of a Bucket.
package objectstoretest

import (
	"errors"
	"io"
	"io/fs"
	"slices"
	"testing"

	"github.com/pilgrim-cloud/declog/internal/require"
	"github.com/pilgrim-cloud/declog/internal/store/objectstore"
)

// CheckBucket tests the contract of an empty Bucket.
func CheckBucket(t *testing.T, bucket objectstore.Bucket) {
	for key, content := range map[string]string{"log/0/b": "old", "log/0/a": "0123456789", "log/01/c": "other directory"} {
		require.NoError(t, bucket.Put(key, []byte(content)))
	}
	require.NoError(t, bucket.Put("log/0/b", []byte("new")))
	if content, part := require.Value(bucket.Get("log/0/b")), require.Value(bucket.GetRange("log/0/a", 7, 3)); string(content) != "new" || string(part) != "789" {
		t.Errorf("Get returned %q and GetRange %q", content, part)
	}
	for _, offset := range []uint64{8, 10, 11} {
		if _, err := bucket.GetRange("log/0/a", offset, 3); !errors.Is(err, io.ErrUnexpectedEOF) {
			t.Errorf("GetRange at offset %d gives %v, expected io.ErrUnexpectedEOF", offset, err)
		}
	}
	if keys, none := require.Value(bucket.List("log/0")), require.Value(bucket.List("log/2")); !slices.Equal(keys, []string{"log/0/a", "log/0/b"}) || len(none) > 0 {
		t.Errorf("List returned %q and %q", keys, none)
	}
	versions := require.Value(bucket.ListVersions("log/0"))
	require.NoError(t, bucket.Put("log/0/b", []byte("longer")))
	if later := require.Value(bucket.ListVersions("log/0")); len(later) != 2 ||
		later["log/0/a"] != versions["log/0/a"] ||
		later["log/0/b"] == versions["log/0/b"] {
		t.Errorf("ListVersions returned %q and then %q, expected another version of only log/0/b", versions, later)
	}
	require.NoError(t, bucket.Delete("log/0/a"))
	_, getErr := bucket.Get("log/0/a")
	if _, rangeErr := bucket.GetRange("log/0/a", 0, 1); !errors.Is(getErr, fs.ErrNotExist) || !errors.Is(rangeErr, fs.ErrNotExist) {
		t.Errorf("reads of a deleted object give %v and %v, expected fs.ErrNotExist", getErr, rangeErr)
	}
}

package archive

import (
	"errors"
	"io"
	"io/fs"
	"path/filepath"
	"slices"
	"strings"
	"testing"

	"github.com/cockroachdb/pebble/v2/vfs"

	"github.com/pilgrim-cloud/declog/internal/require"
	"github.com/pilgrim-cloud/declog/internal/storage"
)

// checkBucket tests the contract of an empty Bucket.
func checkBucket(t *testing.T, bucket Bucket) {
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
	require.NoError(t, bucket.Delete("log/0/a"))
	_, getErr := bucket.Get("log/0/a")
	if _, rangeErr := bucket.GetRange("log/0/a", 0, 1); !errors.Is(getErr, fs.ErrNotExist) || !errors.Is(rangeErr, fs.ErrNotExist) {
		t.Errorf("reads of a deleted object give %v and %v, expected fs.ErrNotExist", getErr, rangeErr)
	}
}

func TestDirectoryBucket(t *testing.T) {
	checkBucket(t, storage.NewObjectDirectory(vfs.Default, filepath.Join(t.TempDir(), "new", "archive")))
}

func TestDirectoryBucketSurvivesPowerLoss(t *testing.T) {
	files := vfs.NewCrashableMem()
	require.NoError(t, storage.NewObjectDirectory(files, "/data/archive").Put("log/0/a", []byte("content")))
	if content, err := storage.NewObjectDirectory(files.CrashClone(vfs.CrashCloneCfg{}), "/data/archive").Get("log/0/a"); string(content) != "content" {
		t.Errorf("the object is %q after a power loss, error %v", content, err)
	}
}

func TestOpenS3BucketNamesTheMistake(t *testing.T) {
	for _, name := range []string{"AWS_ACCESS_KEY_ID", "AWS_ACCESS_KEY"} {
		t.Setenv(name, "")
	}
	for expected, config := range map[string]S3Config{
		"expected https://HOST/BUCKET": {URL: "s3://bucket"},
		"credentials_file:":            {URL: "http://127.0.0.1:1/bucket", CredentialsFile: filepath.Join(t.TempDir(), "absent")},
		"no access key":                {URL: "http://127.0.0.1:1/bucket"},
	} {
		if _, err := OpenS3Bucket(t.Context(), config); err == nil || !strings.Contains(err.Error(), expected) {
			t.Errorf("%+v gives %v, expected an error with %q", config, err, expected)
		}
	}
}

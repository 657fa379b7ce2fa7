package objectstore_test

import (
	"io"
	"net/http"
	"net/http/httptest"
	"path"
	"path/filepath"
	"strconv"
	"strings"
	"testing"
	"time"

	"github.com/cockroachdb/pebble/v2/vfs"

	"github.com/pilgrim-cloud/declog/internal/lab/objectstoretest"
	"github.com/pilgrim-cloud/declog/internal/require"
	"github.com/pilgrim-cloud/declog/internal/store/objectstore"
	"github.com/pilgrim-cloud/declog/internal/store/storage"
)

func TestDirectoryBucket(t *testing.T) {
	objectstoretest.CheckBucket(t, storage.NewObjectDirectory(vfs.Default, filepath.Join(t.TempDir(), "new", "archive")))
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
	for expected, config := range map[string]objectstore.S3Config{
		"expected https://HOST/BUCKET": {URL: "s3://bucket"},
		"credentials_file:":            {URL: "http://127.0.0.1:1/bucket", CredentialsFile: filepath.Join(t.TempDir(), "absent")},
		"exclude each other":           {URL: "http://127.0.0.1:1/bucket", CredentialsFile: "file", UseRole: true, RoleEndpoint: "http://127.0.0.1:1"},
		"requires use_role":            {URL: "http://127.0.0.1:1/bucket", RoleEndpoint: "http://127.0.0.1:1"},
		"no access key":                {URL: "http://127.0.0.1:1/bucket"},
	} {
		if _, err := objectstore.OpenS3Bucket(t.Context(), config); err == nil || !strings.Contains(err.Error(), expected) {
			t.Errorf("%+v gives %v, expected an error with %q", config, err, expected)
		}
	}
}

func TestS3ReadErrorsAreLossesOnlyIfTheServerSaysSo(t *testing.T) {
	t.Setenv("AWS_ACCESS_KEY_ID", "key")
	t.Setenv("AWS_SECRET_ACCESS_KEY", "secret")
	responses := map[string]struct {
		status              int
		body                string
		missingBodyBytes    int
		isExpectedToBeALoss bool
	}{
		"broken-connection": {status: http.StatusPartialContent, body: "01", missingBodyBytes: 2},
		"range-ignored":     {status: http.StatusOK, body: "0123456789"},
		"throttled":         {status: http.StatusServiceUnavailable, body: "<Error><Code>SlowDown</Code></Error>"},
		"denied":            {status: http.StatusForbidden, body: "<Error><Code>AccessDenied</Code></Error>"},
		"short-object":      {status: http.StatusPartialContent, body: "01", isExpectedToBeALoss: true},
		"no-key":            {status: http.StatusNotFound, body: "<Error><Code>NoSuchKey</Code></Error>", isExpectedToBeALoss: true},
		"no-bucket":         {status: http.StatusNotFound, body: "<Error><Code>NoSuchBucket</Code></Error>", isExpectedToBeALoss: true},
	}
	server := httptest.NewServer(http.HandlerFunc(func(writer http.ResponseWriter, request *http.Request) {
		response := responses[path.Base(request.URL.Path)]
		writer.Header().Set("Last-Modified", time.Now().UTC().Format(http.TimeFormat))
		writer.Header().Set("Content-Length", strconv.Itoa(len(response.body)+response.missingBodyBytes))
		writer.WriteHeader(response.status)
		_, _ = io.WriteString(writer, response.body)
	}))
	defer server.Close()
	bucket := require.Value(objectstore.OpenS3Bucket(t.Context(), objectstore.S3Config{URL: server.URL + "/bucket", Region: "us-east-1"}))
	for key, response := range responses {
		if _, err := bucket.GetRange(key, 0, 4); err == nil || objectstore.IsLoss(err) != response.isExpectedToBeALoss {
			t.Errorf("reading %s gives %v, expected an error for which isLoss is %t", key, err, response.isExpectedToBeALoss)
		}
	}
}

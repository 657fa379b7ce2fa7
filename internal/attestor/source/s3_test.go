//go:build integration

package source_test

import (
	"flag"
	"fmt"
	"net/http"
	"net/http/httptest"
	"net/http/httputil"
	"strings"
	"sync/atomic"
	"testing"
	"time"

	"github.com/minio/minio-go/v7"
	"golang.org/x/sync/errgroup"

	"github.com/pilgrim-cloud/declog/internal/attestor/source"
	"github.com/pilgrim-cloud/declog/internal/lab/objectstoretest"
	"github.com/pilgrim-cloud/declog/internal/require"
	"github.com/pilgrim-cloud/declog/justification"
	pb "github.com/pilgrim-cloud/declog/proto/declog/v1"
)

var objectCount = flag.Int("object-count", 1001, "objects in each bucket of TestS3Source/pages, which logs the time of each query")

func queryS3(t *testing.T, config source.S3Config, kind, path string) (string, error) {
	change := require.Value(justification.ParseChange(&pb.Change{Resource: "bucket/" + path, Content: "{}"}))
	stores := []source.StoreConfig{{ID: "all", Resources: []string{"bucket"}}}
	answer, err := require.Value(source.Open(source.Config{S3: []source.S3Config{config}, Stores: stores})).AnswerQuery(t.Context(), source.Query{Kind: kind, Change: change, Time: time.Now()})
	return fmt.Sprint(answer.Records), err
}

func assertRecord(t *testing.T, config source.S3Config, kind, path, expected string) {
	t.Helper()
	start := time.Now()
	if records, err := queryS3(t, config, kind, path); err != nil || !strings.Contains(records, expected) {
		t.Errorf("%s of %s is %s with error %v, expected %s", kind, path, records, err, expected)
	}
	t.Logf("%s of %s took %s", kind, path, time.Since(start).Round(time.Millisecond))
}

func TestS3Source(t *testing.T) {
	server, store := objectstoretest.StartSeaweedFSServer(t)
	ctx, config := t.Context(), source.S3Config{URL: store.EndpointURL().String(), Region: "us-east-1", CredentialsFile: server.CredentialsFile, Backup: "backups"}
	putObject := func(path, content string) error {
		bucket, key, _ := strings.Cut(path, "/")
		_, err := store.PutObject(ctx, bucket, key, strings.NewReader(content), int64(len(content)), minio.PutObjectOptions{})
		return err
	}
	for _, bucket := range []string{"backups", "plain", "locked"} {
		require.NoError(t, store.MakeBucket(ctx, bucket, minio.MakeBucketOptions{ObjectLocking: bucket == "locked"}))
		require.NoError(t, putObject(bucket+"/one", "old"))
	}

	t.Run("any failed request is an error", func(t *testing.T) {
		for _, kind := range []string{"backup", "hold-status"} {
			for failedNumber, hasFailed := int64(1), true; hasFailed; failedNumber++ {
				var requestCount atomic.Int64
				proxy := httptest.NewServer(http.HandlerFunc(func(response http.ResponseWriter, request *http.Request) {
					if requestCount.Add(1) == failedNumber {
						response.WriteHeader(http.StatusForbidden)
					} else {
						httputil.NewSingleHostReverseProxy(store.EndpointURL()).ServeHTTP(response, request)
					}
				}))
				proxied := config
				proxied.URL = proxy.URL
				records, err := queryS3(t, proxied, kind, "locked/one")
				proxy.Close()
				if hasFailed = requestCount.Load() >= failedNumber; hasFailed != (err != nil) || !hasFailed && failedNumber < 4 {
					t.Errorf("%s: request %d of %d fails, and the answer is %s with error %v", kind, failedNumber, requestCount.Load(), records, err)
				}
			}
		}
	})

	t.Run("options", func(t *testing.T) {
		require.NoError(t, putObject("locked/one", "new"))
		require.NoError(t, putObject("backups/locked/one", "NEW"))
		edited := config
		edited.IgnoreETags = true
		assertRecord(t, edited, "backup", "locked/one", `"missing_count":1`)
		edited.IgnoreNoncurrentVersions = true
		assertRecord(t, edited, "backup", "locked/one", "verified")
		edited.IgnoreETags = false
		assertRecord(t, edited, "backup", "locked/one", "incomplete")
	})

	t.Run("pages", func(t *testing.T) {
		var uploads errgroup.Group
		uploads.SetLimit(16)
		for index := range *objectCount {
			for _, root := range []string{"plain", "locked", "backups/plain"} {
				uploads.Go(func() error { return putObject(fmt.Sprintf("%s/many/%07d", root, index), "data") })
			}
		}
		require.NoError(t, uploads.Wait())
		assertRecord(t, config, "backup", "plain/many", "verified")
		assertRecord(t, config, "hold-status", "plain/many", `"holds":[]`)
		assertRecord(t, config, "hold-status", "locked/many", `"holds":[]`)
		lastKey := fmt.Sprintf("many/%07d", *objectCount-1)
		require.NoError(t, store.RemoveObject(ctx, "backups", "plain/"+lastKey, minio.RemoveObjectOptions{}))
		require.NoError(t, store.PutObjectLegalHold(ctx, "locked", lastKey, minio.PutObjectLegalHoldOptions{Status: new(minio.LegalHoldEnabled)}))
		assertRecord(t, config, "backup", "plain/many", `"first_missing":"`+lastKey)
		assertRecord(t, config, "hold-status", "locked/many", "legal hold on "+lastKey)
		limited := config
		limited.MaxObjects = *objectCount - 1
		_, err := queryS3(t, limited, "backup", "plain/many")
		require.ErrorContains(t, err, "more than max_objects")
	})
}

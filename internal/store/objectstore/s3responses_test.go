package objectstore

import (
	"fmt"
	"net/http"
	"net/http/httptest"
	"testing"

	"github.com/pilgrim-cloud/declog/internal/require"
)

func TestUnexpectedBodyUnderStatus200IsAnError(t *testing.T) {
	setAccessKey(t)
	for body, expected := range map[string]struct{ isListing, isWrite bool }{
		"<ListBucketResult><IsTruncated>false</IsTruncated></ListBucketResult>": {isListing: true},
		"": {isWrite: true},
		"<Error><Code>InternalError</Code></Error>": {},
		"<html><body>Sign in</body></html>":         {},
		"<ListBucketResult><Contents>":              {},
	} {
		server := httptest.NewServer(http.HandlerFunc(func(response http.ResponseWriter, _ *http.Request) { fmt.Fprint(response, body) }))
		bucket := require.Value(OpenS3Bucket(t.Context(), S3Config{URL: server.URL + "/archive", Region: "r"}))
		_, listErr := bucket.List("log")
		putErr := bucket.Put("log/a", []byte("content"))
		if server.Close(); (listErr == nil) != expected.isListing || (putErr == nil) != expected.isWrite || IsLoss(listErr) {
			t.Errorf("with the body %q, List returns %v and Put %v, expected %+v", body, listErr, putErr, expected)
		}
	}
}

func TestErrorUnderStatus200IsNoTruncatedObject(t *testing.T) {
	setAccessKey(t)
	server := httptest.NewServer(http.HandlerFunc(func(response http.ResponseWriter, _ *http.Request) {
		response.Header().Set("Last-Modified", "Mon, 02 Jan 2006 15:04:05 GMT")
		fmt.Fprint(response, `<?xml version="1.0"?><Error><Code>InternalError</Code></Error>`)
	}))
	defer server.Close()
	if _, err := require.Value(OpenS3Bucket(t.Context(), S3Config{URL: server.URL + "/archive", Region: "r"})).GetRange("log/a", 0, 1000); err == nil || IsLoss(err) {
		t.Errorf("GetRange returns %v, expected an error that is no loss", err)
	}
}

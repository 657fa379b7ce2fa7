package objectstore

import (
	"bytes"
	"context"
	"encoding/xml"
	"fmt"
	"io"
	"net/http"
	"slices"
	"strings"
)

// maxDocumentBytes bounds a listing's page or a bucket's setting. A page of 1,000 keys has less than 2 MiB.
const maxDocumentBytes = 16 << 20

// rootElementsByQuery has the root elements of the documents that each query of a bucket can return.
var rootElementsByQuery = map[string][]string{
	"list-type": {"ListBucketResult"}, "lifecycle": {"LifecycleConfiguration"}, "versioning": {"VersioningConfiguration"},
	"object-lock": {"ObjectLockConfiguration"},
	"location":    {"LocationConstraint", "CreateBucketConfiguration"}, // SeaweedFS returns the second.
}

type documentKey struct{}

// withDocumentCopy makes a request with the returned context store its checked response in document.
func withDocumentCopy(ctx context.Context, document *[]byte) context.Context {
	return context.WithValue(ctx, documentKey{}, document)
}

// checkingTransport turns a successful status with an unexpected body into an error. S3 can report a failure under status 200,
// as can a proxy, and the client library would take any XML document for an empty listing, and any body for a stored object.
type checkingTransport struct{ http.RoundTripper }

func (t checkingTransport) RoundTrip(request *http.Request) (*http.Response, error) {
	response, err := t.RoundTripper.RoundTrip(request)
	isForStore := strings.HasPrefix(request.Header.Get("Authorization"), "AWS4-") // The requests for a role's credentials are not signed.
	if err != nil || !isForStore || response.StatusCode != http.StatusOK || request.Method == http.MethodHead {
		return response, err
	}
	var expectedRoots []string
	for query, roots := range rootElementsByQuery {
		if request.URL.Query().Has(query) {
			expectedRoots = roots
		}
	}
	if request.Method == http.MethodGet && expectedRoots == nil { // The callers verify the content of an object.
		return response, nil
	}
	defer response.Body.Close()
	body, err := io.ReadAll(io.LimitReader(response.Body, maxDocumentBytes))
	if err != nil {
		return nil, err
	}
	var document struct{ XMLName xml.Name }
	if expectedRoots == nil && len(bytes.TrimSpace(body)) > 0 || expectedRoots != nil && (xml.Unmarshal(body, &document) != nil || !slices.Contains(expectedRoots, document.XMLName.Local)) {
		return nil, fmt.Errorf("the response has status 200, but the unexpected body %.200q", body)
	}
	if copied, isRequested := request.Context().Value(documentKey{}).(*[]byte); isRequested {
		*copied = body
	}
	response.Body = io.NopCloser(bytes.NewReader(body))
	return response, nil
}

// isErrorDocument reports whether the body of an object is an error of S3. It could otherwise count as a truncated object.
func isErrorDocument(body []byte) bool {
	var document struct {
		XMLName xml.Name `xml:"Error"`
		Code    string
	}
	return bytes.HasPrefix(body, []byte("<")) && xml.Unmarshal(body, &document) == nil && document.Code != ""
}

package source

import (
	"bytes"
	"encoding/xml"
	"errors"
	"fmt"
	"io"
	"net/http"
	"slices"
)

// s3RootElements holds the root element of a response, by the query parameter that selects the operation.
var s3RootElements = map[string]string{
	"list-type": "ListBucketResult", "versions": "ListVersionsResult", "versioning": "VersioningConfiguration", "tagging": "Tagging",
	"object-lock": "ObjectLockConfiguration", "legal-hold": "LegalHold", "retention": "Retention",
}

// s3Transport refuses a successful response unless it is the complete document of its operation.
// minio-go decodes any XML as an empty listing, including the Error that S3 may send with status 200.
type s3Transport struct{ http.RoundTripper }

func (t s3Transport) RoundTrip(request *http.Request) (*http.Response, error) {
	var expectedRoot string
	for name := range request.URL.Query() {
		if root, isOperation := s3RootElements[name]; isOperation {
			expectedRoot = root
		}
	}
	response, err := t.RoundTripper.RoundTrip(request)
	if err != nil || expectedRoot == "" || response.StatusCode >= http.StatusMultipleChoices { // The other requests are for credentials or a region.
		return response, err
	}
	defer response.Body.Close()
	body, err := readResponse(response)
	if err == nil {
		err = checkS3Document(body, expectedRoot)
	}
	if err != nil {
		return nil, err
	}
	if tagging, isRequested := request.Context().Value(taggingKey{}).(*s3Tagging); isRequested && expectedRoot == s3RootElements["tagging"] {
		if err := xml.Unmarshal(body, tagging); err != nil {
			return nil, err
		}
		body = []byte("<Tagging><TagSet/></Tagging>")
	}
	checked := *response
	checked.Body = io.NopCloser(bytes.NewReader(body))
	return &checked, nil
}

// taggingKey is the context key of the *s3Tagging into which s3Transport moves a bucket's tags.
// minio-go would refuse all tags if MinIO's server could not have written one of them.
type taggingKey struct{}

type s3Tagging struct {
	Tags []struct{ Key, Value string } `xml:"TagSet>Tag"`
}

// s3ListedObject has the elements on which a comparison depends, whatever ignore_etags is.
type s3ListedObject struct{ Key, LastModified, Size string }

func checkS3Document(body []byte, expectedRoot string) error {
	var document struct {
		XMLName           xml.Name
		Code, IsTruncated string
		Contents, Version []s3ListedObject
		CommonPrefixes    []struct{ Prefix string }
	}
	isIncomplete := func(object s3ListedObject) bool {
		return object.Key == "" || object.LastModified == "" || object.Size == ""
	}
	switch err := xml.Unmarshal(body, &document); {
	case err != nil:
		return fmt.Errorf("the response is not a complete XML document: %w", err)
	case document.XMLName.Local != expectedRoot:
		return fmt.Errorf("the response has the root element %.100q and the error code %.100q, expected %s", document.XMLName.Local, document.Code, expectedRoot)
	case expectedRoot != s3RootElements["list-type"] && expectedRoot != s3RootElements["versions"]:
		return nil
	case document.IsTruncated == "":
		return errors.New("the listing has no IsTruncated")
	case len(document.CommonPrefixes) > 0:
		return errors.New("the listing has CommonPrefixes in place of objects, although the request has no delimiter")
	case slices.ContainsFunc(slices.Concat(document.Contents, document.Version), isIncomplete):
		return errors.New("the listing has an object without Key, LastModified or Size")
	}
	return nil
}

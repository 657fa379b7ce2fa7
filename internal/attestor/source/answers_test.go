package source

import (
	"context"
	"fmt"
	"maps"
	"net/http"
	"net/http/httptest"
	"os"
	"path/filepath"
	"strings"
	"testing"
	"time"

	"github.com/pilgrim-cloud/declog/internal/require"
	"github.com/pilgrim-cloud/declog/justification"
	pb "github.com/pilgrim-cloud/declog/proto/declog/v1"
)

type mockResponse struct {
	status int
	body   string
}

// mockResponses has the keys PATH, and PATH?PARAMETER for an S3 operation.
type mockResponses map[string]mockResponse

func (m mockResponses) ServeHTTP(writer http.ResponseWriter, request *http.Request) {
	key := strings.TrimSuffix(request.URL.Path, "/")
	for _, name := range []string{"list-type", "versions", "versioning", "tagging", "object-lock", "legal-hold", "retention"} {
		if request.URL.Query().Has(name) {
			key += "?" + name
		}
	}
	response, isKnown := m[key]
	if !isKnown {
		response = mockResponse{http.StatusBadRequest, "unexpected request for " + key}
	}
	writer.WriteHeader(response.status)
	fmt.Fprint(writer, response.body)
}

func (m mockResponses) replaceResponse(key string, status int, body string) mockResponses {
	replaced := maps.Clone(m)
	replaced[key] = mockResponse{status, body}
	return replaced
}

func (m mockResponses) queryRecords(t *testing.T, kind, resource string) (string, error) {
	return queryServer(t.Context(), t, m, kind, resource)
}

// queryServer asks an S3 and a Kubernetes source whose server is handler.
func queryServer(ctx context.Context, t *testing.T, handler http.Handler, kind, resource string) (string, error) {
	server := httptest.NewServer(handler)
	defer server.Close()
	credentialsPath := filepath.Join(t.TempDir(), "credentials")
	require.NoError(t, os.WriteFile(credentialsPath, []byte("[default]\naws_access_key_id = a\naws_secret_access_key = b\n"), 0o600))
	sources := require.Value(Open(Config{
		S3:         []S3Config{{URL: server.URL, Region: "us-east-1", CredentialsFile: credentialsPath, Backup: "backups"}},
		Kubernetes: []KubernetesConfig{{Cluster: "prod", Endpoint: Endpoint{URL: server.URL}}},
		Stores:     []StoreConfig{{"orders", []string{"bucket/orders"}}, {"backups", []string{"bucket/backups"}}},
	}))
	change := require.Value(justification.ParseChange(&pb.Change{Resource: resource, Content: "{}"}))
	answer, err := sources.AnswerQuery(ctx, Query{Kind: kind, Change: change, Time: time.Now()})
	return fmt.Sprint(answer.Records), err
}

func (m mockResponses) assertRecord(t *testing.T, kind, resource, expected string) {
	t.Helper()
	if records, err := m.queryRecords(t, kind, resource); err != nil || !strings.Contains(records, expected) {
		t.Errorf("%s is %s with the error %v, expected %s", kind, records, err, expected)
	}
}

// assertError runs in parallel, because the S3 client repeats a failed request after a delay.
func (m mockResponses) assertError(t *testing.T, kind, resource, key string, status int, body string) {
	t.Run(fmt.Sprint(kind, key), func(t *testing.T) {
		t.Parallel()
		if records, err := m.replaceResponse(key, status, body).queryRecords(t, kind, resource); err == nil {
			t.Errorf("status %d with the body %q gives %s, expected an error", status, body, records)
		}
	})
}

func formatListing(root, element, key string) string {
	return fmt.Sprintf(`<%[1]s><IsTruncated>false</IsTruncated><%[2]s><Key>%[3]s</Key><LastModified>2019-05-01T00:00:00.000Z</LastModified><ETag>"ab"</ETag><Size>5</Size></%[2]s></%[1]s>`, root, element, key)
}

var (
	objectListing = formatListing("ListBucketResult", "Contents", "a")
	backupAnswers = mockResponses{
		"/orders?versioning": {200, "<VersioningConfiguration/>"}, "/orders?list-type": {200, objectListing},
		"/backups?list-type": {200, formatListing("ListBucketResult", "Contents", "orders/a")},
	}
	holdAnswers = mockResponses{
		"/orders?tagging": {200, "<Tagging><TagSet/></Tagging>"}, "/orders?versions": {200, formatListing("ListVersionsResult", "Version", "a")},
		"/orders?object-lock":  {200, "<ObjectLockConfiguration><ObjectLockEnabled>Enabled</ObjectLockEnabled></ObjectLockConfiguration>"},
		"/orders/a?legal-hold": {200, "<LegalHold><Status>OFF</Status></LegalHold>"},
		"/orders/a?retention":  {200, "<Retention><Mode>GOVERNANCE</Mode><RetainUntilDate>2020-01-01T00:00:00Z</RetainUntilDate></Retention>"},
	}
)

func TestS3SourceAcceptsOnlyTheCompleteDocumentOfEachRequest(t *testing.T) {
	backupAnswers.assertRecord(t, kindBackup, "bucket/orders", `"status":"verified"`)
	holdAnswers.assertRecord(t, kindHoldStatus, "bucket/orders", `"holds":[]`)
	require.SkipIfShort(t)
	for kind, answers := range map[string]mockResponses{kindBackup: backupAnswers, kindHoldStatus: holdAnswers} {
		for key, valid := range answers {
			for _, invalid := range []mockResponse{
				{200, "<Error><Code>InternalError</Code></Error>"}, {200, "<html>Sign in</html>"}, {200, valid.body[:len(valid.body)-2]}, {204, ""}, {206, "<html/>"}, {404, "no route"},
			} {
				answers.assertError(t, kind, "bucket/orders", key, invalid.status, invalid.body)
			}
		}
	}
	for _, element := range []string{"IsTruncated", "Key", "LastModified", "Size", "ETag"} {
		backupAnswers.assertError(t, kindBackup, "bucket/orders", "/orders?list-type", 200, strings.ReplaceAll(objectListing, element, "Other"))
	}
}

const (
	claimResource                        = "kubernetes/prod/team/persistentvolumeclaims/data"
	claimPath, volumePath, namespacePath = "/api/v1/namespaces/team/persistentvolumeclaims/data", "/api/v1/persistentvolumes/pv", "/api/v1/namespaces/team"
	snapshotsPath                        = "/apis/snapshot.storage.k8s.io/v1/namespaces/team/volumesnapshots"
	contentPath                          = "/apis/snapshot.storage.k8s.io/v1/volumesnapshotcontents/content"
	ownerMetadata                        = `"ownerReferences":[{"uid":"other"}],`
)

// formatObject takes metadata that is empty or ends with a comma.
func formatObject(name, metadata, members string) string {
	return fmt.Sprintf(`{"metadata":{%s"name":%q,"uid":"uid-%[2]s","resourceVersion":"1"},%s}`, metadata, name, members)
}

func formatList(items string) string {
	return `{"metadata":{"resourceVersion":"1"},"items":[` + items + `]}`
}

func formatVolume(metadata, claimUID string) string {
	return formatObject("pv", metadata, `"spec":{"csi":{"driver":"d","volumeHandle":"h"},"claimRef":{"namespace":"team","name":"data","uid":"`+claimUID+`"}}`)
}

func formatSnapshots(metadata string) string {
	return formatList(formatObject("snapshot", metadata, `"spec":{"source":{"persistentVolumeClaimName":"data"}},`+
		`"status":{"readyToUse":true,"boundVolumeSnapshotContentName":"content","creationTime":"`+time.Now().Format(time.RFC3339)+`"}`))
}

func formatContent(metadata, deletionPolicy string) string {
	return formatObject("content", metadata, `"spec":{"driver":"d","deletionPolicy":"`+deletionPolicy+`","source":{"volumeHandle":"h"}},"status":{"readyToUse":true}`)
}

func formatNotFound(objectType, name string) string {
	return fmt.Sprintf(`{"kind":"Status","status":"Failure","reason":"NotFound","details":{"kind":%q,"name":%q}}`, objectType, name)
}

var volumeAnswers = mockResponses{
	claimPath: {200, formatObject("data", "", `"spec":{"volumeName":"pv"}`)}, volumePath: {200, formatVolume("", "uid-data")},
	namespacePath: {200, formatObject("team", "", `"spec":{}`)}, snapshotsPath: {200, formatSnapshots("")}, contentPath: {200, formatContent("", "Delete")},
}

func TestOnlyTheAPIServerReportsAnObjectAsAbsent(t *testing.T) {
	volumeAnswers.assertRecord(t, "volume-holds", claimResource, `"holds":[]`)
	volumeAnswers.replaceResponse(volumePath, 404, formatNotFound(typeVolume, "pv")).assertRecord(t, "volume-holds", claimResource, `"holds":[]`)
	for _, path := range []string{volumePath, namespacePath} {
		for _, invalid := range []mockResponse{
			{404, "no route"}, {404, formatNotFound("", "")}, {404, formatNotFound(typeClaim, "data")}, {200, formatList("")}, {200, formatObject("other", "", `"spec":{}`)},
		} {
			volumeAnswers.assertError(t, "volume-holds", claimResource, path, invalid.status, invalid.body)
		}
	}
}

// V5-471.
func TestClaimThatOutlivesItsNamespaceIsHeldUntilANewNamespaceDeclaresNoHold(t *testing.T) {
	const earlier, later = `"creationTimestamp":"2026-01-01T00:00:00Z",`, `"creationTimestamp":"2026-01-01T00:00:01Z",`
	const held, free = "has outlived", `"holds":[]`
	claimed := volumeAnswers.replaceResponse(claimPath, 200, formatObject("data", earlier, `"spec":{"volumeName":"pv"}`))
	absent := claimed.replaceResponse(namespacePath, 404, formatNotFound(typeNamespace, "team"))
	const volumeResource = "kubernetes/prod/_/persistentvolumes/pv"
	for _, resource := range []string{claimResource, volumeResource} {
		absent.assertRecord(t, "volume-holds", resource, held)
		for metadata, expected := range map[string]string{
			earlier: free, later: held, later + `"labels":{"other":"false"},`: held, later + `"labels":{"legal-hold":"7"},`: "legal-hold=7",
			later + `"labels":{"legal-hold":"false"},`: free, later + `"annotations":{"legal-hold":"false"},`: free,
		} {
			claimed.replaceResponse(namespacePath, 200, formatObject("team", metadata, `"spec":{}`)).assertRecord(t, "volume-holds", resource, expected)
		}
	}
	absent.replaceResponse(claimPath, 200, formatObject("data", `"labels":{"legal-hold":"false"},`, `"spec":{"volumeName":"pv"}`)).assertRecord(t, "volume-holds", claimResource, held)
	// The ordinary deletion of a namespace removes its claims first.
	absent.replaceResponse(claimPath, 404, formatNotFound(typeClaim, "data")).assertRecord(t, "volume-holds", volumeResource, free)
}

func TestHalfBoundClaimHasAVolume(t *testing.T) {
	const volumesPath = "/api/v1/persistentvolumes"
	pending := volumeAnswers.replaceResponse(claimPath, 200, formatObject("data", "", `"spec":{}`)).replaceResponse(snapshotsPath, 200, formatList(""))
	for claimUID, isBound := range map[string]bool{"uid-data": true, "": true, "uid-of-a-former-claim": false} {
		answers := pending.replaceResponse(volumesPath, 200, formatList(formatVolume(`"labels":{"legal-hold":"7"},`, claimUID)))
		answers.assertRecord(t, "volume-holds", claimResource, map[bool]string{true: "legal-hold=7", false: `"holds":[]`}[isBound])
		answers.assertRecord(t, "volume-backup", claimResource, map[bool]string{true: `"missing"`, false: `"unbound"`}[isBound])
	}
	pending.assertError(t, "volume-backup", claimResource, volumesPath, 200, `{"metadata":{"resourceVersion":"1"}}`)
}

func TestSnapshotWithAnyOwnerCountsOnlyIfItIsRetained(t *testing.T) {
	volumeAnswers.assertRecord(t, "volume-backup", claimResource, `"verified"`)
	for policy, expected := range map[string]string{"Delete": `"deleted_with_volume"`, "Retain": `"verified"`} {
		answers := volumeAnswers.replaceResponse(contentPath, 200, formatContent("", policy))
		answers.replaceResponse(snapshotsPath, 200, formatSnapshots(ownerMetadata)).assertRecord(t, "volume-backup", claimResource, expected)
		answers.replaceResponse(contentPath, 200, formatContent(ownerMetadata, policy)).assertRecord(t, "volume-backup", claimResource, expected)
		answers.replaceResponse(namespacePath, 404, formatNotFound(typeNamespace, "team")).assertRecord(t, "volume-backup", claimResource, expected)
	}
}

func TestPendingClaimIsUnboundOnlyIfNoFinalizerDelaysItsDeletion(t *testing.T) {
	for finalizer, expected := range map[string]string{"kubernetes.io/pvc-protection": `"unbound"`, "example.com/keep": `"unbound_with_finalizer"`} {
		answers := volumeAnswers.replaceResponse(claimPath, 200, formatObject("data", `"finalizers":["`+finalizer+`"],`, `"spec":{}`))
		answers.replaceResponse("/api/v1/persistentvolumes", 200, formatList("")).assertRecord(t, "volume-backup", claimResource, expected)
	}
}

func TestOnlyATerminatingNamespaceWithoutPodsNeedsNoIsolation(t *testing.T) {
	const resource, podsPath = "kubernetes/prod/team/networkpolicies.networking.k8s.io/deny", namespacePath + "/pods"
	vacated := mockResponses{
		"/apis/networking.k8s.io/v1/namespaces/team/networkpolicies": {200, formatList(formatObject("deny", "", `"spec":{"podSelector":{},"policyTypes":["Ingress"]}`))},
		namespacePath: {200, formatObject("team", "", `"status":{"phase":"Terminating"}`)}, podsPath: {200, formatList("")},
	}
	vacated.assertRecord(t, "pod-isolation", resource, `"sole_policy_types":[]`)
	vacated.replaceResponse(podsPath, 200, formatList(formatObject("job", "", `"spec":{}`))).assertRecord(t, "pod-isolation", resource, `["Ingress"]`)
	vacated.replaceResponse(namespacePath, 200, formatObject("team", "", `"status":{"phase":"Active"}`)).assertRecord(t, "pod-isolation", resource, `["Ingress"]`)
	vacated.assertError(t, "pod-isolation", resource, podsPath, 403, "")
}

func TestNoncurrentVersionNeedsAnyVersionOfItsCopy(t *testing.T) {
	formatVersions := func(key, latestETag, olderETag string) string {
		const version = `<Version><Key>%s</Key><IsLatest>%t</IsLatest><LastModified>2019-05-01T00:00:00.000Z</LastModified><ETag>"%s"</ETag><Size>5</Size></Version>`
		return "<ListVersionsResult><IsTruncated>false</IsTruncated>" + fmt.Sprintf(version+version, key, true, latestETag, key, false, olderETag) + "</ListVersionsResult>"
	}
	versioned := backupAnswers.replaceResponse("/orders?versioning", 200, "<VersioningConfiguration><Status>Enabled</Status></VersioningConfiguration>").
		replaceResponse("/backups?versions", 200, formatVersions("orders/a", "ab", "cd"))
	for eTags, expected := range map[[2]string]string{{"ab", "cd"}: `"verified"`, {"ab", "ef"}: `"incomplete"`, {"cd", "cd"}: `"incomplete"`} {
		versioned.replaceResponse("/orders?versions", 200, formatVersions("a", eTags[0], eTags[1])).assertRecord(t, kindBackup, "bucket/orders", expected)
	}
}

func TestEveryTagThatAServerReturnsIsRead(t *testing.T) {
	const unrelated = "<Tag><Key>team</Key><Value>Zürich</Value></Tag>"
	for tags, expected := range map[string]string{unrelated: `"holds":[]`, unrelated + "<Tag><Key>legal-hold</Key><Value>Müller</Value></Tag>": "legal-hold=Müller"} {
		holdAnswers.replaceResponse("/orders?tagging", 200, "<Tagging><TagSet>"+tags+"</TagSet></Tagging>").assertRecord(t, kindHoldStatus, "bucket/orders", expected)
	}
	holdAnswers.assertError(t, kindHoldStatus, "bucket/orders", "/orders?tagging", 200, "<Tagging><TagSet><Tag><Name>legal-hold</Name></Tag></TagSet></Tagging>")
}

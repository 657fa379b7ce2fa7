package objectstore

import (
	"context"
	"fmt"
	"net"
	"net/http"
	"net/http/httptest"
	"strings"
	"testing"
	"time"

	"github.com/pilgrim-cloud/declog/internal/require"
)

func setAccessKey(t *testing.T) {
	t.Setenv("AWS_ACCESS_KEY_ID", "key")
	t.Setenv("AWS_SECRET_ACCESS_KEY", "secret")
}

func TestAddressingSelectsTheHost(t *testing.T) {
	setAccessKey(t)
	server := httptest.NewServer(http.HandlerFunc(func(response http.ResponseWriter, request *http.Request) {
		response.Header().Set("ETag", `"0"`)
		response.Header().Set("Last-Modified", time.Now().UTC().Format(http.TimeFormat))
		fmt.Fprint(response, request.Host+request.URL.Path)
	}))
	defer server.Close()
	for addressing, expected := range map[string]string{"path": "store.example/archive/prefix/a", "virtual-hosted": "archive.store.example/prefix/a"} {
		b := require.Value(openS3Bucket(t.Context(), S3Config{URL: "http://store.example/archive/prefix", Region: "r", Addressing: addressing}))
		transport := b.client.CredContext().Client.Transport.(checkingTransport).RoundTripper.(*http.Transport)
		transport.Proxy = nil
		transport.DialContext = func(ctx context.Context, network, _ string) (net.Conn, error) {
			return (&net.Dialer{}).DialContext(ctx, network, server.Listener.Addr().String())
		}
		if location := string(require.Value(b.Get("a"))); location != expected {
			t.Errorf("with addressing %q, the server got a request for %s, expected %s", addressing, location, expected)
		}
	}
}

func TestInvalidOptionIsNamed(t *testing.T) {
	for expected, config := range map[string]S3Config{
		"addressing is": {Addressing: "dns"}, "read at once": {StorageClass: "glacier"}, `lock_mode is ""`: {LockDays: 1}, "lock_days is 0": {LockMode: "compliance"},
	} {
		require.ErrorContains(t, config.checkOptions(), expected)
	}
}

func TestLifecycleRulesThatLoseOrKeepDataAreReported(t *testing.T) {
	setAccessKey(t)
	const oldVersions, expiration = "<NoncurrentVersionExpiration><NoncurrentDays>7</NoncurrentDays></NoncurrentVersionExpiration>", "<Expiration><Days>9</Days></Expiration>"
	const offline = "<Transition><Days>90</Days><StorageClass>GLACIER</StorageClass></Transition>"
	const online = "<Transition><Days>30</Days><StorageClass>STANDARD_IA</StorageClass></Transition>"
	for rule, expected := range map[string]string{
		oldVersions + online:                                            "set cold_after_days = 30",
		oldVersions + offline + online:                                  "takes them offline",
		oldVersions + online + offline:                                  "takes them offline",
		oldVersions + strings.ReplaceAll(online, "STANDARD_IA", "TAPE"): `unknown storage class "TAPE"`,
		oldVersions + "<Purge/>":                                        `unknown element "Purge"`,
		oldVersions:                                                     "",
		oldVersions + expiration:                                        "deletes current objects",
		oldVersions + offline:                                           "takes them offline",
		oldVersions + expiration + "<Filter><Prefix>other/</Prefix></Filter>":                                "keeps replaced and deleted objects",
		oldVersions + "<Expiration><ExpiredObjectDeleteMarker>true</ExpiredObjectDeleteMarker></Expiration>": "",
	} {
		server := httptest.NewServer(http.HandlerFunc(func(response http.ResponseWriter, request *http.Request) {
			switch query := request.URL.Query(); {
			case query.Has("lifecycle"):
				fmt.Fprint(response, "<LifecycleConfiguration><Rule><Status>Enabled</Status>"+rule+"</Rule></LifecycleConfiguration>")
			case query.Has("versioning"):
				fmt.Fprint(response, "<VersioningConfiguration><Status>Enabled</Status></VersioningConfiguration>")
			case query.Has("object-lock"):
				response.WriteHeader(http.StatusNotFound)
			}
		}))
		problems, err := ListSettingsProblems(t.Context(), S3Config{URL: server.URL + "/archive/log", Region: "r"})
		if server.Close(); err != nil || len(problems) != min(len(expected), 1) || !strings.Contains(fmt.Sprint(problems), expected) {
			t.Errorf("problems of %s are %v with error %v, expected %q", rule, problems, err, expected)
		}
	}
}

func TestUnknownStorageClassIsReported(t *testing.T) {
	setAccessKey(t)
	server := httptest.NewServer(http.HandlerFunc(func(response http.ResponseWriter, _ *http.Request) { response.WriteHeader(http.StatusForbidden) }))
	defer server.Close()
	for class, expectedCount := range map[string]int{"standard_ia": 0, "STANDARD-IA": 1} {
		if problems, _ := ListSettingsProblems(t.Context(), S3Config{URL: server.URL + "/archive", Region: "r", StorageClass: class}); len(problems) != expectedCount {
			t.Errorf("problems of %s are %v, expected %d", class, problems, expectedCount)
		}
	}
}

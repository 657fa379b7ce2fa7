//go:build integration

package integration

import (
	"crypto/x509"
	"encoding/base64"
	"encoding/pem"
	"fmt"
	"io"
	"net/http"
	"net/http/httptest"
	"os"
	"regexp"
	"strings"
	"sync/atomic"
	"testing"
	"time"

	"github.com/coreos/go-oidc/v3/oidc"
	"github.com/coreos/go-oidc/v3/oidc/oidctest"
	"github.com/tidwall/gjson"

	"github.com/pilgrim-cloud/declog/internal/lab/kubetest"
	"github.com/pilgrim-cloud/declog/internal/require"
)

const kubernetesGatewayConfig = `
tls_certificate_file = "tls.crt"
tls_key_file = "tls.key"
tokens.prod-api-server = {file = "api-server.token", scope = ["kubernetes/prod/*"]}
kubernetes.prod = {api_server = "prod-api-server", request_timeout_seconds = %[5]d}
issuers.prod = {url = "%[1]s", audience = "declog", ca_file = "%[2]s", scope = '["bucket/" + claims["kubernetes.io"]["namespace"] + "/*"]'}
http.storage = {url = "%[4]s", tools.empty = {route = "DELETE /buckets/{name...}", resource = '"bucket/" + arguments.path.name'}}

[dev]
approve = ["kubernetes/prod/*", "bucket/*"]
kubernetes = [{cluster = "prod", url = "%[1]s", ca_file = "%[2]s", token_file = "%[3]s"}]
`

// guardedCluster is a kube-apiserver that calls a gateway's webhook with the files of examples/gateway, and issues its callers' tokens.
type guardedCluster struct {
	*devGateway
	server        *kubetest.Server
	httpClient    *http.Client
	upstreamCount atomic.Int32
}

func startGuardedCluster(t *testing.T, requestTimeoutSeconds int) *guardedCluster {
	c := &guardedCluster{devGateway: newDevGateway(t)}
	certified := httptest.NewTLSServer(nil) // The gateway uses its certificate for 127.0.0.1.
	certified.Close()
	c.httpClient = certified.Client()
	certificate := pem.EncodeToMemory(&pem.Block{Type: "CERTIFICATE", Bytes: certified.Certificate().Raw})
	c.writeFile("tls.crt", string(certificate))
	c.writeFile("tls.key", string(pem.EncodeToMemory(&pem.Block{Type: "PRIVATE KEY", Bytes: require.Value(x509.MarshalPKCS8PrivateKey(certified.TLS.Certificates[0].PrivateKey))})))
	readExample := func(name string) string {
		replacer := strings.NewReplacer("/etc/declog", c.directory, "gateway.internal:8470", c.address, "BASE64_OF_THE_CA_CERTIFICATE", base64.StdEncoding.EncodeToString(certificate))
		return replacer.Replace(string(require.Value(os.ReadFile("../examples/gateway/" + name))))
	}
	c.writeFile("api-server.token", "token-of-the-api-server")
	c.writeFile("admission.kubeconfig", readExample("admission.kubeconfig"))
	c.server = kubetest.Start(t, "--admission-control-config-file="+c.writeFile("admission.yaml", readExample("admission.yaml")))
	upstream := httptest.NewServer(http.HandlerFunc(func(http.ResponseWriter, *http.Request) { c.upstreamCount.Add(1) }))
	t.Cleanup(upstream.Close)
	c.startWithConfig(fmt.Sprintf(kubernetesGatewayConfig, c.server.URL, c.server.CAFile, c.server.TokenFile, upstream.URL, requestTimeoutSeconds))

	c.server.Create(t, "/apis/admissionregistration.k8s.io/v1/validatingwebhookconfigurations", readExample("webhook.json"))
	c.server.CreateVolume(t, "default", "probe", "{}")
	for deadline := time.Now().Add(2 * time.Minute); ; time.Sleep(100 * time.Millisecond) { // The API server loads the webhook asynchronously.
		c.requireResponse(t, http.StatusOK, http.MethodDelete, claimsPath+"probe?dryRun=All", "")
		if _, metrics := c.server.Send(http.MethodGet, "/metrics", ""); strings.Contains(metrics, `name="gateway.declog.internal",operation="DELETE",rejected="false"`) {
			return c
		} else if time.Now().After(deadline) {
			t.Fatal("the API server does not call the webhook")
		}
	}
}

const (
	provisionerUser = "system:serviceaccount:kube-system:csi-provisioner"

	volumesPath  = "/api/v1/persistentvolumes"
	claimsPath   = "/api/v1/namespaces/default/persistentvolumeclaims/"
	bindingsPath = "/apis/rbac.authorization.k8s.io/v1/namespaces/default/rolebindings"
	policiesPath = "/apis/networking.k8s.io/v1/namespaces/default/networkpolicies"
)

func (c *guardedCluster) requireResponse(t *testing.T, expectedCode int, method, path, body string) string {
	t.Helper()
	code, response := c.server.Send(method, path, body)
	if code != expectedCode {
		t.Fatalf("%s %s has the status %d, expected %d: %s", method, path, code, expectedCode, response)
	}
	return response
}

func (c *guardedCluster) requireDeletion(t *testing.T, name string, expected bool) {
	t.Helper()
	code, claim := c.server.Send(http.MethodGet, claimsPath+name, "")
	if isDeleted := code == http.StatusNotFound || gjson.Get(claim, "metadata.deletionTimestamp").Exists(); isDeleted != expected {
		t.Fatalf("deletion of claim %s is %t, expected %t: %s", name, isDeleted, expected, claim)
	}
}

func (c *guardedCluster) approveEscalation(pending string) {
	c.runAsOperators("escalations", "resolve", regexp.MustCompile(`entry (\d+)`).FindStringSubmatch(pending)[1], "--approve", "--reason", "reviewed")
}

func TestGatewayGuardsKubernetes(t *testing.T) {
	t.Parallel()
	c := startGuardedCluster(t, 1)
	if entries := c.runDeclog("log", "--json"); entries != "" {
		t.Fatalf("the dry runs have entries: %s", entries)
	}
	c.testVolumes(t)
	c.testReclamation(t)
	c.testTerminatingObjects(t)
	c.testEscalation(t)
	c.testBindingsAndPolicies(t)
	c.testTokens(t)
	c.testVolumeAlias(t)
}

func (c *guardedCluster) testVolumes(t *testing.T) {
	for name, labels := range map[string]string{"saved": "{}", "unsaved": "{}", "held": `{"legal-hold":"case-7"}`} {
		c.server.CreateVolume(t, "default", name, labels)
	}
	c.server.CreateSnapshot(t, "default", "saved")
	c.server.CreateSnapshot(t, "default", "held")
	requireText(t, c.requireResponse(t, http.StatusForbidden, http.MethodDelete, claimsPath+"held", ""), "declog: refused", "hold")
	requireText(t, c.requireResponse(t, http.StatusForbidden, http.MethodDelete, strings.TrimSuffix(claimsPath, "/")+"?labelSelector=legal-hold", ""), "declog: refused", "hold")
	requireText(t, c.requireResponse(t, http.StatusForbidden, http.MethodDelete, claimsPath+"unsaved", ""), "declog: refused", "backup")
	c.requireResponse(t, http.StatusOK, http.MethodDelete, claimsPath+"saved", "")
	for name, isDeleted := range map[string]bool{"saved": true, "unsaved": false, "held": false} {
		c.requireDeletion(t, name, isDeleted)
	}
	c.server.CreateSnapshot(t, "default", "unsaved")
	c.requireResponse(t, http.StatusOK, http.MethodDelete, claimsPath+"unsaved", "")
	c.requireDeletion(t, "unsaved", true)
}

// testReclamation checks that each update after which a controller could destroy a volume's data needs a decision.
func (c *guardedCluster) testReclamation(t *testing.T) {
	const deletePolicy, retainPolicy = `{"spec":{"persistentVolumeReclaimPolicy":"Delete"}}`, `{"spec":{"persistentVolumeReclaimPolicy":"Retain"}}`
	c.server.CreateVolume(t, "default", "reclaimed", "{}")
	path := "/api/v1/persistentvolumes/" + gjson.Get(c.requireResponse(t, http.StatusOK, http.MethodGet, claimsPath+"reclaimed", ""), "spec.volumeName").Str
	c.requireResponse(t, http.StatusOK, http.MethodPatch, path, `{"spec":{"claimRef":{"uid":"first"}}}`)
	requireText(t, c.requireResponse(t, http.StatusForbidden, http.MethodPatch, path, `{"spec":{"persistentVolumeReclaimPolicy":"Recycle"}}`), "declog: pending")
	c.approveEscalation(c.requireResponse(t, http.StatusForbidden, http.MethodPatch, path, deletePolicy))
	c.requireResponse(t, http.StatusOK, http.MethodPatch, path, deletePolicy)
	for patch, suffix := range map[string]string{
		`{"spec":{"claimRef":{"uid":"second"}}}`: "", `{"spec":{"claimRef":{"name":"absent"}}}`: "", `{"status":{"phase":"Released"}}`: "/status",
		`{"spec":{"claimRef":{"name":"other","uid":null}}}`: "", `{"spec":{"claimRef":null}}`: "",
		`{"metadata":{"annotations":{"pv.kubernetes.io/provisioned-by":"csi.example.com"}}}`: "",
	} {
		requireText(t, c.requireResponse(t, http.StatusForbidden, http.MethodPatch, path+suffix, patch), "declog: pending")
	}
	for _, patch := range []string{`{"metadata":{"labels":{"team":"a"},"annotations":{"note":"a"}}}`, retainPolicy, `{"spec":{"claimRef":null}}`} {
		c.requireResponse(t, http.StatusOK, http.MethodPatch, path, patch)
	}
}

// testVolumeAlias creates a volume that names the storage of a held one, and that a provisioner would reclaim at once.
func (c *guardedCluster) testVolumeAlias(t *testing.T) {
	handle := gjson.Get(c.requireResponse(t, http.StatusOK, http.MethodGet, claimsPath+"held", ""), "spec.volumeName").Str
	formatVolume := func(name, policy string) string {
		return fmt.Sprintf(`{"metadata":{"name":%q,"annotations":{"pv.kubernetes.io/provisioned-by":"csi.example.com"}},
			"spec":{"accessModes":["ReadWriteOnce"],"capacity":{"storage":"1Gi"},"persistentVolumeReclaimPolicy":%q,
			"csi":{"driver":"csi.example.com","volumeHandle":%q},"claimRef":{"namespace":"default","name":"absent","uid":"absent"}}}`, name, policy, handle)
	}
	pending := c.requireResponse(t, http.StatusForbidden, http.MethodPost, volumesPath, formatVolume("alias", "Delete"))
	requireText(t, pending, "declog: pending")
	c.requireResponse(t, http.StatusCreated, http.MethodPost, volumesPath, formatVolume("retained", "Retain"))
	c.server.Impersonate(provisionerUser).Create(t, volumesPath, formatVolume("provisioned", "Delete"))
	c.approveEscalation(pending)
	c.requireResponse(t, http.StatusCreated, http.MethodPost, volumesPath, formatVolume("alias", "Delete"))
}

// testTerminatingObjects checks that only a decided deletion makes an object terminating (V4-43).
func (c *guardedCluster) testTerminatingObjects(t *testing.T) {
	const (
		metadata  = `"metadata":{"name":"applied","labels":{"legal-hold":"case-9"},"finalizers":["example.com/keep"]%s}}`
		claim     = `{"apiVersion":"v1","kind":"PersistentVolumeClaim","spec":{"accessModes":["ReadWriteOnce"],"resources":{"requests":{"storage":"1Gi"}}},` + metadata
		timestamp = `,"deletionTimestamp":"2027-01-01T00:00:00Z"`
		zeroGrace = `,"deletionGracePeriodSeconds":0`
		applyPath = "applied?fieldManager=test"
	)
	for path, object := range map[string]string{claimsPath: claim, "/api/v1/namespaces/default/configmaps/": `{"apiVersion":"v1","kind":"ConfigMap",` + metadata} {
		for _, fields := range []string{timestamp + zeroGrace, timestamp} {
			requireText(t, c.requireResponse(t, http.StatusForbidden, http.MethodPatch, path+applyPath, fmt.Sprintf(object, fields)), "deletionTimestamp is set in a new object")
			c.requireResponse(t, http.StatusNotFound, http.MethodGet, path+"applied", "")
		}
		c.requireResponse(t, http.StatusCreated, http.MethodPatch, path+applyPath, fmt.Sprintf(object, zeroGrace))
	}
	c.requireResponse(t, http.StatusUnprocessableEntity, http.MethodPatch, claimsPath+applyPath, fmt.Sprintf(claim, timestamp+zeroGrace))
	requireText(t, c.requireResponse(t, http.StatusForbidden, http.MethodDelete, claimsPath+"applied", ""), "declog: refused", "hold")
	c.requireDeletion(t, "applied", false)
}

// testEscalation approves two deletions without a backup. One of the claims gets a hold after that approval.
func (c *guardedCluster) testEscalation(t *testing.T) {
	c.runAsOperators("governance", "suspend", "volume-deletion", "--reason", "review each deletion")
	for _, name := range []string{"reviewed", "held-later"} {
		c.server.CreateVolume(t, "default", name, "{}")
		pending := c.requireResponse(t, http.StatusForbidden, http.MethodDelete, claimsPath+name, "")
		requireText(t, c.requireResponse(t, http.StatusForbidden, http.MethodDelete, claimsPath+name, ""), pending, "declog: pending (entry")
		c.requireDeletion(t, name, false)
		c.approveEscalation(pending)
	}
	c.requireResponse(t, http.StatusOK, http.MethodDelete, claimsPath+"reviewed", "")
	c.requireDeletion(t, "reviewed", true)
	c.requireResponse(t, http.StatusOK, http.MethodPatch, claimsPath+"held-later", `{"metadata":{"labels":{"legal-hold":"case-8"}}}`)
	requireText(t, c.requireResponse(t, http.StatusForbidden, http.MethodDelete, claimsPath+"held-later", ""), "declog: pending (entry")
	c.requireDeletion(t, "held-later", false)
}

func (c *guardedCluster) testBindingsAndPolicies(t *testing.T) {
	c.server.Create(t, "/apis/rbac.authorization.k8s.io/v1/clusterroles", `{"metadata":{"name":"pod-reader"},"rules":[{"apiGroups":[""],"resources":["pods"],"verbs":["get"]}]}`)
	const binding = `{"metadata":{"name":"%[1]s"},"roleRef":{"kind":"ClusterRole","name":"%[1]s"},"subjects":[{"kind":"User","name":"bob"}]}`
	c.requireResponse(t, http.StatusCreated, http.MethodPost, bindingsPath, fmt.Sprintf(binding, "pod-reader"))
	c.approveEscalation(c.requireResponse(t, http.StatusForbidden, http.MethodPost, bindingsPath, fmt.Sprintf(binding, "cluster-admin")))
	c.requireResponse(t, http.StatusCreated, http.MethodPost, bindingsPath, fmt.Sprintf(binding, "cluster-admin"))
	const policy = `{"metadata":{"name":"%s"},"spec":{"podSelector":{"matchLabels":{"app":"db"}},"ingress":[{"from":[%s],"ports":[{"port":5432}]}]}}`
	c.requireResponse(t, http.StatusCreated, http.MethodPost, policiesPath, fmt.Sprintf(policy, "web", `{"podSelector":{"matchLabels":{"app":"web"}}}`))
	requireText(t, c.requireResponse(t, http.StatusForbidden, http.MethodPost, policiesPath, fmt.Sprintf(policy, "public", `{"ipBlock":{"cidr":"0.0.0.0/0"}}`)), "declog: refused")
}

func (c *guardedCluster) testTokens(t *testing.T) {
	sendRequest := func(token, method, path string) string {
		request := require.Value(http.NewRequestWithContext(t.Context(), method, "https://"+c.address+path, nil))
		request.Header = http.Header{"Authorization": {"Bearer " + token}, "Idempotency-Key": {"run-1"}}
		response, err := c.httpClient.Do(request)
		require.NoError(t, err)
		defer response.Body.Close()
		return response.Status + " " + string(require.Value(io.ReadAll(response.Body)))
	}
	const ownBucket = "/http/storage/buckets/default/cache"
	token := c.server.CreateToken(t, "default", "cleaner", "declog")
	expired := oidctest.SignIDToken(c.server.SigningKey, "", oidc.RS256,
		fmt.Sprintf(`{"iss":%q,"aud":"declog","sub":"cleaner","kubernetes.io":{"namespace":"default"},"exp":%d}`, c.server.URL, time.Now().Unix()-1))
	requireText(t, sendRequest(expired, http.MethodDelete, ownBucket), "401", "token is expired")
	requireText(t, sendRequest(c.server.CreateToken(t, "default", "cleaner", "vault"), http.MethodDelete, ownBucket), "401", "expected audience")
	requireText(t, sendRequest(token, http.MethodDelete, "/http/storage/buckets/finance/cache"), "403", "outside the scope")
	requireText(t, sendRequest(token, http.MethodPost, "/kubernetes/prod"), "403", "is not the api_server")
	requireText(t, sendRequest(token, http.MethodDelete, ownBucket), "200 OK")
	if count := c.upstreamCount.Load(); count != 1 {
		t.Errorf("the upstream server got %d requests, expected 1", count)
	}
	requireText(t, c.runDeclog("search", "--caller", "prod:system:serviceaccount:default:cleaner"), "bucket/default/cache")
}

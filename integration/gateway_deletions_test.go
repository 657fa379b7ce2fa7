//go:build integration

package integration

import (
	"fmt"
	"io"
	"net/http"
	"strings"
	"testing"
	"time"

	"github.com/tidwall/gjson"

	"github.com/pilgrim-cloud/declog/internal/require"
)

func TestGatewayDecidesEachDeletionOnce(t *testing.T) {
	t.Parallel()
	c := startGuardedCluster(t, 20)
	c.testReleaseOfVolumes(t)
	c.testHoldOnATerminatingClaim(t)
	c.testForcedFinalizationOfANamespace(t)
	c.testRepeatedReview(t)
	c.testForegroundDeletion(t)
	c.testChangeOfPropagation(t)

	// An observed deletion is admitted before it has an entry, so its release is a step without one.
	path := c.createReclaimedVolume(t, "observed", false)
	c.runAsOperators("governance", "apply", "--observe", "volume-deletion")
	c.server.Impersonate("system:kube-controller-manager").RequireSuccess(t, http.MethodPatch, path+"/status", `{"status":{"phase":"Released"}}`)
}

// createReclaimedVolume returns the path of a new volume with the reclaim policy Delete, and a claim that names it if isClaimBound.
// Otherwise the claim is deleted before the volume is bound to it.
func (c *guardedCluster) createReclaimedVolume(t *testing.T, name string, isClaimBound bool) string {
	const spec = `"accessModes":["ReadWriteOnce"],`
	volumeName := map[bool]string{true: name}[isClaimBound]
	claim := c.server.Create(t, strings.TrimSuffix(claimsPath, "/"), fmt.Sprintf(`{"metadata":{"name":%q},"spec":{%s"resources":{"requests":{"storage":"1Gi"}},"volumeName":%q}}`, name, spec, volumeName))
	if !isClaimBound {
		c.requireResponse(t, http.StatusOK, http.MethodDelete, claimsPath+name, "")
	}
	c.server.Impersonate(provisionerUser).Create(t, volumesPath, fmt.Sprintf(`{"metadata":{"name":%q},"spec":{%s"capacity":{"storage":"1Gi"},"persistentVolumeReclaimPolicy":"Delete",
		"csi":{"driver":"csi.example.com","volumeHandle":%[1]q},"claimRef":{"namespace":"default","name":%[1]q,"uid":%[3]q}}}`, name, spec, gjson.Get(claim, "metadata.uid").Str))
	return volumesPath + "/" + name
}

// testReleaseOfVolumes acts as the controller, which reclaims a volume only after it has stored the phase Released.
func (c *guardedCluster) testReleaseOfVolumes(t *testing.T) {
	releaseVolume := func(path string, expectedCode int) string {
		t.Helper()
		code, response := c.server.Impersonate("system:kube-controller-manager").Send(http.MethodPatch, path+"/status", `{"status":{"phase":"Released"}}`)
		if code != expectedCode {
			t.Fatalf("the release of %s has the status %d, expected %d: %s", path, code, expectedCode, response)
		}
		return response
	}
	late := c.createReclaimedVolume(t, "late", false)
	c.approveEscalation(releaseVolume(late, http.StatusForbidden))
	releaseVolume(late, http.StatusOK)

	decided, restricted := c.createReclaimedVolume(t, "decided", true), c.createReclaimedVolume(t, "restricted", true)
	for _, name := range []string{"decided", "restricted"} {
		c.server.CreateSnapshot(t, "default", name)
		c.requireResponse(t, http.StatusOK, http.MethodDelete, claimsPath+name, "")
	}
	c.requireResponse(t, http.StatusOK, http.MethodPatch, decided, `{"metadata":{"labels":{"legal-hold":"case-7"}}}`)
	requireText(t, releaseVolume(decided, http.StatusForbidden), "declog: refused", "no_hold")
	c.requireResponse(t, http.StatusOK, http.MethodPatch, decided, `{"metadata":{"labels":null}}`)
	c.createReclaimedVolume(t, "restricted-before", true)
	c.server.CreateSnapshot(t, "default", "restricted-before")
	c.runAsOperators("restrictions", "place", "kubernetes/prod/_/persistentvolumes/restricted*", "--action", "kubernetes.delete", "--reason", "case 7")
	requireText(t, c.requireResponse(t, http.StatusForbidden, http.MethodDelete, claimsPath+"restricted-before", ""), "restrict")
	requireText(t, releaseVolume(restricted, http.StatusForbidden), "a restriction covers")
	releaseVolume(decided, http.StatusOK)
	c.server.Impersonate(provisionerUser).RequireSuccess(t, http.MethodDelete, decided, "")
	entries := c.runDeclog("search", "--resource", "kubernetes/prod/_/persistentvolumes/decided*", "--action", "kubernetes.finalize")
	if strings.Count(entries, "committed") != 2 {
		t.Errorf("expected one commit each for the release and the deletion of the volume: %s", entries)
	}
}

// V5-250.
func (c *guardedCluster) testHoldOnATerminatingClaim(t *testing.T) {
	const path, removal = claimsPath + "in-use", `{"metadata":{"finalizers":null}}`
	c.server.CreateVolume(t, "default", "in-use", "{}")
	c.server.CreateSnapshot(t, "default", "in-use")
	c.requireResponse(t, http.StatusOK, http.MethodPatch, path, `{"metadata":{"finalizers":["example.com/in-use"]}}`)
	c.requireResponse(t, http.StatusOK, http.MethodDelete, path, "")
	c.requireResponse(t, http.StatusOK, http.MethodPatch, path, `{"metadata":{"labels":{"legal-hold":"case-7"}}}`)
	requireText(t, c.requireResponse(t, http.StatusForbidden, http.MethodPatch, path, removal), "declog: refused", "no_hold")
	c.requireResponse(t, http.StatusOK, http.MethodPatch, path, `{"metadata":{"labels":null}}`)
	c.requireResponse(t, http.StatusOK, http.MethodPatch, path, removal)
	c.requireResponse(t, http.StatusNotFound, http.MethodGet, path, "")
}

// V5-471.
func (c *guardedCluster) testForcedFinalizationOfANamespace(t *testing.T) {
	const namespacePath, claimPath = "/api/v1/namespaces/held", "/api/v1/namespaces/held/persistentvolumeclaims/data"
	c.server.CreateVolume(t, "held", "data", "{}")
	nextSecond := time.Now().Add(time.Second) // A creationTimestamp has whole seconds.
	c.server.CreateSnapshot(t, "held", "data")
	c.requireResponse(t, http.StatusOK, http.MethodPatch, namespacePath, `{"metadata":{"labels":{"legal-hold":"case-7"}}}`)
	c.requireResponse(t, http.StatusOK, http.MethodDelete, namespacePath, "")
	requireText(t, c.requireResponse(t, http.StatusForbidden, http.MethodDelete, claimPath, ""), "declog: refused", "no_hold")

	terminating := c.requireResponse(t, http.StatusOK, http.MethodGet, namespacePath, "")
	c.requireResponse(t, http.StatusOK, http.MethodPut, namespacePath+"/finalize", `{"metadata":`+gjson.Get(terminating, "metadata").Raw+`,"spec":{"finalizers":[]}}`)
	c.requireResponse(t, http.StatusNotFound, http.MethodGet, namespacePath, "")
	requireText(t, c.requireResponse(t, http.StatusForbidden, http.MethodDelete, claimPath, ""), "declog: refused", "no_hold")

	time.Sleep(time.Until(nextSecond))
	c.server.Create(t, "/api/v1/namespaces", `{"metadata":{"name":"held"}}`)
	requireText(t, c.requireResponse(t, http.StatusForbidden, http.MethodDelete, claimPath, ""), "declog: refused", "no_hold")
	c.requireResponse(t, http.StatusOK, http.MethodPatch, namespacePath, `{"metadata":{"labels":{"legal-hold":"false"}}}`)
	c.requireResponse(t, http.StatusOK, http.MethodDelete, claimPath, "")
}

// testRepeatedReview sends the reviews of one request whose write conflicts twice.
func (c *guardedCluster) testRepeatedReview(t *testing.T) {
	c.server.CreateVolume(t, "default", "contended", "{}")
	c.server.CreateSnapshot(t, "default", "contended")
	sendReview := func() string {
		review := `{"apiVersion":"admission.k8s.io/v1","request":{"operation":"DELETE","namespace":"default","userInfo":{"username":"ann"},
			"kind":{"version":"v1","kind":"PersistentVolumeClaim"},"resource":{"resource":"persistentvolumeclaims"},
			"oldObject":` + c.requireResponse(t, http.StatusOK, http.MethodGet, claimsPath+"contended", "") + "}}"
		request := require.Value(http.NewRequestWithContext(t.Context(), http.MethodPost, "https://"+c.address+"/kubernetes/prod?timeout=10s", strings.NewReader(review)))
		request.Header.Set("Authorization", "Bearer token-of-the-api-server")
		response, err := c.httpClient.Do(request)
		require.NoError(t, err)
		defer response.Body.Close()
		return string(require.Value(io.ReadAll(response.Body)))
	}
	requireText(t, sendReview(), `"allowed":true`)
	c.requireResponse(t, http.StatusOK, http.MethodPatch, claimsPath+"contended", `{"metadata":{"annotations":{"used-bytes":"1"}}}`)
	requireText(t, sendReview(), `"allowed":true`)
	if entries := c.runDeclog("search", "--resource", "kubernetes/prod/default/persistentvolumeclaims/contended"); strings.Count(entries, "committed") != 1 {
		t.Errorf("the repeated review has its own decision: %s", entries)
	}
	c.requireResponse(t, http.StatusOK, http.MethodPatch, claimsPath+"contended", `{"metadata":{"annotations":{"legal-hold":"case-8"}}}`)
	requireText(t, sendReview(), `"allowed":false`)
}

// testForegroundDeletion removes the last finalizer of a binding that the policy would refuse as a new one.
func (c *guardedCluster) testForegroundDeletion(t *testing.T) {
	const path = bindingsPath + "/contractor"
	c.server.Impersonate("system:apiserver").Create(t, bindingsPath, `{"metadata":{"name":"contractor"},"roleRef":{"kind":"Role","name":"absent"},"subjects":[{"kind":"User","name":"bob"}]}`)
	c.requireResponse(t, http.StatusOK, http.MethodDelete, path, `{"propagationPolicy":"Foreground"}`)
	c.requireResponse(t, http.StatusForbidden, http.MethodPatch, path, `{"metadata":{"finalizers":null},"subjects":[{"kind":"User","name":"eve"}]}`)
	c.requireResponse(t, http.StatusOK, http.MethodPatch, path, `{"metadata":{"finalizers":null}}`)
	c.requireResponse(t, http.StatusNotFound, http.MethodGet, path, "")
}

// V5-311. No garbage collector runs, so only the second deletion can remove the finalizer "orphan".
func (c *guardedCluster) testChangeOfPropagation(t *testing.T) {
	const path, orphan = claimsPath + "owner", `{"propagationPolicy":"Orphan"}`
	c.server.CreateVolume(t, "default", "owner", "{}")
	c.server.CreateSnapshot(t, "default", "owner")
	c.requireResponse(t, http.StatusOK, http.MethodDelete, path, orphan)
	c.requireResponse(t, http.StatusOK, http.MethodPatch, path, `{"metadata":{"labels":{"legal-hold":"case-7"}}}`)
	c.requireResponse(t, http.StatusOK, http.MethodDelete, path, orphan)
	requireText(t, c.requireResponse(t, http.StatusForbidden, http.MethodDelete, path, `{"propagationPolicy":"Background"}`), "no_hold")
	requireText(t, c.requireResponse(t, http.StatusOK, http.MethodGet, path, ""), `"orphan"`)
}

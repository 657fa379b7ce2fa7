package gateway

import (
	"strings"
	"testing"

	"github.com/tidwall/gjson"
	admissionv1 "k8s.io/api/admission/v1"

	"github.com/pilgrim-cloud/declog/governance"
	"github.com/pilgrim-cloud/declog/internal/require"
	pb "github.com/pilgrim-cloud/declog/proto/declog/v1"
)

// buildAdmissionRequest takes "OPERATION NAMESPACE/PLURAL[.GROUP]/NAME[/SUBRESOURCE]".
func buildAdmissionRequest(target, current, requested string) *admissionv1.AdmissionRequest {
	operation, path, _ := strings.Cut(target, " ")
	segments := append(strings.Split(path, "/"), "")
	request := &admissionv1.AdmissionRequest{Operation: admissionv1.Operation(operation), Namespace: segments[0], Name: segments[2], SubResource: segments[3]}
	request.Resource.Resource, request.Resource.Group, _ = strings.Cut(segments[1], ".")
	request.OldObject.Raw, request.Object.Raw = []byte(current), []byte(requested)
	return request
}

func mapTarget(target, current, requested string) (*call, error) {
	return mapAdmissionRequest("prod", caller{name: "ann", scope: []string{"*"}}, buildAdmissionRequest(target, current, requested), noStep)
}

func formatVolume(policy, phase string) string {
	return `{"spec":{"persistentVolumeReclaimPolicy":"` + policy + `","claimRef":{"namespace":"team","name":"data","uid":"1"}},"status":{"phase":"` + phase + `"}}`
}

func TestRestrictionCoversEachRequestThatAffectsItsObject(t *testing.T) {
	const (
		volume, claim, pod, definition = "_/persistentvolumes/pv", "team/persistentvolumeclaims/data", "team/pods/job", "DELETE /" + typeCustomDefinition + "/jobs.example.com"
		boundClaim                     = `{"spec":{"volumeName":"pv"}}`
		uncovered, changed, destroyed  = 0, 1, 2
	)
	for _, test := range []struct {
		target, current, requested, restricted string
		expected                               int
	}{
		{"DELETE team/namespaces/team", "{}", "", "_/namespaces/team", destroyed},
		{"DELETE team/namespaces/team", "{}", "", claim, destroyed},
		{"DELETE team/namespaces/team", "{}", "", "team2/*", uncovered},
		{"UPDATE team/namespaces/team/finalize", "{}", `{"spec":{}}`, "_/namespaces/team", changed},
		{"UPDATE team/namespaces/team", "{}", `{"spec":{}}`, "team/*", changed},
		{"UPDATE team/namespaces/team", "{}", `{"spec":{}}`, claim, uncovered},
		{"DELETE " + claim, boundClaim, "", volume, destroyed},
		{"DELETE " + claim, boundClaim, "", volume + "2", uncovered},
		{"UPDATE " + claim, boundClaim, "{}", volume, uncovered},
		{"UPDATE " + claim, `{"metadata":{"deletionTimestamp":"t","finalizers":["a"]},"spec":{"volumeName":"pv"}}`, boundClaim, volume, destroyed},
		{"DELETE /persistentvolumes/pv", formatVolume("Retain", "Bound"), "", claim, destroyed},
		{"UPDATE /persistentvolumes/pv", formatVolume("Retain", "Released"), formatVolume("Delete", "Released"), volume, destroyed},
		{"UPDATE /persistentvolumes/pv", formatVolume("Delete", "Bound"), formatVolume("Retain", "Bound"), volume, changed},
		{"UPDATE /persistentvolumes/pv/status", formatVolume("Delete", "Bound"), formatVolume("Delete", "Released"), volume, destroyed},
		{"UPDATE /persistentvolumes/pv/status", formatVolume("Delete", "Bound"), formatVolume("Delete", "Released"), claim, destroyed},
		{"CREATE " + pod + "/eviction", "", "{}", pod, destroyed},
		{"CREATE " + pod + "/eviction", "", "{}", pod + "2", uncovered},
		{"CONNECT " + pod + "/exec", "", "{}", pod, changed},
		{definition, `{"spec":{"scope":"Namespaced"}}`, "", "team/jobs.example.com/a", destroyed},
		{definition, `{"spec":{"scope":"Cluster"}}`, "", "_/jobs.example.com/a", destroyed},
		{definition, `{"spec":{"scope":"Cluster"}}`, "", volume, uncovered},
	} {
		change, actual := require.Value(mapTarget(test.target, test.current, test.requested)).change, uncovered
		for _, actions := range [][]string{nil, {"kubernetes.delete"}} {
			restriction := &pb.Restriction{Resource: "kubernetes/prod/" + test.restricted, Actions: actions}
			if (governance.State{Restrictions: []*pb.RestrictionRecord{{Restriction: restriction}}}).FindRestriction(change) != nil {
				actual++
			}
		}
		if actual != test.expected {
			t.Errorf("%d restrictions of %s cover %s, expected %d: %s", actual, test.restricted, test.target, test.expected, change.GetContent())
		}
	}
}

func TestConnectionWithAnUndeterminedEffectIsDenied(t *testing.T) {
	for _, path := range []string{"team/pods/a/proxy", "team/services/a/proxy", "/nodes/a/proxy", "team/pods/a/portforward", "team/machines.example.com/a/exec"} {
		_, err := mapTarget("CONNECT "+path, "", "{}")
		require.ErrorContains(t, err, "no decision can cover it")
	}
	require.Value(mapTarget("CONNECT team/pods/a/attach", "", "{}"))
}

func TestDecomposedResourceIsInvalid(t *testing.T) {
	require.ErrorContains(t, checkResource("file/vertra\u0308ge/a"), "normalization form C")
	require.NoError(t, checkResource("file/vertr\u00e4ge/a"))
}

func TestOnlyTheStepsOfADeletionAreRecognized(t *testing.T) {
	const (
		binding, status = "UPDATE team/rolebindings.rbac.authorization.k8s.io/a", "UPDATE /persistentvolumes/pv/status"
		terminating     = `{"metadata":{"deletionTimestamp":"t","finalizers":["a","b"]}}`
		owned, unowned  = `{"metadata":{"ownerReferences":[{}]}}`, `{"metadata":{}}`
	)
	for _, test := range []struct {
		target, user, current, requested string
		expected                         bool
	}{
		{binding, "ann", terminating, `{"metadata":{"deletionTimestamp":"t","finalizers":["b"]}}`, true},
		{binding, "ann", terminating, `{"metadata":{"deletionTimestamp":"t"}}`, true},
		{binding, "ann", terminating, `{"metadata":{"deletionTimestamp":"t","finalizers":["c"]}}`, false},
		{binding, "ann", terminating, `{"metadata":{"deletionTimestamp":"t"},"subjects":[{}]}`, false},
		{binding, "ann", `{"metadata":{"finalizers":["a"]}}`, unowned, false},
		{binding, garbageCollectorUser, owned, unowned, true},
		{binding, garbageCollectorUser, owned, `{"metadata":{},"subjects":[{}]}`, false},
		{binding, "ann", owned, unowned, false},
		{status, volumeBinderUser, formatVolume("Delete", "Bound"), formatVolume("Delete", "Released"), true},
		{status, volumeBinderUser, formatVolume("Retain", "Bound"), formatVolume("Delete", "Released"), false},
		{status, "ann", formatVolume("Delete", "Bound"), formatVolume("Delete", "Released"), false},
		{"DELETE /persistentvolumes/pv", "ann", formatVolume("Delete", "Released"), "", true},
		{"DELETE /persistentvolumes/pv", "ann", formatVolume("Retain", "Released"), "", false},
		{"DELETE /persistentvolumes/pv", "ann", formatVolume("Delete", "Bound"), "", false},
	} {
		request := buildAdmissionRequest(test.target, test.current, test.requested)
		request.UserInfo.Username = test.user
		if (newReview("prod", request).classifyStep() != noStep) != test.expected {
			t.Errorf("the classification is wrong for %+v", test)
		}
	}
}

// V5-311.
func TestPropagationPolicyOfADeletionIsDecided(t *testing.T) {
	const (
		live, undecided           = `{"metadata":{"uid":"1"}}`, "no call"
		terminating               = `{"metadata":{"deletionTimestamp":"t","deletionGracePeriodSeconds":0,"finalizers":["a"`
		orphaning, waiting, plain = terminating + `,"orphan"]}}`, terminating + `,"foregroundDeletion"]}}`, terminating + "]}}"
	)
	for _, test := range []struct{ current, options, expected string }{
		{live, `{}`, ""},
		{live, `{"propagationPolicy":"Orphan"}`, "Orphan"},
		{live, `{"orphanDependents":false}`, "Background"},
		{orphaning, `{"propagationPolicy":"Background"}`, "Background"},
		{orphaning, `{"orphanDependents":false}`, "Background"},
		{waiting, `{"propagationPolicy":"Background"}`, "Background"},
		{plain, `{"orphanDependents":true}`, "Orphan"},
		{orphaning, `{}`, undecided},
		{orphaning, `{"propagationPolicy":"Orphan"}`, undecided},
		{waiting, `{"propagationPolicy":"Foreground"}`, undecided},
		{plain, `{"propagationPolicy":"Background"}`, undecided},
	} {
		request, actual := buildAdmissionRequest("DELETE team/deployments.apps/a", test.current, ""), undecided
		request.Options.Raw = []byte(test.options)
		if mapped := require.Value(mapAdmissionRequest("prod", caller{name: "ann", scope: []string{"*"}}, request, noStep)); mapped != nil {
			actual = gjson.Get(mapped.change.GetContent(), "propagation_policy").Str
		}
		if actual != test.expected {
			t.Errorf("%+v gives %q", test, actual)
		}
	}
}

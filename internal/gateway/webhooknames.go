package gateway

import (
	"slices"
	"strings"

	"github.com/tidwall/gjson"
	admissionv1 "k8s.io/api/admission/v1"
	metav1 "k8s.io/apimachinery/pkg/apis/meta/v1"

	"github.com/pilgrim-cloud/declog/bundle"
	"github.com/pilgrim-cloud/declog/genesis"
)

// The types of objects whose changes affect others, as PLURAL[.GROUP].
const (
	typeNamespace        = "namespaces"
	typeClaim            = "persistentvolumeclaims"
	typeVolume           = "persistentvolumes"
	typePod              = "pods"
	typeCustomDefinition = "customresourcedefinitions.apiextensions.k8s.io"
)

// review is an admission request with the parts of its object's name.
type review struct {
	*admissionv1.AdmissionRequest
	cluster, objectType string
	// namespace is empty for an object that has none.
	namespace, name    string
	current, requested gjson.Result
}

func newReview(cluster string, request *admissionv1.AdmissionRequest) review {
	r := review{
		AdmissionRequest: request, cluster: cluster, objectType: strings.TrimSuffix(request.Resource.Resource+"."+request.Resource.Group, "."),
		namespace: request.Namespace, name: request.Name, current: gjson.ParseBytes(request.OldObject.Raw), requested: gjson.ParseBytes(request.Object.Raw),
	}
	if name := r.current.Get("metadata.name"); name.Type == gjson.String { // The deletion of a collection has no name in its request.
		r.name = name.Str
	}
	if r.objectType == typeNamespace { // Its request has its own name as the namespace.
		r.namespace = ""
	}
	return r
}

func (r review) formatObjectName() string {
	return bundle.FormatKubernetesName(r.cluster, r.namespace, r.objectType, r.name)
}

// formatClaimName returns "" if volume has no claim.
func (r review) formatClaimName(volume gjson.Result) string {
	reference := volume.Get("spec.claimRef")
	if reference.Get("name").Str == "" {
		return ""
	}
	return bundle.FormatKubernetesName(r.cluster, reference.Get("namespace").Str, typeClaim, reference.Get("name").Str)
}

// determinesEffect is false for a connection whose method, query, body or port the review omits.
func (r review) determinesEffect() bool {
	return r.Operation != admissionv1.Connect || r.objectType == typePod && (r.SubResource == "exec" || r.SubResource == "attach")
}

// getPropagationPolicy returns what a deletion does with the object's dependents, or "" if the request does not say.
func (r review) getPropagationPolicy() metav1.DeletionPropagation {
	switch options := gjson.ParseBytes(r.Options.Raw); options.Get("orphanDependents").Type {
	case gjson.True:
		return metav1.DeletePropagationOrphan
	case gjson.False:
		return metav1.DeletePropagationBackground
	default:
		return metav1.DeletionPropagation(options.Get("propagationPolicy").Str)
	}
}

// changesPropagation reports whether a deletion replaces the policy that the finalizers of its terminating object record.
func (r review) changesPropagation() bool {
	hasFinalizer := func(name string) bool {
		return slices.ContainsFunc(r.current.Get("metadata.finalizers").Array(), func(finalizer gjson.Result) bool { return finalizer.Str == name })
	}
	policy := r.getPropagationPolicy()
	return policy != "" && (hasFinalizer(metav1.FinalizerOrphanDependents) != (policy == metav1.DeletePropagationOrphan) ||
		hasFinalizer(metav1.FinalizerDeleteDependents) != (policy == metav1.DeletePropagationForeground))
}

// mayDestroyObject reports whether the object or its data can be destroyed without a further request to the webhook.
func (r review) mayDestroyObject() bool {
	const countPath = "metadata.finalizers.#"
	return r.Operation == admissionv1.Delete || r.objectType == typePod && r.SubResource == "eviction" ||
		r.objectType == typeVolume && r.requested.Get("spec.persistentVolumeReclaimPolicy").Str != "Retain" ||
		r.current.Get("metadata.deletionTimestamp").Exists() && r.requested.Get(countPath).Int() < r.current.Get(countPath).Int()
}

// listAffectedNames returns the content's member kubernetes.affects. A restriction also covers each name that contains its own.
func (r review) listAffectedNames() (names []string) {
	if r.SubResource != "" {
		names = append(names, r.formatObjectName())
	}
	if r.objectType == typeNamespace { // The freeze of a namespace's objects includes the namespace.
		names = append(names, bundle.FormatKubernetesName(r.cluster, r.name, typeNamespace, r.name))
	}
	if r.mayDestroyObject() {
		for _, name := range r.listDestroyedNames() {
			names = append(names, genesis.DeletionPrefix+name)
		}
	}
	slices.Sort(names)
	return slices.Compact(names)
}

// listDestroyedNames omits the resource of a deletion.
func (r review) listDestroyedNames() (names []string) {
	if r.Operation != admissionv1.Delete {
		names = append(names, r.formatObjectName())
	}
	switch volumeName := r.current.Get("spec.volumeName").Str; {
	case r.objectType == typeNamespace:
		names = append(names, bundle.FormatKubernetesName(r.cluster, r.name))
	case r.objectType == typeClaim && volumeName != "": // The release of any other volume needs its own decision.
		names = append(names, bundle.FormatKubernetesName(r.cluster, "", typeVolume, volumeName))
	case r.objectType == typeVolume:
		names = append(names, r.formatClaimName(r.current), r.formatClaimName(r.requested))
	case r.objectType == typeCustomDefinition && r.current.Get("spec.scope").Str == "Cluster": // The API server deletes its objects without reviews.
		names = append(names, bundle.FormatKubernetesName(r.cluster, "", r.name))
	case r.objectType == typeCustomDefinition:
		names = append(names, bundle.KubernetesPrefix+r.cluster)
	}
	return slices.DeleteFunc(names, func(name string) bool { return name == "" })
}

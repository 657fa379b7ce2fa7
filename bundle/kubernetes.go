package bundle

import (
	"cmp"
	"strings"
)

// KubernetesPrefix precedes the cluster in a result of FormatKubernetesName.
const KubernetesPrefix = "kubernetes/"

// FormatKubernetesName returns kubernetes/CLUSTER/NAMESPACE, with "_" for an empty namespace, followed by segments.
// Those of an object are its type, as PLURAL[.GROUP], and its name.
func FormatKubernetesName(cluster, namespace string, segments ...string) string {
	return KubernetesPrefix + strings.Join(append([]string{cluster, cmp.Or(namespace, "_")}, segments...), "/")
}

// AnyKubernetesObject is written by a change whose Kubernetes objects are unknown, such as a Helm release.
// Every attestation about Kubernetes objects should depend on it.
const AnyKubernetesObject = "kubernetes-object"

// FormatKubernetesAlias names a Kubernetes object without its cluster and its type, which a Terraform plan does not show.
// An attestation that depends on the object should also depend on this name. namespace is "_" for an object without one.
func FormatKubernetesAlias(namespace, name string) string {
	return AnyKubernetesObject + "/" + namespace + "/" + name
}

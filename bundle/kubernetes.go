package bundle

// AnyKubernetesObject is written by a change whose Kubernetes objects are unknown, such as a Helm release.
// Every attestation about Kubernetes objects should depend on it.
const AnyKubernetesObject = "kubernetes-object"

// FormatKubernetesAlias names a Kubernetes object without its cluster and its type, which a Terraform plan does not show.
// An attestation that depends on the object should also depend on this name. namespace is "_" for an object without one.
func FormatKubernetesAlias(namespace, name string) string {
	return AnyKubernetesObject + "/" + namespace + "/" + name
}

package terraform

import (
	"cmp"
	"slices"
	"strings"

	"github.com/pilgrim-cloud/declog/bundle"
)

var (
	// kubernetesTypes write Kubernetes objects. The plan identifies the object only for those that match "kubernetes_*".
	kubernetesTypes = strings.Fields("kubernetes_* helm_* k8s_* kubectl_* kustomization_*")
	// containerKinds are the kinds whose deletion deletes objects of other names.
	containerKinds = []any{"Namespace", "CustomResourceDefinition"}
)

// listKubernetesNames returns the bundle.FormatKubernetesAlias of each object that the resource writes,
// or bundle.AnyKubernetesObject if the plan does not identify them or, with hidesSensitiveValues, the log must not.
func (m *resourceMapper) listKubernetesNames(hidesSensitiveValues bool) (names []string) {
	r := m.resource
	if !r.isManaged() || !matchesAny(kubernetesTypes, r.Type) {
		return nil
	}
	isContainer := strings.HasPrefix(r.Type, "kubernetes_namespace") || slices.Contains(containerKinds, findValue(m.before, "manifest.kind"))
	if !strings.HasPrefix(r.Type, "kubernetes_") || isContainer && slices.Contains(r.Change.Actions, "delete") {
		return []string{bundle.AnyKubernetesObject}
	}
	metadataPath := "metadata.0."
	if r.Type == "kubernetes_manifest" {
		metadataPath = "manifest.metadata."
	}
	if hidesSensitiveValues && m.hasSensitivePrefix(metadataPath) {
		return []string{bundle.AnyKubernetesObject}
	}
	for _, values := range []attributes{m.before, m.after} {
		if values == nil {
			continue
		}
		name, isNameVisible := m.readVisibleText(values, metadataPath+"name", hidesSensitiveValues)
		namespace, isNamespaceVisible := m.readVisibleText(values, metadataPath+"namespace", hidesSensitiveValues)
		if name == "" || !isNameVisible || !isNamespaceVisible {
			return []string{bundle.AnyKubernetesObject}
		}
		// Only the API server knows whether a kind has namespaces.
		names = append(names, bundle.FormatKubernetesAlias(cmp.Or(namespace, "default"), name), bundle.FormatKubernetesAlias("_", name))
	}
	return names
}

// hasSensitivePrefix reports whether the plan marks generate_name below metadataPath, which begins the name.
func (m *resourceMapper) hasSensitivePrefix(metadataPath string) bool {
	return slices.ContainsFunc([]any{m.resource.Change.BeforeSensitive, m.resource.Change.AfterSensitive},
		func(marks any) bool {
			for segment := range strings.SplitSeq(metadataPath+"generate_name", ".") {
				marks = selectMarks(marks, segment)
			}
			return marks == true
		})
}

// readVisibleText returns the string at path, or "" if it is absent. isVisible is false if it is unknown or, with hidesSensitiveValues, sensitive.
func (m *resourceMapper) readVisibleText(values attributes, path string, hidesSensitiveValues bool) (text string, isVisible bool) {
	segments, change := strings.Split(path, "."), m.resource.Change
	for index := range segments {
		prefix := strings.Join(segments[:index+1], ".")
		isMarked := findValue(change.BeforeSensitive, prefix) == true || findValue(change.AfterSensitive, prefix) == true
		if findValue(values, prefix) == unknownValue || hidesSensitiveValues && isMarked {
			return "", false
		}
	}
	text, _ = findValue(values, path).(string)
	return text, !hidesSensitiveValues || m.checkCopies("", text) == nil
}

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
	if hidesSensitiveValues && m.mayHaveDerivedName(metadataPath) {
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

// mayHaveDerivedName reports whether the name or namespace below metadataPath can derive from a sensitive value without having its mark.
func (m *resourceMapper) mayHaveDerivedName(metadataPath string) bool {
	argument, _, _ := strings.Cut(metadataPath, ".")
	maySetName := func(r sourceReference) bool {
		return r.argument == argument && r.innerArgument != "annotations" && r.innerArgument != "labels"
	}
	hasFlag := func(flags any, name string) bool {
		for segment := range strings.SplitSeq(metadataPath+name, ".") {
			flags = selectMarks(flags, segment)
		}
		return flags == true
	}
	r := m.resource
	wasUnknown := hasFlag(r.plannedUnknowns, "name") || hasFlag(r.plannedUnknowns, "namespace")
	return hasFlag(r.Change.BeforeSensitive, "generate_name") || hasFlag(r.Change.AfterSensitive, "generate_name") ||
		m.mayDeriveFromCopy(maySetName) || wasUnknown && m.checkFinalReferences(m.selectReferences(maySetName)) != nil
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

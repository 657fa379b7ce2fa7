package terraform_test

import (
	"slices"
	"strings"
	"testing"

	"github.com/pilgrim-cloud/declog/bundle"
	"github.com/pilgrim-cloud/declog/genesis"
)

// V4-44. The ledger outdates the attestations that depend on an affected name.
func TestChangeOfAnotherProviderAffectsTheAttestedName(t *testing.T) {
	const (
		metadata = `"metadata":[{"name":"data","namespace":"shop"}]`
		manifest = `"manifest":{"kind":"PersistentVolumeClaim","metadata":{"name":"data","namespace":"shop"}}`
		claim    = "kubernetes-object/shop/data"
	)
	alias := bundle.FormatKubernetesAlias("shop", "data")
	for _, test := range []struct{ resource, dependency, restricted string }{
		{formatResource("kubernetes_persistent_volume_claim_v1.a", "update", metadata, strings.Replace(metadata, "}", `,"labels":{"matter":"7"}}`, 1)), alias, claim},
		{formatResource("kubernetes_labels.a", "create", "", metadata), alias, claim},
		{formatResource("kubernetes_manifest.a", "delete", manifest, ""), alias, claim},
		{formatResource("kubernetes_annotations.a", "create", "", `"metadata":[{"name":"data"}]`), bundle.FormatKubernetesAlias("default", "data"), "kubernetes-object/default/*"},
		{formatResource("kubernetes_namespace.a", "create", "", `"metadata":[{"name":"shop"}]`), bundle.FormatKubernetesAlias("_", "shop"), "kubernetes*"},
		{formatResource("kubernetes_namespace.a", "delete", `"metadata":[{"name":"shop"}]`, ""), bundle.AnyKubernetesObject, claim},
		{formatResource("helm_release.a", "create", "", metadata), bundle.AnyKubernetesObject, claim},
		{formatResource("kubernetes_labels.a", "create", "", metadata, `"after_sensitive":{"metadata":[{"name":true}]}`), bundle.AnyKubernetesObject, claim},
		{formatResource("kubernetes_manifest.a", "create", "", manifest, `"after_sensitive":{"manifest":true}`), bundle.AnyKubernetesObject, claim},
		{formatResource("minio_s3_bucket.a", "delete", `"bucket":"replica"`, ""), "bucket/replica", "arn:aws:s3:::replica"},
	} {
		change := mapLastChange(formatResources(strings.ReplaceAll(test.resource, "hashicorp/aws", "example/other")))
		names := genesis.ListAffectedNames(change.Change)
		if !slices.Contains(names, test.dependency) || !isRestricted(change, test.restricted) {
			t.Errorf("%s affects %q, expected %s and a match of %s", test.resource, names, test.dependency, test.restricted)
		}
		isUnidentified := test.dependency == bundle.AnyKubernetesObject
		if isRestricted(change, "kubernetes-object/other/logs") != isUnidentified || isUnidentified && slices.Contains(names, alias) {
			t.Errorf("%s affects %q, expected a match of other objects to be %t, and then no object's name", test.resource, names, isUnidentified)
		}
	}
}

package terraform_test

import (
	"fmt"
	"slices"
	"strings"
	"testing"

	"github.com/pilgrim-cloud/declog/bundle"
	"github.com/pilgrim-cloud/declog/genesis"
	"github.com/pilgrim-cloud/declog/internal/require"
	"github.com/pilgrim-cloud/declog/terraform"
	"github.com/pilgrim-cloud/declog/terraform/disclosure"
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
		{formatResource("other_bucket_lifecycle.a", "create", "", `"bucket_name":"replica"`), "bucket/replica", "arn:aws:s3:::replica"},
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

func TestKubernetesNameWithASensitivePrefixIsHidden(t *testing.T) {
	change := mapLastChange(formatResources(formatResource("kubernetes_job.a", "delete", `"metadata":[{"generate_name":"q7x","name":"q7xk2m4p"}]`, "",
		`"before_sensitive":{"metadata":[{"generate_name":true}]}`)))
	if strings.Contains(change.GetContent(), "q7x") || !isRestricted(change, "kubernetes-object/default/q7xk2m4p") {
		t.Errorf("content is %s, expected %s instead of the name", change.GetContent(), bundle.AnyKubernetesObject)
	}
}

func TestRotationOfAKubernetesSecretAffectsOnlyThatObject(t *testing.T) {
	const values = `"id":"shop/login","metadata":[{"name":"login","namespace":"shop"}],"data":{"password":%q}`
	resource := formatResource("kubernetes_secret.a", "update", fmt.Sprintf(values, "first"), fmt.Sprintf(values, "second"), `"before_sensitive":{"data":true}`)
	change := mapLastChange(formatResources(strings.Replace(resource, "hashicorp/aws", "hashicorp/kubernetes", 1)))
	if !isRestricted(change, "kubernetes-object/shop/login") || isRestricted(change, "bucket/invoices") {
		t.Errorf("the change affects %s, expected only names of the Secret", getDescription(change, "affects"))
	}
}

func TestFinalKubernetesNameNeedsALine(t *testing.T) {
	text := formatResources(formatResource("kubernetes_job.a", "create", "", `"metadata":[{"namespace":"shop"}]`,
		`"after_unknown":{"metadata":[{"name":true}]}`))
	plan := readSavedPlan(t, text, "resource \"kubernetes_job\" \"a\" {\nmetadata { name = try(\"${var.a}${uuid()}\") }\n}")
	printed := disclosure.FormatLines(getMissingLines(t, setDisclosure(plan, "").CheckApplication()))
	narrowed := strings.Replace(printed, "affects = '*'", "affects = 'kubernetes-object/*/job-*'", 1)
	for name, isPermitted := range map[string]bool{"job-1": true, "contract": false} {
		application := require.Value(terraform.CreateApplication(t.TempDir(), setDisclosure(plan, narrowed)))
		_, err := application.BeginWrite(newWrite("kubernetes_job", "",
			`"metadata":[{"name":"`+name+`","namespace":"shop"}]`))
		if lines := getMissingLines(t, err); lines == nil != isPermitted {
			t.Errorf("the missing lines of the job %s are %+v", name, lines)
		}
	}
}

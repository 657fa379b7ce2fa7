package terraform_test

import (
	"testing"

	"github.com/pilgrim-cloud/declog/internal/require"
	"github.com/pilgrim-cloud/declog/terraform"
)

func TestChangeEscalatesIfTheProviderCanIgnoreAProtectionTag(t *testing.T) {
	deletion := formatResource("aws_s3_bucket.a", "delete", `"arn":"arn:aws:s3:::a"`, "")
	rule := formatResource("aws_security_group_rule.a", "create", "", formatIngress("10.0.0.0/24", 443, 443))
	group := formatResource("aws_security_group.a", "no-op", `"id":"sg-1"`, `"id":"sg-1"`)
	for _, test := range []struct{ blockJSON, source, expected string }{
		{`{"keys":{"constant_value":["LastScanned"]},"key_prefixes":{"constant_value":["kubernetes.io/"]}}`, "", "committed"},
		{`{"keys":{"constant_value":["LastScanned","legal-hold"]}}`, "", "escalated"},
		{`{"keys":{"constant_value":["Deletable"]}}`, "", "escalated"},
		{`{"keys":{"constant_value":["records:Status"]}}`, "", "escalated"},
		{`{"key_prefixes":{"constant_value":["compliance:"]}}`, "", "escalated"},
		{`{"keys":{"references":["local.keys"]}}`, "ignore_tags { keys = local.keys }", "committed"},
		{`{"keys":{}}`, `ignore_tags { keys = split(",", file("keys")) }`, "escalated"},
		{"", `dynamic "ignore_tags" {}`, "escalated"},
	} {
		formatPlan := func(resources ...string) string {
			return addMembers(formatResources(resources...),
				`"configuration":{"provider_config":{"aws":{"name":"aws","expressions":{`+allowedAccount+`,"ignore_tags":[`+test.blockJSON+`]}}}}`)
		}
		source := "locals { keys = [\"LastScanned\"] }\nprovider \"aws\" {\n" + test.source + "\n}"
		checkSavedOutcome(t, formatPlan(deletion), source, test.expected)
		checkSavedOutcome(t, formatPlan(rule, group), source, test.expected)
		checkSavedOutcome(t, addMembers(formatPlan(rule), outsideOwners), source, "escalated")

		// V5-80: an Application reads an owner outside the plan through the provider, which hides the same tags.
		for _, resource := range []string{rule, formatResource("aws_iam_role_policy.a", "create", "", formatPrincipalPolicy("role", "ci"))} {
			application := require.Value(terraform.CreateApplication(t.TempDir(), readSavedPlan(t, formatPlan(resource), source)))
			if changes := application.Workspace.Changes; hasEscalation(changes) != (test.expected == "escalated") {
				t.Errorf("%+v: the application has the changes %q", test, summarizeChanges(changes))
			}
		}
	}
}

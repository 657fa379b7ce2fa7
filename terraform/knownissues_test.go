package terraform_test

import (
	"fmt"
	"strings"
	"testing"

	"github.com/pilgrim-cloud/declog/internal/knownbug"
)

func expectWrongOutcome(t *testing.T, bugID, text, expected string) {
	t.Helper()
	var violation error
	if actual := predictOutcome(text); actual != expected {
		violation = fmt.Errorf("plan is %s, expected %s", actual, expected)
	}
	knownbug.ExpectFailure(t, bugID, violation)
}

// The JSON is the same if a dynamic block assumes a role of another account after the constant one.
func TestConstantRoleInJSONAloneDoesNotBindTheAccount(t *testing.T) {
	text := formatPlan("aws_iam_role_policy", `"actions":["create"],"after":`+formatRolePolicy(formatExpiringGrant()))
	expectWrongOutcome(t, "P10", addMembers(text, `"configuration":{"provider_config":{`+formatProvider("aws", otherRole)+`}}`), "escalated")
}

// The plan is the same if the role has a Deny policy of this name outside the state.
func TestNamedInlinePolicyOfARoleOutsideTheStateEscalates(t *testing.T) {
	expectWrongOutcome(t, "P10", formatResources(formatResource("aws_iam_role_policy.a", "create", "", formatNamedPolicy(formatExpiringGrant()))), "escalated")
}

// The JSON is the same if a function turns the reference into the ID of another group.
func TestNarrowingInAReplacedGroupEscalatesWithJSONAlone(t *testing.T) {
	expectWrongOutcome(t, "N93", formatReplacedGroupPlan("aws_security_group.old"), "escalated")
}

// The plan is the same if the group moves from another VPC to the default one.
func TestNarrowingInAReplacedGroupOfTheDefaultVPCEscalates(t *testing.T) {
	expectWrongOutcome(t, "T6", formatResources(formatResource("aws_security_group.a", "delete,create",
		`"id":"sg-1","vpc_id":"vpc-1","ingress":[{`+formatIngress("0.0.0.0/0", 22, 22)+`}]`,
		`"ingress":[{`+formatIngress("203.0.113.7/32", 22, 22)+`}]`, `"after_unknown":{"vpc_id":true}`)), "escalated")
}

func TestProviderTagKeyFromASensitiveValueIsHidden(t *testing.T) {
	text := addMembers(formatCreation("aws_example", `"tags_all":{"CONTRACT-7":"a"}`, ""),
		`"variables":{"key":{"value":"contract-7"}},"configuration":{"root_module":{"variables":{"key":{"sensitive":true}}}}`)
	const source = "provider \"aws\" {\ndefault_tags { tags = { (upper(var.key)) = \"a\" } }\n}"
	var violation error
	if content := listSavedChanges(t, createSavedPlan(t, text, source))[0].GetContent(); strings.Contains(content, "CONTRACT-7") {
		violation = fmt.Errorf("content %s has the derived key", content)
	}
	knownbug.ExpectFailure(t, "T5", violation)
}

// The JSON is the same if a dynamic default_tags block has a change freeze.
func TestUnknownTagsWithJSONAloneEscalate(t *testing.T) {
	expectWrongOutcome(t, "Y1", formatTaggedRule(`"tags":{}`, `"after_unknown":{"tags":{"Created":true},"tags_all":true}`), "escalated")
}

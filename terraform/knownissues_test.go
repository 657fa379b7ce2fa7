package terraform_test

import (
	"fmt"
	"strings"
	"testing"

	"github.com/pilgrim-cloud/declog/internal/knownbug"
	"github.com/pilgrim-cloud/declog/internal/require"
	"github.com/pilgrim-cloud/declog/terraform"
)

func expectWrongOutcome(t *testing.T, bugID, text, expected string) {
	t.Helper()
	var violation error
	if actual := predictOutcome(text); actual != expected {
		violation = fmt.Errorf("plan is %s, expected %s", actual, expected)
	}
	knownbug.ExpectFailure(t, bugID, violation)
}

// The plan is the same if the role has a Deny policy of this name outside the state.
func TestNamedInlinePolicyOfARoleOutsideTheStateEscalates(t *testing.T) {
	expectWrongOutcome(t, "P10", formatResources(formatResource("aws_iam_role_policy.a", "create", "", formatNamedPolicy(formatExpiringGrant()))), "escalated")
}

// The plan is the same if the group moves from another VPC to the default one.
func TestNarrowingInAReplacedGroupOfTheDefaultVPCEscalates(t *testing.T) {
	expectWrongOutcome(t, "T6", formatResources(formatResource("aws_security_group.a", "delete,create",
		`"id":"sg-1","vpc_id":"vpc-1","ingress":[{`+formatIngress("0.0.0.0/0", 22, 22)+`}]`,
		`"ingress":[{`+formatIngress("203.0.113.7/32", 22, 22)+`}]`, `"after_unknown":{"vpc_id":true}`)), "escalated")
}

// With -refresh=false, the plan is the same if the permanent statement was revoked outside Terraform. The update then restores it.
func TestKeptStatementOfAnOutdatedStateEscalates(t *testing.T) {
	expectWrongOutcome(t, "P10", formatResources(formatResource("aws_iam_role_policy.a", "update",
		formatNamedPolicy(readGrant), formatNamedPolicy(readGrant, formatExpiringGrant()))), "escalated")
}

// The document is the same if a filter removed a provider of another account, or a provisioner.
func TestDocumentWithoutConfigurationEscalates(t *testing.T) {
	expectWrongOutcome(t, "P10", formatPlan("aws_iam_role_policy", `"actions":["create"],"after":`+formatRolePolicy(formatExpiringGrant())), "escalated")
}

// The JSON is the same if a removed block has a provisioner.
func TestDeletionWithoutAResourceBlockEscalatesWithJSONAlone(t *testing.T) {
	text := formatResources(formatResource("aws_security_group_rule.a", "delete", formatIngress("10.0.0.0/8", 22, 22), ""))
	expectWrongOutcome(t, "P10", addConfiguration(text, "", ""), "escalated")
}

// Terraform's JSON is the same if the configuration has an ephemeral resource.
func TestJSONThatCanOmitEphemeralResourcesEscalates(t *testing.T) {
	text := addConfiguration(formatTaggedRule(`"description":"a"`), "", "")
	expectWrongOutcome(t, "P10", addMembers(text, `"terraform_version":"1.10.0","complete":true,"applyable":true`), "escalated")
}

// With -target or -refresh=false, the JSON is the same if a dynamic role of another account was added since the state was read.
func TestOutdatedStateConfirmsNoAccountWithJSONAlone(t *testing.T) {
	text := formatPlan("aws_iam_role_policy", `"actions":["create"],"after":`+formatRolePolicy(formatExpiringGrant()))
	expectWrongOutcome(t, "P10", addCallerIdentity(addConfiguration(text, otherRole, ""), otherAccount), "escalated")
}

// The JSON is the same for merge(var.tags, { Status = "change-freeze", Created = timestamp() }).
func TestEmptyDefaultTagsFromAVariableCommitWithJSONAlone(t *testing.T) {
	text := addConfiguration(formatTaggedRule(`"tags_all":{}`), `"default_tags":[{"tags":{"references":["var.tags"]}}]`, "")
	expectWrongOutcome(t, "CA4", addMembers(text, `"variables":{"tags":{"value":{}}}`), "committed")
}

// The plan is the same if the output is sensitive only because of the password.
func TestRuleWithASiblingOfASensitiveOutputMemberEscalates(t *testing.T) {
	expectWrongOutcome(t, "CA3", formatRuleWithOutput(`"after":["10.1.0.0/24","password-7"]`), "escalated")
}

// The JSON is the same if local.tags has just gained a change freeze beside a call of timestamp.
func TestGroupUpdateWithUnknownDefaultTagsFromALocalEscalatesWithJSONAlone(t *testing.T) {
	expectWrongOutcome(t, "CB4", formatGroupUpdate(`{"references":["local.tags"]}`), "escalated")
}

// The JSON is the same whether or not the list has 0.0.0.0/0 beside its unknown element.
func TestPublicCIDRInAnUnknownListIsRefusedWithJSONAlone(t *testing.T) {
	expectWrongOutcome(t, "CB10", formatUnknownListPlan("aws_security_group_rule.a"), "refused")
}

func expectLeak(t *testing.T, bugID string, change terraform.Change, secret string) {
	t.Helper()
	var violation error
	if strings.Contains(change.GetContent(), secret) {
		violation = fmt.Errorf("content %s has the sensitive text %s", change.GetContent(), secret)
	}
	knownbug.ExpectFailure(t, bugID, violation)
}

// The JSON is the same if the name is a constant local value.
func TestTransformedProviderTagIsHiddenWithJSONAlone(t *testing.T) {
	expectLeak(t, "Y5", listChanges(t, addMembers(formatCreation("aws_example", `"name":"contract_7"`, ""), defaultTagsState))[0], "contract_7")
}

func TestSensitiveDefaultTagUnderAComputedNameIsHidden(t *testing.T) {
	const source = `provider "aws" {
		default_tags { tags = { Owner = sensitive("contract-7") } }
	}
	locals { networks = { main = aws_vpc.a } }
	module "child" { vpc = local.networks.main }
	resource "aws_example" "a" {
		%s
	}`
	for name, c := range map[string]struct{ body, values string }{
		"argument":     {"name = aws_vpc.a[var.attribute].Owner", `"name":"contract-7"`},
		"lookup":       {"description = lookup(module.child.vpc, var.name).Owner", `"description":"contract-7"`},
		"for":          {"description = [for value in local.networks.main : value][9].Owner", `"description":"contract-7"`},
		"nested block": {"owner { name = aws_vpc.a[var.attribute].Owner }", `"owner":[{"name":"contract-7"}]`},
	} {
		t.Run(name, func(t *testing.T) {
			text := formatResources(formatResource("aws_example.a", "create", "", c.values), taggedVPC)
			members := map[string]string{"tfconfig/m-/main.tf": fmt.Sprintf(source, c.body), "tfconfig/m-child/main.tf": `output "vpc" { value = var.vpc }`}
			expectLeak(t, "CB7", listSavedChanges(t, createArchive(t, text, members))[0], "contract-7")
		})
	}
}

// The JSON is the same whatever statements a call of jsonencode has beside its unknown value.
func TestKnownStatementOfAnUnknownPolicyIsRefusedWithJSONAlone(t *testing.T) {
	expectWrongOutcome(t, "CD2", formatResources(unknownPolicy), "refused")
}

// A reference in relevant_attributes ends at a computed index, so it does not show that the configuration reads insecure_value.
func TestInsecureValueUnderAComputedIndexIsNotSensitive(t *testing.T) {
	const members = `"relevant_attributes":[{"resource":"data.aws_ssm_parameter.a","attribute":[]}],"prior_state":{"values":{"root_module":{"resources":[
		{"address":"data.aws_ssm_parameter.a[0]","mode":"data","type":"aws_ssm_parameter","values":{"type":"String","value":"production"},"sensitive_values":{"value":true}}]}}}`
	deletion := formatResources(formatResource("aws_sqs_queue.a", "delete", `"arn":"arn:aws:sqs:r:1:production-legacy"`, ""))
	expectWrongOutcome(t, "CL5", addMembers(deletion, members), "committed")
}

func TestKnownStatementOfADynamicInlinePolicyInJSONSyntaxIsRefused(t *testing.T) {
	const source = `{"resource":{"aws_iam_role":{"a":{"dynamic":{"inline_policy":{"for_each":["a"],"content":{"policy":"${data.aws_iam_policy_document.admin.json}"}}}}}}}`
	expectWrongSavedOutcome(t, "CD2", createArchive(t, unknownInlinePolicyPlan, map[string]string{"tfconfig/m-/main.tf.json": source}), "refused")
}

func expectWrongSavedOutcome(t *testing.T, bugID string, plan terraform.SavedPlan, expected string) {
	t.Helper()
	var violation error
	if actual := predictPlanOutcome(require.Value(plan.ReadPlan(t.Context()))); actual != expected {
		violation = fmt.Errorf("saved plan is %s, expected %s", actual, expected)
	}
	knownbug.ExpectFailure(t, bugID, violation)
}

func TestKnownStatementBehindAStringFunctionOrAnOverrideFileIsRefused(t *testing.T) {
	formatSource := func(expression string) string {
		return fmt.Sprintf(`locals { admin = jsonencode({ Statement = [%s], Id = timestamp() }) }
		resource "aws_iam_role_policy" "a" { policy = %s }`, adminStatement, expression)
	}
	text := formatResources(unknownPolicy)
	checkSavedOutcome(t, text, formatSource("local.admin"), "refused")
	for name, members := range map[string]map[string]string{
		"compact":   {"tfconfig/m-/main.tf": formatSource(`compact([local.admin, ""])[0]`)},
		"trimspace": {"tfconfig/m-/main.tf": formatSource("trimspace(local.admin)")},
		"chomp":     {"tfconfig/m-/main.tf": formatSource("chomp(local.admin)")},
		"format":    {"tfconfig/m-/main.tf": formatSource(`format("%s", local.admin)`)},
		"override":  {"tfconfig/m-/main.tf": formatSource("local.admin"), "tfconfig/m-/override.tf": `resource "aws_iam_role_policy" "a" { name = "other" }`},
	} {
		t.Run(name, func(t *testing.T) { expectWrongSavedOutcome(t, "FE5", createArchive(t, text, members), "refused") })
	}
}

func TestFormattedSiblingOfAResourceIsNotSensitive(t *testing.T) {
	const source = `provider "aws" {
		default_tags { tags = module.label.tags }
	}
	module "label" {}
	resource "aws_example" "a" {
		for_each = { office = { vpc = %s, network = "10.0.1.0" } }
		description = format("%%s/24", each.value.network)
	}`
	text := formatResources(formatResource("aws_example.a", "create", "", `"description":"10.0.1.0/24"`), taggedVPC)
	checkVisibility := func(sibling string) error {
		content := listSavedChanges(t, createArchive(t, text, map[string]string{
			"tfconfig/m-/main.tf": fmt.Sprintf(source, sibling), "tfconfig/m-label/main.tf": `output "tags" { value = { Team = "web" } }`,
		}))[0].GetContent()
		if !strings.Contains(content, "10.0.1.0/24") {
			return fmt.Errorf("content %s lacks the description with the sibling %s", content, sibling)
		}
		return nil
	}
	require.NoError(t, checkVisibility("aws_vpc.a.id"))
	knownbug.ExpectFailure(t, "FE6", checkVisibility("aws_vpc.a"))
}

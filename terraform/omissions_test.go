package terraform_test

import (
	"errors"
	"fmt"
	"strings"
	"testing"

	"github.com/pilgrim-cloud/declog/internal/require"
	"github.com/pilgrim-cloud/declog/terraform"
)

const allowedAccount = `"allowed_account_ids":{"constant_value":["` + otherAccount + `"]}`

func addConfiguration(plan, providerExpressions, resources string) string {
	return addMembers(plan, `"configuration":{"provider_config":{`+formatProvider("aws", providerExpressions)+`},"root_module":{"resources":[`+resources+`]}}`)
}

// The JSON is the same if a dynamic block assumes a role of another account after the constant one.
func TestConstantRoleInJSONAloneDoesNotBindTheAccount(t *testing.T) {
	text := formatPlan("aws_iam_role_policy", `"actions":["create"],"after":`+formatRolePolicy(formatExpiringGrant()))
	checkOutcome(t, addConfiguration(text, otherRole, ""), "escalated")
	checkOutcome(t, addConfiguration(text, otherRole+","+allowedAccount, ""), "committed")
	checkSavedOutcome(t, addConfiguration(text, otherRole, ""), "", "committed")
}

// The JSON is the same if a dynamic default_tags block has a change freeze, and one of the tags is unknown.
func TestAbsentDefaultTagsWithJSONAloneEscalate(t *testing.T) {
	const stateWithDefaultTag = `"prior_state":{"values":{"root_module":{"resources":[{"address":"aws_vpc.a","mode":"managed","type":"aws_vpc","name":"a",` +
		`"provider_name":"registry.terraform.io/hashicorp/aws","values":{"id":"vpc-0123abcd","tags_all":{"Team":"network"}}}]}}},"terraform_version":"1.9.0","complete":false`
	for _, text := range []string{
		formatTaggedRule(`"tags":{}`, `"after_unknown":{"tags_all":true}`),
		formatTaggedRule(`"tags_all":{}`),
		formatTaggedRule(`"tags":{"Name":"a","Ignored":"b"},"tags_all":{"Name":"a"}`),
	} {
		checkOutcome(t, addConfiguration(addMembers(text, stateWithDefaultTag), "", ""), "escalated")
		checkOutcome(t, addConfiguration(addMembers(text, stateWithDefaultTag), `"default_tags":[{}]`, ""), "committed")
		checkSavedOutcome(t, addConfiguration(text, "", ""), "", "committed")
		checkSavedOutcome(t, addConfiguration(text, "", ""), "provider \"aws\" {\ndynamic \"default_tags\" {}\n}", "escalated")
	}
}

// With -refresh=false, the state's ARN can be in another region than the provider's.
func TestDeletionNeedsAProvedRegion(t *testing.T) {
	text := addConfiguration(formatPlan("aws_ecr_repository", `"actions":["delete"],"before":{"arn":"arn:aws:ecr:eu-west-1:`+otherAccount+`:repository/audit"}`),
		allowedAccount+`,"region":{"references":["local.region"]}`, "")
	for expression, expected := range map[string]string{`"eu-west-1"`: "committed", `"us-east-1"`: "escalated", `lower("US-EAST-1")`: "escalated", "local.region": "escalated"} {
		checkSavedOutcome(t, text, fmt.Sprintf("provider \"aws\" { region = local.region }\nlocals { region = %s }", expression), expected)
	}
}

// Y1: the JSON is the same if the provider has just gained a dynamic block with a change freeze and an unknown tag.
func TestFirstDynamicDefaultTagsEscalateWithJSONAlone(t *testing.T) {
	checkOutcome(t, addConfiguration(formatTaggedRule(`"tags_all":{}`), "", ""), "escalated")
}

// CA4: the JSON is the same for merge(var.tags, { Status = "change-freeze", Created = timestamp() }).
func TestEmptyDefaultTagsFromAVariableCommitOnlyWithTheSavedPlan(t *testing.T) {
	text := addConfiguration(formatTaggedRule(`"tags_all":{}`), `"default_tags":[{"tags":{"references":["var.tags"]}}]`, "")
	if summaries := summarizeChanges(listChanges(t, text)); !strings.Contains(summaries[len(summaries)-1], "pass an unencrypted saved plan") {
		t.Errorf("changes are %q, expected an escalation that names the saved plan", summaries)
	}
	checkSavedOutcome(t, text, "provider \"aws\" {\ndefault_tags { tags = var.tags }\n}", "committed")
}

// P10: each document is the same if applying the plan runs a command.
func TestJSONThatCanOmitCodeRequiresTheSavedPlan(t *testing.T) {
	rule := addConfiguration(formatTaggedRule(`"description":"a"`), "", `{"address":"aws_security_group_rule.a"}`)
	for cause, text := range map[string]string{
		"configuration.root_module": formatTaggedRule(`"description":"a"`),
		"removed block":             addConfiguration(formatResources(formatResource("aws_security_group_rule.a", "delete", formatIngress("10.0.0.0/8", 22, 22), "")), "", ""),
		"ephemeral resources":       addMembers(rule, `"terraform_version":"1.10.0","complete":true,"applyable":true`),
	} {
		_, err := permitAll(require.Value(terraform.ParsePlan(strings.NewReader(text)))).ListChanges(nil)
		if !errors.Is(err, terraform.ErrSavedPlanRequired) || !strings.Contains(err.Error(), cause) {
			t.Errorf("error is %v, expected ErrSavedPlanRequired because of %s", err, cause)
		}
		checkSavedOutcome(t, text, "", "committed")
	}
	checkOutcome(t, addMembers(rule, `"terraform_version":"1.9.8","complete":true,"applyable":true`), "committed")
}

// P10: with -target or -refresh=false, the JSON is the same if a dynamic role of another account is newer than the state.
func TestOutdatedStateConfirmsNoAccountWithJSONAlone(t *testing.T) {
	text := formatPlan("aws_iam_role_policy", `"actions":["create"],"after":`+formatRolePolicy(formatExpiringGrant()))
	checkOutcome(t, addCallerIdentity(addConfiguration(text, otherRole, ""), otherAccount), "escalated")
}

func TestSavedPlanWithAnInvalidSourceIsBlocked(t *testing.T) {
	checkSavedOutcome(t, formatTaggedRule(`"description":"a"`), "{", "blocked")
}

func TestProvisionerIsApprovableOnlyWithConstantArguments(t *testing.T) {
	for command, expected := range map[string]string{`{"constant_value":"true"}`: "escalated", `{"references":["local.command"]}`: "blocked", `{}`: "blocked"} {
		checkOutcome(t, addConfiguration(formatTaggedRule(`"description":"a"`), "",
			`{"address":"aws_security_group_rule.a","provisioners":[{"type":"local-exec","expressions":{"command":`+command+`}}]}`), expected)
	}
	deletion := formatPlan("aws_security_group_rule", `"actions":["delete"],"before":{`+formatIngress("10.0.0.0/8", 22, 22)+`}`)
	checkSavedOutcome(t, deletion, "removed {\nfrom = aws_security_group_rule.a\nprovisioner \"local-exec\" {}\n}", "blocked")
}

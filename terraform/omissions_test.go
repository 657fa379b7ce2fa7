package terraform_test

import (
	"fmt"
	"testing"

	"github.com/pilgrim-cloud/declog/internal/knownbug"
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
		`"provider_name":"registry.terraform.io/hashicorp/aws","values":{"id":"vpc-0123abcd","tags_all":{"Team":"network"}}}]}}},"complete":false`
	for _, text := range []string{
		formatTaggedRule(`"tags":{}`, `"after_unknown":{"tags":{"Created":true},"tags_all":true}`),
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
	text := addConfiguration(formatPlan("aws_cloudwatch_log_group", `"actions":["delete"],"before":{"arn":"arn:aws:logs:eu-west-1:`+otherAccount+`:log-group:audit"}`),
		allowedAccount+`,"region":{"references":["local.region"]}`, "")
	for expression, expected := range map[string]string{`"eu-west-1"`: "committed", `"us-east-1"`: "escalated", `lower("US-EAST-1")`: "escalated", "local.region": "escalated"} {
		checkSavedOutcome(t, text, fmt.Sprintf("provider \"aws\" { region = local.region }\nlocals { region = %s }", expression), expected)
	}
}

// An ordinary rule without tags has the same JSON as one whose provider has just gained a dynamic block with a freeze and an unknown tag.
func TestRuleWithoutAnyDefaultTagsCommitsWithJSONAlone(t *testing.T) {
	checkOutcome(t, addConfiguration(formatTaggedRule(`"tags_all":{}`), "", ""), "committed")
}

func TestFirstDynamicDefaultTagsEscalateWithJSONAlone(t *testing.T) {
	var violation error
	if outcome := predictOutcome(addConfiguration(formatTaggedRule(`"tags_all":{}`), "", "")); outcome != "escalated" {
		violation = fmt.Errorf("plan is %s, expected escalated", outcome)
	}
	knownbug.ExpectFailure(t, "Y1", violation)
}

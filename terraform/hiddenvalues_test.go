package terraform_test

import (
	"errors"
	"fmt"
	"strings"
	"testing"

	"github.com/pilgrim-cloud/declog/internal/require"
	"github.com/pilgrim-cloud/declog/terraform"
)

// CB10, CD2, FE5, CG3, CH2, N93 and N94: the result does not depend on the expression.
func TestConfiguredUnknownValueIsAnError(t *testing.T) {
	require.SkipIfShort(t)
	rule := formatIngress("10.0.0.0/8", 22, 22)
	for _, c := range []struct{ resourceType, values, name string }{
		{"aws_security_group_rule", rule, "cidr_blocks"},
		{"aws_security_group_rule", rule, "to_port"},
		{"aws_security_group_rule", rule, "security_group_id"},
		{"aws_security_group", `"name":"a"`, "ingress"},
		{"aws_security_group", `"name":"a"`, "vpc_id"},
		{"aws_iam_role_policy", formatNamedPolicy(readGrant), "policy"},
		{"aws_iam_role_policy", formatNamedPolicy(readGrant), "role"},
		{"aws_iam_role_policy", formatNamedPolicy(readGrant), "name"},
		{"aws_iam_role", `"name":"a"`, "assume_role_policy"},
		{"aws_iam_role_policy_attachment", `"role":"a"`, "policy_arn"},
		{"aws_db_instance", `"identifier":"a"`, "publicly_accessible"},
		{"aws_example", `"name":"a"`, "unclassified"},
	} {
		text, expected := formatCreation(c.resourceType, c.values, fmt.Sprintf("%q:true", c.name)), "attribute "+c.name+" is "+terraform.ErrUnknownValue.Error()
		checkError(t, parsePlan(addConfiguration(text, "", fmt.Sprintf(`{"address":"%s.a","expressions":{%q:{}}}`, c.resourceType, c.name))), expected)
		header := fmt.Sprintf(`resource %q "a" `, c.resourceType)
		source := header + "{ " + c.name + " = trimspace(local.value) }"
		checkError(t, readSavedPlan(t, text, source), expected)
		checkError(t, readSavedPlan(t, text, header+"{}", "m-/override.tf", source), expected)
		checkError(t, readSavedPlan(t, text, header+"{\n_ { "+c.name+" = uuid() }\n}"), expected)
		checkError(t, readSavedPlan(t, text, "", "m-/a.tf.json", fmt.Sprintf(`{"resource":{%q:{"a":{%q:"${local.value}"}}}}`, c.resourceType, c.name)), expected)
	}
}

func TestTemplateInJSONSyntaxIsNoConstant(t *testing.T) {
	text := formatCreation(ruleType, formatIngress("0.0.0.0/0", 443, 443), `"from_port":true`)
	for _, value := range []string{`"2${local.port}"`, `["${uuid()}"]`, `{"${uuid()}":1}`, `"%{if true}22%{endif}"`} {
		expressions := `"expressions":{"from_port":{"constant_value":` + value + `}}`
		checkError(t, parsePlan(addConfiguration(text, "", `{"address":"`+ruleType+`.a",`+expressions+`}`)), terraform.ErrUnknownValue.Error())
		checkError(t, parsePlan(addConfiguration(text, "", `{"address":"`+ruleType+`.a","provisioners":[{`+expressions+`}]}`)), "make them constants")
	}
	provider := formatProvider("aws", `"allowed_account_ids":{"constant_value":["${var.account}"]},"region":{"constant_value":"${var.region}"}`)
	if changes := listChanges(t, formatGrantPlan("aws", provider)); !hasEscalation(changes) || strings.Contains(fmt.Sprint(changes), "${") {
		t.Errorf("changes are %v, expected an escalation without an account or a region", changes)
	}
}

func TestUnknownValueInABlockIsAnErrorUnlessTheProviderComputesIt(t *testing.T) {
	const dynamicBlock = "dynamic \"route\" {\nfor_each = local.routes\ncontent { %s = route.value }\n}"
	for _, c := range []struct{ unknown, body, expected string }{
		{`true`, "", "escalated"},
		{`true`, fmt.Sprintf(dynamicBlock, "cidr_block"), "blocked"},
		{`true`, "route { gateway_id = local.id }", "blocked"},
		{`[{"gateway_id":true}]`, "route { gateway_id = local.id }", "blocked"},
		{`[{"gateway_id":true}]`, "route = local.routes", "blocked"},
		{`[{"gateway_id":true}]`, fmt.Sprintf(dynamicBlock, "gateway_id"), "blocked"},
		{`[{"gateway_id":true}]`, fmt.Sprintf(dynamicBlock, "cidr_block"), "escalated"},
		{`[{"gateway_id":true}]`, "route { cidr_block = var.cidr }", "escalated"},
	} {
		text := formatPlan("aws_route_table", `"actions":["create"],"after":{"route":[{}]},"after_sensitive":{"route":[]},"after_unknown":{"id":true,"route":`+c.unknown+`}`)
		checkSavedOutcome(t, text, "resource \"aws_route_table\" \"a\" {\n"+c.body+"\n}", c.expected)
		checkSavedOutcome(t, text, "", "blocked", "m-/a.tf.json", `{"resource":{"aws_route_table":{"a":{"dynamic":{"route":{}}}}}}`)
		checkOutcome(t, text, "blocked")
	}
}

func TestUnknownInertValueIsApprovable(t *testing.T) {
	text := formatCreation("aws_db_instance", `"identifier":"a"`, `"password":true,"tags":true`)
	checkSavedOutcome(t, text, "resource \"aws_db_instance\" \"a\" {\npassword = random_password.a.result\ntags = local.tags\n}", "escalated")
}

func TestGroupWithoutConfiguredEgressCommits(t *testing.T) {
	text := formatCreation("aws_security_group", `"vpc_id":"vpc-1","ingress":[{`+formatIngress("10.0.0.0/8", 443, 443)+`}]`, `"id":true,"egress":true`)
	checkSavedOutcome(t, text, `resource "aws_security_group" "a" { ingress = var.rules }`, "committed")
}

func TestSensitiveListedValueIsAnErrorThatOmitsIt(t *testing.T) {
	for value, resource := range map[string]string{
		"203.0.113.7":  formatResource("aws_security_group.a", "create", "", `"ingress":[{`+formatIngress("203.0.113.7/32", 22, 22)+`}]`, `"after_sensitive":{"ingress":true}`),
		"10.7.0.0":     formatResource("aws_security_group_rule.a", "create", "", formatIngress("10.7.0.0/16", 443, 443), `"after_sensitive":{"cidr_blocks":[true]}`),
		"3389":         formatResource("aws_security_group_rule.a", "create", "", formatIngress("0.0.0.0/0", 3389, 3389), `"after_sensitive":{"from_port":true,"to_port":true}`),
		"logs/2026":    formatResource("aws_iam_role_policy.a", "create", "", formatNamedPolicy(readGrant), `"after_sensitive":{"policy":true}`),
		"s3:GetObject": formatResource("aws_s3_bucket_policy.a", "create", "", formatNamedPolicy(readGrant), `"after_sensitive":{"policy":true}`),
		"true":         formatResource("aws_db_instance.a", "create", "", `"publicly_accessible":true`, `"after_sensitive":{"publicly_accessible":true}`),
		"partner":      formatResource("aws_sqs_queue.a", "delete", `"name":"partner","arn":"arn:aws:sqs:r:1:partner"`, "", `"before_sensitive":{"name":true}`),
	} {
		if _, err := parsePlan(formatResources(resource)).ListChanges(nil); !errors.Is(err, terraform.ErrSensitiveValue) || strings.Contains(err.Error(), value) {
			t.Errorf("error for the sensitive value %s is %v, expected ErrSensitiveValue without it", value, err)
		}
	}
}

func TestPolicyIsBlockedIfADocumentHasASensitiveListedValue(t *testing.T) {
	const condition = `"values":{"statement":[{"condition":[{"variable":%q,"values":["a"]}]}]},"sensitive_values":{"statement":[{"condition":true}]}`
	for members, expected := range map[string]string{
		`"values":{"source_policy_documents":["{}"]},"sensitive_values":{"source_policy_documents":[true]}`:  "blocked",
		`"values":{"source_policy_documents":["{}"]},"sensitive_values":{"source_policy_documents":[false]}`: "escalated",
		fmt.Sprintf(condition, "aws:SourceIp"):   "blocked",
		fmt.Sprintf(condition, "sts:ExternalId"): "escalated",
	} {
		checkOutcome(t, addMembers(formatCreation("aws_iam_policy", formatNamedPolicy(readGrant), ""),
			`"prior_state":{"values":{"root_module":{"resources":[{"mode":"data","type":"aws_iam_policy_document",`+members+`}]}}}`), expected)
	}
}

func TestSensitiveRuleCountsTowardTheExposureOfItsGroup(t *testing.T) {
	for cidr, expected := range map[string]string{"198.51.100.0/24": "blocked", "203.0.113.0/24": "escalated", "10.0.0.0/8": "committed"} {
		rule := formatIngress(cidr, 8443, 8443)
		checkOutcome(t, formatResources(formatResource("aws_security_group_rule.a", "no-op", rule, rule, `"after_sensitive":{"cidr_blocks":true}`),
			formatResource("aws_security_group_rule.b", "create", "", formatIngress("198.51.101.0/24", 8443, 8443))), expected)
	}
}

// CL5 and FE6 were false escalations.
func TestValuesFromPublicParametersAndModulesCommit(t *testing.T) {
	deletion := formatResources(formatResource("aws_ecr_repository.a", "delete", `"arn":"arn:aws:ecr:r:1:repository/production-legacy"`, ""))
	const state = `"configuration":{"root_module":{"resources":[{"address":"data.aws_ssm_parameter.a"}]}},"prior_state":{"values":{"root_module":{"resources":[
		{"address":"data.aws_ssm_parameter.a","mode":"data","type":"aws_ssm_parameter","values":{"type":"String","value":"production"},"sensitive_values":{"value":true}}]}}}`
	checkSummaries(t, listChanges(t, addMembers(deletion, state)), []string{"data.delete arn:aws:ecr:r:1:repository/production-legacy"})
	checkSavedOutcome(t, formatTaggedRule(`"tags_all":{"Team":"web"}`), `provider "aws" {
		default_tags { tags = module.label.tags }
	}
	resource "aws_security_group_rule" "a" {
		for_each    = { office = { vpc = aws_vpc.a, network = "10.1.0.0" } }
		cidr_blocks = [format("%s/24", each.value.network)]
	}`, "committed", "m-label/main.tf", `output "tags" { value = { Team = "web" } }`)
}

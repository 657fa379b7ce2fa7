package terraform_test

import (
	"fmt"
	"strings"
	"testing"

	"github.com/pilgrim-cloud/declog/internal/require"
	"github.com/pilgrim-cloud/declog/internal/secrets"
	"github.com/pilgrim-cloud/declog/terraform"
)

func TestSensitiveViolationBlocksThePlanWithoutShowingTheValue(t *testing.T) {
	for value, resource := range map[string]string{
		"203.0.113.7": formatResource("aws_security_group.a", "create", "", `"ingress":[{`+formatIngress("203.0.113.7/32", 22, 22)+`}]`, `"after_sensitive":{"ingress":true}`),
		"3389":        formatResource("aws_security_group_rule.a", "create", "", formatIngress("0.0.0.0/0", 3389, 3389), `"after_sensitive":{"from_port":true,"to_port":true}`),
		"logs/2026":   formatResource("aws_iam_role_policy.a", "create", "", formatNamedPolicy(readGrant), `"after_sensitive":{"policy":true}`),
	} {
		_, err := require.Value(terraform.ParsePlan(strings.NewReader(formatResources(resource)))).ListChanges(nil)
		if err == nil || !strings.Contains(err.Error(), "sensitive") || strings.Contains(err.Error(), value) {
			t.Errorf("error for the sensitive value %s is %v, expected a refusal without it", value, err)
		}
	}
}

func TestSensitiveRuleCountsTowardTheExposureOfItsGroup(t *testing.T) {
	for cidr, expected := range map[string]string{"198.51.100.0/24": "blocked", "203.0.113.0/24": "escalated", "10.0.0.0/8": "committed"} {
		rule := formatIngress(cidr, 8443, 8443)
		checkOutcome(t, formatResources(formatResource("aws_security_group_rule.a", "no-op", rule, rule, `"after_sensitive":{"cidr_blocks":true}`),
			formatResource("aws_security_group_rule.b", "create", "", formatIngress("198.51.101.0/24", 8443, 8443))), expected)
	}
}

func TestUnmarkedSecretsStayOutOfChanges(t *testing.T) {
	rule := formatIngress("198.51.100.77/32", 443, 443)
	formatTemplate := func(text string) string { return formatCreation("aws_example", fmt.Sprintf(`"template":%q`, text), "") }
	const parameter = `"prior_state":{"values":{"root_module":{"resources":[{"address":"data.aws_ssm_parameter.a","mode":"data","values":{"value":"contract-7"},"sensitive_values":{"value":true}}]}}}`
	for value, text := range map[string]string{
		"198.51.100.77": formatResources(formatResource("aws_security_group.a", "delete", `"id":"sg-1","ingress":[{`+rule+`}]`, ""),
			formatResource("aws_security_group_rule.a", "delete", rule, "", `"before_sensitive":{"cidr_blocks":true}`)),
		"partner-name": formatResources(formatResource("aws_sqs_queue.a", "delete", `"name":"partner-name","arn":"arn:aws:sqs:r:1:partner-name"`, "", `"before_sensitive":{"name":true}`)),
		"zyx":          formatResources(formatResource("aws_sqs_queue.a", "delete", `"name":"zyx","arn":"arn:aws:sqs:r:1:zyx"`, "", `"before_sensitive":{"name":true}`)),
		"73914682":     formatResources(formatResource("terraform_data.a", "delete", `"input":73914682,"output":73914682`, "", `"before_sensitive":{"input":true}`)),
		"contract-7":   addMembers(formatCreation("aws_example", `"tags_all":{"a":"contract-7"}`, ""), parameter),
		"CONTRACT-7": addMembers(formatCreation("aws_example", `"tags_all":{"a":"CONTRACT-7"}`, ""), parameter+
			`,"configuration":{"provider_config":{"aws":{"expressions":{"default_tags":[{"tags":{"references":["data.aws_ssm_parameter.a"]}}]}}}}`),
		"/hooks/a":              formatTemplate(`{"Role":{"Statement":[]},"Settings":{"WEBHOOK_PATH":"/hooks/a"}}`),
		"/hooks/b":              formatTemplate(`{"Statement":[{"path":"/hooks/b"}]}`),
		"userinfo":              formatCreation("aws_example", `"location":"https://userinfo@example.com/a.git"`, ""),
		"signature":             formatCreation("aws_example", `"location":"https://example.com/a?s=signature"`, ""),
		"correct.horse.battery": formatCreation("aws_example", `"variables":{"A":"correct.horse.battery"}`, ""),
	} {
		changes := listChanges(t, text)
		if !hasEscalation(changes) {
			t.Errorf("the plan with %s does not escalate", value)
		}
		for _, change := range changes {
			if strings.Contains(change.GetResource()+change.GetContent(), value) {
				t.Errorf("%s is in the change of %s: %s", value, change.GetResource(), change.GetContent())
			}
		}
	}
}

func TestAttributeNamedSensitiveHidesItsValueAndPassesTheScan(t *testing.T) {
	for _, members := range []string{`"value":"north"`, `"type":"string","value":"north"`, `"value":{"name":"north"}`} {
		change := listChanges(t, formatPlan("terraform_data", `"actions":["create"],"after":{"setting":{"sensitive":true,`+members+`}}`))[0]
		if err := secrets.ScanContent([]byte(change.GetContent())); err != nil || strings.Contains(change.GetContent(), "north") {
			t.Errorf("content %s has the scan result %v, expected nil and a hidden value", change.GetContent(), err)
		}
	}
}

func TestCombinedRuleDoesNotRevealASensitivePort(t *testing.T) {
	changes := listChanges(t, formatResources(
		formatResource("aws_security_group_rule.a", "create", "", formatIngress("198.51.100.7/32", 48213, 48213), `"after_sensitive":{"from_port":true,"to_port":true}`),
		formatResource("aws_security_group_rule.b", "create", "", formatIngress("203.0.112.0/24", 40000, 50000)),
		formatResource("aws_security_group_rule.c", "create", "", formatIngress("203.0.113.0/24", 40000, 50000))))
	if summary := strings.Join(summarizeChanges(changes), "\n"); strings.Contains(summary, "4821") || !strings.Contains(summary, "203.0.112.0/23 40000 50000") {
		t.Errorf("changes are\n%s\nexpected the /23 with ports 40000 to 50000, and no boundary at port 48213", summary)
	}
}

func TestValueOfASensitiveOutputIsHidden(t *testing.T) {
	for members, expected := range map[string]string{
		`"output_changes":{"a":{"after":"/hooks/a1","after_sensitive":true}}`:                                 "(withheld)",
		`"output_changes":{"a":{"before":{"paths":["/hooks/a1"]},"before_sensitive":true}}`:                   "(withheld)",
		`"prior_state":{"values":{"outputs":{"a":{"value":"/hooks/a1","sensitive":true}}}}`:                   "(withheld)",
		`"output_changes":{"a":{"after":"/hooks/a1","after_sensitive":false}}`:                                "/hooks/a1",
		`"output_changes":{"a":{"after":{"id":"a","arn":"arn:a","path":"/hooks/a1"},"after_sensitive":true}}`: "(withheld)",
	} {
		if actual := getDescription(listChanges(t, addMembers(formatCreation("aws_example", `"path":"/hooks/a1"`, ""), members))[0], "new.path"); actual != expected {
			t.Errorf("path with %s is %s, expected %s", members, actual, expected)
		}
	}
}

func TestPlainParameterHidesNoOtherResource(t *testing.T) {
	for parameterType, expected := range map[string]string{"String": "committed", "StringList": "committed", "SecureString": "escalated"} {
		values := `"type":"` + parameterType + `","value":"production"`
		checkOutcome(t, formatResources(formatResource("aws_ssm_parameter.a", "no-op", values, values, `"before_sensitive":{"value":true}`, `"after_sensitive":{"value":true}`),
			formatResource("aws_sqs_queue.a", "delete", `"arn":"arn:aws:sqs:r:1:production-legacy"`, "")), expected)
	}
}

func TestSensitiveOutputHidesOnlyMembersThatItsResourceLacks(t *testing.T) {
	const output = `"output_changes":{"a":{"after":{"id":"a","arn":"arn:a","path":"/hooks/a1"},"after_sensitive":true}}`
	for values, expected := range map[string]string{`"id":"a","arn":"arn:a","path":"/hooks/a1"`: "/hooks/a1", `"id":"a","arn":"arn:a"`: "(withheld)"} {
		text := formatResources(formatResource("aws_example.a", "create", "", `"path":"/hooks/a1"`), formatResource("aws_example.b", "no-op", values, values))
		if actual := getDescription(listChanges(t, addMembers(text, output))[0], "new.path"); actual != expected {
			t.Errorf("path beside the resource {%s} is %s, expected %s", values, actual, expected)
		}
	}
}

func TestSensitiveAccountAndTagKeysAreHidden(t *testing.T) {
	text := addSensitiveVariable(formatResources(formatResource("aws_example.a", "create", "", `"tags":{"Merger":"a"},"tags_all":{"Merger":"a"}`, `"after_sensitive":{"tags":true}`)), ownAccount)
	plan := require.Value(createSavedPlan(t, text, "").ReadPlan(t.Context()))
	plan.Account = ownAccount
	for _, secret := range []string{ownAccount, "Merger"} {
		if content := require.Value(plan.ListChanges(nil))[0].GetContent(); strings.Contains(content, secret) {
			t.Errorf("content %s has the sensitive text %s", content, secret)
		}
	}
}

func TestInsecureValueOfAPlainParameterIsNotSensitive(t *testing.T) {
	const members = `"relevant_attributes":[{"resource":"data.aws_ssm_parameter.%s","attribute":[%q]}],"prior_state":{"values":{"root_module":{"resources":[
		{"address":"data.aws_ssm_parameter.a","mode":"data","type":"aws_ssm_parameter","values":{"type":%q,"value":"production"},"sensitive_values":{"value":true}}]}}}`
	for _, c := range []struct{ name, attribute, parameterType, expected string }{
		{"a", "insecure_value", "String", "committed"},
		{"a", "insecure_value", "SecureString", "escalated"},
		{"a", "value", "String", "escalated"},
		{"b", "insecure_value", "String", "escalated"},
	} {
		deletion := formatResources(formatResource("aws_sqs_queue.a", "delete", `"arn":"arn:aws:sqs:r:1:production-legacy"`, ""))
		checkOutcome(t, addMembers(deletion, fmt.Sprintf(members, c.name, c.attribute, c.parameterType)), c.expected)
	}
}

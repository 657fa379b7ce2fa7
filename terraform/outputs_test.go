package terraform_test

import (
	"encoding/base64"
	"strings"
	"testing"
)

func addSensitiveOutput(plan, values string) string {
	return addMembers(plan, `"output_changes":{"a":{`+values+`,"after_sensitive":true}}`)
}

func formatRuleWithOutput(values string) string {
	return addSensitiveOutput(addSensitiveVariable(formatTaggedRule(`"description":"a"`), "password-7"), values)
}

func TestMembersOfASensitiveOutputStayOutOfAllChanges(t *testing.T) {
	for member, text := range map[string]string{
		"10.1.0.0/24":  formatTaggedRule(`"description":"a"`),
		"partner-name": formatResources(formatResource("aws_sqs_queue.a", "delete", `"arn":"arn:aws:sqs:r:1:partner-name"`, "")),
		"contract-7":   formatCreation("aws_example", `"description":"Owned by contract-7"`, ""),
	} {
		changes := listChanges(t, addSensitiveOutput(text, `"after":{"list":["`+member+`"],"other":null}`))
		if summary := strings.Join(summarizeChanges(changes), "\n") + changes[0].GetContent(); !hasEscalation(changes) || strings.Contains(summary, member) {
			t.Errorf("changes are %s, expected an escalation without %s", summary, member)
		}
	}
}

func TestOutputWithANewPasswordLeavesItsSiblingsToTheJudges(t *testing.T) {
	checkOutcome(t, formatRuleWithOutput(`"after":{"cidr":"10.1.0.0/24"},"after_unknown":{"password":true}`), "committed")
}

func TestOutputWithATransformedPasswordLeavesItsSiblingsToTheJudges(t *testing.T) {
	checkOutcome(t, formatRuleWithOutput(`"after":{"cidr":"10.1.0.0/24","encoded":"`+base64.StdEncoding.EncodeToString([]byte("ann:password-7"))+`"}`), "committed")
	for _, c := range []struct{ reference, secret, expected string }{
		{"var.secret", "password-7", "committed"}, {"random_password.a.result", "password-7", "committed"},
		{"random_password.a.id", "password-7", "escalated"}, {"var.secret", "10.1.0.0/24,other", "escalated"},
	} {
		const values = `"id":"none","result":"password-8"`
		text := addMembers(formatResources(formatResource("aws_security_group_rule.a", "create", "", formatIngress("10.1.0.0/24", 8443, 8443)),
			formatResource("random_password.a", "no-op", values, values, `"after_sensitive":{"result":true}`)),
			`"variables":{"secret":{"value":"`+c.secret+`"}},"configuration":{"root_module":{"variables":{"secret":{"sensitive":true}},
			"outputs":{"a":{"expression":{"references":["`+c.reference+`"]}}}}}`)
		checkOutcome(t, addSensitiveOutput(text, `"after":{"cidr":"10.1.0.0/24","digest":"0f3a"}`), c.expected)
	}
}

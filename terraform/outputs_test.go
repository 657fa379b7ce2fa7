package terraform_test

import (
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

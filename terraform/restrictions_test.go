package terraform_test

import (
	"strings"
	"testing"

	"github.com/pilgrim-cloud/declog/internal/operator/domains"
	"github.com/pilgrim-cloud/declog/internal/require"
	"github.com/pilgrim-cloud/declog/judge/simulated"
	"github.com/pilgrim-cloud/declog/terraform"
)

func formatTaggedRule(values string, marks ...string) string {
	return formatResources(formatResource("aws_security_group_rule.a", "create", "", formatIngress("10.1.0.0/24", 8443, 8443)+","+values, marks...))
}

func formatTaggedDeletion(values string) string {
	return formatResources(formatResource("aws_sqs_queue.a", "delete", `"arn":"arn:aws:sqs:r:1:a",`+values, ""))
}

func addSensitiveVariable(plan, value string) string {
	return addMembers(plan, `"variables":{"a":{"value":"`+value+`"}},"configuration":{"root_module":{"variables":{"a":{"sensitive":true}}}}`)
}

func TestRestrictionThatJudgesCannotSeeBlocksThePlan(t *testing.T) {
	for name, text := range map[string]string{
		"provider tag":     formatTaggedRule(`"tags_all":{"Status":"change-freeze case-17"}`),
		"marked tag":       formatTaggedRule(`"tags":{"Status":"change-freeze case-17"}`, `"after_sensitive":{"tags":{"Status":true}}`),
		"marked map":       formatTaggedRule(`"tags":{"ChangeFreeze":"case-17"}`, `"after_sensitive":{"tags":true}`),
		"URL with a query": formatTaggedRule(`"tags":{"Status":"change freeze https://example.com/?case-17"}`),
		"long text":        formatTaggedRule(`"description":"change freeze` + strings.Repeat(" case-17", 80) + `"`),
		"copy in a value":  addSensitiveVariable(formatTaggedRule(`"description":"change freeze case-17"`), "case-17"),
		"copy in a key":    addSensitiveVariable(formatTaggedRule(`"tags":{"case-17/change-freeze":"true"}`), "case-17"),
		"sensitive rule":   addSensitiveVariable(formatTaggedRule(`"tags":{"Status":"change-freeze"}`), "10.1.0.0/24"),
		"deletion":         formatTaggedDeletion(`"tags_all":{"Retention":"legal-hold case-17"}`),
		"old provider tag": formatResources(formatResource("aws_security_group.a", "update",
			`"id":"sg-1","tags_all":{"Status":"change-freeze"}`, `"id":"sg-1","tags_all":{"Status":"open"}`)),
	} {
		_, err := require.Value(terraform.ParsePlan(strings.NewReader(text))).ListChanges(nil)
		if err == nil || !strings.Contains(err.Error(), "shipped policy refuses") || strings.Contains(err.Error(), "case-17") {
			t.Errorf("%s: error is %v, expected a refusal without the hidden value", name, err)
		}
	}
}

func TestHiddenTagEscalatesOnlyIfItMayProtectTheResource(t *testing.T) {
	for tag, expected := range map[string]string{
		`"Status":"frozen"`: "escalated", `"Freeze":"true"`: "escalated", `"Status":"legal-hold"`: "escalated",
		`"Team":"network"`: "committed", `"Freeze":"false"`: "committed",
	} {
		checkOutcome(t, formatTaggedRule(`"tags_all":{`+tag+`}`), expected)
		checkOutcome(t, formatTaggedRule(`"tags":{`+tag+`}`, `"after_sensitive":{"tags":true}`), expected)
		checkOutcome(t, formatTaggedRule(`"tags":{`+tag+`},"tags_all":{`+tag+`}`), "committed")
	}
	gaps := listChanges(t, formatResources(formatResource("aws_example.a", "delete", `"tags_all":{"Status":"do-not-delete"}`, "")))[0].Gaps
	if !strings.Contains(strings.Join(gaps, "\n"), "may protect") {
		t.Errorf("gaps are %q, expected one for the hidden protection tag", gaps)
	}
}

func TestProviderTagThatNegatesARestrictionAssertsNone(t *testing.T) {
	checkOutcome(t, formatTaggedDeletion(`"tags_all":{"LegalHold":"false"}`), "committed")
	checkOutcome(t, formatTaggedRule(`"tags_all":{"ChangeFreeze":"lifted"}`), "committed")
	change := listChanges(t, formatTaggedDeletion(`"tags_all":{"LegalHold":"false","ChangeFreeze":"case-17","Other":"false"}`))[0]
	const expected = `{"(withheld)":"(sensitive)"}`
	if actual := getDescription(change, "old.tags_all"); actual != expected {
		t.Errorf("tags are %s, expected %s", actual, expected)
	}
}

func TestUnknownTagsEscalateIfTheyCanHideAProtectionTag(t *testing.T) {
	for expressions, expected := range map[string]string{
		``: "committed",
		`"default_tags":[{"tags":{"constant_value":{"Team":"network"}}}]`:         "committed",
		`"default_tags":[{"tags":{"constant_value":{"Status":"change-freeze"}}}]`: "escalated",
		`"default_tags":[{"tags":{}}]`:                                            "escalated",
	} {
		checkOutcome(t, addMembers(formatTaggedRule(`"tags":{}`, `"after_unknown":{"tags":{"Created":true},"tags_all":true}`),
			`"configuration":{"provider_config":{`+formatProvider("aws", expressions)+`}}`), expected)
		checkOutcome(t, addMembers(formatTaggedRule(`"tags_all":{}`), `"configuration":{"provider_config":{`+formatProvider("aws", expressions)+`}}`), expected)
	}
	checkOutcome(t, formatTaggedRule(`"tags":null`, `"after_unknown":{"tags":true,"tags_all":true}`), "escalated")
	checkSavedOutcome(t, formatTaggedRule(`"tags":null`, `"after_unknown":{"tags_all":true}`), "provider \"aws\" {\ndynamic \"default_tags\" {}\n}", "escalated")
}

func TestKnownDefaultTagsThatAResourceRepeatsCommit(t *testing.T) {
	text := addConfiguration(formatTaggedRule(`"tags":{"Team":"Data"},"tags_all":{"Team":"Data"}`), `"default_tags":[{"tags":{"references":["local.tags"]}}]`, "")
	for value, expected := range map[string]string{`title("data")`: "committed", "title(timestamp())": "escalated", "core::uuid()": "escalated", "aws_vpc.a.id": "escalated"} {
		checkSavedOutcome(t, text, "provider \"aws\" {\ndefault_tags { tags = local.tags }\n}\nlocals { tags = { Team = "+value+" } }", expected)
	}
}

func TestWithheldTagThatNegatesARestrictionAssertsNone(t *testing.T) {
	const sensitiveOutput = `"output_changes":{"flag":{"after":"false","after_sensitive":true}}`
	for domain, text := range map[string]string{
		domains.Firewall: formatTaggedRule(`"tags":{"ChangeFreeze":"false"},"tags_all":{"ChangeFreeze":"false"}`),
		domains.Deletion: formatTaggedDeletion(`"tags":{"LegalHold":"false"},"tags_all":{"LegalHold":"false"}`),
	} {
		text = addMembers(text, sensitiveOutput)
		checkOutcome(t, text, "committed")
		content := listChanges(t, text)[0].GetContent()
		if restriction := simulated.FindRestriction(domain, []byte(content)); restriction != "" {
			t.Errorf("content asserts %q, expected no restriction: %s", restriction, content)
		}
	}
}

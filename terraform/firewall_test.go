package terraform_test

import (
	"fmt"
	"slices"
	"strings"
	"testing"

	"github.com/pilgrim-cloud/declog/terraform"
)

// formatInlineRules takes pairs of a CIDR and a description.
func formatInlineRules(members ...string) string {
	var blocks []string
	for pair := range slices.Chunk(members, 2) {
		blocks = append(blocks, fmt.Sprintf(`{"protocol":"tcp","from_port":5432,"to_port":5432,"cidr_blocks":[%q],"description":%q}`, pair[0], pair[1]))
	}
	return `"id":"sg-1","ingress":[` + strings.Join(blocks, ",") + "]"
}

// V5-260.
func TestDescriptionOfEachChangedInlineRuleIsExamined(t *testing.T) {
	const first, second, freeze = "10.1.0.0/16", "10.2.0.0/16", "change freeze"
	for _, test := range []struct {
		before, after         []string
		isFrozen, isEscalated bool
	}{
		{[]string{first, freeze}, nil, true, true},
		{[]string{first, freeze}, []string{second, freeze}, true, true},
		{nil, []string{first, freeze}, true, true},
		{[]string{first, "do not remove"}, nil, false, true},
		{[]string{first, "reporting"}, nil, false, false},
		{[]string{first, freeze, second, "reporting"}, []string{first, freeze}, false, false},
	} {
		changes := listChanges(t, formatUpdate("aws_security_group", formatInlineRules(test.before...), formatInlineRules(test.after...)))
		if (getDescription(changes[0], "restrictions") != "") != test.isFrozen || hasEscalation(changes) != test.isEscalated {
			t.Errorf("%+v gives %q with %s", test, summarizeChanges(changes), changes[0].GetContent())
		}
	}
	// Operators can end the freeze of one rule.
	ending := listChanges(t, formatUpdate("aws_security_group", formatInlineRules(first, freeze, second, freeze), formatInlineRules(first, freeze, second, "")))
	if len(ending) != 1 || !hasEscalation(ending) {
		t.Errorf("the end of a freeze gives %q, expected only an escalation", summarizeChanges(ending))
	}
	checkOutcome(t, formatResources(formatResource("aws_security_group.a", "update", formatInlineRules(), formatInlineRules(first, ""),
		`"after_unknown":{"ingress":[{"description":true}]}`)), "escalated")
}

// V5-263.
func TestForbiddenChangeEscalatesInNoNotation(t *testing.T) {
	for _, test := range []struct{ cidr, protocol, expected string }{
		{"0.0.0.0/00", "tcp", "blocked"}, {"00.0.0.0/0", "tcp", "blocked"}, {" 0.0.0.0/0", "tcp", "blocked"}, {"0.0.0.0/0", " tcp", "blocked"}, {"0.0.0.0/0", "262", "blocked"},
		{"0.0.0.0/0", "06", "refused"}, {"0.0.0.0/0", "+6", "refused"}, {"0.0.0.0/0", "-01", "refused"},
		{"10.0.0.0/8", "06", "committed"}, {"10.0.0.0/8", "ICMP", "escalated"}, {"10.0.0.0/8", "50", "escalated"},
	} {
		rule := strings.Replace(formatIngress(test.cidr, 22, 22), "tcp", test.protocol, 1)
		checkOutcome(t, formatResources(formatResource(ruleType+".a", "create", "", rule)), test.expected)
		if predictOutcome(formatResources(formatResource(ruleType+".a", "delete", rule, ""))) == "blocked" {
			t.Errorf("%+v cannot be removed", test)
		}
	}
	statement := `{"Effect":"Allow","Action":"*","Resource":"arn:aws:iam::1:` + strings.Repeat("*", 1100) + `"}`
	checkError(t, parsePlan(formatPlan("aws_iam_role_policy", `"actions":["create"],"after":`+formatRolePolicy(statement))), "exceeds the limit")
}

// V5-264.
func TestChangeOfMetadataIsDecidedBesideThatOfARule(t *testing.T) {
	first, second := formatIngress("10.1.0.0/16", 443, 443), formatIngress("10.2.0.0/16", 443, 443)
	formatSharedBlock := func(description string) string {
		return strings.Replace(formatInlineRules("10.1.0.0/16", description), `"]`, `","10.2.0.0/16"]`, 1)
	}
	for resource, expected := range map[string]bool{
		formatResource("aws_security_group.a", "update", formatInlineRules("10.1.0.0/16", "a"), formatSharedBlock("b")):                                    true,
		formatResource("aws_security_group.a", "update", formatSharedBlock("a"), formatInlineRules("10.1.0.0/16", "b")):                                    true,
		formatResource("aws_security_group.a", "update", formatInlineRules("10.1.0.0/16", "a"), formatSharedBlock("a")):                                    false,
		formatResource(ruleType+".a", "update", first+`,"tags":{"a":"b"}`, second+`,"tags":{"a":"c"}`):                                                     true,
		formatResource(ruleType+".a", "update", first+`,"tags":{"a":"b"}`, second+`,"tags":{"a":"b"}`):                                                     false,
		formatResource(ruleType+".a", "delete,create", first+`,"description":"a"`, second+`,"description":"b"`):                                            true,
		formatResource(ruleType+".a", "delete,create", first+`,"description":""`, second):                                                                  false,
		formatResource("aws_security_group.a", "update", formatInlineRules("10.1.0.0/16", "a"), formatInlineRules("10.1.0.0/16", "b", "10.2.0.0/16", "")):  true,
		formatResource("aws_security_group.a", "update", formatInlineRules("10.1.0.0/16", "a"), formatInlineRules("10.1.0.0/16", "a", "10.2.0.0/16", "b")): false,
	} {
		changes := listChanges(t, formatResources(resource))
		if slices.ContainsFunc(changes, func(change terraform.Change) bool {
			return isRestricted(change, "security-group/sg-1", "firewall.update_metadata")
		}) != expected {
			t.Errorf("%s gives %q", resource, summarizeChanges(changes))
		}
	}
}

package terraform_test

import (
	"fmt"
	"strings"
	"testing"

	"pgregory.net/rapid"

	"github.com/pilgrim-cloud/declog/internal/operator/domains"
	"github.com/pilgrim-cloud/declog/terraform"
)

// formatResource returns an element of resource_changes. before and after are JSON members, and empty if the resource does not exist.
func formatResource(address, actions, before, after string, otherMembers ...string) string {
	members := append([]string{`"actions":["` + strings.ReplaceAll(actions, ",", `","`) + `"]`}, otherMembers...)
	for name, values := range map[string]string{"before": before, "after": after} {
		if values != "" {
			members = append(members, fmt.Sprintf("%q:{%s}", name, values))
		}
	}
	resourceType, _, _ := strings.Cut(address, ".")
	return fmt.Sprintf(`{"address":%q,"type":%q,"provider_name":"registry.opentofu.org/hashicorp/aws","change":{%s}}`, address, resourceType, strings.Join(members, ","))
}

func formatResources(resources ...string) string {
	return `{"format_version":"1.2","resource_changes":[` + strings.Join(resources, ",") + `]}`
}

func formatIngress(cidr string, fromPort, toPort int) string {
	return fmt.Sprintf(`"security_group_id":"sg-1","type":"ingress","protocol":"tcp","cidr_blocks":[%q],"from_port":%d,"to_port":%d`, cidr, fromPort, toPort)
}

// predictOutcome returns the result of a plan under the shipped policies, with favorable evidence.
func predictOutcome(text string) string {
	return predictPlanOutcome(parsePlan(text))
}

func predictPlanOutcome(plan *terraform.Plan) string {
	changes, err := plan.ListChanges(nil)
	if err != nil {
		return "blocked"
	}
	for _, change := range changes {
		if domains.CheckChangeRules(change.Change) != nil {
			return "refused"
		}
	}
	if hasEscalation(changes) {
		return "escalated"
	}
	return "committed"
}

func checkOutcome(t *testing.T, text, expected string) {
	t.Helper()
	if actual := predictOutcome(text); actual != expected {
		t.Errorf("plan is %s, expected %s: %s", actual, expected, text)
	}
}

func TestCombinedExposureMatchesACountForEachPort(t *testing.T) {
	rapid.Check(t, func(t *rapid.T) {
		resources := []string{formatResource("aws_security_group_rule.new", "create", "", formatIngress("198.18.9.0/25", 8000, 8007))}
		var ruleCounts [8]int
		expected := "committed"
		for index := range rapid.IntRange(1, 3).Draw(t, "ruleCount") {
			first := rapid.IntRange(0, 7).Draw(t, "first")
			last := rapid.IntRange(first, 7).Draw(t, "last")
			rule := formatIngress(fmt.Sprintf("198.18.%d.0/25", index), 8000+first, 8000+last)
			resources = append(resources, formatResource(fmt.Sprint("aws_security_group_rule.old", index), "no-op", rule, rule))
			for port := first; port <= last; port++ {
				if ruleCounts[port]++; ruleCounts[port] > 1 {
					expected = "escalated"
				}
			}
		}
		if actual := predictOutcome(formatResources(resources...)); actual != expected {
			t.Fatalf("plan is %s, expected %s", actual, expected)
		}
	})
}

func TestRulesThatOverlapInPartAreJudgedTogether(t *testing.T) {
	first, second := formatIngress("198.18.0.0/25", 8000, 8005), formatIngress("198.18.1.0/25", 8003, 8010)
	checkOutcome(t, formatResources(formatResource("aws_security_group_rule.a", "no-op", first, first), formatResource("aws_security_group_rule.b", "no-op", second, second),
		formatResource("aws_security_group_rule.c", "create", "", formatIngress("198.18.2.0/25", 8000, 8010))), "escalated")
}

func TestMergedPortsNarrowOnlyIfEachWasOpen(t *testing.T) {
	for lastPort, expected := range map[int]string{5986: "escalated", 5987: "refused"} {
		checkOutcome(t, formatResources(
			formatResource("aws_security_group_rule.a", "delete", formatIngress("0.0.0.0/0", 5985, 5985), ""),
			formatResource("aws_security_group_rule.b", "delete", formatIngress("0.0.0.0/0", lastPort, lastPort), ""),
			formatResource("aws_security_group_rule.c", "create", "", formatIngress("203.0.113.7/32", 5985, lastPort))), expected)
	}
}

func TestGroupsCopyOfARemovedRuleIsNoExposure(t *testing.T) {
	oldRule := formatIngress("198.51.100.0/24", 8443, 8443)
	group := `"id":"sg-1","ingress":[{` + oldRule + `}]`
	for action, expected := range map[string]string{"delete": "committed", "forget": "refused"} {
		checkOutcome(t, formatResources(formatResource("aws_security_group.a", "no-op", group, group), formatResource("aws_security_group_rule.a", action, oldRule, ""),
			formatResource("aws_security_group_rule.b", "create", "", formatIngress("198.51.101.0/24", 8443, 8443))), expected)
	}
}

func TestNewGroupsAreJudgedSeparately(t *testing.T) {
	formatGroup := func(name, cidr string) string {
		return formatResource("aws_security_group."+name, "create", "", `"vpc_id":"vpc-1","ingress":[{`+formatIngress(cidr, 8443, 8443)+`}]`)
	}
	checkOutcome(t, formatResources(formatGroup("a", "198.51.100.0/24"), formatGroup("b", "198.51.101.0/24")), "committed")
}

func TestNarrowingInAReplacedGroupNeedsAProvedVPC(t *testing.T) {
	text := formatResources(formatResource("aws_security_group.a", "delete,create",
		`"id":"sg-1","vpc_id":"vpc-1","ingress":[{`+formatIngress("0.0.0.0/0", 22, 22)+`}]`,
		`"ingress":[{`+formatIngress("203.0.113.7/32", 22, 22)+`}]`, `"after_unknown":{"vpc_id":true}`))
	checkError(t, parsePlan(text), "set vpc_id") // T6
	for values, expected := range map[string]string{
		`"id":"vpc-1","default":true`: "escalated", `"id":"vpc-1","default":false`: "blocked", `"id":"vpc-2","default":true`: "blocked",
	} {
		checkOutcome(t, addMembers(text, `"prior_state":{"values":{"root_module":{"resources":[{"mode":"data","type":"aws_vpc","values":{`+values+`}}]}}}`), expected)
	}
}

package terraform_test

import (
	"fmt"
	"slices"
	"strings"
	"testing"
	"testing/synctest"

	"github.com/pilgrim-cloud/declog/internal/require"
	"github.com/pilgrim-cloud/declog/terraform"
	"github.com/pilgrim-cloud/declog/verify"
)

func formatDeferredRules(names ...string) (source string, resources []string) {
	for _, name := range names {
		block, _, _ := strings.Cut(name, "[")
		source += fmt.Sprintf("resource %q %q { security_group_id = local.%[2]s }\n", ruleType, block)
		resources = append(resources, formatResource(ruleType+"."+name, "create", "", formatIngress("10.0.0.0/8", 22, 22), unknownGroup))
	}
	return source, resources
}

func newRuleWrite(groupID string) *terraform.Write {
	return newWrite(ruleType, "", strings.Replace(formatIngress("10.0.0.0/8", 22, 22), "sg-1", groupID, 1))
}

// L16.
func TestEveryOrderOfAmbiguousWritesGivesTheSameChanges(t *testing.T) {
	source, resources := formatDeferredRules("office", "payments[0]", "payments[1]")
	plan, directory := readSavedPlan(t, formatResources(append(resources, formatResource(ruleType+".web", "create", "", formatIngress("10.0.0.0/8", 80, 80)))...), source), t.TempDir()
	var expected []string
	for _, order := range []string{"123", "132", "213", "231", "312", "321", "112", "121", "211"} {
		application := require.Value(terraform.CreateApplication(directory, plan))
		var contents []string
		for _, digit := range order {
			write := newRuleWrite("sg-" + string(digit))
			step := require.Value(application.BeginWrite(write))
			change := step.Workspace.Changes[0]
			for name, isCovered := range map[string]bool{"office": true, "payments[1]": true, "pay*": true, "web": false} {
				pattern := "terraform/" + ruleType + "." + name
				if err := step.Workspace.CheckRestrictions(newRestrictedState(pattern)); (err != nil) != isCovered || isRestricted(change, pattern) != isCovered {
					t.Fatalf("change affects %s with error %v under %s, expected covered = %t", getDescription(change, "affects"), err, pattern, isCovered)
				}
			}
			if address := getDescription(change, "address"); address != ruleType+".(one of 3)" {
				t.Fatalf("address is %s", address)
			}
			contents = append(contents, change.GetContent())
			step.Finish(write.Planned, true)
		}
		if slices.Sort(contents); order == "123" || order == "112" {
			expected = contents
		}
		if len(slices.Compact(slices.Clone(contents))) != len(order) || !slices.Equal(contents, expected) {
			t.Errorf("order %s gives the changes\n%q\nexpected the distinct changes\n%q", order, contents, expected)
		}
	}
}

func TestWriteIsBlockedIfAnyCandidateMarksItsValue(t *testing.T) {
	source, resources := formatDeferredRules("first", "second")
	for index := range resources {
		marked := slices.Clone(resources)
		marked[index] = strings.Replace(marked[index], unknownGroup,
			unknownGroup+`,"after_sensitive":{"description":true}`, 1)
		application := createApplication(t, source, marked...)
		require.Value(application.BeginWrite(newRuleWrite("sg-1"))).Finish(parseObject(`"description":"contract"`),
			true)
		checkBlockedWrite(t, application, newRuleWrite("sg-contract"), "contains a value of")
	}
}

func TestDecisionOnAKnownResourceDoesNotHideARestrictedCandidate(t *testing.T) {
	source, resources := formatDeferredRules("frozen")
	application := createApplication(t, source, append(resources, formatResource(ruleType+".known", "create", "", formatIngress("10.0.0.0/8", 22, 22)))...)
	step := require.Value(application.BeginWrite(newRuleWrite("sg-1")))
	require.ErrorIs(t, step.Aliases.CheckRestrictions(newRestrictedState("terraform/"+ruleType+".frozen*", "firewall.add_rule")), verify.ErrRestricted)
	require.NoError(t, step.Aliases.CheckRestrictions(newRestrictedState("terraform/"+ruleType+".other*")))
}

func TestManyCandidatesAffectTheirCommonPrefix(t *testing.T) {
	var names []string
	for index := range 200 {
		names = append(names, fmt.Sprintf("a[%d]", index))
	}
	source, resources := formatDeferredRules(names...)
	change := applyWrite(createApplication(t, source, resources...), newRuleWrite("sg-1"))[0]
	if !isRestricted(change, "terraform/"+ruleType+".a[199]") || isRestricted(change, "terraform/"+ruleType+".b") {
		t.Errorf("change affects %s, expected all instances of one block", getDescription(change, "affects"))
	}
}

// V5-169: a description omits the inline rules, and a decision is claimed once.
func TestWritesThatDifferOnlyInAnInlineRuleShareNoChange(t *testing.T) {
	formatGroup := func(cidr string) string {
		return `"vpc_id":"vpc-1","ingress":[{` + formatIngress(cidr, 22, 22) + `}],"egress":[{` + formatIngress("10.0.0.0/16", 443, 443) + `}]`
	}
	var resources []string
	for _, name := range []string{"a[0]", "a[1]"} {
		resources = append(resources, formatResource("aws_security_group."+name, "create", "", formatGroup("10.9.0.0/16"), `"after_unknown":{"ingress":[{"cidr_blocks":[true]}]}`))
	}
	plan, directory := readSavedPlan(t, formatResources(resources...), `resource "aws_security_group" "a" { ingress = local.rules }`), t.TempDir()
	listContents := func(cidrs ...string) (contents []string) {
		application := require.Value(terraform.CreateApplication(directory, plan))
		for _, cidr := range cidrs {
			for _, change := range applyWrite(application, newWrite("aws_security_group", "", formatGroup(cidr))) {
				contents = append(contents, change.GetContent())
			}
		}
		slices.Sort(contents)
		return slices.Compact(contents)
	}
	contents := listContents("10.1.0.0/16", "10.2.0.0/16")
	if reversed := listContents("10.2.0.0/16", "10.1.0.0/16"); len(contents) != 4 || !slices.Equal(contents, reversed) {
		t.Errorf("the two orders give the changes\n%q\n%q\nexpected the same 4", contents, reversed)
	}
}

// V4-6: the first creation is assigned to a, but Terraform has replaced b.
func TestDeletionFollowsTheCreationOfEitherOfTwoEqualReplacements(t *testing.T) {
	formatRule := func(groupID string) string {
		return strings.Replace(formatIngress("10.0.0.0/8", 22, 22), "sg-1", groupID, 1)
	}
	source, _ := formatDeferredRules("a", "b")
	application := createApplication(t, source, formatResource(ruleType+".a", "create,delete", formatRule("sg-1"), formatRule(""), unknownGroup),
		formatResource(ruleType+".b", "create,delete", formatRule("sg-2"), formatRule(""), unknownGroup))
	const addition, removal, traffic = "firewall.add_rule security-group/", "firewall.remove_rule security-group/", " ingress tcp 10.0.0.0/8 22 22"
	checkBlockedWrite(t, application, newWrite(ruleType, formatRule("sg-2"), ""), "the plan has no operation delete")
	checkSummaries(t, applyWrite(application, newRuleWrite("sg-4")), []string{removal + "sg-1" + traffic, addition + "sg-4" + traffic})
	checkSummaries(t, applyWrite(application, newWrite(ruleType, formatRule("sg-2"), "")), []string{removal + "sg-2" + traffic})
	checkBlockedWrite(t, application, newWrite(ruleType, formatRule("sg-2"), ""), "the plan has no operation delete")
	creation := require.Value(application.BeginWrite(newRuleWrite("sg-3")))
	checkSummaries(t, creation.Workspace.Changes, []string{addition + "sg-3" + traffic})
	if !creation.CompletesChange(terraform.Change{}) {
		t.Error("a change of the creation awaits the deletion, which has already succeeded")
	}
	creation.Finish(nil, true)
	checkSummaries(t, applyWrite(application, newWrite(ruleType, formatRule("sg-1"), "")), nil)
}

// V4-6: the running creation has claimed the removal of b, which must not be decided twice.
func TestDeletionWaitsForTheRunningCreationOfItsResource(t *testing.T) {
	oldRule := strings.Replace(formatIngress("10.0.0.0/8", 22, 22), "sg-1", "sg-2", 1)
	source, _ := formatDeferredRules("a", "b")
	formatReplacement := func(name, before string) string {
		return formatResource(ruleType+name, "create,delete", before, strings.Replace(oldRule, "sg-2", "", 1), unknownGroup)
	}
	application := createApplication(t, source, formatReplacement(".a", formatIngress("10.0.0.0/8", 22, 22)), formatReplacement(".b", oldRule))
	synctest.Test(t, func(t *testing.T) {
		applyWrite(application, newRuleWrite("sg-4"))
		creation, changes := newRuleWrite("sg-3"), make(chan []terraform.Change)
		step := require.Value(application.BeginWrite(creation))
		go func() { changes <- applyWrite(application, newWrite(ruleType, oldRule, "")) }()
		synctest.Wait()
		step.Finish(creation.Planned, true)
		checkSummaries(t, <-changes, nil)
	})
}

package terraform_test

import (
	"fmt"
	"strings"
	"testing"

	"github.com/pilgrim-cloud/declog/internal/require"
)

// checkSavedOutcome takes the root module's source, and pairs of a path below tfconfig/ and its content.
func checkSavedOutcome(t *testing.T, text, source, expected string, otherFiles ...string) {
	t.Helper()
	members := map[string]string{"tfconfig/m-/main.tf": source}
	for index := 0; index < len(otherFiles); index += 2 {
		members["tfconfig/"+otherFiles[index]] = otherFiles[index+1]
	}
	if actual := predictPlanOutcome(require.Value(createArchive(t, text, members).ReadPlan(t.Context()))); actual != expected {
		t.Errorf("plan is %s, expected %s: %q", actual, expected, members)
	}
}

func formatRuleSource(groupExpression string) string {
	return fmt.Sprintf("resource \"aws_security_group_rule\" \"a\" {\nsecurity_group_id = %s\nlifecycle {}\n}\n", groupExpression)
}

// formatReplacedGroupPlan narrows a rule of aws_security_group.old, and attaches it to the group that target names.
func formatReplacedGroupPlan(target string, otherResources ...string) string {
	return addReference(formatResources(append(otherResources,
		formatResource("aws_security_group.old", "delete,create", `"id":"sg-1","vpc_id":"vpc-1"`, `"vpc_id":"vpc-1"`, `"after_sensitive":{}`),
		formatResource("aws_security_group_rule.a", "delete,create", formatIngress("0.0.0.0/0", 22, 22), formatIngress("203.0.113.7/32", 22, 22), `"after_unknown":{"security_group_id":true}`),
	)...), "aws_security_group_rule.a", "security_group_id", target)
}

func TestRuleNarrowsOnlyInTheReplacementOfItsGroup(t *testing.T) {
	const declarations = `locals {
		groups = { old = aws_security_group.old, other = aws_security_group.other }
		cycle  = local.cycle
	}
	module "child" { ids = [aws_security_group.other.id, aws_security_group.old.id] }`
	text := formatReplacedGroupPlan("aws_security_group.old", formatResource("aws_security_group.other", "create", "", `"vpc_id":"vpc-1"`))
	for expected, expressions := range map[string][]string{
		"escalated": {`aws_security_group.old.id`, `"${(aws_security_group.old).id}"`, `local.groups["old"].id`, `module.child.ids[1]`},
		"refused": {`aws_security_group.other.id`, `aws_security_group.old.name`, `local.groups.other.id`, `local.groups[var.name].id`, `local.cycle`, `module.child.ids[0]`,
			`replace(aws_security_group.old.id, "/.+/", "sg-2")`, `aws_security_group.old.id == "" ? "sg-2" : "sg-3"`, `{ a = aws_security_group.old.id, (var.name) = "sg-2" }.a`},
	} {
		for _, expression := range expressions {
			checkSavedOutcome(t, text, formatRuleSource(expression)+declarations, expected, "m-child/main.tf", `output "ids" { value = var.ids }`)
		}
	}
	checkSavedOutcome(t, text, formatRuleSource("module.child.ids[1]")+declarations, "refused",
		"m-child/main.tf", `output "ids" { value = var.ids }`, "m-child/variables.tf", `variable "ids" { type = set(string) }`)
	checkOutcome(t, formatReplacedGroupPlan("aws_security_group.other", formatResource("aws_security_group.other", "create", "", `"vpc_id":"vpc-1"`)), "refused")
	source := formatRuleSource("local.id") + `locals { id = aws_security_group.old.id }`
	checkSavedOutcome(t, text, source, "refused", "m-/override.tf.json", `{"locals":{"id":"${aws_security_group.other.id}"}}`)
	checkSavedOutcome(t, text, source, "refused", "m-/override.tf", formatRuleSource("aws_security_group.other.id"))
	checkSavedOutcome(t, formatReplacedGroupPlan("local.id"), formatRuleSource("local.id")+`locals { id = aws_vpc.a.default_security_group_id }`, "refused")
}

func TestRuleNarrowsWithASensitiveVPCOrANewAddress(t *testing.T) {
	text, source := formatReplacedGroupPlan("local.id"), formatRuleSource("local.id")+`locals { id = aws_security_group.old.id }`
	sensitive := strings.Replace(text, `"after_sensitive":{}`, `"after_sensitive":{"vpc_id":true}`, 1)
	checkSavedOutcome(t, sensitive, source, "escalated")
	checkSavedOutcome(t, strings.Replace(sensitive, "vpc-1", "vpc-2", 1), source, "refused")
	created := formatResource("aws_security_group_rule.b", "create", "", formatIngress("203.0.113.8/32", 22, 22), `"after_unknown":{"security_group_id":true}`)
	checkSavedOutcome(t, formatReplacedGroupPlan("local.id", created), source, "escalated", "m-/b.tf", `resource "aws_security_group_rule" "b" { security_group_id = local.id }`)
}

func TestPolicyNarrowsOnlyIfItsRoleIsReplacedUnderTheSameName(t *testing.T) {
	const source = `resource "aws_iam_role_policy" "a" { role = "${aws_iam_role.a.id}%s" }`
	for newName, expected := range map[string]string{"ci": "escalated", "other": "refused"} {
		text := addReference(formatResources(formatResource("aws_iam_role.a", "delete,create", `"name":"ci"`, `"name":"`+newName+`"`),
			formatResource("aws_iam_role_policy.a", "delete,create", formatNamedPolicy(strings.Replace(readGrant, "GetObject", "*", 1)), formatNamedPolicy(readGrant), `"after_unknown":{"role":true}`),
		), "aws_iam_role_policy.a", "role", "aws_iam_role.a")
		checkSavedOutcome(t, text, fmt.Sprintf(source, ""), expected)
		checkSavedOutcome(t, text, fmt.Sprintf(source, "-production"), "refused")
		if expected == "refused" {
			checkOutcome(t, text, expected)
		} else {
			t.Run("JSON alone", func(t *testing.T) { expectWrongOutcome(t, "N93", text, expected) })
		}
	}
}

func TestInstancesOfANewGroupAreJudgedSeparately(t *testing.T) {
	var resources []string
	for key, cidr := range map[string]string{`["x"]`: "198.51.100.0/24", `["y"]`: "198.51.101.0/24"} {
		resources = append(resources, formatResource("aws_security_group.a"+key, "create", "", `"vpc_id":"vpc-1"`),
			formatResource("aws_security_group_rule.a"+key, "create", "", formatIngress(cidr, 8443, 8443), `"after_unknown":{"security_group_id":true}`))
	}
	for arguments, expected := range map[string]string{
		"aws_security_group.a[each.key].id":                                        "escalated",
		"each.value.id\nfor_each = aws_security_group.a":                           "escalated",
		"aws_security_group.a[each.value].id\nfor_each = toset(var.names)":         "escalated",
		"aws_security_group.a[each.value].id\nfor_each = { x = \"y\", y = \"y\" }": "refused",
		`aws_security_group.a["x"].id`:                                             "refused",
		"aws_security_group.a[lower(each.key)].id":                                 "refused",
	} {
		checkSavedOutcome(t, formatResources(resources...), formatRuleSource(arguments), expected)
	}
}

func TestRuleFollowsItsOnlyReferenceWithJSONAlone(t *testing.T) {
	text := formatReplacedGroupPlan("aws_security_group.old")
	checkOutcome(t, text, "escalated")
	checkOutcome(t, strings.Replace(text, `"references":[`, `"references":["var.is_old",`, 1), "refused")
	checkOutcome(t, strings.Replace(text, "old.id", "old.name", 1), "refused")
	checkOutcome(t, strings.Replace(text, "vpc-1", "vpc-2", 1), "refused")
	checkOutcome(t, strings.Replace(text, "0.0.0.0/0", "10.0.0.0/8", 1), "refused")
}

func TestRuleNarrowsInAGroupThatTheStateShowsInTheDefaultVPC(t *testing.T) {
	text := addConfiguration(formatResources(formatResource("aws_security_group.a", "delete,create",
		`"id":"sg-1","vpc_id":"vpc-1","ingress":[{`+formatIngress("0.0.0.0/0", 22, 22)+`}]`,
		`"ingress":[{`+formatIngress("203.0.113.7/32", 22, 22)+`}]`, `"after_unknown":{"vpc_id":true}`)), "", `{"address":"aws_security_group.a"}`)
	for values, expected := range map[string]string{
		`"id":"vpc-1","default":true`: "escalated", `"id":"vpc-1","default":false`: "refused", `"id":"vpc-2","default":true`: "refused",
	} {
		checkOutcome(t, addMembers(text, `"prior_state":{"values":{"root_module":{"resources":[{"mode":"data","type":"aws_vpc","values":{`+values+`}}]}}}`), expected)
	}
}

func TestRuleFollowsItsGroupThroughFunctionsAndConditions(t *testing.T) {
	text := strings.Replace(formatReplacedGroupPlan("aws_security_group.old"), `"after_sensitive":{}`, `"after_unknown":{"id":true}`, 1)
	const source = "resource \"aws_security_group\" \"unused\" { count = 0 }\nlocals { is_created = true }\n"
	for expression, expected := range map[string]string{
		`local.is_created ? concat(aws_security_group.unused[*].id, aws_security_group.old[*].id, [""])[0] : "sg-2"`: "escalated",
		`try(aws_security_group.old.id, aws_security_group.unused[0].id, "")`:                                        "escalated",
		`element([aws_security_group.old.id, aws_security_group.new.id], 1)`:                                         "refused",
		`local.is_created ? aws_security_group.new.id : aws_security_group.old.id`:                                   "refused",
		`aws_vpc.a.is_default ? aws_security_group.old.id : aws_security_group.new.id`:                               "refused",
	} {
		checkSavedOutcome(t, text, source+formatRuleSource(expression), expected)
	}
}

func TestRuleFollowsItsGroupThroughAModuleWithJSONAlone(t *testing.T) {
	for references, expected := range map[string]string{
		`"aws_security_group.old.id","aws_security_group.old"`:               "escalated",
		`"aws_security_group.new.id","aws_security_group.new"`:               "refused",
		`"aws_security_group.old.id","aws_security_group.old","local.other"`: "refused",
	} {
		checkOutcome(t, strings.Replace(formatReplacedGroupPlan("module.a"), `"root_module":{`, `"root_module":{"module_calls":{"a":{
			"expressions":{"group":{"references":[`+references+`]}},"module":{"outputs":{"id":{"expression":{"references":["var.group"]}}}}}},`, 1), expected)
	}
}

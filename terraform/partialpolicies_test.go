package terraform_test

import (
	"fmt"
	"strings"
	"testing"
)

func formatPolicyTemplate(statement string) string {
	return "<<EOF\n" + `{"Statement": [` + statement + `, {"Effect": "Allow", "Action": "s3:GetObject", "Resource": "${aws_s3_bucket.a.arn}/*"}]}` + "\nEOF\n"
}

func TestKnownStatementsOfAnUnknownTemplateAreJudged(t *testing.T) {
	for statement, expected := range map[string]string{
		adminStatement: "refused", strings.Replace(adminStatement, "iam", `${local.service}`, 1): "refused", formatExpiringGrant(): "escalated", denial: "escalated",
		strings.Replace(adminStatement, "iam", `${sensitive("iam")}`, 1):                                  "blocked",
		strings.Replace(adminStatement, "iam:*", `iam:*${aws_example.a.suffix}`, 1):                       "escalated",
		`{"Condition": {"DateLessThan": {"aws:CurrentTime": "${timestamp()}"}},` + readGrant[1:]:          "escalated",
		`{"Condition": {"${aws_example.a.operator}": {"aws:CurrentTime": "2027-01-01"}},` + readGrant[1:]: "escalated",
	} {
		source := "locals {\nservice = \"iam\"\npolicy = " + formatPolicyTemplate(statement) + "}\n" + `resource "aws_iam_role_policy" "a" { policy = local.policy }`
		checkSavedOutcome(t, formatResources(unknownPolicy), source, expected)
	}
}

func formatPostponedDocument(name, values string, marks ...string) string {
	return strings.Replace(formatResource("aws_iam_policy_document."+name, "read", "", values, marks...), `"address":"`, `"mode":"data","address":"data.`, 1)
}

var postponedAdminDocument = formatPostponedDocument("admin", `"statement":[{"sid":"Admin","actions":["iam:*"],"resources":["*"]}]`, `"after_unknown":{"json":true}`)

func TestKnownStatementsOfANestedDocumentAreJudged(t *testing.T) {
	const source = `resource "aws_iam_role_policy" "a" { policy = data.aws_iam_policy_document.a.json }
	data "aws_iam_policy_document" "a" { %s_policy_documents = [%s] }`
	const admin = "data.aws_iam_policy_document.admin.json"
	for _, c := range []struct{ kind, input, sid, expected string }{
		{"source", admin, "Other", "refused"},
		{"source", admin, "Admin", "escalated"},
		{"override", admin, "Admin", "refused"},
		{"source", "sensitive(" + admin + ")", "Other", "blocked"},
		{"source", "jsonencode({ Statement = [" + adminStatement + "], Id = timestamp() })", "Other", "refused"},
		{"source", "data.aws_iam_policy_document.a.json", "Other", "escalated"},
	} {
		outer := formatPostponedDocument("a", `"statement":[{"sid":"`+c.sid+`"}]`, `"after_unknown":{"json":true,"`+c.kind+`_policy_documents":[true]}`)
		checkSavedOutcome(t, formatResources(postponedAdminDocument, outer, unknownPolicy), fmt.Sprintf(source, c.kind, c.input), c.expected)
	}
}

func TestKnownStatementsOfARolesUnknownInlinePolicyAreJudged(t *testing.T) {
	const unknown, source = `"after_unknown":{"inline_policy":[{"policy":true}]}`, "locals {\npolicy = %s\n}\nresource \"aws_iam_role\" \"a\" {\n%s\n}"
	const values = `"name":"ci","inline_policy":[{"name":"a"}]`
	creation := formatResources(postponedAdminDocument, formatResource("aws_iam_role.a", "create", "", values, unknown))
	update := formatResources(postponedAdminDocument, formatResource("aws_iam_role.a", "update",
		fmt.Sprintf(`"name":"ci","inline_policy":[{"name":"a","policy":%q}]`, `{"Statement":[`+adminStatement+`]}`), values, unknown))
	for policy, expected := range map[string]string{
		"data.aws_iam_policy_document.admin.json": "refused", formatPolicyTemplate(adminStatement): "refused", formatPolicyTemplate(denial): "escalated",
		"sensitive(data.aws_iam_policy_document.admin.json)": "blocked",
	} {
		for _, block := range []string{"inline_policy { policy = local.policy }", "dynamic \"inline_policy\" {\nfor_each = [local.policy]\ncontent { policy = inline_policy.value }\n}"} {
			checkSavedOutcome(t, creation, fmt.Sprintf(source, policy, block), expected)
			checkSavedOutcome(t, update, fmt.Sprintf(source, policy, block), "escalated")
		}
	}
}

func TestFunctionsAreEvaluatedInJSONSyntax(t *testing.T) {
	const source = `{"resource":{%q:{"a":{%q:%q}}}}`
	policy := "jsonencode({ Statement = [" + adminStatement + "], Id = timestamp() })"
	for _, expression := range []string{policy, `contains(["a"], "a") ? ` + policy + ` : ""`} {
		checkSavedOutcome(t, formatResources(unknownPolicy), "", "refused", "m-/main.tf.json", fmt.Sprintf(source, "aws_iam_role_policy", "policy", "${"+expression+"}"))
	}
	for cidr, expected := range map[string]string{`"0.0.0.0/0"`: "refused", `sensitive("0.0.0.0/0")`: "blocked", `"10.0.0.0/24"`: "escalated"} {
		checkSavedOutcome(t, formatUnknownListPlan("aws_security_group_rule.a"), "", expected, "m-/main.tf.json",
			fmt.Sprintf(source, "aws_security_group_rule", "cidr_blocks", "${concat(["+cidr+"], aws_eip.a.ranges)}"))
	}
}

func TestOnlyTheSelectedUnknownPolicyIsJudged(t *testing.T) {
	const source = "locals {\nadmin = %s\nother = %s\n}\nresource \"aws_iam_role_policy\" \"a\" { policy = %s }"
	listPolicyForms := func(statement string) []string {
		return []string{formatPolicyTemplate(statement), "jsonencode({ Statement = [" + statement + "], Id = timestamp() })"}
	}
	for expression, expected := range map[string]string{
		"true ? local.admin : local.other": "refused", "false ? local.admin : local.other": "escalated",
		"tomap({ a = local.admin, b = local.other }).a": "refused", "tomap({ a = local.admin, b = local.other }).b": "escalated",
		"true ? sensitive(local.admin) : local.other": "blocked", "aws_example.a.is_admin ? local.admin : local.other": "escalated",
	} {
		for _, admin := range listPolicyForms(adminStatement) {
			for _, other := range listPolicyForms(denial) {
				checkSavedOutcome(t, formatResources(unknownPolicy), fmt.Sprintf(source, admin, other, expression), expected)
			}
		}
	}
}

var unknownInlinePolicyPlan = formatResources(postponedAdminDocument,
	formatResource("aws_iam_role.a", "create", "", `"name":"ci","inline_policy":[{"name":"a"}]`, `"after_unknown":{"inline_policy":[{"policy":true}]}`))

func TestKnownStatementsOfAnInlinePolicyInJSONSyntaxAreJudged(t *testing.T) {
	const source = `{"resource":{"aws_iam_role":{"a":{"inline_policy":%s}}}}`
	for policy, expected := range map[string]string{
		`{"Id":"${timestamp()}","Statement":[` + adminStatement + `]}`: "refused", `{"Id":"${timestamp()}","Statement":[` + denial + `]}`: "escalated",
		"${data.aws_iam_policy_document.admin.json}": "refused", "${sensitive(data.aws_iam_policy_document.admin.json)}": "blocked",
	} {
		for _, blocks := range []string{`{"name":"a","policy":%q}`, `[{},{"name":"a","policy":%q}]`} {
			checkSavedOutcome(t, unknownInlinePolicyPlan, "", expected, "m-/role.tf.json", fmt.Sprintf(source, fmt.Sprintf(blocks, policy)))
		}
	}
}

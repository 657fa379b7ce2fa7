package terraform_test

import (
	"fmt"
	"strings"
	"testing"

	"github.com/pilgrim-cloud/declog/internal/knownbug"
	"github.com/pilgrim-cloud/declog/internal/require"
	"github.com/pilgrim-cloud/declog/terraform"
)

var unknownPolicy = formatResource("aws_iam_role_policy.a", "create", "", `"role":"ci"`, `"after_unknown":{"policy":true}`)

func formatPostponedPolicy(values string, marks ...string) string {
	return addConfiguration(formatResources(formatPostponedDocument("a", values, marks...), unknownPolicy), allowedAccount,
		`{"address":"aws_iam_role_policy.a","expressions":{"policy":{"references":["data.aws_iam_policy_document.a.json","data.aws_iam_policy_document.a"]}}}`)
}

func TestKnownStatementsOfAPostponedDocumentAreJudged(t *testing.T) {
	const source = "locals { policy = data.aws_iam_policy_document.a.json }\nresource \"aws_iam_role_policy\" \"a\" { policy = local.policy }"
	const adminGrant = `"actions":["iam:*"],"resources":["*"]`
	for _, c := range []struct{ values, unknown, expected string }{
		{`"statement":[{` + adminGrant + `}]`, `{"resources":[false,true]}`, "refused"},
		{fmt.Sprintf(`"statement":[{}],"source_policy_documents":[%q]`, `{"Statement":`+readGrant+`}`), `{"resources":true}`, "refused"},
		{`"statement":[{"actions":["s3:GetObject"]}]`, `{"resources":true}`, "escalated"},
		{`"statement":[{"effect":"Deny",` + adminGrant + `}]`, `{}`, "escalated"},
		{`"statement":[{"sid":"a",` + adminGrant + `}],"override_policy_documents":["{"]`, `{}`, "escalated"},
		{`"statement":[{"actions":["s3:GetObject"],"resources":["arn:aws:s3:::a/*"],"condition":[{"test":"DateLessThan","variable":"aws:CurrentTime"}]}]`, `{"condition":[{"values":true}]}`, "escalated"},
	} {
		text := formatPostponedPolicy(c.values, `"after_unknown":{"json":true,"statement":[`+c.unknown+`]}`)
		checkOutcome(t, text, c.expected)
		checkSavedOutcome(t, text, source, c.expected)
	}
	checkOutcome(t, formatPostponedPolicy(`"statement":[{`+adminGrant+`}]`, `"after_sensitive":{"statement":[{"actions":true}]}`), "blocked")
}

func TestStatementsOfAPostponedDocumentAreShown(t *testing.T) {
	change := listChanges(t, formatPostponedPolicy(`"statement":[{"actions":["s3:*"]}]`, `"after_unknown":{"statement":[{"resources":true}]}`))[0]
	if actual, expected := getDescription(change, "new.policy_statements"), `[{"Action":["s3:*"],"Effect":"Allow","Resource":["(unknown)"]}]`; actual != expected {
		t.Errorf("statements are %s, expected %s", actual, expected)
	}
}

func TestPolicyThatMergesASensitiveDocumentIsHidden(t *testing.T) {
	statement := formatExpiringGrant()
	input, result := `{"Statement":`+statement+`}`, `{ "Statement": [ `+statement+` ] }`
	for _, isSensitive := range []bool{true, false} {
		text := addMembers(formatResources(formatResource("aws_iam_role_policy.a", "create", "", formatNamedPolicy(statement))), fmt.Sprintf(
			`"prior_state":{"values":{"root_module":{"resources":[{"address":"data.aws_iam_policy_document.a","mode":"data","type":"aws_iam_policy_document",
			"values":{"source_policy_documents":[%q],"json":%q},"sensitive_values":{"source_policy_documents":[%t]}}]}}}`, input, result, isSensitive))
		if content := require.Value(require.Value(terraform.ParsePlan(strings.NewReader(text))).ListChanges(nil))[0].GetContent(); strings.Contains(content, "logs/2026") == isSensitive {
			t.Errorf("content is %s, expected a hidden policy: %t", content, isSensitive)
		}
	}
}

func TestKnownStatementsOfAnUnknownJSONEncodeAreJudged(t *testing.T) {
	const source = `resource "aws_iam_role_policy" "a" {
		policy = jsonencode({ Statement = [%s, { Effect = "Allow", Action = "s3:ListBucket", Resource = aws_s3_bucket.a.arn }] })
	}`
	for statement, expected := range map[string]string{
		readGrant: "refused", "sensitive(" + readGrant + ")": "blocked", formatExpiringGrant(): "escalated", denial: "escalated", "aws_example.a.statement": "escalated",
		`{Condition = { DateLessThan = { "aws:CurrentTime" = timestamp() } },` + readGrant[1:]: "escalated",
	} {
		checkSavedOutcome(t, formatResources(unknownPolicy), fmt.Sprintf(source, statement), expected)
	}
}

func TestUnchangedPolicyOfAnUnknownRoleEscalates(t *testing.T) {
	const source = "resource \"aws_iam_role_policy\" \"a\" {\nrole = %s\npolicy = jsonencode({ Statement = [%s], Id = timestamp() })\n}"
	formatRole := func(label, name string) string {
		return strings.Replace(formatResource("aws_iam_role."+label, "read", "", `"name":"`+name+`"`), `"address":"`, `"mode":"data","address":"data.`, 1)
	}
	text := formatResources(formatRole("same", "ci"), formatRole("other", "admin"),
		formatResource("aws_iam_role_policy.a", "delete,create", formatNamedPolicy(readGrant), `"name":"a"`, `"after_unknown":{"policy":true,"role":true}`))
	for role, expected := range map[string]string{"data.aws_iam_role.same.id": "escalated", "lower(data.aws_iam_role.same.id)": "escalated", "data.aws_iam_role.other.id": "refused"} {
		checkSavedOutcome(t, text, fmt.Sprintf(source, role, readGrant), expected)
		checkSavedOutcome(t, text, fmt.Sprintf(source, role, adminStatement), "refused")
	}
}

const adminStatement = `{"Sid":"Admin","Effect":"Allow","Action":"iam:*","Resource":"*"}`

func TestKnownStatementsPassThroughFunctions(t *testing.T) {
	text := formatPostponedPolicy(`"statement":[{"actions":["iam:*"],"resources":["*"]}]`, `"after_unknown":{"json":true}`)
	for _, expression := range []string{
		"one(data.aws_iam_policy_document.a[*].json)", `join("", data.aws_iam_policy_document.a[*].json)`, `lookup({ a = data.aws_iam_policy_document.a.json }, "a")`,
		`jsonencode({ Statement = [` + adminStatement + `, { Sid = length("text") }] })`,
	} {
		checkSavedOutcome(t, text, `resource "aws_iam_role_policy" "a" { policy = `+expression+` }`, "refused")
	}
}

func TestStatementWithASidIsJudgedUnlessALaterOneMayOverrideIt(t *testing.T) {
	formatInput := func(kind, statement string) string {
		return fmt.Sprintf(`"%s_policy_documents":[%q],`, kind, `{"Statement":`+statement+`}`)
	}
	source := formatInput("source", adminStatement)
	for _, c := range []struct{ values, unknown, expected string }{
		{source + `"statement":[{"sid":"Other"}]`, ``, "refused"},
		{formatInput("override", adminStatement) + `"statement":[{"sid":"Admin"}]`, ``, "refused"},
		{source + `"statement":[{"sid":"Admin"}]`, ``, "escalated"},
		{source + formatInput("override", `{"Sid":"Admin"}`) + `"statement":[]`, ``, "escalated"},
		{source + `"statement":[{}]`, `"statement":[{"sid":true}]`, "escalated"},
		{source + `"statement":null`, `"statement":true`, "escalated"},
		{source + `"statement":[]`, `"override_policy_documents":true`, "escalated"},
	} {
		checkOutcome(t, formatPostponedPolicy(c.values, `"after_unknown":{`+c.unknown+`}`), c.expected)
	}
}

func TestPolicyThatIsMergedWithASensitiveDocumentElsewhereIsShown(t *testing.T) {
	statement := formatExpiringGrant()
	checkOutcome(t, addMembers(formatResources(formatResource("aws_iam_role_policy.a", "create", "", formatNamedPolicy(statement))), fmt.Sprintf(
		`"prior_state":{"values":{"root_module":{"resources":[{"address":"data.aws_iam_policy_document.a","mode":"data","type":"aws_iam_policy_document",
		"values":{"source_policy_documents":[%q,%q],"json":%q},"sensitive_values":{"source_policy_documents":[false,true]}}]}}}`,
		`{"Statement":`+statement+`}`, `{"Statement":`+denial+`}`, `{"Statement":[`+statement+`,`+denial+`]}`)), "committed")
}

func TestOldPolicyThatMergedASensitiveDocumentIsHidden(t *testing.T) {
	const attribute = `{"type":"get_attr","value":"source_policy_documents"}`
	text := formatResources(formatResource("aws_iam_role_policy.a", "delete", formatNamedPolicy(readGrant), ""))
	for path, isSensitive := range map[string]bool{
		attribute: true, attribute + `,{"type":"index","value":{"value":0}}`: true, attribute + `,{"type":"index","value":{"value":1}}`: false,
	} {
		state := fmt.Sprintf(`{"resources":[{"type":"aws_iam_policy_document","instances":[{"attributes":{"json":%q,"source_policy_documents":[%[1]q,"{}"]},"sensitive_attributes":[[%s]]}]}]}`,
			`{"Statement":[`+readGrant+`]}`, path)
		if content := listSavedChanges(t, createArchive(t, text, map[string]string{"tfstate-prev": state}))[0].GetContent(); strings.Contains(content, "logs/2026") == isSensitive {
			t.Errorf("content is %s, expected a hidden policy: %t", content, isSensitive)
		}
	}
}

func TestOldPolicyThatMergedASensitiveDocumentIsHiddenWithJSONAlone(t *testing.T) {
	var violation error
	if content := listChanges(t, formatResources(formatResource("aws_iam_role_policy.a", "delete", formatNamedPolicy(readGrant), "")))[0].GetContent(); strings.Contains(content, "logs/2026") {
		violation = fmt.Errorf("content %s shows an old policy of unknown origin", content)
	}
	knownbug.ExpectFailure(t, "CE10", violation)
}

func TestSensitiveValueOfAnOldStatementBlockIsHidden(t *testing.T) {
	const state = `{"resources":[{"type":"aws_iam_policy_document","instances":[{"attributes":{"statement":[{"resources":["arn:aws:s3:::logs/2026/*"]}]},
		"sensitive_attributes":[[{"type":"get_attr","value":"statement"},{"type":"index","value":{"value":0}},{"type":"get_attr","value":"resources"}]]}]}]}`
	text := formatResources(formatResource("aws_iam_role_policy.a", "delete", formatNamedPolicy(readGrant), ""))
	content := listSavedChanges(t, createArchive(t, text, map[string]string{"tfstate-prev": state}))[0].GetContent()
	if strings.Contains(content, "logs/2026") || !strings.Contains(content, "s3:GetObject") {
		t.Errorf("content is %s, expected the action without the resource", content)
	}
}

func TestEmptyOverrideDocumentKeepsStatements(t *testing.T) {
	for override, expected := range map[string]string{
		``: "refused", `{}`: "refused", `{"Version":"2012-10-17"}`: "refused", `{"Statement":null}`: "refused", `{"Statement":[]}`: "refused",
		`{"statement":[{"Sid":"a","Effect":"Deny"}]}`: "escalated",
	} {
		checkOutcome(t, formatPostponedPolicy(fmt.Sprintf(`"statement":[{"sid":"a","actions":["iam:*"],"resources":["*"]}],"override_policy_documents":[%q]`, override)), expected)
	}
}

// formatMovedPolicy returns a plan in which the role and the document of a policy with readGrant become unknown, and the policy's source.
func formatMovedPolicy(roleExpression, postponedType string) (text, source string) {
	postponed := strings.Replace(formatResource(postponedType+".a", "read", "", `"name":"a"`), `"address":"`, `"mode":"data","address":"data.`, 1)
	text = formatResources(postponed, formatResource("aws_iam_role.new", "create", "", `"name":"contractor"`, `"after_unknown":{"id":true}`),
		formatResource("aws_iam_role_policy.a", "delete,create", formatNamedPolicy(readGrant), `"name":"a"`, `"after_unknown":{"policy":true,"role":true}`))
	return text, fmt.Sprintf("resource \"aws_iam_role_policy\" \"a\" {\nrole = %s\npolicy = jsonencode({ Statement = [%s], Id = timestamp() })\n}", roleExpression, readGrant)
}

func TestPolicyThatMovesToANewRoleIsNewAccess(t *testing.T) {
	for role, postponedType := range map[string]string{"one(aws_iam_role.new[*].id)": "aws_region", "lower(aws_iam_role.new.id)": "aws_iam_policy_document"} {
		text, source := formatMovedPolicy(role, postponedType)
		checkSavedOutcome(t, text, source, "refused")
	}
}

func TestPolicyThatMovesToAnUnresolvedRoleIsNewAccessDespiteAPostponedRead(t *testing.T) {
	text, source := formatMovedPolicy("lower(aws_iam_role.new.id)", "aws_region")
	var violation error
	if outcome := predictPlanOutcome(require.Value(createArchive(t, text, map[string]string{"tfconfig/m-/main.tf": source}).ReadPlan(t.Context()))); outcome != "refused" {
		violation = fmt.Errorf("plan is %s, expected refused", outcome)
	}
	knownbug.ExpectFailure(t, "CG3", violation)
}

func TestComparisonWithAnUnknownIDSelectsNoPolicy(t *testing.T) {
	text := formatPostponedPolicy(`"statement":[{"actions":["iam:*"],"resources":["*"]}]`, `"after_unknown":{"json":true}`)
	for condition, expected := range map[string]string{
		`ID != "a"`: "escalated", `!("a" == ID)`: "escalated", `[ID] != ["a"]`: "escalated", `{ a = ID } != { a = "a" }`: "escalated",
		`!contains(["a"], ID)`: "escalated", `jsonencode(1) != "1"`: "escalated", `ID != ""`: "refused", `ID != null`: "refused",
	} {
		policy := strings.ReplaceAll(condition+` ? ID : "{}"`, "ID", "data.aws_iam_policy_document.a.json")
		for name, source := range map[string]string{
			"main.tf":        "resource \"aws_iam_role_policy\" \"a\" {\npolicy = " + policy + "\n}",
			"main.tf.json":   fmt.Sprintf(`{"resource":{"aws_iam_role_policy":{"a":{"policy":%q}}}}`, "${"+policy+"}"),
			"locals.tf.json": fmt.Sprintf(`{"locals":{"a":{"b":[%q,1,null]}},"resource":{"aws_iam_role_policy":{"a":{"policy":"${local.a.b[0]}"}}}}`, "${"+policy+"}"),
		} {
			if actual := predictPlanOutcome(require.Value(createArchive(t, text, map[string]string{"tfconfig/m-/" + name: source}).ReadPlan(t.Context()))); actual != expected {
				t.Errorf("plan with the condition %s in %s is %s, expected %s", condition, name, actual, expected)
			}
		}
	}
}

func TestUnchangedPolicyWithAComputedRoleEscalates(t *testing.T) {
	text, source := formatMovedPolicy("terraform_data.new.output", "aws_iam_policy_document")
	checkSavedOutcome(t, strings.NewReplacer("aws_iam_role.", "terraform_data.", `"aws_iam_role"`, `"terraform_data"`).Replace(text), source, "escalated")
}

func TestUnchangedPolicyWithAComputedRoleEscalatesDespiteANewRole(t *testing.T) {
	text, source := formatMovedPolicy("terraform_data.new.output", "aws_iam_policy_document")
	var violation error
	if outcome := predictPlanOutcome(require.Value(createArchive(t, text, map[string]string{"tfconfig/m-/main.tf": source}).ReadPlan(t.Context()))); outcome != "escalated" {
		violation = fmt.Errorf("plan is %s, expected escalated", outcome)
	}
	knownbug.ExpectFailure(t, "CH2", violation)
}

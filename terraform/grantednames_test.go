package terraform_test

import (
	"fmt"
	"slices"
	"strings"
	"testing"

	"github.com/pilgrim-cloud/declog/terraform"
)

func formatGrantOf(resource string) string {
	return strings.Replace(formatExpiringGrant(), "arn:aws:s3:::logs/2026/*", resource, 1)
}

// V5-261, V5-262.
func TestRestrictionCoversAGrantUnderEachNameInEachTypeOfPolicy(t *testing.T) {
	for _, test := range []struct {
		resource, pattern string
		isCovered         bool
	}{
		{"arn:aws:s3:::${aws:PrincipalTag/team}/*", "arn:aws:s3:::payroll*", true},
		{"arn:aws:s3:::${aws:PrincipalTag/team}/*", "bucket/payroll", true},
		{"arn:aws:s3:::home/${aws:username}/*", "bucket/payroll", false},
		{"arn:aws:s3:::invoices/*", "bucket/invoices*", true},
		{"arn:aws:s3:::invoices/*", "bucket/invoices/2020/*", true},
		{"arn:aws:s3:::reports/*", "bucket/invoices*", false},
		{"arn:*:s3:::invoices", "bucket/invoices", true},
		{"arn:aws:s*", "bucket/invoices", true},
		{"arn:aws:sqs:*", "bucket/invoices", false},
		{"arn:aws:iam::1:role/team/deploy", "role/deploy", true},
		{"arn:aws:iam::1:role/team/deploy", "user/deploy", false},
		{"arn:aws:iam::1:*", "user/bob", true},
		{"arn:aws:ec2:*:*:security-group/sg-1", "security-group/sg-1", true},
		{"arn:aws:ec2:*:*:instance/*", "security-group/sg-1", false},
	} {
		document := fmt.Sprintf(`"policy":%q`, `{"Statement":[`+formatGrantOf(test.resource)+`]}`)
		for resourceType, values := range map[string]string{
			"aws_iam_policy": document, "aws_iam_role_policy": `"role":"ci",` + document, "aws_iam_role": `"name":"ci","inline_policy":[{` + document + "}]",
		} {
			for _, change := range listChanges(t, formatResources(formatResource(resourceType+".a", "create", "", values))) {
				if isRestricted(change, test.pattern, "access.grant") != test.isCovered {
					t.Errorf("%+v: %s of %s affects %s", test, change.GetAction(), resourceType, getDescription(change, "affects"))
				}
			}
		}
	}
}

func TestGrantOfALargePolicyAffectsOnlyItsOwnResource(t *testing.T) {
	var statements []string
	for index := range 60 {
		statements = append(statements, formatGrantOf(fmt.Sprintf("arn:aws:s3:::reports-%d/*", index)))
	}
	changes := listChanges(t, formatPlan("aws_iam_role_policy", `"actions":["create"],"after":`+formatRolePolicy(statements...)))
	if slices.ContainsFunc(changes, func(change terraform.Change) bool {
		return change.GetAction() == "access.grant" && isRestricted(change, "bucket/invoices")
	}) || !isRestricted(changes[7], "bucket/reports-7") {
		t.Errorf("a grant affects %s", getDescription(changes[7], "affects"))
	}
}

// V5-262.
func TestRestrictionOfANameCoversAnAttributeWithItsARN(t *testing.T) {
	replication := formatCreation("aws_s3_bucket_replication_configuration", `"bucket":"a","rule":[{"destination":[{"bucket":"arn:aws:s3:::invoices"}]}]`, "")
	function := formatCreation("aws_lambda_function", `"role":"arn:aws:iam::1:role/team/deploy"`, "")
	for pattern, covered := range map[string]string{"bucket/invoices*": replication, "bucket/invoices": replication, "role/deploy": function, "bucket/orders*": "", "user/deploy": ""} {
		for _, text := range []string{replication, function} {
			checkRestricted(t, parsePlan(text), pattern, "", text == covered)
		}
	}
}

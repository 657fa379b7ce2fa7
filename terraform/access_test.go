package terraform_test

import (
	"fmt"
	"strings"
	"testing"
	"time"
)

// formatNamedPolicy returns the members of the inline policy "read" of the role ci.
func formatNamedPolicy(statements ...string) string {
	values := formatRolePolicy(statements...)
	return `"name":"read",` + values[1:len(values)-1]
}

func formatExpiringGrant() string {
	return fmt.Sprintf(`{"Condition":{"DateLessThan":{"aws:CurrentTime":%q}},`, time.Now().Add(8*time.Hour).Format(time.RFC3339)) + readGrant[1:]
}

func TestRolesOfDifferentAccountsAreDifferentPrincipals(t *testing.T) {
	formatAccounts := func(expressions, policy string) string {
		return addMembers(formatResources(formatResource("aws_iam_role_policy.a", "no-op", policy, policy), formatResource("aws_iam_role_policy.b", "create", "", policy),
			formatResource("aws_iam_role.b", "no-op", `"name":"ci"`, `"name":"ci"`)),
			`"configuration":{"provider_config":{`+formatProvider("aws", expressions)+","+formatProvider("aws.b", allowedAccount)+`},"root_module":{"resources":[
			{"address":"aws_iam_role.b","provider_config_key":"aws.b"},
			{"address":"aws_iam_role_policy.a","provider_config_key":"aws"},{"address":"aws_iam_role_policy.b","provider_config_key":"aws.b","expressions":{"name":{}}}]}}`)
	}
	for _, test := range []struct{ expressions, permanentOutcome, expiringOutcome string }{
		{allowedAccount, "escalated", "escalated"},
		{strings.Replace(allowedAccount, otherAccount, ownAccount, 1), "refused", "committed"},
		{`"profile":{}`, "refused", "escalated"},
	} {
		checkOutcome(t, formatAccounts(test.expressions, formatNamedPolicy(readGrant)), test.permanentOutcome)
		checkSavedOutcome(t, formatAccounts(test.expressions, formatNamedPolicy(formatExpiringGrant())), "", test.expiringOutcome)
	}
	for reference, expected := range map[string]string{"each.key": "refused", "local.profile": "escalated"} {
		sharedAlias := strings.NewReplacer(allowedAccount, `"profile":{"references":["`+reference+`"]}`, `key":"aws"`, `key":"aws.b"`)
		checkOutcome(t, sharedAlias.Replace(formatAccounts("", formatNamedPolicy(readGrant))), expected)
	}
}

func TestPolicyDoesNotCollideWithItsCopyInTheRole(t *testing.T) {
	for copied, expected := range map[string]string{denial: "committed", strings.Replace(denial, "s3", "iam", 1): "escalated"} {
		role := `"name":"ci","inline_policy":[{` + formatNamedPolicy(copied) + `}]`
		checkOutcome(t, formatResources(formatResource("aws_iam_role.a", "no-op", role, role),
			formatResource("aws_iam_role_policy.a", "update", formatNamedPolicy(denial), formatNamedPolicy(denial, formatExpiringGrant()))), expected)
	}
}

func TestPolicyVariableIsNotCoveredByItsSpelling(t *testing.T) {
	for wider, other := range map[string]string{"*user*": "${aws:userid}", "?": "${aws:userid}", "${aws:userid}/*": "${aws:username}/a", "${*}": "${a}"} {
		formatPolicy := func(key string) string { return formatNamedPolicy(strings.Replace(readGrant, "2026/*", key, 1)) }
		checkOutcome(t, formatResources(formatResource("aws_iam_role_policy.a", "update", formatPolicy(wider), formatPolicy(other))), "refused")
	}
}

func TestDateWithoutHyphensIsNoUnixTime(t *testing.T) {
	for expiry, expected := range map[string]string{"20991231": "refused", "2099365": "refused", fmt.Sprint(time.Now().Add(time.Hour).Unix()): "committed"} {
		statement := fmt.Sprintf(`{"Condition":{"DateLessThan":{"aws:CurrentTime":%q}},`, expiry) + readGrant[1:]
		checkOutcome(t, formatPlan("aws_iam_role_policy", `"actions":["create"],"after":`+formatRolePolicy(statement)), expected)
	}
}

func TestStatementNarrowsTheUnionOfSeveral(t *testing.T) {
	for _, c := range []struct{ operator, values, expected string }{
		{"IpAddress", `["10.1.0.0/24","10.2.0.0/24"]`, "escalated"},
		{"IpAddress", `["10.1.0.0/24","10.3.0.0/24"]`, "refused"},
		{"ForAllValues:IpAddress", `["10.1.0.0/24","10.2.0.0/24"]`, "refused"},
	} {
		formatStatement := func(values string) string {
			return fmt.Sprintf(`{"Condition":{%q:{"aws:SourceIp":%s}},`, c.operator, values) + readGrant[1:]
		}
		checkOutcome(t, formatResources(formatResource("aws_iam_role_policy.a", "update",
			formatNamedPolicy(formatStatement(`"10.1.0.0/16"`), formatStatement(`"10.2.0.0/16"`)), formatNamedPolicy(formatStatement(c.values)))), c.expected)
	}
}

// P10: AWS replaces an inline policy of the same name without an error.
func TestNamedInlinePolicyCommitsOnlyIfThePlanShowsAllPoliciesOfItsPrincipal(t *testing.T) {
	policy := formatResource("aws_iam_role_policy.a", "create", "", formatNamedPolicy(formatExpiringGrant()))
	checkOutcome(t, formatResources(policy), "escalated")
	checkOutcome(t, formatResources(policy, formatResource("aws_iam_role.a", "no-op", `"name":"other"`, `"name":"other"`)), "escalated")
	checkOutcome(t, formatResources(policy, formatResource("aws_iam_role.a", "no-op", `"name":"ci"`, `"name":"ci"`)), "committed")
	checkOutcome(t, formatResources(strings.Replace(policy, `"name"`, `"name_prefix"`, 1)), "committed")
}

// P10: with -refresh=false, the plan is the same if the permanent statement was revoked outside Terraform.
func TestKeptStatementIsJudgedAgain(t *testing.T) {
	expiring := strings.Replace(formatExpiringGrant(), "2026/*", "2025/*", 1)
	for kept, expected := range map[string]string{readGrant: "escalated", expiring: "committed"} {
		checkOutcome(t, formatResources(formatResource("aws_iam_role_policy.a", "update", formatNamedPolicy(kept), formatNamedPolicy(kept, formatExpiringGrant()))), expected)
	}
}

func TestPolicyWithADuplicateMemberIsBlocked(t *testing.T) {
	values := formatRolePolicy(strings.Replace(readGrant, "{", `{"Action":"*",`, 1))
	checkError(t, parsePlan(formatPlan("aws_iam_role_policy", `"actions":["create"],"after":`+values)), "not an IAM policy document")
}

package terraform_test

import (
	"fmt"
	"slices"
	"strings"
	"testing"

	"google.golang.org/protobuf/encoding/protowire"

	"github.com/pilgrim-cloud/declog/internal/require"
	"github.com/pilgrim-cloud/declog/terraform"
)

const (
	ownAccount, otherAccount = "111122223333", "444455556666"
	otherRole                = `"assume_role":[{"role_arn":{"constant_value":"arn:aws:iam::` + otherAccount + `:role/a"}}]`
)

func formatProvider(key, expressions string) string {
	return fmt.Sprintf(`%q:{"name":"aws","full_name":"registry.opentofu.org/hashicorp/aws","expressions":{%s}}`, key, expressions)
}

// formatGrantPlan returns a plan with one grant, whose provider_config_key is key.
func formatGrantPlan(key string, providers ...string) string {
	return addMembers(formatPlan("aws_iam_role_policy", `"actions":["create"],"after":`+formatRolePolicy(readGrant)), fmt.Sprintf(
		`"variables":{"account":{"value":%q},"role":{"value":"arn:aws:iam::%[1]s:role/a"},"flag":{"value":"true"}},
		"configuration":{"provider_config":{%s},"root_module":{"resources":[{"address":"aws_iam_role_policy.a","provider_config_key":%q},
		{"address":"data.aws_caller_identity.a","provider_config_key":"aws"}]}}`, ownAccount, strings.Join(providers, ","), key))
}

func addCallerIdentity(plan, account string) string {
	return addMembers(plan, `"prior_state":{"values":{"root_module":{"resources":[{"address":"data.aws_caller_identity.a","mode":"data",
		"type":"aws_caller_identity","provider_name":"registry.opentofu.org/hashicorp/aws","values":{"account_id":"`+account+`"}}]}}}`)
}

func listSavedChanges(t *testing.T, saved terraform.SavedPlan) []terraform.Change {
	t.Helper()
	plan := markRefreshed(require.Value(saved.ReadPlan(t.Context())))
	plan.Account = ownAccount
	return require.Value(plan.ListChanges(nil))
}

func hasEscalation(changes []terraform.Change) bool {
	return slices.ContainsFunc(changes, func(change terraform.Change) bool { return change.GetAction() == terraform.ActionUnmapped })
}

// checkBoundAccount requires an escalation if expected is empty.
func checkBoundAccount(t *testing.T, changes []terraform.Change, expected string) {
	t.Helper()
	if actual := getDescription(changes[0], "target.accounts.0"); actual != expected || hasEscalation(changes) != (expected == "") {
		t.Errorf("account is %q with the changes %q, expected %q", actual, summarizeChanges(changes), expected)
	}
}

func TestSourcesOfASavedPlanBindTheAccount(t *testing.T) {
	formatRole := func(variable string) string {
		return `"assume_role":[{"role_arn":{"references":["var.` + variable + `"]}}]`
	}
	const dynamicRole = "dynamic \"assume_role\" {\nfor_each = [1]\n}"
	const allowedVariable = `"allowed_account_ids":{"references":["var.account"]}`
	for name, test := range map[string]struct{ expressions, body, otherBlocks, expected string }{
		"environment":        {"", "", "", ownAccount},
		"variable":           {formatRole("role"), "assume_role { role_arn = var.role }", "", ownAccount},
		"template":           {formatRole("account"), `assume_role { role_arn = "arn:aws:iam::` + otherAccount + `:role/${var.account}" }`, "", otherAccount},
		"function":           {formatRole("role"), `assume_role { role_arn = replace(var.role, "1", "4") }`, "", ""},
		"typed comparison":   {`"profile":{},"allowed_account_ids":{"references":["var.flag"]}`, `allowed_account_ids = [var.flag == true ? "444455556666" : "111122223333"]`, "", ""},
		"ephemeral variable": {formatRole("role"), "assume_role { role_arn = var.role }", `variable "role" { ephemeral = true }`, ""},
		"overridden role":    {formatRole("role"), "assume_role { role_arn = var.role }", "provider \"aws\" {\nassume_role { role_arn = upper(var.role) }\n}", ""},
		"allowed variable":   {`"profile":{},` + allowedVariable, "allowed_account_ids = [var.account]", "", ownAccount},
		"two allowed":        {`"profile":{},` + allowedVariable, `allowed_account_ids = [var.account, "444455556666"]`, "", ""},
		"dynamic role":       {"", dynamicRole, "", ""},
		"dynamic last role":  {otherRole, dynamicRole, "", ""},
		"dynamic, allowed":   {allowedVariable, "allowed_account_ids = [var.account]\n" + dynamicRole, "", ownAccount},
		"dynamic in alias":   {"", "", "provider \"aws\" {\nalias = \"b\"\n" + dynamicRole + "\n}", ownAccount},
	} {
		t.Run(name, func(t *testing.T) {
			text := formatGrantPlan("aws", formatProvider("aws", test.expressions))
			checkBoundAccount(t, listSavedChanges(t, createSavedPlan(t, text, "provider \"aws\" {\n"+test.body+"\n}\n"+test.otherBlocks)), test.expected)
			if test.expressions != otherRole {
				checkBoundAccount(t, listChangesInAccount(t, text), "")
			}
		})
	}
}

func TestVariableBindsNoAccountIfItsConversionCanChangeIt(t *testing.T) {
	const source = "provider \"aws\" { allowed_account_ids = [var.accounts[%s]] }\nvariable \"stage\" { type = %s }"
	for _, test := range []struct{ key, constraint, value, expected string }{
		{"var.stage", "string", `"01"`, ownAccount},
		{"var.stage", "number", `"01"`, ""},
		{"var.stage", "bool", `"1"`, ""},
		{"var.stage.id", "object({ id = string, is_production = bool })", `{"id":"01","is_production":false}`, ownAccount},
		{"var.stage.a.id", "map(object({ id = optional(string), size = number }))", `{"a":{"id":"01","size":"01"}}`, ownAccount},
		{"var.stage.a.size", "map(object({ id = string, size = optional(number) }))", `{"a":{"id":"01","size":"01"}}`, ""},
		{"var.stage[0].id", "tuple([object({ id = number })])", `[{"id":"01"}]`, ""},
		{`"${var.stage.id}"`, "object({ id = number })", `{"id":"01"}`, ""},
		{"var.stage", "string", "1.00000000000000000001", ""},
	} {
		text := strings.Replace(formatGrantPlan("aws", formatProvider("aws", `"profile":{},"allowed_account_ids":{"references":["var.accounts"]}`)),
			`"variables":{`, fmt.Sprintf(`"variables":{"stage":{"value":%s},"accounts":{"value":{"01":%q,"1":%[2]q}},`, test.value, ownAccount), 1)
		checkBoundAccount(t, listSavedChanges(t, createSavedPlan(t, text, fmt.Sprintf(source, test.key, test.constraint))), test.expected)
	}
}

func TestModuleProviderWithoutExpressionsCanBeAnyConfiguration(t *testing.T) {
	for _, key := range []string{"module.access:aws", "module.access:amazon", "module.access:aws.west"} {
		text := formatGrantPlan(key, formatProvider("aws", otherRole), formatProvider(key, ""))
		checkBoundAccount(t, listSavedChanges(t, createSavedPlan(t, text, "")), "")
	}
}

func TestProviderOfTheSavedPlanOverridesThatOfTheJSON(t *testing.T) {
	encodeField := func(number protowire.Number, value string) string {
		return string(protowire.AppendString(protowire.AppendTag(nil, number, protowire.BytesType), value))
	}
	text := formatGrantPlan("aws", formatProvider("aws", ""), formatProvider("aws.production", otherRole))
	for alias, expected := range map[string]string{"": ownAccount, ".production": otherAccount, `.production["a.b"]`: otherAccount, ".absent": ""} {
		message := encodeField(3, encodeField(8, `provider["registry.opentofu.org/hashicorp/aws"]`+alias)+encodeField(13, "aws_iam_role_policy.a"))
		checkBoundAccount(t, listSavedChanges(t, createArchive(t, text, map[string]string{"tfconfig/m-/main.tf": "", "tfplan": message})), expected)
	}
}

// With -target or -refresh=false, the state shows the account of earlier credentials.
func TestCallerIdentityBindsNoAccount(t *testing.T) {
	const accessKey = `"access_key":{"constant_value":"example"}`
	for _, expressions := range []string{"", strings.Replace(otherRole, otherAccount, ownAccount, 1), otherRole, accessKey} {
		checkBoundAccount(t, listChangesInAccount(t, addCallerIdentity(formatGrantPlan("aws", formatProvider("aws", expressions)), ownAccount)), "")
	}
	checkBoundAccount(t, listSavedChanges(t, createSavedPlan(t, addCallerIdentity(formatGrantPlan("aws", formatProvider("aws", accessKey)), ownAccount), "")), "")
}

func TestDeletionEscalatesUnlessItsARNIsInTheTarget(t *testing.T) {
	const region = `"region":{"constant_value":"eu-west-1"}`
	for _, test := range []struct {
		expressions, location string
		isEscalated           bool
	}{
		{region, "eu-west-1:" + ownAccount, false},
		{region, "eu-west-1:" + otherAccount, true},
		{region + "," + otherRole, "eu-west-1:" + ownAccount, true},
		{region + `,"allowed_account_ids":{"constant_value":["444455556666"]}`, "eu-west-1:" + ownAccount, true},
		{region, "us-east-1:" + ownAccount, true},
		{"", "eu-west-1:" + ownAccount, true},
	} {
		text := addMembers(formatPlan("aws_ecr_repository", `"actions":["delete"],"before":{"arn":"arn:aws:ecr:`+test.location+`:repository/audit"}`),
			`"configuration":{"provider_config":{`+formatProvider("aws", test.expressions)+`}}`)
		if changes := listSavedChanges(t, createSavedPlan(t, text, "")); hasEscalation(changes) != test.isEscalated {
			t.Errorf("%+v gives the changes %q", test, summarizeChanges(changes))
		}
	}
}

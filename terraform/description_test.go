package terraform_test

import (
	"crypto/sha256"
	"fmt"
	"slices"
	"strings"
	"testing"

	"github.com/tidwall/gjson"

	"github.com/pilgrim-cloud/declog/internal/require"
	"github.com/pilgrim-cloud/declog/terraform"
)

func getDescription(change terraform.Change, path string) string {
	return gjson.Get(change.GetContent(), "terraform."+path).String()
}

func TestGrantCommitsOnlyWithABoundAccount(t *testing.T) {
	const localRole, allowedAccount = `"assume_role":[{"role_arn":{"references":["local.role"]}}]`, `"allowed_account_ids":{"constant_value":["111122223333"]}`
	for _, test := range []struct {
		expressions, account string
		isBound              bool
	}{
		{``, "", false},
		{``, "111122223333", false},
		{localRole, "", false},
		{localRole, "111122223333", false},
		{`"profile":{"constant_value":"deploy"}`, "111122223333", false},
		{`"access_key":{"references":["local.key"]}`, "111122223333", false},
		{`"allowed_account_ids":{"references":["local.accounts"]}`, "", false},
		{`"allowed_account_ids":{"constant_value":["111122223333","444455556666"]}`, "", false},
		{localRole + "," + allowedAccount, "", true},
		{`"assume_role":[{"role_arn":{"references":["var.role"]}}]`, "", false},
	} {
		plan := permitAll(require.Value(terraform.ParsePlan(completePlan(addMembers(formatPlan("aws_iam_role_policy",
			`"actions":["create"],"after":`+formatRolePolicy(readGrant)),
			`"variables":{"role":{"value":"arn:aws:iam::111122223333:role/a"}},"configuration":{"provider_config":{"aws":{"name":"aws","expressions":{`+test.expressions+`}}}}`)))))
		plan.IsRefreshed = true
		plan.Account = test.account
		changes := require.Value(plan.ListChanges(nil))
		isEscalated := slices.ContainsFunc(changes, func(change terraform.Change) bool { return change.GetAction() == terraform.ActionUnmapped })
		if accounts := getDescription(changes[0], "target.accounts"); isEscalated == test.isBound || (accounts == `["111122223333"]`) != test.isBound {
			t.Errorf("%+v gives the accounts %q and the changes %q", test, accounts, summarizeChanges(changes))
		}
	}
}

func TestResourceInAModuleHasTheTargetOfItsProviderAlias(t *testing.T) {
	const provider = `%q:{"name":"aws","expressions":{"region":{"constant_value":%q},"assume_role":[{"role_arn":{"constant_value":"arn:aws:iam::%d:role/a"}}]}}`
	text := addMembers(strings.Replace(formatPlan("aws_iam_role_policy", `"actions":["create"],"after":`+formatRolePolicy(readGrant)),
		"aws_iam_role_policy.a", `module.team[\"a.b]\"].module.grants.aws_iam_role_policy.a[0]`, 1),
		`"configuration":{"provider_config":{`+fmt.Sprintf(provider+","+provider, "aws", "eu-west-1", 111122223333, "aws.production", "us-east-1", 444455556666)+`},
		"root_module":{"resources":[{"address":"aws_iam_role_policy.a","provider_config_key":"aws"}],
		"module_calls":{"team":{"module":{"module_calls":{"grants":{"module":{"resources":[{"address":"aws_iam_role_policy.a","provider_config_key":"aws.production"}]}}}}}}}}`)
	checkBoundAccount(t, listChanges(t, text), "")
	changes := listSavedChanges(t, createSavedPlan(t, text, ""))
	const expected = `{"accounts":["444455556666"],"configuration":"aws.production","provider":"registry.opentofu.org/hashicorp/aws","region":"us-east-1"}`
	if target := getDescription(changes[0], "target"); len(changes) != 1 || target != expected {
		t.Errorf("target of the first of %d changes is %s, expected %s", len(changes), target, expected)
	}
	for _, edit := range [][2]string{{"role/a", "role/b"}, {`key":"aws.production"`, `key":"aws"`}} {
		if listChanges(t, strings.ReplaceAll(text, edit[0], edit[1]))[0].GetDigest() == listChanges(t, text)[0].GetDigest() {
			t.Errorf("edit %q keeps the digest", edit)
		}
	}
}

func listChangesInAccount(t *testing.T, text string) []terraform.Change {
	t.Helper()
	plan := parsePlan(text)
	plan.Account = "111122223333"
	return require.Value(plan.ListChanges(nil))
}

// A plan omits the provider's block dynamic "assume_role", and its reference to the variable.
func TestDynamicRoleCannotReuseACertificate(t *testing.T) {
	text := addMembers(formatPlan("aws_iam_role_policy", `"actions":["create"],"after":`+formatRolePolicy(readGrant)),
		`"variables":{"role":{"value":"staging"}},"configuration":{"provider_config":{"aws":{"name":"aws"}}}`)
	if listChangesInAccount(t, text)[0].GetDigest() == listChangesInAccount(t, strings.Replace(text, "staging", "production", 1))[0].GetDigest() {
		t.Error("another value of the variable keeps the digest")
	}
	text = addMembers(text, `"prior_state":{"values":{"root_module":{"resources":[{"mode":"data","type":"aws_caller_identity","values":{"account_id":"444455556666"}}]}}}`)
	checkSummaries(t, listSavedChanges(t, createSavedPlan(t, text, "")), []string{readSummary + "876000", "unmapped: the state belongs to account 444455556666, not to the target account"})
}

func TestDeletionUnderAnUnknownAliasLacksTheAccountOfTheEnvironment(t *testing.T) {
	changes := listChangesInAccount(t, addMembers(formatPlan("aws_s3_bucket", `"actions":["delete"],"before":{"arn":"arn:aws:s3:::logs"}`),
		`"configuration":{"provider_config":{"aws":{"name":"aws"},"aws.production":{"name":"aws","expressions":{"profile":{"constant_value":"production"}}}}}`))
	if accounts := getDescription(changes[0], "target.accounts"); accounts != "" || len(changes) != 2 {
		t.Errorf("the accounts are %q and the changes %q, expected no account and an escalation", accounts, summarizeChanges(changes))
	}
}

func TestOversizedValuesEscalateWithAValuesFile(t *testing.T) {
	var users []string
	for index := range 600 {
		users = append(users, fmt.Sprintf(`"user-%d"`, index))
	}
	changes := listChanges(t, formatTaggedDeletion(`"name":"a","location":[`+strings.Join(users, ",")+`]`))
	checkSummaries(t, changes, []string{"data.delete arn:aws:ecr:r:1:repository/a", "unmapped: the values do not fit into a change"})
	unmapped := changes[1]
	if getDescription(unmapped, "values_file") != fmt.Sprintf("sha256:%x", sha256.Sum256(unmapped.Values)) || getDescription(unmapped, "old.name") != "a" ||
		gjson.GetBytes(unmapped.Values, "old.location.599").String() != "user-599" {
		t.Errorf("content is %s, with %d bytes of values", unmapped.GetContent(), len(unmapped.Values))
	}
}

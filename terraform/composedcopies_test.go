package terraform_test

import (
	"fmt"
	"strings"
	"testing"

	"github.com/pilgrim-cloud/declog/internal/require"
	"github.com/pilgrim-cloud/declog/terraform/disclosure"
)

// formatCollidingPolicies returns a plan whose new policy has a gap with the address of an unchanged one.
func formatCollidingPolicies(key string) string {
	policy := formatNamedPolicy(readGrant)
	return formatResources(formatResource(`aws_iam_role_policy.a["`+key+`"]`, "no-op", policy, policy),
		formatResource("aws_iam_role_policy.b", "create", "", policy))
}

// V6-90.
func TestCopyInAShortenedGapIsRefused(t *testing.T) {
	// The gap ends after the secret, within it, and before it.
	for _, prefixLength := range []int{0, 130, 200} {
		text := formatCollidingPolicies(strings.Repeat("a", prefixLength) + "contract-7741" + strings.Repeat("a", 200))
		require.Value(parsePlan(text).ListChanges(nil))
		checkCopyError(t, addMembers(text, formatSensitiveOutput(`"contract-7741"`, "")), "output.a", "contr")
	}
}

// V6-90.
func TestCopyThatTheMappingComposesIsRefusedDespiteAWildcard(t *testing.T) {
	const arn = "arn:aws:sns:r:" + otherAccount + ":contract"
	topic := formatCreation("aws_sns_topic", `"name":"contract","region":"r"`, `"arn":true`)
	policy := formatCreation("aws_iam_role_policy", formatNamedPolicy(readGrant), "")
	for secret, text := range map[string]string{arn: topic, "role/ci": policy, "bucket/logs": policy} {
		plan := readSavedPlan(t, addMembers(text, formatSensitiveOutput(`"`+secret+`"`, "")), "")
		_, err := plan.ListChanges(nil)
		checkSensitiveError(t, err, true, secret)
		require.Value(setDisclosure(plan, "[['*']]\n'*' = ['*', '"+secret+"']").ListChanges(nil))
	}
}

func TestWildcardPermitsASchemaNameThatEqualsASensitiveValue(t *testing.T) {
	text := formatCreation("aws_db_instance", `"password":"password"`, "")
	require.Value(parsePlan(addMembers(text, formatSensitiveOutput(`"password"`, ""))).ListChanges(nil))
}

// V6-90.
func TestConstantOfASensitiveModuleOutputIsASensitiveValue(t *testing.T) {
	formatPlanWithOutput := func(isSensitive bool) string {
		return addMembers(formatCreation("aws_sns_topic", `"name":"contract"`, ""), fmt.Sprintf(
			`"configuration":{"root_module":{"resources":[{"address":"aws_sns_topic.a"}],
			"module_calls":{"m":{"module":{"module_calls":{"n":{"module":{
			"outputs":{"o":{"sensitive":%t,"expression":{"constant_value":"contract"}}}}}}}}}}}`, isSensitive))
	}
	require.Value(parsePlan(formatPlanWithOutput(false)).ListChanges(nil))
	checkCopyError(t, formatPlanWithOutput(true), "module.m.module.n.output.o", "contract")
}

// V6-91.
func TestEachPrintedLineWithAPossibleSecretHasAWarning(t *testing.T) {
	const remoteState = `"prior_state":{"values":{"root_module":{"resources":[{"address":"data.terraform_remote_state.b",
		"mode":"data","type":"terraform_remote_state","values":{"outputs":{"tenant":"contract","other":"name"}}}]}}}`
	formatCondition := func(key string) string {
		document := `{"Statement":[{"Condition":{"StringEquals":{"` + key + `":"a"}}}]}`
		return formatCreation("aws_iam_policy", fmt.Sprintf(`"name":"a","policy":%q`, document), "")
	}
	topic := formatResource(`aws_sns_topic.a["contract"]`, "create", "", `"name":"a"`)
	for name, text := range map[string]string{
		"instance key":          formatResources(topic),
		"instance key in a gap": formatCollidingPolicies("contract"),
		"key of a digest":       formatCondition("aws:PrincipalTag/contract"),
		"key of a logged value": formatCondition("contract.example:aud"),
	} {
		printed := disclosure.FormatLines(checkEachLineIsNeeded(t, readSavedPlan(t, addMembers(text, remoteState), "")))
		if !strings.Contains(printed, "contract") {
			t.Errorf("%s: the lines are %s, expected one with the output", name, printed)
		}
		for line := range strings.Lines(printed) {
			if strings.Contains(line, "contract") != strings.Contains(line, "# Warning: it contains data.") {
				t.Errorf("%s: the line is %q, expected a warning if and only if it has the output", name, line)
			}
		}
	}
}

package terraform_test

import (
	"errors"
	"fmt"
	"strings"
	"testing"

	"github.com/pilgrim-cloud/declog/internal/require"
	"github.com/pilgrim-cloud/declog/terraform"
)

// formatCopyPlan returns a plan with members and one resource, whose block has no constant.
func formatCopyPlan(resourceType, actions, before, after, members string) string {
	text := formatResources(formatResource(resourceType+".a", actions, before, after))
	return addMembers(addConfiguration(text, "", `{"address":"`+resourceType+`.a"}`), members)
}

func formatSensitiveOutput(value, public string) string {
	return fmt.Sprintf(`"output_changes":{"a":{"after":%s,"after_sensitive":true},"declog_public":{"after":[%q]}}`, value, public)
}

func checkCopyError(t *testing.T, text, origin, value string) {
	t.Helper()
	_, err := parsePlan(text).ListChanges(nil)
	if !errors.Is(err, terraform.ErrSensitiveValue) || !strings.Contains(err.Error(), origin) || strings.Contains(err.Error(), value) {
		t.Errorf("error is %v, expected ErrSensitiveValue with %s and without %s: %s", err, origin, value, text)
	}
}

// Y5, CB7 and CA3.
func TestUnmarkedCopyIsAnErrorForEachOrigin(t *testing.T) {
	const state = `"prior_state":{"values":{"root_module":{"resources":[{"address":"data.b[\"contract\"]","mode":"data","type":%q,"values":%s,"sensitive_values":%s}]}}}`
	for origin, members := range map[string]string{
		"output.a":             formatSensitiveOutput(`{"name":"Contract","port":1}`, ""),
		"output.b":             `"output_changes":{"b":{"before":"contract","before_sensitive":true}}`,
		"data.b.value":         fmt.Sprintf(state, "aws_ssm_parameter", `{"type":"SecureString","value":"contract\n"}`, `{"value":true}`),
		"data.b.secret_string": fmt.Sprintf(state, "aws_secretsmanager_secret_version", `{"secret_string":"{\"a\":\"contract\"}"}`, `{"secret_string":true}`),
		"data.b.tags":          fmt.Sprintf(state, "aws_vpc", `{"tags":{"example.com/a":"contract"}}`, `{"tags":{"example.com/a":true}}`),
		"data.b.arn":           fmt.Sprintf(state, "aws_arn", `{"arn":"arn:aws:s3:::contract","resource":"contract"}`, `{"arn":true}`),
		"b.input":              `"resource_drift":[{"address":"b","change":{"before":{"input":["contract"]},"before_sensitive":{"input":[true]}}}]`,
		"var.a":                `"variables":{"a":{"value":"other, contract"}}`,
		"module.m.var.set":     `"errored":false`, "module.m.var.unset": `"errored":false`,
	} {
		text := formatCopyPlan("aws_sqs_queue", "delete", `"arn":"arn:aws:sqs:r:1:contract-input-default"`, "", members)
		module := `"variables":{"a":{"sensitive":true}},`
		if strings.HasPrefix(origin, "module") {
			module = `"module_calls":{"m":{"expressions":{"set":{"constant_value":"input"}},
				"module":{"variables":{"set":{"sensitive":true},"unset":{"sensitive":true,"default":"default"}}}}},`
		}
		checkCopyError(t, strings.Replace(text, `"resources":[{"address":"aws_sqs`, module+`"resources":[{"address":"aws_sqs`, 1), origin, "contract")
	}
}

func TestUnmarkedCopyOfASensitiveConstantIsAnError(t *testing.T) {
	text := formatCopyPlan("aws_sns_topic", "create", "", `"name":"contract-7"`, `"errored":false`)
	checkError(t, readSavedPlan(t, text, `locals { tags = sensitive({ Client = "contract-7" }) }`), "contains a value of sensitive()")
}

func TestUnmarkedCopyIsAnErrorUnlessItIsDeclaredPublic(t *testing.T) {
	for _, c := range []struct{ value, resourceType, after string }{
		{"198.51.100.7", ruleType, formatIngress("198.51.100.7/32", 443, 443)},
		{"198.51.100.7", "aws_security_group", `"vpc_id":"vpc-1","ingress":[{` + formatIngress("198.51.100.7/32", 443, 443) + `}]`},
		{"50022", ruleType, formatIngress("10.0.0.0/8", 50022, 50022)},
		{"logs/2026", "aws_iam_role_policy", formatNamedPolicy(readGrant)},
		{"logs/2026", "aws_s3_bucket_policy", formatNamedPolicy(readGrant)},
		{"contract-7", "aws_sns_topic", `"name":"OldCONTRACT-70"`},
		{"eu-west-1", "aws_sns_topic", `"region":"eu-west-1"`},
	} {
		formatText := func(public string) string {
			return formatCopyPlan(c.resourceType, "create", "", c.after, formatSensitiveOutput(`"`+c.value+`"`, public))
		}
		checkCopyError(t, formatText("output.b"), "output.a", c.value)
		for _, public := range []string{"output.a", c.value} {
			if changes := listChanges(t, formatText(public)); !strings.Contains(fmt.Sprint(changes), strings.Replace(c.value, "contract", "CONTRACT", 1)) {
				t.Errorf("changes with the public %s are %v, expected the value", public, changes)
			}
		}
	}
	text := formatResources(formatResource(`aws_sns_topic.a["contract-7"]`, "create", "", `"name":"a"`))
	checkCopyError(t, addMembers(text, formatSensitiveOutput(`"contract-7"`, "")), "instance key", "contract-7")
	checkCopyError(t, formatCopyPlan("aws_sns_topic", "delete", `"region":"eu-west-1"`, "", formatSensitiveOutput(`"eu-west-1"`, "")), "region", "eu-west-1")
}

func TestUnmarkedCopyThatThePlanDoesNotWriteIsADigest(t *testing.T) {
	members := formatSensitiveOutput(`"198.51.100.7"`, "")
	for _, text := range []string{
		formatCopyPlan("aws_example", "update", `"name":"198.51.100.7","port":1`, `"name":"198.51.100.7","port":2`, members),
		formatCopyPlan("aws_example", "update", `"name":"198.51.100.7"`, `"name":"a"`, members),
		formatCopyPlan(ruleType, "delete", formatIngress("198.51.100.7/32", 443, 443), "", members),
	} {
		if changes := listChanges(t, text); !hasEscalation(changes) || strings.Contains(fmt.Sprint(changes), "198.51.100.7") {
			t.Errorf("changes are %v, expected an escalation without the address", changes)
		}
	}
}

func TestCoincidenceWithASensitiveValueIsLogged(t *testing.T) {
	const values = `"engine":"postgres","name":"db-1"`
	for _, text := range []string{
		formatCopyPlan("aws_example", "create", "", values, formatSensitiveOutput(`["db",1,true,"post"]`, "")),
		addMembers(formatCreation("aws_example", values, ""), formatSensitiveOutput(`"postgres"`, "")),         // A constant.
		formatCopyPlan("aws_example", "create", "", values, formatSensitiveOutput(`{"a":[{`+values+`}]}`, "")), // A whole resource.
	} {
		if actual := getDescription(listChanges(t, text)[0], "new"); actual != "{"+values+"}" {
			t.Errorf("new values are %s, expected %s", actual, values)
		}
	}
}

func TestUnmarkedCopyInAFinalValueBlocksTheWrite(t *testing.T) {
	rule := formatIngress("198.51.100.7/32", 443, 443)
	text := addConfiguration(formatResources(formatResource(ruleType+".a", "create", "", rule, `"after_unknown":{"cidr_blocks":true}`),
		formatResource("aws_example.b", "create", "", `"name":"b"`, `"after_unknown":{"secret":true}`, `"after_sensitive":{"secret":true}`)), "", `{"address":"`+ruleType+`.a"}`)
	application := require.Value(terraform.CreateApplication(t.TempDir(), readSavedPlan(t, text,
		"resource \"aws_security_group_rule\" \"a\" { cidr_blocks = local.a }\nresource \"aws_example\" \"b\" {}")))
	require.Value(application.BeginWrite(newWrite("aws_example", "", `"name":"b"`))).Finish(parseObject(`"secret":"198.51.100.7"`), true)
	checkBlockedWrite(t, application, newWrite(ruleType, "", rule), "contains a value of aws_example.b.secret")
}

func TestUnmarkedCopyInAConditionKeyIsAnError(t *testing.T) {
	const policy = `"policy":"{\"Statement\":{\"Condition\":{\"Null\":{\"aws:PrincipalTag/contract\":true}}}}"`
	checkCopyError(t, formatCopyPlan("aws_iam_policy", "create", "", policy, formatSensitiveOutput(`"contract"`, "")), "output.a", "contract")
}

func TestURLWithAnUnmarkedCredentialIsADigest(t *testing.T) {
	for url, isLogged := range map[string]bool{"https://userinfo@example.com/a.git": false, "https://example.com/a?s=signature": false, "https://example.com/a": true} {
		content := listChanges(t, formatCreation("aws_example", fmt.Sprintf(`"location":%q`, url), ""))[0].GetContent()
		if strings.Contains(content, url) != isLogged {
			t.Errorf("content is %s, expected %s in it = %t", content, url, isLogged)
		}
	}
}

func TestCombinedRuleDoesNotRevealASensitivePort(t *testing.T) {
	rule := formatIngress("198.51.100.7/32", 48213, 48213)
	changes := listChanges(t, formatResources(
		formatResource("aws_security_group_rule.a", "no-op", rule, rule, `"after_sensitive":{"from_port":true,"to_port":true}`),
		formatResource("aws_security_group_rule.b", "create", "", formatIngress("203.0.112.0/24", 40000, 50000)),
		formatResource("aws_security_group_rule.c", "create", "", formatIngress("203.0.113.0/24", 40000, 50000))))
	if summary := strings.Join(summarizeChanges(changes), "\n"); strings.Contains(summary, "4821") || !strings.Contains(summary, "203.0.112.0/23 40000 50000") {
		t.Errorf("changes are\n%s\nexpected the /23 with ports 40000 to 50000, and no boundary at port 48213", summary)
	}
}

func TestSensitiveAccountIsAnError(t *testing.T) {
	checkCopyError(t, addMembers(formatCreation("aws_example", `"name":"a"`, ""), formatSensitiveOutput(`"`+otherAccount+`"`, "")), "its account", otherAccount)
}

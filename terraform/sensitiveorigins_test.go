package terraform_test

import (
	"errors"
	"fmt"
	"strings"
	"testing"

	"github.com/pilgrim-cloud/declog/internal/require"
	"github.com/pilgrim-cloud/declog/terraform"
)

func checkSensitiveError(t *testing.T, err error, isRefused bool, subject string) {
	t.Helper()
	if errors.Is(err, terraform.ErrSensitiveValue) != isRefused || err != nil && !isRefused {
		t.Errorf("error is %v, expected isRefused=%t: %s", err, isRefused, subject)
	}
}

func writeTopic(t *testing.T, plan *terraform.Plan) error {
	_, err := require.Value(terraform.CreateApplication(t.TempDir(), plan)).BeginWrite(newWrite("aws_sns_topic", "", `"region":"r","name":"t"`))
	return err
}

func TestEachSensitiveOriginIsAnErrorInDefaultTagsAndFinalValues(t *testing.T) {
	require.SkipIfShort(t)
	const members = `"variables":{"object":{"value":{"a":"x7"}},"public":{"value":"office"},"flag":{"value":true},"unset":{"value":null}},
		"output_changes":{"declog_public":{"after":["office","module.m.declared"]}},"prior_state":{"values":{"root_module":{"resources":[
		{"address":"data.aws_default_tags.b","mode":"data","type":"aws_default_tags","provider_name":"aws","values":{"tags":{"a":"t"}}},
		{"address":"random_password.c[\"k\"]","mode":"managed","type":"random_password","provider_name":"random",
		"values":{"id":"none","result":"contract"},"sensitive_values":{"result":true}}]}}}`
	const declarations = `variable "object" { sensitive = true }
		variable "public" { sensitive = true }
		variable "flag" { sensitive = true }
		variable "unset" { sensitive = true }
		variable "token" { ephemeral = true }
		variable "plain" { sensitive = false }
		resource "random_password" "c" { for_each = toset(["k"]) }
		module "m" { input = file("a") }
		`
	const module = `variable "input" { sensitive = true }
		output "copy" { value = try(var.input) }
		output "secret" { sensitive = true }
		output "declared" { sensitive = true }
		output "plain" { depends_on = [var.input] }`
	for expression, isRefused := range map[string]bool{
		"var.object.a": true, "var.flag": true, "var.token": true, "ephemeral.random_password.d.result": true,
		"module.m.copy": true, "module.m.secret": true, `module.m["secret"].plain`: true, "values(module.m)[0]": true,
		`random_password.c["k"].result`: true, "random_password.c[var.plain].result": true, "random_password.c[*].result": true,
		"values(random_password.c)[0].result": true, "random_password.c[*].result[var.plain].id": true, "random_password.c[*].k.result": true,
		`random_password.c["k"].id`: false, "random_password.c[var.plain].id": false, "random_password.c.k.id": false, "random_password.c.k.result": true,
		"var.public": false, "var.unset": false, "var.plain": false, "module.m.plain": false, "module.m.declared": false,
	} {
		source := fmt.Sprintf("provider \"aws\" {\ndefault_tags { tags = { a = %s } }\n}\n", expression) + `resource "aws_sns_topic" "a" { name = data.aws_default_tags.b.tags.a }`
		_, err := readSavedPlan(t, formatCopyPlan("aws_sns_topic", "create", "", `"name":"t"`, members), declarations+source, "m-m/main.tf", module).ListChanges(nil)
		checkSensitiveError(t, err, isRefused, "default tag "+expression)

		text := addMembers(formatResources(formatResource("aws_sns_topic.a", "create", "", `"region":"r"`, `"after_unknown":{"name":true}`)), members)
		source = fmt.Sprintf(`resource "aws_sns_topic" "a" { name = try(%s) }`, expression)
		checkSensitiveError(t, writeTopic(t, readSavedPlan(t, text, declarations+source, "m-m/main.tf", module)), isRefused, "final value "+expression)
	}
}

func TestDefaultTagFromAnUnmarkedCopyIsACopy(t *testing.T) {
	checkError(t, readSavedPlan(t, formatCopyPlan("aws_sns_topic", "create", "", `"name":"t"`, stateWithCopy),
		"provider \"aws\" {\ndefault_tags { tags = { a = md5(data.aws_sqs_queue.b[0].arn) } }\n}\n"+
			`resource "aws_sns_topic" "a" { name = data.aws_sqs_queue.b[0].tags.a }`), "an unmarked copy")
}

func TestVariableDefaultTagsBesideASensitiveVariableNeedTheSavedPlan(t *testing.T) {
	for tags, isRefused := range map[string]bool{`{"references":["local.tags"]}`: true, `{"constant_value":{"a":"t"}}`: false} {
		text := addMembers(formatResources(formatResource("aws_sns_topic.a", "create", "", `"name":"t","tags_all":{"a":"t"}`)),
			`"configuration":{"provider_config":{"aws":{"name":"aws","expressions":{"default_tags":[{"tags":`+tags+`}]}}},"root_module":{
			"variables":{"a":{"sensitive":true}},"resources":[{"address":"aws_sns_topic.a","expressions":{"name":{"references":["local.name"]}}}]}}`)
		_, err := parsePlan(text).ListChanges(nil)
		checkSensitiveError(t, err, isRefused, tags)
	}
}

// The JSON shows neither a dynamic block nor a call of the function sensitive.
func TestDefaultTagsOfUnknownOriginNeedTheSavedPlan(t *testing.T) {
	const (
		callBlock, constantBlock = `"default_tags":[{"tags":{}}]`, `"default_tags":[{"tags":{"constant_value":{"a":"t"}}}]`
		resource                 = `"address":"aws_vpc.b","mode":"managed","type":"aws_vpc","values":`
		defaultTag, ownTag       = resource + `{"tags_all":{"a":"t"}}`, resource + `{"tags":{"a":"t"},"tags_all":{"a":"t"}}`
		dataSource               = `"address":"data.aws_default_tags.b","mode":"data","type":"aws_default_tags","values":{"tags":{"a":"t"}}`
		reference, constant      = `{"references":["local.name"]}`, `{"constant_value":"t"}`
	)
	for name, test := range map[string]struct {
		expressions, state, argument, publicOrigin string
		isRefused                                  bool
	}{
		"call":                           {callBlock, defaultTag, reference, "", true},
		"local value":                    {`"default_tags":[{"tags":{"references":["local.tags"]}}]`, defaultTag, reference, "", true},
		"call in JSON syntax":            {`"default_tags":[{"tags":{"constant_value":{"a":"${sensitive(1)}"}}}]`, defaultTag, reference, "", true},
		"dynamic block":                  {"", defaultTag, reference, "", true},
		"dynamic block with empty value": {"", resource + `{"tags_all":{"t":""}}`, reference, "", true},
		"dynamic block and data source":  {"", dataSource, reference, "", true},
		"no default tag":                 {"", ownTag, reference, "", false},
		"constant block":                 {constantBlock, defaultTag, reference, "", false},
		"constant argument":              {callBlock, defaultTag, constant, "", false},
		"public call":                    {callBlock, defaultTag, reference, "sensitive()", false},
	} {
		changes := formatResources(formatResource("aws_sns_topic.a", "create", "", `"name":"t"`), formatResource("aws_vpc.b", "no-op", `"id":"b"`, `"id":"b"`))
		text := addMembers(changes, fmt.Sprintf(
			`"output_changes":{"declog_public":{"after":[%q]}},"prior_state":{"values":{"root_module":{"resources":[{"provider_name":"aws",%s}]}}},
			"configuration":{"provider_config":{"random":{"name":"random","full_name":"registry.opentofu.org/hashicorp/random"},
			"aws":{"name":"aws","full_name":"registry.opentofu.org/hashicorp/aws","expressions":{%s}}},
			"root_module":{"resources":[{"address":"aws_sns_topic.a","expressions":{"name":%s}}]}}`, test.publicOrigin, test.state, test.expressions, test.argument))
		_, err := parsePlan(text).ListChanges(nil)
		if checkSensitiveError(t, err, test.isRefused, name); err != nil && !strings.Contains(err.Error(), "saved plan") {
			t.Errorf("%s: error is %v, expected it to ask for the saved plan", name, err)
		}
	}
}

func TestFinalValueFromAnUnknownArgumentOfAnotherResourceIsAnError(t *testing.T) {
	text := addMembers(formatResources(formatResource("aws_sns_topic.a", "create", "", `"region":"r"`, `"after_unknown":{"name":true}`),
		formatResource("aws_s3_bucket.c", "create", "", `"region":"r"`, `"after_unknown":{"bucket":true,"id":true,"tags":true}`)), stateWithCopy)
	for arguments, isRefused := range map[string]bool{
		"bucket = SECRET": true, "for_each = { k = SECRET }\nbucket = each.value": true, "bucket = uuid()\ntags = { a = SECRET }": false,
	} {
		source := "resource \"aws_s3_bucket\" \"c\" {\n" + strings.Replace(arguments, "SECRET", `try("${data.aws_sqs_queue.b[0].name}${uuid()}")`, 1) +
			"\n}\n" + `resource "aws_sns_topic" "a" { name = aws_s3_bucket.c[0].id }`
		checkSensitiveError(t, writeTopic(t, readSavedPlan(t, text, source)), isRefused, arguments)
	}
}

func TestBooleanThatDerivesFromAnUnmarkedCopyIsAnError(t *testing.T) {
	checkError(t, readSavedPlan(t, formatCopyPlan("aws_sns_topic", "create", "", `"fifo_topic":false`, stateWithCopy),
		`resource "aws_sns_topic" "a" { fifo_topic = endswith(data.aws_sqs_queue.b[0].arn, "a") }`), "an unmarked copy")
}

func TestSensitiveConditionKeyOfAPolicyDocumentIsAnError(t *testing.T) {
	const document = `{"Statement":[{"Condition":{"StringEquals":{"saml:contract":"a"}}}]}`
	state := fmt.Sprintf(`"prior_state":{"values":{"root_module":{"resources":[{"address":"data.aws_iam_policy_document.b","mode":"data","type":"aws_iam_policy_document",
		"values":{"json":%q,"statement":[{"condition":[{"variable":"saml:contract"}]}]},"sensitive_values":{"statement":[{"condition":true}]}}]}}}`, document)
	text := formatCopyPlan("aws_iam_policy", "create", "", fmt.Sprintf(`"policy":%q`, document), state)
	const dynamicCondition = "dynamic \"condition\" {\nfor_each = [var.secret]\ncontent { %s = condition.value }\n}"
	for condition, isRefused := range map[string]bool{
		"condition { test = var.secret }": true, "condition { variable = var.secret }": true, fmt.Sprintf(dynamicCondition, "variable"): true,
		"condition {\nvariable = var.plain\nvalues = [var.secret]\n}": false, fmt.Sprintf(dynamicCondition, "values"): false,
	} {
		source := "variable \"secret\" { sensitive = true }\ndata \"aws_iam_policy_document\" \"b\" {\nstatement {\n" + condition + "\n}\n}\n"
		_, err := readSavedPlan(t, text, source+`resource "aws_iam_policy" "a" { policy = data.aws_iam_policy_document.b.json }`).ListChanges(nil)
		checkSensitiveError(t, err, isRefused, condition)
	}
}

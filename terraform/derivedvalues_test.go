package terraform_test

import (
	"errors"
	"fmt"
	"strings"
	"testing"

	"github.com/pilgrim-cloud/declog/internal/require"
	pb "github.com/pilgrim-cloud/declog/proto/declog/v1"
	"github.com/pilgrim-cloud/declog/terraform"
)

const stateWithCopy = `"prior_state":{"values":{"root_module":{"resources":[{"address":"data.aws_sqs_queue.b[0]","mode":"data","type":"aws_sqs_queue",
		"provider_name":"aws","values":{"name":"contract","arn":"arn:aws:sqs:r:1:contract","region":"r","tags":{"a":"other"}},"sensitive_values":{"name":true}}]}}}`

// Y5 and CB7.
func TestValueThatDerivesFromAnUnmarkedCopyIsAnError(t *testing.T) {
	text := formatCopyPlan("aws_sns_topic", "create", "", `"name":"Y29udHJhY3Q"`, stateWithCopy)
	const topic, sensitiveTags = "\nresource \"aws_sns_topic\" \"a\" ", "provider \"aws\" {\ndefault_tags { tags = local.tags }\n}\nlocals { tags = sensitive(jsondecode(file(\"a\"))) }"
	for source, isRefused := range map[string]bool{
		topic + `{ name = base64encode(data.aws_sqs_queue.b[0].arn) }`:                                                                true,
		`locals { all = data.aws_sqs_queue.b[*] }` + topic + `{ name = substr(local.all[0].arn, 17, 6) }`:                             true,
		topic + "{\nfor_each = toset([upper(data.aws_sqs_queue.b[0].arn)])\nname = each.key\n}":                                       true,
		`resource "terraform_data" "c" { input = md5(data.aws_sqs_queue.b[0].arn) }` + topic + `{ name = terraform_data.c.output }`:   true,
		sensitiveTags + topic + `{ name = data.aws_sqs_queue.b[0].tags.a }`:                                                           true,
		topic + `{ name = data.aws_sqs_queue.b[0].tags.a }`:                                                                           false,
		`resource "aws_iam_user" "c" { tags = { a = data.aws_sqs_queue.b[0].arn } }` + topic + `{ name = aws_iam_user.c.name }`:       false,
		`resource "aws_iam_user" "c" { tags = { a = data.aws_sqs_queue.b[0].arn } }` + topic + `{ name = aws_iam_user.c.tags_all.a }`: true,
		topic + `{ name = data.aws_sqs_queue.b[0].region }`:                                                                           false,
		topic + "{\nname = var.name\ntags = { a = data.aws_sqs_queue.b[0].arn }\n}":                                                   false,
		topic + `{ name = length(sensitive(data.aws_sqs_queue.b[0].arn)) }`:                                                           false,
	} {
		_, err := readSavedPlan(t, text, source).ListChanges(nil)
		if errors.Is(err, terraform.ErrSensitiveValue) != isRefused || err != nil && (!isRefused || strings.Contains(err.Error(), "contract")) {
			t.Errorf("error is %v, expected isRefused=%t: %s", err, isRefused, source)
		}
	}
	configured := strings.Replace(text, `{"address":"aws_sns_topic.a"}`, `{"address":"aws_sns_topic.a","expressions":{"name":{"references":["local.name"]}}}`, 1)
	checkCopyError(t, configured, "saved plan", "contract")
}

func TestInstanceKeyOrOldValueThatDerivesFromAnUnmarkedCopyIsAnError(t *testing.T) {
	const forEach = "for_each = toset([md5(data.aws_sqs_queue.b[0].arn)])"
	formatPlan := func(address string) string {
		return addMembers(formatResources(strings.Replace(formatResource("aws_cloudwatch_query_definition.a", "create", "", `"name":"t"`), "aws_cloudwatch_query_definition.a", address, 1)), stateWithCopy)
	}
	exemptions := &pb.ExemptionList{Exemptions: []*pb.Exemption{{Provider: "hashicorp/aws", ResourceTypes: []string{"*"}, Operations: []string{"create"}, Attributes: []string{"*"}}}}
	for _, test := range []struct{ text, source, expected string }{
		{formatPlan(`aws_cloudwatch_query_definition.a[\"contract\"]`), `resource "aws_cloudwatch_query_definition" "a" {}`, "an instance key contains"},
		{formatPlan(`aws_cloudwatch_query_definition.a[\"k\"]`), `resource "aws_cloudwatch_query_definition" "a" { ` + forEach + " }", "can derive"},
		{formatPlan(`module.m[\"k\"].aws_cloudwatch_query_definition.a`), `module "m" { ` + forEach + " }", "can derive"},
		{formatCopyPlan("aws_cloudwatch_query_definition", "delete", `"name":"t"`, "", stateWithCopy), `resource "aws_cloudwatch_query_definition" "a" { name = md5(data.aws_sqs_queue.b[0].arn) }`, "can derive"},
	} {
		plan := readSavedPlan(t, test.text, test.source, "m-m/main.tf", `resource "aws_cloudwatch_query_definition" "a" {}`)
		checkError(t, plan, test.expected)
		plan.Exemptions = exemptions
		checkError(t, plan, test.expected)
	}
}

func TestFinalValueThatDerivesFromASensitiveValueIsAnError(t *testing.T) {
	const topic = "\nresource \"aws_sns_topic\" \"a\" "
	text := addMembers(formatResources(formatResource("aws_sns_topic.a", "create", "", `"region":"r"`, `"after_unknown":{"name":true}`)), stateWithCopy)
	for source, isRefused := range map[string]bool{
		`locals { names = { k = md5(data.aws_sqs_queue.b[0].name) } }` + topic + `{ name = lookup(local.names, uuid(), "") }`:          true,
		`resource "terraform_data" "c" { input = data.aws_sqs_queue.b[0].name }` + topic + `{ name = md5(terraform_data.c.output) }`:   true,
		topic + `{ name = try("${sensitive(file("a"))}${uuid()}") }`:                                                                   true,
		topic + "{\nname = uuid()\ntags = { a = data.aws_sqs_queue.b[0].name }\n}":                                                     false,
		`data "aws_sqs_queue" "b" { name = sensitive(file("a")) }` + topic + `{ name = "${data.aws_sqs_queue.b[0].region}${uuid()}" }`: false,
	} {
		application := require.Value(terraform.CreateApplication(t.TempDir(), readSavedPlan(t, text, source)))
		_, err := application.BeginWrite(newWrite("aws_sns_topic", "", `"region":"r","name":"t"`))
		if errors.Is(err, terraform.ErrSensitiveValue) != isRefused || err != nil && !isRefused {
			t.Errorf("error is %v, expected isRefused=%t: %s", err, isRefused, source)
		}
	}
}

func TestPolicyDocumentWithASensitiveExternalIDIsAnErrorOnlyIfTransformed(t *testing.T) {
	const document = `{"Statement":[{"Action":"sts:AssumeRole","Condition":{"StringEquals":{"sts:ExternalId":"contract"}}}]}`
	state := fmt.Sprintf(`"prior_state":{"values":{"root_module":{"resources":[{"address":"data.aws_iam_policy_document.b",
		"mode":"data","type":"aws_iam_policy_document","values":{"json":%q,"external_id":"contract"},"sensitive_values":{"external_id":true}}]}}}`, document)
	for policy, isRefused := range map[string]bool{document: false, `{"Statement":[{"Resource":"tcartnoc"}]}`: true} {
		text := formatCopyPlan("aws_iam_role", "create", "", fmt.Sprintf(`"assume_role_policy":%q`, policy), state)
		changes, err := readSavedPlan(t, text, `resource "aws_iam_role" "a" { assume_role_policy = data.aws_iam_policy_document.b.json }`).ListChanges(nil)
		if errors.Is(err, terraform.ErrSensitiveValue) != isRefused || !isRefused && (len(changes) != 1 || strings.Contains(changes[0].GetContent(), "contract")) {
			t.Errorf("%s: the changes are %v with error %v, expected isRefused=%t", policy, changes, err, isRefused)
		}
	}
}

// Y5 and CB7.
func TestShortOrEncodedCopyIsAnError(t *testing.T) {
	const stateFormat = `"output_changes":{"declog_public":{"after":[%q]}},"prior_state":{"values":{"root_module":{"resources":[
		{"address":"%[2]s.b","mode":"managed","type":%[2]q,"provider_name":%q,"values":{%s},"sensitive_values":{%q:true}}]}}}`
	for _, test := range []struct {
		resourceType, argument, values, attribute, public string
		isRefused                                         bool
	}{
		{"aws_sqs_queue", "name", `"name":"x7","arn":"arn:aws:sqs:r:1:x7"`, "arn", "", true},
		{"aws_sqs_queue", "name_prefix", `"name_prefix":"x7","name":"x72027"`, "name", "", true},
		{"aws_sqs_queue", "tags", `"tags":{"a":"x7"},"tags_all":{"a":"x7"}`, "tags_all", "", true},
		{"aws_sqs_queue", "tags", `"tags":{"contract":""},"tags_all":{"contract":"","a":"b"}`, "tags_all", "other", true},
		{"aws_arn", "arn", `"arn":"arn:aws:sqs:r1:1:a","region":"r1"`, "region", "", true},
		{"aws_s3_object", "content", `"content":"contract","etag":"800c327a"`, "etag", "", true},
		{"aws_lambda_invocation", "input", `"input":"contract","id":"f_800c327a"`, "id", "", true},
		{"terraform_data", "input", `"input":true,"output":true`, "output", "", true},
		{"local_file", "content", `"content":"contract","id":"Y29udHJhY3Q"`, "id", "", true},
		{"local_file", "content", `"content":"contract","id":"Y29udHJhY3Q"`, "id", "local_file.b.id", false},
		{"local_file", "content", `"content":"contract","id":"Y29udHJhY3Q"`, "id", "contract", false},
		{"random_id", "keepers", `"keepers":{"a":"contract"},"hex":"800c327a"`, "hex", "", false},
		{"aws_db_instance", "password", `"password":"contract","address":"db.example.com"`, "address", "", false},
		{"aws_lambda_function", "environment", `"environment":["contract"],"arn":"arn:aws:lambda:r:1:function:f"`, "arn", "", false},
	} {
		provider, _, _ := strings.Cut(test.resourceType, "_")
		state := fmt.Sprintf(stateFormat, test.public, test.resourceType, provider, test.values, test.argument)
		source := fmt.Sprintf("resource %[1]q \"b\" { %[2]s = var.a }\nresource \"aws_sns_topic\" \"a\" { name = %[1]s.b.%[3]s }", test.resourceType, test.argument, test.attribute)
		_, err := readSavedPlan(t, formatCopyPlan("aws_sns_topic", "create", "", `"name":"t"`, state), source).ListChanges(nil)
		if errors.Is(err, terraform.ErrSensitiveValue) != test.isRefused || err != nil && !test.isRefused {
			t.Errorf("%+v: error is %v", test, err)
		}
	}
}

func TestShortSensitiveDefaultTagIsAnErrorInAListedArgument(t *testing.T) {
	text := formatCopyPlan("aws_sns_topic", "create", "", `"name":"x7"`, `"variables":{"a":{"value":"x7"}},`+stateWithCopy)
	text = strings.Replace(text, `"resources":[{"address":"aws_sns`, `"variables":{"a":{"sensitive":true}},"resources":[{"address":"aws_sns`, 1)
	checkError(t, readSavedPlan(t, text, "provider \"aws\" {\ndefault_tags { tags = { a = var.a } }\n}\n"+
		`resource "aws_sns_topic" "a" { name = data.aws_sqs_queue.b[0].tags.a }`), "an unmarked copy of var.a")
}

func TestComputedAttributeOfAResourceWithASensitiveArgumentIsADigest(t *testing.T) {
	const values = `"content":"contract","id":"Y29udHJhY3Q","name":"Y29udHJhY3Q"`
	for actions, after := range map[string]string{"update": values + `,"port":1`, "delete": ""} {
		resource := formatResource("local_file.a", actions, values, after, `"before_sensitive":{"content":true}`)
		text := addConfiguration(formatResources(strings.Replace(resource, "hashicorp/aws", "hashicorp/local", 1)), "", `{"address":"local_file.a","expressions":{"content":{}}}`)
		changes := require.Value(parsePlan(text).ListChanges(nil))
		if len(changes) != 1 || strings.Contains(fmt.Sprint(changes), "Y29udHJhY3Q") {
			t.Errorf("changes of %s are %v, expected one without the encoded content", actions, changes)
		}
	}
}

// V5-301: the element of an object lacks the mark of its key.
func TestElementThatASensitiveKeySelectsIsNotLogged(t *testing.T) {
	text := addSensitiveVariable(formatCreation("aws_sns_topic", `"name":"tenant-b"`, ""), "b")
	for expression, isRefused := range map[string]bool{
		"local.names[var.a]": true, "local.names[lower(local.key)].name": true, `{ b = "tenant-b" }[sensitive(file("key"))]`: true,
		`try(regex("b", var.a), "tenant-b")`: true, `can(tonumber(local.key)) ? "a" : "tenant-b"`: true, `try(local.names.b, "a")`: false,
		"[for list in [[var.a]] : [for key in list : local.names[key]]][0][0]": true,
		"local.names[var.public]": false, "local.names.b": false,
	} {
		const source = "locals { key = var.a }\nresource \"aws_sns_topic\" \"a\" { name = \"${local.name}\" }"
		for _, file := range [][2]string{{"m-/a.tf", "locals { name = " + expression + " }"}, {"m-/a.tf.json", fmt.Sprintf(`{"locals":{"name":%q}}`, "${"+expression+"}")}} {
			_, err := readSavedPlan(t, text, source, file[:]...).ListChanges(nil)
			checkSensitiveError(t, err, isRefused, file[1])
			require.Value(readSavedPlan(t, addMembers(text, `"output_changes":{"declog_public":{"after":["var.a","sensitive()"]}}`), source, file[:]...).ListChanges(nil))
		}
	}
}

// V5-301: for_each permits a map with sensitive values.
func TestElementThatASensitiveInstanceValueSelectsIsNotLogged(t *testing.T) {
	text := addSensitiveVariable(formatCreation("aws_sns_topic", `"name":"tenant-b"`, ""), "b")
	for key, isRefused := range map[string]bool{"each.value": true, "each.key": false} {
		_, err := readSavedPlan(t, text, "resource \"aws_sns_topic\" \"a\" {\nfor_each = { a = var.a }\nname = local.names["+key+"]\n}").ListChanges(nil)
		checkSensitiveError(t, err, isRefused, key)
	}
}

// V5-301.
func TestJSONAloneDoesNotLogAnArgumentThatCanHaveASensitiveKey(t *testing.T) {
	for references, isRefused := range map[string]bool{`"var.a"`: true, `"local.name"`: true, `"var.public"`: false, `"aws_sqs_queue.b.name"`: false} {
		text := strings.Replace(addSensitiveVariable(formatCreation("aws_sns_topic", `"name":"tenant"`, ""), "b"), `"root_module":{`,
			`"root_module":{"resources":[{"address":"aws_sns_topic.a","expressions":{"name":{"references":[`+references+`]}}}],`, 1)
		_, err := parsePlan(text).ListChanges(nil)
		checkSensitiveError(t, err, isRefused, references)
	}
}

// V5-301.
func TestSelectedValueIsNotLoggedThroughAnUnlistedArgument(t *testing.T) {
	text := addSensitiveVariable(formatCreation("aws_sns_topic", `"name":"tenant-b"`, ""), "b")
	const source = `data "aws_service_principal" "a" { service_name = local.names[KEY] }
		resource "aws_instance" "a" { user_data = local.names[KEY] }
		resource "random_pet" "a" { separator = local.names[KEY] }
		resource "aws_sns_topic" "a" { name = NAME }`
	for name, isSelected := range map[string]bool{
		"data.aws_service_principal.a.name": true, "aws_instance.a.user_data": true, "random_pet.a.id": true, "aws_instance.a.id": false,
	} {
		for _, key := range []string{"var.a", "var.public"} {
			_, err := readSavedPlan(t, text, strings.NewReplacer("KEY", key, "NAME", name).Replace(source)).ListChanges(nil)
			checkSensitiveError(t, err, isSelected && key == "var.a", name+" with "+key)
		}
	}
}

// V5-301, V5-420.
func TestTryOfATemplateIsRefusedUnlessTheFunctionAndItsArgumentsArePublic(t *testing.T) {
	text := addSensitiveVariable(formatCreation("aws_sns_topic", `"name":"tenant-b"`, ""), "b")
	for expression, hasSecret := range map[string]bool{
		`try(yamldecode(templatefile("a", { zone = 1 })), {}).name`: false, `try(jsondecode(templatefile("a", {})).name, "a")`: false,
		`try(provider::aws::arn_parse(var.public).resource, "a")`: false, `try(provider::aws::arn_parse(var.a).resource, "a")`: true,
		`try(yamldecode(templatefile("a", { zone = var.a })), {}).name`: true, `try(regex("b", templatefile("a", {})), "a")`: false,
		`try(local.names[templatefile("a", {})], "a")`: false,
	} {
		source := `resource "aws_sns_topic" "a" { name = ` + expression + ` }`
		_, err := readSavedPlan(t, text, source).ListChanges(nil)
		checkSensitiveError(t, err, hasSecret || strings.Contains(expression, "templatefile"), expression)
		_, err = readSavedPlan(t, addMembers(text, `"output_changes":{"declog_public":{"after":["templatefile()"]}}`), source).ListChanges(nil)
		checkSensitiveError(t, err, hasSecret, expression)
	}
}

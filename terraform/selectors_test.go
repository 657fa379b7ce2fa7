package terraform_test

import (
	"errors"
	"fmt"
	"strings"
	"testing"

	"github.com/pilgrim-cloud/declog/internal/knownbug"
	"github.com/pilgrim-cloud/declog/internal/require"
	"github.com/pilgrim-cloud/declog/terraform"
)

// checkTextIsNotLogged returns an error if the log would contain text.
func checkTextIsNotLogged(plan *terraform.Plan, text string) error {
	if strings.Contains(formatLoggedText(plan), text) {
		return errors.New("the log contains " + text)
	}
	return nil
}

// V5-420: the template has name: ${regex("^alpha", sensitive(file("tenant.txt")))}. A saved plan contains neither file.
func TestFallbackOfATemplateThatFailsOnASecretIsNotLogged(t *testing.T) {
	checkArgument := func(argument string) error {
		source := `resource "aws_sns_topic" "a" { name = try(` + argument + `, "not-alpha") }`
		return checkTextIsNotLogged(readSavedPlan(t, formatCreation("aws_sns_topic", `"name":"not-alpha"`, ""), source), "not-alpha")
	}
	require.NoError(t, checkArgument(`regex("^alpha", sensitive(file("tenant.txt")))`))
	require.NoError(t, checkArgument(`yamldecode(templatefile("settings.yaml", {})).name`))
}

// V5-422.
func TestSelectedValueIsNotLoggedThroughTagsAll(t *testing.T) {
	checkAttribute := func(attribute string) error {
		text := addSensitiveVariable(formatCreation("aws_sns_topic", `"name":"pool-two"`, ""), "tenant-bravo")
		return checkTextIsNotLogged(readSavedPlan(t, text, `resource "aws_sqs_queue" "a" { tags = { pool = local.names[var.a] } }
			resource "aws_sns_topic" "a" { name = aws_sqs_queue.a.`+attribute+`.pool }`), "pool-two")
	}
	require.NoError(t, checkAttribute("tags"))
	require.NoError(t, checkAttribute("tags_all"))
}

// V5-422.
func TestSelectedValueIsNotLoggedThroughAnAttributeOfAnotherName(t *testing.T) {
	text := addSensitiveVariable(formatCreation("aws_sns_topic", `"name":"pool-two"`, ""), "tenant-bravo")
	const source = `resource "aws_sqs_queue" "a" { tags = { pool = local.names[var.a] } }
		resource "aws_instance" "a" { private_ip = local.addresses[var.a] }
		resource "aws_sns_topic" "a" { name = %s }`
	for name, isRefused := range map[string]bool{
		"[aws_sqs_queue.a][0].tags.pool": true, "aws_instance.a.private_dns": true, "aws_sqs_queue.a.name": false, "aws_instance.a.subnet_id": false,
	} {
		_, err := readSavedPlan(t, text, fmt.Sprintf(source, name)).ListChanges(nil)
		checkSensitiveError(t, err, isRefused, name)
	}
}

// V5-422.
func TestSelectedValueIsNotLoggedInTheARNOfItsOwnResource(t *testing.T) {
	const values = `"arn":"arn:aws:ecs:r:` + otherAccount + `:task-definition/pool-two:1","family":"pool-two"`
	for key, isLogged := range map[string]bool{"var.a": false, "var.public": true} {
		text := strings.Replace(addSensitiveVariable(formatUpdate("aws_ecs_task_definition", values, values+`,"tags":{"a":"b"}`), "tenant-bravo"), `"root_module":{`,
			`"root_module":{"resources":[{"address":"aws_ecs_task_definition.a","expressions":{"family":{"references":["`+key+`"]}}}],`, 1)
		for _, plan := range []*terraform.Plan{parsePlan(text), readSavedPlan(t, text, `resource "aws_ecs_task_definition" "a" { family = local.names[`+key+`] }`)} {
			if content := require.Value(plan.ListChanges(nil))[0].GetContent(); strings.Contains(content, "pool-two") != isLogged {
				t.Errorf("with the key %s, the content is %s", key, content)
			}
		}
	}
}

// V5-422.
func TestSelectedNameOfAKubernetesObjectIsNotLogged(t *testing.T) {
	text := addSensitiveVariable(formatCreation("kubernetes_config_map", `"metadata":[{"name":"pool-two"}]`, ""), "tenant-bravo")
	text = strings.Replace(text, "hashicorp/aws", "hashicorp/kubernetes", 1)
	for key, isLogged := range map[string]bool{"var.a": false, "var.public": true} {
		plan := readSavedPlan(t, text, "resource \"kubernetes_config_map\" \"a\" {\nmetadata { name = local.names["+key+"] }\n}")
		if content := require.Value(plan.ListChanges(nil))[0].GetContent(); strings.Contains(content, "pool-two") != isLogged {
			t.Errorf("with the key %s, the content is %s", key, content)
		}
	}
}

// V5-423.
func TestAbsenceOfAMemberInADecodedSecretIsNotLogged(t *testing.T) {
	checkObject := func(object string) error {
		text := addSensitiveVariable(formatCreation("aws_sns_topic", `"name":"lacks-alpha"`, ""), `{\"bravo\":\"k7qz2m9xw4vb\"}`)
		return checkTextIsNotLogged(readSavedPlan(t, text, `locals { contracts = jsondecode(var.a) }
			resource "aws_sns_topic" "a" { name = can(`+object+`.alpha) ? "has-alpha" : "lacks-alpha" }`), "lacks-alpha")
	}
	require.NoError(t, checkObject("jsondecode(var.a)"))
	require.NoError(t, checkObject("local.contracts"))
}

// V5-423.
func TestPlainReferenceInTryIsRefusedOnlyIfItLeadsToASecret(t *testing.T) {
	text := addSensitiveVariable(formatCreation("aws_sns_topic", `"name":"web"`, ""), "k7qz2m9xw4vb")
	const source = `locals { settings = { name = "web", contracts = jsondecode(var.a) } }
		resource "terraform_data" "a" { input = local.settings.contracts }
		resource "aws_iam_role" "a" { assume_role_policy = templatefile("a", { id = var.a }) }
		resource "aws_sns_topic" "a" {
			%s
		}`
	const instances = "for_each = { a = local.settings.contracts }\n"
	for arguments, isRefused := range map[string]bool{
		`name = try(local.settings.contracts.alpha, "web")`:                       true,
		`name = try(terraform_data.a.input.alpha, "web")`:                         true,
		`name = [for c in [local.settings.contracts] : try(c.alpha, "web")][0]`:   true,
		instances + `name = try(each.value.alpha, "web")`:                         true,
		instances + "name = each.key\ndisplay_name = try(each.value.alpha, null)": false,
		`name = try(local.settings.name, "web")`:                                  false,
		`name = try(aws_iam_role.a[0].name, "web")`:                               false,
	} {
		_, err := readSavedPlan(t, text, fmt.Sprintf(source, arguments)).ListChanges(nil)
		checkSensitiveError(t, err, isRefused, arguments)
	}
}

// V5-423.
func TestSelectorInADynamicBlockDependsOnEachEnclosingForEach(t *testing.T) {
	text := addSensitiveVariable(formatCreation("aws_lb_listener_rule", `"action":[{"type":"forward"}]`, ""), "k7qz2m9xw4vb")
	const source = `resource "aws_lb_listener_rule" "a" {
			for_each = { a = [%s] }
			dynamic "action" {
				for_each = concat(each.value, [%s])
				content { type = try(action.value.type, "forward") }
			}
		}`
	for elements, isRefused := range map[[2]string]bool{{"var.a", "{}"}: true, {"{}", "var.a"}: true, {"{}", "var.public"}: false} {
		_, err := readSavedPlan(t, text, fmt.Sprintf(source, elements[0], elements[1])).ListChanges(nil)
		checkSensitiveError(t, err, isRefused, fmt.Sprint(elements))
	}
}

// V5-424.
func TestSplatOfAPublicAttributeDoesNotDependOnOtherArguments(t *testing.T) {
	checkName := func(expression string) error {
		text := addSensitiveVariable(formatCreation("aws_sns_topic", `"name":"web"`, ""), `{\"token\":\"k7qz2m9xw4vb\"}`)
		_, err := readSavedPlan(t, text, `resource "aws_launch_template" "a" {
				count     = 1
				name      = "web"
				user_data = base64encode(try(jsondecode(var.a).token, ""))
			}
			resource "aws_sns_topic" "a" { name = `+expression+` }`).ListChanges(nil)
		return err
	}
	require.NoError(t, checkName("aws_launch_template.a[0].name"))
	require.NoError(t, checkName("one(aws_launch_template.a[*].name)"))
}

// V5-424: a splat of a map has the whole map as its only element, so the next name is an instance key.
func TestSplatOfASelectedAttributeOrOfAMapIsRefused(t *testing.T) {
	text := addSensitiveVariable(formatCreation("aws_sns_topic", `"name":"pool-two"`, ""), "tenant-bravo")
	for instances, name := range map[string]string{
		"count = 1": "one(aws_instance.a[*].user_data)", `for_each = toset(["name"])`: "one(aws_instance.a[*].name).user_data",
	} {
		source := "resource \"aws_instance\" \"a\" {\n" + instances + "\nuser_data = local.names[var.a]\n}\n" + `resource "aws_sns_topic" "a" { name = ` + name + " }"
		checkError(t, readSavedPlan(t, text, source), "can depend on var.a")
	}
}

// V5-424.
func TestSearchForSelectorsDoesNotDependOnTheNameOfAModule(t *testing.T) {
	for name, child := range map[string]string{
		"data": `variable "settings" { sensitive = true }
			resource "aws_launch_template" "a" { user_data = try(jsondecode(var.settings).token, "") }
			output "name" { value = aws_launch_template.a.name }`,
		"ephemeral": `variable "stage" {}
			output "name" { value = local.names[var.stage] }`,
	} {
		checkModuleName := func(t *testing.T, name string) error {
			source := `module "` + name + `" { source = "./child" }
				resource "aws_sns_topic" "a" { name = module.` + name + `.name }`
			_, err := readSavedPlan(t, formatCreation("aws_sns_topic", `"name":"web"`, ""), source, "m-"+name+"/main.tf", child).ListChanges(nil)
			return err
		}
		t.Run(name, func(t *testing.T) {
			require.NoError(t, checkModuleName(t, "storage"))
			require.NoError(t, checkModuleName(t, name))
		})
	}
}

// checkTopicNames requires ErrSensitiveValue for exactly those names of a topic whose value in expectedRefusals is true.
func checkTopicNames(t *testing.T, source string, expectedRefusals map[string]bool) {
	t.Helper()
	text := addSensitiveVariable(formatCreation("aws_sns_topic", `"name":"web"`, ""), "tenant-bravo")
	for name, isRefused := range expectedRefusals {
		_, err := readSavedPlan(t, text, source+"\nresource \"aws_sns_topic\" \"a\" {\nname = "+name+"\n}").ListChanges(nil)
		checkSensitiveError(t, err, isRefused, name)
	}
}

// V5-451.
func TestSensitiveArgumentOfTemplatestringIsASelector(t *testing.T) {
	checkTopicNames(t, "", map[string]bool{
		"templatestring(local.template, { key = var.a })": true, "core::templatestring(var.a, {})": true, "templatestring(local.template, { key = var.public })": false,
	})
}

// V5-451.
func TestSensitiveCountIsASelectorForTheReadersOfItsBlock(t *testing.T) {
	checkTopicNames(t, `data "aws_partition" "a" { count = var.a == "tenant-alpha" ? 1 : 0 }
		resource "aws_sqs_queue" "chained" { count = length(data.aws_partition.a) }
		resource "aws_sqs_queue" "public" { count = var.public }
		resource "aws_sqs_queue" "templated" { count = templatefile("a", {}) }`, map[string]bool{
		`can(data.aws_partition.a[0].id) ? "a" : "web"`: true, "length(data.aws_partition.a)": true, "length(aws_sqs_queue.chained[*].name)": true,
		"data.aws_partition.a[0].id": false, "length(aws_sqs_queue.public)": false, "length(aws_sqs_queue.templated)": false,
	})
}

// V5-451.
func TestSensitiveConditionThatPassesNullToMergeIsASelector(t *testing.T) {
	checkTopicNames(t, `locals { optional = var.a == "tenant-alpha" ? null : { name = "alpha" } }`, map[string]bool{
		`merge({ name = "web" }, var.a == "tenant-alpha" ? { name = "alpha" } : null).name`: true,
		`merge({ name = "web" }, local.optional).name`:                                      true,
		`merge({ name = "web" }, lookup(local.overrides, var.a, null)).name`:                true,
		`merge({ name = "web" }, var.public ? { password = var.a } : null).name`:            false,
		`merge({ name = "web" }, { password = var.a == "" ? null : var.a }).name`:           false,
	})
}

// V5-455.
func TestSelectorDoesNotReadTheSiblingsOfItsMember(t *testing.T) {
	checkTopicNames(t, `locals {
			settings = { db = { name = "web", password = var.a, policy = templatefile("a", {}) }, keyed = { (var.a) = "web" }, decoded = jsondecode(var.a) }
			items    = { web = { name = "web", password = var.a, policy = templatefile("a", {}) } }
			nested   = { web = { rules = [{ name = var.a }] } }
		}
		resource "aws_db_instance" "a" {
			for_each = toset(["a"])
			password = var.a
		}`, map[string]bool{
		`try(local.settings.db.name, "web")`: false, `try(local.settings.db.password.a, "web")`: true, `try(local.settings.db.policy, "web")`: true,
		`try(local.settings.keyed.name, "web")`: true, `try(local.settings.decoded.name, "web")`: true, `try(local.settings.db["password"].a, "web")`: true,
		"try(local.settings.db.name, local.settings.db.password.a, 1)":                                        true,
		"try(each.value.name, each.key)\nfor_each = local.items":                                              false,
		"try(each.value.name, each.value.password.a, each.key)\nfor_each = local.items":                       true,
		"try(each.value.policy, each.key)\nfor_each = local.items":                                            true,
		"try(each.value.name, each.key)\nfor_each = local.settings":                                           true,
		"try(each.value.name, each.key)\nfor_each = local.nested.web[\"rules\"]":                              true,
		"try(each.value.name, each.key)\nfor_each = { for k, v in local.items : k => { name = v.password } }": true,
		"local.names[lookup(each.value, \"password\")]\nfor_each = local.items":                               true,
	})
}

// V5-455.
func TestSelectorOnAChainedResourceReadsOnlyItsAttribute(t *testing.T) {
	text := addMembers(formatCreation("aws_sns_topic", `"name":"web"`, ""), `"prior_state":{"values":{"root_module":{"resources":[
		{"address":"aws_db_instance.a[\"a\"]","mode":"managed","type":"aws_db_instance","provider_name":"registry.terraform.io/hashicorp/aws",
		"values":{"identifier":"web","password":"k7qz2m9xw4vb"},"sensitive_values":{"password":true}}]}}}`)
	for attribute, isRefused := range map[string]bool{"identifier": false, "password": true} {
		_, err := readSavedPlan(t, text, `resource "aws_db_instance" "a" {
				for_each   = toset(["a"])
				identifier = "web"
			}
			resource "aws_sns_topic" "a" {
				for_each = aws_db_instance.a
				name     = can(each.value.`+attribute+`.a) ? "a" : "web"
			}`).ListChanges(nil)
		checkSensitiveError(t, err, isRefused, attribute)
	}
}

// V5-458.
func TestSensitiveConditionThatReachesMergeThroughAnIteratorIsASelector(t *testing.T) {
	checkTopicNames(t, `locals {
			optional = { web = { name = "web", overrides = var.a == "tenant-alpha" ? { name = "alpha" } : null } }
			public   = { web = { name = "web", overrides = var.public ? { name = "alpha" } : null } }
		}`, map[string]bool{
		"merge({ name = try(each.value.name, each.key) }, each.value.overrides).name\nfor_each = local.optional": true,
		"merge({ name = each.value.name }, each.value.overrides).name\nfor_each = local.optional":                true,
		"merge({ name = try(each.value.name, each.key) }, each.value.overrides).name\nfor_each = local.public":   false,
	})
}

// V5-459.
func TestTemplateOutsideASelectorIsNoSecret(t *testing.T) {
	checkTopicNames(t, `locals {
			prefix = templatestring(local.template, { key = "prod" })
			items  = { web = { name = templatefile("a", {}) } }
		}`, map[string]bool{
		"templatestring(local.template, { key = local.prefix })":               false,
		"try(each.value.custom_name, each.value.name)\nfor_each = local.items": false,
	})
}

// V5-459.
func TestCountFromAllInstancesOfAResourceIsASelectorOnlyIfItReadsASecret(t *testing.T) {
	text := addMembers(formatCreation("aws_sns_topic", `"name":"web"`, ""), `"prior_state":{"values":{"root_module":{"resources":[
		{"address":"aws_db_instance.a[0]","mode":"managed","type":"aws_db_instance","provider_name":"registry.terraform.io/hashicorp/aws",
		"values":{"identifier":"web","password":"k7qz2m9xw4vb"},"sensitive_values":{"password":true}}]}}}`)
	mapPlan := func(count string) error {
		_, err := readSavedPlan(t, text, `resource "aws_db_instance" "a" { count = 1 }
			resource "aws_sqs_queue" "counted" { count = `+count+` }
			resource "aws_sns_topic" "a" { name = length(aws_sqs_queue.counted) }`).ListChanges(nil)
		return err
	}
	checkSensitiveError(t, mapPlan(`one(aws_db_instance.a).password == "a" ? 1 : 0`), true, "a count from the password")
	knownbug.ExpectFailure(t, "V5-459", mapPlan("length(aws_db_instance.a)"), "sensitive")
}

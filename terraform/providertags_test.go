package terraform_test

import (
	"fmt"
	"strings"
	"testing"
)

const defaultTagsState = `"prior_state":{"values":{"root_module":{"resources":[
		{"address":"data.aws_default_tags.a","mode":"data","type":"aws_default_tags","values":{"tags":{"Owner":"contract-7"}}}]}}}`

var taggedVPC = formatResource("aws_vpc.a", "create", "", `"tags_all":{"Owner":"contract-7"}`, `"after_unknown":{"id":true}`)

func TestProviderTagIsShownOnlyIfItsOriginIsLoggable(t *testing.T) {
	const source = `provider "aws" {
		%s
	}
	locals {
		plain  = merge({ a = upper(var.team) }, {})
		marked = { a = sensitive("x") }
	}`
	text := addMembers(formatResources(formatResource("aws_example.a", "update", `"tags_all":{"a":"old"}`, `"tags_all":{"a":"new","b":"constant"}`)),
		`"variables":{"team":{"value":"x"},"marked":{"value":"y"}},"configuration":{"root_module":{"variables":{"marked":{"sensitive":true}}},
		"provider_config":{"aws.other":{"expressions":{"default_tags":[{"tags":{"constant_value":{"b":"constant"}}}]}}}}`)
	for body, expectedTag := range map[string]string{
		`default_tags { tags = local.plain }`:                      "new",
		`default_tags { tags = merge(local.plain, local.marked) }`: "(sensitive)",
		`default_tags { tags = { a = upper(var.marked) } }`:        "(sensitive)",
		`default_labels = module.a.labels`:                         "(sensitive)",
		`dynamic "default_tags" { for_each = [1] }`:                "(sensitive)",
	} {
		change := listSavedChanges(t, createSavedPlan(t, text, fmt.Sprintf(source, body)))[0]
		expected := `[{"a":"(sensitive)"},{"a":"new","b":"constant"}]`
		if expectedTag != "new" {
			expected = `[{"(withheld)":"(sensitive)"},{"(withheld)":"(sensitive)","b":"constant"}]`
		}
		if actual := getDescription(change, "[old.tags_all,new.tags_all]"); actual != expected {
			t.Errorf("tags for %s are %s, expected %s", body, actual, expected)
		}
	}
}

func TestCopiesOfAProviderTagAreHidden(t *testing.T) {
	for _, text := range []string{
		formatResources(formatResource("aws_instance.a", "delete", `"root_block_device":[{"tags":{"Name":"web"},"tags_all":{"Name":"web","Owner":"contract-7"}}]`, "")),
		addMembers(formatCreation("aws_example", `"tags":{"Name":"web","Owner":"contract-7"},"tags_all":{"Name":"web","Owner":"contract-7"}`, ""), defaultTagsState),
		addMembers(formatCreation("aws_example", `"tag_specifications":[{"tags":{"Name":"web","Owner":"contract-7"}}]`, ""), defaultTagsState),
		addMembers(formatCreation("aws_example", `"name":"web","description":"Owned by contract-7"`, ""), defaultTagsState),
		addMembers(formatCreation("aws_example", `"name":"contract-7","description":"web"`, ""), defaultTagsState),
		addMembers(formatCreation("aws_example", `"name":"logs-CONTRACT-7","description":"web"`, ""), defaultTagsState),
		formatCreation("aws_example", `"name":"web","description":"{\"tags_all\":{\"Owner\":\"contract-7\"}}"`, ""),
		addMembers(formatResources(formatResource("aws_example.a", "create", "", `"name":"contract-7","description":"web"`), taggedVPC),
			`"relevant_attributes":[{"resource":"aws_vpc.a","attribute":["tags_all","Owner"]}]`),
		addMembers(formatResources(formatResource("aws_example.a", "create", "", `"name":"contract-7","description":"web"`), taggedVPC),
			`"relevant_attributes":[{"resource":"aws_vpc.a","attribute":[]}]`),
	} {
		if content := listChanges(t, text)[0].GetContent(); strings.Contains(strings.ToLower(content), "contract-7") || !strings.Contains(content, `"web"`) {
			t.Errorf("content is %s, expected the resource's own value and no provider tag", content)
		}
	}
	deletion := addMembers(formatResources(formatResource("aws_example.a", "delete", `"name":"logs-contract-7"`, "")), defaultTagsState)
	saved := createSavedPlan(t, deletion, "provider \"aws\" {\ndefault_tags { tags = sensitive(local.tags) }\n}")
	if name := getDescription(listSavedChanges(t, saved)[0], "old.name"); name != "(withheld)" {
		t.Errorf("old name is %s, expected (withheld)", name)
	}
}

func TestProviderTagKeyFromASensitiveValueIsHidden(t *testing.T) {
	text := addSensitiveVariable(formatCreation("aws_example", `"tags_all":{"CONTRACT-7":"a"}`, ""), "contract-7")
	const source = "provider \"aws\" {\ndefault_tags { tags = { (upper(var.a)) = \"a\" } }\n}"
	for _, change := range append(listSavedChanges(t, createSavedPlan(t, text, source)), listChanges(t, text)...) {
		if strings.Contains(change.GetContent(), "CONTRACT-7") {
			t.Errorf("content %s has the derived key", change.GetContent())
		}
	}
}

func TestValuesThatDeriveFromSensitiveDefaultTagsAreHidden(t *testing.T) {
	const source = `provider "aws" {
		default_tags { tags = { Owner = %s } }
	}
	locals { owner = upper(data.aws_default_tags.a.tags.Owner) }
	module "child" { owner = local.owner }
	module "keyed" {
		for_each = var.keys
		owner    = local.owner
	}
	resource "aws_example" "keyed" {
		for_each = var.keys
		tags     = data.aws_default_tags.a.tags
	}
	resource "aws_example" "named" { name = local.owner }
	resource "aws_example" "tagged" { tags = data.aws_default_tags.a.tags }
	resource "aws_example" "a" {
		description = "web"
		%s
	}`
	text := formatCreation("aws_example", `"name":"CONTRACT-7","arn":"arn:aws:a:::CONTRACT-7","description":"web"`, "")
	for body, isDerived := range map[string]bool{
		`name = local.owner`: true, `name = module.child.owner`: true, `name = aws_example.named.id`: true, `name = aws_example.tagged.tags["Owner"]`: true,
		"for_each = { a = local.owner }\nname = each.value": true, "dynamic \"name\" { for_each = [local.owner] }": true,
		`name = aws_vpc.a.tags_all.Owner`: true, `name = aws_vpc.a[count.index].tags_all.Owner`: true, `name = one(aws_vpc.a[*].tags_all).Owner`: true,
		`name = lookup(aws_vpc.a, "tags_all", {}).Owner`: true, `name = lookup(aws_vpc.a, "id", [null, true, 1.5])`: false,
		`name = each.value["tags_all"].Owner`: true, `name = aws_vpc.a[count.index].id`: false, `name = local.tags_all.Owner`: false,
		`name = module.keyed.blue.owner`: true, `name = module.keyed["blue"].owner`: true, `name = module.keyed.owner.other`: false, `name = module.child["owner"].first`: true,
		`name = aws_example.keyed.blue.tags.Owner`: true, `name = aws_example.tagged["tags"].Owner`: true, `name = aws_example.keyed.blue.id`: false,
		`name = aws_example.tagged.id`: false, `name = module.child.other`: false, "name = var.name\ndepends_on = [aws_example.named]": false,
	} {
		for tag, isSensitive := range map[string]bool{`sensitive("contract-7")`: true, `"contract-7"`: false} {
			content := listSavedChanges(t, createArchive(t, text, map[string]string{
				"tfconfig/m-/main.tf": fmt.Sprintf(source, tag, body), "tfconfig/m-child/main.tf": `output "owner" { value = var.owner }`,
				"tfconfig/m-keyed/main.tf": `output "owner" { value = var.owner }`,
			}))[0].GetContent()
			if strings.Contains(content, "CONTRACT-7") == (isDerived && isSensitive) || !strings.Contains(content, `"web"`) {
				t.Errorf("content for %q with the tag %s is %s", body, tag, content)
			}
		}
	}
}

func TestSensitiveDefaultTagInAWholeResourceIsHidden(t *testing.T) {
	const source = `provider "aws" {
		default_tags { tags = { Owner = sensitive("contract-7") } }
	}
	locals { networks = { main = aws_vpc.a } }
	module "child" { vpc = local.networks.main }
	resource "aws_example" "a" { description = %s }`
	text := formatResources(formatResource("aws_example.a", "create", "", `"description":"contract-7"`), taggedVPC)
	for expression, isDerived := range map[string]bool{
		"jsonencode(aws_vpc.a)": true, `templatefile("a", { vpc = module.child.vpc })`: true, `[for vpc in local.networks : format("%v", vpc)][0]`: true,
		`{ vpc = aws_vpc.a, label = "contract-7" }.label`: false, `[for item in [{ vpc = aws_vpc.a, label = "contract-7" }] : item.label][0]`: false,
		"local.networks[var.name].id": false, "element(values(local.networks), 0).id": false, "one(aws_vpc.a[*].id)": false, `try(module.child.vpc["id"], "")`: false,
		"jsonencode(aws_vpc.a.id)": false, "jsonencode(values(local.networks)[*].id)": false, "jsonencode([for vpc in local.networks : vpc.id])": false,
		"jsonencode([module.child.vpc.id, local.networks[var.name].id, keys(local.networks)])": false, `format("%s", lookup(aws_vpc.a, "id", ""))`: false,
	} {
		content := listSavedChanges(t, createArchive(t, text, map[string]string{
			"tfconfig/m-/main.tf": fmt.Sprintf(source, expression), "tfconfig/m-child/main.tf": `output "vpc" { value = var.vpc }`,
		}))[0].GetContent()
		if strings.Contains(content, "contract-7") == isDerived {
			t.Errorf("content for %s is %s, expected a hidden description: %t", expression, content, isDerived)
		}
	}
}

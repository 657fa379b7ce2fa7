package terraform_test

import (
	"fmt"
	"strings"
	"testing"

	"github.com/pilgrim-cloud/declog/internal/knownbug"
)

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
		expected := fmt.Sprintf(`["(sensitive)",%q,"constant"]`, expectedTag)
		if actual := getDescription(change, "[old.tags_all.a,new.tags_all.a,new.tags_all.b]"); actual != expected {
			t.Errorf("tags for %s are %s, expected %s", body, actual, expected)
		}
	}
}

func TestCopiesOfAProviderTagAreHidden(t *testing.T) {
	const dataSource = `"prior_state":{"values":{"root_module":{"resources":[
		{"address":"data.aws_default_tags.a","mode":"data","type":"aws_default_tags","values":{"tags":{"Owner":"contract-7"}}}]}}}`
	for _, text := range []string{
		formatResources(formatResource("aws_instance.a", "delete", `"root_block_device":[{"tags":{"Name":"web"},"tags_all":{"Name":"web","Owner":"contract-7"}}]`, "")),
		addMembers(formatCreation("aws_example", `"tags":{"Name":"web","Owner":"contract-7"},"tags_all":{"Name":"web","Owner":"contract-7"}`, ""), dataSource),
		addMembers(formatCreation("aws_example", `"tag_specifications":[{"tags":{"Name":"web","Owner":"contract-7"}}]`, ""), dataSource),
		addMembers(formatCreation("aws_example", `"name":"web","description":"Owned by contract-7"`, ""), dataSource),
	} {
		if content := listChanges(t, text)[0].GetContent(); strings.Contains(content, "contract-7") || !strings.Contains(content, `"web"`) {
			t.Errorf("content is %s, expected the resource's own value and no provider tag", content)
		}
	}
	t.Run("copy under another name", func(t *testing.T) {
		var violation error
		if content := listChanges(t, addMembers(formatCreation("aws_example", `"name":"contract-7"`, ""), dataSource))[0].GetContent(); strings.Contains(content, "contract-7") {
			violation = fmt.Errorf("content %s has the provider tag", content)
		}
		knownbug.ExpectFailure(t, "Y5", violation)
	})
}

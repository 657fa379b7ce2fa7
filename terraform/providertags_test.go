package terraform_test

import (
	"fmt"
	"testing"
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

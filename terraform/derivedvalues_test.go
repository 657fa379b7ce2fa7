package terraform_test

import (
	"errors"
	"strings"
	"testing"

	"github.com/pilgrim-cloud/declog/terraform"
)

// Y5 and CB7.
func TestValueThatDerivesFromAnUnmarkedCopyIsAnError(t *testing.T) {
	const state = `"prior_state":{"values":{"root_module":{"resources":[{"address":"data.aws_sqs_queue.b[0]","mode":"data","type":"aws_sqs_queue",
		"provider_name":"aws","values":{"name":"contract","arn":"arn:aws:sqs:r:1:contract","region":"r","tags":{"a":"other"}},"sensitive_values":{"name":true}}]}}}`
	text := formatCopyPlan("aws_sns_topic", "create", "", `"name":"Y29udHJhY3Q"`, state)
	const topic, sensitiveTags = "\nresource \"aws_sns_topic\" \"a\" ", "provider \"aws\" {\ndefault_tags { tags = local.tags }\n}\nlocals { tags = sensitive(jsondecode(file(\"a\"))) }"
	for source, isRefused := range map[string]bool{
		topic + `{ name = base64encode(data.aws_sqs_queue.b[0].arn) }`:                                                              true,
		`locals { all = data.aws_sqs_queue.b[*] }` + topic + `{ name = substr(local.all[0].arn, 17, 6) }`:                           true,
		topic + "{\nfor_each = toset([upper(data.aws_sqs_queue.b[0].arn)])\nname = each.key\n}":                                     true,
		`resource "terraform_data" "c" { input = md5(data.aws_sqs_queue.b[0].arn) }` + topic + `{ name = terraform_data.c.output }`: true,
		sensitiveTags + topic + `{ name = data.aws_sqs_queue.b[0].tags.a }`:                                                         true,
		topic + `{ name = data.aws_sqs_queue.b[0].tags.a }`:                                                                         false,
		topic + `{ name = data.aws_sqs_queue.b[0].region }`:                                                                         false,
		topic + "{\nname = var.name\ntags = { a = data.aws_sqs_queue.b[0].arn }\n}":                                                 false,
		topic + `{ name = length(sensitive(data.aws_sqs_queue.b[0].arn)) }`:                                                         false,
	} {
		_, err := readSavedPlan(t, text, source).ListChanges(nil)
		if errors.Is(err, terraform.ErrSensitiveValue) != isRefused || err != nil && (!isRefused || strings.Contains(err.Error(), "contract")) {
			t.Errorf("error is %v, expected isRefused=%t: %s", err, isRefused, source)
		}
	}
	configured := strings.Replace(text, `{"address":"aws_sns_topic.a"}`, `{"address":"aws_sns_topic.a","expressions":{"name":{"references":["local.name"]}}}`, 1)
	checkCopyError(t, configured, "saved plan", "contract")
}

//go:build integration

package terraform_test

import (
	"errors"
	"fmt"
	"math/rand/v2"
	"os"
	"path/filepath"
	"strings"
	"testing"
	"time"

	"github.com/go-json-experiment/json"

	"github.com/pilgrim-cloud/declog/internal/require"
	"github.com/pilgrim-cloud/declog/terraform"
	"github.com/pilgrim-cloud/declog/terraform/disclosure"
)

// These are the parts of a generated configuration. SECRET stands for the value that differs between the two plans.
var (
	secretOrigins         = []string{"var.secret", "data.terraform_remote_state.core.outputs.secret", "local.settings.secret", `sensitive(file("secret.txt"))`}
	secretTransformations = []string{"%s", "upper(%s)", "md5(%s)", "substr(%s, 1, 9)", "strrev(%s)", `"a-${%s}"`, `try(%s, "a")`, `lookup({ a = %s }, "a")`, `join("", [for part in [%s] : part])`}
	// secretSinks have the type of a resource, its arguments, and its attributes in the state if it exists.
	secretSinks = []struct{ resourceType, arguments, state string }{
		{"aws_sns_topic", "name = VALUE", ""},
		{"aws_sns_topic", "name = \"a\"\ntags = { a = VALUE }", ""},
		{"aws_iam_role_policy", "role = \"a\"\n" + `policy = jsonencode({ Statement = [{ Effect = "Allow", Action = "s3:GetObject", Resource = "arn:aws:s3:::${VALUE}/*" }] })`, ""},
		{"aws_security_group", "name = \"a\"\ndescription = VALUE", ""},
		{"aws_ssm_parameter", "name = \"a\"\ntype = \"SecureString\"\nvalue = VALUE", ""},
		{"aws_cloudwatch_log_group", "name = VALUE", logGroupState},
		{"aws_cloudwatch_log_group", "count = 0\nname = VALUE", logGroupState},
		{"aws_cloudwatch_log_group", `name = "a"`, logGroupState},
		{"aws_cloudwatch_log_group", "retention_in_days = 30", logGroupState + `,"name_prefix":"SECRET"`},
		{"aws_cloudwatch_log_group", "name = \"a\"\nretention_in_days = 30\nlifecycle { ignore_changes = [name] }", logGroupState},
		{"aws_cloudwatch_log_group", "name = VALUE\nretention_in_days = 30\nlifecycle { ignore_changes = [name] }", logGroupState},
	}
)

const (
	logGroupState  = `"id":"SECRET","name":"SECRET","region":"eu-west-1","arn":"arn:aws:logs:eu-west-1:111122223333:log-group:SECRET"`
	awsRequirement = `
terraform {
  required_providers {
    aws = { source = "registry.terraform.io/hashicorp/aws" }
  }
}
`
	secretSources = awsRequirement + `
variable "secret" { sensitive = true }
locals { settings = { secret = var.secret } }
data "terraform_remote_state" "core" {
  backend = "local"
  config  = { path = "core.tfstate" }
}
`
)

// unmarkedSinks follow the generated resources. OpenTofu marks none of their names, although each depends on the secret.
var unmarkedSinks = []struct{ resourceType, arguments, state string }{
	{"aws_sns_topic", `name = { k7qz-m9xw-vbt8 = "first", r4np-s2yj-hgl6 = "second" }[var.secret]`, ""},
	{"aws_sns_topic", `name = [for key in [var.secret] : { k7qz-m9xw-vbt8 = "first", r4np-s2yj-hgl6 = "second" }[key]][0]`, ""},
	{"aws_sns_topic", `name = can(regex("^k", var.secret)) ? "first" : "second"`, ""},
	{"aws_sns_topic", `name = try(regex("^k", local.settings.secret), "second")`, ""},
	{"aws_sns_topic", `name = templatefile("name.tpl", { names = { k7qz-m9xw-vbt8 = "first", r4np-s2yj-hgl6 = "second" } })`, ""},
	{"aws_sns_topic", "name = \"a\"\n" + `kms_master_key_id = { k7qz-m9xw-vbt8 = "key", r4np-s2yj-hgl6 = null }[var.secret]`, ""},
	{"aws_sns_topic", "name = \"a\"\n" + `kms_master_key_id = { k7qz-m9xw-vbt8 = null, r4np-s2yj-hgl6 = "key" }[var.secret]`, ""},
	{"aws_sns_topic", `name = merge({ name = "first" }, startswith(var.secret, "k") ? one([]) : { name = nonsensitive("second") }).name`, ""},
	{"aws_sns_topic", "name = \"a\"\n" + `for_each = { k7qz-m9xw-vbt8 = { first = 1 }, r4np-s2yj-hgl6 = { second = 1 } }[var.secret]`, ""},
	{"aws_cloudwatch_log_group", "name = true ? null : \"a\"\nretention_in_days = 30", logGroupState},
	{"aws_cloudwatch_log_group", "name = one([])\nretention_in_days = 30", logGroupState},
}

// generateSecretFiles returns the files of a configuration with resourceCount resources, and unmarkedSinks.
func generateSecretFiles(resourceCount int) map[string]string {
	random, source := rand.New(rand.NewPCG(1, 2)), secretSources
	var instances []string
	for index := range resourceCount + len(unmarkedSinks) {
		value, sink := secretOrigins[random.IntN(len(secretOrigins))], secretSinks[index%len(secretSinks)]
		if index >= resourceCount {
			sink = unmarkedSinks[index-resourceCount]
		}
		for range random.IntN(3) {
			value = fmt.Sprintf(secretTransformations[random.IntN(len(secretTransformations))], value)
		}
		source += fmt.Sprintf("resource %q \"r%d\" {\n%s\n}\n", sink.resourceType, index, strings.ReplaceAll(sink.arguments, "VALUE", value))
		if sink.state != "" {
			instances = append(instances, fmt.Sprintf(`{"mode":"managed","type":%q,"name":"r%d","provider":"provider[\"registry.terraform.io/hashicorp/aws\"]","instances":[{"attributes":{%s}}]}`,
				sink.resourceType, index, sink.state))
		}
	}
	const stateHead = `{"version":4,"terraform_version":"1.5.0","serial":1,"lineage":"a",`
	return map[string]string{
		"main.tf": source, "name.tpl": `${names[sensitive(file("secret.txt"))]}`, "secret.txt": "SECRET", "terraform.tfvars": `secret = "SECRET"`, "terraform.tfstate": stateHead + `"resources":[` + strings.Join(instances, ",") + "]}",
		"core.tfstate": stateHead + `"outputs":{"secret":{"value":"SECRET","type":"string","sensitive":true}}}`,
	}
}

// createSingleChangePlans returns a plan for each change in OpenTofu's plan of directory, in the order of their addresses, because an error ends the mapping of a plan.
func createSingleChangePlans(t *testing.T, directory string) (plans []*terraform.Plan) {
	_, text := createPlan(t, directory)
	var document object
	require.NoError(t, json.Unmarshal(text, &document))
	members := map[string]string{"tfconfig/m-/main.tf": string(require.Value(os.ReadFile(filepath.Join(directory, "main.tf")))), "tfconfig/m-/provider.tf": providerConfiguration}
	for _, change := range document["resource_changes"].([]any) {
		document["resource_changes"] = []any{change}
		plans = append(plans, permitAll(require.Value(createArchive(t, string(require.Value(json.Marshal(document))),
			members).ReadPlan(t.Context()))))
	}
	return plans
}

// Each plan gets the disclosure file that the other one prints, as if the secret had changed after the review.
func TestOpenTofuPlansThatDifferOnlyInASecretLogTheSameChanges(t *testing.T) {
	t.Parallel()
	const resourceCount = 66
	files, referenceTime := generateSecretFiles(resourceCount), time.Now()
	createPlans := func(secret string) []*terraform.Plan {
		directory := t.TempDir()
		for name, content := range files {
			require.NoError(t, os.WriteFile(filepath.Join(directory, name), []byte(strings.ReplaceAll(content, "SECRET", secret)), 0o600))
		}
		return createSingleChangePlans(t, directory)
	}
	first, second := createPlans("k7qz-m9xw-vbt8"), createPlans("r4np-s2yj-hgl6")
	submittedCount := 0
	for index := range resourceCount + len(unmarkedSinks) {
		first[index].ReferenceTime, second[index].ReferenceTime = referenceTime, referenceTime
		isSubmitted := true
		for _, plans := range [][2]*terraform.Plan{{first[index], second[index]}, {second[index], first[index]}} {
			var file string
			_, err := setDisclosure(plans[0], "").ListChanges(nil)
			if missing, isMissing := errors.AsType[*disclosure.MissingLinesError](err); isMissing {
				file = disclosure.FormatLines(missing.Lines)
			}
			reviewed, changed := formatLoggedText(setDisclosure(plans[0],
				file)), formatLoggedText(setDisclosure(plans[1], file))
			if !strings.HasPrefix(changed, "<nil>") { // After an error, nothing is logged.
				isSubmitted = false
			} else if changed != reviewed {
				t.Errorf("the log depends on the secret:\n%s\n%s", reviewed, changed)
			}
		}
		if isSubmitted {
			submittedCount++
		}
	}
	if submittedCount < resourceCount/4 {
		t.Errorf("%d of %d resources can be submitted, expected at least a quarter", submittedCount, resourceCount)
	}
}

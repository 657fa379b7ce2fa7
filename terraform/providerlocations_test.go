package terraform_test

import (
	"fmt"
	"strings"
	"testing"

	"github.com/pilgrim-cloud/declog/internal/require"
)

// V5-422.
func TestSelectedRegionOfAProviderIsNotLogged(t *testing.T) {
	checkSource := func(source string) error {
		text := addSensitiveVariable(formatCreation("aws_sns_topic", `"name":"alerts","region":"ap-south-1"`, ""), "tenant-bravo")
		return checkTextIsNotLogged(readSavedPlan(t, text, source), "ap-south-1")
	}
	require.NoError(t, checkSource(`resource "aws_sns_topic" "a" { region = local.regions[var.a] }`))
	require.NoError(t, checkSource(`provider "aws" { region = local.regions[var.a] }
		resource "aws_sns_topic" "a" { name = "alerts" }`))
}

// V5-422.
func TestRegionThatAProviderComputesFromASecretIsNotLogged(t *testing.T) {
	checkSecret := func(secret string) error {
		text := addSensitiveVariable(formatCreation("aws_sns_topic", `"name":"alerts","region":"ca-central-1"`, ""), secret)
		text = strings.Replace(text, `"root_module":{`, `"root_module":{"resources":[{"address":"aws_sns_topic.a"}],`, 1)
		return checkTextIsNotLogged(readSavedPlan(t, text, `provider "aws" { region = trimsuffix(var.a, "a") }
			resource "aws_sns_topic" "a" { name = "alerts" }`), "ca-central-1")
	}
	require.NoError(t, checkSecret("ca-central-1"))
	require.NoError(t, checkSecret("ca-central-1a"))
}

// V5-422.
func TestLocationIsRefusedOnlyIfItsOwnProviderArgumentIsSensitive(t *testing.T) {
	for _, test := range []struct {
		arguments, public string
		isRefused         bool
	}{
		{"region = local.region", "", true}, {"region = local.region", "ca-central-1", false}, {"region = local.region", "var.a", false},
		{"project = local.region", "", true}, {"owner_id = local.region", "", false}, {"region = var.public\nsecret_key = var.a", "", false},
		{"for_each = { a = local.region }\nregion = each.value", "", true},
	} {
		text := addSensitiveVariable(formatCreation("aws_sns_topic", `"project":"shop","region":"ca-central-1"`, ""), "ca-central-1a")
		text = addMembers(text, fmt.Sprintf(`"output_changes":{"declog_public":{"after":[%q]}}`, test.public))
		_, err := readSavedPlan(t, text, "locals { region = substr(var.a, 0, 12) }\nprovider \"aws\" {\n"+test.arguments+"\n}").ListChanges(nil)
		checkSensitiveError(t, err, test.isRefused, fmt.Sprintf("%+v", test))
	}
}

// V5-422.
func TestJSONAloneDoesNotLogARegionThatCanDeriveFromASecret(t *testing.T) {
	for reference, isRefused := range map[string]bool{"var.a": true, "local.region": true, "var.public": false} {
		text := strings.Replace(addSensitiveVariable(formatCreation("aws_sns_topic", `"name":"alerts","region":"ca-central-1"`, ""), "ca-central-1a"), `"root_module":{`,
			`"provider_config":{"aws":{"name":"aws","expressions":{"region":{"references":["`+reference+`"]}}}},"root_module":{`, 1)
		_, err := parsePlan(text).ListChanges(nil)
		checkSensitiveError(t, err, isRefused, reference)
	}
}

// V5-422.
func TestAccountThatASecretSelectsIsNotLogged(t *testing.T) {
	text := addSensitiveVariable(formatResources(formatResource("aws_sns_topic.a", "delete", `"arn":"arn:aws:sns:r:`+otherAccount+`:alerts"`, "")), "tenant-bravo")
	for arguments, isRefused := range map[string]bool{
		"assume_role { role_arn = local.roles[var.a] }": true, "profile = var.a": true, "allowed_account_ids = [local.accounts[var.a]]": true,
		"dynamic \"assume_role\" {\nfor_each = [var.a]\ncontent { role_arn = assume_role.value }\n}": true,
		"assume_role {\nrole_arn = var.public\nexternal_id = var.a\n}":                               false,
	} {
		source := "provider \"aws\" {\n" + arguments + "\n}"
		_, err := readSavedPlan(t, text, source).ListChanges(nil)
		checkSensitiveError(t, err, isRefused, arguments)
		require.Value(readSavedPlan(t, addMembers(text, `"output_changes":{"declog_public":{"after":["`+otherAccount+`"]}}`), source).ListChanges(nil))
	}
	_, err := parsePlan(strings.Replace(text, `"root_module":{`,
		`"provider_config":{"aws":{"name":"aws","expressions":{"assume_role":[{"role_arn":{"references":["var.a"]}}]}}},"root_module":{`, 1)).ListChanges(nil)
	checkSensitiveError(t, err, true, "the JSON alone")
}

// V5-450: the new role has neither a region nor an ARN, and its account is not bound.
func TestSensitiveLocationIsNotLoggedThroughADataSource(t *testing.T) {
	for _, test := range []struct{ argument, sourceType, values, location string }{
		{"assume_role { role_arn = %s }", "aws_caller_identity", `"account_id":"` + otherAccount + `","id":"` + otherAccount + `"`, otherAccount},
		{"profile = %s", "aws_iam_account_alias", `"id":"alias"`, "data.aws_iam_account_alias.a.id"},
		{"region = local.regions[%s]", "aws_region", `"id":"ap-south-1"`, "ap-south-1"},
		{"region = local.regions[%s]", "aws_availability_zones", `"id":"ap-south-1","region":"ap-south-1"`, "ap-south-1"},
	} {
		text := addMembers(addSensitiveVariable(formatCreation("aws_iam_group", `"name":"ci"`, ""), "tenant-bravo"), `"prior_state":{"values":{"root_module":{"resources":[
			{"address":"data.`+test.sourceType+`.a","mode":"data","type":"`+test.sourceType+`","values":{`+test.values+`}}]}}}`)
		text = strings.Replace(text, `"root_module":{"variables"`, `"provider_config":{"aws":{"name":"aws"}},"root_module":{"variables"`, 1)
		for inputs, isRefused := range map[[2]string]bool{{"var.a", ""}: true, {"var.a", test.location}: false, {"var.public", ""}: false} {
			source := "provider \"aws\" {\n" + fmt.Sprintf(test.argument, inputs[0]) + "\n}\n" + `resource "aws_iam_group" "a" { name = strrev(data.` + test.sourceType + `.a.id) }`
			_, err := readSavedPlan(t, addMembers(text, fmt.Sprintf(`"output_changes":{"declog_public":{"after":[%q]}}`, inputs[1])), source).ListChanges(nil)
			checkSensitiveError(t, err, isRefused, fmt.Sprint(test.sourceType, inputs))
		}
	}
}

// V5-455.
func TestExternalIDOfAProviderDoesNotDetermineItsAccount(t *testing.T) {
	text := addSensitiveVariable(formatResources(formatResource("aws_sns_topic.a", "delete", `"arn":"arn:aws:sns:r:`+otherAccount+`:alerts"`, "")), "tenant-bravo")
	for _, file := range [][2]string{
		{"m-/a.tf.json", `{"provider":{"aws":[{"assume_role":[{"role_arn":"${%s}","external_id":"${var.a}"}]}]}}`},
		{"m-/a.tf.json", `{"provider":{"aws":{"assume_role":{"role_arn":"${%s}","external_id":"${var.a}"}}}}`},
		{"m-/a.tf", `locals { roles = [{ arn = %s, external_id = var.a }] }
			provider "aws" {
				dynamic "assume_role" {
					for_each = local.roles
					content {
						role_arn    = assume_role.value.arn
						external_id = assume_role.value.external_id
					}
				}
			}`},
	} {
		for role, isRefused := range map[string]bool{"var.a": true, "var.public": false} {
			source := fmt.Sprintf(file[1], role)
			_, err := readSavedPlan(t, text, "", file[0], source).ListChanges(nil)
			checkSensitiveError(t, err, isRefused, source)
		}
	}
}

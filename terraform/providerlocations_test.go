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

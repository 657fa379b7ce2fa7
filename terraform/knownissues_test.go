package terraform_test

import (
	"errors"
	"strings"
	"testing"

	"github.com/pilgrim-cloud/declog/internal/knownbug"
	"github.com/pilgrim-cloud/declog/internal/require"
	"github.com/pilgrim-cloud/declog/terraform"
)

func TestRestrictionOfABucketDoesNotCoverAResourceOfAnotherProviderWithASecret(t *testing.T) {
	checkRestriction := func(marks string) error {
		const user = `"id":"user-1","password":"k7qz2m9xw4vb"`
		text := formatResources(formatResource("postgresql_role.a", "update", user, user+`,"login":true`, `"before_sensitive":`+marks, `"after_sensitive":`+marks))
		text = addConfiguration(strings.Replace(text, "hashicorp/aws", "example/postgresql", 1), "", `{"address":"postgresql_role.a"}`)
		plan := readSavedPlan(t, text, `resource "postgresql_role" "a" { password = var.password }`)
		if change := require.Value(plan.ListChanges(nil))[0]; isRestricted(change, "bucket/invoices") {
			return errors.New("the restriction covers a change that affects " + getDescription(change, "affects"))
		}
		return nil
	}
	require.NoError(t, checkRestriction(`{}`))
	knownbug.ExpectFailure(t, "V4-55", checkRestriction(`{"password":true}`), `affects ["*"`)
}

// The plan has no trace of the sensitive variable that named the topic, and a failed write has removed the mark from the state.
func TestOldNameIsNotLoggedAfterItsSecretSourceHasLeftThePlan(t *testing.T) {
	var violation error
	if strings.Contains(formatLoggedText(readSavedPlan(t, formatResources(formatResource("aws_sns_topic.a", "delete", `"name":"contract"`, "")), "")), "contract") {
		violation = errors.New("the log has the old name")
	}
	knownbug.ExpectFailure(t, "L17", violation, "old name")
}

// An attestor can depend on the absence of the topic, whose ARN the plan has as unknown.
func TestCreationOfATopicAffectsItsARN(t *testing.T) {
	var violation error
	if affects := getDescription(mapLastChange(formatCreation("aws_sns_topic", `"name":"alerts"`, `"arn":true`)), "affects"); !strings.Contains(affects, ":alerts") {
		violation = errors.New("the change affects only " + affects)
	}
	knownbug.ExpectFailure(t, "V5-300", violation, "affects only")
}

func TestPublicValueThatEqualsASecretIsLogged(t *testing.T) {
	text := addSensitiveVariable(formatCreation("aws_sns_topic", `"name":"production"`, ""), "production")
	_, err := readSavedPlan(t, strings.Replace(text, `"root_module":{`, `"root_module":{"resources":[{"address":"aws_sns_topic.a"}],`, 1), `resource "aws_sns_topic" "a" { name = var.stage }`).ListChanges(nil)
	knownbug.ExpectFailure(t, "V4-36", err, "contains a value of var.a")
}

// The shipped policy refuses an access.grant without an expiry, and operators cannot approve a refusal.
func TestNarrowingToAnotherConditionOperatorIsNoNewGrant(t *testing.T) {
	checkNarrowing := func(operator string) error {
		formatValues := func(operator, limit string) string {
			return formatRolePolicy(`{"Effect":"Allow","Action":"s3:GetObject","Resource":"*","Condition":{"` + operator + `":{"aws:MultiFactorAuthAge":` + limit + `}}}`)
		}
		update := `"actions":["update"],"before":` + formatValues("NumericLessThan", "3600") + `,"after":` + formatValues(operator, "600")
		if action := listChanges(t, formatPlan("aws_iam_role_policy", update))[0].GetAction(); action == "access.grant" {
			return errors.New("the narrowing maps to " + action)
		}
		return nil
	}
	require.NoError(t, checkNarrowing("NumericLessThan"))
	knownbug.ExpectFailure(t, "V5-351", checkNarrowing("NumericLessThanEquals"), "maps to access.grant")
}

// The removed block had name = local.names[var.a]. The state has no mark, and the plan has no trace of that index.
func TestOldNameThatASensitiveKeySelectedIsNotLogged(t *testing.T) {
	text := addSensitiveVariable(formatResources(formatResource("aws_sns_topic.a", "delete", `"name":"pool-two"`, "")), "tenant-bravo")
	var violation error
	if strings.Contains(formatLoggedText(readSavedPlan(t, text, `locals { names = { tenant-bravo = "pool-two" } }`)), "pool-two") {
		violation = errors.New("the log has the selected name")
	}
	knownbug.ExpectFailure(t, "L17", violation, "selected name")
}

// checkTextIsNotLogged returns an error if the log would contain text.
func checkTextIsNotLogged(plan *terraform.Plan, text string) error {
	if strings.Contains(formatLoggedText(plan), text) {
		return errors.New("the log contains " + text)
	}
	return nil
}

// The template has name: ${regex("^alpha", sensitive(file("tenant.txt")))}. A saved plan contains neither file.
func TestFallbackOfATemplateThatFailsOnASecretIsNotLogged(t *testing.T) {
	checkArgument := func(argument string) error {
		source := `resource "aws_sns_topic" "a" { name = try(` + argument + `, "not-alpha") }`
		return checkTextIsNotLogged(readSavedPlan(t, formatCreation("aws_sns_topic", `"name":"not-alpha"`, ""), source), "not-alpha")
	}
	require.NoError(t, checkArgument(`regex("^alpha", sensitive(file("tenant.txt")))`))
	knownbug.ExpectFailure(t, "V5-420", checkArgument(`yamldecode(templatefile("settings.yaml", {})).name`), "the log contains not-alpha")
}

// The removed block had name = strrev(data.aws_iam_role.a[0].description), and that description is an unmarked copy of var.a.
func TestEncodedCopyFromADataSourceWithoutValuesIsNotLogged(t *testing.T) {
	const (
		identity      = `"mode":"data","type":"aws_iam_role","provider_name":"registry.terraform.io/hashicorp/aws"`
		instance      = `{"address":"data.aws_iam_role.a[0]",` + identity
		previousState = `{"resources":[{"mode":"data","type":"aws_iam_role","name":"a","instances":[{}]}]}`
		dependent     = `{"address":"aws_sns_topic.a","depends_on":["data.aws_iam_role.a"]}`
	)
	deletion := formatResource("aws_sns_topic.a", "delete", `"name":"tcartnoc"`, "")
	checkPlan := func(t *testing.T, instanceCount, changes, stateResources, previousState string) error {
		text := addMembers(formatResources(changes), `"prior_state":{"values":{"root_module":{"resources":[`+stateResources+`]}}}`)
		text = strings.Replace(addSensitiveVariable(text, "contract"), `"root_module":{"variables"`,
			`"root_module":{"resources":[{"address":"data.aws_iam_role.a",`+identity+`}],"variables"`, 1)
		archive := createArchive(t, text, map[string]string{
			"tfconfig/m-/main.tf": "data \"aws_iam_role\" \"a\" {\ncount = " + instanceCount + "\nname = \"ci\"\n}", "tfstate-prev": previousState,
		})
		return checkTextIsNotLogged(require.Value(archive.ReadPlan(t.Context())), "tcartnoc")
	}
	require.NoError(t, checkPlan(t, "1", deletion, dependent+","+instance+`,"values":{"description":"contract"}}`, previousState))
	t.Run("postponed", func(t *testing.T) {
		changes := deletion + "," + instance + `,"change":{"actions":["read"],"after":{}}}`
		knownbug.ExpectFailure(t, "V5-421", checkPlan(t, "1", changes, dependent, previousState), "the log contains tcartnoc")
	})
	t.Run("disabled in an earlier run", func(t *testing.T) {
		knownbug.ExpectFailure(t, "V5-421", checkPlan(t, "0", deletion, dependent, "{}"), "the log contains tcartnoc")
	})
}

func TestSelectedValueIsNotLoggedThroughTagsAll(t *testing.T) {
	checkAttribute := func(attribute string) error {
		text := addSensitiveVariable(formatCreation("aws_sns_topic", `"name":"pool-two"`, ""), "tenant-bravo")
		return checkTextIsNotLogged(readSavedPlan(t, text, `resource "aws_sqs_queue" "a" { tags = { pool = local.names[var.a] } }
			resource "aws_sns_topic" "a" { name = aws_sqs_queue.a.`+attribute+`.pool }`), "pool-two")
	}
	require.NoError(t, checkAttribute("tags"))
	knownbug.ExpectFailure(t, "V5-422", checkAttribute("tags_all"), "the log contains pool-two")
}

func TestSelectedRegionOfAProviderIsNotLogged(t *testing.T) {
	checkSource := func(source string) error {
		text := addSensitiveVariable(formatCreation("aws_sns_topic", `"name":"alerts","region":"ap-south-1"`, ""), "tenant-bravo")
		return checkTextIsNotLogged(readSavedPlan(t, text, source), "ap-south-1")
	}
	require.NoError(t, checkSource(`resource "aws_sns_topic" "a" { region = local.regions[var.a] }`))
	knownbug.ExpectFailure(t, "V5-422", checkSource(`provider "aws" { region = local.regions[var.a] }
		resource "aws_sns_topic" "a" { name = "alerts" }`), "the log contains ap-south-1")
}

func TestAbsenceOfAMemberInADecodedSecretIsNotLogged(t *testing.T) {
	checkObject := func(object string) error {
		text := addSensitiveVariable(formatCreation("aws_sns_topic", `"name":"lacks-alpha"`, ""), `{\"bravo\":\"k7qz2m9xw4vb\"}`)
		return checkTextIsNotLogged(readSavedPlan(t, text, `locals { contracts = jsondecode(var.a) }
			resource "aws_sns_topic" "a" { name = can(`+object+`.alpha) ? "has-alpha" : "lacks-alpha" }`), "lacks-alpha")
	}
	require.NoError(t, checkObject("jsondecode(var.a)"))
	knownbug.ExpectFailure(t, "V5-423", checkObject("local.contracts"), "the log contains lacks-alpha")
}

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
	knownbug.ExpectFailure(t, "V5-424", checkName("one(aws_launch_template.a[*].name)"), "can depend on var.a")
}

// The removed block had name = data.TYPE.a.name, and that data source had a sensitive argument.
func TestOldNameFromARemovedServicePrincipalIsNotLogged(t *testing.T) {
	checkSourceType := func(sourceType string) error {
		text := addMembers(formatResources(formatResource("aws_sns_topic.a", "delete", `"name":"contract"`, "")),
			`"prior_state":{"values":{"root_module":{"resources":[{"address":"aws_sns_topic.a","depends_on":["data.`+sourceType+`.a"]}]}}}`)
		return checkTextIsNotLogged(readSavedPlan(t, text, ""), "contract")
	}
	require.NoError(t, checkSourceType("aws_sqs_queue"))
	knownbug.ExpectFailure(t, "V5-421", checkSourceType("aws_service_principal"), "the log contains contract")
}

func TestRegionThatAProviderComputesFromASecretIsNotLogged(t *testing.T) {
	checkSecret := func(secret string) error {
		text := addSensitiveVariable(formatCreation("aws_sns_topic", `"name":"alerts","region":"ca-central-1"`, ""), secret)
		text = strings.Replace(text, `"root_module":{`, `"root_module":{"resources":[{"address":"aws_sns_topic.a"}],`, 1)
		return checkTextIsNotLogged(readSavedPlan(t, text, `provider "aws" { region = trimsuffix(var.a, "a") }
			resource "aws_sns_topic" "a" { name = "alerts" }`), "ca-central-1")
	}
	require.NoError(t, checkSecret("ca-central-1"))
	knownbug.ExpectFailure(t, "V5-422", checkSecret("ca-central-1a"), "the log contains ca-central-1")
}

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
			knownbug.ExpectFailure(t, "V5-424", checkModuleName(t, name), "can depend on module."+name)
		})
	}
}

// The log has only a digest of an sts:ExternalId.
func TestSelectorInAnExternalIDIsNotRefused(t *testing.T) {
	checkValue := func(expression string) error {
		text := addSensitiveVariable(formatCreation("aws_iam_role", `"name":"vendor","assume_role_policy":"{\"Statement\":[]}"`, ""), "k7qz2m9xw4vb")
		_, err := readSavedPlan(t, text, `data "aws_iam_policy_document" "a" {
				statement {
					condition {
						variable = "sts:ExternalId"
						values   = [`+expression+`]
					}
				}
			}
			resource "aws_iam_role" "a" { assume_role_policy = data.aws_iam_policy_document.a.json }`).ListChanges(nil)
		return err
	}
	require.NoError(t, checkValue("jsondecode(var.a).token"))
	knownbug.ExpectFailure(t, "V5-424", checkValue(`try(jsondecode(var.a).token, "")`), "can depend on var.a")
}

func TestRemoteStateThatNeverHadAnInstanceIsNoSecret(t *testing.T) {
	checkSourceType := func(sourceType string) error {
		text := addMembers(formatResources(formatResource(`aws_sns_topic.a["billing"]`, "delete", `"name":"billing"`, "")),
			`"prior_state":{"values":{"root_module":{"resources":[{"address":"aws_sns_topic.a[\"billing\"]","depends_on":["data.`+sourceType+`.a"]}]}}},
			"configuration":{"root_module":{"resources":[{"address":"data.`+sourceType+`.a","mode":"data","type":"`+sourceType+`"}]}}`)
		archive := createArchive(t, text, map[string]string{"tfconfig/m-/main.tf": `data "` + sourceType + `" "a" { count = 0 }`, "tfstate-prev": "{}"})
		_, err := require.Value(archive.ReadPlan(t.Context())).ListChanges(nil)
		return err
	}
	require.NoError(t, checkSourceType("aws_vpc"))
	knownbug.ExpectFailure(t, "V5-424", checkSourceType("terraform_remote_state"), "can derive from data.terraform_remote_state.a.outputs")
}

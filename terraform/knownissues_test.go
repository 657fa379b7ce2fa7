package terraform_test

import (
	"errors"
	"strings"
	"testing"

	"github.com/pilgrim-cloud/declog/internal/knownbug"
	"github.com/pilgrim-cloud/declog/internal/require"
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

// V5-300: an attestor can depend on the absence of the object, whose ARN the plan has as unknown.
func TestCreationOfAnObjectAffectsItsARN(t *testing.T) {
	checkType := func(resourceType, suffix string) error {
		if affects := getDescription(mapLastChange(formatCreation(resourceType, `"name":"alerts"`, `"arn":true`)), "affects"); !strings.Contains(affects, suffix) {
			return errors.New("the change affects only " + affects)
		}
		return nil
	}
	require.NoError(t, checkType("aws_sns_topic", ":alerts"))
	knownbug.ExpectFailure(t, "V5-300", checkType("aws_ecs_cluster", ":cluster/alerts"), "affects only")
}

func TestPublicValueThatEqualsASecretIsLogged(t *testing.T) {
	text := addSensitiveVariable(formatCreation("aws_sns_topic", `"name":"production"`, ""), "production")
	_, err := readSavedPlan(t, strings.Replace(text, `"root_module":{`, `"root_module":{"resources":[{"address":"aws_sns_topic.a"}],`, 1), `resource "aws_sns_topic" "a" { name = var.stage }`).ListChanges(nil)
	knownbug.ExpectFailure(t, "V4-36", err, "contains a value of var.a")
}

// The shipped policy refuses an access.grant without an expiry, and operators cannot approve a refusal.
func TestNarrowingToAnotherConditionOperatorIsNoNewGrant(t *testing.T) {
	const condition = `"StringNotEquals":{"aws:RequestedRegion":"us-east-1"}`
	require.NoError(t, checkNarrowing(t, condition, `"StringNotEquals":{"aws:RequestedRegion":["us-east-1","us-east-2"]}`))
	knownbug.ExpectFailure(t, "V5-351", checkNarrowing(t, condition, `"StringEquals":{"aws:RequestedRegion":"eu-west-1"}`), "maps to access.grant")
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
	knownbug.ExpectFailure(t, "V5-456", checkSourceType("aws_ssm_parameter"), "can derive from data.aws_ssm_parameter.a")
}

// The template has ${names[sensitive(file("tenant.txt"))]}. A saved plan contains neither file.
func TestNameThatATemplateSelectsWithItsOwnSecretIsNotLogged(t *testing.T) {
	checkName := func(expression string) error {
		return checkTextIsNotLogged(readSavedPlan(t, formatCreation("aws_sns_topic", `"name":"pool-two"`, ""), `resource "aws_sns_topic" "a" { name = `+expression+` }`), "pool-two")
	}
	require.NoError(t, checkName(`local.names[sensitive(file("tenant.txt"))]`))
	knownbug.ExpectFailure(t, "V5-453", checkName(`templatefile("name.tpl", { names = local.names })`), "the log contains")
}

// Each plan would have another instance, argument or name with another secret.
func TestAbsenceThatASecretDeterminesIsNotLogged(t *testing.T) {
	text := addSensitiveVariable(formatCreation("aws_sns_topic", `"name":"alerts"`, ""), "tenant-bravo")
	for _, arguments := range []string{
		`count = var.a == "tenant-bravo" ? 1 : 0`,
		`kms_key_id = { tenant-alpha = "key", tenant-bravo = null }[var.a]`,
		`name = merge({ name = "alerts" }, var.a == "tenant-alpha" ? { name = "alpha" } : local.null_value).name`,
	} {
		plan := readSavedPlan(t, text, `resource "aws_sns_topic" "a" { `+arguments+` }`)
		knownbug.ExpectFailure(t, "V5-454", checkTextIsNotLogged(plan, "alerts"), "the log contains")
	}
}

func TestRegionFromATemplateWithoutASecretIsNotRefused(t *testing.T) {
	checkSettings := func(expression string) error {
		_, err := readSavedPlan(t, formatCreation("aws_sns_topic", `"name":"alerts","region":"eu-west-1"`, ""), `provider "aws" { region = yamldecode(`+expression+`).region }`).ListChanges(nil)
		return err
	}
	require.NoError(t, checkSettings(`file("settings.yaml")`))
	knownbug.ExpectFailure(t, "V5-456", checkSettings(`templatefile("settings.yaml", {})`), "can derive its region")
}

func TestSiblingOfAMemberIsNotReadThroughASecondReference(t *testing.T) {
	checkObject := func(object string) error {
		text := addSensitiveVariable(formatCreation("aws_sns_topic", `"name":"web"`, ""), "k7qz2m9xw4vb")
		_, err := readSavedPlan(t, text, `locals {
				database = { name = "web", password = var.a }
				alias    = local.database
			}
			resource "aws_sns_topic" "a" { name = try(`+object+`.name, "web") }`).ListChanges(nil)
		return err
	}
	require.NoError(t, checkObject("local.database"))
	knownbug.ExpectFailure(t, "V5-457", checkObject("local.alias"), "can depend on var.a")
}

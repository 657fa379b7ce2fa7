package terraform_test

import (
	"errors"
	"strings"
	"testing"

	"github.com/pilgrim-cloud/declog/internal/knownbug"
	"github.com/pilgrim-cloud/declog/internal/require"
	"github.com/pilgrim-cloud/declog/terraform"
)

// The file system has grown after the plan, so a backup from the reference time lacks data.
func TestDeletionIsBlockedIfItsStoreHasGainedData(t *testing.T) {
	const arn = `"arn":"arn:aws:elasticfilesystem:r:1:file-system/fs-1"`
	const prior = arn + `,"size_in_bytes":[{"value":1}]`
	write := newWrite("aws_efs_file_system", prior, "")
	write.ReadObject = func(string) (object, error) { return parseObject(arn + `,"size_in_bytes":[{"value":2}]`), nil }
	var violation error
	if step, err := createApplication(t, "", formatResource("aws_efs_file_system.a", "delete", prior, "")).BeginWrite(write); err == nil && step.Workspace == nil {
		violation = errors.New("the decision on the plan covers the deletion of later data")
	}
	knownbug.ExpectFailure(t, "L13", violation, "deletion of later data")
}

// Terraform creates the replacement of b first, and then deletes the old b.
func TestDeletionFollowsTheCreationOfEitherOfTwoEqualReplacements(t *testing.T) {
	formatRule := func(groupID string) string {
		return strings.Replace(formatIngress("10.0.0.0/8", 22, 22), "sg-1", groupID, 1)
	}
	source, _ := formatDeferredRules("a", "b")
	application := createApplication(t, source, formatResource(ruleType+".a", "create,delete", formatRule("sg-1"), formatRule(""), unknownGroup),
		formatResource(ruleType+".b", "create,delete", formatRule("sg-2"), formatRule(""), unknownGroup))
	applyWrite(application, newRuleWrite("sg-4"))
	_, err := application.BeginWrite(newWrite(ruleType, formatRule("sg-2"), ""))
	knownbug.ExpectFailure(t, "V4-6", err, "the plan has no operation delete")
}

func TestNullVariableIsNoUnknownValue(t *testing.T) {
	text := addMembers(formatCreation("aws_sns_topic", `"region":"r"`, `"name":true`), `"variables":{"name":{"value":null}}`)
	_, err := readSavedPlan(t, text, "variable \"name\" {}\n"+`resource "aws_sns_topic" "a" { name = var.name }`).ListChanges(nil)
	knownbug.ExpectFailure(t, "V4-7", err, "attribute name is "+terraform.ErrUnknownValue.Error())
}

func TestPublicMemberOfALocalValueDoesNotDeriveFromItsSecrets(t *testing.T) {
	text := formatCopyPlan("aws_sns_topic", "create", "", `"name":"alerts"`, stateWithCopy)
	listChanges := func(otherMember string) error {
		_, err := readSavedPlan(t, text, `locals { settings = { name = "alerts", other = `+otherMember+` } }
			resource "aws_sns_topic" "a" { name = local.settings.name }`).ListChanges(nil)
		return err
	}
	require.NoError(t, listChanges(`"public"`))
	knownbug.ExpectFailure(t, "V4-36", listChanges("data.aws_sqs_queue.b[0].arn"), "can derive")
}

func TestRestrictionOfAServiceDoesNotCoverAnotherOneInItsCluster(t *testing.T) {
	const prefix = "arn:aws:ecs:r:" + otherAccount + ":service/"
	const service = `"arn":"` + prefix + `main/web","cluster":"main","name":"web"`
	workspace := require.Value(terraform.CreateWorkspace(t.TempDir(), parsePlan(formatUpdate("aws_ecs_service", service, service+`,"desired_count":2`))))
	require.NoError(t, workspace.CheckRestrictions(newRestrictedState(prefix+"other/payments")))
	knownbug.ExpectFailure(t, "V4-37", workspace.CheckRestrictions(newRestrictedState(prefix+"main/payments")), "its attribute cluster can name")
}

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

// An import block took the ID from a secret output in an earlier plan.
func TestImportedIDIsNotLoggedByALaterUpdate(t *testing.T) {
	text := formatCopyPlan("aws_instance", "update", `"id":"contract"`, `"id":"contract","ami":"a"`, formatRemoteState(""))
	var violation error
	if strings.Contains(formatLoggedText(readSavedPlan(t, text, "")), "contract") {
		violation = errors.New("the log has the imported ID")
	}
	knownbug.ExpectFailure(t, "V5-181", violation, "imported ID")
}

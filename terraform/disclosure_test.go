package terraform_test

import (
	"errors"
	"fmt"
	"slices"
	"strings"
	"testing"

	"github.com/pilgrim-cloud/declog/internal/require"
	pb "github.com/pilgrim-cloud/declog/proto/declog/v1"
	"github.com/pilgrim-cloud/declog/terraform"
	"github.com/pilgrim-cloud/declog/terraform/disclosure"
)

// getMissingLines fails the test unless err is nil or has missing lines.
func getMissingLines(t *testing.T, err error) []disclosure.Line {
	t.Helper()
	if missing, isMissing := errors.AsType[*disclosure.MissingLinesError](err); isMissing {
		return missing.Lines
	}
	require.NoError(t, err)
	return nil
}

// listMissingLines sets the disclosure file of plan to text.
func listMissingLines(t *testing.T, plan *terraform.Plan, text string) []disclosure.Line {
	t.Helper()
	changes, err := setDisclosure(plan, text).ListChanges(nil)
	if err != nil && changes != nil {
		t.Errorf("ListChanges returns the changes %v with the error %v", changes, err)
	}
	return getMissingLines(t, err)
}

func omitLines(lines []disclosure.Line, text string) []disclosure.Line {
	return slices.DeleteFunc(slices.Clone(lines), func(line disclosure.Line) bool {
		return strings.Contains(line.Address+" "+line.Attribute+" "+line.Value, text)
	})
}

// checkEachLineIsNeeded requires that the printed lines permit the plan, and that no proper subset of them does.
func checkEachLineIsNeeded(t *testing.T, plan *terraform.Plan) (lines []disclosure.Line) {
	t.Helper()
	lines = listMissingLines(t, plan, "")
	for index, line := range lines {
		remaining := disclosure.FormatLines(slices.Delete(slices.Clone(lines), index, index+1))
		if missing := listMissingLines(t, plan, remaining); !slices.Equal(missing, []disclosure.Line{line}) {
			t.Errorf("without the line %+v, the missing ones are %+v", line, missing)
		}
	}
	if missing := listMissingLines(t, plan, disclosure.FormatLines(lines)); missing != nil {
		t.Errorf("with the printed lines, %+v are still missing", missing)
	}
	return lines
}

// checkTextNeedsALine requires that the plan passes with its printed lines, and logs nothing without those that have
// text.
func checkTextNeedsALine(t *testing.T, plan *terraform.Plan, text string) {
	t.Helper()
	lines := checkEachLineIsNeeded(t, plan)
	if listMissingLines(t, plan, disclosure.FormatLines(omitLines(lines, text))) == nil {
		t.Errorf("no line has %q, and the plan logs %s", text, formatLoggedText(plan))
	}
}

func TestEachKindOfChangeNeedsExactlyItsPrintedLines(t *testing.T) {
	for name, test := range mappingCases {
		t.Run(name, func(t *testing.T) {
			plan := parsePlan(formatPlan(test.resourceType, test.change))
			expected := formatLoggedText(plan)
			if lines := checkEachLineIsNeeded(t, plan); len(lines) == 0 != (len(test.expected) == 0) {
				t.Errorf("the lines are %+v for the changes %q", lines, test.expected)
			}
			if actual := formatLoggedText(plan); actual != expected {
				t.Errorf("the plan logs %s, expected %s", actual, expected)
			}
		})
	}
}

func TestPlanWithoutADisclosureFileLogsNothing(t *testing.T) {
	plan := parsePlan(formatCreation("aws_sns_topic", `"name":"alerts"`, ""))
	plan.Disclosure = nil
	directory := t.TempDir()
	if workspace, err := terraform.CreateWorkspace(directory, plan); workspace != nil ||
		getMissingLines(t, err) == nil {
		t.Errorf("CreateWorkspace returns %v and the error %v, expected missing lines", workspace, err)
	}
	plan.AllowsAnyAge = true // A result has nothing from the plan, and must be recorded.
	require.Value(terraform.OpenWorkspace(directory, plan))
}

// These plans equal those in which a secret has determined the text, by the way that each name states.
func TestTextFromAnUnmarkedSecretIsNotLoggedWithoutItsLine(t *testing.T) {
	const store = `"name":"pool-two","id":"pool-two","arn":"arn:aws:logs:r:` + otherAccount + `:log-group:pool-two"`
	const groupType = "aws_cloudwatch_log_group"
	formatChange := func(resourceType, actions, before, after string, members ...string) string {
		return formatResources(formatResource(resourceType+".a", actions, before, after, members...))
	}
	setProvider := func(text, name string) string { return strings.Replace(text, "hashicorp/aws", name, 1) }
	formatPolicy := func(statement string) string { return fmt.Sprintf(`"policy":%q`, `{"Statement":[`+statement+`]}`) }
	topic, rule := formatCreation("aws_sns_topic", `"name":"pool-two"`, ""), formatIngress("10.217.0.0/16", 22, 22)
	deletion, grant := formatChange("aws_sns_topic", "delete", store, ""), formatNamedPolicy(readGrant)
	for name, test := range map[string]struct{ plan, text string }{
		"L17: old name whose source has left the plan": {deletion, "pool-two"},
		"L17: old name that a sensitive key selected":  {addSensitiveVariable(deletion, "tenant-bravo"), "pool-two"},
		"L17: deleted data store":                      {formatChange(groupType, "delete", store, ""), "pool-two"},
		"L17: replaced data store": {formatChange(groupType, "delete,create", store, `"name_prefix":"a"`,
			`"after_unknown":{"name":true,"id":true,"arn":true}`), "pool-two"},
		"L17: removed rule": {formatChange(ruleType, "delete", rule, ""), "10.217."},
		"L17: replaced rule": {formatChange(ruleType, "update", rule, formatIngress("10.1.0.0/16", 22, 22)),
			"10.217."},
		"L17: old principal": {formatChange("aws_iam_role_policy", "delete",
			strings.Replace(grant, `"ci"`, `"pool-two"`, 1), ""), "pool-two"},
		"L17: old instance key": {strings.Replace(formatChange("aws_sns_topic", "delete", `"name":"t"`, ""), `.a"`,
			`.a[\"pool-two\"]"`, 1), "pool-two"},
		"L17: previous address": {strings.Replace(formatUpdate("aws_sns_topic", `"name":"t"`, `"name":"u"`),
			`"address"`, `"previous_address":"aws_sns_topic.b[\"pool-two\"]","address"`, 1), "pool-two"},
		"V5-181: imported ID": {formatChange("aws_instance", "update", `"id":"pool-two"`,
			`"id":"pool-two","ami":"a"`, `"importing":{"id":"pool-two"}`), "pool-two"},
		"V5-204: kept name": {formatUpdate(groupType, store, store+`,"retention_in_days":30`), "pool-two"},
		"V5-204: kept role": {formatUpdate("aws_iam_role", store,
			store+`,"inline_policy":[{"name":"a",`+formatPolicy(readGrant)+`}]`), "role/pool-two"},
		"V5-453: template":      {topic, "pool-two"},
		"V5-301, V5-451: index": {addSensitiveVariable(topic, "tenant-bravo"), "pool-two"},
		"Y5, CB7: encoded copy": {addSensitiveVariable(formatCreation("aws_sns_topic", `"name":"Y29udHJhY3Q"`, ""),
			"contract"), "Y29udHJhY3Q"},
		"Y5: cut copy": {addSensitiveVariable(formatCreation("aws_sns_topic", `"name":"contr"`, ""),
			"contract"), "contr"},
		"Y5: short copy": {addSensitiveVariable(formatCreation("aws_sns_topic", `"name":"a-x7"`, ""), "x7"),
			"x7"},
		"derived boolean": {formatCreation("aws_sns_topic", `"fifo_topic":false`, ""), "fifo_topic"},
		"derived module key": {strings.Replace(topic, `"aws_sns_topic.a"`, `"module.m[\"3f2a\"].aws_sns_topic.a"`,
			1), "3f2a"},
		"derived condition key": {formatCreation("aws_iam_policy",
			formatPolicy(`{"Condition":{"Null":{"saml:pool-two":true}}}`), ""), "pool-two"},
		"derived nested block": {formatCreation("aws_lb_listener_rule", `"action":[{"type":"forward"}]`, ""),
			"forward"},
		"derived ID": {setProvider(formatChange("local_file", "delete",
			`"content":"contract","id":"Y29udHJhY3Q"`, "", `"before_sensitive":{"content":true}`), "hashicorp/local"), "Y29udHJhY3Q"},
		"V5-422: unlisted in ARN": {formatUpdate("aws_ecs_task_definition",
			`"arn":"arn:aws:ecs:r:1:task-definition/pool-two:1"`, `"tags":{"a":"b"}`), "pool-two"},
		"V5-422: Kubernetes name": {setProvider(formatCreation("kubernetes_config_map",
			`"metadata":[{"name":"pool-two"}]`, ""), "hashicorp/kubernetes"), "pool-two"},
		"V5-422: region":          {formatCreation("aws_sns_topic", `"region":"ap-south-1"`, ""), "ap-south-1"},
		"V5-422, V5-450: account": {topic, otherAccount},
		"V5-454: count":           {strings.Replace(topic, `"aws_sns_topic.a"`, `"aws_sns_topic.a[0]"`, 1), "a[0]"},
		"V5-454: null argument": {formatCreation("aws_sns_topic", `"name":"a","kms_key_id":null`, ""),
			"unset new.kms_key_id"},
		"V5-454: null in a block": {formatCreation("aws_lb_listener_rule", `"action":[{"type":"a","order":null}]`, ""),
			"unset new.action.order"},
		"V5-454: set argument": {formatCreation("aws_sns_topic", `"display_name":"a"`, ""),
			"digest new.display_name"},
		"asserted restriction": {formatCreation("aws_sns_topic", `"tags":{"Status":"legal hold"}`, ""),
			"legal hold"},
		"value in the evidence": {formatCreation("aws_sns_topic", `"name":"pool-two`+strings.Repeat(" a", 4096)+`"`,
			""), "new.name"},
	} {
		t.Run(name, func(t *testing.T) { checkTextNeedsALine(t, readSavedPlan(t, test.plan, ""), test.text) })
	}
}

// V5-454.
func TestLineOfAValueDoesNotPermitItsAbsence(t *testing.T) {
	readPlan := func(key string) *terraform.Plan {
		return parsePlan(formatCreation("aws_sns_topic", `"name":"alerts","kms_key_id":`+key, ""))
	}
	reviewed := disclosure.FormatLines(listMissingLines(t, readPlan(`"key"`), ""))
	const expected = "\n[['aws_sns_topic.a']]\nunset = 'new.kms_key_id'\n"
	if actual := disclosure.FormatLines(listMissingLines(t, readPlan("null"), reviewed)); actual != expected {
		t.Errorf("the missing lines are %s, expected %s", actual, expected)
	}
}

// V4-55, V5-424, V5-456, V5-457 and V5-459.
func TestPublicValueBesideASecretPassesWithItsPrintedLines(t *testing.T) {
	topic := addSensitiveVariable(formatCreation("aws_sns_topic", `"name":"web","region":"eu-west-1"`, ""),
		"k7qz2m9xw4vb")
	formatDeletion := func(sourceType string) string {
		return addMembers(formatResources(formatResource(`aws_sns_topic.a["web"]`, "delete", `"name":"web"`, "")),
			fmt.Sprintf(
				`"prior_state":{"values":{"root_module":{"resources":[{"address":"aws_sns_topic.a[\"web\"]","depends_on":["data.%s.a"]}]}}},
			"configuration":{"root_module":{"resources":[{"address":"data.%[1]s.a","mode":"data","type":%[1]q}]}}`, sourceType))
	}
	database := addMembers(topic, `"prior_state":{"values":{"root_module":{"resources":[{"address":"aws_db_instance.a[0]",
		"mode":"managed","type":"aws_db_instance","values":{"password":"k7qz2m9xw4vb"},"sensitive_values":{"password":true}}]}}}`)
	role := formatCreation("aws_iam_role", `"name":"web","assume_role_policy":"{\"Statement\":[]}"`, "")
	for name, test := range map[string]struct{ plan, source string }{
		"V5-424: external ID": {addSensitiveVariable(role, "k7qz2m9xw4vb"), `data "aws_iam_policy_document" "a" {
				statement {
					condition {
						variable = "sts:ExternalId"
						values   = [try(jsondecode(var.a).token, "")]
					}
				}
			}
			resource "aws_iam_role" "a" { assume_role_policy = data.aws_iam_policy_document.a.json }`},
		"V5-424: remote state": {formatDeletion("terraform_remote_state"),
			`data "terraform_remote_state" "a" { count = 0 }`},
		"V5-456: parameter": {formatDeletion("aws_ssm_parameter"), `data "aws_ssm_parameter" "a" { count = 0 }`},
		"V5-456: template":  {topic, `provider "aws" { region = yamldecode(templatefile("settings.yaml", {})).region }`},
		"V5-457": {topic, `locals {
				database = { name = "web", password = var.a }
				alias    = local.database
			}
			resource "aws_sns_topic" "a" { name = try(local.alias.name, "web") }`},
		"V5-459": {database, `resource "aws_db_instance" "a" { count = 1 }
			resource "aws_sqs_queue" "counted" { count = length(aws_db_instance.a) }
			resource "aws_sns_topic" "a" { name = length(aws_sqs_queue.counted) }`},
	} {
		t.Run(name, func(t *testing.T) { checkTextNeedsALine(t, readSavedPlan(t, test.plan, test.source), "web") })
	}
}

// V4-55.
func TestRestrictionOfABucketDoesNotCoverAResourceOfAnotherProviderWithASecret(t *testing.T) {
	const user, marks = `"id":"user-1","password":"k7qz2m9xw4vb"`, `_sensitive":{"password":true}`
	text := formatResources(formatResource("postgresql_role.a", "update", user, user+`,"login":true`, `"before`+marks,
		`"after`+marks))
	text = addConfiguration(strings.Replace(text, "hashicorp/aws", "example/postgresql", 1), "",
		`{"address":"postgresql_role.a"}`)
	plan := readSavedPlan(t, text, `resource "postgresql_role" "a" { password = var.password }`)
	const expected = "affects = 'user-1' # Warning: the provider can have computed it from a sensitive argument"
	if lines := disclosure.FormatLines(checkEachLineIsNeeded(t, plan)); !strings.Contains(lines, expected) {
		t.Errorf("the lines are %s, expected %s", lines, expected)
	}
	if change := require.Value(plan.ListChanges(nil))[0]; isRestricted(change, "bucket/invoices") {
		t.Errorf("the restriction covers a change that affects %s", getDescription(change, "affects"))
	}
}

// V4-36.
func TestCopyIsLoggedOnlyIfALineOfItsResourceSpellsItOut(t *testing.T) {
	text := addSensitiveVariable(formatCreation("aws_sns_topic", `"name":"production-alerts"`, `"arn":true`),
		"production")
	text = strings.Replace(text, `"root_module":{`, `"root_module":{"resources":[{"address":"aws_sns_topic.a"}],`, 1)
	plan := readSavedPlan(t, text, `resource "aws_sns_topic" "a" { name = "${var.stage}-alerts" }`)
	const wide = "[['*']]\n'*' = '*'\n"
	for _, file := range []string{
		"", wide, wide + "'new.name' = 'prod*-alerts'", wide + "[['aws_sns_topic.b']]\n'new.name' = 'production'",
	} {
		_, err := setDisclosure(plan, file).ListChanges(nil)
		if !errors.Is(err, terraform.ErrSensitiveValue) ||
			strings.Contains(fmt.Sprintf("%v %#[1]v", err), "production") {
			t.Errorf("with the file %q, the error is %v, expected ErrSensitiveValue without the value", file, err)
		}
	}
	const written = "[['aws_sns_topic.a']]\n'new.name' = 'production-alerts'"
	printed := disclosure.FormatLines(listMissingLines(t, plan, written))
	if logged := formatLoggedText(setDisclosure(plan, written+printed)); !strings.Contains(logged,
		":production-alerts") {
		t.Errorf("the plan logs %s, expected the ARN of the topic", logged)
	}
}

func TestMarkedValueIsRefusedEvenWithItsLine(t *testing.T) {
	text := formatResources(formatResource("aws_sns_topic.a", "create", "", `"name":"contract"`,
		`"after_sensitive":{"name":true}`))
	plan := readSavedPlan(t, addConfiguration(text, "", `{"address":"aws_sns_topic.a"}`),
		`resource "aws_sns_topic" "a" { name = var.a }`)
	_, err := setDisclosure(plan, "[['*']]\n'*' = ['*', 'contract']").ListChanges(nil)
	checkSensitiveError(t, err, true, "a marked name")
}

func TestMissingLinesWarnOfPossibleCopiesAndWithholdSecrets(t *testing.T) {
	formatTopic := func(name string) string {
		return formatCopyPlan("aws_sns_topic", "create", "", `"name":"`+name+`"`, `"errored":false`)
	}
	const remoteState = `"prior_state":{"values":{"root_module":{"resources":[{"address":"data.terraform_remote_state.b",
		"mode":"data","type":"terraform_remote_state","values":{"outputs":{"tenant":"contract"}}}]}}}`
	credential := formatResources(formatResource(`aws_sns_topic.a["postgres://a:example-value@db"]`, "create", "",
		`"name":"a"`))
	for _, test := range []struct{ plan, expected, hidden string }{
		{addMembers(formatTopic("a-x7"), formatSensitiveOutput(`"x7"`, "")),
			"'a-x7' # Warning: it can contain a value of output.a", ""},
		{addMembers(formatTopic("abravoz"), formatSensitiveOutput(`"bravo"`, "")),
			"'abravoz' # Warning: it can contain", ""},
		{addMembers(formatTopic("a-contract"), remoteState),
			"# Warning: it contains data.terraform_remote_state.b.outputs.tenant", ""},
		{addMembers(formatTopic("a"), formatSensitiveOutput(`"has no mapping"`, "")), "# gaps: a value is withheld",
			"has no mapping"},
		{strings.Replace(addSensitiveVariable(formatCreation("aws_sns_topic", `"name":"contract"`, ""), ""),
			`"value":""`, `"value":{"contract":true}`, 1),
			"'contract' # Warning: it contains a key of var.a", ""},
		{credential, "an instance key holds a credential", "example-value"},
	} {
		lines := disclosure.FormatLines(listMissingLines(t, readSavedPlan(t, test.plan, ""), ""))
		if !strings.Contains(lines, test.expected) || test.hidden != "" && strings.Contains(lines, test.hidden) {
			t.Errorf("the lines are %s, expected %q and not %q", lines, test.expected, test.hidden)
		}
	}
}

func TestCopyInAnyPartOfAChangeIsRefusedDespiteAWildcard(t *testing.T) {
	formatPolicy := func(document string) string {
		return formatCopyPlan("aws_iam_policy", "create", "", fmt.Sprintf(`"policy":%q`, document), `"errored":false`)
	}
	topic := formatCopyPlan("aws_sns_topic", "create", "", `"name":"x7"`, `"errored":false`)
	for secret, text := range map[string]string{
		"x7":            topic,
		`con\"tract`:    formatResources(formatResource(`aws_sns_topic.a["con\"tract"]`, "create", "", `"name":"a"`)),
		"saml:contract": formatPolicy(`{"Statement":[{"Condition":{"StringEquals":{"saml:contract":"a"}}}]}`),
		"operator":      formatPolicy(`{"Statement":[{"Condition":{"Operator":{"a":"a"}}}]}`),
		"member":        formatPolicy(`{"Statement":[],"member":1}`),
		ownAccount: formatResources(formatResource("aws_security_group.a", "delete",
			`"arn":"arn:aws:ec2:r:`+ownAccount+`:sg"`, "")),
	} {
		_, err := parsePlan(addMembers(text, formatSensitiveOutput(`"`+secret+`"`, ""))).ListChanges(nil)
		checkSensitiveError(t, err, true, secret)
	}
}

// One sensitive operand marks all conditions of the statement.
func TestSensitiveExternalIDIsHiddenAndASensitiveConditionKeyIsRefused(t *testing.T) {
	const document = `{"Statement":[{"Action":"sts:AssumeRole","Condition":{"StringEquals":{"sts:ExternalId":"contract"}}}]}`
	const state = `"prior_state":{"values":{"root_module":{"resources":[{"address":"data.aws_iam_policy_document.b",
		"mode":"data","type":"aws_iam_policy_document","sensitive_values":{"statement":[{"condition":true}]},
		"values":{"statement":[{"condition":[{"test":"StringEquals","variable":"sts:ExternalId","values":["contract"]}]}]}}]}}}`
	role := formatCopyPlan("aws_iam_role", "create", "", fmt.Sprintf(`"assume_role_policy":%q`, document), state)
	const source = `locals { condition = { test = "StringEquals", variable = %s } }`
	checkError(t, readSavedPlan(t, role, fmt.Sprintf(source, `sensitive(file("key.txt"))`)), "contains a value of")
	plan := readSavedPlan(t, role, fmt.Sprintf(source, `"sts:ExternalId"`))
	if text := disclosure.FormatLines(checkEachLineIsNeeded(t, plan)) + formatLoggedText(plan); strings.Contains(text,
		"contract") {
		t.Errorf("the lines or the log have the external ID: %s", text)
	}
}

func TestAddressOfAnExemptResourceNeedsALine(t *testing.T) {
	formatKey := func(key string) string {
		text := strings.Replace(formatCreation("aws_vpc", `"cidr_block":"10.0.0.0/16"`, ""), `vpc.a"`,
			`vpc.a[\"`+key+`\"]"`, 1)
		return addMembers(text, formatSensitiveOutput(`"contract"`, ""))
	}
	plan, copied := parsePlan(formatKey("pool-two")), parsePlan(formatKey("contract"))
	plan.Exemptions = &pb.ExemptionList{Exemptions: []*pb.Exemption{
		{Provider: "hashicorp/aws", ResourceTypes: []string{"*"}, Operations: []string{"create"},
			Attributes: []string{"*"}},
	}}
	const expected = "\n[['aws_vpc.a[\"pool-two\"]']]\nexempt = 'true'\n"
	if actual := disclosure.FormatLines(checkEachLineIsNeeded(t, plan)); actual != expected {
		t.Errorf("the lines are %s, expected %s", actual, expected)
	}
	copied.Exemptions = plan.Exemptions
	checkError(t, copied, "an instance key contains")
}

// readDeferredTopics returns a plan that creates topics whose names are unknown.
func readDeferredTopics(t *testing.T, names ...string) *terraform.Plan {
	var resources []string
	var source string
	for _, name := range names {
		resources = append(resources, formatResource("aws_sns_topic."+name, "create", "", `"region":"r"`,
			`"after_unknown":{"name":true}`))
		source += fmt.Sprintf("resource \"aws_sns_topic\" %q { name = try(md5(\"${var.a}${uuid()}\")) }\n", name)
	}
	return readSavedPlan(t, formatResources(resources...), source)
}

func writeTopic(t *testing.T, plan *terraform.Plan, file, name string) error {
	application := require.Value(terraform.CreateApplication(t.TempDir(), setDisclosure(plan, file)))
	_, err := application.BeginWrite(newWrite("aws_sns_topic", "", `"region":"r","name":"`+name+`"`))
	return err
}

func TestFinalValueNeedsAPatternBeforeTheFirstWriteAndMustMatchIt(t *testing.T) {
	plan := readDeferredTopics(t, "a")
	lines := getMissingLines(t, setDisclosure(plan, "").CheckApplication())
	for _, text := range []string{"new.name", "new.region"} {
		_, err := terraform.CreateApplication(t.TempDir(),
			setDisclosure(plan, disclosure.FormatLines(omitLines(lines, text))))
		if missing := disclosure.FormatLines(getMissingLines(t, err)); !strings.Contains(missing, text) {
			t.Errorf("without %s, the missing lines are %s", text, missing)
		}
	}
	printed := disclosure.FormatLines(lines)
	require.NoError(t, writeTopic(t, plan, printed, "3f2a"))
	narrowed := strings.Replace(printed, "'new.name' = '*'", "'new.name' = 'alerts-*'", 1)
	require.NoError(t, writeTopic(t, plan, narrowed, "alerts-1"))
	const expected = "\n[['aws_sns_topic.a']]\n'new.name' = '3f2a'\n"
	if actual := disclosure.FormatLines(getMissingLines(t, writeTopic(t, plan, narrowed, "3f2a"))); actual != expected {
		t.Errorf("the missing lines are %s, expected %s", actual, expected)
	}
}

func TestWriteNeedsTheLinesOfEachResourceToWhichItCanBelong(t *testing.T) {
	for _, names := range [][2]string{{"a", "b"}, {"b", "a"}} {
		plan := readDeferredTopics(t, "a", "b")
		printed := getMissingLines(t, setDisclosure(plan, "").CheckApplication())
		file := disclosure.FormatLines(omitLines(printed, "new.name")) +
			fmt.Sprintf("[['aws_sns_topic.%s']]\n'new.name' = '*'\n[['aws_sns_topic.%s']]\n'new.name' = 'alerts-*'",
				names[0], names[1])
		require.NoError(t, writeTopic(t, plan, file, "alerts-1"))
		if lines := getMissingLines(t, writeTopic(t, plan, file, "3f2a")); len(lines) != 1 ||
			lines[0].Address != "aws_sns_topic."+names[1] {
			t.Errorf("the missing lines are %+v, expected one for topic %s", lines, names[1])
		}
	}
}

package terraform_test

import (
	"errors"
	"fmt"
	"strings"
	"testing"

	"github.com/pilgrim-cloud/declog/internal/secrets"
	"github.com/pilgrim-cloud/declog/terraform"
)

// V5-87.
func TestLongListOfAffectedNamesBecomesAWildcard(t *testing.T) {
	for userCount, isWildcard := range map[int]bool{20: false, 250: true} {
		var users []string
		for index := range userCount {
			users = append(users, fmt.Sprintf(`"firstname.lastname%d"`, index))
		}
		change := listChanges(t, formatCreation("aws_iam_group_membership", `"group":"employees","users":[`+strings.Join(users, ",")+"]", ""))[0]
		if !isRestricted(change, "user/firstname.lastname7") || isRestricted(change, "user/other") != isWildcard || isRestricted(change, "group/other") {
			t.Errorf("a group of %d users affects %s", userCount, getDescription(change, "affects"))
		}
	}
}

// V5-87: a sensitive member marks the whole set of blocks.
func TestSensitivePasswordInABlockHidesNoConstantBoolean(t *testing.T) {
	text := formatResources(formatResource("aws_mq_broker.a", "create", "", `"user":[{"console_access":true,"password":"k7qz2m9xw4vb"}]`, `"after_sensitive":{"user":true}`))
	formatSource := func(access string) string {
		return "resource \"aws_mq_broker\" \"a\" {\nuser {\npassword = var.a\nconsole_access = " + access + "\n}\n}"
	}
	if logged := formatLoggedText(readSavedPlan(t, text, formatSource("true"))); !strings.Contains(logged, `"console_access":true`) || strings.Contains(logged, "k7qz") {
		t.Errorf("the broker logs %s, expected its boolean without its password", logged)
	}
	checkError(t, readSavedPlan(t, text, formatSource("var.b")), "user.console_access is sensitive")
}

// V5-87.
func TestSensitivePasswordInABlockHidesNoOtherConstant(t *testing.T) {
	const user, marks = `"user":[{"console_access":true,"groups":["operators"],"password":"k7qz2m9xw4vb"}]`, `"before_sensitive":{"user":true},"after_sensitive":{"user":true}`
	const block = `{"address":"aws_mq_broker.a","expressions":{"user":[{"groups":%s,"password":{}}]}}`
	for actions, before := range map[string]string{"create": "", "update": strings.Replace(user, "k7qz", "r4np", 1)} {
		readPlan := func(groupsJSON, arguments, lifecycle string) *terraform.Plan {
			text := addConfiguration(formatResources(formatResource("aws_mq_broker.a", actions, before, user, marks)), "", fmt.Sprintf(block, groupsJSON))
			return readSavedPlan(t, text, "resource \"aws_mq_broker\" \"a\" {\nuser {\npassword = var.a\n"+arguments+"\n}\n"+lifecycle+"\n}")
		}
		const constantJSON, constant = `{"constant_value":["operators"]}`, `groups = ["operators"]`
		logged := formatLoggedText(readPlan(constantJSON, constant, ""))
		if !strings.Contains(logged, `"console_access":true,"groups":["operators"]`) || strings.Contains(logged, "m9xw") {
			t.Errorf("%s logs %s, expected the boolean and the groups without a password", actions, logged)
		}
		checkError(t, readPlan(`{}`, "groups = var.b", ""), "user.groups is sensitive")
		checkError(t, readPlan(`{}`, "", ""), "user.groups is sensitive")
		if actions == "update" {
			checkError(t, readPlan(constantJSON, constant, "lifecycle { ignore_changes = [user] }"), "is sensitive")
		}
	}
}

// V5-87.
func TestIDThatIsACredentialIsADigest(t *testing.T) {
	const key = `"user":"deploy","id":"AKIA` + `Q3EGRZ7W2MXB5TKD"`
	change := mapLastChange(formatUpdate("aws_iam_access_key", key+`,"status":"Active"`, key+`,"status":"Inactive"`))
	if err := secrets.ScanContent([]byte(change.GetContent())); err != nil || getDescription(change, "new.status") != "Inactive" {
		t.Errorf("the secret scan gives %v for %s", err, change.GetContent())
	}
}

// V4-7.
func TestNullVariableIsNoUnknownValue(t *testing.T) {
	const resource = `resource "aws_sns_topic" "a" { name = var.name }`
	creation := addMembers(formatCreation("aws_sns_topic", `"region":"r"`, `"name":true`), `"variables":{"name":{"value":null},"other":{"value":"a"}}`)
	for expression, isUnknown := range map[string]bool{"var.name": false, "var.other": true, "coalesce(var.name, uuid())": true, "local.name": true} {
		_, err := readSavedPlan(t, creation, strings.Replace(resource, "var.name", expression, 1)).ListChanges(nil)
		if errors.Is(err, terraform.ErrUnknownValue) != isUnknown {
			t.Errorf("the argument %s gives the error %v", expression, err)
		}
	}
	for _, test := range []struct {
		arguments, expressions string
		isUnknown              bool
	}{{"", "", false}, {"name = var.name", `"name":{}`, false}, {"name = uuid()", `"name":{}`, true}, {"_ { name = uuid() }", `"name":{}`, true}} {
		text := addMembers(strings.Replace(creation, `"aws_sns_topic.a"`, `"module.m[0].aws_sns_topic.a"`, 1),
			`"configuration":{"root_module":{"module_calls":{"m":{"expressions":{`+test.expressions+`},"module":{"variables":{"name":{"default":null}}}}}}}`)
		_, err := readSavedPlan(t, text, "module \"m\" {\n"+test.arguments+"\n}", "m-m/main.tf", resource).ListChanges(nil)
		if errors.Is(err, terraform.ErrUnknownValue) != test.isUnknown {
			t.Errorf("%+v gives the error %v", test, err)
		}
	}
}

// V4-37.
func TestRestrictionOfAServiceDoesNotCoverAnotherOneInItsCluster(t *testing.T) {
	const prefix = "arn:aws:ecs:r:" + otherAccount
	const service = `"arn":"` + prefix + `:service/main/web","cluster":"main","name":"web"`
	for pattern, isExpected := range map[string]bool{":service/main/payments": false, ":service/main/web": true, ":service/main/*": true, ":cluster/main": true} {
		checkRestricted(t, parsePlan(formatUpdate("aws_ecs_service", service, service+`,"desired_count":2`)), prefix+pattern, "", isExpected)
	}
	checkRestricted(t, parsePlan(formatUpdate("aws_ecs_service", service, service+`,"peer":"payments"`)), prefix+":service/main/payments", "", true)
	checkRestricted(t, parsePlan(formatCreation("aws_ecs_cluster_capacity_providers", `"cluster_name":"main"`, "")), prefix+":service/main/payments", "", true)
}

package terraform_test

import (
	"fmt"
	"strings"
	"testing"

	"github.com/pilgrim-cloud/declog/internal/secrets"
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
func TestIDThatIsACredentialIsADigest(t *testing.T) {
	const key = `"user":"deploy","id":"AKIA` + `Q3EGRZ7W2MXB5TKD"`
	change := mapLastChange(formatUpdate("aws_iam_access_key", key+`,"status":"Active"`, key+`,"status":"Inactive"`))
	if err := secrets.ScanContent([]byte(change.GetContent())); err != nil || getDescription(change, "new.status") != "Inactive" {
		t.Errorf("the secret scan gives %v for %s", err, change.GetContent())
	}
}

package terraform_test

import (
	"fmt"
	"regexp"
	"strings"
	"testing"

	"github.com/pilgrim-cloud/declog/terraform"
)

var digestText = regexp.MustCompile(`[0-9a-f]{12,}`)

// formatLoggedText returns all that the plan would log apart from digests, or its error.
func formatLoggedText(plan *terraform.Plan) string {
	changes, err := plan.ListChanges(nil)
	text := fmt.Sprint(err)
	for _, change := range changes {
		text += "\n" + change.GetResource() + change.GetContent() + string(change.Values)
	}
	return digestText.ReplaceAllString(text, "")
}

func checkIndependenceOfSecret(t *testing.T, text string) {
	t.Helper()
	first, second := readSavedPlan(t, strings.ReplaceAll(text, "SECRET", "17"), ""), readSavedPlan(t, strings.ReplaceAll(text, "SECRET", "93"), "")
	if second.ReferenceTime = first.ReferenceTime; formatLoggedText(first) != formatLoggedText(second) {
		t.Errorf("the log depends on a value in the state:\n%s\n%s", formatLoggedText(first), formatLoggedText(second))
	}
}

// V5-81: no comparison is needed, so the plan has no mark.
func TestValueThatOnlyTheStateHasIsNotLogged(t *testing.T) {
	policy := fmt.Sprintf(`"policy":%q`, `{"Statement":[{"Effect":"Allow","Action":"s3:GetObject","Resource":"arn:aws:s3:::SECRET/*"}]}`)
	for resourceType, copied := range map[string]string{
		"aws_iam_role": `"inline_policy":[{"name":"SECRET",` + policy + `}]`, "aws_s3_bucket": policy, "aws_sqs_queue": policy, "aws_kms_key": policy,
		"aws_route_table": `"route":[{"cidr_block":"10.SECRET.0.0/16"}]`, "aws_iam_user": `"permissions_boundary":"SECRET"`,
		"aws_security_group": `"ingress":[{` + formatIngress("10.SECRET.0.0/16", 22, 22) + `}]`,
	} {
		before := `"id":"sg-1","name":"analyst",` + copied
		update := formatCopyPlan(resourceType, "update", before, before+`,"description":"Keep it"`, `"errored":false`)
		checkIndependenceOfSecret(t, update)
		if name := getDescription(mapLastChange(strings.ReplaceAll(update, "SECRET", "1")), "new.name"); name != "analyst" {
			t.Errorf("name of %s is %s, expected it in clear text", resourceType, name)
		}
		if resourceType != "aws_security_group" { // The firewall domain judges each removed rule.
			checkIndependenceOfSecret(t, formatCopyPlan(resourceType, "delete", before, "", `"errored":false`))
		}
	}
}

func TestConstantOfASensitiveCallIsComparedInEachSyntax(t *testing.T) {
	text := formatCopyPlan("aws_sns_topic", "create", "", `"name":"contract-1"`, `"errored":false`)
	checkSavedOutcome(t, text, `locals { a = core::sensitive("contract") }`, "blocked")
	checkSavedOutcome(t, text, "", "blocked", "m-/a.tf.json", `{"locals":{"a":"${sensitive(\"contract\")}"}}`)
	checkSavedOutcome(t, text, "", "escalated", "m-/a.tf.json", `{"locals":{"a":"${upper(\"contract\")}"}}`)
}

// V5-83.
func TestWriteReportsAMarkedOldValue(t *testing.T) {
	rule := formatIngress("10.0.0.0/8", 22, 22)
	for marks, isExpected := range map[string]bool{`{"cidr_blocks":[true]}`: true, `{"cidr_blocks":[false]}`: false} {
		write := newWrite(ruleType, rule, "")
		if applyWrite(createApplication(t, "", formatResource(ruleType+".a", "delete", rule, "", `"before_sensitive":`+marks)), write); write.HasMarkedPrior != isExpected {
			t.Errorf("HasMarkedPrior is %t with the marks %s", !isExpected, marks)
		}
	}
}

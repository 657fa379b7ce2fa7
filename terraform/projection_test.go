package terraform_test

import (
	"fmt"
	"strings"
	"testing"

	"pgregory.net/rapid"

	"github.com/pilgrim-cloud/declog/internal/secrets"
)

func TestOnlyListedAttributesAreLoggedInClearText(t *testing.T) {
	const statement = `{"Sid":"a","Effect":"Allow","Principal":{"AWS":"*"},"Condition":{"StringEquals":{"sts:ExternalId":"a","aws:SourceVpc":"vpc-1"}}}`
	change := listChanges(t, formatResources(formatResource("aws_example.a", "update",
		`"policy_arn":"arn:aws:iam::aws:policy/ReadOnlyAccess","port":5431,`+formatNamedPolicy(readGrant),
		`"policy_arn":"arn:aws:iam::aws:policy/AdministratorAccess","port":5432,"publicly_accessible":true,"password":"a","api_token":"a","pin":1234,"description":"a",
		"tags":{"name":"a"},"environment":[{"variables":{"name":"a"}}],"route":[{"cidr_block":"0.0.0.0/0","note":"a"}],`+formatNamedPolicy(statement),
		`"after_unknown":{"id":true}`)))[0]
	for path, expected := range map[string]string{
		"old.{policy_arn,name}": `{"policy_arn":"arn:aws:iam::aws:policy/ReadOnlyAccess"}`, "new.policy_arn": "arn:aws:iam::aws:policy/AdministratorAccess",
		"new.port": "5432", "new.publicly_accessible": "true", "new.route.0.cidr_block": "0.0.0.0/0", "new.id": "(unknown)",
		"new.policy.Statement.0.Principal.AWS": "*", "new.policy.Statement.0.Condition.StringEquals.aws:SourceVpc": "vpc-1",
	} {
		if actual := getDescription(change, path); actual != expected {
			t.Errorf("%s is %s, expected %s", path, actual, expected)
		}
	}
	isSeen := map[string]bool{}
	for path := range strings.FieldsSeq(`old.policy old.port new.password new.api_token new.pin new.description new.tags new.environment new.route.0.note
		new.policy.Statement.0.Sid new.policy.Statement.0.Condition.StringEquals.sts:ExternalId`) {
		actual := getDescription(change, path)
		if !strings.HasPrefix(actual, "(digest ") || isSeen[actual] {
			t.Errorf("%s is %s, expected a distinct digest", path, actual)
		}
		isSeen[actual] = true
	}
	if err := secrets.ScanContent([]byte(change.GetContent())); err != nil {
		t.Errorf("the scan for secrets refuses the digests: %v", err)
	}
}

func TestAttributeDigestDependsOnTheKeyAndTheValue(t *testing.T) {
	text := formatUpdate("aws_example", `"password":"a"`, `"password":"b"`)
	getDigest := func(key, side string) string {
		return getDescription(listChangesWithKey(t, text, key)[0], side+".password")
	}
	if digest := getDigest("key", "new"); digest != getDigest("key", "new") || digest == getDigest("other key", "new") || digest == getDigest("key", "old") {
		t.Errorf("digest %s must be equal exactly for equal keys and values", digest)
	}
}

// Y5, CB7 and CA3: the origin of a value does not matter.
func TestUnclassifiedAttributeIsNeitherLoggedNorCommitted(t *testing.T) {
	rapid.Check(t, func(r *rapid.T) {
		value := `"contract-7"`
		for _, format := range rapid.SliceOfN(rapid.SampledFrom([]string{`[%s]`, `{"name":%s}`, `{"contract-7":%s}`, `[{"cidr_block":%s}]`}), 0, 4).Draw(r, "formats") {
			value = fmt.Sprintf(format, value)
		}
		changes := listChanges(t, formatTaggedRule(fmt.Sprintf(`"x_%s":%s,"tags":{"contract-7":"contract-7"}`, rapid.StringMatching(`[a-z_]{1,12}`).Draw(r, "name"), value)))
		if text := fmt.Sprint(changes); !hasEscalation(changes) || strings.Contains(text, "contract-7") {
			r.Fatalf("changes are %s, expected an escalation without the value", text)
		}
	})
}

func TestOldValuesThatCanBeSensitiveStayOutOfChanges(t *testing.T) {
	rule := formatIngress("198.51.100.77/32", 443, 443)
	for value, text := range map[string]string{
		"198.51.100.77": formatResources(formatResource("aws_security_group.a", "delete", `"id":"sg-1","ingress":[{`+rule+`}]`, ""),
			formatResource("aws_security_group_rule.a", "delete", rule, "", `"before_sensitive":{"cidr_blocks":true}`)),
		"partner":   formatResources(formatResource("aws_sns_topic.a", "delete", `"name":"partner","arn":"arn:aws:sns:r:1:partner"`, "", `"before_sensitive":{"name":true}`)),
		"73914682":  formatResources(formatResource("terraform_data.a", "delete", `"input":73914682,"output":73914682`, "", `"before_sensitive":{"input":true}`)),
		"logs/2026": formatUpdate("aws_iam_role_policy", formatNamedPolicy(readGrant), formatNamedPolicy(denial)), // CE10
	} {
		if changes := listChanges(t, text); !hasEscalation(changes) || strings.Contains(fmt.Sprint(changes), value) {
			t.Errorf("changes are %v, expected an escalation without %s", changes, value)
		}
	}
}

func TestListedValueThatTheProviderMarksIsADigest(t *testing.T) {
	text := formatResources(formatResource("aws_example.a", "update", `"uri":"contract-7","port":1`, `"uri":"contract-7","port":2`, `"after_sensitive":{"uri":true}`))
	change := listSavedChanges(t, createSavedPlan(t, text, `resource "aws_example" "a" { port = var.port }`))[0]
	if strings.Contains(change.GetContent(), "contract-7") || getDescription(change, "new.port") != "2" {
		t.Errorf("content is %s, expected the port without the URI", change.GetContent())
	}
}

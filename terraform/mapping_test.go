package terraform_test

import (
	"fmt"
	"slices"
	"strings"
	"testing"
	"time"

	"github.com/tidwall/gjson"
	"github.com/tidwall/pretty"
	"golang.org/x/text/encoding/unicode"

	"github.com/pilgrim-cloud/declog/internal/require"
	"github.com/pilgrim-cloud/declog/terraform"
)

const (
	sshRule     = `"security_group_id":"sg-1","type":"ingress","protocol":"tcp","from_port":22,"to_port":22`
	readGrant   = `{"Effect":"Allow","Action":"s3:GetObject","Resource":"arn:aws:s3:::logs/2026/*"}`
	denial      = `{"Effect":"Deny","Action":"s3:*","Resource":"*"}`
	readSummary = `access.grant arn:aws:s3:::logs/2026 role/ci ["s3:GetObject"] ["arn:aws:s3:::logs/2026/*"] `
)

func formatPlan(resourceType, change string) string {
	return fmt.Sprintf(`{"format_version":"1.2","timestamp":"2026-03-01T00:00:00Z","resource_changes":[
		{"address":"%s.a","type":"%[1]s","name":"a","provider_name":"registry.opentofu.org/hashicorp/aws","change":{%s}}]}`, resourceType, change)
}

func formatRolePolicy(statements ...string) string {
	return fmt.Sprintf(`{"role":"ci","policy":%q}`, `{"Version":"2012-10-17","Statement":[`+strings.Join(statements, ",")+`]}`)
}

func listChangesWithKey(t *testing.T, text, digestKey string) []terraform.Change {
	t.Helper()
	plan := parsePlan(text)
	plan.ReferenceTime = time.Date(2026, 3, 1, 0, 0, 0, 0, time.UTC)
	changes, err := plan.ListChanges([]byte(digestKey))
	require.NoError(t, err)
	return changes
}

func listChanges(t *testing.T, text string) []terraform.Change {
	t.Helper()
	return listChangesWithKey(t, text, "key")
}

// summarizeChanges returns one line for each change, without the members that depend on the time of the plan.
func summarizeChanges(changes []terraform.Change) []string {
	var summaries []string
	for _, change := range changes {
		fields := []string{change.GetAction(), change.GetResource()}
		for _, member := range gjson.GetMany(change.GetContent(), "direction", "protocol", "cidr", "from_port", "to_port", "principal", "actions", "resources", "duration_hours") {
			if member.Exists() {
				fields = append(fields, member.String())
			}
		}
		if change.GetAction() == terraform.ActionUnmapped {
			fields = []string{"unmapped:", strings.Join(change.Gaps, "; ")}
		}
		summaries = append(summaries, strings.Join(fields, " "))
	}
	return summaries
}

func checkSummaries(t *testing.T, changes []terraform.Change, expected []string) {
	t.Helper()
	if actual := summarizeChanges(changes); !slices.Equal(actual, expected) {
		t.Errorf("changes are\n%s\nexpected\n%s", strings.Join(actual, "\n"), strings.Join(expected, "\n"))
	}
}

var mappingCases = map[string]struct {
	resourceType, change string
	expected             []string
}{
	"no-op": {"aws_instance", `"actions":["no-op"],"before":{},"after":{}`, nil},
	"read":  {"aws_ami", `"actions":["read"],"after":{}`, nil},
	"read that runs code": {"aws_lambda_invocation", `"actions":["read"],"after":{}`,
		[]string{"unmapped: resource type aws_lambda_invocation of provider registry.opentofu.org/hashicorp/aws has no mapping"}},
	"forget and create": {"aws_vpc_security_group_ingress_rule", `"actions":["forget","create"],"before":{},"after":{}`,
		[]string{`unmapped: actions "forget,create" have no mapping; attribute security_group_id is empty; attribute ip_protocol is empty`}},
	"other policy version": {"aws_iam_role_policy", `"actions":["update"],"before":` + formatRolePolicy(denial) + `,"after":` + strings.Replace(formatRolePolicy(denial, readGrant), "2012", "2008", 1),
		[]string{readSummary + "876000", "unmapped: the policy's Version changes, and with it the meaning of policy variables"}},
	"forget": {"aws_s3_bucket", `"actions":["forget"],"before":{"arn":"arn:aws:s3:::logs"}`,
		[]string{`unmapped: actions "forget" have no mapping`}},
	"deletion": {"aws_db_instance", `"actions":["delete"],"before":{"arn":"arn:db","password":"secret"},"before_sensitive":{"password":true}`,
		[]string{"data.delete arn:db", "unmapped: " + newerDataGap + "; " + unseenTagGap}},
	"deletion without values": {"aws_db_instance", `"actions":["delete"]`, []string{`unmapped: actions "delete" have no mapping`}},
	"replacement": {"aws_s3_bucket", `"actions":["create","delete"],"before":{"arn":"arn:aws:s3:::logs"},"after":{},"after_unknown":{"arn":true}`,
		[]string{"data.delete arn:aws:s3:::logs", "unmapped: no domain covers the creation or update of a data store"}},
	"rule with a repeated range": {"aws_security_group_rule", `"actions":["create"],"after":{` + sshRule + `,"cidr_blocks":["10.0.0.0/8","10.0.0.0/8"],"ipv6_cidr_blocks":["::/0"]}`,
		[]string{"firewall.add_rule security-group/sg-1 ingress tcp 10.0.0.0/8 22 22", "firewall.add_rule security-group/sg-1 ingress tcp ::/0 22 22"}},
	"rule for a group": {"aws_security_group_rule", `"actions":["create"],"after":{` + sshRule + `,"self":true}`,
		[]string{"unmapped: a rule's peer is a security group or a prefix list, not a CIDR"}},
	"rule with a future attribute": {"aws_security_group_rule", `"actions":["create"],"after":{` + sshRule + `,"cidr_blocks":["10.0.0.0/8"],"invert":true}`,
		[]string{"firewall.add_rule security-group/sg-1 ingress tcp 10.0.0.0/8 22 22", "unmapped: attribute invert has no mapping"}},
	"icmp": {"aws_vpc_security_group_ingress_rule", `"actions":["delete"],"before":{"security_group_id":"sg-1","ip_protocol":"icmp","cidr_ipv4":"10.0.0.0/8"}`,
		[]string{"unmapped: a rule's protocol is not tcp, udp or all"}},
	"all protocols ignore the ports": {"aws_vpc_security_group_ingress_rule", `"actions":["create"],"after":{"security_group_id":"sg-1","ip_protocol":"-1","from_port":443,"to_port":443,"cidr_ipv4":"0.0.0.0/0"}`,
		[]string{"firewall.add_rule security-group/sg-1 ingress all 0.0.0.0/0 0 65535"}},
	"tag update": {"aws_security_group", `"actions":["update"],"before":{"id":"sg-1"},"after":{"id":"sg-1","tags":{"a":"b"}}`,
		[]string{"firewall.update_metadata security-group/sg-1"}},
	"group that revokes other rules": {"aws_security_group", `"actions":["delete"],"before":{"id":"sg-1","revoke_rules_on_delete":true}`,
		[]string{"unmapped: attribute revoke_rules_on_delete also removes the rules of other groups that refer to this one"}},
	"replaced group with a narrower rule": {"aws_security_group", `"actions":["delete","create"],"before":{"id":"sg-1","vpc_id":"vpc-1","ingress":[{` + sshRule +
		`,"cidr_blocks":["0.0.0.0/0"]}]},"after":{"vpc_id":"vpc-1","ingress":[{` + sshRule + `,"cidr_blocks":["192.0.2.1/32"]}]}`,
		[]string{"firewall.remove_rule security-group/sg-1 ingress tcp 0.0.0.0/0 22 22", "unmapped: it keeps or narrows access that the policy would not grant anew"}},
	"group without rules": {"aws_security_group", `"actions":["delete"],"before":{"id":"sg-1"}`, []string{"unmapped: no domain covers the changed attributes"}},
	"added statement": {"aws_iam_role_policy", `"actions":["update"],"before":` + formatRolePolicy(denial) + `,"after":` + formatRolePolicy(denial, readGrant),
		[]string{readSummary + "876000"}},
	"expiring grant": {"aws_iam_role_policy", `"actions":["create"],"after":` + formatRolePolicy(strings.Replace(readGrant, "{", `{"Condition":{"DateLessThan":{"aws:CurrentTime":"2026-03-01T07:30:00Z"}},`, 1)),
		[]string{readSummary + "8"}},
	"removed condition": {"aws_iam_role_policy", `"actions":["update"],"before":` + formatRolePolicy(strings.Replace(readGrant, "{", `{"Condition":{"Bool":{"aws:SecureTransport":"true"}},`, 1)) + `,"after":` + formatRolePolicy(readGrant),
		[]string{readSummary + "876000"}},
	"removed denial": {"aws_iam_role_policy", `"actions":["update"],"before":` + formatRolePolicy(denial, readGrant) + `,"after":` + formatRolePolicy(readGrant),
		[]string{"unmapped: a statement with Deny, NotAction or NotResource changes; it keeps or narrows access that the policy would not grant anew"}},
	"NotAction": {"aws_iam_role_policy", `"actions":["create"],"after":` + formatRolePolicy(`{"Effect":"Allow","NotAction":"s3:*","Resource":"*"}`),
		[]string{`access.grant * role/ci ["*"] ["*"] 876000`, "unmapped: a statement with Deny, NotAction or NotResource changes; action * may lead to further access"}},
	"all tables keep the wildcard": {"aws_iam_role_policy", `"actions":["create"],"after":` + formatRolePolicy(`{"Effect":"Allow","Action":["dynamodb:Scan"],"Resource":["arn:aws:dynamodb:r:1:table/*"]}`),
		[]string{`access.grant arn:aws:dynamodb:r:1:table/* role/ci ["dynamodb:Scan"] ["arn:aws:dynamodb:r:1:table/*"] 876000`}},
	"revocation": {"aws_iam_role_policy", `"actions":["delete"],"before":` + formatRolePolicy(readGrant), []string{"unmapped: no domain covers the revocation of access"}},
}

func TestResourcesMapToChanges(t *testing.T) {
	for name, test := range mappingCases {
		t.Run(name, func(t *testing.T) {
			checkSummaries(t, listChanges(t, formatPlan(test.resourceType, test.change)), test.expected)
		})
	}
}

// The policy refuses a permanent grant, so only the change that widens a statement may become one.
func TestOnlyAWiderStatementIsANewGrant(t *testing.T) {
	const conditionalRead = `"Action":"s3:GetObject","Resource":"*","Condition":`
	for _, test := range []struct{ prefix, wider, narrower string }{
		{`"Resource":"*","NotAction":`, `"IAM:Create*"`, `"iam:*"`},
		{`"Action":"s3:GetObject","NotResource":`, `"arn:aws:s3:::a/b/*"`, `"arn:aws:s3:::a/*"`},
		{`"Action":"s3:GetObject","Resource":`, `"arn:aws:s3:::a/${aws:userid}/*"`, `"arn:aws:s3:::a/${aws:userid}/b/*"`},
		{conditionalRead, `{"ArnLike":{"aws:PrincipalArn":"arn:aws:iam::1:role/*"}}`, `{"ArnEquals":{"aws:PrincipalArn":"arn:aws:iam::1:role/a"}}`},
		{conditionalRead, `{"StringEqualsIgnoreCase":{"s3:prefix":"a"}}`, `{"StringEquals":{"s3:prefix":"A"}}`},
		{conditionalRead, `{"StringNotEquals":{"s3:prefix":"a"}}`, `{"StringNotEqualsIgnoreCase":{"s3:prefix":"a"}}`},
		{conditionalRead, `{"DateGreaterThanEquals":{"aws:CurrentTime":"2026-01-01"}}`, `{"DateGreaterThan":{"aws:CurrentTime":"2026-01-01"}}`},
		{conditionalRead, `{"DateGreaterThan":{"aws:CurrentTime":"2026-01-01"}}`, `{"DateGreaterThan":{"aws:CurrentTime":"2040-01-01"}}`},
		{conditionalRead, `{}`, `{"IpAddress":{"aws:SourceIp":[]}}`},
		{conditionalRead, `{"IpAddress":{"aws:SourceIp":"192.0.2.0/24"}}`, `{"IpAddress":{"aws:SourceIp":"192.0.2.1"}}`},
		{conditionalRead, `{"StringLike":{"s3:prefix":"a/*"}}`, `{"StringEquals":{"s3:prefix":"a/b"}}`},
		{conditionalRead, `{"BoolIfExists":{"aws:MultiFactorAuthPresent":true}}`, `{"Bool":{"aws:MultiFactorAuthPresent":"true"}}`},
		{conditionalRead, `{"NumericLessThan":{"aws:MultiFactorAuthAge":3600}}`, `{"NumericLessThan":{"aws:MultiFactorAuthAge":600}}`},
	} {
		hasGrant := func(before, after string) bool {
			formatValues := func(member string) string { return formatRolePolicy(`{"Effect":"Allow",` + test.prefix + member + `}`) }
			changes := listChanges(t, formatPlan("aws_iam_role_policy", `"actions":["update"],"before":`+formatValues(before)+`,"after":`+formatValues(after)))
			return changes[0].GetAction() == "access.grant"
		}
		if isNarrowedGrant, isWidenedGrant := hasGrant(test.wider, test.narrower), hasGrant(test.narrower, test.wider); isNarrowedGrant || !isWidenedGrant {
			t.Errorf("%+v: narrowing gives a grant: %t, widening: %t", test, isNarrowedGrant, isWidenedGrant)
		}
	}
}

func TestDeletionOfAVolumeWithItsSnapshotEscalates(t *testing.T) {
	plan := strings.Replace(formatPlan("aws_ebs_snapshot", `"actions":["delete"],"before":{"arn":"arn:snapshot","volume_id":"vol-1"}`), "[",
		`[{"address":"aws_ebs_volume.a","type":"aws_ebs_volume","provider_name":"aws","change":{"actions":["delete"],"before":{"arn":"arn:volume","id":"vol-1"}}},`, 1)
	expected := []string{"data.delete arn:volume", "unmapped: " + newerDataGap + "; " + unseenTagGap, "data.delete arn:snapshot"}
	checkSummaries(t, listChanges(t, plan), append(expected, "unmapped: the plan also deletes aws_ebs_volume.a, and one may be the backup of the other; "+unseenTagGap))
	checkSummaries(t, listChanges(t, strings.Replace(plan, "vol-1", "vol-2", 1)), append(expected, "unmapped: "+unseenTagGap))
}

func TestDeletionNeedsAWSProvider(t *testing.T) {
	plan := formatPlan("aws_s3_bucket", `"actions":["delete"],"before":{"arn":"arn:aws:s3:::logs"}`)
	checkSummaries(t, listChanges(t, strings.Replace(plan, "/hashicorp/", "/other/", 1)),
		[]string{"unmapped: resource type aws_s3_bucket of provider registry.opentofu.org/other/aws has no mapping"})
}

func TestOnlyReadsOfTheAWSProviderAreSkipped(t *testing.T) {
	plan := strings.Replace(formatPlan("external", `"actions":["read"],"after":{"program":["true"]}`), "/aws", "/external", 1)
	checkSummaries(t, listChanges(t, plan), []string{"unmapped: resource type external of provider registry.opentofu.org/hashicorp/external has no mapping"})
}

func TestUnmappedChangeBindsValuesWithoutRevealingThem(t *testing.T) {
	plan := strings.Replace(formatPlan("aws_instance", `"actions":["create"],"after":{"password":"secret-1","user_data":"secret-2"},"after_sensitive":{"password":true}`),
		"{", `{"variables":{"a":{"value":"secret-3"}},"configuration":{"root_module":{"resources":[{"provisioners":[{"expressions":{"command":{"constant_value":"secret-4"}}}]}]}},`, 1)
	content := listChanges(t, plan)[0].GetContent()
	if strings.Contains(content, "secret") {
		t.Errorf("content %s reveals a value", content)
	}
	for _, value := range []string{"secret-1", "secret-2", "secret-3", "secret-4"} {
		if listChanges(t, strings.Replace(plan, value, "other", 1))[0].GetContent() == content {
			t.Errorf("the digest does not cover %s", value)
		}
	}
	if later := listChanges(t, strings.Replace(plan, "2026-03-01", "2026-03-02", 1))[0]; later.GetContent() == content || later.CreatedAt.Day() != 1 {
		t.Errorf("a later plan gives the content %s with the time %v", later.GetContent(), later.CreatedAt)
	}
	if listChangesWithKey(t, plan, "other key")[0].GetContent() == content {
		t.Error("the digest does not depend on the key")
	}
	if listChanges(t, string(pretty.PrettyOptions([]byte(plan), &pretty.Options{Indent: "\t", SortKeys: true})))[0].GetContent() != content {
		t.Error("the digest depends on the formatting of the plan")
	}
}

func TestTextEncodingsGiveSameChanges(t *testing.T) {
	test := mappingCases["deletion"]
	plan := strings.ReplaceAll(string(pretty.Pretty(completePlan(formatPlan(test.resourceType, test.change)).Bytes())), "\n", "\r\n")
	wide, err := unicode.UTF16(unicode.LittleEndian, unicode.UseBOM).NewEncoder().String(plan)
	require.NoError(t, err)
	for _, text := range []string{wide, "\ufeff" + plan} {
		checkSummaries(t, require.Value(markRefreshed(require.Value(terraform.ParsePlan(strings.NewReader(text)))).ListChanges(nil)), test.expected)
	}
}

func TestOtherDocumentsAreNotEmptyPlans(t *testing.T) {
	for text, expected := range map[string]string{
		"":                "invalid JSON",
		"PK\x03\x04":      "invalid JSON",
		`{}`:              "format_version",
		`{"@level":1} {}`: "invalid JSON",
		`{"format_version":"2.0","planned_values":{}}`:                                    "format_version",
		`{"format_version":"1.0","values":{}}`:                                            "may be a state",
		`{"format_version":"1.2","planned_values":{},"errored":true}`:                     "planning failed",
		`{"format_version":"1.2","planned_values":{},"action_invocations":[{}]}`:          "action_invocations",
		`{"format_version":"1.2","resource_changes":[{"address":"a"}]}`:                   "no change.actions",
		`{"format_version":"1.2","planned_values":{},"configuration":[]}`:                 `"/configuration"`,
		`{"format_version":"1.2","planned_values":{},"deferred_changes":[{}]}`:            "deferred_changes",
		`{"format_version":"1.2","planned_values":{},"deferred_action_invocations":[{}]}`: "action_invocations",
		`{"format_version":"1.2","resource_changes":{}}`:                                  `"/resource_changes"`,
		`{"format_version":"1.2","resource_changes":[],"resource_changes":[]}`:            "duplicate key",
	} {
		if _, err := terraform.ParsePlan(strings.NewReader(text)); err == nil || !strings.Contains(err.Error(), expected) {
			t.Errorf("error for %q is %v, expected %q", text, err, expected)
		}
	}
}

// FuzzListChanges checks that a resource with an effect always gives a change.
func FuzzListChanges(f *testing.F) {
	for _, test := range mappingCases {
		f.Add(completePlan(formatPlan(test.resourceType, test.change)).String())
	}
	f.Fuzz(func(t *testing.T, text string) {
		plan, err := terraform.ParsePlan(strings.NewReader(text))
		if err != nil {
			return
		}
		changes, err := plan.ListChanges(nil)
		action := gjson.Get(text, "resource_changes.0.change.actions.0").Str
		if err == nil && len(changes) == 0 && slices.Contains([]string{"create", "update", "delete"}, action) {
			t.Errorf("a resource with the action %q gives no change", action)
		}
	})
}

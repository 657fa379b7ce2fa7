package terraform_test

import (
	"slices"
	"strings"
	"testing"

	"github.com/pilgrim-cloud/declog/governance"
	"github.com/pilgrim-cloud/declog/internal/require"
	pb "github.com/pilgrim-cloud/declog/proto/declog/v1"
	"github.com/pilgrim-cloud/declog/terraform"
)

func isRestricted(change terraform.Change, pattern string, actions ...string) bool {
	state := governance.State{Restrictions: []*pb.RestrictionRecord{{Restriction: &pb.Restriction{Resource: pattern, Actions: actions}}}}
	return state.FindRestriction(change.Change) != nil
}

func mapLastChange(text string) terraform.Change {
	changes := require.Value(parsePlan(text).ListChanges(nil))
	return changes[len(changes)-1]
}

func TestRestrictionCoversTheUnmappedChangesOfItsResource(t *testing.T) {
	for name, resource := range map[string]string{
		"security-group/sg-1":                      formatResource(ruleType+".a", "create", "", strings.Replace(formatIngress("10.0.0.0/8", 8, 0), "tcp", "icmp", 1)),
		"security-group/sg-2":                      formatResource("aws_security_group.a", "delete", `"id":"sg-2"`, ""),
		"arn:aws:s3:::old":                         formatResource("aws_s3_bucket_versioning.a", "delete,create", `"bucket":"old"`, `"bucket":"new"`),
		"bucket/new":                               formatResource("aws_s3_bucket_lifecycle_configuration.a", "create", "", `"bucket":"new"`),
		"arn:aws:logs:r:1:log-group:a":             formatResource("aws_cloudwatch_log_group.a", "update", `"arn":"arn:aws:logs:r:1:log-group:a"`, `"retention_in_days":1`),
		"role/b":                                   formatResource("aws_iam_policy_attachment.a", "create", "", `"roles":["a","b"]`),
		"arn:aws:sqs:r:" + otherAccount + ":q":     formatResource("aws_sqs_queue_policy.a", "delete", `"queue_url":"https://example.com/1/q"`, ""),
		"arn:aws:kms:r:" + otherAccount + ":key/k": formatResource("aws_kms_key_policy.a", "delete", `"key_id":"k"`, ""),
		"arn:aws:sns:r:1:t":                        formatResource("aws_sns_topic_subscription.a", "create", "", `"topic_arn":"arn:aws:sns:r:1:t"`),
	} {
		change := mapLastChange(formatResources(resource))
		if change.GetAction() != terraform.ActionUnmapped || !isRestricted(change, name, "data.delete") || isRestricted(change, name+"0") {
			t.Errorf("%s affects %s, expected an unmapped change of exactly %s", change.GetAction(), getDescription(change, "affects"), name)
		}
	}
}

func TestRestrictionOfGrantsCoversAnUnmappedPolicy(t *testing.T) {
	change := mapLastChange(formatResources(formatResource("aws_iam_policy.a", "create", "",
		`"policy":"{\"Statement\":{\"Effect\":\"Allow\",\"Action\":\"s3:GetObject\",\"Resource\":\"arn:aws:s3:::b/*\"}}"`)))
	if !isRestricted(change, "arn:aws:s3:::b", "access.grant") || isRestricted(change, "arn:aws:s3:::b", "data.delete") || isRestricted(change, "arn:aws:s3:::c") {
		t.Errorf("change affects %s, expected only a grant on bucket b", getDescription(change, "affects"))
	}
}

func TestSensitiveIdentifierIsAWildcard(t *testing.T) {
	for _, text := range []string{
		formatResources(formatResource("aws_s3_bucket_policy.a", "delete", `"bucket":"contract"`, "", `"before_sensitive":{"bucket":true}`)),
		formatCopyPlan("aws_s3_bucket_policy", "delete", `"bucket":"contract"`, "", formatSensitiveOutput(`"contract"`, "")),
	} {
		if change := mapLastChange(text); strings.Contains(change.GetContent(), "contract") || !isRestricted(change, "arn:aws:s3:::contract") {
			t.Errorf("content is %s, expected a wildcard for the bucket", change.GetContent())
		}
	}
}

func TestExemptWriteWithAnUnknownIdentifierIsCheckedOnItsFinalValue(t *testing.T) {
	const resourceType = "aws_s3_bucket_versioning"
	plan := readSavedPlan(t, formatResources(formatResource(resourceType+".a", "create", "", `"region":"r"`, `"after_unknown":{"bucket":true}`)),
		`resource "aws_s3_bucket_versioning" "a" { bucket = local.name }`)
	plan.Exemptions = &pb.ExemptionList{Exemptions: []*pb.Exemption{
		{Provider: "hashicorp/aws", ResourceTypes: []string{resourceType}, Operations: []string{"create"}, Attributes: []string{"*"}},
	}}
	if names := plan.ListExemptResources()[0].AffectedNames; !slices.Contains(names, "arn:aws:s3:::*") {
		t.Errorf("planned names are %q, expected a wildcard", names)
	}
	application := require.Value(terraform.CreateApplication(t.TempDir(), plan))
	step := require.Value(application.BeginWrite(newWrite(resourceType, "", `"region":"r","bucket":"b"`)))
	if step.Workspace == nil || !slices.Contains(step.Workspace.ExemptResources[0].AffectedNames, "arn:aws:s3:::b") {
		t.Errorf("workspace is %v, expected an exempt resource with the final name", step.Workspace)
	}
}

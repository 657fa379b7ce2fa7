package terraform_test

import (
	"errors"
	"strings"
	"testing"

	"github.com/pilgrim-cloud/declog/genesis"
	"github.com/pilgrim-cloud/declog/governance"
	"github.com/pilgrim-cloud/declog/internal/require"
	pb "github.com/pilgrim-cloud/declog/proto/declog/v1"
	"github.com/pilgrim-cloud/declog/terraform"
	"github.com/pilgrim-cloud/declog/verify"
)

func newRestrictedState(pattern string, actions ...string) governance.State {
	return governance.State{Restrictions: []*pb.RestrictionRecord{{Restriction: &pb.Restriction{Resource: pattern, Actions: actions}}}}
}

func isRestricted(change terraform.Change, pattern string, actions ...string) bool {
	return newRestrictedState(pattern, actions...).FindRestriction(change.Change) != nil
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
	const resourceType, prefix = "aws_subnet", "arn:aws:ec2:r:1:vpc/"
	plan := readSavedPlan(t, formatResources(formatResource(resourceType+".a", "create", "", `"region":"r"`, `"after_unknown":{"vpc_id":true}`)),
		`resource "aws_subnet" "a" { vpc_id = local.id }`)
	plan.Exemptions = exemptEverything
	require.ErrorIs(t, require.Value(terraform.CreateWorkspace(t.TempDir(), plan)).CheckRestrictions(newRestrictedState(prefix+"vpc-2")), verify.ErrRestricted)
	application := require.Value(terraform.CreateApplication(t.TempDir(), plan))
	step := require.Value(application.BeginWrite(newWrite(resourceType, "", `"region":"r","vpc_id":"vpc-1"`)))
	require.ErrorIs(t, step.Workspace.CheckRestrictions(newRestrictedState(prefix+"vpc-1")), verify.ErrRestricted)
	require.NoError(t, step.Workspace.CheckRestrictions(newRestrictedState(prefix+"vpc-2")))
}

// V4-4.
func TestRestrictionCoversEachResourceThatNamesItsObject(t *testing.T) {
	const zone, listener = "arn:aws:route53:::hostedzone/Z1", `"arn":"arn:aws:elasticloadbalancing:r:1:listener/l","load_balancer_arn":"arn:aws:elasticloadbalancing:r:1:loadbalancer/b"`
	record := formatResource("aws_route53_record.a", "create", "", `"zone_id":"Z1","name":"logs","tags":{"a":"Z2"}`)
	for _, test := range []struct {
		resource, pattern, action string
		isCovered                 bool
	}{
		{record, zone, "", true},
		{record, zone, "data.delete", true},
		{record, "arn:aws:route53:::hostedzone/Z*", "", true},
		{record, "arn:aws:route53:::hostedzone/*", "", true},
		{record, "arn:aws:route53:*", "", true},
		{record, "arn:*", "", true},
		{record, "zone/Z1", "", true},
		{record, zone + "0", "", false},
		{record, "arn:aws:route53:::hostedzone/Z2", "", false},
		{record, "arn:aws:rds:*", "", false},
		{record, "bucket/logs", "", false},
		{strings.Replace(record, "Z1", "/hostedzone/Z1", 1), zone, "", true},
		{strings.Replace(record, "Z1", "/hostedzone/Z10", 1), zone, "", false},
		{formatResource("aws_appautoscaling_target.a", "create", "", `"resource_id":"service/c/web"`), "arn:aws:ecs:r:1:service/c/w*", "", true},
		{formatResource("aws_iam_role_policy_attachment.a", "create", "", `"role":"DEPLOY"`), "role/deploy", "", true},
		{formatResource("aws_lambda_permission.a", "create", "", `"function_name":"1:function:f"`), "arn:aws:lambda:r:1:function:f", "", true},
		{formatResource("aws_lambda_permission.a", "create", "", `"function_name":"arn:aws:lambda:r:1:function:f:live"`), "arn:aws:lambda:r:1:function:f", "", true},
		{formatResource("aws_lambda_permission.a", "create", "", `"function_name":"arn:aws:lambda:r:2:function:f"`), "arn:aws:lambda:r:1:function:f", "", false},
		{formatResource("aws_future_setting.a", "create", "", `"parent":[{"key":"/a/b"}]`), "arn:aws:future:r:1:thing:/a/b", "", true},
		{formatResource("aws_route.a", "delete", `"route_table_id":"rtb-1"`, ""), "arn:aws:ec2:r:1:route-table/rtb-1", "", true},
		{formatResource("aws_iam_role_policy.a", "create", "", strings.Replace(formatNamedPolicy(readGrant), `"role":"`, `"role":"deploy","unused":"`, 1)), "arn:aws:iam::1:role/ci/deploy", "", true},
		{formatResource("aws_lb_listener.a", "delete", listener, ""), "arn:aws:elasticloadbalancing:r:1:loadbalancer/b", "", true},
		{formatResource("aws_lb_listener.a", "delete", listener, ""), "arn:aws:elasticloadbalancing:r:1:loadbalancer/b", "data.delete", false},
	} {
		workspace := require.Value(terraform.CreateWorkspace(t.TempDir(), parsePlan(formatResources(test.resource))))
		if err := workspace.CheckRestrictions(newRestrictedState(test.pattern, strings.Fields(test.action)...)); errors.Is(err, verify.ErrRestricted) != test.isCovered {
			t.Errorf("%+v: error is %v", test, err)
		}
	}
}

// V4-24.
func TestChangeThatCanOutdateEvidenceIsNeverExempt(t *testing.T) {
	publicRule := formatIngress("198.51.100.0/24", 22, 22)
	for resource, isExempt := range map[string]bool{
		formatResource("aws_s3_bucket.a", "delete", `"arn":"arn:aws:s3:::b"`, ""):                                                                    false,
		formatResource("aws_s3_object.a", "delete", `"bucket":"b"`, ""):                                                                              false,
		formatResource("aws_backup_vault.a", "delete", `"name":"b"`, ""):                                                                             false,
		formatResource("aws_iam_role_policy_attachment.a", "create", "", `"role":"b"`):                                                               false,
		formatResource("aws_vpc_security_group_ingress_rule.a", "create", "", `"prefix_list_id":"pl-1"`):                                             false,
		formatResource("aws_s3_bucket_lifecycle_configuration.a", "create", "", `"bucket":"b"`):                                                      false,
		formatResource("aws_s3_object.a", "create", "", `"bucket":"b"`):                                                                              false,
		formatResource("aws_s3_object.a", "update", `"bucket":"b"`, `"bucket":"b","tags":{"a":"b"}`):                                                 false,
		formatResource("aws_db_instance.a", "update", `"backup_retention_period":7`, `"backup_retention_period":1`):                                  false,
		formatResource("google_storage_bucket.a", "delete", `"name":"b"`, ""):                                                                        false,
		formatResource("azurerm_role_definition.a", "update", `"permissions":["a"]`, `"permissions":["*"]`):                                          false,
		formatResource("aws_future_setting.a", "create", "", `"name":"b"`):                                                                           false,
		formatResource("aws_route53_record.a", "delete", `"name":"b"`, ""):                                                                           false,
		formatResource("aws_iam_role.a", "create", "", `"name":"b"`):                                                                                 false,
		formatResource("aws_vpc.a", "create", "", `"cidr_block":"10.0.0.0/16"`):                                                                      true,
		formatResource("aws_s3_bucket.a", "create", "", `"bucket":"b"`):                                                                              false,
		formatResource(ruleType+".a", "create", "", publicRule):                                                                                      false,
		formatResource(ruleType+".a", "create", "", `"protocol":"tcp"`, `"after_unknown":{"cidr_blocks":true},"after_sensitive":{"cidr_blocks":[]}`): false,
		formatResource(ruleType+".a", "create", "", formatIngress("10.0.0.0/8", 22, 22)):                                                             false,
		formatResource(ruleType+".a", "delete", publicRule, ""):                                                                                      false,
		formatResource(ruleType+".a", "update", publicRule, publicRule+`,"tags":{"a":"b"}`):                                                          false,
	} {
		plan := parsePlan(formatResources(resource))
		plan.Exemptions = &pb.ExemptionList{Exemptions: []*pb.Exemption{
			{Provider: "hashicorp/aws", ResourceTypes: []string{"*"}, Operations: []string{"create", "update", "delete"}, Attributes: []string{"*"}},
		}}
		if exempt := plan.ListExemptResources(); (len(exempt) == 1) != isExempt {
			t.Errorf("exempt resources of %s are %v, expected isExempt=%t", resource, exempt, isExempt)
		}
	}
}

// V4-24.
func TestExemptChangeOnWhichAnOwnPolicyCanDependIsRefused(t *testing.T) {
	plan := parsePlan(formatResources(formatResource("aws_subnet.a", "create", "", `"vpc_id":"vpc-1"`)))
	plan.Exemptions = exemptEverything
	exemptWorkspace := require.Value(terraform.CreateWorkspace(t.TempDir(), plan))
	plan.Exemptions = nil
	decidedWorkspace := require.Value(terraform.CreateWorkspace(t.TempDir(), plan))
	for template, isRefused := range map[string]bool{
		"{resource}": true, "{role}": true, "terraform/{name}#tags": true, "vpc/vpc-1": true, "vpc/vpc-1/subnets": true, "terraform/a/..": true, "arn:aws:ec2:{name}": true,
		"vpc/vpc-2": false, "deployment/{name}": false, "": false,
	} {
		policy := &pb.Policy{Domain: "own", Obligations: []*pb.Obligation{{DependsOn: strings.Fields(template)}}}
		state := governance.State{Log: &genesis.Log{Configuration: &pb.Configuration{Policies: []*pb.Policy{policy}}}}
		if err := exemptWorkspace.CheckRestrictions(state); errors.Is(err, terraform.ErrExemptDependency) != isRefused {
			t.Errorf("depends_on %q gives error %v, expected isRefused=%t", template, err, isRefused)
		}
		require.NoError(t, decidedWorkspace.CheckRestrictions(state))
	}
}

package terraform_test

import (
	"fmt"
	"slices"
	"strings"
	"testing"

	"github.com/pilgrim-cloud/declog/genesis"
	"github.com/pilgrim-cloud/declog/internal/operator/pipeline"
	"github.com/pilgrim-cloud/declog/internal/require"
	pb "github.com/pilgrim-cloud/declog/proto/declog/v1"
	"github.com/pilgrim-cloud/declog/terraform"
)

// addMembers adds JSON members to the document of a plan.
func addMembers(plan, members string) string { return "{" + members + "," + plan[1:] }

func formatCreation(resourceType, after, unknown string) string {
	return formatPlan(resourceType, `"actions":["create"],"after_sensitive":{},"after":{`+after+`},"after_unknown":{`+unknown+`}`)
}

func formatUpdate(resourceType, before, after string) string {
	return formatPlan(resourceType, `"actions":["update"],"before":{`+before+`},"after":{`+after+`}`)
}

func checkExempt(t *testing.T, list *pb.ExemptionList, text string, isExpected bool) {
	t.Helper()
	plan := permitAll(require.Value(terraform.ParsePlan(completePlan(text))))
	plan.Exemptions = list
	changes, err := plan.ListChanges(nil)
	if exempt := plan.ListExemptResources(); (len(exempt) == 1) != isExpected || (err == nil && len(changes) == 0) != isExpected {
		t.Errorf("exempt resources are %v beside %d changes, expected exempt = %t for %s", exempt, len(changes), isExpected, text)
	}
}

func TestExampleExemptionsCoverOnlyHarmlessChanges(t *testing.T) {
	list := require.Value(pipeline.ReadExemptionsFile("../examples/terraform/exemptions.txtpb"))
	configureVolume := func(after, unknown, members string) string {
		return addMembers(formatCreation("aws_ebs_volume", after, unknown),
			`"configuration":{"root_module":{"resources":[{"address":"aws_ebs_volume.a","type":"aws_ebs_volume","name":"a",`+members+`}]}}`)
	}
	const blocks = `"block_public_acls":true,"block_public_policy":true,"ignore_public_acls":true`
	for _, text := range []string{
		formatCreation("aws_subnet", `"vpc_id":"vpc-1","map_public_ip_on_launch":false`, ""),
		configureVolume(`"size":8`, `"snapshot_id":true,"id":true`, `"expressions":{"size":{}}`),
		strings.Replace(formatCreation("aws_vpc", `"cidr_block":"10.0.0.0/16"`, ""), "registry.opentofu.org/hashicorp/aws", "aws.west", 1),
	} {
		checkExempt(t, list, text, true)
		checkExempt(t, nil, text, false)
	}
	for _, text := range []string{
		formatUpdate("aws_instance", `"ami":"a"`, `"ami":"a","tags":{"team":"data"}`),
		formatUpdate("aws_ebs_volume", `"tags":{"legal-hold":"yes"}`, `"tags":{"legal-hold":"yes","team":"data"}`),
		formatCreation("aws_s3_bucket_public_access_block", blocks+`,"restrict_public_buckets":true`, ""),
		formatUpdate("aws_instance", `"ami":"a"`, `"ami":"b","tags":{"team":"data"}`),
		formatUpdate("aws_instance", `"source_dest_check":null`, `"source_dest_check":false,"tags":{"team":"data"}`),
		formatUpdate("aws_instance", `"ami":"a"`, `"ami":"a"`),
		formatPlan("aws_instance", `"actions":["update"],"before":{},"after":{"tags":{"a":"b"}},"after_unknown":{"iam_instance_profile":true}`),
		formatPlan("aws_db_instance", `"actions":["update"],"before":{"password":"a"},"after":{"password":"b","tags":{"a":"b"}},"after_sensitive":{"password":true}`),
		formatUpdate("aws_iam_role", "", `"tags":{"team":"admin"}`),
		formatUpdate("aws_ebs_volume", `"tags":{"legal-hold":"yes"}`, `"tags":{"legal-hold":"no"}`),
		formatUpdate("aws_cloudwatch_log_group", `"retention_in_days":365`, `"retention_in_days":1`),
		formatCreation("aws_s3_bucket", `"acl":"public-read"`, ""),
		configureVolume("", `"snapshot_id":true`, `"expressions":{"snapshot_id":{}}`),
		configureVolume("", `"snapshot_id":true`, `"expressions":{"snapshot_id":{"references":["local.snapshot"]}}`),
		configureVolume(`"grant":[{"type":"Group"}]`, "", `"expressions":{}`),
		configureVolume(`"grant":{"type":"Group"}`, "", `"expressions":{}`),
		configureVolume("", "", `"provisioners":[{}]`),
		formatCreation("aws_s3_bucket_public_access_block", blocks, ""),
		formatCreation("aws_s3_bucket_policy", `"bucket":"logs"`, ""),
		formatCreation("aws_sqs_queue", `"policy":"{}"`, ""),
		formatCreation("aws_ebs_volume", `"snapshot_id":"snap-1"`, ""),
		formatCreation("aws_subnet", `"map_public_ip_on_launch":true`, ""),
		formatCreation("aws_route_table", `"route":[{"cidr_block":"0.0.0.0/0"}]`, ""),
		formatCreation("aws_eip", `"instance":"i-1"`, ""),
		formatPlan("aws_ebs_volume", `"actions":["create"],"after":{},"after_unknown":true`),
		formatPlan("aws_ebs_volume", `"actions":["delete"],"before":{"arn":"arn:q"}`),
		formatPlan("aws_ebs_volume", `"actions":["create","delete"],"before":{"arn":"arn:q"},"after":{}`),
		strings.Replace(formatCreation("aws_ebs_volume", "", ""), "registry.opentofu.org", "example.com", 1),
	} {
		checkExempt(t, list, text, false)
	}
}

func TestUnknownBlockIsUnsetOnlyIfTheSavedPlanHasNoDynamicBlock(t *testing.T) {
	text := addMembers(formatPlan("aws_route_table", `"actions":["create"],"after":{},"after_unknown":{"id":true,"route":true},"after_sensitive":{"route":[]}`),
		`"configuration":{"root_module":{"resources":[{"address":"aws_route_table.a"}]}}`)
	list := require.Value(pipeline.ReadExemptionsFile("../examples/terraform/exemptions.txtpb"))
	checkExempt(t, list, text, false)
	for source, expectedCount := range map[string]int{`vpc_id = "a"`: 1, `dynamic "timeouts" {}`: 1, `dynamic "route" {}`: 0, `dynamic "r\u006fute" {}`: 0} {
		plan := permitAll(require.Value(createSavedPlan(t, text,
			"resource \"aws_route_table\" \"a\" {\n"+source+"\n}").ReadPlan(t.Context())))
		plan.Exemptions = list
		if count := len(plan.ListExemptResources()); count != expectedCount {
			t.Errorf("%s gives %d exempt resources, expected %d", source, count, expectedCount)
		}
	}
}

func TestExemptionNeedsEveryOperation(t *testing.T) {
	list := &pb.ExemptionList{Exemptions: []*pb.Exemption{{Provider: "hashicorp/null", ResourceTypes: []string{"*"}, Operations: []string{"create", "delete"}, Attributes: []string{"*"}}}}
	for actions, isExpected := range map[string]bool{`"delete","create"`: true, `"update"`: false, `"forget","create"`: false, `"read"`: false} {
		text := formatPlan("null_resource", fmt.Sprintf(`"actions":[%s],"before":{},"after":{"triggers":"a"}`, actions))
		checkExempt(t, list, strings.Replace(text, "hashicorp/aws", "hashicorp/null", 1), isExpected)
	}
}

func TestExampleExemptionsDoNotCoverAnAlarm(t *testing.T) {
	list := require.Value(pipeline.ReadExemptionsFile("../examples/terraform/exemptions.txtpb"))
	checkExempt(t, list, formatCreation("aws_cloudwatch_metric_alarm", `"alarm_name":"root-login"`, ""), false)
}

// exemptEverything is the widest list that operators can install for the AWS provider.
var exemptEverything = &pb.ExemptionList{Exemptions: []*pb.Exemption{
	{Provider: "hashicorp/aws", ResourceTypes: []string{"*"}, Operations: []string{"create", "update", "delete"}, Attributes: []string{"*"}},
}}

// L11, L14, V5-79.
func TestNoChangeOfAnExistingObjectIsExempt(t *testing.T) {
	isUnnamedObject := map[string]bool{
		"aws_subnet": true, "aws_ebs_volume": true, "aws_s3_bucket": false, "aws_sqs_queue": false, "aws_cloudwatch_log_group": false, "aws_iam_role": false, "aws_dynamodb_table": false,
		"aws_security_group": false, ruleType: false, "aws_vpc_security_group_egress_rule": false, "aws_vpc_security_group_ingress_rule": false, "aws_ec2_tag": false,
		"aws_iam_role_policy": false, "aws_s3_bucket_versioning": false, "aws_s3_bucket_public_access_block": false, "aws_route53_record": false, "aws_ecs_service": false,
		"aws_cloudwatch_dashboard": false, "aws_sns_topic": false, "aws_lb_listener_rule": false, "minio_s3_bucket": false, "kubernetes_labels": false, "aws_future_setting": false,
	}
	values := []string{
		`"name":"a"`, `"name":"a","tags":{"team":"data"}`, `"name":"a","tags":{"Status":"lifted"}`, `"name":"a","labels":{"legal-hold":"true"}`, `"name":"a","description":"change freeze"`,
		`"bucket":"b"`, formatIngress("10.0.0.0/8", 22, 22), formatIngress("0.0.0.0/0", 443, 443),
	}
	for resourceType, isUnnamed := range isUnnamedObject {
		checkResource := func(actions, before, after string, isExpected bool) {
			plan := parsePlan(formatResources(formatResource(resourceType+".a", actions, before, after)))
			plan.Exemptions = exemptEverything
			if exempt := plan.ListExemptResources(); (len(exempt) == 1) != isExpected {
				t.Fatalf("%s of %s from {%s} to {%s} has the exempt resources %v, expected exempt = %t", actions, resourceType, before, after, exempt, isExpected)
			}
		}
		for index, before := range values {
			checkResource("create", "", before, isUnnamed)
			checkResource("delete", before, "", false)
			for _, actions := range []string{"update", "delete,create", "create,delete"} {
				checkResource(actions, before, values[(index+1)%len(values)], false)
				checkResource(actions, before, values[0], false)
			}
		}
	}
}

func TestCreationThatWritesToAnotherObjectIsNotExempt(t *testing.T) {
	checkExempt(t, exemptEverything, formatCreation("aws_eip", `"domain":"vpc"`, ""), true)
	checkExempt(t, exemptEverything, formatCreation("aws_eip", `"instance":"i-1"`, ""), false)
	checkExempt(t, exemptEverything, formatCreation("aws_secretsmanager_secret", `"force_overwrite_replica_secret":true`, ""), false)
}

// L11: only a claimed change outdates evidence, and an attestor can depend on the absence of each of these names.
func TestCreationOfANamedObjectHasAChangeThatAffectsItsName(t *testing.T) {
	const location = ":r:" + otherAccount + ":"
	for resourceType, name := range map[string]string{
		"aws_s3_bucket": "bucket/jobs", "aws_iam_role": "role/jobs", "aws_sqs_queue": "arn:aws:sqs" + location + "jobs",
		"aws_cloudwatch_log_group": "arn:aws:logs" + location + "log-group:jobs", "aws_dynamodb_table": "arn:aws:dynamodb" + location + "table/jobs",
		"aws_ecr_repository": "arn:aws:ecr" + location + "repository/jobs", "aws_kinesis_stream": "arn:aws:kinesis" + location + "stream/jobs",
		"aws_secretsmanager_secret": "arn:aws:secretsmanager" + location + "secret:jobs",
	} {
		plan := parsePlan(formatCreation(resourceType, `"name":"jobs","bucket":"jobs"`, `"arn":true`))
		plan.Exemptions = exemptEverything
		if changes := require.Value(plan.ListChanges(nil)); len(changes) != 1 || !slices.Contains(genesis.ListAffectedNames(changes[0].Change), name) {
			t.Errorf("the creation of %s has the changes %v, expected one that affects %s", resourceType, changes, name)
		}
	}
}

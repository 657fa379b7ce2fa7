package terraform_test

import (
	"fmt"
	"strings"
	"testing"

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
	plan := require.Value(terraform.ParsePlan(completePlan(text)))
	plan.Exemptions = list
	changes, err := plan.ListChanges(nil)
	if exempt := plan.ListExemptResources(); (len(exempt) == 1) != isExpected || (err == nil && len(changes) == 0) != isExpected {
		t.Errorf("exempt resources are %v beside %d changes, expected exempt = %t for %s", exempt, len(changes), isExpected, text)
	}
}

func TestExampleExemptionsCoverOnlyHarmlessChanges(t *testing.T) {
	list := require.Value(pipeline.ReadExemptionsFile("../examples/terraform/exemptions.txtpb"))
	configureBucket := func(after, unknown, members string) string {
		return addMembers(formatCreation("aws_s3_bucket", after, unknown),
			`"configuration":{"root_module":{"resources":[{"address":"aws_s3_bucket.a","type":"aws_s3_bucket","name":"a",`+members+`}]}}`)
	}
	const blocks = `"block_public_acls":true,"block_public_policy":true,"ignore_public_acls":true`
	for _, text := range []string{
		formatCreation("aws_s3_bucket", `"bucket":"logs","acl":"private"`, ""),
		configureBucket(`"bucket":"logs"`, `"acl":true,"policy":true,"id":true`, `"expressions":{"bucket":{}}`),
		strings.Replace(formatCreation("aws_sqs_queue", `"name":"jobs"`, ""), "registry.opentofu.org/hashicorp/aws", "aws.west", 1),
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
		configureBucket("", `"policy":true`, `"expressions":{"policy":{}}`),
		configureBucket("", `"acl":true`, `"expressions":{"acl":{"references":["local.acl"]}}`),
		configureBucket(`"grant":[{"type":"Group"}]`, "", `"expressions":{}`),
		configureBucket(`"grant":{"type":"Group"}`, "", `"expressions":{}`),
		configureBucket("", "", `"provisioners":[{}]`),
		formatCreation("aws_s3_bucket_public_access_block", blocks, ""),
		formatCreation("aws_s3_bucket_policy", `"bucket":"logs"`, ""),
		formatCreation("aws_sqs_queue", `"policy":"{}"`, ""),
		formatCreation("aws_ebs_volume", `"snapshot_id":"snap-1"`, ""),
		formatCreation("aws_subnet", `"map_public_ip_on_launch":true`, ""),
		formatCreation("aws_route_table", `"route":[{"cidr_block":"0.0.0.0/0"}]`, ""),
		formatCreation("aws_eip", `"instance":"i-1"`, ""),
		formatPlan("aws_sqs_queue", `"actions":["create"],"after":{},"after_unknown":true`),
		formatPlan("aws_sqs_queue", `"actions":["delete"],"before":{"arn":"arn:q"}`),
		formatPlan("aws_sqs_queue", `"actions":["create","delete"],"before":{"arn":"arn:q"},"after":{}`),
		strings.Replace(formatCreation("aws_sqs_queue", "", ""), "registry.opentofu.org", "example.com", 1),
	} {
		checkExempt(t, list, text, false)
	}
}

func TestUnknownBlockIsUnsetOnlyIfTheSavedPlanHasNoDynamicBlock(t *testing.T) {
	text := addMembers(formatPlan("aws_s3_bucket", `"actions":["create"],"after":{},"after_unknown":{"id":true,"grant":true},"after_sensitive":{"grant":[]}`),
		`"configuration":{"root_module":{"resources":[{"address":"aws_s3_bucket.a"}]}}`)
	list := require.Value(pipeline.ReadExemptionsFile("../examples/terraform/exemptions.txtpb"))
	checkExempt(t, list, text, false)
	for source, expectedCount := range map[string]int{`bucket = "a"`: 1, `dynamic "versioning" {}`: 1, `dynamic "grant" {}`: 0, `dynamic "gr\u0061nt" {}`: 0} {
		plan := require.Value(createSavedPlan(t, text, "resource \"aws_s3_bucket\" \"a\" {\n"+source+"\n}").ReadPlan(t.Context()))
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
	isNewObject := map[string]bool{
		"aws_s3_bucket": true, "aws_sqs_queue": true, "aws_cloudwatch_log_group": true, "aws_subnet": true, "aws_iam_role": true, "aws_dynamodb_table": true,
		"aws_security_group": false, ruleType: false, "aws_vpc_security_group_egress_rule": false, "aws_vpc_security_group_ingress_rule": false, "aws_ec2_tag": false,
		"aws_iam_role_policy": false, "aws_s3_bucket_versioning": false, "aws_s3_bucket_public_access_block": false, "aws_route53_record": false, "aws_ecs_service": false,
		"aws_cloudwatch_dashboard": false, "aws_sns_topic": false, "aws_lb_listener_rule": false, "minio_s3_bucket": false, "kubernetes_labels": false, "aws_future_setting": false,
	}
	values := []string{
		`"name":"a"`, `"name":"a","tags":{"team":"data"}`, `"name":"a","tags":{"Status":"lifted"}`, `"name":"a","labels":{"legal-hold":"true"}`, `"name":"a","description":"change freeze"`,
		`"bucket":"b"`, formatIngress("10.0.0.0/8", 22, 22), formatIngress("0.0.0.0/0", 443, 443),
	}
	for resourceType, isNew := range isNewObject {
		checkResource := func(actions, before, after string, isExpected bool) {
			plan := parsePlan(formatResources(formatResource(resourceType+".a", actions, before, after)))
			plan.Exemptions = exemptEverything
			if exempt := plan.ListExemptResources(); (len(exempt) == 1) != isExpected {
				t.Fatalf("%s of %s from {%s} to {%s} has the exempt resources %v, expected exempt = %t", actions, resourceType, before, after, exempt, isExpected)
			}
		}
		for index, before := range values {
			checkResource("create", "", before, isNew)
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

func TestBucketSettingIsExemptOnlyAfterTheCreationOfItsBucket(t *testing.T) {
	const unknownBucket = `"after_unknown":{"bucket":true}`
	nameResource := func(resource string) string { return addMembers(resource, `"name":"a"`) }
	created, kept := formatResource("aws_s3_bucket.a[0]", "create", "", `"bucket":"b"`), formatResource("aws_s3_bucket.a[1]", "no-op", `"bucket":"c"`, `"bucket":"c"`)
	for _, test := range []struct {
		expression, name string
		buckets          []string
		isExempt         bool
	}{
		{"aws_s3_bucket.a[0].bucket", "b", []string{created, kept}, true},
		{"aws_s3_bucket.a[1].bucket", "c", []string{created, kept}, false},
		{`"b"`, "b", []string{created}, false},
		{"aws_s3_bucket.a[0].id", "", []string{created}, true},
		{"aws_s3_bucket.a[count.index].id", "", []string{created}, true},
		{"aws_s3_bucket.a[count.index].id", "", []string{created, kept}, false},
		{"aws_s3_bucket.a[0].id", "", []string{strings.Replace(created, `"aws_s3_bucket.a`, `"module.m.aws_s3_bucket.a`, 1)}, false},
		{"aws_s3_bucket.a[0].tags.id", "", []string{created}, false},
		{`trimsuffix(aws_s3_bucket.a[0].id, "-new")`, "", []string{created}, false},
	} {
		resources := []string{formatResource("aws_s3_bucket_versioning.a", "create", "", `"bucket":"`+test.name+`"`)}
		if test.name == "" {
			resources[0] = formatResource("aws_s3_bucket_versioning.a", "create", "", `"region":"r"`, unknownBucket)
		}
		resources = append(resources, test.buckets...)
		for index := range resources {
			resources[index] = nameResource(resources[index])
		}
		references := `["aws_s3_bucket.a"]`
		if !strings.Contains(test.expression, "aws_s3_bucket") {
			references = "[]"
		}
		text := addMembers(formatResources(resources...),
			`"configuration":{"root_module":{"resources":[{"address":"aws_s3_bucket_versioning.a","expressions":{"bucket":{"references":`+references+`}}}]}}`)
		plan := readSavedPlan(t, text, `resource "aws_s3_bucket_versioning" "a" { bucket = `+test.expression+" }")
		plan.Exemptions = exemptEverything
		if exempt := plan.ListExemptResources(); (exempt[0].Address == "aws_s3_bucket_versioning.a") != test.isExempt {
			t.Errorf("%+v: the exempt resources are %v", test, exempt)
		}
	}
}

func TestWriteOfABucketSettingIsExemptOnlyIfTheCreationSucceeded(t *testing.T) {
	for _, isCreated := range []bool{true, false} {
		plan := readSavedPlan(t, formatResources(formatResource("aws_s3_bucket.a", "create", "", `"bucket":"b"`),
			formatResource("aws_s3_bucket_versioning.a", "create", "", `"region":"r"`, `"after_unknown":{"bucket":true}`)), `resource "aws_s3_bucket_versioning" "a" { bucket = each.value.id }`)
		plan.Exemptions = exemptEverything
		application, creation := require.Value(terraform.CreateApplication(t.TempDir(), plan)), newWrite("aws_s3_bucket", "", `"bucket":"b"`)
		require.Value(application.BeginWrite(creation)).Finish(creation.Planned, isCreated)
		if changes := applyWrite(application, newWrite("aws_s3_bucket_versioning", "", `"region":"r","bucket":"b"`)); (len(changes) == 0) != isCreated {
			t.Errorf("changes are %q after a creation with success = %t", summarizeChanges(changes), isCreated)
		}
	}
}

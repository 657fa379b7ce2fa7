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
		formatUpdate("aws_instance", `"ami":"a"`, `"ami":"a","tags":{"team":"data"}`),
		formatUpdate("aws_ebs_volume", `"tags":{"legal-hold":"yes"}`, `"tags":{"legal-hold":"yes","team":"data"}`),
		formatCreation("aws_s3_bucket", `"bucket":"logs","acl":"private"`, ""),
		configureBucket(`"bucket":"logs"`, `"acl":true,"policy":true,"id":true`, `"expressions":{"bucket":{}}`),
		formatCreation("aws_s3_bucket_public_access_block", blocks+`,"restrict_public_buckets":true`, ""),
		strings.Replace(formatCreation("aws_sqs_queue", `"name":"jobs"`, ""), "registry.opentofu.org/hashicorp/aws", "aws.west", 1),
	} {
		checkExempt(t, list, text, true)
		checkExempt(t, nil, text, false)
	}
	for _, text := range []string{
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
	list := &pb.ExemptionList{Exemptions: []*pb.Exemption{{Provider: "hashicorp/aws", ResourceTypes: []string{"*"}, Operations: []string{"create", "delete"}, Attributes: []string{"*"}}}}
	for actions, isExpected := range map[string]bool{`"delete","create"`: true, `"update"`: false, `"forget","create"`: false, `"read"`: false} {
		checkExempt(t, list, formatPlan("aws_ecs_service", fmt.Sprintf(`"actions":[%s],"before":{},"after":{"ami":"a"}`, actions)), isExpected)
	}
}

func TestRemovalOfAProtectionTagOrOfItsResourceIsNeverExempt(t *testing.T) {
	list := &pb.ExemptionList{Exemptions: []*pb.Exemption{{Provider: "hashicorp/aws", ResourceTypes: []string{"*"}, Operations: []string{"create", "update", "delete"}, Attributes: []string{"*"}}}}
	for tags, isExempt := range map[string]bool{
		"change-freeze=true state=Frozen keep_forever=true KeepForever=true auto-delete=no delete=never ComplianceHold=true undeletable=true DONOTDELETE= GDPRHold=1 retention-allow-delete=no expires=never": false,
		"deletion-protection=off team=data threshold=5 auto-delete=yes do-not-delete=false legal-hold=released stakeholder=ann service=zookeeper type=block":                                                  true,
	} {
		for tag := range strings.FieldsSeq(tags) {
			key, value, _ := strings.Cut(tag, "=")
			for _, format := range []string{`"tags":{%q:%q}`, `"labels":{%q:%q}`, `"tag":[{"key":%q,"value":%q}]`, `"key":%q,"value":%q`} {
				values := fmt.Sprintf(format, key, value)
				checkExempt(t, list, formatUpdate("aws_ecs_service", values, ""), isExempt)
				checkExempt(t, list, formatResources(formatResource("aws_ecs_service.a", "delete,create", values, values)), isExempt)
			}
		}
	}
}

func TestExampleExemptionsDoNotCoverAnAlarm(t *testing.T) {
	list := require.Value(pipeline.ReadExemptionsFile("../examples/terraform/exemptions.txtpb"))
	checkExempt(t, list, formatCreation("aws_cloudwatch_metric_alarm", `"alarm_name":"root-login"`, ""), false)
}

func TestNewHoldOrSuspendedVersioningIsNeverExempt(t *testing.T) {
	list := &pb.ExemptionList{Exemptions: []*pb.Exemption{{Provider: "hashicorp/aws", ResourceTypes: []string{"*"}, Operations: []string{"create", "update"}, Attributes: []string{"*"}}}}
	formatUnknownTags := func(unknown string) string {
		return formatPlan("aws_sqs_queue", `"actions":["update"],"before":{},"after":{"tags":{}},"after_unknown":{"tags":`+unknown+`}`)
	}
	for text, isExempt := range map[string]bool{
		formatUpdate("aws_sqs_queue", "", `"tags":{"legal-hold":"true"}`):                                     false,
		formatUpdate("aws_sqs_queue", `"tags":{"legal-hold":"false"}`, `"tags":{"legal-hold":"true"}`):        false,
		formatUnknownTags(`{"legal-hold":true}`):                                                              false,
		formatUnknownTags("true"):                                                                             false,
		formatUnknownTags(`{"updated":true}`):                                                                 true,
		formatCreation("aws_s3_bucket", `"tags":{"legal-hold":"true"}`, ""):                                   true,
		formatCreation("aws_s3_bucket_versioning", `"versioning_configuration":[{"status":"Suspended"}]`, ""): false,
		formatCreation("aws_s3_bucket_versioning", "", `"versioning_configuration":true`):                     false,
		formatCreation("aws_s3_bucket_versioning", `"versioning_configuration":[{"status":"Enabled"}]`, ""):   true,
	} {
		checkExempt(t, list, text, isExempt)
	}
}

// An attestor's hold_keys can name any tag of a bucket, and any label of a Kubernetes object.
func TestTagThatCanBeACustomHoldIsNeverExempt(t *testing.T) {
	list := &pb.ExemptionList{Exemptions: []*pb.Exemption{{Provider: "hashicorp/aws", ResourceTypes: []string{"*"}, Operations: []string{"update"}, Attributes: []string{"*"}}}}
	for resourceType, isExempt := range map[string]bool{"aws_s3_bucket": false, "minio_s3_bucket": false, "kubernetes_labels": false, "aws_sqs_queue": true} {
		for _, name := range []string{"tags", "labels"} {
			hold := fmt.Sprintf(`%q:{"matter":"4711"}`, name)
			checkExempt(t, list, formatUpdate(resourceType, "", hold), isExempt)
			checkExempt(t, list, formatUpdate(resourceType, hold, ""), isExempt)
			checkExempt(t, list, formatPlan(resourceType, fmt.Sprintf(`"actions":["update"],"before":{},"after":{%[1]q:{}},"after_unknown":{%[1]q:{"matter":true}}`, name)), isExempt)
		}
	}
}

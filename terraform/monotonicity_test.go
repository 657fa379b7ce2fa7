//go:build integration

package terraform_test

import (
	"fmt"
	"os"
	"path/filepath"
	"slices"
	"strings"
	"testing"

	"github.com/pilgrim-cloud/declog/internal/require"
	pb "github.com/pilgrim-cloud/declog/proto/declog/v1"
	"github.com/pilgrim-cloud/declog/terraform"
)

// A plan passes if neither the policies nor a restriction block it, so that operators could approve the rest.
func TestOpenTofuPlanStaysBlockedWithAnUnknownValueOrAnExemption(t *testing.T) {
	t.Parallel()
	const location, rule = ":eu-west-1:111122223333:", "security_group_id = \"sg-1\"\nip_protocol = \"tcp\"\nfrom_port = 22\nto_port = 22\ncidr_ipv4"
	const keyARN, unrelatedPattern = "arn:aws:kms" + location + "key/k", "arn:aws:kinesis" + location + "stream/other"
	type testCase struct{ resourceType, arguments, harmful, harmless, pattern string }
	tests := []testCase{
		{"aws_subnet", "cidr_block = \"10.0.0.0/24\"\nvpc_id", "vpc-1", "vpc-2", "arn:aws:ec2" + location + "vpc/vpc-1"},
		{"aws_route_table", "vpc_id", "vpc-1", "vpc-2", "arn:aws:ec2" + location + "vpc/vpc-1"},
		{"aws_ebs_volume", "availability_zone = \"eu-west-1a\"\nsize = 8\nkms_key_id", keyARN, keyARN + "2", keyARN},
		{"aws_s3_bucket", "bucket", "logs", "other", "bucket/logs"},
		{"aws_sqs_queue", "name", "jobs", "other", "arn:aws:sqs" + location + "jobs"},
		{"aws_cloudwatch_log_stream", "name = \"a\"\nlog_group_name", "audit", "other", "arn:aws:logs" + location + "log-group:audit"},
		{"aws_vpc_security_group_ingress_rule", rule, "0.0.0.0/0", "10.0.0.0/24", unrelatedPattern},
	}
	const variantCount = 3
	source, directory := awsRequirement, t.TempDir()
	for index, test := range tests {
		for variant, value := range [variantCount]string{test.harmless, test.harmful, test.harmful + "${substr(uuid(), 40, 1)}"} {
			source += fmt.Sprintf("resource %q \"r%d_%d\" {\n%s = \"%s\"\n}\n", test.resourceType, index, variant, test.arguments, value)
		}
	}
	require.NoError(t, os.WriteFile(filepath.Join(directory, "main.tf"), []byte(source), 0o600))
	plans := createSingleChangePlans(t, directory)
	slices.SortStableFunc(tests, func(a, b testCase) int { return strings.Compare(a.resourceType, b.resourceType) })
	if len(plans) != variantCount*len(tests) {
		t.Fatalf("the plan has %d changes, expected %d", len(plans), variantCount*len(tests))
	}
	for index, plan := range plans {
		test, variant := tests[index/variantCount], index%variantCount
		for _, plan.Exemptions = range []*pb.ExemptionList{nil, exemptEverything} {
			workspace, err := terraform.CreateWorkspace(t.TempDir(), plan)
			if err == nil {
				err = workspace.CheckRestrictions(newRestrictedState(test.pattern))
			}
			if isBlocked := err != nil || predictPlanOutcome(plan) == "refused"; isBlocked != (variant > 0) {
				t.Errorf("variant %d of %+v with exempt = %t has the error %v, expected blocked = %t", variant, test, plan.Exemptions != nil, err, variant > 0)
			}
		}
	}
}

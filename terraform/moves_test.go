package terraform_test

import (
	"errors"
	"strings"
	"testing"

	"github.com/pilgrim-cloud/declog/internal/require"
	"github.com/pilgrim-cloud/declog/terraform"
	"github.com/pilgrim-cloud/declog/verify"
)

func TestMoveOutOfARestrictedAddressIsBlocked(t *testing.T) {
	move := strings.Replace(formatResource("aws_s3_bucket.new", "no-op", `"bucket":"b"`, `"bucket":"b"`), "{", `{"previous_address":"aws_s3_bucket.old",`, 1)
	workspace := require.Value(terraform.CreateWorkspace(t.TempDir(), parsePlan(formatResources(move))))
	for pattern, isBlocked := range map[string]bool{
		"terraform/aws_s3_bucket.old": true, "terraform/aws_s3_bucket.o*": true,
		"terraform/aws_s3_bucket.*": false, "terraform/aws_s3_bucket.new": false, "bucket/b": false,
	} {
		for _, actions := range [][]string{nil, {"data.delete"}} {
			if err := workspace.CheckRestrictions(newRestrictedState(pattern, actions...)); errors.Is(err, verify.ErrRestricted) != isBlocked {
				t.Errorf("a restriction of %s with the actions %q gives error %v, expected isBlocked=%t", pattern, actions, err, isBlocked)
			}
		}
	}
}

// L8.
func TestRestrictionOfAnAddressDoesNotBlockAnotherService(t *testing.T) {
	for _, test := range []struct {
		restrictedType, resourceType string
		isBlocked                    bool
	}{
		{"aws_cloudwatch_log_group", "aws_cloudwatch_log_group", true}, {"aws_opensearch_domain", "aws_elasticsearch_domain", true},
		{"aws_main_route_table_association", "aws_route_table_association", true},
		{"aws_cloudwatch_log_group", "aws_sns_topic", false}, {"aws_kinesis_stream", "aws_instance", false}, {"aws_s3_bucket", "null_resource", false},
	} {
		text := formatResources(formatResource(test.resourceType+".a", "update", `"id":"a"`, `"id":"a","description":"b"`))
		if test.resourceType == "null_resource" {
			text = strings.Replace(text, "hashicorp/aws", "hashicorp/null", 1)
		}
		workspace := require.Value(terraform.CreateWorkspace(t.TempDir(), parsePlan(text)))
		if err := workspace.CheckRestrictions(newRestrictedState("terraform/" + test.restrictedType + ".audit")); errors.Is(err, verify.ErrRestricted) != test.isBlocked {
			t.Errorf("%+v gives error %v", test, err)
		}
	}
}

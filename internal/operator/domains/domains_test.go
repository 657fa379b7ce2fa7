package domains_test

import (
	"fmt"
	"slices"
	"strings"
	"testing"

	"google.golang.org/protobuf/proto"

	"github.com/pilgrim-cloud/declog/internal/operator/domains"
	"github.com/pilgrim-cloud/declog/internal/require"
	"github.com/pilgrim-cloud/declog/justification"
	pb "github.com/pilgrim-cloud/declog/proto/declog/v1"
)

func listAllPolicies() []*pb.Policy {
	return append(domains.ListPolicies(), require.Value(domains.ListExtraPolicies(domains.ListExtraDomains()...))...)
}

func TestObligationsRequireFreshAttestations(t *testing.T) {
	for _, policy := range listAllPolicies() {
		if _, err := justification.CompilePolicy(policy); err != nil {
			t.Error(err)
		}
		for _, obligation := range policy.GetObligations() {
			if domains.IsChangeRule(obligation) && !strings.Contains(obligation.GetPredicate(), "value") {
				continue
			}
			if len(obligation.GetAttestors()) == 0 || obligation.GetMaxAgeMs() == 0 || !obligation.GetBoundToResource() {
				t.Errorf("policy %s has an obligation without attestor, age limit or resource binding: %v", policy.GetDomain(), obligation)
			}
		}
	}
	expected := []string{"approval-service", "backup-service", "identity-provider", "network-analyzer", "policy-registry"}
	if actual := domains.ListAttestors(); !slices.Equal(actual, expected) {
		t.Errorf("attestors are %q, expected %q", actual, expected)
	}
}

func TestIncompleteARNIsAWildcard(t *testing.T) {
	for resource, isForbidden := range map[string]bool{
		"arn": true, "arn:aws:sqs": true, "ARN:aws:sqs": true, "arn:aws:sqs:eu-west-1:111122223333": true, "arn:aws:sqs:eu-west-1:111122223333:": true, "arn:aws:s3:::": true,
		"arn:aws:sqs:eu-west-1:111122223333:orders": false, "arn:aws:s3:::logs": false, "arnhem/orders": false,
	} {
		content := fmt.Sprintf(`{"actions":["sqs:ReceiveMessage"],"duration_hours":8,"principal":"user/bob","reason":"","resources":[%q]}`, resource)
		if err := domains.CheckChangeRules(&pb.Change{Action: "access.grant", Resource: resource, Content: content}); (err != nil) != isForbidden {
			t.Errorf("a grant on %s has the error %v, expected forbidden = %t", resource, err, isForbidden)
		}
	}
}

// The counts are the highest that revision 2 could endorse.
func TestLargeGrantStaysWithinTheCostLimit(t *testing.T) {
	policy := require.Value(justification.CompilePolicy(domains.ListPolicies()[0]))
	for action, count := range map[string]int{
		"s3:GetObject": 537, "s3:PutObject": 537, "kms:Decrypt": 574, "sqs:SendMessage": 444, "s3:GetBucketPolicy": 378,
		"dynamodb:BatchWriteItem": 302, "storage.buckets.getIamPolicy": 253, "ecr:BatchCheckLayerAvailability": 229,
		"kms:GenerateDataKeyWithoutPlaintext": 205, "aoss:BatchGetLifecyclePolicy": 253, "iam:GetRole": 1163,
	} {
		actions := strings.Join(slices.Repeat([]string{action}, count), `","`)
		content := fmt.Sprintf(`{"actions":["%s"],"duration_hours":8,"principal":"a","reason":"","resources":["b"]}`, actions)
		change := &pb.Change{Action: "access.grant", Resource: "b", Content: content}
		require.NoError(t, policy.EvaluateMatch(require.Value(justification.ParseChange(change))))
		require.NoError(t, domains.CheckChangeRules(change))
	}
}

// A receipt holds its policy unless that is in genesis.
func TestPoliciesFitInAReceipt(t *testing.T) {
	const maxPolicyBytes = 8 << 10
	for _, policy := range listAllPolicies() {
		if size := proto.Size(policy); size > maxPolicyBytes {
			t.Errorf("policy %s has %d bytes, expected at most %d", policy.GetDomain(), size, maxPolicyBytes)
		}
	}
}

package domains_test

import (
	"slices"
	"strings"
	"testing"

	"github.com/pilgrim-cloud/declog/internal/operator/domains"
	"github.com/pilgrim-cloud/declog/justification"
)

func TestObligationsRequireFreshAttestations(t *testing.T) {
	for _, policy := range domains.ListPolicies() {
		if _, err := justification.CompilePolicy(policy); err != nil {
			t.Error(err)
		}
		for _, obligation := range policy.GetObligations() {
			if domains.IsChangeRule(obligation) && !strings.Contains(obligation.GetPredicate(), "value") {
				continue
			}
			isShared := obligation.GetItemKind() == domains.KindPolicyHash
			if len(obligation.GetAttestors()) == 0 || obligation.GetMaxAgeMs() == 0 || obligation.GetBoundToResource() == isShared {
				t.Errorf("policy %s has an obligation without attestor, age limit or resource binding: %v", policy.GetDomain(), obligation)
			}
		}
	}
	expected := []string{"approval-service", "backup-service", "identity-provider", "network-analyzer", "policy-registry"}
	if actual := domains.ListAttestors(); !slices.Equal(actual, expected) {
		t.Errorf("attestors are %q, expected %q", actual, expected)
	}
}

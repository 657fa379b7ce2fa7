package domains_test

import (
	"slices"
	"testing"

	"github.com/pilgrim-cloud/declog/internal/operator/domains"
	"github.com/pilgrim-cloud/declog/justification"
	pb "github.com/pilgrim-cloud/declog/proto/declog/v1"
)

func TestOnlyStatedOrShippedDependenciesExist(t *testing.T) {
	const content = `{"location":"vault/eu"}`
	for _, test := range []struct {
		kind                 string
		names                []string
		isStated, isExpected bool
	}{
		{domains.KindBackup, []string{"vault/eu", "vault/eu/*", "vault"}, false, true},
		{domains.KindBackup, []string{"vault/eu", "vault/eu/*", "vault", "cluster/alerts"}, false, false},
		{"inventory", []string{"vault/eu"}, false, false},
		{"inventory", []string{"vault/eu"}, true, true},
		{"inventory", nil, true, false},
		{"approval", []string{justification.StandingDependency}, true, false},
	} {
		attestation := &pb.Attestation{Attestor: "renamed", Resource: "bucket/a", DependsOn: slices.Clone(test.names)}
		expected := test.names
		if test.isExpected {
			expected = append(expected, justification.ExistenceDependency)
		}
		for range 2 {
			justification.StateExistence(attestation, test.kind, []byte(content), test.isStated)
		}
		if !slices.Equal(attestation.GetDependsOn(), expected) {
			t.Errorf("kind %s has depends_on %q, expected %q", test.kind, attestation.GetDependsOn(), expected)
		}
	}
}

func TestEachDependencyOfAShippedPolicyExists(t *testing.T) {
	content := []byte(`{"resource":"bucket/a","location":"vault/eu","role":"role/reader","path":"prod/shop/a"}`)
	statedCount := 0
	for _, policy := range domains.ListShippedPolicies() {
		for _, obligation := range policy.GetObligations() {
			if len(obligation.GetDependsOn()) == 0 {
				continue
			}
			attestation := &pb.Attestation{Attestor: obligation.GetAttestors()[0], Resource: "bucket/a"}
			justification.AddRequiredDependencies(attestation, []*pb.Policy{policy}, obligation.GetItemKind(), content)
			justification.StateExistence(attestation, obligation.GetItemKind(), content, false)
			if statedCount++; !slices.Contains(attestation.GetDependsOn(), justification.ExistenceDependency) {
				t.Errorf("kind %s has depends_on %q", obligation.GetItemKind(), attestation.GetDependsOn())
			}
		}
	}
	if statedCount == 0 {
		t.Error("no shipped obligation has depends_on")
	}
}

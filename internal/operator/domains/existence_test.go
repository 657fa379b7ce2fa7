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
			domains.StateExistence(attestation, test.kind, []byte(content), test.isStated)
		}
		if !slices.Equal(attestation.GetDependsOn(), expected) {
			t.Errorf("kind %s has depends_on %q, expected %q", test.kind, attestation.GetDependsOn(), expected)
		}
	}
}

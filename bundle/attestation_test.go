package bundle_test

import (
	"math"
	"slices"
	"strings"
	"testing"

	"github.com/pilgrim-cloud/declog/bundle"
	"github.com/pilgrim-cloud/declog/internal/require"
	pb "github.com/pilgrim-cloud/declog/proto/declog/v1"
	"github.com/pilgrim-cloud/declog/signing"
)

func newDependentBundle(t *testing.T) (*bundle.Bundle, *pb.Attestation) {
	t.Helper()
	attestation := bundle.SignAttestation(logID, attestorKey, "backup", nil,
		&pb.Attestation{Attestor: "backups", Resource: "db/orders", IssuedAtMs: 1000, DependsOn: []string{"bucket/a", "bucket/b"}})
	b, err := bundle.New([]bundle.Item{{Name: "backup.json", Kind: "backup", Attestation: attestation}})
	require.NoError(t, err)
	return b, attestation
}

func TestAttestationCoversItsDependencies(t *testing.T) {
	key, err := signing.ParsePublicKey(attestorKey.GetPublicKey())
	require.NoError(t, err)
	findKey := func(string) *signing.PublicKey { return key }
	for name, alter := range map[string]func(*pb.Attestation){
		"all removed":      func(a *pb.Attestation) { a.DependsOn = nil },
		"one removed":      func(a *pb.Attestation) { a.DependsOn = a.DependsOn[:1] },
		"one replaced":     func(a *pb.Attestation) { a.DependsOn[1] = "bucket/c" },
		"single_use":       func(a *pb.Attestation) { a.SingleUse = true },
		"joined":           func(a *pb.Attestation) { a.DependsOn = []string{"bucket/abucket/b"} },
		"describes_result": func(a *pb.Attestation) { a.DescribesResult = true },
	} {
		b, attestation := newDependentBundle(t)
		require.NoError(t, b.VerifyAttestations(logID, signing.Ed25519Verifier{}, findKey))
		if alter(attestation); b.VerifyAttestations(logID, signing.Ed25519Verifier{}, findKey) == nil {
			t.Errorf("%s: the signature is still valid", name)
		}
	}
}

func TestMalformedDependenciesAreRefused(t *testing.T) {
	for expectedText, alter := range map[string]func(*pb.Attestation){
		"dependency has 0 bytes":           func(a *pb.Attestation) { a.DependsOn[0] = "" },
		"control character":                func(a *pb.Attestation) { a.DependsOn[0] = "bucket/a\r" },
		"65 dependencies, the limit is 64": func(a *pb.Attestation) { a.DependsOn = slices.Repeat(a.DependsOn[:1], 65) },
		"needs a dependency":               func(a *pb.Attestation) { a.DependsOn, a.DescribesResult = nil, true },
	} {
		b, attestation := newDependentBundle(t)
		alter(attestation)
		if err := bundle.ValidateManifest(b.Manifest, math.MaxUint64); err == nil || !strings.Contains(err.Error(), expectedText) {
			t.Errorf("error is %v, expected %q", err, expectedText)
		}
	}
}

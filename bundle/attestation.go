package bundle

import (
	"crypto/sha256"
	"encoding/binary"
	"fmt"

	"google.golang.org/protobuf/encoding/protowire"

	pb "github.com/pilgrim-cloud/declog/proto/declog/v1"
	"github.com/pilgrim-cloud/declog/signing"
)

// Attest signs an item's kind and content for a resource. The resource is empty if the item concerns none.
func Attest(logID signing.Digest, signer signing.Signer, attestor, kind, resource string, content []byte, issuedAtMs int64) *pb.Attestation {
	return SignAttestation(logID, signer, kind, content, &pb.Attestation{Attestor: attestor, Resource: resource, IssuedAtMs: issuedAtMs})
}

// SignAttestation is Attest for an attestation that may have dependencies. It sets the signature of attestation and returns it.
func SignAttestation(logID signing.Digest, signer signing.Signer, kind string, content []byte, attestation *pb.Attestation) *pb.Attestation {
	digest := sha256.Sum256(content)
	attestation.Signature = signer.Sign(buildAttestationMessage(logID, kind, digest[:], attestation))
	return attestation
}

// VerifyAttestations checks the signature of every attested item. findKey returns nil for an unknown attestor.
func (b *Bundle) VerifyAttestations(logID signing.Digest, verifier signing.Verifier, findKey func(attestor string) *signing.PublicKey) error {
	claims, err := AppendAttestationClaims(nil, b.Manifest, logID, findKey)
	if err != nil {
		return err
	}
	return CheckAttestationResults(b.Manifest, verifier.Verify(claims...))
}

// AppendAttestationClaims appends the signature of each attested item, for a caller that verifies several manifests in one batch.
func AppendAttestationClaims(
	claims []signing.Claim, manifest *pb.Manifest, logID signing.Digest, findKey func(attestor string) *signing.PublicKey,
) ([]signing.Claim, error) {
	extended := claims
	for _, item := range manifest.GetItems() {
		attestation := item.GetAttestation()
		if attestation == nil {
			continue
		}
		key := findKey(attestation.GetAttestor())
		if key == nil {
			return claims, fmt.Errorf("evidence item %q names the unknown attestor %q", item.GetName(), attestation.GetAttestor())
		}
		message := buildAttestationMessage(logID, item.GetKind(), item.GetDigest(), attestation)
		extended = append(extended, signing.Claim{Key: key, Message: message, Signature: attestation.GetSignature()})
	}
	return extended, nil
}

// CheckAttestationResults takes the result of each claim of AppendAttestationClaims, and names the first invalid attestation.
func CheckAttestationResults(manifest *pb.Manifest, results []bool) error {
	for _, item := range manifest.GetItems() {
		if item.GetAttestation() == nil {
			continue
		}
		if !results[0] {
			return fmt.Errorf("evidence item %q has an invalid signature of attestor %q", item.GetName(), item.GetAttestation().GetAttestor())
		}
		results = results[1:]
	}
	return nil
}

func buildAttestationMessage(logID signing.Digest, kind string, contentDigest []byte, attestation *pb.Attestation) signing.Digest {
	parts := [][]byte{
		[]byte(attestation.GetAttestor()), []byte(kind), contentDigest, []byte(attestation.GetResource()),
		binary.BigEndian.AppendUint64(nil, uint64(attestation.GetIssuedAtMs())),
	}
	if attestation.GetDescribesResult() || attestation.GetSingleUse() || len(attestation.GetDependsOn()) > 0 {
		parts = append(parts, binary.BigEndian.AppendUint64(nil, protowire.EncodeBool(attestation.GetDescribesResult())),
			binary.BigEndian.AppendUint64(nil, protowire.EncodeBool(attestation.GetSingleUse())))
		for _, name := range attestation.GetDependsOn() {
			parts = append(parts, []byte(name))
		}
	}
	return signing.Scope{LogID: logID}.BuildMessage("attestation", parts...)
}

package remote

import (
	"time"

	"google.golang.org/protobuf/proto"

	"github.com/pilgrim-cloud/declog/bundle"
	"github.com/pilgrim-cloud/declog/justification"
	pb "github.com/pilgrim-cloud/declog/proto/declog/v1"
)

// shiftToPresent returns a calibration case as if it were submitted now. Its attestations keep their ages at the expiry,
// unless the newest is younger than that of a live proposal can be.
func shiftToPresent(c *justification.Case, now time.Time, signatureLifetime time.Duration) *justification.Case {
	shifted := c.WithBundle(&bundle.Bundle{Manifest: proto.CloneOf(c.Bundle.Manifest), Contents: c.Bundle.Contents})
	shifted.ExpiresAtMs = now.Add(signatureLifetime).UnixMilli()
	offsetMs := shifted.ExpiresAtMs - c.ExpiresAtMs
	for _, item := range shifted.Bundle.Manifest.GetItems() {
		if attestation := item.GetAttestation(); attestation != nil && attestation.GetIssuedAtMs() <= c.ExpiresAtMs {
			offsetMs = min(offsetMs, now.UnixMilli()-attestation.GetIssuedAtMs())
		}
	}
	for _, item := range shifted.Bundle.Manifest.GetItems() {
		if item.GetAttestation() != nil {
			item.Attestation.IssuedAtMs += offsetMs
		}
	}
	return shifted
}

// eraseSignatures returns a copy with zeros for the attestors' signatures. Those of a shifted case are invalid, so they would identify it.
func eraseSignatures(manifest *pb.Manifest) *pb.Manifest {
	erased := proto.CloneOf(manifest)
	for _, item := range erased.GetItems() {
		clear(item.GetAttestation().GetSignature())
	}
	return erased
}

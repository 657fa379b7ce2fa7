package remote

import (
	"time"

	"google.golang.org/protobuf/proto"

	"github.com/pilgrim-cloud/declog/bundle"
	"github.com/pilgrim-cloud/declog/justification"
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

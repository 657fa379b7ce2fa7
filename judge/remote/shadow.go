package remote

import (
	"encoding/binary"
	"math"
	"time"

	"google.golang.org/protobuf/proto"

	"github.com/pilgrim-cloud/declog/bundle"
	"github.com/pilgrim-cloud/declog/justification"
	pb "github.com/pilgrim-cloud/declog/proto/declog/v1"
)

// These bound the time from a calibration case's newest attestation to its apparent submission.
const minDrawnAgeMs, maxDrawnAgeMs = 50, 60 * 60 * 1000

// shiftToPresent returns a calibration case as if it were submitted now. Its attestations keep their ages at the expiry,
// unless the newest is younger than that of a live proposal can be: that one gets a pseudorandom age.
func shiftToPresent(c *justification.Case, now time.Time, signatureLifetime time.Duration) *justification.Case {
	shifted := c.WithBundle(&bundle.Bundle{Manifest: proto.CloneOf(c.Bundle.Manifest), Contents: c.Bundle.Contents})
	shifted.ExpiresAtMs = now.Add(signatureLifetime).UnixMilli()
	offsetMs := shifted.ExpiresAtMs - c.ExpiresAtMs
	var addedAgeMs int64
	for _, item := range c.Bundle.Manifest.GetItems() {
		if attestation := item.GetAttestation(); attestation != nil && attestation.GetIssuedAtMs() <= c.ExpiresAtMs {
			addedAgeMs = max(addedAgeMs, attestation.GetIssuedAtMs()+offsetMs-now.UnixMilli())
		}
	}
	if addedAgeMs > 0 {
		offsetMs -= addedAgeMs + drawAgeMs(c, min(findAgeMarginMs(c)-addedAgeMs, maxDrawnAgeMs))
	}
	for _, item := range shifted.Bundle.Manifest.GetItems() {
		if item.GetAttestation() != nil {
			item.Attestation.IssuedAtMs += offsetMs
		}
	}
	return shifted
}

// findAgeMarginMs returns by how much the attestations can age before an obligation refuses an item that it accepts.
func findAgeMarginMs(c *justification.Case) int64 {
	marginMs := int64(math.MaxInt64)
	for _, obligation := range c.Policy.Source.GetObligations() {
		for _, item := range c.Bundle.Manifest.GetItems() {
			if obligation.GetMaxAgeMs() > 0 && c.IsApplicable(obligation) && justification.CheckItem(c, obligation, item) == nil {
				marginMs = min(marginMs, obligation.GetMaxAgeMs()-max(c.ExpiresAtMs-item.GetAttestation().GetIssuedAtMs(), 0))
			}
		}
	}
	return marginMs
}

// drawAgeMs is log-uniform up to maxMs. Its seed covers the attestors' signatures, so it is the same for all validators, and unknown to agents.
func drawAgeMs(c *justification.Case, maxMs int64) int64 {
	if maxMs <= minDrawnAgeMs {
		return max(maxMs, 0)
	}
	digest := c.Bundle.GetDigest()
	quantile := float64(binary.BigEndian.Uint32(digest[:])) / (1 << 32)
	return int64(minDrawnAgeMs * math.Pow(float64(maxMs)/minDrawnAgeMs, quantile))
}

// eraseSignatures returns a copy with zeros for the attestors' signatures. Those of a shifted case are invalid, so they would identify it.
func eraseSignatures(manifest *pb.Manifest) *pb.Manifest {
	erased := proto.CloneOf(manifest)
	for _, item := range erased.GetItems() {
		clear(item.GetAttestation().GetSignature())
	}
	return erased
}

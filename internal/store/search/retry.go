package search

import (
	"github.com/pilgrim-cloud/declog/genesis"
	pb "github.com/pilgrim-cloud/declog/proto/declog/v1"
	"github.com/pilgrim-cloud/declog/signing"
)

// FindAttestedTimeMs returns the time of the newest attestation, or 0. Validators admit the proposal only once that is not IsPostdated.
func FindAttestedTimeMs(manifest *pb.Manifest) (attestedAtMs int64) {
	for _, item := range manifest.GetItems() {
		attestedAtMs = max(attestedAtMs, item.GetAttestation().GetIssuedAtMs())
	}
	return attestedAtMs
}

// IsPostdated reports whether BuildRetryQuery with timeMs would miss a decision at nowMs.
func IsPostdated(log *genesis.Log, timeMs, nowMs int64) bool {
	return timeMs > nowMs+log.GetIdempotencyWindowMs()/2
}

// GetSafeExpiryMs returns the earliest expires_at_ms with which the ledger admits no attempt while timeMs is postdated.
// Unlike a comparison with a validator's ledger time, that holds across a correction and with a lying ingress.
func GetSafeExpiryMs(log *genesis.Log, timeMs, lifetimeMs int64) int64 {
	return timeMs - log.GetIdempotencyWindowMs()/2 + lifetimeMs
}

// RaiseUndecidedTimeMs returns the later of undecidedAtMs and timeMs, unless timeMs is postdated.
func RaiseUndecidedTimeMs(log *genesis.Log, undecidedAtMs, timeMs, nowMs int64) int64 {
	if IsPostdated(log, timeMs, nowMs) {
		return undecidedAtMs
	}
	return max(undecidedAtMs, timeMs)
}

// BuildRetryQuery selects a decision since undecidedAtMs. It allows half of the idempotency window for clock skew.
func BuildRetryQuery(log *genesis.Log, proposalID signing.Digest, undecidedAtMs int64) *pb.SearchQuery {
	return &pb.SearchQuery{ProposalId: proposalID[:], FirstTimeMs: undecidedAtMs - log.GetIdempotencyWindowMs()/2}
}

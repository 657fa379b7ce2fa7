package search

import (
	"github.com/pilgrim-cloud/declog/genesis"
	pb "github.com/pilgrim-cloud/declog/proto/declog/v1"
	"github.com/pilgrim-cloud/declog/signing"
)

// FindAttestedTimeMs returns a time before which a proposal with this manifest was not decided: the latest of genesis and the attestations.
func FindAttestedTimeMs(log *genesis.Log, manifest *pb.Manifest, nowMs int64) int64 {
	attestedAtMs := log.Genesis.GetCreatedAtMs()
	for _, item := range manifest.GetItems() {
		attestedAtMs = RaiseUndecidedTimeMs(log, attestedAtMs, item.GetAttestation().GetIssuedAtMs(), nowMs)
	}
	return attestedAtMs
}

// RaiseUndecidedTimeMs returns the later of undecidedAtMs and timeMs, unless timeMs is too far ahead to be a time of signing or of creation.
func RaiseUndecidedTimeMs(log *genesis.Log, undecidedAtMs, timeMs, nowMs int64) int64 {
	if timeMs > nowMs+log.GetIdempotencyWindowMs()/2 {
		return undecidedAtMs
	}
	return max(undecidedAtMs, timeMs)
}

// BuildRetryQuery selects a decision since undecidedAtMs. It allows half of the idempotency window for clock skew.
func BuildRetryQuery(log *genesis.Log, proposalID signing.Digest, undecidedAtMs int64) *pb.SearchQuery {
	return &pb.SearchQuery{ProposalId: proposalID[:], FirstTimeMs: undecidedAtMs - log.GetIdempotencyWindowMs()/2}
}

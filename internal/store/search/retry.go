package search

import (
	"github.com/pilgrim-cloud/declog/genesis"
	pb "github.com/pilgrim-cloud/declog/proto/declog/v1"
	"github.com/pilgrim-cloud/declog/signing"
)

// FindUndecidedTimeMs returns a time before which a proposal with this manifest was not decided:
// the latest of genesis, the attestations and claimedMs, which is the client's statement or 0.
func FindUndecidedTimeMs(log *genesis.Log, manifest *pb.Manifest, claimedMs, nowMs int64) int64 {
	undecidedAtMs := log.Genesis.GetCreatedAtMs()
	addLowerBound := func(timeMs int64) {
		// A time far ahead cannot be the time of signing or of creation.
		if timeMs <= nowMs+log.GetIdempotencyWindowMs()/2 {
			undecidedAtMs = max(undecidedAtMs, timeMs)
		}
	}
	addLowerBound(claimedMs)
	for _, item := range manifest.GetItems() {
		addLowerBound(item.GetAttestation().GetIssuedAtMs())
	}
	return undecidedAtMs
}

// BuildRetryQuery selects a decision since undecidedAtMs. It allows half of the idempotency window for clock skew.
func BuildRetryQuery(log *genesis.Log, proposalID signing.Digest, undecidedAtMs int64) *pb.SearchQuery {
	return &pb.SearchQuery{ProposalId: proposalID[:], FirstTimeMs: undecidedAtMs - log.GetIdempotencyWindowMs()/2}
}

package search

import (
	"strconv"
	"strings"

	"github.com/pilgrim-cloud/declog/genesis"
	pb "github.com/pilgrim-cloud/declog/proto/declog/v1"
	"github.com/pilgrim-cloud/declog/signing"
)

// The retry bound of a proposal limits the search for its earlier decision. Two invariants make that search complete:
//
//  1. The bound depends only on what the proposal ID covers, so all attempts of a proposal have the same one.
//  2. The ledger admits no attempt while its bound IsPostdated, so BuildRetryQuery covers every admission.
//
// Versions before 4 lacked the second one, so the ingress may search their entries whatever their dates.

// TimedKeyPrefix begins an idempotency key of the form "declog-time:UNIX_MS:SUFFIX".
const TimedKeyPrefix = "declog-time:"

// ParseKeyTimeMs returns the time in a timed idempotency key, or 0 for any other key.
func ParseKeyTimeMs(key string) int64 {
	rest, isTimed := strings.CutPrefix(key, TimedKeyPrefix)
	digits, _, hasSuffix := strings.Cut(rest, ":")
	if !isTimed || !hasSuffix {
		return 0
	}
	timeMs, err := strconv.ParseUint(digits, 10, 63)
	if err != nil {
		return 0
	}
	return int64(timeMs)
}

// FindAttestedTimeMs returns the time of the newest attestation, or 0.
func FindAttestedTimeMs(manifest *pb.Manifest) (attestedAtMs int64) {
	for _, item := range manifest.GetItems() {
		attestedAtMs = max(attestedAtMs, item.GetAttestation().GetIssuedAtMs())
	}
	return attestedAtMs
}

// ComputeRetryBoundMs returns the retry bound of proposal. attestedAtMs is the result of FindAttestedTimeMs for its manifest.
func ComputeRetryBoundMs(proposal *pb.Proposal, attestedAtMs int64) int64 {
	return max(ParseKeyTimeMs(proposal.GetIdempotencyKey()), proposal.GetProposedAtMs(), attestedAtMs)
}

// IsPostdated reports whether BuildRetryQuery with boundMs would miss a decision at nowMs.
func IsPostdated(log *genesis.Log, boundMs, nowMs int64) bool {
	return boundMs > nowMs+log.GetIdempotencyWindowMs()/2
}

// BuildRetryQuery selects the decision of a proposal with the retry bound boundMs. It allows half of the idempotency window for clock skew.
func BuildRetryQuery(log *genesis.Log, proposalID signing.Digest, boundMs int64) *pb.SearchQuery {
	return &pb.SearchQuery{ProposalId: proposalID[:], FirstTimeMs: boundMs - log.GetIdempotencyWindowMs()/2}
}

// MayHaveLaterUse reports whether, at nowMs, validators may have evicted the idempotency key of entry and admitted another proposal with it.
// It allows half of the idempotency window for clock skew.
func MayHaveLaterUse(log *genesis.Log, entry *pb.Entry, nowMs int64) bool {
	ageMs := nowMs - entry.GetLedgerTimeMs()
	return max(ageMs, -ageMs) >= log.GetIdempotencyWindowMs()/2
}

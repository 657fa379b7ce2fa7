package ingress

import (
	"fmt"

	"github.com/pilgrim-cloud/declog/genesis"
	"github.com/pilgrim-cloud/declog/internal/store/search"
	pb "github.com/pilgrim-cloud/declog/proto/declog/v1"
)

// checkRetryBound returns the cause for which the ledger would ignore attempt at nowMs because of its undecided_at_ms, or nil.
func checkRetryBound(log *genesis.Log, attempt *pb.Attempt, nowMs int64) error {
	boundMs, signed := attempt.GetUndecidedAtMs(), attempt.GetSignedProposal()
	if !search.IsPostdated(log, boundMs, nowMs) {
		return nil
	}
	errorKind, source := ErrInvalidAttestation, "an attestation has issued_at_ms"
	if boundMs == search.ParseKeyTimeMs(signed.GetProposal().GetIdempotencyKey()) {
		source = "the idempotency key has the time"
	} else if boundMs == signed.GetProposal().GetProposedAtMs() {
		source = "proposed_at_ms is"
	}
	if boundMs <= signed.GetExpiresAtMs() { // The client's clock agrees with boundMs, so ledger time may only lag.
		errorKind = ErrUnavailable
	}
	return fmt.Errorf("%w: %s %d, which is %d ms after ledger time; the limit is %d ms, half of the idempotency window",
		errorKind, source, boundMs, boundMs-nowMs, log.GetIdempotencyWindowMs()/2)
}

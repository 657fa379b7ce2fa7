package ingress

import (
	"cmp"
	"fmt"

	"github.com/pilgrim-cloud/declog/genesis"
	"github.com/pilgrim-cloud/declog/internal/store/search"
)

// checkSearchBounds keeps a decision from being dated before the time at which the search of a late retry begins.
func checkSearchBounds(log *genesis.Log, attestedAtMs, undecidedAtMs, expiresAtMs, nowMs int64) error {
	return cmp.Or(
		checkSearchBound(log, "an attestation has issued_at_ms", attestedAtMs, expiresAtMs, nowMs),
		checkSearchBound(log, "the request has undecided_at_ms", undecidedAtMs, expiresAtMs, nowMs))
}

func checkSearchBound(log *genesis.Log, description string, boundMs, expiresAtMs, nowMs int64) error {
	halfWindowMs := log.GetIdempotencyWindowMs() / 2
	if search.IsPostdated(log, boundMs, nowMs) {
		errorKind := ErrInvalidAttestation
		if boundMs <= expiresAtMs { // The client's clock agrees with boundMs, so ledger time may only lag.
			errorKind = ErrUnavailable
		}
		return fmt.Errorf("%w: %s %d, which is %d ms after ledger time; the limit is %d ms, half of the idempotency window",
			errorKind, description, boundMs, boundMs-nowMs, halfWindowMs)
	}
	// A correction can set ledger time back before the admission. The limit on the lifetime keeps every expiry after boundMs valid.
	minExpiryMs := search.GetSafeExpiryMs(log, boundMs, min(log.Parameters.GetMaxProposalLifetimeMs(), halfWindowMs))
	if expiresAtMs < minExpiryMs {
		return fmt.Errorf("%w: expires_at_ms is %d, expected at least %d because %s %d", ErrExpired, expiresAtMs, minExpiryMs, description, boundMs)
	}
	return nil
}

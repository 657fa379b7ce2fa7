package ledger

import (
	"testing"

	pb "github.com/pilgrim-cloud/declog/proto/declog/v1"
	"github.com/pilgrim-cloud/declog/signing"
)

// With a lifetime of a whole idempotency window, an attempt that was checked before a correction has an admissible expiry after it.
func TestAttemptIsAdmittedOnlyWithinTheRangeThatItsRetrySearches(t *testing.T) {
	const windowMs = 3_600_000
	for _, version := range []uint32{version3, signing.ProtocolVersion} {
		h := newHarness(t, func(source *pb.Genesis) { source.Configuration.Parameters.MaxProposalLifetimeMs = windowMs })
		h.blockVersion = version
		h.executeBlock(1_000)
		h.executeBlock(windowMs * 3 / 4)
		attempt := h.newAttempt(newProposal("a", "a"), 60_000)
		attempt.UndecidedAtMs = h.ledger.GetTimeMs()
		h.executeBlock(-windowMs * 3 / 4)
		requireEqual(t, "correction count", len(h.ledger.ListCorrectionIndexes()), 1)
		if version != version3 {
			h.requireIgnored(0, attempt, ErrPostdated)
			h.advanceSteadily(windowMs/4 - 10_000)
			h.requireIgnored(0, attempt, ErrPostdated)
			h.advanceSteadily(20_000)
			attempt = h.newAttempt(newProposal("a", "a"), 60_000)
			attempt.UndecidedAtMs = h.ledger.GetTimeMs() + windowMs/2
		}
		h.admitAttempt(0, attempt)
	}
}

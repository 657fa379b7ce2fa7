package ledger

import "testing"

func TestLaggingLedgerTimeDoesNotShortenTheWaitForALineage(t *testing.T) {
	const lagMs = 2_000
	h := newHarness(t)
	h.startVoting("key", "network")
	// The leader orders the lineage's ballots at once, and all others late.
	h.online = everyone.Subtract(firstLineage)
	for validator := range firstLineage.All() {
		h.extraBallots = append(h.extraBallots, h.signBallot(validator, h.height+1, h.nowMs+lagMs))
	}
	h.executeBlock(0)
	h.runFor(lagMs + 3_000)
	requireEqual(t, "awaited set at the end of the window", h.ledger.awaited, everyone)
	h.runFor(1)
	requireEqual(t, "awaited set after the window", h.ledger.awaited, h.online)
}

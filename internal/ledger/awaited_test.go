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

func TestOnlyAQuorumCancelsTheRenewalOfAWindow(t *testing.T) {
	for name, testCase := range map[string]struct {
		missingReportCount int
		bitmap             []byte
		awaitedForMs       int64
	}{
		"quorum":           {0, firstLineage.Encode(), 3_000},
		"one report short": {1, firstLineage.Encode(), 5_500},
		"malformed bitmap": {0, append(firstLineage.Encode(), 0), 5_500},
	} {
		t.Run(name, func(t *testing.T) {
			h := newHarness(t)
			h.online = everyone.Subtract(firstLineage)
			h.runFor(1_000)
			h.term++
			h.executeBlock(0)
			h.disconnected = map[int][]byte{}
			for validator := range h.online.All() {
				if len(h.disconnected) < h.Log.Committee.GetQuorumSize()-testCase.missingReportCount {
					h.disconnected[validator] = testCase.bitmap
				}
			}
			h.runFor(testCase.awaitedForMs - 1_000)
			requireEqual(t, "awaited set at the end of the window", h.ledger.awaited, everyone)
			h.runFor(1)
			requireEqual(t, "awaited set after the window", h.ledger.awaited, h.online)
		})
	}
}

// With 17 new ballots after an outage, five faulty validators can select any ledger time within the outage.
func TestFaultyValidatorsCannotReplayAnOutage(t *testing.T) {
	h := newHarness(t)
	outageStartMs := h.nowMs
	h.online, h.nowMs = newSpan(5, 22), outageStartMs+30_000
	for timestampMs := outageStartMs; timestampMs < h.nowMs; timestampMs += maxClockStepMs {
		h.executeWithClockError(5, timestampMs-h.nowMs)
	}
	h.online = everyone.Subtract(firstLineage)
	h.executeBlock(0)
	requireEqual(t, "awaited set", h.ledger.awaited, everyone)
}

package ledger

import (
	"errors"
	"slices"
	"testing"

	"github.com/pilgrim-cloud/declog/internal/knownbug"
	"github.com/pilgrim-cloud/declog/internal/require"
	"github.com/pilgrim-cloud/declog/signing"
)

// commitDuringClockError commits a proposal while all clocks are errorMs ahead, and corrects them durationMs later.
func (h *harness) commitDuringClockError(key string, errorMs, durationMs int64) (fingerprint uint64, decidedAtMs int64) {
	source := newProposal(key, key)
	h.executeBlock(errorMs)
	h.commitAttempt(h.newAttempt(source, 60_000))
	decidedAtMs = h.ledger.GetTimeMs()
	h.advanceSteadily(durationMs)
	h.executeBlock(-errorMs)
	return FingerprintKey(signing.HashIdempotencyKey(source)), decidedAtMs
}

func TestShortClockErrorAfterAnEarlierOneMisdatesOnlyItsKeys(t *testing.T) {
	for _, first := range []struct{ errorMs, durationMs int64 }{{15_000, 1_000}, {dayMs, 1_000}, {dayMs, 180_000}} {
		h := newHarness(t)
		h.executeBlock(1_000)
		fingerprint, decidedAtMs := h.commitDuringClockError("first", first.errorMs, first.durationMs)
		expectedMs := h.ledger.GetMisdatedKeys().GetForgottenTimeMs()
		h.advanceSteadily(300_000)
		h.commitDuringClockError("second", 7*dayMs, 1_000)
		keys := h.ledger.GetMisdatedKeys()
		requireEqual(t, "correction count", len(h.ledger.ListCorrectionIndexes()), 2)
		requireEqual(t, "forgotten_time_ms", keys.GetForgottenTimeMs(), expectedMs)
		requireEqual(t, "search for the first key", slices.Contains(keys.GetDecided(), fingerprint) || keys.GetForgottenTimeMs() >= decidedAtMs, true)
		_, decidedAtMs = h.commitDuringClockError("third", 8*dayMs, 180_000)
		requireEqual(t, "search after a long error", h.ledger.GetMisdatedKeys().GetForgottenTimeMs() >= decidedAtMs, true)
	}
}

// Without a record of its key, no ingress searches for the decision once its attestations look recent.
func TestKeyThatIsPendingAtACorrectionIsRecorded(t *testing.T) {
	checkKeyIsRecorded := func(version uint32) error {
		h, source := newHarness(t), newProposal("a", "a")
		h.blockVersion = version
		h.executeBlock(1_000)
		h.executeBlock(dayMs)
		h.admitAttempt(0, h.newAttempt(source, 60_000))
		h.executeBlock(-dayMs)
		requireEqual(t, "correction count", len(h.ledger.ListCorrectionIndexes()), 1)
		h.blockVersion = version3
		h.executeBlock(1)
		if !slices.Contains(h.ledger.GetMisdatedKeys().GetPending(), FingerprintKey(signing.HashIdempotencyKey(source))) {
			return errors.New("the ledger has no record of the key")
		}
		return nil
	}
	require.NoError(t, checkKeyIsRecorded(version3))
	knownbug.ExpectFailure(t, "HA1", checkKeyIsRecorded(version2))
}

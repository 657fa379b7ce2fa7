package ledger

import (
	"math"
	"slices"
	"testing"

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

// Without a record of its key or its date, no ingress searches for the decision once its attestations look recent.
func TestKeyThatIsPendingAtACorrectionIsRecorded(t *testing.T) {
	for _, version := range []uint32{version2, version6} {
		h, source := newHarness(t), newProposal("a", "a")
		h.blockVersion = version
		h.executeBlock(1_000)
		h.executeBlock(dayMs)
		h.admitAttempt(0, h.newAttempt(source, 60_000))
		admittedAtMs := h.nowMs
		h.executeBlock(-dayMs)
		requireEqual(t, "correction count", len(h.ledger.ListCorrectionIndexes()), 1)
		requireEqual(t, "record in the correcting block", h.ledger.GetMisdatedKeys() != nil, version == version6)
		h.blockVersion = version6
		h.executeBlock(1)
		keys := h.ledger.GetMisdatedKeys()
		requireEqual(t, "record of the key", slices.Contains(keys.GetPending(), FingerprintKey(signing.HashIdempotencyKey(source))), version == version6)
		requireEqual(t, "record of the date", keys.GetForgottenTimeMs() >= admittedAtMs && keys.GetUnrecordedCount() == 1, version == version2)
	}
}

func TestVersion2CorrectionCoversPrunedExpiryRanges(t *testing.T) {
	history := timeHistory{correctionIndexes: []uint64{1}}
	history.recordVersion2Corrections(dayMs)
	requireEqual(t, "forgotten time", history.misdated.GetForgottenTimeMs(), dayMs)
}

// Once retention has deleted the entry, only unrecorded_count shows that a search from its date is incomplete.
func TestVersion2CorrectionOfAPeriodWithoutAdmissionsCountsAsUnrecorded(t *testing.T) {
	h := newHarness(t)
	h.blockVersion = version2
	h.executeBlock(1_000)
	id := h.startVoting("a", "a")
	h.executeBlock(dayMs)
	h.queueVote(everyone, id, newEndorsement(""))
	h.requireDecision(h.executeBlock(0), committed, 0)
	h.executeBlock(-dayMs)
	requireEqual(t, "correction count", len(h.ledger.ListCorrectionIndexes()), 1)
	h.blockVersion = version6
	h.executeBlock(1)
	requireEqual(t, "unrecorded_count", h.ledger.GetMisdatedKeys().GetUnrecordedCount(), 1)
}

// The search range of a retry relies on the limit of the lifetime.
func TestAttemptInTransitAtACorrectionIsAdmittedOnlyWithinItsLifetime(t *testing.T) {
	h := newHarness(t)
	errorMs := 3*minJumpMs + h.ledger.log.Parameters.GetMaxProposalLifetimeMs()
	h.executeBlock(1_000)
	h.executeBlock(errorMs)
	checked := h.newAttempt(newProposal("a", "a"), 20_000)
	h.executeBlock(-errorMs)
	requireEqual(t, "correction count", len(h.ledger.ListCorrectionIndexes()), 1)
	h.queueAttempt(0, checked)
	requireEqual(t, "admitted count", len(h.executeBlock(0).Admitted), 0)
	h.admitAttempt(0, h.newAttempt(newProposal("a", "a"), 20_000))
}

func TestOldEntriesEndAtTheFirstBlockOfVersion4(t *testing.T) {
	for _, version := range []uint32{version2, version3} {
		fixture := newFixture(validatorCount)
		h := &harness{chain: newChain(fixture), t: t, ledger: New(fixture.Log), restored: New(fixture.Log)}
		h.blockVersion = version
		h.executeBlock(1_000)
		requireEqual(t, "end before the upgrade", h.ledger.GetOldEntries().EndIndex, math.MaxUint64)
		h.blockVersion = signing.ProtocolVersion
		h.executeBlock(1)
		requireEqual(t, "old entries", h.ledger.GetOldEntries(), OldEntries{HasOnlyVersion3: version == version3})
	}
}

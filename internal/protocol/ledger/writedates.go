package ledger

import (
	"encoding/binary"
	"math"

	"github.com/pilgrim-cloud/declog/signing"
)

// The date of a write or an objection is an upper bound of its real time, and that of a read a lower bound. The ledger cannot tell
// clocks that were ahead and are right again from clocks that were right and are now behind, so a correction lowers no date.
// The dates are sound if, at each pass and result, the validators' clocks or the holder's clock is right.

// getClaimTimeMs returns the date of a pass or a result. Ledger time lags in an idle log, under a leader that omits ballots,
// and with slow clocks. A client signs with half of the maximum lifetime, so the expiry shows its own clock.
// The ingress signs its ballot after it has received the claim. Its clock counts only as far as ledger time can lag,
// so that a faulty ingress cannot outdate much later evidence.
func (l *Ledger) getClaimTimeMs(claim *InspectedClaim) int64 {
	timeMs := max(l.timeMs, claim.signed.GetExpiresAtMs()-l.log.Parameters.GetMaxProposalLifetimeMs()/2)
	return max(timeMs, min(claim.ballotTimeMs, l.timeMs+l.log.Parameters.GetResponsiveWindowMs()))
}

// getActivityKey returns the key under which openWrites has the latest pass or failure of an open footprint.
func getActivityKey(entryIndex uint64) conflictKey {
	digest := signing.Hash("claim-activity", binary.BigEndian.AppendUint64(nil, entryIndex))
	return conflictKey(digest[:])
}

// findActivity returns the date of an open footprint's latest pass or failure, and for how long after it the holder may write.
func (l *Ledger) findActivity(entryIndex uint64) (timeMs, durationMs int64) {
	record := l.conflicts.openWrites.findRecord(getActivityKey(entryIndex))
	return record.value, int64(record.indexBits) * 1000
}

// recordActivity never lowers the date. It rounds durationMs up to seconds.
func (l *Ledger) recordActivity(entryIndex uint64, timeMs, durationMs int64) {
	record := l.conflicts.openWrites.findRecord(getActivityKey(entryIndex))
	record.value, record.indexBits = max(record.value, timeMs), uint32(min((durationMs+999)/1000, math.MaxUint32))
	l.conflicts.openWrites.setRecord(record, 0)
}

// removeActivity returns the date of the latest pass or failure, or 0.
func (l *Ledger) removeActivity(entryIndex uint64) (timeMs int64) {
	record := l.conflicts.openWrites.findRecord(getActivityKey(entryIndex))
	if record.value != 0 {
		l.conflicts.openWrites.setRecord(keyRecord{key: record.key}, 0)
	}
	return record.value
}

// holdDates follows a correction of ledger time. When the hold ends, no policy accepts evidence from before the correction.
func (l *Ledger) holdDates() {
	l.authorizations.DatesHeldUntilMs = l.getMonotonicTimeMs() + l.getWriteRetentionMs()
}

func (l *Ledger) areDatesHeld() bool {
	return l.getMonotonicTimeMs() < l.authorizations.GetDatesHeldUntilMs()
}

// lowerFutureDate returns timeMs, unless that is far in the future and dates are not held. It then returns an earlier date,
// so that new evidence passes.
func (l *Ledger) lowerFutureDate(timeMs int64) int64 {
	if l.areDatesHeld() {
		return timeMs
	}
	return min(timeMs, getMaxEvidenceTimeMs(l.log, l.timeMs)) // No attestation in a footprint is dated later.
}

// findWrite returns the history's record of key, and then applies lowerFutureDate to the history.
func (l *Ledger) findWrite(key conflictKey) keyRecord {
	write := l.conflicts.history.findRecord(key)
	if timeMs := l.lowerFutureDate(write.value); timeMs != write.value {
		l.setWrite(keyRecord{key: key, value: timeMs, indexBits: write.indexBits})
	}
	return write
}

// updateForgottenWrites makes the history cover getWriteRetentionMs. A jump of ledger time makes it forget nothing.
func (l *Ledger) updateForgottenWrites() {
	a := &l.authorizations
	a.ForgottenWritesMs = max(a.ForgottenWritesMs, min(l.getMonotonicTimeMs(), l.timeMs)-l.getWriteRetentionMs())
	a.ForgottenWritesMs = min(a.ForgottenWritesMs, l.timeMs) // After a correction of ledger time, new evidence must pass.
	if l.areDatesHeld() {
		a.ForgottenWritesMs = max(a.ForgottenWritesMs, a.EvictedWritesMs)
	}
}

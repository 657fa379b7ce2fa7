package ledger

import (
	"encoding/binary"
	"slices"

	pb "github.com/pilgrim-cloud/declog/proto/declog/v1"
	"github.com/pilgrim-cloud/declog/signing"
)

// The search of a late retry assumes that a decision is not dated before its attestations, and that the store has the keys of
// recent dates. A correction breaks both for a few keys, which the ledger records so that all other proposals need no search.

// FingerprintKey returns the form in which MisdatedKeys holds a key.
func FingerprintKey(keyID signing.Digest) uint64 { return binary.BigEndian.Uint64(keyID[:]) }

// GetMisdatedKeys returns an immutable message, or nil until a block of version 3 makes or follows a correction of ledger time.
func (l *Ledger) GetMisdatedKeys() *pb.MisdatedKeys { return l.history.misdated }

// recordVersion2Corrections bounds the dates from before the corrections of earlier blocks, which recorded no keys. A period
// of fast clocks may have no entry, but each one with an admission has an expiry range, unless that ended by prunedTimeMs.
func (h *timeHistory) recordVersion2Corrections(prunedTimeMs int64) {
	if h.misdated != nil || len(h.correctionIndexes) == 0 {
		return
	}
	maxTimeMs := prunedTimeMs
	for _, r := range h.expiryRanges {
		maxTimeMs = max(maxTimeMs, r.lastMs)
	}
	h.misdated = &pb.MisdatedKeys{UnrecordedCount: uint32(len(h.correctionIndexes)), MaxTimeMs: maxTimeMs, ForgottenTimeMs: maxTimeMs}
}

// recordMisdatedKeys precedes a correction to targetMs.
func (l *Ledger) recordMisdatedKeys(targetMs int64) {
	h, previous := &l.history, l.history.misdated
	next := &pb.MisdatedKeys{
		UnrecordedCount: previous.GetUnrecordedCount(), MaxTimeMs: max(previous.GetMaxTimeMs(), l.timeMs), ForgottenTimeMs: previous.GetForgottenTimeMs(),
		Decided: slices.Clone(previous.GetDecided()), Pending: slices.Clone(previous.GetPending()),
	}
	isFirstRecorded := int(previous.GetUnrecordedCount()) == len(h.correctionIndexes)
	// Only blocks of version 3 update forgottenOffsetMs, so it can miss a key that was forgotten before the first recorded correction.
	isDatedAhead, errorMs := h.forgottenUntilMs-l.decidedKeys.durationMs > targetMs, h.forgottenOffsetMs-(targetMs-l.steadyMs)
	if errorMs > minJumpMs || isDatedAhead && (isFirstRecorded || errorMs > 0) {
		next.ForgottenTimeMs, h.forgottenOffsetMs = next.GetMaxTimeMs(), 0
	}
	for _, b := range l.decidedKeys.buckets {
		for record := range slices.Chunk(b.data, len(shortDigest{})) {
			next.Decided = append(next.Decided, binary.BigEndian.Uint64(record))
		}
	}
	for keyID := range l.proposals {
		next.Pending = append(next.Pending, FingerprintKey(keyID))
	}
	slices.Sort(next.Decided)
	slices.Sort(next.Pending)
	next.Decided, next.Pending = slices.Compact(next.Decided), slices.Compact(next.Pending)
	h.misdated = next
}

// pruneMisdatedKeys forgets the decided keys once no attestation that preceded them is recent. A later jump of ledger time does not count.
func (l *Ledger) pruneMisdatedKeys() {
	if keys := l.history.misdated; len(keys.GetDecided()) > 0 && min(l.timeMs, l.getMonotonicTimeMs())-keys.GetMaxTimeMs() > l.log.GetIdempotencyWindowMs() {
		l.history.misdated = &pb.MisdatedKeys{
			UnrecordedCount: keys.GetUnrecordedCount(), MaxTimeMs: keys.GetMaxTimeMs(), ForgottenTimeMs: keys.GetMaxTimeMs(), Pending: keys.GetPending(),
		}
	}
}

// coversBucket reports whether h.misdated already causes a search for every key of b.
func (h *timeHistory) coversBucket(b *bucket) bool {
	if b.usedAtMs <= h.misdated.GetForgottenTimeMs() {
		return true
	}
	for record := range slices.Chunk(b.data, len(shortDigest{})) {
		_, wasDecided := slices.BinarySearch(h.misdated.GetDecided(), binary.BigEndian.Uint64(record))
		_, wasPending := slices.BinarySearch(h.misdated.GetPending(), binary.BigEndian.Uint64(record))
		if !wasDecided && !wasPending {
			return false
		}
	}
	return true
}

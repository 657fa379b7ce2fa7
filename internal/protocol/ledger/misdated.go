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

// GetMisdatedKeys returns an immutable message, or nil until a block of version 3 corrects ledger time.
func (l *Ledger) GetMisdatedKeys() *pb.MisdatedKeys { return l.history.misdated }

// recordMisdatedKeys precedes a correction to targetMs.
func (l *Ledger) recordMisdatedKeys(targetMs int64) {
	h, previous := &l.history, l.history.misdated
	next := &pb.MisdatedKeys{
		UnrecordedCount: previous.GetUnrecordedCount(), MaxTimeMs: max(previous.GetMaxTimeMs(), l.timeMs), ForgottenTimeMs: previous.GetForgottenTimeMs(),
		Decided: slices.Clone(previous.GetDecided()), Pending: slices.Clone(previous.GetPending()),
	}
	if previous == nil {
		next.UnrecordedCount = uint32(len(h.correctionIndexes))
	}
	// Only blocks of version 3 update forgottenOffsetMs. The first condition covers the keys that earlier ones forgot.
	if h.forgottenUntilMs-l.decidedKeys.durationMs > targetMs || h.forgottenOffsetMs > targetMs-l.steadyMs+minJumpMs {
		next.ForgottenTimeMs = next.GetMaxTimeMs()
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

// pruneMisdatedKeys forgets the decided keys once no attestation that preceded them is recent.
func (l *Ledger) pruneMisdatedKeys() {
	if keys := l.history.misdated; len(keys.GetDecided()) > 0 && l.timeMs-keys.GetMaxTimeMs() > l.log.GetIdempotencyWindowMs() {
		l.history.misdated = &pb.MisdatedKeys{
			UnrecordedCount: keys.GetUnrecordedCount(), MaxTimeMs: keys.GetMaxTimeMs(), ForgottenTimeMs: keys.GetMaxTimeMs(), Pending: keys.GetPending(),
		}
	}
}

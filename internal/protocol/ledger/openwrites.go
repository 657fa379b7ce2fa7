package ledger

import (
	"slices"

	"github.com/pilgrim-cloud/declog/genesis"
	pb "github.com/pilgrim-cloud/declog/proto/declog/v1"
)

// A claim's writes are open for an execution window after each pass, and every result that the ledger accepts dates them.

// openFootprints follows a grant, or a holder's retry.
func (l *Ledger) openFootprints(footprints []storedFootprint, passedAtMs int64) {
	windowMs := l.log.Parameters.GetExecutionWindowMs()
	for offset := range footprints {
		f := &footprints[offset]
		if !f.state.isOpen() {
			l.conflicts.countOpenWrites(&f.footprint, 1)
		}
		l.conflicts.footprints.setState(f.entryIndex, stateClaimed, l.getMonotonicTimeMs()+windowMs)
		l.recordActivity(f.entryIndex, passedAtMs, windowMs)
	}
}

// trackResult follows a result that the holder of a claim records. If mayBeReplay is set, the holder may have passed again since it signed that result.
func (l *Ledger) trackResult(claim *pb.Claim, resultTimeMs int64, mayBeReplay bool) {
	if a := &l.authorizations; a.isInherited(claim) && a.Inherited.GetUnappliedCount() > 0 {
		l.trackInheritedResult(claim, resultTimeMs)
		return
	}
	for _, entryIndex := range claim.GetEntryIndexes() {
		switch footprints := l.conflicts.listFootprints(entryIndex); {
		case len(footprints) == 0:
			l.trackLateResult(claim, entryIndex, resultTimeMs)
		case genesis.IsFinalResult(claim):
			l.closeFootprint(&footprints[0].footprint, resultTimeMs)
		case mayBeReplay:
			l.recordActivity(entryIndex, resultTimeMs, l.log.Parameters.GetExecutionWindowMs())
		case l.authorizations.isEntryWithdrawn(entryIndex):
			l.closeUnreported(&footprints[0].footprint, resultTimeMs)
		default:
			l.conflicts.footprints.setState(entryIndex, stateFailed, 0)
			l.recordActivity(entryIndex, resultTimeMs, 0)
		}
	}
}

// trackLateResult dates the writes of a footprint that is already closed. If those are unknown, the result outdates every
// dependency on a resource. It is then the holder's last, so that no holder can block the log with further ones.
func (l *Ledger) trackLateResult(result *pb.Claim, entryIndex uint64, timeMs int64) {
	keys, isKnown := l.conflicts.unreported.findKeys(entryIndex)
	if !isKnown {
		keys = []conflictKey{anyResourceKey}
		l.authorizations.findHolder(result, true)
	}
	for _, key := range keys {
		l.addWrite(key, timeMs, entryIndex)
	}
}

// closeIfFailed follows the withdrawal of one authorization. After a recorded failure, its holder cannot pass any more.
func (l *Ledger) closeIfFailed(entryIndex uint64) {
	if footprints := l.conflicts.listFootprints(entryIndex); len(footprints) > 0 && footprints[0].state == stateFailed {
		l.closeUnreported(&footprints[0].footprint, l.timeMs)
	}
}

// closeUnreported closes a footprint whose holder can still record a result.
func (l *Ledger) closeUnreported(f *footprint, timeMs int64) {
	l.conflicts.unreported.addKeys(f.entryIndex, f.listWrites())
	l.closeFootprint(f, timeMs)
}

// closeFootprint moves the writes of an open footprint to the history.
func (l *Ledger) closeFootprint(f *footprint, timeMs int64) {
	timeMs = max(timeMs, l.removeActivity(f.entryIndex))
	l.conflicts.countOpenWrites(f, -1)
	for _, key := range f.listWrites() {
		writtenAtMs := timeMs
		if d := f.findDependency(key); d != nil { // A change outdates its own evidence, even if the attestor's clock is ahead.
			writtenAtMs = max(timeMs, d.attestedAtMs, d.newestAtMs)
			if f.entryIndex < l.authorizations.GetFirstVersion5Index() { // It lacks newestAtMs.
				writtenAtMs = max(writtenAtMs, f.attestedAtMs)
			}
		}
		l.addWrite(key, writtenAtMs, f.entryIndex)
	}
	l.conflicts.footprints.setState(f.entryIndex, stateClosed, 0)
}

// maxExpiriesPerBlock bounds the open footprints that one block closes, because a chunk has tens of thousands.
const maxExpiriesPerBlock = 1024

// pruneConflicts treats a claim without a result as applied once its chunk has expired.
func (l *Ledger) pruneConflicts() {
	c, nowMs := &l.conflicts, l.getMonotonicTimeMs()
	var expired []storedFootprint
	c.footprints = slices.DeleteFunc(c.footprints, func(chunk *footprintChunk) bool {
		if nowMs <= max(chunk.records.retainedUntilMs, chunk.states.retainedUntilMs) {
			return false
		}
		hasOpenFootprint := false
		for offset, state := range chunk.states.data {
			if footprintState(state).isOpen() {
				if hasOpenFootprint = true; len(expired) == maxExpiriesPerBlock {
					break
				}
				expired = append(expired, chunk.getFootprint(offset))
			}
		}
		return !hasOpenFootprint
	})
	for offset := range expired {
		activeAtMs, durationMs := l.findActivity(expired[offset].entryIndex)
		l.closeUnreported(&expired[offset].footprint, max(l.timeMs, activeAtMs+durationMs))
	}
	l.expireInherited()
	l.updateForgottenWrites()
}

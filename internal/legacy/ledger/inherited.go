package ledger

import (
	"cmp"

	"github.com/pilgrim-cloud/declog/genesis"
	pb "github.com/pilgrim-cloud/declog/proto/declog/v1"
)

// An inherited authorization precedes version 4, and so has no footprint. Any other change may have outdated its evidence,
// so every claim of it is denied. One that was claimed before the upgrade may write everything:
//
//	state                                                    | effect on evidence that depends on a resource
//	such a claim has no result                               | it must wait
//	its result, or one execution window after the upgrade    | it is outdated if it is from before that time

// startInheritance runs in the first block of version 4.
func (l *Ledger) startInheritance() {
	a := &l.authorizations
	holderBytes := len(a.ExpiredHolders)
	for _, page := range a.pages {
		holderBytes += len(page.claimed.data) - pageBitmapBytes
	}
	if holderBytes > 0 {
		a.Inherited = &pb.InheritedAuthorizations{
			UnappliedCount: uint64(holderBytes / holderFingerprintBytes), OpenUntilMs: l.getMonotonicTimeMs() + l.log.Parameters.GetExecutionWindowMs(),
		}
	}
}

func (a *authorizations) isInherited(claim *pb.Claim) bool {
	return claim.GetEntryIndexes()[0] < a.GetFirstFootprintIndex()
}

// trackInheritedResult follows a result of an inherited claim that is not yet counted as applied.
func (l *Ledger) trackInheritedResult(result *pb.Claim, timeMs int64) {
	inherited := l.authorizations.Inherited
	if genesis.IsFinalResult(result) {
		inherited.UnappliedCount--
	}
	if genesis.IsFinalResult(result) || l.getRules().TracksEveryPass {
		inherited.AppliedAtMs = max(inherited.AppliedAtMs, timeMs)
	}
}

// upgradeConflicts runs in the first block of version 5, before any footprint opens or closes in it. The history of version 4 lacks
// keys and late results, and may be dated back, so the upgrade outdates every dependency on a resource.
// A holder may just have passed again, so each open footprint counts as passed now.
func (l *Ledger) upgradeConflicts() {
	a, c, windowMs := &l.authorizations, &l.conflicts, l.log.Parameters.GetExecutionWindowMs()
	a.FirstVersion5Index, a.FirstVersion5Height = new(l.getFirstIndexOfBlock()), l.header.GetHeight()
	if a.FirstFootprintIndex == nil || a.GetFirstFootprintIndex() == a.GetFirstVersion5Index() {
		return
	}
	a.Inherited = cmp.Or(a.Inherited, &pb.InheritedAuthorizations{})
	a.Inherited.AppliedAtMs = max(a.Inherited.AppliedAtMs, l.timeMs)
	if len(l.history.correctionIndexes) > 0 {
		l.holdDates()
	}
	c.openWrites = keyTable{} // Its counts are for the keys that listWrites yields in version 4.
	for _, chunk := range c.footprints {
		for offset, state := range chunk.states.data {
			if footprintState(state).isOpen() {
				f := chunk.getFootprint(offset)
				c.countOpenWrites(&f.footprint, 1, l.getRules())
				l.recordActivity(f.entryIndex, max(l.timeMs, f.decidedAtMs), windowMs)
				chunk.states.retainedUntilMs = max(chunk.states.retainedUntilMs, l.getMonotonicTimeMs()+windowMs)
			}
		}
	}
}

// correctUpgradeDate precedes a correction of ledger time. The upgrade is dated by the validators' clocks at the upgrade.
// If ledger time has not advanced since, it still stems from the clocks of the earlier release, and targetMs is that date.
func (l *Ledger) correctUpgradeDate(targetMs int64) {
	a := &l.authorizations
	if a.FirstVersion5Index != nil && a.Inherited.GetAppliedAtMs() == l.timeMs && l.getMonotonicTimeMs() > a.Inherited.GetOpenUntilMs() {
		a.Inherited.AppliedAtMs = targetMs
	}
}

// GetFirstVersion4Height returns the height of the first block of version 4, or 0.
func (l *Ledger) GetFirstVersion4Height() uint64 { return l.authorizations.GetFirstVersion4Height() }

// GetFirstVersion5Height returns the height of the first block of version 5, or 0.
func (l *Ledger) GetFirstVersion5Height() uint64 { return l.authorizations.GetFirstVersion5Height() }

// expireInherited treats the inherited claims without a result as applied.
func (l *Ledger) expireInherited() {
	inherited := l.authorizations.Inherited
	if inherited == nil {
		return
	}
	if inherited.UnappliedCount > 0 && l.getMonotonicTimeMs() > inherited.OpenUntilMs {
		inherited.UnappliedCount, inherited.AppliedAtMs = 0, max(inherited.AppliedAtMs, l.timeMs)
	}
	inherited.AppliedAtMs = l.lowerFutureDate(inherited.AppliedAtMs)
}

// validateInheritedRead returns the denial that inherited claims cause for a read of any resource.
func (a *authorizations) validateInheritedRead(readAtMs int64) pb.ClaimDenial {
	switch {
	case a.Inherited.GetUnappliedCount() > 0:
		return pb.ClaimDenial_CLAIM_DENIAL_MAY_CONFLICT_UNAPPLIED
	case a.Inherited.GetAppliedAtMs() >= max(readAtMs, 1):
		return pb.ClaimDenial_CLAIM_DENIAL_EVIDENCE_TOO_OLD
	}
	return pb.ClaimDenial_CLAIM_DENIAL_UNSPECIFIED
}

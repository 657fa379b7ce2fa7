package ledger

import (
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

// trackInheritedResult follows a result that the holder of a claim records.
func (a *authorizations) trackInheritedResult(claim *pb.Claim, timeMs int64) {
	if a.isInherited(claim) && genesis.IsFinalResult(claim) && a.Inherited.GetUnappliedCount() > 0 {
		a.Inherited.UnappliedCount--
		a.Inherited.AppliedAtMs = max(a.Inherited.AppliedAtMs, timeMs)
	}
}

// GetFirstVersion4Height returns the height of the first block of version 4, or 0.
func (l *Ledger) GetFirstVersion4Height() uint64 { return l.authorizations.GetFirstVersion4Height() }

// expireInherited treats the inherited claims without a result as applied.
func (l *Ledger) expireInherited() {
	inherited := l.authorizations.Inherited
	if inherited == nil {
		return
	}
	if inherited.UnappliedCount > 0 && l.getMonotonicTimeMs() > inherited.OpenUntilMs {
		inherited.UnappliedCount, inherited.AppliedAtMs = 0, max(inherited.AppliedAtMs, l.timeMs)
	}
	if inherited.AppliedAtMs > getMaxEvidenceTimeMs(l.log, l.timeMs) { // After a correction of ledger time, new evidence must pass.
		inherited.AppliedAtMs = l.timeMs
	}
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

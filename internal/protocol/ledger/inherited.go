package ledger

import (
	"github.com/pilgrim-cloud/declog/genesis"
	pb "github.com/pilgrim-cloud/declog/proto/declog/v1"
)

// An inherited authorization precedes version 4, and so has no footprint. The ledger assumes that it reads and writes everything:
//
//	event after the upgrade                                     | effect
//	an objection, or a granted claim that has dependencies      | no inherited authorization can be claimed any more
//	an inherited authorization is claimed and has no result     | evidence that depends on a resource must wait
//	its result, or one execution window since the last grant    | such evidence from before that time is outdated

// startInheritance runs in the first block of version 4.
func (l *Ledger) startInheritance() {
	a := &l.authorizations
	holderBytes := len(a.ExpiredHolders)
	for _, page := range a.pages {
		holderBytes += len(page.claimed.data) - pageBitmapBytes
	}
	if holderBytes > 0 || len(a.pages) > 0 {
		a.Inherited = &pb.InheritedAuthorizations{
			UnappliedCount: uint64(holderBytes / holderFingerprintBytes), OpenUntilMs: l.getMonotonicTimeMs() + l.log.Parameters.GetExecutionWindowMs(),
		}
	}
}

func (a *authorizations) isInherited(claim *pb.Claim) bool {
	return a.Inherited != nil && claim.GetEntryIndexes()[0] < a.GetFirstFootprintIndex()
}

func (a *authorizations) outdateInherited() {
	if a.Inherited != nil {
		a.Inherited.IsOutdated = true
	}
}

// trackInheritedClaim follows a first grant, or a final result.
func (l *Ledger) trackInheritedClaim(claim *pb.Claim, timeMs int64) {
	switch inherited := l.authorizations.Inherited; {
	case !l.authorizations.isInherited(claim):
	case claim.GetKind() == pb.ClaimKind_CLAIM_KIND_ACQUIRE:
		inherited.UnappliedCount++
		inherited.OpenUntilMs = l.getMonotonicTimeMs() + l.log.Parameters.GetExecutionWindowMs()
	case genesis.IsFinalResult(claim) && inherited.UnappliedCount > 0:
		inherited.UnappliedCount--
		inherited.AppliedAtMs = max(inherited.AppliedAtMs, timeMs)
	}
}

// expireInherited treats the inherited claims without a result as applied.
func (l *Ledger) expireInherited() {
	inherited := l.authorizations.Inherited
	if inherited == nil {
		return
	}
	if inherited.UnappliedCount > 0 && l.getMonotonicTimeMs() > inherited.OpenUntilMs {
		inherited.UnappliedCount, inherited.AppliedAtMs, inherited.IsOutdated = 0, max(inherited.AppliedAtMs, l.timeMs), true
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

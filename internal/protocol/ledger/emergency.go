package ledger

import (
	"github.com/pilgrim-cloud/declog/genesis"
	pb "github.com/pilgrim-cloud/declog/proto/declog/v1"
	"github.com/pilgrim-cloud/declog/signing"
)

// The entry of an emergency authorization stands for an approval and its granted claim at once: its writes are open
// until the executor records a result, or for an execution window.
//
// Invariant: its group is withdrawn from the start, so no claim on the entry is ever granted, not even its holder's.

// buildEmergencyGrant returns the claim for which the entry stands.
func buildEmergencyGrant(entry *pb.Entry) *pb.Claim {
	action := entry.GetGovernance().GetAction()
	return &pb.Claim{
		Kind: pb.ClaimKind_CLAIM_KIND_ACQUIRE, Client: action.GetEmergency().GetClient(),
		ClaimId: genesis.GetEmergencyClaimID(action), EntryIndexes: []uint64{entry.GetIndex()},
	}
}

// openEmergencyWrites takes the log's last entry.
func (l *Ledger) openEmergencyWrites(entry *pb.Entry) {
	authorization := entry.GetGovernance().GetAction().GetEmergency()
	change := authorization.GetChange()
	changeID := signing.HashChange(change)
	f := footprint{
		entryIndex: entry.GetIndex(), escalationEnd: entry.GetIndex() + 1, decidedAtMs: l.timeMs,
		changeKey: conflictKey(changeID[:]), actionChecksum: computeActionChecksum(change.GetAction()),
		resource: change.GetResource(),
	}
	// The change has no evidence, but it uses up the single-use evidence of an equal change.
	f.dependencies = []dependency{{key: f.changeKey, attestedAtMs: l.timeMs, isWritten: true}}
	f.affectedNames = append(genesis.ListAffectedNames(change), genesis.ListKubernetesNames(change)...)
	f.addCreationFacts(change)
	c := &l.conflicts
	c.footprints.addFootprint(&f, l.getMonotonicTimeMs(), l.log.Parameters.GetExecutionWindowMs(), &c.codec)
	l.openFootprints(c.listFootprints(f.entryIndex), l.timeMs)
	if authorization.GetExecutionId() != "" { // No other instance of the gateway may then forward the call.
		grant := buildEmergencyGrant(entry)
		l.setLastExecution(grant, l.findExecutionByKey(getExecutionKey(grant)), entry.GetIndex())
	}
}

// trackEmergencyHolder lets the executor record a result.
func (l *Ledger) trackEmergencyHolder(entry *pb.Entry) {
	a, nowMs := &l.authorizations, l.getMonotonicTimeMs()
	l.recordCutoff(entry.GetIndex(), l.log)
	group := &pb.AuthorizationGroup{LastIndex: entry.GetIndex(), Withdrawal: pb.ClaimDenial_CLAIM_DENIAL_NOT_AUTHORIZED}
	a.pages.setGroup(entry.GetIndex(), a.addGroup(group), nowMs)
	a.grantClaim(buildEmergencyGrant(entry), nowMs)
}

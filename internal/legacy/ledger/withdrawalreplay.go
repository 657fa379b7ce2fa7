package ledger

import (
	"cmp"

	"github.com/pilgrim-cloud/declog/genesis"
	"github.com/pilgrim-cloud/declog/internal/legacy/rules"
	pb "github.com/pilgrim-cloud/declog/proto/declog/v1"
	"github.com/pilgrim-cloud/declog/signing"
	"github.com/pilgrim-cloud/declog/verify"
)

// FindWithdrawal lets a reader of the log find the first of laterEntries that withdraws a commit or an approval by a suspension
// or a revocation. pinned is the whole configuration that authorization names. withdrawalIndex is nil if none does.
// laterEntries begin after pinned was installed, because a commit rests on the configuration in force at its own entry.
// isVersion3 tells whether the block of authorization has that version.
func FindWithdrawal(pinned *genesis.Log, authorization *pb.Entry, laterEntries []*pb.Entry, isVersion3 bool) (reason pb.ClaimDenial, withdrawalIndex *uint64) {
	group := &pb.AuthorizationGroup{Client: authorization.GetDecision().GetSignedProposal().GetProposal().GetClient()}
	if resolution := authorization.GetGovernance().GetAction().GetResolution(); resolution != nil {
		group.Client = resolution.GetProposal().GetClient()
		assignReviewers(group, authorization.GetGovernance())
		assignApprovedDomains(group, pinned, resolution.GetProposal(), isVersion3)
	} else if domain := pinned.FindDomain(authorization.GetDecision().GetDomain()); domain != nil {
		group.Domain, group.Attestors = domain.Name, listAcceptedAttestors(pinned, domain)
	}
	a := &authorizations{AuthorizationState: &pb.AuthorizationState{Groups: []*pb.AuthorizationGroup{group}}, configuration: pinned.Configuration}
	for _, entry := range laterEntries {
		switch action, installed := entry.GetGovernance().GetAction(), entry.GetGovernance().GetInstalled().GetConfiguration(); {
		case entry.GetIndex() < authorization.GetIndex():
			a.configuration = cmp.Or(installed, a.configuration)
		case action.GetSuspension() != nil:
			a.withdrawDomain(action.GetSuspension().GetDomain(), entry.GetIndex())
		case action.GetChange() != nil:
			a.withdrawRevoked(installed, entry.GetIndex())
		}
	}
	return group.GetWithdrawal(), group.WithdrawalIndex
}

// IsWithdrawnByRefusal lets a reader of the log tell whether a refusal withdraws the commit in decided, or the approval of that escalation.
// The refusal may precede a commit, and may be of another spelling of the resource.
// version is that of the block that admitted the refused proposal.
func IsWithdrawnByRefusal(decided, refusal *verify.Decision, version uint32) bool {
	if decided.Outcome == pb.Outcome_OUTCOME_ESCALATED && refusal.Index < decided.Index { // The approval overrules it.
		return false
	}
	r := rules.GetRules(version)
	decidedID, refusedID := signing.HashChange(decided.GetProposal().GetChange()), signing.HashChange(refusal.GetProposal().GetChange())
	f := footprint{changeKey: conflictKey(decidedID[:])}
	f.addEvidence(decided.Entry, getMaxEvidenceTimeMs(decided.Configuration, decided.Entry.GetLedgerTimeMs()), nil)
	objections := map[conflictKey]objection{}
	for _, o := range listObjections(refusal.Configuration, refusal.Entry, refusal.Rejecters, conflictKey(refusedID[:]), r) {
		objections[o.key] = o
	}
	_, isWithdrawn := f.findWithdrawal(func(key conflictKey, _ uint64) objection { return objections[key] }, r)
	return isWithdrawn
}

// GetFirstVersion3Height returns the height of the first block of version 3, or 0.
func (l *Ledger) GetFirstVersion3Height() uint64 { return l.authorizations.GetFirstVersion3Height() }

package ledger

import (
	"github.com/pilgrim-cloud/declog/genesis"
	pb "github.com/pilgrim-cloud/declog/proto/declog/v1"
)

// FindWithdrawal lets a reader of the log find the first of laterEntries that withdraws a commit or an approval by a suspension
// or a revocation. pinned is the whole configuration that authorization names. withdrawalIndex is nil if none does.
func FindWithdrawal(pinned *genesis.Log, authorization *pb.Entry, laterEntries []*pb.Entry) (reason pb.ClaimDenial, withdrawalIndex *uint64) {
	proposal, domain := authorization.GetDecision().GetSignedProposal().GetProposal(), pinned.FindDomain(authorization.GetDecision().GetDomain())
	if resolution := authorization.GetGovernance().GetAction().GetResolution(); resolution != nil {
		proposal = resolution.GetProposal()
		if change, err := genesis.ValidateProposal(proposal); err == nil {
			domain = pinned.MatchDomain(change)
		}
	}
	group := &pb.AuthorizationGroup{Client: proposal.GetClient()}
	if domain != nil {
		group.Domain, group.Attestors = domain.Name, listAcceptedAttestors(pinned, domain)
	}
	a := &authorizations{AuthorizationState: &pb.AuthorizationState{Groups: []*pb.AuthorizationGroup{group}}, configuration: pinned.Configuration}
	for _, entry := range laterEntries {
		if action := entry.GetGovernance().GetAction(); action.GetSuspension() != nil {
			a.withdrawDomain(action.GetSuspension().GetDomain(), entry.GetIndex())
		} else if action.GetChange() != nil {
			a.withdrawRevoked(entry.GetGovernance().GetInstalled().GetConfiguration(), entry.GetIndex())
		}
	}
	return group.GetWithdrawal(), group.WithdrawalIndex
}

package client

import (
	"github.com/pilgrim-cloud/declog/justification"
	pb "github.com/pilgrim-cloud/declog/proto/declog/v1"
	"github.com/pilgrim-cloud/declog/verify"
)

// isInDomain reports whether the decision of a proposal belongs to query.Domain. Its receipt has every policy that names its action.
func isInDomain(decision *verify.Decision, query *pb.SearchQuery) bool {
	if name := decision.Entry.GetDecision().GetDomain(); name != "" || !query.GetIncludesUnmatched() {
		return name == query.GetDomain()
	}
	domain := decision.Configuration.FindDomain(query.GetDomain())
	change, err := justification.ParseChange(decision.GetProposal().GetChange())
	return domain != nil && err == nil && domain.Policy.MayMatch(change)
}

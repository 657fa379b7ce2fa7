package client

import (
	"context"
	"slices"

	"google.golang.org/protobuf/proto"

	"github.com/pilgrim-cloud/declog/internal/store/search"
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

// requestPageOfAllDomains is requestSearchPage for a validator that ignores includes_unmatched.
func (c *Client) requestPageOfAllDomains(ctx context.Context, target *endpoint, request *pb.SearchRequest, knownLogSize uint64) (searchPage, error) {
	widened := proto.CloneOf(request)
	widened.Query.Domain, widened.Query.IncludesUnmatched = "", false
	page, err := c.requestSearchPage(ctx, target, widened, knownLogSize)
	page.decisions = slices.DeleteFunc(page.decisions, func(decision *verify.Decision) bool { return !search.Matches(request.GetQuery(), decision.Entry) })
	return page, err
}

package checker

import (
	"slices"

	"google.golang.org/protobuf/proto"

	pb "github.com/pilgrim-cloud/declog/proto/declog/v1"
)

// checkSearches checks that honest validators found exactly the matching entries, in order.
func (c *checker) checkSearches() {
	runInParallel(len(c.history.Searches), func(position int) {
		search, query := c.history.Searches[position], &pb.SearchQuery{}
		if !c.assertTrue(SearchComplete, proto.Unmarshal(search.Query, query) == nil && search.Error == "", "search at validator %d failed: %s", search.Validator, search.Error) {
			return
		}
		var expected, found []uint64
		for index := search.FirstIndex; index < min(search.EndIndex, uint64(len(c.log))); index++ {
			if c.log[index].matchesQuery(query) {
				expected = append(expected, index)
			}
		}
		for _, receipt := range search.Results {
			c.checkReceipt(&receipt)
			found = append(found, receipt.Index)
		}
		c.assertTrue(SearchComplete, slices.Equal(found, expected), "validator %d found the entries %v for {%v}, expected %v", search.Validator, found, query, expected)
	})
}

func (e *logEntry) matchesQuery(query *pb.SearchQuery) bool {
	return (len(query.GetProposalId()) == 0 || isEqualDigest(e.id, query.GetProposalId())) &&
		(query.GetResource() == "" || query.GetResource() == e.resource) &&
		(query.GetClient() == "" || query.GetClient() == e.key.client) &&
		(query.GetOutcome() == pb.Outcome_OUTCOME_UNSPECIFIED || query.GetOutcome() == e.outcome) &&
		e.ledgerTimeMs >= query.GetFirstTimeMs() && (query.GetEndTimeMs() == 0 || e.ledgerTimeMs < query.GetEndTimeMs())
}

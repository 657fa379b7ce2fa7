package client

import (
	"context"
	"iter"

	"github.com/pilgrim-cloud/declog/internal/search"
	pb "github.com/pilgrim-cloud/declog/proto/declog/v1"
	"github.com/pilgrim-cloud/declog/verify"
)

type searchPage struct {
	decisions           []*verify.Decision
	nextIndex, endIndex uint64
}

// Search yields, in log order, the entries from firstIndex on that match query, up to the end of the log at its start.
// It stops after the first error. Without the reader role, it finds only the client's own proposals.
//
// Each result is verified and checked against query. No proof shows that a validator has omitted none;
// to rule that out, read the range with ReadLog.
func (c *Client) Search(ctx context.Context, query *pb.SearchQuery, firstIndex uint64) iter.Seq2[*verify.Decision, error] {
	return func(yield func(*verify.Decision, error) bool) {
		for request := (&pb.SearchRequest{Query: query, FirstIndex: firstIndex}); ; {
			page, err := c.fetchSearchPage(ctx, request)
			if err != nil {
				yield(nil, err)
				return
			}
			for _, decision := range page.decisions {
				if !yield(decision, nil) {
					return
				}
			}
			if page.nextIndex >= page.endIndex {
				return
			}
			request = &pb.SearchRequest{Query: query, FirstIndex: page.nextIndex, EndIndex: page.endIndex}
		}
	}
}

func (c *Client) fetchSearchPage(ctx context.Context, request *pb.SearchRequest) (searchPage, error) {
	send := func(ctx context.Context, target *endpoint, _ []*endpoint) (searchPage, error) {
		response, err := target.service.Search(ctx, request)
		if err != nil {
			return searchPage{}, err
		}
		page := searchPage{nextIndex: response.GetNextIndex(), endIndex: response.GetEndIndex()}
		if page.nextIndex < page.endIndex && page.nextIndex <= request.GetFirstIndex() {
			return page, newVerificationError("next_index is %d, expected more than first_index %d", page.nextIndex, request.GetFirstIndex())
		}
		minIndex := request.GetFirstIndex()
		for _, certificate := range response.GetCertificates() {
			decision, err := c.verifyCertificate(certificate)
			if err != nil {
				return page, err
			}
			if decision.Index < minIndex || decision.Index >= page.nextIndex || !search.Matches(request.GetQuery(), decision.Entry) {
				return page, newVerificationError("search result %d is out of order or does not match the query", decision.Index)
			}
			page.decisions, minIndex = append(page.decisions, decision), decision.Index+1
		}
		return page, nil
	}
	return execute(ctx, c.pool, operation[searchPage]{send: send, hedgeDelay: 2 * baseHedgeDelay})
}

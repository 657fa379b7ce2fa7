package client

import (
	"context"
	"errors"
	"fmt"
	"iter"
	"slices"
	"sync"

	"github.com/pilgrim-cloud/declog/internal/search"
	pb "github.com/pilgrim-cloud/declog/proto/declog/v1"
	"github.com/pilgrim-cloud/declog/verify"
)

const searchHedgeDelay = 2 * baseHedgeDelay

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
		return c.requestSearchPage(ctx, target, request)
	}
	return execute(ctx, c.pool, operation[searchPage]{send: send, hedgeDelay: searchHedgeDelay})
}

// searchProposal returns the first result of a query with a proposal ID. It returns ErrNotFound only if, for each part
// of the log, more validators than may lie have found none, and if their ledger time had reached minLedgerTimeMs.
func (c *Client) searchProposal(ctx context.Context, query *pb.SearchQuery, minLedgerTimeMs int64) (*verify.Decision, error) {
	for firstIndex := uint64(0); ; {
		request := &pb.SearchRequest{Query: query, FirstIndex: firstIndex, MinLedgerTimeMs: minLedgerTimeMs}
		var mutex sync.Mutex
		var nextIndexes []uint64 // Of the pages that end before the log.
		send := func(ctx context.Context, target *endpoint, _ []*endpoint) (*verify.Decision, error) {
			page, err := c.requestSearchPage(ctx, target, request)
			switch {
			case err != nil:
				return nil, err
			case len(page.decisions) > 0:
				return page.decisions[0], nil
			case page.nextIndex < page.endIndex:
				mutex.Lock()
				defer mutex.Unlock()
				nextIndexes = append(nextIndexes, page.nextIndex)
			}
			return nil, &claimError{kind: ErrNotFound, text: fmt.Sprintf("proposal %x is neither decided nor pending", query.GetProposalId())}
		}
		decision, err := execute(ctx, c.pool, operation[*verify.Decision]{send: send, hedgeDelay: searchHedgeDelay})
		mutex.Lock()
		received := slices.Clone(nextIndexes)
		mutex.Unlock()
		if !errors.Is(err, ErrNotFound) || len(received) == 0 {
			return decision, err
		}
		firstIndex = slices.Min(received)
	}
}

func (c *Client) requestSearchPage(ctx context.Context, target *endpoint, request *pb.SearchRequest) (searchPage, error) {
	response, err := target.getService().Search(ctx, request)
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

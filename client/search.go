package client

import (
	"cmp"
	"context"
	"errors"
	"fmt"
	"iter"
	"math"
	"slices"

	"google.golang.org/protobuf/proto"

	"github.com/pilgrim-cloud/declog/internal/store/search"
	pb "github.com/pilgrim-cloud/declog/proto/declog/v1"
	"github.com/pilgrim-cloud/declog/verify"
)

const searchHedgeDelay = 2 * baseHedgeDelay

// ErrIncompleteSearch follows the last result of a search whose range includes entries that retention has deleted,
// or begins after the end of the log.
var ErrIncompleteSearch = errors.New("search is incomplete")

type searchPage struct {
	decisions           []*verify.Decision
	nextIndex, endIndex uint64
	firstRetainedIndex  uint64
}

// Search yields, in log order, the entries from firstIndex on that match query. The end of the searched log may be
// stale, but it includes every entry that the client has verified. It stops after the first error.
// Without the reader role, it finds only the client's own proposals.
//
// Each result is verified and checked against query. No proof shows that a validator has omitted none,
// so each part of the log is searched by more validators than may lie.
func (c *Client) Search(ctx context.Context, query *pb.SearchQuery, firstIndex uint64) iter.Seq2[*verify.Decision, error] {
	return c.searchLog(ctx, query, firstIndex, 0)
}

// searchProposal returns the first result of a query with a proposal ID, or ErrNotFound.
func (c *Client) searchProposal(ctx context.Context, query *pb.SearchQuery, minLedgerTimeMs int64) (*verify.Decision, error) {
	for decision, err := range c.searchLog(ctx, query, 0, minLedgerTimeMs) {
		if !errors.Is(err, ErrIncompleteSearch) {
			return decision, err
		}
	}
	return nil, &claimError{kind: ErrNotFound, text: fmt.Sprintf("proposal %x is neither decided nor pending", query.GetProposalId())}
}

// searchLog asks only validators whose ledger time has reached minLedgerTimeMs.
func (c *Client) searchLog(ctx context.Context, query *pb.SearchQuery, firstIndex uint64, minLedgerTimeMs int64) iter.Seq2[*verify.Decision, error] {
	return func(yield func(*verify.Decision, error) bool) {
		if err := search.ValidateQuery(query); err != nil {
			yield(nil, fmt.Errorf("%w: %w", ErrInvalid, err))
			return
		}
		knownLogSize, endIndex, firstRetainedIndex := c.knownLogSize.Load(), uint64(math.MaxUint64), uint64(0)
		// The end is not sent, because a liar may have inflated it and no other validator could then answer.
		for nextIndex := firstIndex; nextIndex < endIndex; {
			pages, err := c.fetchSearchPages(ctx, &pb.SearchRequest{Query: query, FirstIndex: nextIndex, MinLedgerTimeMs: minLedgerTimeMs}, knownLogSize)
			if err != nil {
				yield(nil, err)
				return
			}
			merged := mergeSearchPages(pages)
			decisions, err := c.removeOtherDomains(ctx, merged.decisions, query.GetDomain())
			if err != nil {
				yield(nil, err)
				return
			}
			for _, decision := range decisions {
				if !yield(decision, nil) {
					return
				}
			}
			nextIndex, endIndex = merged.nextIndex, min(endIndex, merged.endIndex)
			firstRetainedIndex = max(firstRetainedIndex, merged.firstRetainedIndex)
		}
		if firstRetainedIndex > 0 {
			yield(nil, fmt.Errorf("%w: retention has deleted the entries below index %d", ErrIncompleteSearch, firstRetainedIndex))
		} else if firstIndex > endIndex {
			yield(nil, fmt.Errorf("%w: it starts at index %d, and the log has %d entries", ErrIncompleteSearch, firstIndex, endIndex))
		}
	}
}

// mergeSearchPages returns the union of pages, up to the index that all have examined or beyond which they have no log.
func mergeSearchPages(pages []searchPage) searchPage {
	merged := searchPage{nextIndex: math.MaxUint64, firstRetainedIndex: math.MaxUint64}
	for _, page := range pages {
		merged.decisions, merged.endIndex = append(merged.decisions, page.decisions...), max(merged.endIndex, page.endIndex)
		merged.firstRetainedIndex = min(merged.firstRetainedIndex, page.firstRetainedIndex)
		if page.nextIndex < page.endIndex {
			merged.nextIndex = min(merged.nextIndex, page.nextIndex)
		}
	}
	merged.decisions = slices.DeleteFunc(merged.decisions, func(decision *verify.Decision) bool { return decision.Index >= merged.nextIndex })
	slices.SortFunc(merged.decisions, func(a, b *verify.Decision) int { return cmp.Compare(a.Index, b.Index) })
	merged.decisions = slices.CompactFunc(merged.decisions, func(a, b *verify.Decision) bool { return a.Index == b.Index })
	return merged
}

// fetchSearchPages returns the answers of more distinct validators than may lie.
func (c *Client) fetchSearchPages(ctx context.Context, request *pb.SearchRequest, knownLogSize uint64) ([]searchPage, error) {
	pages := &answerSet[searchPage]{}
	err := collectAnswers(ctx, c.pool, pages, c.pool.getClaimQuorum, searchHedgeDelay, func(ctx context.Context, target *endpoint) (searchPage, error) {
		return c.requestSearchPage(ctx, target, request, knownLogSize)
	})
	return pages.listValues(), err
}

// removeOtherDomains removes the resolutions whose escalation is not in the domain, unless that is empty.
func (c *Client) removeOtherDomains(ctx context.Context, decisions []*verify.Decision, domain string) ([]*verify.Decision, error) {
	var kept []*verify.Decision
	for _, decision := range decisions {
		if resolution := decision.GetAction().GetResolution(); resolution != nil && domain != "" {
			// If retention has deleted the escalation, the resolution may match.
			escalation, err := c.GetByIndex(ctx, resolution.GetEscalationIndex())
			if err != nil && !errors.Is(err, ErrNotFound) {
				return nil, err
			} else if err == nil && escalation.Entry.GetDecision().GetDomain() != domain {
				continue
			}
		}
		kept = append(kept, decision)
	}
	return kept, nil
}

func (c *Client) requestSearchPage(ctx context.Context, target *endpoint, request *pb.SearchRequest, knownLogSize uint64) (searchPage, error) {
	response, err := target.getService().Search(ctx, request)
	if err == nil && response.GetEndIndex() < knownLogSize {
		// With end_index set, a lagging validator waits for that entry or answers unavailable.
		bounded := proto.CloneOf(request)
		bounded.EndIndex = knownLogSize
		response, err = target.getService().Search(ctx, bounded)
	}
	if err != nil {
		return searchPage{}, err
	}
	page := searchPage{nextIndex: response.GetNextIndex(), endIndex: response.GetEndIndex(), firstRetainedIndex: response.GetFirstRetainedIndex()}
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

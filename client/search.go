package client

import (
	"cmp"
	"context"
	"errors"
	"fmt"
	"iter"
	"math"
	"slices"
	"time"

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
	// examinedIndex, in a merged page, is the index that all validators have reached.
	examinedIndex uint64
}

// Search yields, in log order, the entries from firstIndex on that match query. It covers every entry that the log had
// when the call began, so it needs a cluster that makes progress. It stops after the first error.
// Without the reader role, it finds only the client's own proposals.
//
// Each result is verified and checked against query. No proof shows that a validator has omitted none,
// so each part of the log is searched by more validators than may lie.
func (c *Client) Search(ctx context.Context, query *pb.SearchQuery, firstIndex uint64) iter.Seq2[*verify.Decision, error] {
	return c.searchLog(ctx, query, firstIndex, 0)
}

// requireReaderRole follows an empty search, which shows that subject does not exist only if it covered other clients' entries.
func (c *Client) requireReaderRole(ctx context.Context, subject string) error {
	state, err := c.GetGovernance(ctx)
	if err == nil && !state.Log.FindClientByKey(c.pool.key.GetPublicKey()).HasRole(pb.Role_ROLE_READER) {
		return fmt.Errorf("%w: the client needs the reader role for %s", ErrPermission, subject)
	}
	return err
}

// searchProposal returns the first result of a query with a proposal ID, or ErrNotFound.
func (c *Client) searchProposal(ctx context.Context, query *pb.SearchQuery, minLedgerTimeMs int64) (*verify.Decision, error) {
	for decision, err := range c.searchLog(ctx, query, 0, minLedgerTimeMs) {
		if !errors.Is(err, ErrIncompleteSearch) {
			return decision, err
		}
	}
	return nil, &unverifiedError{kind: ErrNotFound, text: fmt.Sprintf("proposal %x is neither decided nor pending", query.GetProposalId())}
}

// searchLog asks only validators whose ledger time has reached minLedgerTimeMs.
func (c *Client) searchLog(ctx context.Context, query *pb.SearchQuery, firstIndex uint64, minLedgerTimeMs int64) iter.Seq2[*verify.Decision, error] {
	return func(yield func(*verify.Decision, error) bool) {
		if err := search.ValidateQuery(query); err != nil {
			yield(nil, fmt.Errorf("%w: %w", ErrInvalid, err))
			return
		}
		examinedIndex, endIndex, firstRetainedIndex := firstIndex, uint64(math.MaxUint64), uint64(0)
		// The end is not sent, because a liar may have inflated it and no other validator could then answer.
		for nextIndex := firstIndex; nextIndex < endIndex; {
			merged, err := c.fetchSearchPage(ctx, &pb.SearchRequest{Query: query, FirstIndex: nextIndex, MinLedgerTimeMs: minLedgerTimeMs})
			if err != nil {
				yield(nil, err)
				return
			}
			if nextIndex == examinedIndex {
				examinedIndex = max(examinedIndex, merged.examinedIndex)
			}
			// Beyond the end of one validator's log only liars may have searched, so that part is searched again before a result follows it.
			if position := slices.IndexFunc(merged.decisions, func(decision *verify.Decision) bool { return decision.Index >= examinedIndex }); position >= 0 {
				merged.decisions, merged.nextIndex = merged.decisions[:position], examinedIndex
			}
			decisions, err := c.selectInDomain(ctx, merged.decisions, query)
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
// It has each validator's copy of a decision. Its firstRetainedIndex is the lowest that quorum pages do not exceed.
func mergeSearchPages(pages []searchPage, quorum int) searchPage {
	slices.SortFunc(pages, func(a, b searchPage) int { return cmp.Compare(b.firstRetainedIndex, a.firstRetainedIndex) })
	merged := searchPage{nextIndex: math.MaxUint64, examinedIndex: math.MaxUint64, firstRetainedIndex: pages[max(len(pages)-quorum, 0)].firstRetainedIndex}
	for _, page := range pages {
		merged.decisions, merged.endIndex = append(merged.decisions, page.decisions...), max(merged.endIndex, page.endIndex)
		merged.examinedIndex = min(merged.examinedIndex, page.nextIndex)
		if page.nextIndex < page.endIndex {
			merged.nextIndex = min(merged.nextIndex, page.nextIndex)
		}
	}
	merged.decisions = slices.DeleteFunc(merged.decisions, func(decision *verify.Decision) bool { return decision.Index >= merged.nextIndex })
	slices.SortFunc(merged.decisions, func(a, b *verify.Decision) int { return cmp.Compare(a.Index, b.Index) })
	return merged
}

// fetchSearchPage merges the answers of more distinct validators than may lie. If they disagree on whether
// retention has deleted entries, or if one lags, it asks so many that the honest ones are a majority.
func (c *Client) fetchSearchPage(ctx context.Context, request *pb.SearchRequest) (searchPage, error) {
	pages, knownLogSize := &answerSet[searchPage]{}, c.knownLogSize.Load()
	getCount := func() int {
		incomplete := slices.DeleteFunc(pages.listValues(), func(page searchPage) bool { return page.firstRetainedIndex == 0 })
		if quorum := c.pool.getAgreementCount(); len(incomplete) == 0 || max(len(incomplete), len(pages.byKey)-len(incomplete)) >= quorum {
			return quorum
		}
		return c.pool.getMajorityQuorum()
	}
	requestPage := func(ctx context.Context, target *endpoint) (searchPage, error) {
		return c.requestSearchPage(ctx, target, request, knownLogSize)
	}
	start := time.Now()
	if err := collectAnswers(ctx, c.pool, pages, getCount, searchHedgeDelay, requestPage); err != nil {
		return searchPage{}, err
	}
	selected, quorum := pages.listValues(), c.pool.getAgreementCount()
	if hasLaggingPage(selected, request.GetFirstIndex()) {
		// If no majority answers, the search goes on with the leading ones of the pages that have arrived.
		majorityCtx, cancel := context.WithTimeout(ctx, 2*(time.Since(start)+searchHedgeDelay))
		defer cancel()
		_ = collectAnswers(majorityCtx, c.pool, pages, c.pool.getMajorityQuorum, searchHedgeDelay, requestPage)
		pages.removeFormerValidators(c.pool)
		if currentQuorum := c.pool.getAgreementCount(); len(pages.byKey) >= currentQuorum {
			selected, quorum = selectLeadingPages(pages.listValues(), currentQuorum), currentQuorum
		}
	}
	return mergeSearchPages(selected, quorum), nil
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
	if page.endIndex < knownLogSize {
		return page, newVerificationError("end_index is %d, expected at least %d", page.endIndex, knownLogSize)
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

package client

import (
	"context"
	"errors"
	"fmt"
	"slices"
	"sort"

	"golang.org/x/sync/errgroup"

	"github.com/pilgrim-cloud/declog/governance"
	"github.com/pilgrim-cloud/declog/internal/store/search"
	pb "github.com/pilgrim-cloud/declog/proto/declog/v1"
	"github.com/pilgrim-cloud/declog/verify"
)

const (
	maxParallelReceipts = 32
	// maxEscalationPages of 2,048 groups cover a validator's index of 65,536 escalations.
	maxEscalationPages = 32
	// maxParallelResolutions bounds the receipts that each validator verifies for one block.
	maxParallelResolutions = 16
)

// ListEscalations returns the open escalations in groups. It needs the reader role and a quorum of validators, and reads no entry.
// It lists an escalation if more validators than may lie list it, and omits one from FirstIndex on only if as many omit it.
func (c *Client) ListEscalations(ctx context.Context) (*pb.ListEscalationsResponse, error) {
	answers := &answerSet[*pb.ListEscalationsResponse]{}
	var merged *pb.ListEscalationsResponse
	for _, getCount := range []func() int{c.pool.getAgreementCount, c.pool.getMajorityQuorum} {
		if err := collectAnswers(ctx, c.pool, answers, getCount, searchHedgeDelay, fetchEscalationPages); err != nil {
			return nil, err
		}
		if merged = mergeEscalations(answers.listValues(), min(c.pool.getAgreementCount(), len(answers.byKey))); merged.GetFirstIndex() == 0 {
			break
		}
	}
	return merged, nil
}

// fetchEscalationPages joins the pages of one validator's list.
func fetchEscalationPages(ctx context.Context, target *endpoint) (*pb.ListEscalationsResponse, error) {
	joined := &pb.ListEscalationsResponse{}
	for range maxEscalationPages {
		page, err := target.getService().ListEscalations(ctx, &pb.ListEscalationsRequest{EndIndex: joined.GetFirstIndex()})
		if err != nil {
			return nil, err
		}
		if joined.Groups, joined.FirstIndex = append(joined.Groups, page.GetGroups()...), page.GetFirstIndex(); !page.GetHasEarlierPage() {
			break
		}
	}
	return joined, nil
}

// mergeEscalations raises FirstIndex above each escalation that fewer than quorum answers list, and fewer than quorum omit.
func mergeEscalations(answers []*pb.ListEscalationsResponse, quorum int) *pb.ListEscalationsResponse {
	type tally struct{ listingCount, coveredListingCount int }
	tallies := map[search.Escalation]tally{}
	var firstIndexes []uint64
	for _, answer := range answers {
		firstIndexes = append(firstIndexes, answer.GetFirstIndex())
		for _, escalation := range search.UngroupEscalations(answer.GetGroups()) {
			counts := tallies[escalation]
			if counts.listingCount++; escalation.Index >= answer.GetFirstIndex() {
				counts.coveredListingCount++
			}
			tallies[escalation] = counts
		}
	}
	slices.Sort(firstIndexes)
	firstIndex := firstIndexes[quorum-1]
	var confirmed []search.Escalation
	for escalation, counts := range tallies {
		coveringCount := sort.Search(len(firstIndexes), func(position int) bool { return firstIndexes[position] > escalation.Index })
		if counts.listingCount >= quorum {
			confirmed = append(confirmed, escalation)
		} else if coveringCount-counts.coveredListingCount < quorum {
			firstIndex = max(firstIndex, escalation.Index+1)
		}
	}
	slices.SortFunc(confirmed, search.CompareEscalations)
	return &pb.ListEscalationsResponse{Groups: search.GroupEscalations(confirmed), FirstIndex: firstIndex}
}

// WaitByIndexes is WaitByIndex for several entries, which it fetches in parallel.
func (c *Client) WaitByIndexes(ctx context.Context, indexes []uint64) ([]*verify.Decision, error) {
	return mapInParallel(ctx, indexes, maxParallelReceipts, c.WaitByIndex)
}

// SubmitResolutions submits a signed draft of resolutions, and returns the entry that resolves each of its escalations.
// That is an earlier resolution if one came first, so its answer can differ. Repeating the call after an error is safe.
func (c *Client) SubmitResolutions(ctx context.Context, draft *governance.Draft) ([]*verify.Decision, error) {
	return mapInParallel(ctx, draft.ListActions(), maxParallelResolutions, func(ctx context.Context, signed *pb.SignedAction) (*verify.Decision, error) {
		index := signed.GetAction().GetResolution().GetEscalationIndex()
		resolution, err := c.SubmitAction(ctx, signed)
		if errors.Is(err, ErrKeyConflict) {
			resolution, err = c.GetResolution(ctx, index)
		}
		if err != nil {
			return nil, fmt.Errorf("resolve escalation %d: %w", index, err)
		}
		return resolution, nil
	})
}

// mapInParallel stops at the first error. The elements without a result are then nil.
func mapInParallel[T any](ctx context.Context, inputs []T, maxParallelCount int, fetch func(context.Context, T) (*verify.Decision, error)) ([]*verify.Decision, error) {
	decisions := make([]*verify.Decision, len(inputs))
	group, ctx := errgroup.WithContext(ctx)
	group.SetLimit(maxParallelCount)
	for position, input := range inputs {
		group.Go(func() (err error) {
			decisions[position], err = fetch(ctx, input)
			return err
		})
	}
	return decisions, group.Wait()
}

package ingress

import (
	"errors"
	"fmt"

	"github.com/pilgrim-cloud/declog/internal/store/archive"
	"github.com/pilgrim-cloud/declog/internal/store/search"
	pb "github.com/pilgrim-cloud/declog/proto/declog/v1"
)

// maxRetrySearches bounds the submissions that wait, with their evidence, for a search of the archive.
const maxRetrySearches = 16

// retrySearch is the part of the log in which a decision may lie whose idempotency key the store has forgotten.
type retrySearch struct {
	query               *pb.SearchQuery
	nextIndex, endIndex uint64
	// isLocal is set once the object stores have failed. The disk may still have the entries.
	isLocal bool
}

// planRetrySearch follows the lookup of the key, so that no entry leaves the store unseen in between.
func (in *Ingress) planRetrySearch(submission *Submission, request *pb.SubmitRequest) error {
	log, nowMs := in.config.Log, in.config.Finalized.GetTimeMs()
	undecidedAtMs := search.FindUndecidedTimeMs(log, request.GetEvidence().GetManifest(), request.GetUndecidedAtMs(), nowMs)
	query := search.BuildRetryQuery(log, submission.ProposalID, undecidedAtMs)
	if query.GetFirstTimeMs() >= nowMs-log.GetIdempotencyWindowMs() {
		return nil
	}
	view := in.config.Finalized.GetView()
	if view == nil {
		return ErrCatchingUp
	}
	index, isFound, err := in.config.Archive.NewReader().FindIndexed(query, view.GetLogSize())
	if err != nil {
		return fmt.Errorf("%w: %w", ErrUnavailable, err)
	}
	if isFound {
		submission.decidedIndex = &index
	} else {
		submission.retrySearch = retrySearch{query: query, endIndex: index}
	}
	return nil
}

// Submit admits a prepared proposal, unless the archive has its decision.
// The returned function, called on the loop, detaches the waiter.
func (in *Ingress) Submit(submission *Submission, waiter Waiter) (cancel func()) {
	remaining := submission.retrySearch
	if remaining.nextIndex >= remaining.endIndex || submission.decidedIndex != nil {
		return in.submit(submission, waiter)
	}
	submission.Reservation.Release()
	submission.Reservation = nil
	if in.retrySearchCount == maxRetrySearches {
		waiter.OnDone(0, fmt.Errorf("%w: %d submissions with old evidence await a search for an earlier decision; set undecided_at_ms to avoid it",
			ErrOverloaded, maxRetrySearches))
		return func() {}
	}
	isCanceled := false
	cancelCurrent := func() { isCanceled = true }
	in.retrySearchCount++
	archive.Read(in.config.Archive, func(reader *archive.Reader) (archive.SearchResult, error) {
		if remaining.isLocal {
			return reader.SearchLocally(remaining.query, remaining.nextIndex, remaining.endIndex, 1)
		}
		return reader.Search(remaining.query, remaining.nextIndex, remaining.endIndex, 1)
	}, func(result archive.SearchResult, err error) {
		if in.retrySearchCount--; isCanceled {
			return
		}
		switch {
		case errors.Is(err, archive.ErrUnavailable) && !remaining.isLocal:
			submission.retrySearch.isLocal = true
		case err != nil:
			waiter.OnDone(0, fmt.Errorf("%w: search for an earlier decision: %s", ErrUnavailable, err.Error()))
			return
		case len(result.Indexes) > 0:
			submission.decidedIndex = &result.Indexes[0]
		default:
			submission.retrySearch.nextIndex = result.NextIndex
		}
		cancelCurrent = in.Submit(submission, waiter)
	})
	return func() { cancelCurrent() }
}

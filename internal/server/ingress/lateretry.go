package ingress

import (
	"cmp"
	"errors"
	"fmt"

	"github.com/pilgrim-cloud/declog/internal/runloop"
	"github.com/pilgrim-cloud/declog/internal/store/archive"
	"github.com/pilgrim-cloud/declog/internal/store/search"
	pb "github.com/pilgrim-cloud/declog/proto/declog/v1"
	"github.com/pilgrim-cloud/declog/signing"
)

// maxRetrySearches bounds the submissions and checks that wait, with their evidence, for a search of the archive.
// No client gets more of them than remain free.
const maxRetrySearches = 32

// maxResumableSearches is the number of proposals for which the ingress remembers how far it has searched.
const maxResumableSearches = 4096

// retrySearch is the part of the log in which a decision may lie whose idempotency key the store has forgotten.
type retrySearch struct {
	client              string
	proposalID          signing.Digest
	query               *pb.SearchQuery
	nextIndex, endIndex uint64
	// undatedEndIndex is the index below which the search ignores the query's first time.
	undatedEndIndex uint64
	boundMs         int64
	// isLocal is set once the object stores have failed. The disk may still have the entries.
	isLocal, isCanceled bool
	// decidedIndex is set if the log has the decision.
	decidedIndex *uint64
}

func (s *retrySearch) isComplete() bool { return s.nextIndex >= s.endIndex || s.decidedIndex != nil }

// getAdvice returns the end of each error of the search.
func (s *retrySearch) getAdvice() string {
	if s.nextIndex < s.undatedEndIndex {
		return "a recent attestation with depends_on or single_use avoids that search of the entries of earlier releases"
	}
	return "an idempotency key of the form " + search.TimedKeyPrefix + "UNIX_MS:SUFFIX or a recent attestation avoids that search"
}

// isBoundRecent reports whether the store's index has each decision of the attempt's proposal that the retry bound boundMs covers.
// It must follow the lookup of the key.
func (in *Ingress) isBoundRecent(attempt *pb.Attempt, boundMs int64) bool {
	halfWindowMs := in.config.Log.GetIdempotencyWindowMs() / 2
	isMisdated, _ := in.findMisdatedKey(attempt)
	return !isMisdated && boundMs >= in.config.Finalized.GetTimeMs()-halfWindowMs && !in.mayPrecedeCorrection(boundMs-halfWindowMs)
}

// planRetrySearch blocks. It follows the lookup of the key, so that no entry leaves the store unseen in between.
func (in *Ingress) planRetrySearch(attempt *pb.Attempt, proposalID signing.Digest, attestedAtMs int64) (retrySearch, error) {
	isRecent, undatedEndIndex := in.isBoundRecent(attempt, attempt.GetUndecidedAtMs()), in.getUndatedEndIndex(attempt, attestedAtMs)
	if isRecent && undatedEndIndex == 0 {
		return retrySearch{}, nil
	}
	view := in.config.Finalized.GetView()
	if view == nil {
		return retrySearch{}, ErrCatchingUp
	}
	query := search.BuildRetryQuery(in.config.Log, proposalID, attempt.GetUndecidedAtMs())
	if _, wasPending := in.findMisdatedKey(attempt); wasPending { // Its decision can be dated before its attestations.
		query.FirstTimeMs = 0
	}
	index, isFound, err := in.config.Archive.NewReader().FindIndexed(query, view.GetLogSize())
	switch {
	case err != nil:
		return retrySearch{}, fmt.Errorf("%w: %w", ErrUnavailable, err)
	case isFound:
		return retrySearch{decidedIndex: &index}, nil
	case isRecent:
		index = min(index, undatedEndIndex)
	}
	return retrySearch{
		client: getClient(attempt), proposalID: proposalID, query: query, endIndex: index, undatedEndIndex: undatedEndIndex, boundMs: attempt.GetUndecidedAtMs(),
	}, nil
}

// runRetrySearch runs done, on the loop, once s is complete or has failed. It does not if s is canceled.
// It resumes an earlier search for the same proposal, because a long one outlasts a call and an attempt.
func (in *Ingress) runRetrySearch(s *retrySearch, done func(error)) {
	if nextIndex, isFound := in.searchProgress.Get(s.proposalID); isFound {
		s.nextIndex = max(s.nextIndex, nextIndex)
	}
	if s.isComplete() {
		done(nil)
		return
	}
	if count := in.retrySearchesByClient[s.client]; count >= maxRetrySearches-in.retrySearchCount {
		done(fmt.Errorf("%w: %d proposals of client %q with old evidence await a search for an earlier decision; %s",
			ErrOverloaded, count, s.client, s.getAdvice()))
		return
	}
	in.retrySearchCount++
	in.retrySearchesByClient[s.client]++
	remaining := *s
	archive.Read(in.config.Archive, func(reader *archive.Reader) (archive.SearchResult, error) {
		result, err := in.advanceSearch(reader, remaining)
		if err == nil && len(result.Indexes) == 0 && result.NextIndex >= remaining.endIndex {
			err = in.checkRetention(reader, remaining)
		}
		return result, err
	}, func(result archive.SearchResult, err error) {
		in.retrySearchCount--
		if in.retrySearchesByClient[s.client]--; in.retrySearchesByClient[s.client] == 0 {
			delete(in.retrySearchesByClient, s.client)
		}
		if nextIndex, _ := in.searchProgress.Peek(s.proposalID); err == nil && len(result.Indexes) == 0 {
			in.searchProgress.Add(s.proposalID, max(nextIndex, result.NextIndex))
		}
		switch {
		case s.isCanceled:
			return
		case errors.Is(err, archive.ErrUnavailable) && !s.isLocal:
			s.isLocal = true
		case errors.Is(err, errDeletedDecision):
			done(err)
			return
		case err != nil:
			done(fmt.Errorf("%w: search for an earlier decision: %s; %s", ErrUnavailable, err.Error(), s.getAdvice()))
			return
		case len(result.Indexes) > 0:
			s.decidedIndex = &result.Indexes[0]
		default:
			s.nextIndex = result.NextIndex
		}
		in.runRetrySearch(s, done)
	})
}

// advanceSearch blocks, and examines a bounded number of the entries of s.
func (in *Ingress) advanceSearch(reader *archive.Reader, s retrySearch) (archive.SearchResult, error) {
	isBackdated, err := in.mayBeBackdated(reader, s.nextIndex)
	if err = cmp.Or(err, in.loadReversal(reader)); err != nil {
		return archive.SearchResult{}, err
	}
	if s.nextIndex < s.undatedEndIndex {
		isBackdated, s.endIndex = true, min(s.endIndex, s.undatedEndIndex)
	}
	if isBackdated {
		s.query = &pb.SearchQuery{ProposalId: s.query.GetProposalId()}
	}
	if s.isLocal {
		return reader.SearchLocally(s.query, s.nextIndex, s.endIndex, 1)
	}
	return reader.Search(s.query, s.nextIndex, s.endIndex, 1)
}

// checkRetention blocks. It follows a search without a result, and fails if that began among the entries that retention has deleted.
// So does the search for every proposal without a time, whose retry has the same bytes as its first submission.
func (in *Ingress) checkRetention(reader *archive.Reader, s retrySearch) error {
	boundMs, halfWindowMs, firstIndex := s.boundMs, in.config.Log.GetIdempotencyWindowMs()/2, reader.GetFirstRetainedIndex()
	if firstIndex == 0 {
		return nil
	}
	if boundMs == 0 {
		return fmt.Errorf("%w: it has no time and no attestation, and retention has deleted the entries below "+
			"index %d; to have the change decided now, set proposed_at_ms (proposed_at in a proposal file) to a time "+
			"that its retries share, or give idempotency_key the form %sUNIX_MS:SUFFIX",
			errDeletedDecision, firstIndex, search.TimedKeyPrefix)
	}
	if boundMs >= min(in.config.Finalized.GetTimeMs()-halfWindowMs, reader.GetExpiryTimeMs()+halfWindowMs) {
		return nil
	}
	if firstIndex < in.config.Store.GetLogSize() {
		if oldest, err := reader.GetEntry(firstIndex); err != nil || oldest.GetLedgerTimeMs() < boundMs-halfWindowMs {
			return err
		}
	}
	return fmt.Errorf("%w: its idempotency key, proposed_at_ms and attestations have no time after %d, "+
		"and retention has deleted the entries below index %d; "+
		"to have the change decided now, submit it with new evidence or a new timed key", errDeletedDecision, boundMs, firstIndex)
}

// Submit admits a prepared proposal, unless the archive has its decision.
// The returned function, called on the loop, detaches the waiter.
func (in *Ingress) Submit(submission *Submission, waiter Waiter) (cancel func()) {
	if submission.isComplete() {
		return in.submit(submission, waiter)
	}
	submission.Permit.Release()
	submission.Permit = nil
	cancelCurrent := func() { submission.isCanceled = true }
	in.runRetrySearch(&submission.retrySearch, func(err error) {
		if errors.Is(err, errDeletedDecision) {
			submission.refusal, err = cmp.Or(submission.refusal, err), nil
		}
		if err != nil {
			waiter.OnDone(0, err)
		} else {
			cancelCurrent = in.submit(submission, waiter)
		}
	})
	return func() { cancelCurrent() }
}

// ConfirmUndecided repeats for a checker the search that a lying ingress may have skipped. It follows the lookup of the key.
// attestedAtMs is the result of search.FindAttestedTimeMs. It runs done on the loop, at once if the retry bound is recent.
func (in *Ingress) ConfirmUndecided(attempt *pb.Attempt, proposalID signing.Digest, attestedAtMs int64, done func(isUndecided bool)) {
	isBoundCorrect := attempt.GetUndecidedAtMs() == search.ComputeRetryBoundMs(attempt.GetSignedProposal().GetProposal(), attestedAtMs)
	if !isBoundCorrect || checkRetryBound(in.config.Log, attempt, in.config.Finalized.GetTimeMs()) != nil || in.config.CheckSingleHistory() != nil {
		done(false)
		return
	}
	if in.isBoundRecent(attempt, attempt.GetUndecidedAtMs()) && in.getUndatedEndIndex(attempt, attestedAtMs) == 0 { // This saves a job.
		done(true)
		return
	}
	var planned retrySearch
	var err error
	in.config.Scheduler.RunJob(runloop.PoolDisk, func() { planned, err = in.planRetrySearch(attempt, proposalID, attestedAtMs) }, func() {
		if err != nil {
			done(false)
			return
		}
		in.runRetrySearch(&planned, func(err error) { done(err == nil && planned.decidedIndex == nil) })
	})
}

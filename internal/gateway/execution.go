package gateway

import (
	"cmp"
	"context"
	"errors"
	"fmt"
	"time"

	"github.com/pilgrim-cloud/declog/client"
	pb "github.com/pilgrim-cloud/declog/proto/declog/v1"
	"github.com/pilgrim-cloud/declog/verify"
)

// Each call has one exclusive claim ID, whose last entry the ledger keeps. Only that entry tells whether the call was executed:
//
//	Last entry                          The request
//	none                                may claim
//	a grant                             waits for the result, then answers unknown
//	not sent, or an operator's failure  may claim
//	a grant to another executor         answers unknown, unless the call is recurring
//	any other result                    answers completed or failed, unless the call is recurring

// maxRepeatedGrants bounds how often an idempotent call passes under one authorization.
const maxRepeatedGrants = 8

var (
	errNoResult = errors.New("claim has no result")
	// errRepeatable means that the request may pass under the open grant in exchange.previous.
	errRepeatable = errors.New("an equal idempotent call is in progress")
)

// claimState is an answer of the ledger to an exclusive claim or query.
type claimState struct {
	answer *verify.Decision
	// last is the entry of the claim ID that caused a denial, or nil.
	last *verify.Decision
	// isDeleted means that retention has deleted that entry. last then has only its index, its claim ID and whether it is a grant.
	isDeleted bool
	// isForeign means that last grants an authorization with the call's execution ID to another executor.
	isForeign bool
}

func (c *call) getClaimID() string { return fmt.Sprintf("gateway:%x", c.computeID()) }

func listIndexes(authorization *verify.Decision) []uint64 {
	if authorization == nil {
		return nil
	}
	return []uint64{authorization.Index}
}

func (e *exchange) getPreviousIndex() *uint64 {
	if e.previous == nil {
		return nil
	}
	return new(e.previous.Index)
}

// queryState adds an entry to the log, so its result includes every execution from before the call.
func (p *pipeline) queryState(ctx context.Context, query client.ExclusiveClaim) (claimState, error) {
	query.Kind = pb.ClaimKind_CLAIM_KIND_QUERY
	answer, err := p.cluster.SubmitExclusiveClaim(ctx, query)
	if err != nil {
		return claimState{}, fmt.Errorf("query claim ID %s: %w", query.ClaimID, err)
	}
	return p.readState(ctx, answer)
}

func (p *pipeline) readState(ctx context.Context, answer *verify.Decision) (claimState, error) {
	p.raiseKnownLogSize(answer.Index + 1)
	record := answer.Entry.GetClaim()
	if denial := record.GetDenial(); denial != pb.ClaimDenial_CLAIM_DENIAL_KEY_OPEN && denial != pb.ClaimDenial_CLAIM_DENIAL_KEY_CLOSED {
		return claimState{answer: answer}, nil
	}
	last, err := p.cluster.GetByIndex(ctx, record.GetBlockingIndex())
	if errors.Is(err, client.ErrNotFound) && record.GetBlockingIndex() < p.cluster.SurveyValidators(ctx).GetFirstRetainedIndex() {
		deleted := &pb.Claim{Kind: pb.ClaimKind_CLAIM_KIND_ENDED, ClaimId: record.GetClaim().GetClaimId()}
		if record.GetDenial() == pb.ClaimDenial_CLAIM_DENIAL_KEY_OPEN {
			deleted.Kind = pb.ClaimKind_CLAIM_KIND_ACQUIRE
		}
		return claimState{answer: answer, last: &verify.Decision{Index: record.GetBlockingIndex(), Entry: &pb.Entry{Claim: &pb.ClaimRecord{Claim: deleted}}}, isDeleted: true}, nil
	}
	if err == nil && last.Outcome == pb.Outcome_OUTCOME_EMERGENCY {
		last = convertEmergencyGrant(last)
	}
	isClosed := record.GetDenial() == pb.ClaimDenial_CLAIM_DENIAL_KEY_CLOSED // The gateway's own grant leaves it open.
	if err == nil && isClosed && last.Outcome == pb.Outcome_OUTCOME_CLAIMED {
		return claimState{answer: answer, last: last, isForeign: true}, nil
	}
	if err == nil && last.GetClaim().GetClaimId() != record.GetClaim().GetClaimId() {
		err = errors.New("it has another claim ID with the same fingerprint; use another idempotency key")
	}
	if err != nil {
		return claimState{}, newAnswer(statusUnavailable, "read entry %d, which is the last of claim ID %s: %v", record.GetBlockingIndex(), record.GetClaim().GetClaimId(), err)
	}
	return claimState{answer: answer, last: last}, nil
}

// applyState returns nil if the request may claim its call, after state.last if that is set.
func (e *exchange) applyState(ctx context.Context, state claimState) error {
	e.ledgerTimeMs = max(e.ledgerTimeMs, state.answer.Entry.GetLedgerTimeMs())
	e.isUnexecuted, e.isStateCurrent = false, false
	if last := state.last; last != nil {
		switch kind := last.GetClaim().GetKind(); {
		case state.isForeign && !e.call.isRecurring:
			return newForeignGrantAnswer(last)
		case state.isForeign:
		case kind == pb.ClaimKind_CLAIM_KIND_ACQUIRE:
			return e.examineOpenGrant(ctx, last)
		case state.isDeleted && !e.call.isRecurring:
			return newClaimAnswer(statusUnknown, last, "an equal request has a result that retention has deleted%s", e.call.describeRepetition())
		case e.isRetryOf(last):
			return e.newCompletedAnswer(last)
		}
		e.previous = last
	}
	e.isUnexecuted, e.isStateCurrent = true, true
	return nil
}

// isUnexecutedResult reports whether result lets even a request with an idempotency key claim again.
func isUnexecutedResult(result *verify.Decision) bool {
	kind := result.GetClaim().GetKind()
	return kind == pb.ClaimKind_CLAIM_KIND_UNSENT || kind == pb.ClaimKind_CLAIM_KIND_FAILED
}

func (e *exchange) isRetryOf(result *verify.Decision) bool {
	return !isUnexecutedResult(result) && !e.call.isRecurring
}

// examineOpenGrant returns errRepeatable, or else an answer that wraps errNoResult.
func (e *exchange) examineOpenGrant(ctx context.Context, grant *verify.Decision) error {
	unknown := fmt.Errorf("%w: %w", errNoResult, newUnknownAnswer(grant, "an earlier request has claimed this call, and its result is not recorded"))
	e.closeIfAbandoned(ctx, grant)
	for first, count := grant, 1; e.call.isIdempotent && count < maxRepeatedGrants && e.getAge(first) < e.call.effectTimeout; count++ {
		var earlier *verify.Decision
		if index := first.GetClaim().PreviousIndex; index != nil {
			var err error
			if earlier, err = e.cluster.WaitByIndex(ctx, *index); err != nil {
				break
			}
		}
		if !isGrantWithClaimID(earlier, e.call.getClaimID()) {
			e.previous = grant
			return errRepeatable
		}
		first = earlier
	}
	return unknown
}

// isGrantWithClaimID takes a claim's accepted entry, or nil. The grant of another executor has another claim ID.
func isGrantWithClaimID(entry *verify.Decision, claimID string) bool {
	return entry != nil && entry.GetClaim().GetKind() == pb.ClaimKind_CLAIM_KIND_ACQUIRE &&
		entry.GetClaim().GetClaimId() == claimID
}

// checkExecution returns an error unless the request may claim its call. Its entry then has the denial of authorization, which may be nil.
func (e *exchange) checkExecution(ctx context.Context, authorization *verify.Decision) (*verify.Decision, error) {
	var unknown error
	for delay := firstPollDelay; ; { // Each query is an entry.
		state, err := e.queryState(ctx, client.ExclusiveClaim{ClaimID: e.call.getClaimID(), EntryIndexes: listIndexes(authorization), PreviousIndex: e.getPreviousIndex()})
		if err != nil {
			return nil, cmp.Or(unknown, err)
		}
		switch err := e.applyState(ctx, state); {
		case errors.Is(err, errNoResult):
			if unknown, delay = err, 3*delay; !waitForDelay(ctx, delay/3) {
				return nil, unknown
			}
		case err != nil:
			return nil, err
		case state.last == nil || authorization == nil:
			return state.answer, nil
		}
	}
}

// startFallbackQuery queries the state after half of the wait, for an answer that is due when no time is left for a query.
func (e *exchange) startFallbackQuery(ctx context.Context) *task[claimState] {
	query, delay := client.ExclusiveClaim{ClaimID: e.call.getClaimID()}, time.Until(e.arrivedAt.Add(e.waitTime/2))
	return startTask(ctx, &e.tasks, e.waitTime, func(ctx context.Context) (claimState, error) {
		if !waitForDelay(ctx, delay) {
			return claimState{}, ctx.Err()
		}
		return e.queryState(ctx, query)
	})
}

// confirmUnexecuted returns cause, for which the request has no claim, unless an earlier request may have executed the call.
// It returns pending and refused only if the ledger has shown, since the request's arrival, that none has.
func (e *exchange) confirmUnexecuted(ctx context.Context, cause error, fallback *task[claimState]) error {
	status := convertError(cause).Status
	if e.isStateCurrent || status == statusThrottled || isExecutionState(cause) {
		return cause
	}
	_, err := e.checkExecution(ctx, nil)
	if err != nil && !isExecutionState(err) && !e.isUnexecuted {
		if state, fallbackErr := fallback.getValue(); fallbackErr == nil {
			err = e.applyState(ctx, state)
		}
	}
	switch {
	case isExecutionState(err):
		return err
	case e.isUnexecuted || status != statusPending && status != statusRefused:
		return cause
	}
	return newAnswer(statusUnavailable, "this request executed nothing, but the log has not shown whether an earlier one has: %v", err)
}

// isExecutionState reports whether err says that an earlier request has, or may have, forwarded the call.
func isExecutionState(err error) bool {
	a, isAnswer := errors.AsType[*answer](err)
	return isAnswer && (a.Status == statusCompleted || a.Status == statusFailed || a.Status == statusUnknown) || errors.Is(err, errRepeatable)
}

// getAge uses ledger time, so that no error of the local clock ends a cooldown or a window.
func (e *exchange) getAge(decision *verify.Decision) time.Duration {
	return time.Duration(max(e.ledgerTimeMs-decision.Entry.GetLedgerTimeMs(), 0)) * time.Millisecond
}

func (e *exchange) isInCooldown(decision *verify.Decision) bool {
	return e.getAge(decision).Milliseconds() < decision.Configuration.Parameters.GetCooldownMs()
}

// newClaimAnswer returns an answer about the authorization of a grant or result. Without one, it is about that entry.
func newClaimAnswer(status status, entry *verify.Decision, format string, arguments ...any) *answer {
	a := newAnswer(status, format, arguments...)
	a.Entry, a.ClaimID = new(entry.Index), entry.GetClaim().GetClaimId()
	if indexes := entry.GetClaim().GetEntryIndexes(); len(indexes) > 0 {
		a.Entry = new(indexes[0])
	}
	return a
}

func newUnknownAnswer(grant *verify.Decision, cause string) *answer {
	return newClaimAnswer(statusUnknown, grant,
		"%s; it may have been executed, and is not forwarded again until a result is recorded for claim ID %s", cause, grant.GetClaim().GetClaimId())
}

// newForeignGrantAnswer names the grant itself if that has several authorizations.
func newForeignGrantAnswer(grant *verify.Decision) *answer {
	a := newClaimAnswer(statusUnknown, grant, "another executor, client %q, has claimed this call in entry %d "+
		"and may have executed it, so it was not forwarded", grant.GetClaim().GetClient(), grant.Index)
	if a.ClaimID = ""; len(grant.GetClaim().GetEntryIndexes()) > 1 {
		a.Entry = new(grant.Index)
	}
	return a
}

func (e *exchange) newCompletedAnswer(result *verify.Decision) *answer {
	if result.Outcome == pb.Outcome_OUTCOME_FAILED {
		return newClaimAnswer(statusFailed, result, "the upstream server has rejected an earlier request of this call, so it was not forwarded again; entry %d records it as failed (%s)%s",
			result.Index, result.GetClaim().GetNote(), e.call.describeRepetition())
	}
	effect := map[pb.Outcome]string{pb.Outcome_OUTCOME_APPLIED: "as applied"}[result.Outcome]
	return newClaimAnswer(statusCompleted, result, "an earlier request has executed this call, so it was not forwarded again; entry %d records it %s at %s%s",
		result.Index, cmp.Or(effect, "with an unknown effect"), time.UnixMilli(result.Entry.GetLedgerTimeMs()).UTC().Format(time.RFC3339), e.call.describeRepetition())
}

// describeRepetition is for a call that is not recurring. Of those, only an MCP call can lack a key.
func (c *call) describeRepetition() string {
	if c.idempotencyKey != "" {
		return "; a new call needs a new idempotency key"
	}
	return "; to execute it once more, give it an idempotency key in the argument " + keyArgument
}

package gateway

import (
	"context"
	"errors"
	"fmt"
	"strings"
	"time"

	"github.com/pilgrim-cloud/declog/client"
	pb "github.com/pilgrim-cloud/declog/proto/declog/v1"
	"github.com/pilgrim-cloud/declog/verify"
)

const (
	// claimTimeout applies to a claim and to a result, which go on after the response.
	claimTimeout = 2 * time.Minute
	// No claim starts in the last 1/claimReserveDivisor of the wait, because one that is granted too late wastes its authorization.
	claimReserveDivisor = 8
	firstPollDelay      = 50 * time.Millisecond
	maxPollDelay        = time.Second
)

// claimAuthorization returns nil only if the log has granted the claim of this request.
func (e *exchange) claimAuthorization(ctx context.Context, authorization *verify.Decision) error {
	cause := "the call is authorized, but was not claimed in time"
	latestClaimTime := e.arrivedAt.Add(e.waitTime - e.waitTime/claimReserveDivisor)
	for delay := firstPollDelay; ctx.Err() == nil && time.Now().Before(latestClaimTime); delay *= 3 { // Each denial is an entry.
		record, err := e.requestClaim(ctx, authorization)
		if errors.Is(err, verify.ErrConflict) && record.BlockingIndex != nil {
			if err := e.answerEvictedSeries(ctx, record.GetBlockingIndex()); err != nil {
				return err
			}
		}
		switch denial := record.GetDenial(); {
		case err == nil:
			return nil
		case denial == pb.ClaimDenial_CLAIM_DENIAL_ALREADY_CLAIMED:
			return e.answerDeniedClaim(ctx, authorization)
		case denial == pb.ClaimDenial_CLAIM_DENIAL_CONFLICT_UNAPPLIED || denial == pb.ClaimDenial_CLAIM_DENIAL_MAY_CONFLICT_UNAPPLIED:
			cause, _, _ = strings.Cut(err.Error(), ";") // The rest is advice for the user of a gate.
			waitForDelay(ctx, delay)
		case denial == pb.ClaimDenial_CLAIM_DENIAL_WITHDRAWN || denial == pb.ClaimDenial_CLAIM_DENIAL_LABELLED || errors.Is(err, verify.ErrRestricted):
			return newEntryAnswer(statusRefused, authorization, "%v", err) // A new proposal would overrule the operator.
		case errors.Is(err, verify.ErrExpired) || errors.Is(err, verify.ErrConflict) || errors.Is(err, verify.ErrWithdrawn):
			e.evidence = nil
			return fmt.Errorf("%w: %w", errEnded, err)
		case ctx.Err() == nil:
			return err
		}
	}
	return newEntryAnswer(statusPending, authorization, "%s; nothing was executed, so repeat the same call later", cause)
}

// answerEvictedSeries returns nil unless the conflicting authorization at index is an earlier one of the same call.
func (e *exchange) answerEvictedSeries(ctx context.Context, index uint64) error {
	earlier, err := e.cluster.GetByIndex(ctx, index)
	if err != nil {
		return fmt.Errorf("read the conflicting entry %d: %w", index, err)
	} else if g, isValid := parseGeneration(earlier); !isValid || g.callID != e.call.computeID() {
		return nil
	}
	return e.answerDeniedClaim(ctx, earlier)
}

// hasSubmitted reports whether decision is on the proposal of this request.
func (e *exchange) hasSubmitted(decision *verify.Decision) bool {
	return e.evidence != nil && e.evidence.GetDigest() == [32]byte(decision.GetProposal().GetManifestDigest())
}

// requestClaim returns the log's answer, if it has one before ctx ends. It closes a granted claim with which it returns an error,
// because a retry could not tell that claim from one whose call was forwarded.
func (e *exchange) requestClaim(ctx context.Context, authorization *verify.Decision) (*pb.ClaimRecord, error) {
	defer e.times.addTimeSince(stepClaim, time.Now())
	options := verify.GateOptions{AcceptResolution: true, AllowSimulation: e.allowsSimulation, ClaimID: getClaimID(authorization)}
	claim := startTask(context.Background(), &e.tasks, claimTimeout, func(ctx context.Context) (*verify.Decision, error) {
		return e.cluster.ClaimOnce(ctx, options, authorization)
	})
	answer, err := claim.waitForValue(ctx)
	if err != nil {
		e.tasks.Go(func() {
			if late, _ := claim.waitForValue(context.Background()); late != nil && late.CheckAccepted() == nil {
				e.recordUnforwarded(authorization)
			}
		})
	}
	if answer == nil {
		return nil, err
	}
	return answer.Entry.GetClaim(), err
}

func getClaimID(authorization *verify.Decision) string {
	return authorization.GetProposal().GetIdempotencyKey()
}

// answerDeniedClaim is answerClaimed for an authorization that the log has reported as claimed.
func (e *exchange) answerDeniedClaim(ctx context.Context, authorization *verify.Decision) error {
	err := e.answerClaimed(ctx, authorization)
	if errors.Is(err, client.ErrNotFound) {
		return newEntryAnswer(statusUnknown, authorization,
			"entry %d is claimed, and no claim of this gateway was found; another executor may have executed the call, so it was not forwarded", authorization.Index)
	}
	return err
}

// answerClaimed handles an authorization that another request may have claimed. It returns client.ErrNotFound if none has, and never nil.
func (e *exchange) answerClaimed(ctx context.Context, authorization *verify.Decision) error {
	closed, err := e.findResult(ctx, authorization)
	for delay := firstPollDelay; errors.Is(err, errNoResult); delay = min(2*delay, maxPollDelay) {
		if waitForDelay(ctx, delay) {
			closed, err = e.findResult(ctx, authorization)
		}
		if err != nil && (ctx.Err() != nil || !errors.Is(err, errNoResult)) {
			return newUnknownAnswer(authorization, "an earlier request has claimed this call, and its result is not recorded")
		}
	}
	if err != nil {
		return fmt.Errorf("look up the claim on entry %d: %w", authorization.Index, err)
	}
	if closed.isForwarded && (e.call.idempotencyKey != "" || e.arrivedAt.Before(closed.repeatableAt)) {
		return newEntryAnswer(statusCompleted, authorization, "an earlier request has executed this call, so it was not forwarded again; %s", closed.describeOutcome())
	}
	e.evidence = nil // The result has outdated any single-use attestation from before it.
	return errEnded
}

func newUnknownAnswer(authorization *verify.Decision, cause string) *answer {
	return newEntryAnswer(statusUnknown, authorization,
		"%s; it may have been executed, and is not forwarded again until a result is recorded for claim ID %s", cause, getClaimID(authorization))
}

package gateway

import (
	"cmp"
	"context"
	"errors"
	"fmt"
	"slices"
	"strings"
	"time"

	"github.com/pilgrim-cloud/declog/client"
	pb "github.com/pilgrim-cloud/declog/proto/declog/v1"
	"github.com/pilgrim-cloud/declog/verify"
)

const (
	// No claim starts in the last 1/claimReserveDivisor of the wait, because one that is granted too late costs two entries.
	claimReserveDivisor = 8
	firstPollDelay      = 50 * time.Millisecond
	firstConflictDelay  = time.Second
)

// claimAuthorization returns nil only if the log has granted the claim of this request. authorization is nil in an observed domain.
func (e *exchange) claimAuthorization(ctx context.Context, authorization *verify.Decision) error {
	cause := "the call is authorized, but was not claimed in time"
	latestClaimTime := e.arrivedAt.Add(e.waitTime - e.waitTime/claimReserveDivisor)
	for delay := firstPollDelay; ctx.Err() == nil && time.Now().Before(latestClaimTime); {
		answer, err := e.requestClaim(ctx, authorization)
		if err == nil {
			e.authorization, e.grant = authorization, answer
			return nil
		}
		if answer == nil && ctx.Err() != nil {
			break
		} else if answer == nil || answer.CheckAccepted() == nil {
			return err
		}
		state, err := e.readState(ctx, answer)
		if err == nil {
			err = e.applyState(ctx, state)
		}
		if errors.Is(err, errNoResult) {
			_, err = e.checkExecution(ctx, nil)
		}
		switch denial := answer.Entry.GetClaim().GetDenial(); {
		case err != nil:
			return err
		case state.last != nil: // The next claim follows that entry.
		case denial == pb.ClaimDenial_CLAIM_DENIAL_UNCHECKED_ACTION:
			if err := e.checkObserved(ctx); err == nil {
				return newAnswer(statusPending, "the call's domain is no longer observed, or is suspended; nothing was executed, so repeat the same call later")
			} else if !errors.Is(err, errObserved) {
				return err
			}
		case denial == pb.ClaimDenial_CLAIM_DENIAL_CONFLICT_UNAPPLIED || denial == pb.ClaimDenial_CLAIM_DENIAL_MAY_CONFLICT_UNAPPLIED:
			cause, _, _ = strings.Cut(answer.CheckAccepted().Error(), ";") // The rest is advice for the user of a gate.
			if blockingIndex := answer.Entry.GetClaim().BlockingIndex; blockingIndex != nil {
				e.closeAbandonedClaim(ctx, *blockingIndex)
			} else if e.hasWebhook {
				e.closeAbandonedClaims(ctx)
			}
			waitForDelay(ctx, delay)
			delay *= 3 // Each denial is an entry.
		default:
			return e.answerDenial(ctx, authorization, answer)
		}
	}
	const format = "%s; nothing was executed, so repeat the same call later"
	if authorization == nil {
		return newAnswer(statusPending, format, cause)
	}
	return newEntryAnswer(statusPending, authorization, format, cause)
}

// repeatGrant claims the authorization of e.previous again. The facts and the ledger must still allow it.
func (e *exchange) repeatGrant(ctx context.Context) error {
	grant := e.previous
	authorization, err := e.checkRepeatedGrant(ctx, grant)
	if err == nil { // The holder of grant has checked the entries before the authorization, but may find a later withdrawal and admit nothing.
		e.firstUncheckedIndex = cmp.Or(authorization, grant).Index
		err = e.claimAuthorization(ctx, authorization)
	}
	if err != nil && !isExecutionState(err) {
		return newUnknownAnswer(grant, fmt.Sprintf("an earlier request has claimed this call, and this one cannot (%v)", err))
	}
	return err
}

// checkRepeatedGrant returns the authorization of grant, which is nil in an observed domain.
func (e *exchange) checkRepeatedGrant(ctx context.Context, grant *verify.Decision) (*verify.Decision, error) {
	indexes := grant.GetClaim().GetEntryIndexes()
	if len(indexes) == 0 {
		if err := e.checkObserved(ctx); !errors.Is(err, errObserved) {
			return nil, cmp.Or(err, errors.New("its domain is no longer observed"))
		}
		return nil, nil
	}
	authorization, err := e.cluster.WaitByIndex(ctx, indexes[0])
	decision := authorization
	if err == nil && authorization.Outcome == pb.Outcome_OUTCOME_RESOLVED_APPROVED {
		decision, err = e.cluster.WaitByIndex(ctx, authorization.Entry.GetGovernance().GetAction().GetResolution().GetEscalationIndex())
	}
	if err != nil {
		return nil, fmt.Errorf("read authorization %d: %w", indexes[0], err)
	}
	return authorization, e.checkCurrentFacts(ctx, decision)
}

// answerDenial never returns nil. It takes a denial that is not about the claim ID.
func (e *exchange) answerDenial(ctx context.Context, authorization, answer *verify.Decision) error {
	switch denial, err := answer.Entry.GetClaim().GetDenial(), answer.CheckAccepted(); {
	case authorization == nil:
		return err
	case denial == pb.ClaimDenial_CLAIM_DENIAL_ALREADY_CLAIMED:
		return e.answerClaimed(ctx, authorization)
	case denial == pb.ClaimDenial_CLAIM_DENIAL_WITHDRAWN || denial == pb.ClaimDenial_CLAIM_DENIAL_LABELLED || errors.Is(err, verify.ErrRestricted):
		return newEntryAnswer(statusRefused, authorization, "%v", err) // A new proposal would overrule the operator.
	case errors.Is(err, verify.ErrConflict) && e.isConflictPermanent(ctx, authorization, answer.Entry.GetClaim()):
		return newEntryAnswer(statusRefused, authorization, "two proposals of this call authorized nothing, because an attestation is not renewed: %v", err)
	case errors.Is(err, verify.ErrExpired) || errors.Is(err, verify.ErrConflict) || errors.Is(err, verify.ErrWithdrawn):
		e.evidence = nil
		return fmt.Errorf("%w: %w", errEnded, err)
	default:
		return err
	}
}

// conflict is a denial for outdated evidence that this request has collected.
type conflict struct {
	manifest *pb.Manifest
	record   *pb.ClaimRecord
	// delay precedes the next proposal. It is 0 unless the previous one had the same denial, as it has if the other change's result is dated in the future.
	delay time.Duration
}

// isConflictPermanent reports whether the request's previous proposal had the same denial, and an attestation that can cause it
// has kept its date, as a used approval does. New evidence ends every other conflict.
func (e *exchange) isConflictPermanent(ctx context.Context, authorization *verify.Decision, record *pb.ClaimRecord) bool {
	if !e.hasSubmitted(authorization) {
		return false
	}
	earlier := e.conflict
	e.conflict = conflict{manifest: e.evidence.Manifest, record: record}
	if earlier.record.GetDenial() != record.GetDenial() || earlier.record.GetBlockingIndex() != record.GetBlockingIndex() {
		return false
	}
	e.conflict.delay = max(firstConflictDelay, 2*earlier.delay)
	isOfEqualChange := record.BlockingIndex == nil
	if !isOfEqualChange {
		blocking, err := e.cluster.GetByIndex(ctx, record.GetBlockingIndex())
		isOfEqualChange = err == nil && blocking.CheckChange(e.call.change) == nil
	}
	return slices.ContainsFunc(e.evidence.Manifest.GetItems(), func(item *pb.Item) bool {
		attestation := item.GetAttestation()
		return (attestation.GetSingleUse() && isOfEqualChange || len(attestation.GetDependsOn()) > 0) && slices.ContainsFunc(earlier.manifest.GetItems(), func(other *pb.Item) bool {
			return other.GetName() == item.GetName() && other.GetAttestation().GetIssuedAtMs() == attestation.GetIssuedAtMs()
		})
	})
}

// hasSubmitted reports whether decision is on the proposal of this request.
func (e *exchange) hasSubmitted(decision *verify.Decision) bool {
	return e.evidence != nil && e.evidence.GetDigest() == [32]byte(decision.GetProposal().GetManifestDigest())
}

// requestClaim returns the log's answer, if it has one before ctx ends. It releases a granted claim with which it returns an error,
// because a retry could not tell that claim from one whose call was forwarded.
func (e *exchange) requestClaim(ctx context.Context, authorization *verify.Decision) (*verify.Decision, error) {
	defer e.times.addTimeSince(stepClaim, time.Now())
	options := verify.GateOptions{AcceptResolution: true, AllowSimulation: e.allowsSimulation, ClaimID: e.call.getClaimID()}
	previous, request := e.previous, client.ExclusiveClaim{PreviousIndex: e.getPreviousIndex(), Note: e.call.getGrantNote()}
	if authorization == nil {
		request.CheckedEndIndex = new(e.checkedEndIndex)
	}
	claim := startTask(context.Background(), &e.tasks, noTimeout, func(context.Context) (*verify.Decision, error) {
		ctx, cancel := e.outlastShutdown()
		defer cancel()
		return e.cluster.ClaimExclusively(ctx, options, authorization, request)
	})
	answer, err := claim.waitForValue(ctx)
	if err != nil {
		e.tasks.Go(func() {
			if late, _ := claim.waitForValue(context.Background()); late != nil && late.CheckAccepted() == nil {
				e.recordUnforwarded(late, previous)
			}
		})
	}
	return answer, err
}

// version4UnforwardedNote marks a result of release 0.4, whose claim ID was the proposal's idempotency key.
const version4UnforwardedNote = "not forwarded"

// answerClaimed handles an authorization that is claimed although the call's claim ID lets the request claim. It never returns nil.
func (e *exchange) answerClaimed(ctx context.Context, authorization *verify.Decision) error {
	return cmp.Or(e.answerOwnClaim(ctx, authorization), newOtherExecutorAnswer(authorization))
}

func newOtherExecutorAnswer(authorization *verify.Decision) error {
	return newEntryAnswer(statusUnknown, authorization,
		"entry %d is claimed, and no claim of this gateway was found; another executor may have executed the call, so it was not forwarded", authorization.Index)
}

// checkOtherExecutors returns nil if no executor but a gateway of this client was granted authorization.
// It searches the log, because the authorization may lack an execution ID, and the ledger then reports only its expiry.
func (e *exchange) checkOtherExecutors(ctx context.Context, authorization *verify.Decision) error {
	for grant, err := range e.cluster.Search(ctx, &pb.SearchQuery{ClaimOf: &authorization.Index, Outcome: pb.Outcome_OUTCOME_CLAIMED}, authorization.Index) {
		if err != nil {
			return fmt.Errorf("search for the claims on entry %d: %w", authorization.Index, err)
		} else if claim := grant.GetClaim(); claim.GetClient() != e.clientName || !slices.Contains(e.listOwnClaimIDs(authorization), claim.GetClaimId()) {
			return newOtherExecutorAnswer(authorization)
		}
	}
	return nil
}

// listOwnClaimIDs returns the claim ID of the call, and that which release 0.4 used for authorization.
func (e *exchange) listOwnClaimIDs(authorization *verify.Decision) []string {
	return []string{e.call.getClaimID(), authorization.GetProposal().GetIdempotencyKey()}
}

// answerOwnClaim returns nil if no gateway of this client has claimed authorization.
func (e *exchange) answerOwnClaim(ctx context.Context, authorization *verify.Decision) error {
	for _, claimID := range e.listOwnClaimIDs(authorization) {
		switch state, err := e.cluster.GetClaimState(ctx, claimID, authorization.Index); {
		case errors.Is(err, client.ErrNotFound):
			continue
		case err != nil:
			return fmt.Errorf("look up the claim on entry %d: %w", authorization.Index, err)
		case e.previous != nil && claimID == e.call.getClaimID():
		case state.Outcome == pb.Outcome_OUTCOME_CLAIMED:
			return newUnknownAnswer(state, "an earlier request has claimed this call, and its result is not recorded")
		case state.GetClaim().GetNote() != version4UnforwardedNote && e.isRetryOf(state):
			return e.newCompletedAnswer(state)
		}
		e.evidence = nil // The result has outdated any single-use attestation from before it.
		return errEnded
	}
	return nil
}

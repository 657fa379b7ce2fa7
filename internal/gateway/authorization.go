package gateway

import (
	"cmp"
	"context"
	"errors"
	"fmt"
	"time"

	pb "github.com/pilgrim-cloud/declog/proto/declog/v1"
	"github.com/pilgrim-cloud/declog/verify"
)

// The claim ID of a call, which execution.go describes, lets one request forward it. Generations only find an authorization,
// and keep retries from overruling a refusal or an operator. Before it acts on another request's generation, a request queries the claim ID.
//
//	Latest generation     The request                       The generation ends
//	none                  submits generation 0
//	undecided             waits, then answers pending
//	observed              claims and forwards               with the observation, or with an execution
//	refused               answers refused                   with other attested facts, another policy, or the cooldown
//	escalated             answers pending                   when its cause has gone, or after retryWindow
//	denied by operators   answers refused                   with the cooldown
//	committed, approved   claims, forwards and records      when it is used or expires, or its evidence is outdated, contradicted or revoked
//	restricted, withdrawn answers refused                   when it expires
//	conflicting           waits, then answers pending       with the result of the other change

// errEnded means that a generation authorizes nothing and blocks nothing, so the request needs the next one.
var errEnded = errors.New("generation has ended")

// maxGenerationsPerRequest stops a request whose new proposals end at once, as they do among many conflicting changes.
const maxGenerationsPerRequest = 3

// authorizeCall returns nil once this request has claimed a commit or an approval.
func (e *exchange) authorizeCall(ctx context.Context) error {
	if err := e.requireEscalationIndex(ctx); err != nil {
		return err
	}
	if err := e.checkKnownWithdrawal(ctx); err != nil {
		return err
	}
	next := generation{callID: e.call.computeID()}
	index, isEscalated := e.escalations.Get(next.callID)
	// Operators can resolve an escalation whose cause has ended, so it stays indexed until the call has a later decision.
	advanceSuccessor := func(decision *verify.Decision) error {
		if isEscalated && decision.Index > index {
			e.removeIndex(e.escalations, next.callID, index)
		}
		return e.advanceGeneration(ctx, decision)
	}
	if isEscalated {
		escalation, err := e.cluster.GetByIndex(ctx, index)
		if err == nil { // Another instance may have executed a later generation.
			escalation, err = e.findLatest(ctx, escalation)
		}
		if err != nil {
			return fmt.Errorf("read escalation %d: %w", index, err)
		}
		if err := e.advanceGeneration(ctx, escalation); !errors.Is(err, errEnded) {
			return err
		}
	}
	if known, err := e.findKnownDecision(ctx, next); err != nil {
		return fmt.Errorf("look up the call in the log: %w", err)
	} else if known != nil {
		if err := advanceSuccessor(known); !errors.Is(err, errEnded) {
			return err
		}
		next = getSuccessor(known, 1)
	}
	for proposalCount, undelayedCount := 1, 0; ; proposalCount++ {
		decision, err := e.decideGeneration(ctx, next)
		if err != nil {
			return err
		}
		earlier := e.conflict.record
		if err = advanceSuccessor(decision); !errors.Is(err, errEnded) {
			return err
		}
		var mayContinue bool
		if e.conflict.record != earlier && e.conflict.delay > 0 {
			mayContinue = time.Since(e.arrivedAt)+e.conflict.delay < e.waitTime*3/4 && waitForDelay(ctx, e.conflict.delay)
		} else {
			undelayedCount++
			mayContinue = undelayedCount < maxGenerationsPerRequest
		}
		if !mayContinue {
			return newEntryAnswer(statusPending, decision, "%d proposals of this call authorized nothing, so repeat the same call later; the last %v", proposalCount, err)
		}
		next = getSuccessor(decision, 1)
	}
}

// findKnownDecision returns the latest decision of a call that this instance has seen, or nil. Any other call costs no lookup,
// because its submission reveals an earlier proposal.
func (e *exchange) findKnownDecision(ctx context.Context, first generation) (*verify.Decision, error) {
	seen, isSeen := e.generations.Get(first.callID)
	if !isSeen {
		return nil, nil
	}
	decision, err := e.findDecision(ctx, first)
	if decision != nil && seen.number > 0 && seen.firstIndex == decision.Index {
		decision, err = e.findDecision(ctx, seen)
	}
	if decision == nil {
		return decision, err
	}
	return e.findLatest(ctx, decision)
}

// advanceGeneration returns nil if it has claimed a decided generation. Its error is errEnded, errObserved, an answer or a failure.
func (e *exchange) advanceGeneration(ctx context.Context, decision *verify.Decision) error {
	if err := decision.CheckChange(e.call.change); err != nil {
		return err
	}
	current, _ := parseGeneration(decision)
	e.generations.Add(current.callID, current)
	e.proposalKey = current.getKey()
	final, err := e.cluster.FollowEscalation(ctx, decision)
	if err != nil {
		return fmt.Errorf("look up the resolution: %w", err)
	}
	isOwn := e.hasSubmitted(decision)
	if isAuthorization(final) {
		err := e.advanceAuthorization(ctx, decision, final, isOwn)
		if errors.Is(err, errEnded) && !e.call.isRecurring {
			return cmp.Or(e.checkOtherExecutors(ctx, final), err)
		}
		return err
	}
	if !isOwn && !e.isStateCurrent {
		if _, err := e.checkExecution(ctx, nil); err != nil {
			return err
		}
	}
	switch isDenied := final.Outcome == pb.Outcome_OUTCOME_RESOLVED_DENIED; {
	case e.getAge(final) > retryWindow || isDenied && !e.isInCooldown(final):
		return errEnded
	case final.Outcome == pb.Outcome_OUTCOME_OBSERVED:
		return e.answerObservation(ctx, final)
	case final.Outcome == pb.Outcome_OUTCOME_REFUSED:
		return e.answerRefusal(ctx, final)
	case final.Outcome == pb.Outcome_OUTCOME_ESCALATED:
		return e.answerEscalation(ctx, final)
	}
	return newEntryAnswer(statusRefused, final, "%s", final.Describe())
}

// advanceAuthorization is advanceGeneration for a commit or an approval. isOwn means that this request has submitted decision.
func (e *exchange) advanceAuthorization(ctx context.Context, decision, authorization *verify.Decision, isOwn bool) error {
	if !isOwn {
		if err := e.checkAuthorization(ctx, decision, authorization); err != nil {
			return err
		}
	}
	if err := e.checkWithdrawals(ctx, authorization); err != nil {
		return err
	}
	return e.claimAuthorization(ctx, authorization)
}

// checkAuthorization returns nil if the request may claim the authorization that an earlier one has got with decision.
// The ledger's denial comes before the current facts, so that they cannot end a generation that an operator has withdrawn.
func (e *exchange) checkAuthorization(ctx context.Context, decision, authorization *verify.Decision) error {
	answer, err := e.checkExecution(ctx, authorization)
	if err != nil {
		return err
	}
	denial := answer.Entry.GetClaim().GetDenial()
	if isExpired := e.ledgerTimeMs > authorization.GetExecuteBy().UnixMilli(); isExpired && (denial != pb.ClaimDenial_CLAIM_DENIAL_ALREADY_CLAIMED || e.call.isRecurring) {
		if !e.call.isRecurring && e.previous == nil { // The ledger forgets the claim of release 0.4 with its authorization.
			err = e.answerOwnClaim(ctx, authorization)
		}
		return cmp.Or(err, fmt.Errorf("%w: %w", errEnded, verify.ErrExpired))
	} else if denial != pb.ClaimDenial_CLAIM_DENIAL_NOT_CLAIMED {
		return e.answerDenial(ctx, authorization, answer)
	}
	if err = e.checkCurrentFacts(ctx, decision); errors.Is(err, errEnded) { // A concurrent execution may have changed the facts, or an operator may have acted since.
		if answer, err := e.checkExecution(ctx, authorization); err != nil {
			return err
		} else if answer.Entry.GetClaim().GetDenial() != pb.ClaimDenial_CLAIM_DENIAL_NOT_CLAIMED {
			return e.answerDenial(ctx, authorization, answer)
		}
	}
	return err
}

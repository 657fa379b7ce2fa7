package gateway

import (
	"context"
	"errors"
	"fmt"

	"github.com/pilgrim-cloud/declog/client"
	pb "github.com/pilgrim-cloud/declog/proto/declog/v1"
	"github.com/pilgrim-cloud/declog/verify"
)

// The state of a call is that of its latest generation in the log. Invariants:
//
//  1. A request is forwarded only after its own claim was granted, and the log grants one claim for each generation.
//     In an observed domain, it is forwarded once its own proposal has taken the generation's key.
//  2. A generation is submitted only after the previous one has ended. A claimed one ends only with a recorded result.
//  3. Once validators have evicted the first key of a series, single-use evidence makes the ledger enforce the second invariant,
//     and the index of escalations does so for a change without evidence.
//
//	State                 The request                       The generation ends
//	none                  submits generation 0
//	undecided             waits, then answers pending
//	observed              answers unknown to a retry        at once for a call without an idempotency key
//	refused               answers refused                   with other attested facts, another policy, or the cooldown
//	escalated             answers pending                   when its cause has gone, or after retryWindow
//	denied by operators   answers refused                   with the cooldown
//	committed, approved   claims, forwards and records      when it expires, or its evidence is outdated, contradicted or revoked
//	restricted, withdrawn answers refused                   when it expires
//	conflicting           waits, then answers pending       with the result of the other change
//	claimed, no result    waits, then answers unknown       with a result, or after retryWindow
//	closed                answers completed to a retry      at once for any other request

// errEnded means that a generation authorizes nothing and blocks nothing, so the request needs the next one.
var errEnded = errors.New("generation has ended")

// maxGenerationsPerRequest stops a request whose new proposals end at once, as they do with evidence that is already used.
const maxGenerationsPerRequest = 3

// authorizeCall returns the commit or approval that this request has claimed.
func (e *exchange) authorizeCall(ctx context.Context) (*verify.Decision, error) {
	next := generation{callID: e.call.computeID()}
	if index, isEscalated := e.escalations.Get(next.callID); isEscalated {
		escalation, err := e.cluster.GetByIndex(ctx, index)
		if err == nil { // Another instance may have executed a later generation.
			escalation, err = e.findLatest(ctx, escalation)
		}
		if err != nil {
			return nil, fmt.Errorf("read escalation %d: %w", index, err)
		}
		if authorization, err := e.advanceGeneration(ctx, escalation); !errors.Is(err, errEnded) {
			return authorization, err
		}
		if latest, _ := e.escalations.Peek(next.callID); latest == index {
			e.escalations.Remove(next.callID)
		}
	}
	if known, err := e.findKnownDecision(ctx, next); err != nil {
		return nil, fmt.Errorf("look up the call in the log: %w", err)
	} else if known != nil {
		if authorization, err := e.advanceGeneration(ctx, known); !errors.Is(err, errEnded) {
			return authorization, err
		}
		next = getSuccessor(known, 1)
	}
	for generationCount := 1; ; generationCount++ {
		decision, err := e.decideGeneration(ctx, next)
		if err != nil {
			return nil, err
		}
		authorization, err := e.advanceGeneration(ctx, decision)
		if !errors.Is(err, errEnded) {
			return authorization, err
		} else if generationCount == maxGenerationsPerRequest {
			return nil, newEntryAnswer(statusRefused, decision, "%d proposals of this call authorized nothing; the last %v", generationCount, err)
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
	if decision == nil || e.results.Contains(decision.Index) { // A repetition at the same instance is rarely behind.
		return decision, err
	}
	return e.findLatest(ctx, decision)
}

// advanceGeneration returns the claimed authorization of a decided generation. Its error is errEnded, an answer or a failure.
func (e *exchange) advanceGeneration(ctx context.Context, decision *verify.Decision) (*verify.Decision, error) {
	if err := decision.CheckChange(e.call.change); err != nil {
		return nil, err
	}
	current, _ := parseGeneration(decision)
	e.generations.Add(current.callID, current)
	final, err := e.cluster.FollowEscalation(ctx, decision)
	if err != nil {
		return nil, fmt.Errorf("look up the resolution: %w", err)
	}
	switch isDenied := final.Outcome == pb.Outcome_OUTCOME_RESOLVED_DENIED; {
	case getAge(final) > retryWindow || isDenied && !isInCooldown(final):
		return nil, errEnded
	case isDenied:
		return nil, newEntryAnswer(statusRefused, final, "%s", final.Describe())
	case final.Outcome == pb.Outcome_OUTCOME_OBSERVED:
		return nil, e.answerObservation(ctx, final)
	case final.Outcome == pb.Outcome_OUTCOME_REFUSED:
		return nil, e.answerRefusal(ctx, final)
	case final.Outcome == pb.Outcome_OUTCOME_ESCALATED:
		return nil, e.answerEscalation(ctx, final)
	case !e.hasSubmitted(decision):
		if err := e.answerClaimed(ctx, final); !errors.Is(err, client.ErrNotFound) {
			return nil, err
		} else if err := e.checkCurrentFacts(ctx, decision); err != nil {
			return nil, err
		}
	}
	return final, e.claimAuthorization(ctx, final)
}

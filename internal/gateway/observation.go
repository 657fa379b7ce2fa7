package gateway

import (
	"cmp"
	"context"
	"errors"
	"fmt"
	"slices"

	"github.com/tidwall/gjson"

	"github.com/pilgrim-cloud/declog/bundle"
	"github.com/pilgrim-cloud/declog/client"
	"github.com/pilgrim-cloud/declog/genesis"
	"github.com/pilgrim-cloud/declog/justification"
	pb "github.com/pilgrim-cloud/declog/proto/declog/v1"
	"github.com/pilgrim-cloud/declog/verify"
)

// errObserved means that the request claims its call without an authorization, because operators have put its domain under observation.
var errObserved = errors.New("domain is observed")

// matchDomain returns an empty domain if the change belongs to none.
func matchDomain(log *genesis.Log, change *pb.Change) *genesis.Domain {
	if parsed, err := justification.ParseChange(change); err == nil {
		if domain := log.MatchDomain(parsed); domain != nil {
			return domain
		}
	}
	return &genesis.Domain{}
}

// checkObserved returns errObserved if the call may pass now, and nil if it needs a decision.
// It reads the state in force for each call, so no call that arrives after the end of the observation passes.
func (e *exchange) checkObserved(ctx context.Context) error {
	state, err := e.cluster.GetGovernance(ctx)
	if err != nil {
		return fmt.Errorf("read the configuration in force: %w", err)
	}
	if domain := matchDomain(state.Log, e.call.change); !domain.IsObserved || state.FindSuspension(domain.Name) != nil {
		return nil
	}
	if state.Log.Genesis.GetSimulation() && !e.allowsSimulation {
		return errors.New("the log is a simulation, and allow_simulation is not set")
	}
	if record := state.FindRestriction(e.call.change); record != nil {
		return newRestrictionAnswer(record)
	}
	for _, restriction := range state.Restrictions {
		e.checkedEndIndex = max(e.checkedEndIndex, restriction.GetEntryIndex()+1)
	}
	for _, suspension := range state.Suspensions {
		e.checkedEndIndex = max(e.checkedEndIndex, suspension.GetEntryIndex()+1)
	}
	return errObserved
}

// isRecentlyObserved uses the cached configuration, so that a call in an enforced domain costs no read.
func (e *exchange) isRecentlyObserved(ctx context.Context) (bool, error) {
	recent, err := e.cluster.GetRecentConfiguration(ctx)
	return err == nil && len(recent.Configuration.GetObservedDomains()) > 0 && matchDomain(recent, e.call.change).IsObserved, err
}

// submitObservation submits g without waiting for the judges, if its domain is observed. It returns nil if g needs a decision.
func (e *exchange) submitObservation(ctx context.Context, g generation) error {
	if err := e.checkObserved(ctx); !errors.Is(err, errObserved) { // A restricted call must not use up its idempotency key.
		return err
	}
	if _, err := e.cluster.SubmitDetached(ctx, e.buildRequest(g)); errors.Is(err, client.ErrKeyConflict) {
		return nil
	} else if err != nil {
		return err
	}
	return e.checkObserved(ctx) // A profile may have preceded the proposal.
}

// answerObservation never returns nil. Each execution has an observation of its own.
func (e *exchange) answerObservation(ctx context.Context, observation *verify.Decision) error {
	isOwn := e.hasSubmitted(observation)
	if !isOwn && e.previous != nil && !isUnexecutedResult(e.previous) {
		return errEnded
	}
	if !isOwn && e.previous == nil { // Release 0.4 forwarded without a claim, and its evidence names no claim ID.
		evidence, err := e.cluster.GetBundle(ctx, observation)
		if err != nil && !errors.Is(err, client.ErrRedacted) {
			return fmt.Errorf("read the evidence of observation %d: %w", observation.Index, err)
		}
		hasClaimID := err == nil && slices.ContainsFunc(evidence.ListItems(), func(item bundle.Item) bool {
			return item.Name == callItemName && gjson.GetBytes(item.Content, "claim_id").Exists()
		})
		if !hasClaimID && e.call.isRecurring {
			return errEnded
		} else if !hasClaimID {
			return newEntryAnswer(statusUnknown, observation, "an equal request may have been executed without a claim, so the call is not forwarded again%s", e.call.describeRepetition())
		}
	}
	return cmp.Or(e.checkObserved(ctx), errEnded)
}

// claimObservedCall claims a call without an authorization. Its query supplies the log size and the ledger time for checkWithdrawals.
func (e *exchange) claimObservedCall(ctx context.Context) error {
	answer, err := e.checkExecution(ctx, nil)
	if err != nil {
		return err
	}
	if err := e.checkWithdrawals(ctx, answer); err != nil {
		return err
	}
	return e.claimAuthorization(ctx, nil)
}

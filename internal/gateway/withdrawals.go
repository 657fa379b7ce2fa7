package gateway

import (
	"context"
	"errors"
	"fmt"
	"time"

	"golang.org/x/sync/errgroup"

	"github.com/pilgrim-cloud/declog/client"
	"github.com/pilgrim-cloud/declog/genesis"
	pb "github.com/pilgrim-cloud/declog/proto/declog/v1"
	"github.com/pilgrim-cloud/declog/verify"
)

// The ledger denies only the claim of a withdrawn authorization. A call can get another one, for example once validators have evicted
// its first key, so no request claims before this instance has indexed the withdrawals up to the request's latest entry.

// checkWithdrawals is checkKnownWithdrawal and checkKnownDenial after all entries up to authorization are indexed.
// For an observed call, authorization is the answer to a query.
func (e *exchange) checkWithdrawals(ctx context.Context, authorization *verify.Decision) error {
	e.raiseKnownLogSize(authorization.Index + 1)
	if err := e.advanceCursor(ctx, &e.withdrawalCursor); err != nil {
		return fmt.Errorf("search for a withdrawal of the call: %w", err)
	}
	if index, isIndexed := e.overrulings.Get(e.call.computeID()); isIndexed {
		e.firstUncheckedIndex = index + 1
	}
	if err := e.checkKnownWithdrawal(ctx); err != nil {
		return err
	}
	return e.checkKnownDenial(ctx, authorization)
}

// checkLateOverrulings fails if a withdrawal or denial of the call was ordered between e.firstUncheckedIndex and e.grant.
func (e *exchange) checkLateOverrulings(ctx context.Context) error {
	e.raiseKnownLogSize(e.grant.Index + 1)
	if err := e.advanceCursor(ctx, &e.withdrawalCursor); err != nil {
		return fmt.Errorf("search for a withdrawal of the call: %w", err)
	}
	if index, isIndexed := e.overrulings.Get(e.call.computeID()); isIndexed && index >= e.firstUncheckedIndex {
		return fmt.Errorf("operators have just withdrawn or denied it in entry %d", index)
	}
	return nil
}

// checkKnownDenial refuses the call, unless operators have approved it, for the cooldown after operators have denied any of its escalations. It does not need the index of escalations.
func (e *exchange) checkKnownDenial(ctx context.Context, authorization *verify.Decision) error {
	id := e.call.computeID()
	index, isIndexed := e.denials.Get(id)
	if !isIndexed || authorization.Outcome == pb.Outcome_OUTCOME_RESOLVED_APPROVED {
		return nil
	}
	denial, err := e.cluster.GetByIndex(ctx, index)
	if err != nil && !errors.Is(err, client.ErrNotFound) { // Retention may have deleted it.
		return fmt.Errorf("read denial %d: %w", index, err)
	}
	if e.ledgerTimeMs = max(e.ledgerTimeMs, authorization.Entry.GetLedgerTimeMs()); err == nil && e.isInCooldown(denial) {
		return newEntryAnswer(statusRefused, denial, "%s", denial.Describe())
	}
	e.removeIndex(e.denials, id, index)
	return nil
}

// checkKnownWithdrawal returns a refusal until the execute-by time of the call's latest withdrawn authorization.
func (e *exchange) checkKnownWithdrawal(ctx context.Context) error {
	id := e.call.computeID()
	withdrawn, isIndexed := e.withdrawals.Get(id)
	if !isIndexed {
		return nil
	}
	authorization, err := e.cluster.GetByIndex(ctx, withdrawn)
	if errors.Is(err, client.ErrNotFound) { // Retention has deleted it.
		return nil
	} else if err != nil {
		return fmt.Errorf("read the withdrawn authorization %d: %w", withdrawn, err)
	}
	answer, err := e.checkExecution(ctx, authorization)
	if err != nil {
		return err
	}
	switch denial := answer.Entry.GetClaim().GetDenial(); {
	case e.ledgerTimeMs > authorization.GetExecuteBy().UnixMilli():
		e.removeIndex(e.withdrawals, id, withdrawn)
	case denial == pb.ClaimDenial_CLAIM_DENIAL_WITHDRAWN || denial == pb.ClaimDenial_CLAIM_DENIAL_LABELLED:
		return e.answerDenial(ctx, authorization, answer)
	case denial != pb.ClaimDenial_CLAIM_DENIAL_ALREADY_CLAIMED || !e.call.isRecurring: // The ledger reports an earlier cause, such as a suspension.
		return newEntryAnswer(statusRefused, authorization, "entry %d is withdrawn by an operator", withdrawn)
	}
	return nil
}

func (p *pipeline) indexWithdrawals(ctx context.Context, firstIndex uint64) error {
	var maxAge, maxDenialAge time.Duration
	if firstIndex == 0 { // A withdrawal matters only until the execute-by time of its authorization, and a denial for the cooldown. Older entries may need the archive.
		current, err := p.cluster.GetRecentConfiguration(ctx)
		if err != nil {
			return err
		}
		maxAge = findLongestPeriod(current, (*pb.Parameters).GetExecutionWindowMs) + p.ledgerTimeMargin
		maxDenialAge = min(findLongestPeriod(current, (*pb.Parameters).GetCooldownMs), retryWindow) + p.ledgerTimeMargin
	}
	group, ctx := errgroup.WithContext(ctx)
	group.Go(func() error { return p.indexDenials(ctx, firstIndex, maxDenialAge) })
	for _, outcome := range []pb.Outcome{pb.Outcome_OUTCOME_WITHDRAWN, pb.Outcome_OUTCOME_LABELLED} {
		group.Go(func() error {
			for entry, err := range p.searchRecent(ctx, &pb.SearchQuery{Outcome: outcome}, firstIndex, maxAge) {
				if err == nil {
					err = p.indexWithdrawal(ctx, entry)
				}
				if err != nil {
					return err
				}
			}
			return nil
		})
	}
	return group.Wait()
}

func (p *pipeline) indexDenials(ctx context.Context, firstIndex uint64, maxAge time.Duration) error {
	for denial, err := range p.searchRecent(ctx, &pb.SearchQuery{Outcome: pb.Outcome_OUTCOME_RESOLVED_DENIED}, firstIndex, maxAge) {
		if err != nil {
			return err
		}
		if g, isOwn := parseGeneration(denial); isOwn && denial.GetProposal().GetClient() == p.clientName {
			p.raiseIndex(p.denials, g.callID, denial.Index)
			p.raiseIndex(p.overrulings, g.callID, denial.Index)
		}
	}
	return nil
}

// findLongestPeriod covers all epochs up to that of current, because an entry keeps the periods of its epoch.
// It assumes retryWindow for an epoch whose proof current lacks.
func findLongestPeriod(current *genesis.Log, getPeriodMs func(*pb.Parameters) int64) time.Duration {
	windowMs := getPeriodMs(current.Parameters)
	for epoch := uint64(genesis.Epoch); epoch < current.GetEpoch(); epoch++ {
		if start := current.FindEpoch(epoch); start != nil {
			windowMs = max(windowMs, getPeriodMs(start.Parameters))
		} else {
			windowMs = max(windowMs, retryWindow.Milliseconds())
		}
	}
	return time.Duration(windowMs) * time.Millisecond
}

func (p *pipeline) indexWithdrawal(ctx context.Context, entry *verify.Decision) error {
	action := entry.Entry.GetGovernance().GetAction()
	if action.GetWithdrawal() == nil && !action.GetLabel().GetHarmful() {
		return nil
	}
	targetIndex := max(action.GetWithdrawal().GetEntryIndex(), action.GetLabel().GetEntryIndex())
	target, err := p.cluster.GetByIndex(ctx, targetIndex)
	if err == nil {
		target, err = p.cluster.FollowEscalation(ctx, target)
	}
	if errors.Is(err, client.ErrNotFound) {
		return nil
	} else if err != nil {
		return fmt.Errorf("read the withdrawn entry %d: %w", targetIndex, err)
	}
	if g, isOwn := parseGeneration(target); isOwn && isAuthorization(target) && target.GetProposal().GetClient() == p.clientName {
		p.raiseIndex(p.withdrawals, g.callID, target.Index)
		p.raiseIndex(p.overrulings, g.callID, entry.Index)
	}
	return nil
}

func isAuthorization(decision *verify.Decision) bool {
	return decision.Outcome == pb.Outcome_OUTCOME_COMMITTED || decision.Outcome == pb.Outcome_OUTCOME_RESOLVED_APPROVED
}

package gateway

import (
	"context"
	"errors"
	"fmt"
	"strings"
	"time"

	"github.com/pilgrim-cloud/declog/client"
	"github.com/pilgrim-cloud/declog/genesis"
	pb "github.com/pilgrim-cloud/declog/proto/declog/v1"
	"github.com/pilgrim-cloud/declog/verify"
)

const (
	// retryWindow is the age up to which an entry answers a retry of its call.
	retryWindow           = 7 * 24 * time.Hour
	cachedEscalationCount = 1 << 20
	maxIndexInterval      = time.Minute
)

// answerEscalation handles an escalation that operators have not resolved.
func (e *exchange) answerEscalation(ctx context.Context, escalation *verify.Decision) error {
	if hasEnded, err := e.hasCauseEnded(ctx, escalation); err != nil {
		return fmt.Errorf("check the cause of escalation %d: %w", escalation.Index, err)
	} else if hasEnded {
		return errEnded
	}
	e.indexEscalation(escalation)
	cause, _, _ := strings.Cut(escalation.Describe(), "; after its release") // The gateway needs no new idempotency key then.
	return newEntryAnswer(statusPending, escalation,
		"the call is escalated to operators, and nothing was executed; repeat the same call after they have approved it (%s)", cause)
}

// hasCauseEnded reports whether the validators could now decide the change. An escalation that follows from their votes waits for operators.
func (e *exchange) hasCauseEnded(ctx context.Context, escalation *verify.Decision) (bool, error) {
	record := escalation.Entry.GetDecision()
	switch record.GetEscalationReason() {
	case pb.EscalationReason_ESCALATION_REASON_EPOCH_ENDED, pb.EscalationReason_ESCALATION_REASON_REVOKED:
		return true, nil
	case pb.EscalationReason_ESCALATION_REASON_ATTEMPT_LIMIT:
		if !e.isInCooldown(escalation) {
			return true, nil
		}
		return e.hasLaterCommit(ctx, escalation)
	case pb.EscalationReason_ESCALATION_REASON_RESTRICTED:
		state, err := e.cluster.GetGovernance(ctx)
		return err == nil && state.FindRestriction(e.call.change) == nil, err
	case pb.EscalationReason_ESCALATION_REASON_SUSPENDED:
		state, err := e.cluster.GetGovernance(ctx)
		return err == nil && state.FindSuspension(record.GetDomain()) == nil, err
	case pb.EscalationReason_ESCALATION_REASON_UNCALIBRATED:
		current, err := e.cluster.GetRecentConfiguration(ctx)
		return err == nil && current.Sequence > escalation.Configuration.Sequence && takesVotes(matchDomain(current, e.call.change)), err
	}
	return false, nil
}

// hasLaterCommit reports whether the change has a commit since the admission of escalation. The attempt limit counts pending proposals,
// so it may then have ended. Each further proposal needs another commit, so retries cannot multiply the escalations.
func (e *exchange) hasLaterCommit(ctx context.Context, escalation *verify.Decision) (bool, error) {
	firstTimeMs := escalation.Entry.GetLedgerTimeMs() - escalation.Configuration.Parameters.GetMaxProposalLifetimeMs()
	query := &pb.SearchQuery{Resource: e.call.change.GetResource(), Outcome: pb.Outcome_OUTCOME_COMMITTED, FirstTimeMs: firstTimeMs}
	for commit, err := range e.cluster.Search(ctx, query, 0) {
		if errors.Is(err, client.ErrIncompleteSearch) || errors.Is(err, client.ErrInvalid) { // A query cannot name every resource.
			break
		} else if err != nil {
			return false, err
		}
		if commit.Entry.GetHeight() >= escalation.Entry.GetDecision().GetFirstHeight() && commit.CheckChange(e.call.change) == nil {
			e.evidence = nil
			return true, nil
		}
	}
	return false, nil
}

func takesVotes(domain *genesis.Domain) bool { return domain.Rule != nil || domain.IsObserved }

func (p *pipeline) indexEscalation(escalation *verify.Decision) {
	if g, isOwn := parseGeneration(escalation); isOwn {
		p.raiseIndex(p.escalations, g.callID, escalation.Index)
	}
}

func (p *pipeline) indexEscalations(ctx context.Context, firstIndex uint64) error {
	for escalation, err := range p.searchRecent(ctx, &pb.SearchQuery{Client: p.clientName, Outcome: pb.Outcome_OUTCOME_ESCALATED}, firstIndex, retryWindow) {
		if err != nil {
			return err
		}
		p.indexEscalation(escalation)
	}
	return nil
}

package replica

import (
	"errors"
	"fmt"
	"slices"
	"sync/atomic"
	"time"

	"github.com/pilgrim-cloud/declog/governance"
	"github.com/pilgrim-cloud/declog/internal/protocol/ledger"
	pb "github.com/pilgrim-cloud/declog/proto/declog/v1"
	"github.com/pilgrim-cloud/declog/signing"
)

// maxQueuedActions bounds the governance actions that one validator orders at a time.
const maxQueuedActions = 64

// governor orders the governance actions of this validator's clients, and publishes the ledger's governance state.
type governor struct {
	*Replica
	// queue is oldest first. Only its first action is in a ballot, because a block takes one per validator.
	queue []*queuedAction
	state atomic.Pointer[governance.State]
}

// Action is a validated governance action.
type Action struct {
	ID signing.Digest

	// decidedIndex is set if the log already has the action.
	decidedIndex *uint64
	encoded      []byte
	isChange     bool
}

type queuedAction struct {
	*Action
	done     func(index uint64, err error)
	queuedAt time.Duration
	// sentSequence is the latest ballot that carried the action, or 0.
	sentSequence uint64
}

// GetGovernance returns the state after the last executed block. It is safe for concurrent use.
func (r *Replica) GetGovernance() governance.State { return *r.governor.state.Load() }

func (g *governor) publishState() {
	state := g.ledger.GetGovernance()
	g.state.Store(&state)
}

// PrepareAction does the blocking part of SubmitAction. It changes no state and is safe for concurrent use.
func (r *Replica) PrepareAction(signed *pb.SignedAction) (*Action, error) {
	// The state is read before the lookup, so that the lookup finds any action that the state includes.
	state := r.GetGovernance()
	action := &Action{ID: signing.HashAction(signed.GetAction()), encoded: signing.Marshal(governance.OmitEpochs(signed)), isChange: signed.GetAction().GetChange() != nil}
	entry, lookupErr := r.findEntry(signing.HashActionKey(signed.GetAction()))
	if entry != nil {
		if signing.HashAction(entry.GetGovernance().GetAction()) != action.ID {
			return nil, fmt.Errorf("%w by entry %d", ErrSuperseded, entry.GetIndex())
		}
		action.decidedIndex = &entry.Index
		return action, nil
	}
	_, _, err := state.Apply(signed, 0, r.ingress.ledgerTimeMs.Load())
	switch {
	case err == nil: // A failed lookup must not delay a suspension. The ledger refuses a repeated action.
		return action, nil
	case lookupErr != nil:
		return nil, lookupErr
	case errors.Is(err, ErrSuperseded):
		return nil, err
	case errors.Is(err, governance.ErrFutureSequence), errors.Is(err, governance.ErrFutureEntry):
		return nil, fmt.Errorf("%w: %w", ErrUnavailable, err)
	case errors.Is(err, governance.ErrUnauthorized):
		return nil, fmt.Errorf("%w: %w", ErrPermission, err)
	default:
		return nil, fmt.Errorf("%w: %w", ErrInvalidAction, err)
	}
}

// SubmitAction orders a prepared action. It runs done once, on the loop, with an error or with the index of the
// action's entry, which GetView may not cover yet. Load does not delay or refuse an action.
func (r *Replica) SubmitAction(action *Action, done func(index uint64, err error)) {
	switch err := r.ingress.checkReadiness(); {
	case action.decidedIndex != nil:
		done(*action.decidedIndex, nil)
	case action.isChange && r.ledger.IsEpochEnding():
		done(0, errEpochEnding)
	case err != nil:
		done(0, err)
	case len(r.governor.queue) >= maxQueuedActions:
		done(0, fmt.Errorf("%w: %d governance actions are queued", ErrOverloaded, len(r.governor.queue)))
	default:
		r.governor.queue = append(r.governor.queue, &queuedAction{Action: action, done: done, queuedAt: r.getElapsed()})
		r.outbox.requestBallot()
	}
}

func (g *governor) hasUnsent() bool {
	return len(g.queue) > 0 && g.outbox.isSettled(g.queue[0].sentSequence)
}

// takeUnsent returns the encoded action for the ballot with this sequence, or nil.
func (g *governor) takeUnsent(sequence uint64) []byte {
	if !g.hasUnsent() {
		return nil
	}
	g.queue[0].sentSequence = sequence
	return g.queue[0].encoded
}

func (g *governor) handleExecuted(result *ledger.Result) {
	for _, entry := range result.Entries {
		if entry.Entry.GetGovernance() != nil {
			g.publishState()
			g.finishMatching(func(queued *queuedAction) bool { return queued.ID == entry.ProposalID }, entry.Entry.GetIndex(), nil)
		}
	}
	for _, rejected := range result.RejectedActions {
		// The entry that superseded the action may be the action itself, so the retry's PrepareAction names the cause.
		if rejected.Ingress == g.config.Self {
			g.finishMatching(func(queued *queuedAction) bool { return queued.ID == rejected.ActionID }, 0, fmt.Errorf("%w: %s", ErrUnavailable, rejected.Err.Error()))
		}
	}
	if g.hasUnsent() {
		g.outbox.requestBallot()
	}
}

// reconcile gives up the actions that were not ordered in time, so that their clients turn to another validator.
func (g *governor) reconcile() {
	if len(g.queue) > 0 {
		timeout := 4 * g.getOrderingTimeout()
		isLate := func(queued *queuedAction) bool { return g.getElapsed()-queued.queuedAt > timeout }
		g.finishMatching(isLate, 0, fmt.Errorf("%w: the action was not ordered within %v", ErrUnavailable, timeout))
	}
}

func (g *governor) finishMatching(matches func(*queuedAction) bool, index uint64, err error) {
	g.queue = slices.DeleteFunc(g.queue, func(queued *queuedAction) bool {
		isMatch := matches(queued)
		if isMatch {
			queued.done(index, err)
		}
		return isMatch
	})
}

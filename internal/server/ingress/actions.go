package ingress

import (
	"cmp"
	"errors"
	"fmt"
	"slices"
	"time"

	"github.com/pilgrim-cloud/declog/genesis"
	"github.com/pilgrim-cloud/declog/governance"
	"github.com/pilgrim-cloud/declog/internal/protocol/ledger"
	"github.com/pilgrim-cloud/declog/internal/secrets"
	pb "github.com/pilgrim-cloud/declog/proto/declog/v1"
	"github.com/pilgrim-cloud/declog/signing"
)

// maxQueuedActions bounds the governance actions that one validator orders at a time.
const maxQueuedActions = 64

// ActionSubmitter orders the governance actions of this validator's clients.
type ActionSubmitter struct {
	config Config
	// queue is oldest first. Only its first action is in a ballot, because a block takes one per validator.
	queue []*queuedAction
}

// NewActionSubmitter returns an ActionSubmitter with an empty queue.
func NewActionSubmitter(config Config) *ActionSubmitter { return &ActionSubmitter{config: config} }

// Action is a validated governance action.
type Action struct {
	ID signing.Digest

	// DecidedIndex is set if the log already has the action.
	DecidedIndex *uint64
	// NextLog is the configuration after the action, unless DecidedIndex is set.
	NextLog  *genesis.Log
	encoded  []byte
	isChange bool
}

type queuedAction struct {
	*Action
	done     func(index uint64, err error)
	queuedAt time.Duration
	// sentSequence is the latest ballot that carried the action, or 0.
	sentSequence uint64
}

// PrepareAction does the blocking part of SubmitAction. It changes no state and is safe for concurrent use.
func (s *ActionSubmitter) PrepareAction(signed *pb.SignedAction) (*Action, error) {
	// The state is read before the lookup, so that the lookup finds any action that the state includes.
	state := s.config.Finalized.GetGovernance()
	signed = governance.AbridgeReceipt(signed)
	signed.Signatures = state.SelectSignatures(signed)
	action := &Action{ID: signing.HashAction(signed.GetAction()), encoded: signing.Marshal(signed), isChange: signed.GetAction().GetChange() != nil}
	index, isSame, lookupErr := s.config.Keys.findEntry(signing.HashActionKey(signed.GetAction()), func() signing.Digest { return action.ID })
	if index != nil {
		if !isSame {
			return nil, NewSupersededError(*index)
		}
		action.DecidedIndex = index
		return action, nil
	}
	next, _, err := state.Apply(signed, 0, s.config.Finalized.GetTimeMs())
	if err == nil {
		err = cmp.Or(state.CheckNewState(next), state.CheckNewAction(signed.GetAction()), state.CheckEligibility(signed), secrets.ScanAction(signed.GetAction()))
	}
	switch {
	case err == nil: // A failed lookup must not delay a suspension. The ledger refuses a repeated action.
		action.NextLog = next.Log
		return action, nil
	case lookupErr != nil:
		return nil, lookupErr
	case errors.Is(err, ErrSuperseded):
		return nil, err
	case errors.Is(err, governance.ErrFutureSequence):
		return nil, fmt.Errorf("%w: %w", ErrUnavailable, err)
	case errors.Is(err, governance.ErrUnauthorized):
		return nil, fmt.Errorf("%w: %w", ErrPermission, err)
	default:
		return nil, fmt.Errorf("%w: %w", ErrInvalidAction, err)
	}
}

// SubmitAction orders a prepared action. It runs done once, on the loop, with an error or with the index of the
// action's entry, which GetView may not cover yet. Load does not delay or refuse an action.
func (s *ActionSubmitter) SubmitAction(action *Action, done func(index uint64, err error)) {
	switch err := s.config.CheckReadiness(); {
	case action.DecidedIndex != nil:
		done(*action.DecidedIndex, nil)
	case action.isChange && s.config.Speculative.IsEpochEnding():
		done(0, errEpochEnding)
	case err != nil:
		done(0, err)
	case len(s.queue) >= maxQueuedActions:
		done(0, fmt.Errorf("%w: %d governance actions are queued", ErrOverloaded, len(s.queue)))
	default:
		s.queue = append(s.queue, &queuedAction{Action: action, done: done, queuedAt: s.config.GetElapsed()})
		s.config.Outbox.RequestBallot()
	}
}

// HasUnsent reports whether an action waits for a ballot.
func (s *ActionSubmitter) HasUnsent() bool {
	return len(s.queue) > 0 && s.config.Outbox.IsSettled(s.queue[0].sentSequence) && s.config.Outbox.AllowsClaimsAndActions()
}

// TakeUnsent returns the encoded action, or its next part, for the ballot with this sequence, or nil.
func (s *ActionSubmitter) TakeUnsent(sequence uint64) []byte {
	if !s.HasUnsent() {
		return nil
	}
	s.queue[0].sentSequence = sequence
	return s.config.Speculative.EncodeBallotAction(s.config.Self, s.queue[0].encoded)
}

// HandleFinalized answers the actions that a finalized block has applied or rejected.
func (s *ActionSubmitter) HandleFinalized(result *ledger.Result) {
	for _, entry := range result.Entries {
		if entry.Entry.GetGovernance() != nil {
			s.finishMatching(func(queued *queuedAction) bool { return queued.ID == entry.ProposalID }, entry.Entry.GetIndex(), nil)
		}
	}
	for _, rejected := range result.RejectedActions {
		if rejected.Ingress == s.config.Self {
			var err error = &RejectedActionError{Cause: rejected.Err, LogSize: result.Checkpoint.GetLogSize()}
			if errors.Is(rejected.Err, ledger.ErrTeamCanOnlyDeny) || errors.Is(rejected.Err, governance.ErrNotUpgraded) {
				err = fmt.Errorf("%w: %w", ErrInvalidAction, rejected.Err)
			}
			s.finishMatching(func(queued *queuedAction) bool { return queued.ID == rejected.ActionID }, 0, err)
		}
	}
	if s.HasUnsent() {
		s.config.Outbox.RequestBallot()
	}
}

// Reconcile abandons the actions that were not ordered in time, so that their clients turn to another validator.
func (s *ActionSubmitter) Reconcile() {
	if len(s.queue) > 0 {
		timeout := 4 * s.config.GetOrderingTimeout()
		isLate := func(queued *queuedAction) bool { return s.config.GetElapsed()-queued.queuedAt > timeout }
		s.finishMatching(isLate, 0, fmt.Errorf("%w: the action was not ordered within %v", ErrUnavailable, timeout))
	}
}

func (s *ActionSubmitter) finishMatching(matches func(*queuedAction) bool, index uint64, err error) {
	s.queue = slices.DeleteFunc(s.queue, func(queued *queuedAction) bool {
		isMatch := matches(queued)
		if isMatch {
			queued.done(index, err)
		}
		return isMatch
	})
}

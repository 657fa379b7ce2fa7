package ingress

import (
	"errors"
	"fmt"

	"github.com/pilgrim-cloud/declog/bundle"
	"github.com/pilgrim-cloud/declog/governance"
	"github.com/pilgrim-cloud/declog/internal/protocol/ledger"
	"github.com/pilgrim-cloud/declog/internal/server/load"
)

// Errors of Prepare and Submit, each wrapped with its cause.
var (
	// ErrInvalid means that no validator accepts the request as it is.
	ErrInvalid = errors.New("invalid proposal")
	// ErrInvalidAttestation is an ErrInvalid that may depend on the attestors in force.
	ErrInvalidAttestation = fmt.Errorf("%w", ErrInvalid)
	// ErrInvalidAction is ErrInvalid for a governance action.
	ErrInvalidAction = errors.New("invalid action")
	// ErrSuperseded means that another governance action came first.
	ErrSuperseded = governance.ErrSuperseded
	// ErrTooLarge means that the bundle exceeds max_bundle_bytes.
	ErrTooLarge = bundle.ErrTooLarge
	// ErrPermission means that the signer may not propose the change, or that too few operators signed an action.
	ErrPermission = errors.New("permission denied")
	// ErrKeyConflict means that the client has used the idempotency key for another proposal.
	ErrKeyConflict = errors.New("idempotency key was used for a different proposal")
	// ErrExpired means that the expiry is outside the admissible interval. Sign the proposal again.
	ErrExpired = errors.New("proposal expiry is not admissible")
	// ErrOverloaded means that nothing was admitted. Retry after a backoff.
	ErrOverloaded = load.ErrOverloaded
	// ErrThrottled means that too many of the client's recent proposals were refused. Retry after some minutes.
	ErrThrottled = ledger.ErrThrottled
	// ErrUnavailable means that this validator cannot obtain the decision now. Retry, preferably at another.
	ErrUnavailable = errors.New("validator is unavailable")
)

// ErrCatchingUp is the ErrUnavailable of a replica that is not up to date.
var ErrCatchingUp = fmt.Errorf("%w: it is catching up", ErrUnavailable)

// RejectedActionError is the ErrUnavailable of an action that the ledger has rejected.
type RejectedActionError struct {
	Cause error
	// LogSize is that of the rejecting block. An entry that supersedes the action, which may be its own, has a lower index.
	LogSize uint64
}

func (e *RejectedActionError) Error() string { return fmt.Sprintf("%v: %v", ErrUnavailable, e.Cause) }

func (e *RejectedActionError) Unwrap() error { return ErrUnavailable }

var errSupersededByEntry = fmt.Errorf("%w by entry", ErrSuperseded)

// NewSupersededError returns the ErrSuperseded of an action whose key is that of another action's entry.
func NewSupersededError(index uint64) error { return fmt.Errorf("%w %d", errSupersededByEntry, index) }

// MayFollowOwnEntry reports whether an action can fail with err although it has an entry that has left the store's index.
func MayFollowOwnEntry(err error) bool {
	_, isRejected := errors.AsType[*RejectedActionError](err)
	return errors.Is(err, ErrSuperseded) && !errors.Is(err, errSupersededByEntry) ||
		isRejected || errors.Is(err, ErrInvalidAction) || errors.Is(err, ErrPermission)
}

var errRestoringEntries = fmt.Errorf("%w: it is restoring entries from its peers", ErrUnavailable)

var errDeletedDecision = fmt.Errorf("%w: it may have a decision that is no longer in the log", ErrInvalid)

var errEpochEnding = fmt.Errorf("%w: %w", ErrUnavailable, ledger.ErrEpochEnding)

func newKeyConflict(index uint64) error {
	return fmt.Errorf("%w, decided at index %d", ErrKeyConflict, index)
}

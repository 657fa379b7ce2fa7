package client

import (
	"errors"
	"fmt"
	"sync"

	"connectrpc.com/connect"

	"github.com/pilgrim-cloud/declog/internal/net/rpc"
	"github.com/pilgrim-cloud/declog/signing"
)

// Errors that a retry of the same call does not cure. Test for them with errors.Is. A validator's claim of one of
// the first four is returned only after more validators than may lie have made it.
var (
	// ErrInvalid means that the request is malformed or too large.
	ErrInvalid = errors.New("invalid request")
	// ErrPermission means that the client is unknown or lacks a role.
	ErrPermission = errors.New("permission denied")
	// ErrKeyConflict means that the idempotency key was used for another proposal, or that another
	// governance action came first.
	ErrKeyConflict = errors.New("idempotency key conflict")
	// ErrNotFound means that the entry, proposal or item does not exist, or not yet.
	ErrNotFound = errors.New("not found")
	// ErrVerification means that every endpoint failed, and that this one's identity or answer was forged or unrelated.
	ErrVerification = errors.New("verification failed")
)

// ErrThrottled means that too many of the client's changes that differ only in unattested content have failed. Nothing was admitted: retry after some minutes.
var ErrThrottled = errors.New("client is throttled")

// ErrMemoryBudget means that the bundle is too large for the memory_bytes of most endpoints. Operators must raise that setting.
// Another validator may have admitted the proposal.
var ErrMemoryBudget = errors.New("bundle exceeds the validators' memory budget")

// ErrPending means that the proposal is admitted but undecided.
var ErrPending = errors.New("proposal is pending")

var finalErrors = map[connect.Code]error{
	connect.CodeInvalidArgument:  ErrInvalid,
	connect.CodePermissionDenied: ErrPermission,
	connect.CodeAlreadyExists:    ErrKeyConflict,
	connect.CodeAborted:          ErrThrottled,
	connect.CodeNotFound:         ErrNotFound,
}

// maxErrorTextLength bounds the text that a validator can put into an error.
const maxErrorTextLength = 1000

// unverifiedError is a validator's unproven claim. It matches kind in errors.Is, and its text is the validator's.
type unverifiedError struct {
	kind error
	text string
}

func (e *unverifiedError) Error() string { return e.text }

func (e *unverifiedError) Unwrap() error { return e.kind }

// provenError is a final error that the client established itself, so no other validator is asked.
type provenError struct{ error }

func newPendingClaim(proposalID signing.Digest) error {
	return &unverifiedError{kind: ErrPending, text: fmt.Sprintf("proposal %s is pending", proposalID)}
}

// findUnverifiedError returns the final error that err claims, or nil.
func findUnverifiedError(err error) *unverifiedError {
	if claim, isClaim := errors.AsType[*unverifiedError](err); isClaim {
		return claim
	}
	if failure, hasCode := errors.AsType[*connect.Error](err); hasCode && finalErrors[failure.Code()] != nil && connect.IsWireError(err) {
		return &unverifiedError{kind: finalErrors[failure.Code()], text: fmt.Sprintf("%.*s", maxErrorTextLength, failure.Message())}
	}
	if failure, hasCode := errors.AsType[*connect.Error](err); hasCode && rpc.IsBundleLimitError(err) {
		return &unverifiedError{kind: ErrMemoryBudget, text: fmt.Sprintf("%.*s", maxErrorTextLength, failure.Message())}
	}
	if rpc.IsKeyRefused(err) {
		return &unverifiedError{kind: ErrPermission, text: "permission denied: validators refuse the client's key, which is not registered or was revoked"}
	}
	return nil
}

// isDomainWaiting reports whether err concerns one proposal's domain, and so says nothing about the endpoint or the load.
func isDomainWaiting(err error) bool {
	return connect.CodeOf(err) == connect.CodeUnavailable && rpc.GetRetryDelay(err, maxBackoff) > 0
}

func newVerificationError(format string, arguments ...any) error {
	return fmt.Errorf("%w: %w", ErrVerification, fmt.Errorf(format, arguments...))
}

// describeFailure adds the endpoint to the error of a single request.
func describeFailure(target *endpoint, err error) error {
	if err == nil {
		return nil
	}
	if claim := findUnverifiedError(err); claim != nil {
		err = claim
	}
	return fmt.Errorf("%s: %w", target.address, err)
}

// failureRecord holds the failure that a call reports when it gives up. A validator that is down says nothing about
// the request, so a connection error does not replace an error that another validator answered with.
type failureRecord struct {
	mutex    sync.Mutex
	last     error
	isAnswer bool
}

func (r *failureRecord) addFailure(target *endpoint, err error) {
	_, hasCode := errors.AsType[*connect.Error](err)
	isAnswer := !hasCode || connect.IsWireError(err) || findUnverifiedError(err) != nil || errors.Is(err, ErrVerification)
	r.mutex.Lock()
	defer r.mutex.Unlock()
	if isAnswer || !r.isAnswer {
		r.last, r.isAnswer = describeFailure(target, err), isAnswer
	}
}

func (r *failureRecord) getLast() error {
	r.mutex.Lock()
	defer r.mutex.Unlock()
	return r.last
}

// wrapError adds the failure to cause as text, so that no unconfirmed claim matches in errors.Is.
func (r *failureRecord) wrapError(cause error) error {
	last := r.getLast()
	if last == nil {
		return cause
	}
	return fmt.Errorf("%w; last failure: %s", cause, last.Error())
}

// requireExistence makes a claim of ErrNotFound retryable. It is for an entry whose certificate the client holds,
// so a validator that does not know it is stale or lying.
func requireExistence(err error) error {
	if claim := findUnverifiedError(err); claim != nil && errors.Is(claim, ErrNotFound) {
		return fmt.Errorf("validator lacks a certified entry: %s", claim.text)
	}
	return err
}

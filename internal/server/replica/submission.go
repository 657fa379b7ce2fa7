package replica

import (
	"errors"
	"fmt"

	"google.golang.org/protobuf/proto"

	"github.com/pilgrim-cloud/declog/bundle"
	"github.com/pilgrim-cloud/declog/genesis"
	"github.com/pilgrim-cloud/declog/governance"
	"github.com/pilgrim-cloud/declog/internal/protocol/ledger"
	"github.com/pilgrim-cloud/declog/internal/server/evidence"
	"github.com/pilgrim-cloud/declog/internal/store/storage"
	pb "github.com/pilgrim-cloud/declog/proto/declog/v1"
	"github.com/pilgrim-cloud/declog/signing"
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
	ErrOverloaded = errors.New("validator is overloaded")
	// ErrThrottled means that too many of the client's recent proposals were refused. Retry after some minutes.
	ErrThrottled = ledger.ErrThrottled
	// ErrUnavailable means that this validator cannot obtain the decision now. Retry, preferably at another.
	ErrUnavailable = errors.New("validator is unavailable")
)

var errRestoringEntries = fmt.Errorf("%w: it is restoring entries from its peers", ErrUnavailable)

// Submission is a validated and encoded proposal.
type Submission struct {
	ProposalID signing.Digest

	keyID signing.Digest
	// isKeyUnchecked means that the store lacked entries of the idempotency window. The attempt is still safe to order:
	// it needs more than f checks, and a validator checks it only after a conclusive lookup of the key.
	isKeyUnchecked bool
	retrySearch    retrySearch
	// decidedIndex is set, and the fields below are not, if the log already has the decision.
	decidedIndex *uint64
	// attempt gets its panel, and attemptID its value, when the evidence is pushed.
	attempt   *pb.Attempt
	attemptID signing.Digest
	encoded   *evidence.Encoded
}

// Prepare does the blocking part of admission. It changes no state and is safe for concurrent use.
func (r *Replica) Prepare(request *pb.SubmitRequest) (*Submission, error) {
	if r.GetView() == nil { // The ledger may lack the client.
		return nil, errCatchingUp
	}
	log, signed := r.GetGovernance().Log, request.GetSignedProposal()
	proposal := signed.GetProposal()
	change, err := genesis.ValidateProposal(proposal)
	if err != nil {
		return nil, fmt.Errorf("%w: %w", ErrInvalid, err)
	}
	submission := &Submission{ProposalID: signing.HashProposal(proposal), keyID: signing.HashIdempotencyKey(proposal)}
	if err := verifyProposer(log, signed, submission.ProposalID); err != nil {
		return nil, err
	}

	submission.decidedIndex, err = r.checkIdempotencyKey(signed)
	switch {
	case errors.Is(err, errRestoringEntries):
		submission.isKeyUnchecked = true
	case err != nil:
		return nil, err
	case submission.decidedIndex != nil:
		return submission, nil
	}

	opened, err := bundle.Open(request.GetEvidence(), proposal.GetManifestDigest(), log.Parameters.GetMaxBundleBytes())
	errorKind := ErrInvalid
	if err == nil {
		errorKind = ErrInvalidAttestation
		submission.encoded, err = r.evidence.Encode(log, opened)
	}
	if errors.Is(err, ErrTooLarge) {
		return nil, err
	} else if err != nil {
		return nil, fmt.Errorf("%w: %w", errorKind, err)
	}
	submission.attempt = &pb.Attempt{SignedProposal: signed, Encoding: submission.encoded.Encoding, ConfigurationSequence: log.Sequence}
	submission.attempt.PolicyDigest = log.MatchDomain(change).GetPolicyDigest()
	return submission, r.planRetrySearch(submission, request)
}

func verifyProposer(log *genesis.Log, signed *pb.SignedProposal, proposalID signing.Digest) error {
	client, err := log.FindProposer(signed.GetProposal())
	if err != nil {
		return fmt.Errorf("%w: %w", ErrPermission, err)
	}
	message := signing.BuildProposalMessage(log.ID, proposalID, signed.GetExpiresAtMs())
	if !log.Committee.Verifier.Verify(signing.Claim{Key: client.Key, Message: message, Signature: signed.GetSignature()})[0] {
		return fmt.Errorf("%w: the proposal's signature does not verify under the key of client %q", ErrPermission, client.Name)
	}
	return nil
}

// checkIdempotencyKey returns the index of the proposal's entry. If it returns nil without an error,
// the signature cannot lead to a second entry for its key.
func (r *Replica) checkIdempotencyKey(signed *pb.SignedProposal) (*uint64, error) {
	// The ledger remembers a key for one proposal lifetime after its decision. This time is read before the
	// lookup, so a decision that the lookup misses is still remembered when the signature expires.
	latestMs := r.ingress.ledgerTimeMs.Load() + r.config.Log.Parameters.GetMaxProposalLifetimeMs()
	index, err := r.findDecision(signed.GetProposal())
	if index == nil && err == nil && signed.GetExpiresAtMs() > latestMs {
		return nil, fmt.Errorf("%w: expires_at_ms %d is after %d, this validator's ledger time plus the maximum lifetime",
			ErrExpired, signed.GetExpiresAtMs(), latestMs)
	}
	return index, err
}

// findDecision returns the index of the entry with the proposal's idempotency key, or nil if the log has none.
func (r *Replica) findDecision(proposal *pb.Proposal) (*uint64, error) {
	entry, err := r.findEntry(signing.HashIdempotencyKey(proposal))
	if entry == nil {
		return nil, err
	}
	if !proto.Equal(entry.GetDecision().GetSignedProposal().GetProposal(), proposal) {
		return nil, newKeyConflict(entry.GetIndex())
	}
	return &entry.Index, nil
}

// findEntry returns the entry of a proposal or an action by its key, or nil if the idempotency window has none.
func (r *Replica) findEntry(keyID signing.Digest) (*pb.Entry, error) {
	if r.GetView() == nil {
		return nil, errCatchingUp
	}
	store := r.config.Store
	_, hadGap := store.GetEntryGap()
	index, err := store.FindKey(keyID)
	var entries []*pb.Entry
	isAbsent := errors.Is(err, storage.ErrNotFound)
	if err == nil {
		entries, err = readEntries(store, index, 1)
	}
	if isAbsent || errors.Is(err, storage.ErrArchived) { // An archived entry is older than the idempotency window.
		if _, hasGap := store.GetEntryGap(); hadGap || hasGap {
			return nil, errRestoringEntries
		}
		return nil, nil
	}
	if err != nil {
		return nil, fmt.Errorf("%w: %w", ErrUnavailable, err)
	}
	return entries[0], nil
}

func newKeyConflict(index uint64) error {
	return fmt.Errorf("%w, decided at index %d", ErrKeyConflict, index)
}

// readEntries returns between one and maxCount entries from index first.
func readEntries(store *storage.Store, first, maxCount uint64) ([]*pb.Entry, error) {
	encodedEntries, err := store.GetEntries(first, maxCount, maxResponseBytes)
	if err != nil {
		return nil, err
	} else if len(encodedEntries) == 0 {
		return nil, fmt.Errorf("entry %d: %w", first, storage.ErrNotFound)
	}
	entries := make([]*pb.Entry, len(encodedEntries))
	for offset, encoded := range encodedEntries {
		entries[offset] = &pb.Entry{}
		if err := signing.Unmarshal(encoded, entries[offset]); err != nil {
			return nil, fmt.Errorf("decode entry %d: %w", first+uint64(offset), err)
		}
	}
	return entries, nil
}

package ingress

import (
	"errors"
	"fmt"
	"time"

	"github.com/pilgrim-cloud/declog/bundle"
	"github.com/pilgrim-cloud/declog/genesis"
	"github.com/pilgrim-cloud/declog/internal/server/evidence"
	"github.com/pilgrim-cloud/declog/internal/server/load"
	"github.com/pilgrim-cloud/declog/internal/store/search"
	pb "github.com/pilgrim-cloud/declog/proto/declog/v1"
	"github.com/pilgrim-cloud/declog/signing"
)

// Submission is a validated and encoded proposal.
type Submission struct {
	ProposalID signing.Digest
	// Reservation, if not nil, is a result of Reserve that Submit takes over.
	Reservation *load.Reservation
	// QueueTime is the time from the arrival of the request to Submit.
	QueueTime time.Duration

	keyID signing.Digest
	// isKeyUnchecked means that the store lacked entries of the idempotency window. The attempt is still safe to order:
	// it needs more than f checks, and a validator checks it only after a conclusive lookup of the key.
	isKeyUnchecked bool
	// If decidedIndex is set, the fields below may not be.
	retrySearch
	// attempt gets its panel, and attemptID its value, when the evidence is pushed.
	attempt   *pb.Attempt
	attemptID signing.Digest
	encoded   *evidence.Encoded
}

// Prepare does the blocking part of admission. It changes no state and is safe for concurrent use.
func (in *Ingress) Prepare(request *pb.SubmitRequest) (*Submission, error) {
	if in.config.Finalized.GetView() == nil { // The ledger may lack the client.
		return nil, ErrCatchingUp
	}
	log, signed := in.config.Finalized.GetGovernance().Log, request.GetSignedProposal()
	proposal := signed.GetProposal()
	change, err := genesis.ValidateProposal(proposal)
	if err != nil {
		return nil, fmt.Errorf("%w: %w", ErrInvalid, err)
	}
	submission := &Submission{ProposalID: signing.HashProposal(proposal), keyID: signing.HashIdempotencyKey(proposal)}
	message := signing.BuildProposalMessage(log.ID, submission.ProposalID, signed.GetExpiresAtMs())
	if err := verifyProposer(log, proposal, "signature", message, signed.GetSignature()); err != nil {
		return nil, err
	}

	submission.decidedIndex, err = in.config.Keys.checkIdempotencyKey(signed)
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
		err = in.config.Finalized.GetGovernance().CheckItemsNotRedacted(opened.Manifest)
	}
	if err == nil {
		errorKind = ErrInvalidAttestation
		submission.encoded, err = in.config.Evidence.Encode(log, opened)
	}
	if errors.Is(err, ErrTooLarge) {
		return nil, err
	} else if err != nil {
		return nil, fmt.Errorf("%w: %w", errorKind, err)
	}
	submission.attempt = &pb.Attempt{SignedProposal: signed, Encoding: submission.encoded.Encoding, ConfigurationSequence: log.Sequence}
	submission.attempt.PolicyDigest = log.MatchDomain(change).GetPolicyDigest()
	submission.attempt.UndecidedAtMs, submission.attempt.UndecidedSignature = request.GetUndecidedAtMs(), request.GetUndecidedSignature()
	attestedAtMs := search.FindAttestedTimeMs(log, request.GetEvidence().GetManifest(), in.config.Finalized.GetTimeMs())
	undecidedAtMs, err := in.findUndecidedTimeMs(submission.attempt, submission.ProposalID, attestedAtMs)
	if err != nil {
		return nil, err
	}
	submission.retrySearch, err = in.planRetrySearch(submission.attempt, submission.ProposalID, undecidedAtMs)
	return submission, err
}

func verifyProposer(log *genesis.Log, proposal *pb.Proposal, fieldName string, message signing.Digest, signature []byte) error {
	client, err := log.FindProposer(proposal)
	if err != nil {
		return fmt.Errorf("%w: %w", ErrPermission, err)
	}
	if !log.Committee.Verifier.Verify(signing.Claim{Key: client.Key, Message: message, Signature: signature})[0] {
		return fmt.Errorf("%w: the proposal's %s does not verify under the key of client %q", ErrPermission, fieldName, client.Name)
	}
	return nil
}

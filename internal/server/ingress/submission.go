package ingress

import (
	"bytes"
	"cmp"
	"errors"
	"fmt"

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
	// Permit, if not nil, is a started result of AcquirePermit that Submit takes over.
	Permit *load.Permit

	keyID signing.Digest
	// isKeyUnchecked means that the store lacked entries of the idempotency window. The attempt is still safe to order:
	// it needs more than f checks, and a validator checks it only after a conclusive lookup of the key.
	isKeyUnchecked bool
	// If decidedIndex is set, the fields below may not be.
	retrySearch
	// refusal, if not nil, is the answer unless the proposal is decided or pending.
	refusal error
	// attempt gets its panel, and attemptID its value, when the evidence is pushed.
	attempt   *pb.Attempt
	attemptID signing.Digest
	encoded   *evidence.Encoded
	// domain is that of the change under the configuration of attempt, or nil.
	domain *genesis.Domain
	// evaluationBytes is the argument of load.Permit.FinishPreparation.
	evaluationBytes int64
}

// recordCostBytes is the size of plain evidence that costs validators as much CPU time as one unit of EstimateRecordCount.
const recordCostBytes = 256

// GetEvaluationBytes returns the argument of load.Permit.FinishPreparation. It may be called on nil.
func (s *Submission) GetEvaluationBytes() int64 {
	if s == nil {
		return 0
	}
	return s.evaluationBytes
}

// Prepare does the blocking part of admission. It changes no state and is safe for concurrent use.
// It leaves to Submit each refusal that an earlier submission of the proposal may have escaped.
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
	if err := evidence.CheckSalt(signed, request.GetSalt()); err != nil {
		return nil, fmt.Errorf("%w: %w", ErrInvalid, err)
	}
	message := signing.BuildSignedProposalMessage(log.ID, submission.ProposalID, signed)
	if _, err := log.FindProposer(proposal); err != nil {
		submission.refusal = fmt.Errorf("%w: %w", ErrPermission, err)
	}
	if !hasClientSignature(log, signed, message) {
		return nil, cmp.Or(submission.refusal, fmt.Errorf("%w: the proposal's signature does not verify under the key of client %q", ErrPermission, proposal.GetClient()))
	}

	submission.decidedIndex, err = in.config.Keys.checkIdempotencyKey(signed)
	switch {
	case errors.Is(err, errRestoringEntries):
		submission.isKeyUnchecked = true
	case errors.Is(err, ErrKeyConflict): // Other validators may have evicted that use of the key, and admitted this one.
		submission.refusal = cmp.Or(submission.refusal, err)
	case err != nil:
		return nil, err
	case submission.decidedIndex != nil:
		return submission, nil
	}

	manifest := request.GetEvidence().GetManifest()
	attestedAtMs := search.FindAttestedTimeMs(manifest)
	domain := log.MatchDomain(change)
	submission.domain = domain
	submission.attempt = &pb.Attempt{
		SignedProposal: signed, ConfigurationSequence: log.Sequence, PolicyDigest: domain.GetPolicyDigest(),
		UndecidedAtMs: search.ComputeRetryBoundMs(proposal, attestedAtMs),
	}
	if submission.refusal == nil {
		submission.encoded, submission.refusal = in.encodeEvidence(log, domain, request)
	}
	if submission.refusal == nil {
		submission.attempt.EvidenceSummary = bundle.SummarizeEvidence(manifest, change.GetResource())
		submission.refusal = checkRetryBound(log, submission.attempt, in.config.Finalized.GetTimeMs())
	} else if digest := signing.HashManifest(manifest); !bytes.Equal(digest[:], proposal.GetManifestDigest()) {
		return nil, submission.refusal
	}
	submission.retrySearch, err = in.planRetrySearch(submission.attempt, submission.ProposalID, attestedAtMs)
	if err != nil {
		return nil, err
	}
	if submission.refusal == nil {
		submission.evaluationBytes = estimateEvaluationBytes(domain, request.GetEvidence())
		submission.attempt.Encoding = submission.encoded.Encoding
		submission.attempt.ItemFingerprints = bundle.EncodeFingerprints(manifest, change.GetResource())
	}
	return submission, nil
}

// encodeEvidence applies the configuration in force, which may refuse evidence that an earlier one admitted.
func (in *Ingress) encodeEvidence(log *genesis.Log, domain *genesis.Domain, request *pb.SubmitRequest) (encoded *evidence.Encoded, _ error) {
	opened, err := bundle.Open(request.GetEvidence(), request.GetSignedProposal().GetProposal().GetManifestDigest(), log.Parameters.GetMaxBundleBytes())
	errorKind := ErrInvalid
	if err == nil {
		err = in.config.Finalized.GetGovernance().CheckItemsNotRedacted(opened.Manifest)
	}
	if err == nil && domain != nil {
		err = domain.Policy.CheckRecordCounts(opened)
	}
	if err == nil {
		errorKind, opened.Salt = ErrInvalidAttestation, request.GetSalt()
		encoded, err = in.config.Evidence.Encode(log, opened)
	}
	if err == nil || errors.Is(err, ErrTooLarge) {
		return encoded, err
	}
	return nil, fmt.Errorf("%w: %w", errorKind, err)
}

// estimateEvaluationBytes takes evidence that bundle.Open has accepted.
func estimateEvaluationBytes(domain *genesis.Domain, evidence *pb.Evidence) int64 {
	opened := &bundle.Bundle{Manifest: evidence.GetManifest(), Contents: evidence.GetContents()}
	byteCount := int64(opened.GetSize())
	if domain != nil {
		byteCount += recordCostBytes * int64(domain.Policy.EstimateRecordCount(opened))
	}
	return byteCount
}

func hasClientSignature(log *genesis.Log, signed *pb.SignedProposal, message signing.Digest) bool {
	client := log.FindClient(signed.GetProposal().GetClient())
	return client != nil && log.Committee.Verifier.Verify(signing.Claim{Key: client.Key, Message: message, Signature: signed.GetSignature()})[0]
}

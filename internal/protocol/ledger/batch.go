package ledger

import (
	"fmt"
	"slices"
	"sync"

	"github.com/pilgrim-cloud/declog/bundle"
	"github.com/pilgrim-cloud/declog/genesis"
	"github.com/pilgrim-cloud/declog/internal/protocol/ballot"
	pb "github.com/pilgrim-cloud/declog/proto/declog/v1"
	"github.com/pilgrim-cloud/declog/signing"
	"github.com/pilgrim-cloud/declog/validatorset"
)

const typicalAttemptsPerBallot = 8

// Batch is the decoded payload of a block. Execute does not modify it.
type Batch struct {
	Ballots []BatchBallot
	// Attempts is indexed by ballot.Position.Offset.
	Attempts []BatchAttempt
	// Rationales is indexed by the offset of a batch of rationales. RationalesDigest binds acknowledgements to it.
	Rationales       []BatchRationale
	RationalesDigest signing.Digest
	// VerifiedCertificate, if set before VerifySignatures, holds signatures that need no second verification.
	VerifiedCertificate *pb.QuorumCertificate
	// HasVerifiedBallots may be set before VerifySignatures if AreBallotsValid was true of the same payload and committee.
	HasVerifiedBallots bool

	// payload is what a legacy block is executed from.
	payload    []byte
	verifyOnce sync.Once
	// getCandidates and getClaims run the stateless checks at their first call. Candidates are indexed like Attempts.
	getCandidates func() []candidate
	getClaims     func() []InspectedClaim
	// sequence is that of the configuration under which they run.
	sequence uint64
}

// BatchBallot is one ballot of a block.
type BatchBallot struct {
	Signed *pb.SignedBallot
	Ballot *pb.Ballot
	// IsValid is set by VerifySignatures if the signature is valid.
	IsValid bool
	// ordinal is 0 without a rationale_batch, and otherwise counts the block's ballots that have one and the same
	// author.
	ordinal uint16
}

// BatchAttempt is one attempt of a block, admissible or not.
type BatchAttempt struct {
	ID      signing.Digest
	Attempt *pb.Attempt
	// Ingress is the validator that the ballot names. It can be out of range unless the ballot is valid.
	Ingress int
	encoded ballot.AttemptBytes
}

// candidate is what admission needs to know about an attempt, derived without the ledger's state.
type candidate struct {
	identity
	domain *genesis.Domain
	// variantKeys is that of proposal.
	variantKeys                   []signing.Digest
	isCanary, hasStandingApproval bool
	skipped                       validatorset.Set
	err                           error
}

// DecodeBatch is DecodeBatchAt for signing.BaseVersion.
func DecodeBatch(payload []byte) *Batch { return DecodeBatchAt(signing.BaseVersion, payload) }

// DecodeBatchAt decodes the payload of a block of the version. It skips each malformed ballot, and a malformed payload is
// an empty batch.
func DecodeBatchAt(version uint32, payload []byte) *Batch {
	signedBallots, err := ballot.DecodePayload(version, payload)
	if err != nil {
		return &Batch{payload: payload}
	}
	batch := &Batch{payload: payload, Ballots: make([]BatchBallot, 0, len(signedBallots)), Attempts: make([]BatchAttempt, 0, len(signedBallots))}
	attemptBytes := make([]ballot.AttemptBytes, 0, typicalAttemptsPerBallot)
	for _, signed := range signedBallots {
		decoded, encoded, err := ballot.DecodeWithBytes(signed, attemptBytes)
		if err != nil {
			continue
		}
		batch.Ballots = append(batch.Ballots, BatchBallot{Signed: signed, Ballot: decoded})
		for index, attempt := range decoded.GetAttempts() {
			id := signing.HashEncodedAttempt(encoded[index].Attempt)
			batch.Attempts = append(batch.Attempts, BatchAttempt{ID: id, Attempt: attempt, Ingress: int(decoded.GetValidator()), encoded: encoded[index]})
		}
	}
	batch.decodeRationales()
	return batch
}

// VerifySignatures verifies the signatures of the ballots in one batch, and runs the stateless checks of admission.
// Only the first call does the work. It may run on any goroutine, ahead of or concurrently with Execute.
func (b *Batch) VerifySignatures(log *genesis.Log) {
	b.verifyBallots(log)
	b.getCandidates()
	b.getClaims()
}

// verifyBallots is the part of VerifySignatures that Execute needs first. Another goroutine can do the rest meanwhile.
func (b *Batch) verifyBallots(log *genesis.Log) {
	b.verifyOnce.Do(func() {
		claims, records := make([]signing.Claim, 0, len(b.Ballots)), make([]*BatchBallot, 0, len(b.Ballots))
		verified, _ := log.Committee.ListCertificateClaims(b.VerifiedCertificate) // nil has no claims.
		for index := range b.Ballots {
			record := &b.Ballots[index]
			if claim, err := ballot.BuildClaim(log.Committee, record.Signed, record.Ballot); err == nil {
				if record.IsValid = b.HasVerifiedBallots || slices.ContainsFunc(verified, claim.Equal); !record.IsValid {
					claims, records = append(claims, claim), append(records, record)
				}
			}
		}
		for index, isValid := range log.Committee.Verifier.Verify(claims...) {
			records[index].IsValid = isValid
		}
		b.getCandidates = sync.OnceValue(func() []candidate { return b.inspectAttempts(log) })
		b.getClaims, b.sequence = sync.OnceValue(func() []InspectedClaim { return b.inspectClaims(log) }), log.Sequence
	})
}

// AreBallotsValid must follow VerifySignatures.
func (b *Batch) AreBallotsValid() bool {
	return !slices.ContainsFunc(b.Ballots, func(record BatchBallot) bool { return !record.IsValid })
}

// listCandidates repeats the checks of the attempts if the configuration has changed since VerifySignatures.
func (b *Batch) listCandidates(log *genesis.Log) []candidate {
	if b.sequence == log.Sequence {
		return b.getCandidates()
	}
	return b.inspectAttempts(log)
}

func (b *Batch) inspectAttempts(log *genesis.Log) []candidate {
	candidates := make([]candidate, 0, len(b.Attempts))
	domains := map[*genesis.Domain]*domain{}
	for _, record := range b.Ballots {
		for range record.Ballot.GetAttempts() {
			inspected := candidate{err: errBallotSignature}
			if record.IsValid {
				inspected = inspectAttempt(log, &b.Attempts[len(candidates)])
			}
			if source := inspected.domain; source != nil {
				if domains[source] == nil {
					domains[source] = newDomain(log, source)
				}
				signed := b.Attempts[len(candidates)].Attempt.GetSignedProposal()
				inspected.variantKeys = domains[source].listPendingVariantKeys(signed.GetProposal())
			}
			candidates = append(candidates, inspected)
		}
	}
	return candidates
}

func inspectAttempt(log *genesis.Log, ordered *BatchAttempt) candidate {
	attempt := ordered.Attempt
	if sequence := attempt.GetConfigurationSequence(); sequence != log.Sequence {
		return candidate{err: fmt.Errorf("%w: configuration_sequence is %d, expected %d", ErrStaleConfiguration, sequence, log.Sequence)}
	}
	domain, err := validateAttempt(log, attempt)
	if err != nil {
		return candidate{err: fmt.Errorf("%w: %w", ErrInvalidAttempt, err)}
	}
	source := attempt.GetSignedProposal().GetProposal()
	return candidate{
		identity: identifyProposal(source, ordered.encoded.Proposal, ordered.encoded.Change), domain: domain,
		isCanary: isCanary(log, source), hasStandingApproval: mayHaveStandingApproval(attempt),
		skipped: DecodeSkippedMembers(attempt),
	}
}

// validateAttempt returns the domain that the attempt names, or nil if it names none. It leaves out the expensive checks.
func validateAttempt(log *genesis.Log, attempt *pb.Attempt) (*genesis.Domain, error) {
	if _, err := log.FindProposer(attempt.GetSignedProposal().GetProposal()); err != nil {
		return nil, err
	}
	if _, err := signing.DecodeDigest(attempt.GetEncoding().GetShardRoot()); err != nil {
		return nil, fmt.Errorf("shard_root: %w", err)
	}
	if size, limit := attempt.GetEncoding().GetPackedSize(), getMaxPackedSize(log); size == 0 || size > limit {
		return nil, fmt.Errorf("packed_size is %d, expected 1 to %d", size, limit)
	}
	if size := len(attempt.GetItemFingerprints()); size > bundle.MaxFingerprintBytes {
		return nil, fmt.Errorf("item_fingerprints has %d bytes, limit is %d", size, bundle.MaxFingerprintBytes)
	}
	if size := len(attempt.GetUndecidedSignature()); size > signing.SignatureSize {
		return nil, fmt.Errorf("undecided_signature has %d bytes, limit is %d", size, signing.SignatureSize)
	}
	if size := len(attempt.GetEvidenceSummary()); size > bundle.MaxSummaryBytes {
		return nil, fmt.Errorf("evidence_summary has %d bytes, limit is %d", size, bundle.MaxSummaryBytes)
	}
	if size, limit := len(attempt.GetSkippedMembers()), validatorset.MaxValidators/8; size > limit {
		return nil, fmt.Errorf("skipped_members has %d bytes, limit is %d", size, limit)
	}
	domain := log.FindDomainByPolicy(attempt.GetPolicyDigest())
	if domain == nil && len(attempt.GetPolicyDigest()) > 0 {
		return nil, fmt.Errorf("policy_digest %.32x is not that of any domain", attempt.GetPolicyDigest())
	}
	if number := attempt.GetPanel(); domain.FindPanel(number).GetNumber() != number {
		return nil, fmt.Errorf("panel is %d, but the domain's profile has no such panel", number)
	}
	return domain, nil
}

// getMaxPackedSize allows for a bundle's manifest, its framing and the worst case of compression.
func getMaxPackedSize(log *genesis.Log) uint64 {
	return log.Parameters.GetMaxBundleBytes() + log.Parameters.GetMaxBundleBytes()/8 + 1<<20
}

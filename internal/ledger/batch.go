package ledger

import (
	"bytes"
	"fmt"
	"sync"

	"github.com/pilgrim-cloud/declog/genesis"
	"github.com/pilgrim-cloud/declog/internal/ballot"
	pb "github.com/pilgrim-cloud/declog/proto/declog/v1"
	"github.com/pilgrim-cloud/declog/signing"
)

// Batch is the decoded payload of a block. Execute does not modify it.
type Batch struct {
	Ballots []BatchBallot
	// Attempts is indexed by ballot.Position.Offset.
	Attempts []BatchAttempt

	verifyOnce sync.Once
	// candidates holds the results of the stateless checks, indexed like Attempts.
	candidates []candidate
	// sequence is that of the configuration under which they ran.
	sequence uint64
}

// BatchBallot is one ballot of a block.
type BatchBallot struct {
	Signed *pb.SignedBallot
	Ballot *pb.Ballot
	// IsValid is set by VerifySignatures if the signature is valid.
	IsValid bool
}

// BatchAttempt is one attempt of a block, admissible or not.
type BatchAttempt struct {
	ID      signing.Digest
	Attempt *pb.Attempt
	// Ingress is the validator that the ballot names. It can be out of range unless the ballot is valid.
	Ingress int
}

// candidate is what admission needs to know about an attempt, derived without the ledger's state.
type candidate struct {
	identity
	domain *genesis.Domain
	// isAuthentic is set if the attempt's ballot is valid.
	isAuthentic bool
	err         error
}

// DecodeBatch decodes a block's payload. It skips each malformed ballot, and a malformed payload is an empty batch.
func DecodeBatch(payload []byte) *Batch {
	signedBallots, err := ballot.DecodePayload(payload)
	if err != nil {
		return &Batch{}
	}
	batch := &Batch{Ballots: make([]BatchBallot, 0, len(signedBallots))}
	for _, signed := range signedBallots {
		decoded, err := ballot.Decode(signed)
		if err != nil {
			continue
		}
		batch.Ballots = append(batch.Ballots, BatchBallot{Signed: signed, Ballot: decoded})
		for _, attempt := range decoded.GetAttempts() {
			batch.Attempts = append(batch.Attempts, BatchAttempt{ID: signing.HashAttempt(attempt), Attempt: attempt, Ingress: int(decoded.GetValidator())})
		}
	}
	return batch
}

// VerifySignatures verifies the signatures of ballots and clients in one batch, and runs the other stateless checks.
// Only the first call does the work. It may run on any goroutine, ahead of or concurrently with Execute.
func (b *Batch) VerifySignatures(log *genesis.Log) {
	b.verifyOnce.Do(func() {
		claims := claimList{}
		for index := range b.Ballots {
			record := &b.Ballots[index]
			if claim, err := ballot.BuildClaim(log.Committee, record.Signed, record.Ballot); err == nil {
				claims.add(claim, &record.IsValid)
			}
		}
		b.candidates, b.sequence = b.inspectAttempts(log, claims), log.Sequence
	})
}

// listCandidates repeats the checks of the attempts if the configuration has changed since VerifySignatures.
func (b *Batch) listCandidates(log *genesis.Log) []candidate {
	if b.sequence == log.Sequence {
		return b.candidates
	}
	return b.inspectAttempts(log, claimList{})
}

// inspectAttempts verifies the clients' signatures together with claims, which complete BatchBallot.IsValid.
func (b *Batch) inspectAttempts(log *genesis.Log, claims claimList) []candidate {
	candidates, isSignedByClient := make([]candidate, len(b.Attempts)), make([]bool, len(b.Attempts))
	for offset, attempt := range b.Attempts {
		var claim signing.Claim
		if candidates[offset], claim = inspectAttempt(log, attempt.Attempt); candidates[offset].err == nil {
			claims.add(claim, &isSignedByClient[offset])
		}
	}
	claims.verifyAll(log.Committee.Verifier)

	offset := 0
	for _, record := range b.Ballots {
		for range record.Ballot.GetAttempts() {
			candidates[offset].applySignatures(record.IsValid, isSignedByClient[offset])
			offset++
		}
	}
	return candidates
}

// claimList collects signatures to verify, each with the variable that receives its result.
type claimList struct {
	claims  []signing.Claim
	results []*bool
}

func (c *claimList) add(claim signing.Claim, result *bool) {
	c.claims, c.results = append(c.claims, claim), append(c.results, result)
}

func (c *claimList) verifyAll(verifier signing.Verifier) {
	if len(c.claims) == 0 {
		return
	}
	for index, isValid := range verifier.Verify(c.claims...) {
		*c.results[index] = isValid
	}
}

func (c *candidate) applySignatures(isBallotValid, isSignedByClient bool) {
	c.isAuthentic = isBallotValid
	switch {
	case !isBallotValid:
		c.err = errBallotSignature
	case c.err == nil && !isSignedByClient:
		c.err = errClientSignature
	}
}

// inspectAttempt returns the candidate and, unless that has an error, the client's signature to verify.
func inspectAttempt(log *genesis.Log, attempt *pb.Attempt) (candidate, signing.Claim) {
	signed := attempt.GetSignedProposal()
	if sequence := attempt.GetConfigurationSequence(); sequence != log.Sequence {
		return candidate{err: fmt.Errorf("%w: configuration_sequence is %d, expected %d", ErrStaleConfiguration, sequence, log.Sequence)}, signing.Claim{}
	}
	domain, err := validateAttempt(log, attempt)
	var client *genesis.Client
	if err == nil {
		client, err = log.FindProposer(signed.GetProposal())
	}
	if err != nil {
		return candidate{err: fmt.Errorf("%w: %w", ErrInvalidAttempt, err)}, signing.Claim{}
	}
	identity := identifyProposal(signed.GetProposal())
	message := signing.BuildProposalMessage(log.ID, identity.id, signed.GetExpiresAtMs())
	return candidate{identity: identity, domain: domain}, signing.Claim{Key: client.Key, Message: message, Signature: signed.GetSignature()}
}

// validateAttempt returns the domain of the attempt's change, or nil if no single domain matches.
func validateAttempt(log *genesis.Log, attempt *pb.Attempt) (*genesis.Domain, error) {
	proposal := attempt.GetSignedProposal().GetProposal()
	change, err := genesis.ValidateProposal(proposal)
	if err != nil {
		return nil, err
	}
	if _, err := signing.DecodeDigest(attempt.GetEncoding().GetShardRoot()); err != nil {
		return nil, fmt.Errorf("shard_root: %w", err)
	}
	if size, limit := attempt.GetEncoding().GetPackedSize(), getMaxPackedSize(log); size == 0 || size > limit {
		return nil, fmt.Errorf("packed_size is %d, expected 1 to %d", size, limit)
	}
	domain := log.MatchDomain(change)
	if expected := domain.GetPolicyDigest(); !bytes.Equal(attempt.GetPolicyDigest(), expected) {
		return nil, fmt.Errorf("policy_digest is %.32x, expected %x", attempt.GetPolicyDigest(), expected)
	}
	return domain, nil
}

// getMaxPackedSize allows for a bundle's manifest, its framing and the worst case of compression.
func getMaxPackedSize(log *genesis.Log) uint64 {
	return log.Parameters.GetMaxBundleBytes() + log.Parameters.GetMaxBundleBytes()/8 + 1<<20
}

package verify

import (
	"bytes"
	"crypto/sha256"
	"slices"

	"github.com/pilgrim-cloud/declog/internal/protocol/ballot"
	pb "github.com/pilgrim-cloud/declog/proto/declog/v1"
	"github.com/pilgrim-cloud/declog/signing"
)

// RationaleReference names the free text behind one vote.
type RationaleReference struct {
	// Index is the entry that the vote is about.
	Index     uint64
	Validator int
	Verdict   pb.Verdict
	// Digest is the SHA-256 of the text, unless IsShared. It then covers the texts of several endorsements, of which this one is on ProposalID.
	Digest     signing.Digest
	IsShared   bool
	ProposalID signing.Digest
	// Repetition is nil unless the validator has repeated the vote with another text, as after the loss of its disk.
	// Only one of those texts need be durable.
	Repetition *RationaleReference
}

// ListDigests returns Digest and those of the repetitions.
func (r RationaleReference) ListDigests() []signing.Digest {
	if r.Repetition == nil {
		return []signing.Digest{r.Digest}
	}
	return append([]signing.Digest{r.Digest}, r.Repetition.ListDigests()...)
}

// HashRationaleLeaf binds a text under a shared digest to its proposal.
func HashRationaleLeaf(proposalID signing.Digest, text []byte) signing.Digest {
	return signing.Hash("rationale leaf", proposalID[:], text)
}

// HashRationaleLeaves returns the shared digest of concatenated leaves.
func HashRationaleLeaves(leaves []byte) signing.Digest {
	return signing.Hash("rationale leaves", leaves)
}

// MatchesText reports whether the voter signed text. leaves is that of pb.GetRationaleResponse.
func (r RationaleReference) MatchesText(text, leaves []byte) bool {
	if r.Repetition != nil && r.Repetition.MatchesText(text, leaves) {
		return true
	}
	if !r.IsShared {
		return sha256.Sum256(text) == r.Digest
	}
	expected := HashRationaleLeaf(r.ProposalID, text)
	for leaf := range slices.Chunk(leaves, sha256.Size) {
		if bytes.Equal(leaf, expected[:]) {
			return HashRationaleLeaves(leaves) == r.Digest
		}
	}
	return false
}

// ListRationales returns one reference for each vote with a rationale in a verified full certificate.
func ListRationales(certificate *pb.Certificate) ([]RationaleReference, error) {
	proposalIDs := map[signing.Digest]signing.Digest{}
	for _, attempt := range certificate.GetAttempts() {
		proposalIDs[signing.HashAttempt(attempt)] = signing.HashProposal(attempt.GetSignedProposal().GetProposal())
	}
	var references []RationaleReference
	for _, encoded := range certificate.GetBallots() {
		proof, err := ballot.DecodeProof(encoded)
		if err != nil {
			return nil, err
		}
		for _, statement := range slices.Concat(proof.Groups...) {
			proposalID, isOwnAttempt := proposalIDs[statement.AttemptID]
			isDiscarded := len(proof.Body.GetRationaleBatch()) > 0 && // The batch was not durable at the decision.
				!IsCountedVote(certificate.GetEntry().GetDecision().GetVotes(), int(proof.Body.GetValidator()),
					statement.Vote)
			if !isOwnAttempt || isDiscarded {
				continue
			}
			digest, err := signing.DecodeDigest(statement.Vote.GetRationaleDigest())
			reference := RationaleReference{Index: certificate.GetEntry().GetIndex(), Validator: int(proof.Body.GetValidator()), Verdict: statement.Vote.GetVerdict(), Digest: digest}
			if reference.IsShared = statement.SharedRationale != nil; reference.IsShared {
				reference.Digest, reference.ProposalID = *statement.SharedRationale, proposalID
			}
			if err == nil || reference.IsShared {
				references = addRationaleReference(references, reference)
			}
		}
	}
	return references, nil
}

// addRationaleReference makes the latest text of a vote the first of its repetitions.
func addRationaleReference(references []RationaleReference, added RationaleReference) []RationaleReference {
	position := slices.IndexFunc(references, func(r RationaleReference) bool {
		return r.Validator == added.Validator && r.Verdict == added.Verdict
	})
	if position < 0 {
		return append(references, added)
	}
	if earlier := references[position]; !slices.Contains(earlier.ListDigests(), added.Digest) {
		added.Repetition = &earlier
		references[position] = added
	}
	return references
}

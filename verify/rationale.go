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

// ListRationales returns the rationale digests that validators signed with their votes in a verified full certificate.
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
				!isCountedVote(certificate.GetEntry().GetDecision().GetVotes(), int(proof.Body.GetValidator()), statement.Vote)
			if !isOwnAttempt || isDiscarded {
				continue
			}
			digest, err := signing.DecodeDigest(statement.Vote.GetRationaleDigest())
			reference := RationaleReference{Index: certificate.GetEntry().GetIndex(), Validator: int(proof.Body.GetValidator()), Verdict: statement.Vote.GetVerdict(), Digest: digest}
			if reference.IsShared = statement.SharedRationale != nil; reference.IsShared {
				reference.Digest, reference.ProposalID = *statement.SharedRationale, proposalID
			}
			if (err == nil || reference.IsShared) && !slices.Contains(references, reference) {
				references = append(references, reference)
			}
		}
	}
	return references, nil
}

package verify

import (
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
	Digest    signing.Digest
}

// ListRationales returns the rationale digests that validators signed with their votes in a verified full certificate.
func ListRationales(certificate *pb.Certificate) ([]RationaleReference, error) {
	isOwnAttempt := map[signing.Digest]bool{}
	for _, attempt := range certificate.GetAttempts() {
		isOwnAttempt[signing.HashAttempt(attempt)] = true
	}
	var references []RationaleReference
	for _, encoded := range certificate.GetBallots() {
		proof, err := ballot.DecodeProof(encoded)
		if err != nil {
			return nil, err
		}
		for _, statement := range slices.Concat(proof.Groups...) {
			digest, err := signing.DecodeDigest(statement.Vote.GetRationaleDigest())
			reference := RationaleReference{Index: certificate.GetEntry().GetIndex(), Validator: int(proof.Body.GetValidator()), Verdict: statement.Vote.GetVerdict(), Digest: digest}
			if err == nil && isOwnAttempt[statement.AttemptID] && !slices.Contains(references, reference) {
				references = append(references, reference)
			}
		}
	}
	return references, nil
}

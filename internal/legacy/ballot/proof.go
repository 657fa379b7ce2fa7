package ballot

import (
	pb "github.com/pilgrim-cloud/declog/proto/declog/v1"
)

// Proof is a decoded pb.BallotProof.
type Proof struct {
	Signed *pb.SignedBallot
	Body   *pb.Ballot
	// Groups holds the statements of each Group with their attempt IDs, or nil for a group that the proof omits.
	Groups [][]Statement
}

// Encode returns the proof as a certificate holds it.
func (p *Proof) Encode() *pb.BallotProof {
	encoded := &pb.BallotProof{Ballot: p.Signed}
	for _, statements := range p.Groups {
		if statements == nil {
			encoded.AttemptIds = append(encoded.AttemptIds, []byte{})
		}
		for index := range statements {
			encoded.AttemptIds = append(encoded.AttemptIds, statements[index].AttemptID[:])
		}
	}
	return encoded
}

package ballot

import (
	"errors"
	"fmt"

	pb "github.com/pilgrim-cloud/declog/proto/declog/v1"
	"github.com/pilgrim-cloud/declog/signing"
)

// Proof is a decoded pb.BallotProof.
type Proof struct {
	Signed *pb.SignedBallot
	Body   *pb.Ballot
	// Groups holds the statements of each Group with their attempt IDs, or nil for a group that the proof omits.
	Groups [][]Statement
}

// DecodeProof checks the attempt IDs against the ballot's digests. It does not verify the signature.
func DecodeProof(encoded *pb.BallotProof) (*Proof, error) {
	body, err := Decode(encoded.GetBallot())
	if err != nil {
		return nil, err
	}
	var reader Reader
	records, groups, err := reader.ReadGroups(body)
	if err != nil {
		return nil, err
	}
	proof, remaining := &Proof{Signed: encoded.GetBallot(), Body: body, Groups: make([][]Statement, len(groups))}, encoded.GetAttemptIds()
	for index, group := range groups {
		if len(remaining) > 0 && len(remaining[0]) == 0 {
			remaining = remaining[1:]
			continue
		}
		ids := make([]signing.Digest, group.End-group.Start)
		if len(remaining) < len(ids) {
			return nil, fmt.Errorf("%d attempt IDs accompany the %d statements of group %d", len(remaining), len(ids), index)
		}
		for offset := range ids {
			if ids[offset], err = signing.DecodeDigest(remaining[offset]); err != nil {
				return nil, fmt.Errorf("attempt ID of statement %d: %w", group.Start+offset, err)
			}
		}
		if !group.MatchesIDs(ids) {
			return nil, errors.New("attempt IDs do not match the signed attempt_ids_digest")
		}
		proof.Groups[index], remaining = reader.BuildStatements(records[group.Start:group.End], ids), remaining[len(ids):]
	}
	if len(remaining) > 0 {
		return nil, fmt.Errorf("%d attempt IDs accompany no statement", len(remaining))
	}
	return proof, nil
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

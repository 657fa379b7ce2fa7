package ledger

import (
	"slices"

	"github.com/pilgrim-cloud/declog/internal/protocol/ballot"
	pb "github.com/pilgrim-cloud/declog/proto/declog/v1"
)

// lastVersion3AttemptField is the highest field number that pb.Attempt had in versions 2 and 3.
const lastVersion3AttemptField = 8

func hasVersion4Field(attempt *pb.Attempt) bool {
	for field := range attempt.ProtoReflect().Range {
		if field.Number() > lastVersion3AttemptField {
			return true
		}
	}
	return attempt.GetSignedProposal().GetProposal().GetCaller() != ""
}

// skipVersion4Ballots returns the batch that a block of an earlier version decoded to. A faulty validator may have ordered
// an attempt with a later field, which then made its whole ballot malformed.
func (l *Ledger) skipVersion4Ballots(batch *Batch) *Batch {
	var kept []*pb.SignedBallot
	for _, record := range batch.Ballots {
		if !slices.ContainsFunc(record.Ballot.GetAttempts(), hasVersion4Field) {
			kept = append(kept, record.Signed)
		}
	}
	if len(kept) < len(batch.Ballots) {
		batch = DecodeBatch(ballot.EncodePayload(kept))
		batch.VerifySignatures(l.log)
	}
	return batch
}

package ledger

import (
	"slices"

	"github.com/pilgrim-cloud/declog/internal/legacy/ballot"
	pb "github.com/pilgrim-cloud/declog/proto/declog/v1"
)

// skipVersion4Ballots returns the batch that a block of an earlier version decoded to. A faulty validator may have ordered
// an attempt with a later field, which then made its whole ballot malformed.
func (l *Ledger) skipVersion4Ballots(batch *Batch) *Batch {
	var kept []*pb.SignedBallot
	for _, record := range batch.Ballots {
		if !slices.ContainsFunc(record.Ballot.GetAttempts(), ballot.HasVersion4Field) {
			kept = append(kept, record.Signed)
		}
	}
	if len(kept) < len(batch.Ballots) {
		batch = DecodeBatch(ballot.EncodePayload(kept))
		batch.VerifySignatures(l.log)
	}
	return batch
}

package verify

import (
	"testing"

	"github.com/pilgrim-cloud/declog/internal/lab/workload"
	"github.com/pilgrim-cloud/declog/internal/protocol/ballot"
	"github.com/pilgrim-cloud/declog/internal/require"
	pb "github.com/pilgrim-cloud/declog/proto/declog/v1"
	"github.com/pilgrim-cloud/declog/signing"
)

// Release 0.5 skipped such a ballot as malformed, so its attempt has no position.
func TestAttachBallotsSkipsAFieldOfVersion6InABlockOfVersion5(t *testing.T) {
	t.Parallel()
	const first = 10
	b := newBuilder(t, standard, workload.Valid)
	signBallot := func(body *pb.Ballot, statements ...ballot.Statement) *pb.SignedBallot {
		return ballot.Sign(b.Log.Committee.Scope, b.Validators[body.GetValidator()], body, statements)
	}
	blocks := map[uint64][]*pb.SignedBallot{first: {
		signBallot(&pb.Ballot{Attempts: []*pb.Attempt{{Panel: 1}}, RationaleAcknowledgements: []byte{1}}),
		signBallot(&pb.Ballot{Attempts: []*pb.Attempt{b.attempt}}),
	}}
	for validator := range b.Validators {
		statement := b.statements[validator]
		statement.Position, statement.AttemptID = ballot.Position{Height: first}, signing.HashAttempt(b.attempt)
		blocks[first+1] = append(blocks[first+1], signBallot(&pb.Ballot{Validator: uint32(validator)}, statement))
	}
	entry := b.buildEntry()
	entry.Decision.FirstHeight, entry.Height = first, first+1
	certificate := b.certifyEntry(entry)
	certificate.Evidence = b.labelled.Bundle.GetEvidence()
	b.Log.AttachExcerpt(certificate)
	require.NoError(t, New(b.Log).AttachBallots(certificate, func(height uint64) (*pb.Block, error) {
		return &pb.Block{Header: &pb.BlockHeader{Version: 5}, Payload: ballot.EncodePayload(blocks[height])}, nil
	}))
	b.requireValid(certificate)
}

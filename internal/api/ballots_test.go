package api

import (
	"errors"
	"slices"
	"testing"

	"github.com/pilgrim-cloud/declog/genesis/genesistest"
	"github.com/pilgrim-cloud/declog/internal/ballot"
	"github.com/pilgrim-cloud/declog/internal/require"
	"github.com/pilgrim-cloud/declog/internal/storage"
	pb "github.com/pilgrim-cloud/declog/proto/declog/v1"
	"github.com/pilgrim-cloud/declog/signing"
)

func TestCollectBallotsKeepsOnlyWhatTheLedgerAccepts(t *testing.T) {
	fixture := genesistest.New(4, signing.Ed25519Verifier{})
	newAttempt := func(key string) *pb.Attempt {
		return &pb.Attempt{SignedProposal: fixture.SignProposal(&pb.Proposal{IdempotencyKey: key}, 1)}
	}
	var sequence uint64
	sign := func(signer int, attempts []*pb.Attempt, statements ...ballot.Statement) *pb.SignedBallot {
		sequence++
		return ballot.Sign(fixture.Log.Committee.Scope, fixture.Validators[signer], &pb.Ballot{Sequence: sequence, Attempts: attempts}, statements)
	}
	acknowledge := func(height uint64, offset uint32, attempt *pb.Attempt) ballot.Statement {
		return ballot.Statement{Position: ballot.Position{Height: height, Offset: offset}, AttemptID: signing.HashAttempt(attempt), Stored: true}
	}
	earlier, neighbor, own := newAttempt("earlier"), newAttempt("neighbor"), newAttempt("own")
	aboutOwn := acknowledge(2, 1, own)
	alone, withEarlier, atSecondPosition := sign(0, nil, aboutOwn), sign(0, nil, acknowledge(1, 0, earlier), aboutOwn), sign(0, nil, acknowledge(3, 0, own))
	blocks := map[uint64][]*pb.SignedBallot{
		1: {sign(0, []*pb.Attempt{earlier})},
		2: {sign(0, []*pb.Attempt{neighbor, own}), sign(0, nil, aboutOwn) /* Names its own block. */},
		3: {
			sign(0, []*pb.Attempt{own}), alone, withEarlier,
			sign(1, nil, aboutOwn),                          // Signed with another validator's key.
			sign(0, nil, acknowledge(2, 1, earlier)),        // Made for an orphaned block.
			sign(0, nil, acknowledge(2, 0, neighbor)),       // About another proposal.
			sign(0, nil, aboutOwn, acknowledge(2, 9, own)),  // Offset out of range.
			sign(0, nil, aboutOwn, acknowledge(99, 0, own)), // Future block.
		},
		4: {alone, atSecondPosition},
	}
	getBlock := func(height uint64) (*pb.Block, error) {
		if blocks[height] == nil {
			return nil, storage.ErrNotFound
		}
		return &pb.Block{Payload: ballot.EncodePayload(blocks[height])}, nil
	}
	entry := &pb.Entry{Height: 4, Decision: &pb.Decision{FirstHeight: 2, SignedProposal: own.GetSignedProposal()}}

	certificate := &pb.Certificate{Entry: entry}
	require.NoError(t, collectBallots(t.Context(), fixture.Log, getBlock, certificate))
	isSame := func(proof *pb.BallotProof, signed *pb.SignedBallot) bool {
		return slices.Equal(proof.GetBallot().GetSignature(), signed.GetSignature())
	}
	if !slices.EqualFunc(certificate.GetBallots(), []*pb.SignedBallot{alone, withEarlier, atSecondPosition}, isSame) || len(certificate.GetAttempts()) != 1 {
		t.Fatalf("collected %d ballots and %d attempts, expected 3 and 1", len(certificate.GetBallots()), len(certificate.GetAttempts()))
	}

	delete(blocks, 1)
	if err := collectBallots(t.Context(), fixture.Log, getBlock, &pb.Certificate{Entry: entry}); !errors.Is(err, storage.ErrNotFound) {
		t.Fatalf("error is %v, expected a missing block to fail the certificate", err)
	}
}

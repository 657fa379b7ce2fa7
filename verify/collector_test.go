package verify

import (
	"errors"
	"io/fs"
	"slices"
	"testing"

	"google.golang.org/protobuf/proto"

	"github.com/pilgrim-cloud/declog/genesis"
	"github.com/pilgrim-cloud/declog/internal/lab/workload"
	"github.com/pilgrim-cloud/declog/internal/protocol/ballot"
	"github.com/pilgrim-cloud/declog/internal/require"
	"github.com/pilgrim-cloud/declog/internal/textfile"
	pb "github.com/pilgrim-cloud/declog/proto/declog/v1"
	"github.com/pilgrim-cloud/declog/signing"
)

func TestAttachBallotsFindsWhatTheLedgerCounted(t *testing.T) {
	const first, aliasHeight, distantHeight = 100_000, 100_000 - 2*firstLookbackBlocks, 7
	b := newBuilder(t, standard, workload.Valid)
	forged, other := proto.CloneOf(b.attempt), proto.CloneOf(b.attempt)
	forged.SignedProposal.ExpiresAtMs++
	other.SignedProposal.Proposal.IdempotencyKey = "other"
	signAs := func(validator, signer int, attempts []*pb.Attempt, statements ...ballot.Statement) *pb.SignedBallot {
		return ballot.Sign(b.Log.Committee.Scope, b.Validators[signer], &pb.Ballot{Validator: uint32(validator), Attempts: attempts}, statements)
	}
	buildStatement := func(validator int, height uint64, offset uint32, attempt *pb.Attempt) ballot.Statement {
		statement := b.statements[validator]
		statement.Position, statement.AttemptID = ballot.Position{Height: height, Offset: offset}, signing.HashAttempt(attempt)
		return statement
	}
	counted, decoy := buildStatement(0, first, 1, b.attempt), buildStatement(1, first, 9, other)
	decoy.GroupKey = signing.Digest{1}
	blocks := map[uint64][]*pb.SignedBallot{
		aliasHeight: {signAs(0, 1, []*pb.Attempt{b.attempt})},
		first:       {signAs(0, 0, []*pb.Attempt{forged, b.attempt, other}), signAs(0, 0, nil, counted) /* Names its own block. */},
		first + 1: {
			{Body: []byte("undecodable")},
			signAs(0, 0, nil, buildStatement(0, first, 0, forged)),
			signAs(0, 0, nil, buildStatement(0, first, 2, other)),
			signAs(0, 1, nil, counted),                                             // Signed with another validator's key.
			signAs(0, 0, nil, buildStatement(0, first, 1, other)),                  // Made for an orphaned block.
			signAs(0, 0, nil, counted, buildStatement(0, first, 9, other)),         // Offset out of range.
			signAs(0, 0, nil, counted, buildStatement(0, first+9, 0, other)),       // Future block.
			signAs(0, 0, nil, counted, buildStatement(0, first-1, 0, other)),       // Unreadable block.
			signAs(0, 0, nil, counted, buildStatement(0, distantHeight, 0, other)), // Block that the ledger has forgotten.
		},
		first + 2: {
			signAs(0, 0, []*pb.Attempt{other}, counted),
			signAs(1, 1, nil, buildStatement(1, first, 1, b.attempt), decoy),
			signAs(2, 2, nil, buildStatement(2, aliasHeight, 0, b.attempt)),
		},
	}
	for validator := 3; validator < len(b.Validators); validator++ {
		blocks[first+2] = append(blocks[first+2], signAs(validator, validator, nil, buildStatement(validator, first, 1, b.attempt)))
	}
	getBlock := func(height uint64) (*pb.Block, error) {
		if height == distantHeight {
			t.Errorf("read block %d, which only an invalid group names", height)
		}
		if blocks[height] == nil {
			return nil, fs.ErrNotExist
		}
		return &pb.Block{Payload: ballot.EncodePayload(blocks[height])}, nil
	}
	entry := b.buildEntry()
	entry.Decision.FirstHeight, entry.Height = first, first+2
	certificate := b.certifyEntry(entry)
	certificate.Evidence = b.labelled.Bundle.GetEvidence()
	b.Log.AttachExcerpt(certificate)

	require.NoError(t, New(b.Log).AttachBallots(certificate, getBlock))
	b.requireValid(certificate)
	isSame := func(proof *pb.BallotProof, signed *pb.SignedBallot) bool {
		return proto.Equal(proof.GetBallot(), signed)
	}
	if !slices.EqualFunc(certificate.GetBallots(), blocks[first+2], isSame) {
		t.Errorf("the %d ballots of the certificate are not those of block %d", len(certificate.GetBallots()), first+2)
	}
	certificate.Ballots[1].AttemptIds[1] = decoy.AttemptID[:]
	b.requireInvalid(certificate, "without needless attempt IDs")

	delete(blocks, aliasHeight)
	if err := New(b.Log).AttachBallots(certificate, getBlock); !errors.Is(err, fs.ErrNotExist) {
		t.Errorf("error is %v, expected that of the missing block", err)
	}
}

func TestAttachBallotsSkipsTheBlocksOfAnOutage(t *testing.T) {
	const first, last = 10, 60_010
	for name, test := range map[string]struct {
		copyHeight, lateVoteHeight uint64
		maxReadCount               int
	}{
		"a late vote":                 {first, last - 100, 2 * chunkBlocks},
		"a late vote on a later copy": {30_000, last - 600, 4*chunkBlocks + 1},
		"a vote in the middle":        {first, 30_010, last - first + 1},
		"a vote in the last block":    {first, last, 2 * chunkBlocks},
	} {
		b, blocks := newBuilder(t, standard, workload.Valid), map[uint64][]*pb.SignedBallot{}
		for _, height := range []uint64{first, test.copyHeight} {
			blocks[height] = []*pb.SignedBallot{ballot.Sign(b.Log.Committee.Scope, b.Validators[0], &pb.Ballot{Attempts: []*pb.Attempt{b.attempt}}, nil)}
		}
		for validator, signer := range b.Validators {
			statement, height := b.statements[validator], uint64(first+2)
			statement.Position, statement.AttemptID = ballot.Position{Height: first}, signing.HashAttempt(b.attempt)
			if validator == 0 {
				statement.Position.Height, height = test.copyHeight, test.lateVoteHeight
			}
			blocks[height] = append(blocks[height], ballot.Sign(b.Log.Committee.Scope, signer, &pb.Ballot{Validator: uint32(validator)}, []ballot.Statement{statement}))
		}
		entry := b.buildEntry()
		entry.Decision.FirstHeight, entry.Height = first, last
		certificate, readCount := b.certifyEntry(entry), 0
		certificate.Evidence = b.labelled.Bundle.GetEvidence()
		b.Log.AttachExcerpt(certificate)
		require.NoError(t, New(b.Log).AttachBallots(certificate, func(height uint64) (*pb.Block, error) {
			readCount++
			return &pb.Block{Payload: ballot.EncodePayload(blocks[height])}, nil
		}))
		if b.requireValid(certificate); readCount > test.maxReadCount {
			t.Errorf("%s took %d reads of blocks, expected at most %d", name, readCount, test.maxReadCount)
		}
	}
}

// Commit f8f4870 wrote these blocks and served this certificate, under the behavior forged-attempts.
func TestVersion1EntryWithAForgedAttemptVerifies(t *testing.T) {
	const directory = "testdata/forged-attempt/"
	verifier, certificate := New(require.Value(genesis.ReadFile(directory+"genesis.json"))), require.Value(ReadCertificateFile(directory+"certificate.json"))
	var stored pb.BlockResponse
	require.NoError(t, textfile.ReadMessage(directory+"blocks.json", &stored))
	hasForgedAttempt := func() bool {
		decision, err := verifier.VerifyCertificate(certificate)
		require.NoError(t, err)
		return slices.ContainsFunc(certificate.GetAttempts(), func(attempt *pb.Attempt) bool {
			return decision.verifyClientSignature(attempt.GetSignedProposal()) != nil
		})
	}
	if !hasForgedAttempt() {
		t.Error("the saved certificate has no forged attempt")
	}
	require.NoError(t, verifier.AttachBallots(certificate, func(height uint64) (*pb.Block, error) {
		return stored.Blocks[height-stored.Blocks[0].GetHeader().GetHeight()], nil
	}))
	if hasForgedAttempt() {
		t.Error("the collected certificate has a forged attempt")
	}
}

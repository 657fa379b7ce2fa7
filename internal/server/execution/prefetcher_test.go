package execution

import (
	"testing"

	"github.com/pilgrim-cloud/declog/genesis/genesistest"
	"github.com/pilgrim-cloud/declog/internal/protocol/ballot"
	pb "github.com/pilgrim-cloud/declog/proto/declog/v1"
	"github.com/pilgrim-cloud/declog/signing"
	"github.com/pilgrim-cloud/declog/signing/signingtest"
)

// Each block has a forged ballot, so its validity shows whether the signature was verified.
func TestRestartVerifiesTheBallotsOutsideTheStoredRange(t *testing.T) {
	t.Parallel()
	s, fixture := newLookaheadScript(), genesistest.New(4, signingtest.Verifier{})
	forged := ballot.Sign(fixture.Log.Committee.Scope, fixture.Validators[1], &pb.Ballot{Sequence: 1}, nil)
	var blocks []*pb.Block
	for height := range uint64(4) {
		header := &pb.BlockHeader{Version: signing.ProtocolVersion, Height: height + 1}
		blocks = append(blocks, &pb.Block{Header: header, Payload: ballot.EncodePayload([]*pb.SignedBallot{forged})})
	}
	s.executor.PrefetchStoredBlocks(blocks, &pb.SafetyState{FirstVerifiedHeight: 2, EndVerifiedHeight: 4})
	for index, isTrusted := range []bool{false, true, true, false} {
		batch := s.executor.prefetcher.takeBatch(blocks[index])
		if batch.AreBallotsValid() != isTrusted {
			t.Errorf("AreBallotsValid of block %d is %t, expected %t", index+1, !isTrusted, isTrusted)
		}
		s.executor.recordVerified(uint64(index+1), batch)
	}
	if first, end := s.executor.GetVerifiedHeights(); first != end {
		t.Errorf("the verified heights are [%d, %d) after an invalid ballot, expected none", first, end)
	}
}

// V6-371. The stored range vouches for the finalized block at a height, and not for an orphan beside it.
func TestRestartVerifiesALaterBlockThatRepeatsThePayloadOfAnOrphan(t *testing.T) {
	t.Parallel()
	s, fixture := newLookaheadScript(), genesistest.New(4, signingtest.Verifier{})
	forged := ballot.Sign(fixture.Log.Committee.Scope, fixture.Validators[1], &pb.Ballot{Sequence: 1}, nil)
	newBlock := func(height uint64, ballots ...*pb.SignedBallot) *pb.Block {
		header := &pb.BlockHeader{Version: signing.ProtocolVersion, Height: height}
		return &pb.Block{Header: header, Payload: ballot.EncodePayload(ballots)}
	}
	finalized, orphan, later := newBlock(1), newBlock(1, forged), newBlock(2, forged)
	stored := &pb.SafetyState{FirstVerifiedHeight: 1, EndVerifiedHeight: 2}
	s.executor.PrefetchStoredBlocks([]*pb.Block{finalized, orphan, later}, stored)
	s.executor.prefetcher.takeBatch(finalized)
	if s.executor.prefetcher.takeBatch(later).AreBallotsValid() {
		t.Error("AreBallotsValid of block 2 is true, expected false for its forged ballot")
	}
}

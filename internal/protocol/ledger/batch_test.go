package ledger

import (
	"testing"

	"google.golang.org/protobuf/proto"

	"github.com/pilgrim-cloud/declog/genesis/genesistest"
	"github.com/pilgrim-cloud/declog/internal/protocol/ballot"
	"github.com/pilgrim-cloud/declog/internal/require"
	pb "github.com/pilgrim-cloud/declog/proto/declog/v1"
	"github.com/pilgrim-cloud/declog/signing"
	"github.com/pilgrim-cloud/declog/signing/signingtest"
	"github.com/pilgrim-cloud/declog/validatorset"
)

type claimCounter struct{ claimCount int }

func (c *claimCounter) Verify(claims ...signing.Claim) []bool {
	c.claimCount += len(claims)
	return signingtest.Verifier{}.Verify(claims...)
}

func TestVerifiedCertificateSavesChecksAndChangesNoResult(t *testing.T) {
	counter := &claimCounter{}
	fixture := genesistest.New(7, signingtest.Verifier{})
	committee := fixture.Log.Committee
	committee.Verifier = counter
	header := &pb.BlockHeader{Version: signing.ProtocolVersion, Epoch: committee.Epoch, Checkpoint: &pb.Checkpoint{}}
	blockID := signing.HashBlockHeader(header)
	certificate := &pb.QuorumCertificate{Header: header, Signers: validatorset.NewRange(committee.GetQuorumSize()).Encode()}
	var ballots []*pb.SignedBallot
	for validator, signer := range fixture.Validators {
		body := ballot.EncodeBody(&pb.Ballot{Validator: uint32(validator), Sequence: 1}, nil)
		digest := ballot.BuildMessage(committee.Scope, body)
		signature := signer.Sign(committee.BuildBallotVoteMessage(blockID, digest))
		ballots = append(ballots, &pb.SignedBallot{Body: body, Signature: signature, VotedBlockId: blockID[:]})
		if validator < committee.GetQuorumSize() {
			certificate.Signatures, certificate.BallotDigests = append(certificate.Signatures, signature...), append(certificate.BallotDigests, digest[:]...)
		}
	}
	require.NoError(t, committee.VerifyCertificate(certificate))
	for _, forge := range []func(*pb.SignedBallot){
		func(signed *pb.SignedBallot) { signed.Body = ballot.EncodeBody(&pb.Ballot{Sequence: 2}, nil) },
		func(signed *pb.SignedBallot) { signed.Signature = ballots[1].GetSignature() },
		func(signed *pb.SignedBallot) { signed.VotedBlockId = nil },
		func(signed *pb.SignedBallot) { signed.VotedBlockId[0]++ },
	} {
		ballots = append(ballots, proto.CloneOf(ballots[0]))
		forge(ballots[len(ballots)-1])
	}

	for verified, expectedCount := range map[*pb.QuorumCertificate]int{nil: len(ballots), certificate: len(ballots) - committee.GetQuorumSize()} {
		batch := DecodeBatch(ballot.EncodePayload(ballots))
		batch.VerifiedCertificate, counter.claimCount = verified, 0
		batch.VerifySignatures(fixture.Log)
		requireEqual(t, "signature checks", counter.claimCount, expectedCount)
		for index, included := range batch.Ballots {
			requireEqual(t, "validity", included.IsValid, index < committee.GetSize())
		}
	}
}

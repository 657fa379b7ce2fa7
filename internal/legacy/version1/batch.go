package version1

import (
	"slices"

	"github.com/pilgrim-cloud/declog/genesis"
	"github.com/pilgrim-cloud/declog/internal/legacy/ballot"
	pb "github.com/pilgrim-cloud/declog/proto/declog/v1"
	"github.com/pilgrim-cloud/declog/signing"
)

// decodedPayload is the decoded payload of a block.
type decodedPayload struct {
	// Ballots have valid signatures.
	Ballots []*pb.Ballot
	// Attempts is indexed by ballot.Position.Offset.
	Attempts []orderedAttempt
}

// orderedAttempt is one attempt of a block, admissible or not.
type orderedAttempt struct {
	ID      signing.Digest
	Attempt *pb.Attempt
	// IsSigned is set if the ballot has a valid signature of Ingress.
	IsSigned bool
	Ingress  int
}

// decodeBatch skips each malformed ballot, and a malformed payload is an empty batch.
func decodeBatch(committee *signing.Committee, payload []byte) *decodedPayload {
	batch := &decodedPayload{}
	signedBallots, err := ballot.DecodePayload(payload)
	if err != nil || slices.ContainsFunc(signedBallots, func(signed *pb.SignedBallot) bool { return clearLaterFields(signed.ProtoReflect()) }) {
		return batch
	}
	for _, signed := range signedBallots {
		decoded, err := ballot.Decode(signed)
		if err != nil || decoded.GetVersion() != Version || clearLaterFields(decoded.ProtoReflect()) {
			continue
		}
		claim, err := ballot.BuildClaim(committee, signed, decoded)
		isSigned := err == nil && committee.Verifier.Verify(claim)[0]
		if isSigned {
			batch.Ballots = append(batch.Ballots, decoded)
		}
		for _, attempt := range decoded.GetAttempts() {
			batch.Attempts = append(batch.Attempts, orderedAttempt{ID: signing.HashAttempt(attempt), Attempt: attempt, IsSigned: isSigned, Ingress: int(decoded.GetValidator())})
		}
	}
	return batch
}

func isWellFormed(log *genesis.Log, attempt *pb.Attempt) bool {
	_, proposerErr := log.FindProposer(attempt.GetSignedProposal().GetProposal())
	encoding, maxBundleBytes := attempt.GetEncoding(), log.Parameters.GetMaxBundleBytes()
	return attempt.GetConfigurationSequence() == log.Sequence && proposerErr == nil && len(encoding.GetShardRoot()) == digestBytes &&
		encoding.GetPackedSize() > 0 && encoding.GetPackedSize() <= maxBundleBytes+maxBundleBytes/8+1<<20 &&
		(len(attempt.GetPolicyDigest()) == 0 || log.FindDomainByPolicy(attempt.GetPolicyDigest()) != nil)
}

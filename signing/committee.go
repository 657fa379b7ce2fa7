package signing

import (
	"errors"
	"fmt"
	"slices"

	pb "github.com/pilgrim-cloud/declog/proto/declog/v1"
	"github.com/pilgrim-cloud/declog/validatorset"
)

// Committee holds the validator keys of one epoch.
type Committee struct {
	Scope
	Keys     []*PublicKey
	Verifier Verifier
	// Origin is the last checkpoint of the previous epoch, or nil in the first epoch.
	Origin *pb.Checkpoint
	// ConfiguredVersion is Configuration.protocol_version.
	ConfiguredVersion uint32
}

// GetVersion returns the protocol version of the epoch, which selects the rules, messages, files and objects.
func (c *Committee) GetVersion() uint32 { return max(c.ConfiguredVersion, BaseVersion) }

// GetOriginID returns the parent ID of the epoch's first block.
func (c *Committee) GetOriginID() Digest {
	if c.Origin == nil {
		return c.LogID
	}
	return Digest(c.Origin.GetEpochEnd().GetBlockId())
}

// GetSize returns N.
func (c *Committee) GetSize() int { return len(c.Keys) }

// GetFaultTolerance returns t, the number of faulty validators that ordering and storage survive.
func (c *Committee) GetFaultTolerance() int { return GetFaultTolerance(len(c.Keys)) }

// GetFaultTolerance returns t for a committee of the given size.
func GetFaultTolerance(validatorCount int) int { return (validatorCount - 1) / 3 }

// GetQuorumSize returns the size of an ordering quorum. Any two share more than t validators.
func (c *Committee) GetQuorumSize() int { return GetQuorumSize(len(c.Keys)) }

// GetQuorumSize returns the size of an ordering quorum for a committee of the given size.
func GetQuorumSize(validatorCount int) int {
	return (validatorCount+GetFaultTolerance(validatorCount))/2 + 1
}

// BuildBlockVoteMessage returns what a validator signs to vote for a block.
func (c *Committee) BuildBlockVoteMessage(blockID Digest) Digest {
	return c.BuildMessage("block-vote", blockID[:])
}

// BuildBallotVoteMessage returns what a validator signs to vote for a block and to sign a ballot at once, which saves
// every replica a signature check. The zero ballotDigest stands for a vote without a ballot.
func (c *Committee) BuildBallotVoteMessage(blockID, ballotDigest Digest) Digest {
	if ballotDigest == (Digest{}) {
		return c.BuildBlockVoteMessage(blockID)
	}
	return c.BuildMessage("block-vote", blockID[:], ballotDigest[:])
}

// VerifyCertificate checks that an ordering quorum of distinct validators signed the certificate's header.
func (c *Committee) VerifyCertificate(certificate *pb.QuorumCertificate) error {
	header := certificate.GetHeader()
	if header.GetCheckpoint() == nil {
		return errors.New("quorum certificate has no header with a checkpoint")
	}
	// The version selects the ledger's rules, not the certificate's format, so a verifier accepts later ones.
	if header.GetVersion() == 0 {
		return errors.New("quorum certificate has version 0, expected at least 1")
	}
	if header.GetEpoch() != c.Epoch {
		return fmt.Errorf("quorum certificate has epoch %d, expected %d", header.GetEpoch(), c.Epoch)
	}
	claims, err := c.ListCertificateClaims(certificate)
	if err != nil {
		return err
	}
	if index := slices.Index(c.Verifier.Verify(claims...), false); index >= 0 {
		return fmt.Errorf("signature %d of the quorum certificate is invalid", index)
	}
	return nil
}

// ListCertificateClaims returns the signatures of a well-formed certificate, without verifying them.
func (c *Committee) ListCertificateClaims(certificate *pb.QuorumCertificate) ([]Claim, error) {
	return c.ListVoteClaims(HashBlockHeader(certificate.GetHeader()), certificate, c.GetQuorumSize())
}

// ListVoteClaims is ListCertificateClaims for at least minSignerCount votes for blockID. It ignores the header of certificate.
func (c *Committee) ListVoteClaims(blockID Digest, certificate *pb.QuorumCertificate, minSignerCount int) ([]Claim, error) {
	signers, err := validatorset.Decode(certificate.GetSigners(), c.GetSize())
	if err != nil {
		return nil, fmt.Errorf("quorum certificate signers: %w", err)
	}
	signatures, ballotDigests := certificate.GetSignatures(), certificate.GetBallotDigests()
	if signers.Count() < minSignerCount || len(signatures) != signers.Count()*SignatureSize {
		return nil, fmt.Errorf("quorum certificate has %d signers and %d signature bytes, expected at least %d signers with %d bytes each",
			signers.Count(), len(signatures), minSignerCount, SignatureSize)
	}
	if expected := signers.Count() * len(Digest{}); len(ballotDigests) != 0 && len(ballotDigests) != expected {
		return nil, fmt.Errorf("quorum certificate has %d bytes of ballot_digests, expected 0 or %d", len(ballotDigests), expected)
	}
	claims := make([]Claim, 0, signers.Count())
	for signer := range signers.All() {
		var ballotDigest Digest
		ballotDigests = ballotDigests[copy(ballotDigest[:], ballotDigests):]
		claims = append(claims, Claim{Key: c.Keys[signer], Message: c.BuildBallotVoteMessage(blockID, ballotDigest), Signature: signatures[:SignatureSize]})
		signatures = signatures[SignatureSize:]
	}
	return claims, nil
}

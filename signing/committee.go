package signing

import (
	"errors"
	"fmt"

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
}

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
func (c *Committee) GetQuorumSize() int { return (len(c.Keys)+c.GetFaultTolerance())/2 + 1 }

// BuildBlockVoteMessage returns what a validator signs to vote for a block.
func (c *Committee) BuildBlockVoteMessage(blockID Digest) Digest {
	return c.BuildMessage("block-vote", blockID[:])
}

// VerifyCertificate checks that an ordering quorum of distinct validators signed the certificate's header.
func (c *Committee) VerifyCertificate(certificate *pb.QuorumCertificate) error {
	header := certificate.GetHeader()
	if header.GetCheckpoint() == nil {
		return errors.New("quorum certificate has no header with a checkpoint")
	}
	if err := CheckProtocolVersion("quorum certificate", header.GetVersion()); err != nil {
		return err
	}
	if header.GetEpoch() != c.Epoch {
		return fmt.Errorf("quorum certificate has epoch %d, expected %d", header.GetEpoch(), c.Epoch)
	}
	signers, err := validatorset.Decode(certificate.GetSigners(), c.GetSize())
	if err != nil {
		return fmt.Errorf("quorum certificate signers: %w", err)
	}
	signatures := certificate.GetSignatures()
	if signers.Count() < c.GetQuorumSize() || len(signatures) != signers.Count()*SignatureSize {
		return fmt.Errorf("quorum certificate has %d signers and %d signature bytes, expected at least %d signers with %d bytes each",
			signers.Count(), len(signatures), c.GetQuorumSize(), SignatureSize)
	}
	message := c.BuildBlockVoteMessage(HashBlockHeader(header))
	claims := make([]Claim, 0, signers.Count())
	for signer := range signers.All() {
		claims = append(claims, Claim{Key: c.Keys[signer], Message: message, Signature: signatures[:SignatureSize]})
		signatures = signatures[SignatureSize:]
	}
	for index, valid := range c.Verifier.Verify(claims...) {
		if !valid {
			return fmt.Errorf("signature %d of the quorum certificate is invalid", index)
		}
	}
	return nil
}

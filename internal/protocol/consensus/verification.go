package consensus

import (
	"bytes"
	"errors"
	"fmt"
	"slices"

	pb "github.com/pilgrim-cloud/declog/proto/declog/v1"
	"github.com/pilgrim-cloud/declog/signing"
	"github.com/pilgrim-cloud/declog/validatorset"
)

// certifiedBlock is a block ID with its verified certificate. The epoch's origin has a nil certificate and height 0.
type certifiedBlock struct {
	id          signing.Digest
	certificate *pb.QuorumCertificate
}

func (b certifiedBlock) getView() view     { return getView(b.certificate.GetHeader()) }
func (b certifiedBlock) getHeight() uint64 { return b.certificate.GetHeader().GetHeight() }

// identifyCertificate returns the block that a certificate names, without verifying it.
func identifyCertificate(committee *signing.Committee, certificate *pb.QuorumCertificate) certifiedBlock {
	if certificate == nil {
		return certifiedBlock{id: committee.GetOriginID()}
	}
	return certifiedBlock{id: signing.HashBlockHeader(certificate.GetHeader()), certificate: certificate}
}

// verifyCertificate returns the block that a certificate certifies; nil stands for the origin. If the replica already
// has a certificate for that block, the result holds that one, and the signatures of the argument are not examined.
// The origin has no certificate in this epoch, so one that names it fails: its view belongs to the previous epoch.
func (c *Core) verifyCertificate(certificate *pb.QuorumCertificate) (certifiedBlock, error) {
	claimed := identifyCertificate(c.committee, certificate)
	if certificate == nil {
		return claimed, nil
	}
	if claimed.id == c.highest.id && c.highest.certificate != nil {
		return c.highest, nil
	}
	if node := c.tree.find(claimed.id); node != nil && node.certificate != nil {
		return certifiedBlock{id: node.id, certificate: node.certificate}, nil
	}
	if c.config.Preverifier.hasVerified(certificate) {
		return claimed, nil
	}
	return claimed, c.committee.VerifyCertificate(certificate)
}

// verifyParent checks a block's parent certificate. It returns a copy of the block that holds the verified
// certificate, because the block ID does not cover that field, and the certified parent.
func (c *Core) verifyParent(block *pb.Block) (*pb.Block, certifiedBlock, error) {
	parent, err := c.verifyCertificate(block.GetParentCertificate())
	if err != nil {
		return nil, certifiedBlock{}, err
	}
	return &pb.Block{Header: block.GetHeader(), ParentCertificate: parent.certificate, Payload: block.GetPayload()}, parent, nil
}

// VerifyBlock checks a block's form, its payload digest and the certificate of its parent.
// It does not show that the block itself is certified.
func VerifyBlock(committee *signing.Committee, block *pb.Block) error {
	if err := validateBlockForm(committee, block); err != nil || block.GetParentCertificate() == nil {
		return err
	}
	return committee.VerifyCertificate(block.GetParentCertificate())
}

// validateBlockForm checks all that needs neither a signature nor the chain.
func validateBlockForm(committee *signing.Committee, block *pb.Block) error {
	header, parent := block.GetHeader(), block.GetParentCertificate().GetHeader()
	if block.GetParentCertificate() == nil {
		parent = &pb.BlockHeader{Height: committee.Origin.GetHeight()}
	}
	switch {
	case header.GetVersion() < max(parent.GetVersion(), 1) || header.GetVersion() > committee.GetVersion() || header.GetEpoch() != committee.Epoch:
		return fmt.Errorf("block has version %d and epoch %d, expected %d to %d and %d",
			header.GetVersion(), header.GetEpoch(), max(parent.GetVersion(), 1), committee.GetVersion(), committee.Epoch)
	case header.GetHeight() != parent.GetHeight()+1:
		return fmt.Errorf("block has height %d, but its parent has height %d", header.GetHeight(), parent.GetHeight())
	case header.GetTerm() < parent.GetTerm() || getView(header) != getView(parent).getSuccessor(header.GetTerm()):
		return fmt.Errorf("block view %v does not follow the parent view %v", getView(header), getView(parent))
	case len(block.GetPayload()) > MaxPayloadBytes:
		return fmt.Errorf("block payload has %d bytes, expected at most %d", len(block.GetPayload()), MaxPayloadBytes)
	}
	if parentID := identifyCertificate(committee, block.GetParentCertificate()).id; !bytes.Equal(header.GetParentId(), parentID[:]) {
		return fmt.Errorf("parent_id differs from the ID %s in parent_certificate", parentID)
	}
	if digest := signing.HashPayload(block.GetPayload()); !bytes.Equal(header.GetPayloadDigest(), digest[:]) {
		return errors.New("block payload does not match payload_digest")
	}
	return nil
}

func verifyComplaintCertificate(committee *signing.Committee, certificate *pb.ComplaintCertificate) error {
	message := buildComplaintMessage(committee, certificate.GetTerm())
	err := verifySignatures(committee, certificate, committee.GetFaultTolerance()+1, func(int) signing.Digest { return message })
	if err != nil {
		return fmt.Errorf("complaint certificate of term %d: %w", certificate.GetTerm(), err)
	}
	return nil
}

func verifyTimeoutCertificate(committee *signing.Committee, certificate *pb.TimeoutCertificate) error {
	term, views := certificate.GetTerm(), certificate.GetCertifiedViews()
	if signatureBytes := len(certificate.GetSignatures()); signatureBytes != len(views)*signing.SignatureSize {
		return fmt.Errorf("timeout certificate of term %d has %d views and %d signature bytes", term, len(views), signatureBytes)
	}
	digests, payloads := certificate.GetPendingPayloadDigests(), listPendingPayloads(certificate)
	if max(len(digests), len(certificate.GetIsPayloadLost())) > len(views) || slices.ContainsFunc(digests, exceedsDigestSize) {
		return fmt.Errorf("timeout certificate of term %d has too many or too long pending payloads", term)
	}
	err := verifySignatures(committee, certificate, committee.GetQuorumSize(), func(index int) signing.Digest {
		return buildTimeoutMessage(committee, term, getView(views[index]), payloads[index])
	})
	if err != nil {
		return fmt.Errorf("timeout certificate of term %d: %w", term, err)
	}
	return nil
}

func exceedsDigestSize(digest []byte) bool { return len(digest) > len(signing.Digest{}) }

type multiSignature interface {
	GetSigners() []byte
	GetSignatures() []byte
}

// verifySignatures checks that at least threshold distinct validators signed. buildMessage receives the index of a signature.
func verifySignatures(committee *signing.Committee, signed multiSignature, threshold int, buildMessage func(index int) signing.Digest) error {
	signers, err := validatorset.Decode(signed.GetSigners(), committee.GetSize())
	if err != nil {
		return err
	}
	signatures := signed.GetSignatures()
	if signers.Count() < threshold || len(signatures) != signers.Count()*signing.SignatureSize {
		return fmt.Errorf("%d signers and %d signature bytes, expected at least %d signers with %d bytes each",
			signers.Count(), len(signatures), threshold, signing.SignatureSize)
	}
	claims := make([]signing.Claim, 0, signers.Count())
	for signer := range signers.All() {
		claims = append(claims, signing.Claim{
			Key: committee.Keys[signer], Message: buildMessage(len(claims)), Signature: signatures[:signing.SignatureSize],
		})
		signatures = signatures[signing.SignatureSize:]
	}
	if index := slices.Index(committee.Verifier.Verify(claims...), false); index >= 0 {
		return fmt.Errorf("signature %d is invalid", index)
	}
	return nil
}

// getLockedView returns the highest view that a signer reported. The next term must extend a block of at least that view.
func getLockedView(certificate *pb.TimeoutCertificate) view {
	var locked view
	for _, certified := range certificate.GetCertifiedViews() {
		locked = maxView(locked, getView(certified))
	}
	return locked
}

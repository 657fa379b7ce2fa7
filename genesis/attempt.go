package genesis

import (
	"bytes"
	"crypto/sha256"
	"fmt"

	"github.com/pilgrim-cloud/declog/justification"
	"github.com/pilgrim-cloud/declog/policy"
	pb "github.com/pilgrim-cloud/declog/proto/declog/v1"
	"github.com/pilgrim-cloud/declog/signing"
)

// InspectAttempt checks that the attempt's proposal is well-formed, that its client may propose it, and that
// policy_digest is that of the change's domain. The attempt is authentic only if the returned signature is valid too.
func (l *Log) InspectAttempt(attempt *pb.Attempt) (signing.Claim, error) {
	_, claim, err := l.ParseAttempt(attempt, signing.HashProposal(attempt.GetSignedProposal().GetProposal()))
	return claim, err
}

// ParseAttempt is InspectAttempt for a caller that has the proposal ID, and also returns the parsed change.
func (l *Log) ParseAttempt(attempt *pb.Attempt, proposalID signing.Digest) (*justification.Change, signing.Claim, error) {
	signed := attempt.GetSignedProposal()
	change, err := ValidateProposal(signed.GetProposal())
	if err != nil {
		return nil, signing.Claim{}, err
	}
	client, err := l.FindProposer(signed.GetProposal())
	if err != nil {
		return nil, signing.Claim{}, err
	}
	if expected := l.MatchDomain(change.WithProtocolVersion(l.GetProtocolVersion())).GetPolicyDigest(); !bytes.Equal(attempt.GetPolicyDigest(), expected) {
		return nil, signing.Claim{}, fmt.Errorf("policy_digest is %.32x, expected %x", attempt.GetPolicyDigest(), expected)
	}
	if size := len(signed.GetSaltDigest()); size != 0 && size != sha256.Size {
		return nil, signing.Claim{}, fmt.Errorf("salt_digest has %d bytes, expected %d", size, sha256.Size)
	}
	message := signing.BuildSignedProposalMessage(l.ID, proposalID, signed)
	return change, signing.Claim{Key: client.Key, Message: message, Signature: signed.GetSignature()}, nil
}

// GetPolicyDigest returns nil for a nil Domain.
func (d *Domain) GetPolicyDigest() []byte {
	if d == nil {
		return nil
	}
	return d.Policy.Digest[:]
}

// FindPanel returns the panel with the given number. It returns nil, which asks all validators, if the Domain is nil or has no such panel.
func (d *Domain) FindPanel(number uint32) *policy.Panel {
	if d == nil || d.Rule == nil {
		return nil
	}
	panel, _ := d.Rule.GetPanel(number)
	return panel
}

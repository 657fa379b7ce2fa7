package client

import (
	"context"
	"errors"
	"strconv"

	"connectrpc.com/connect"

	pb "github.com/pilgrim-cloud/declog/proto/declog/v1"
	"github.com/pilgrim-cloud/declog/signing"
)

// errUnknownSalt means that more validators than may lie are before version 6. They discard salt_digest, and then
// refuse the signature. Fewer must not suffice, because the ledger admits only one of two salts for a proposal.
var errUnknownSalt = errors.New("validator does not know salt_digest")

// markUnknownSalt returns err, or the claim errUnknownSalt if err is such a refusal.
func markUnknownSalt(request connect.AnyRequest, validatorVersion string, err error) error {
	submitted, _ := request.Any().(*pb.SubmitRequest)
	if len(submitted.GetSalt()) == 0 || connect.CodeOf(err) != connect.CodePermissionDenied {
		return err
	}
	if version, _ := strconv.Atoi(validatorVersion); version >= 6 {
		return err
	}
	return &unverifiedError{kind: errUnknownSalt, text: err.Error()}
}

// signProposal sets signed and salt. The caller holds the mutex.
func (s *submission) signProposal(ctx context.Context, expiresAtMs int64) (err error) {
	logID := s.client.log.ID
	s.signed, err = signing.SignWithKey(ctx, s.client.key, func(signer signing.Signer) *pb.SignedProposal {
		if s.omitsSalt {
			s.salt = nil
			signature := signer.Sign(signing.BuildProposalMessage(logID, s.proposalID, expiresAtMs))
			return &pb.SignedProposal{Proposal: s.proposal, ExpiresAtMs: expiresAtMs, Signature: signature}
		}
		s.salt = signing.DeriveSalt(logID, signer, s.proposalID)
		return signing.SignSaltedProposal(logID, signer, s.proposal, s.salt, expiresAtMs)
	})
	return err
}

// omitSalt lets clients be upgraded before their validators.
func (s *submission) omitSalt() {
	s.mutex.Lock()
	defer s.mutex.Unlock()
	s.omitsSalt, s.signed = true, nil
}

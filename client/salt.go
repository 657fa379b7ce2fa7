package client

import (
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
func (s *submission) signProposal(expiresAtMs int64) {
	logID, key := s.client.log.ID, s.client.key
	if s.omitsSalt {
		signature := key.Sign(signing.BuildProposalMessage(logID, s.proposalID, expiresAtMs))
		s.signed, s.salt = &pb.SignedProposal{Proposal: s.proposal, ExpiresAtMs: expiresAtMs, Signature: signature}, nil
		return
	}
	s.salt = signing.DeriveSalt(logID, key, s.proposalID)
	s.signed = signing.SignSaltedProposal(logID, key, s.proposal, s.salt, expiresAtMs)
}

// omitSalt lets clients be upgraded before their validators.
func (s *submission) omitSalt() {
	s.mutex.Lock()
	defer s.mutex.Unlock()
	s.omitsSalt, s.signed = true, nil
}

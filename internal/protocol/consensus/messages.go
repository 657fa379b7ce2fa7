package consensus

import (
	"encoding/binary"

	pb "github.com/pilgrim-cloud/declog/proto/declog/v1"
	"github.com/pilgrim-cloud/declog/signing"
)

// SignVote returns the vote for a block, without a ballot.
func SignVote(committee *signing.Committee, signer signing.Signer, blockID signing.Digest) *pb.ConsensusMessage {
	return signBallotVote(committee, signer, blockID, signing.Digest{})
}

func signBallotVote(committee *signing.Committee, signer signing.Signer, blockID, ballotDigest signing.Digest) *pb.ConsensusMessage {
	vote := &pb.BlockVote{BlockId: blockID[:], BallotDigest: ballotDigest[:], Signature: signer.Sign(committee.BuildBallotVoteMessage(blockID, ballotDigest))}
	return &pb.ConsensusMessage{Body: &pb.ConsensusMessage_Vote{Vote: vote}}
}

// SignComplaint returns the complaint about a term.
func SignComplaint(committee *signing.Committee, signer signing.Signer, term uint64) *pb.ConsensusMessage {
	complaint := &pb.Complaint{Term: term, Signature: signer.Sign(buildComplaintMessage(committee, term))}
	return &pb.ConsensusMessage{Body: &pb.ConsensusMessage_Complaint{Complaint: complaint}}
}

// SignTimeout returns the signed timeout for the term of complaints, without a pending payload. highest is nil if no block is certified.
func SignTimeout(
	committee *signing.Committee, signer signing.Signer, complaints *pb.ComplaintCertificate, highest *pb.QuorumCertificate,
) *pb.ConsensusMessage {
	return addTimeoutSignature(committee, signer, &pb.Timeout{ComplaintCertificate: complaints, HighestCertificate: highest})
}

func addTimeoutSignature(committee *signing.Committee, signer signing.Signer, timeout *pb.Timeout) *pb.ConsensusMessage {
	term, certified := timeout.GetComplaintCertificate().GetTerm(), getView(timeout.GetHighestCertificate().GetHeader())
	timeout.Signature = signer.Sign(buildTimeoutMessage(committee, term, certified, decodePendingPayload(timeout)))
	return wrapTimeout(timeout)
}

func wrapTimeout(timeout *pb.Timeout) *pb.ConsensusMessage {
	return &pb.ConsensusMessage{Body: &pb.ConsensusMessage_Timeout{Timeout: timeout}}
}

func wrapCertificates(certificates *pb.CertificateSet, nonce []byte) *pb.ConsensusMessage {
	return &pb.ConsensusMessage{Body: &pb.ConsensusMessage_Update{Update: &pb.CertificateUpdate{Certificates: certificates, Nonce: nonce}}}
}

func buildComplaintMessage(committee *signing.Committee, term uint64) signing.Digest {
	return committee.BuildMessage("complaint", encodeUint64(term))
}

func buildTimeoutMessage(committee *signing.Committee, term uint64, certified view, pending pendingPayload) signing.Digest {
	fields := [][]byte{encodeUint64(term), encodeUint64(certified.term), encodeUint64(certified.round)}
	if pending.isLost {
		fields = append(fields, pending.digest, []byte("lost"))
	} else if len(pending.digest) > 0 {
		fields = append(fields, pending.digest)
	}
	return committee.BuildMessage("timeout", fields...)
}

func encodeUint64(value uint64) []byte { return binary.BigEndian.AppendUint64(nil, value) }

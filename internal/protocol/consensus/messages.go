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

// SignTimeout returns the signed timeout for the term of complaints. highest is nil if no block is certified.
func SignTimeout(
	committee *signing.Committee, signer signing.Signer, complaints *pb.ComplaintCertificate, highest *pb.QuorumCertificate,
) *pb.ConsensusMessage {
	signature := signer.Sign(buildTimeoutMessage(committee, complaints.GetTerm(), getView(highest.GetHeader()), pendingPayload{}))
	return wrapTimeout(&pb.Timeout{ComplaintCertificate: complaints, HighestCertificate: highest, Signature: signature})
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

// pendingPayload holds the further fields that a timeout of release 0.4 signed. They serve only to verify a certificate that it has stored.
type pendingPayload struct {
	digest []byte
	isLost bool
}

// listPendingPayloads returns one element per certified view.
func listPendingPayloads(certificate *pb.TimeoutCertificate) []pendingPayload {
	payloads := make([]pendingPayload, len(certificate.GetCertifiedViews()))
	digests, isLost := certificate.GetPendingPayloadDigests(), certificate.GetIsPayloadLost()
	for index := range payloads {
		if payloads[index].isLost = index < len(isLost) && isLost[index]; index < len(digests) {
			payloads[index].digest = digests[index]
		}
	}
	return payloads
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

package adversary

import (
	"bytes"
	"encoding/binary"

	"github.com/pilgrim-cloud/declog/internal/protocol/ballot"
	"github.com/pilgrim-cloud/declog/internal/runloop"
	pb "github.com/pilgrim-cloud/declog/proto/declog/v1"
	"github.com/pilgrim-cloud/declog/signing"
)

// malformedBallotBytes is the size of the meaningless statements of a malformed ballot.
const malformedBallotBytes = 64 << 10

func wrapConsensus(message *pb.ConsensusMessage) *pb.PeerMessage {
	return &pb.PeerMessage{Body: &pb.PeerMessage_Consensus{Consensus: message}}
}

func wrapEvidence(message *pb.EvidenceMessage) *pb.PeerMessage {
	return &pb.PeerMessage{Body: &pb.PeerMessage_Evidence{Evidence: message}}
}

func wrapPushes(pushes ...*pb.Push) *pb.PeerMessage {
	return wrapEvidence(&pb.EvidenceMessage{Body: &pb.EvidenceMessage_PushBatch{PushBatch: &pb.PushBatch{Pushes: pushes}}})
}

func wrapProposal(proposal *pb.BlockProposal) *pb.PeerMessage {
	return wrapConsensus(&pb.ConsensusMessage{Body: &pb.ConsensusMessage_Proposal{Proposal: proposal}})
}

func wrapBallot(signed *pb.SignedBallot) *pb.PeerMessage {
	return &pb.PeerMessage{Body: &pb.PeerMessage_Ballot{Ballot: signed}}
}

func getProposedBlock(message *pb.PeerMessage) *pb.Block {
	return message.GetConsensus().GetProposal().GetBlock()
}

// getSignedBallot returns the ordinary or overdue ballot of a message, or nil.
func getSignedBallot(message *pb.PeerMessage) *pb.SignedBallot {
	if signed := message.GetBallot(); signed != nil {
		return signed
	}
	return message.GetOverdueBallot()
}

// decodeBallot returns nil if the message has no well-formed ballot.
func decodeBallot(message *pb.PeerMessage) *pb.Ballot {
	signed := getSignedBallot(message)
	if signed == nil {
		return nil
	}
	decoded, _ := ballot.Decode(signed)
	return decoded
}

// flipBit returns a copy of data that differs in one bit of its middle byte. In an Ed25519 signature that is the low
// byte of the scalar, so only the curve equation shows the damage.
func flipBit(data []byte) []byte {
	flipped := bytes.Clone(data)
	if len(flipped) > 0 {
		flipped[len(flipped)/2] ^= 1
	}
	return flipped
}

// generateBytes returns size incompressible bytes.
func (a *Adversary) generateBytes(size int) []byte {
	data := make([]byte, 0, size+8)
	for len(data) < size {
		data = binary.LittleEndian.AppendUint64(data, a.random.Uint64())
	}
	return data[:size]
}

// signBallot signs attempts and statements under the validator's latest sequence, which leaves its clock as it is.
func (a *Adversary) signBallot(attempts []*pb.Attempt, statements []ballot.Statement) *pb.SignedBallot {
	return ballot.Sign(a.config.Log.Committee.Scope, a.config.Signer, &pb.Ballot{
		Validator: uint32(a.config.Self), Sequence: a.sequence, TimestampMs: a.config.Scheduler.GetWallClockMs(), Attempts: attempts,
	}, statements)
}

// signMalformedBallot returns a large ballot with malformed statements. Its signature is valid if author is this validator.
func (a *Adversary) signMalformedBallot(author int, sequence uint64) *pb.SignedBallot {
	return a.signBallotBody(signing.Marshal(&pb.Ballot{
		Version: signing.FormatVersion, Validator: uint32(author), Sequence: sequence,
		TimestampMs: a.config.Scheduler.GetWallClockMs(), Statements: a.generateBytes(malformedBallotBytes),
	}))
}

func (a *Adversary) signBallotBody(body []byte) *pb.SignedBallot {
	return ballot.SignBody(a.config.Log.Committee.Scope, a.config.Signer, body)
}

// sendToLeader delivers a forged message to the leader, which may be the validator's own replica.
func (a *Adversary) sendToLeader(message *pb.PeerMessage) {
	if leader := a.getCurrentLeader(); leader != a.config.Self {
		a.config.Network.Send(leader, runloop.LaneOrdering, message)
	} else {
		a.deliverLater(leader, message)
	}
}

// deliverLater hands a message to the replica in a later turn of the loop, because the replica may be the caller.
func (a *Adversary) deliverLater(sender int, message *pb.PeerMessage) {
	a.config.Scheduler.RunAfter(0, func() { a.replica.HandleMessage(sender, message) })
}

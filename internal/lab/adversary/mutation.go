package adversary

import (
	"google.golang.org/protobuf/proto"

	"github.com/pilgrim-cloud/declog/internal/protocol/ballot"
	"github.com/pilgrim-cloud/declog/internal/protocol/consensus"
	"github.com/pilgrim-cloud/declog/internal/runloop"
	pb "github.com/pilgrim-cloud/declog/proto/declog/v1"
	"github.com/pilgrim-cloud/declog/signing"
	"github.com/pilgrim-cloud/declog/validatorset"
)

// victimPeriod is the mean number of bursts between two choices of the victims.
const victimPeriod = 50

// newMutatedMessages mutates a fraction of what the victims get, and most of that while a term or an epoch changes.
func newMutatedMessages(a *Adversary) strategy {
	mutator := a.config.Mutator
	var victims validatorset.Set
	var rate float64
	selectVictims := func() {
		victims, rate = a.selectPeers(a.random.IntN(a.config.Log.Committee.GetSize())), drawElement(a.random, []float64{0.03, 0.3})
	}
	selectVictims()
	var original, replacement *pb.PeerMessage
	return strategy{
		dropsReceived: func(_ int, message *pb.PeerMessage) bool {
			mutator.RecordMessage(message)
			return false
		},
		// All victims get the same mutation of a proposal, so that it can gather a quorum.
		rewriteSent: func(peer int, _ runloop.Lane, message *pb.PeerMessage) *pb.PeerMessage {
			if message != original || getProposedBlock(message) == nil {
				mutator.RecordMessage(message)
				original, replacement = message, message
				changesTerm := message.GetConsensus().GetTimeout() != nil || message.GetConsensus().GetProposal().GetTimeoutCertificate() != nil
				if mutator.drawChance(rate) || changesTerm && mutator.drawChance(0.8) {
					replacement = a.signMutation(message)
				}
			}
			if victims.Contains(peer) {
				return replacement
			}
			return message
		},
		sendBurst: func() {
			if a.random.IntN(victimPeriod) == 0 {
				selectVictims()
			}
			if !mutator.drawChance(rate) {
				return
			}
			message := a.MutateRecorded()
			for victim := range victims.All() {
				a.config.Network.Send(victim, runloop.LaneOrdering, message)
			}
		},
	}
}

// MutateRecorded returns a mutation of the latest recorded message of a random kind, or an empty message.
func (a *Adversary) MutateRecorded() *pb.PeerMessage {
	mutator := a.config.Mutator
	if len(mutator.kinds) == 0 {
		return &pb.PeerMessage{}
	}
	return a.signMutation(mutator.latest[drawElement(a.random, mutator.kinds)])
}

// signMutation returns a mutated copy, with this validator's valid signature and with matching digests.
func (a *Adversary) signMutation(original *pb.PeerMessage) *pb.PeerMessage {
	message, committee, signer := proto.CloneOf(original), a.config.Log.Committee, a.config.Signer
	a.config.Mutator.fieldRate = drawElement(a.random, []float64{0.02, 0.12})
	a.config.Mutator.mutateMessage(message.ProtoReflect())
	switch body := message.GetConsensus(); {
	case getSignedBallot(message) != nil:
		message = wrapBallot(a.mutateBallot(getSignedBallot(message)))
		if a.random.IntN(3) == 0 {
			message.Body = &pb.PeerMessage_OverdueBallot{OverdueBallot: message.GetBallot()}
		}
	case getProposedBlock(message).GetHeader() != nil:
		a.completeBlock(getProposedBlock(message))
	case len(body.GetVote().GetBlockId()) == len(signing.Digest{}):
		body.Body = consensus.SignVote(committee, signer, signing.Digest(body.GetVote().GetBlockId())).GetBody()
	case body.GetComplaint() != nil:
		body.Body = consensus.SignComplaint(committee, signer, body.GetComplaint().GetTerm()).GetBody()
	case body.GetTimeout() != nil:
		body.Body = consensus.SignTimeout(committee, signer, body.GetTimeout().GetComplaintCertificate(), body.GetTimeout().GetHighestCertificate()).GetBody()
	}
	return message
}

// mutateBallot makes a ballot this validator's own.
func (a *Adversary) mutateBallot(signed *pb.SignedBallot) *pb.SignedBallot {
	body := signed.GetBody()
	if decoded, err := ballot.Decode(signed); err == nil {
		decoded.Validator = uint32(a.config.Self)
		a.config.Mutator.mutateMessage(decoded.ProtoReflect())
		body = signing.Marshal(decoded)
	}
	return a.signBallotBody(body)
}

// completeBlock adds a mutated ballot, and in half of the cases makes the header follow the parent certificate.
func (a *Adversary) completeBlock(block *pb.Block) {
	if ballots, err := ballot.DecodePayload(signing.ProtocolVersion, block.GetPayload()); err == nil && len(ballots) > 0 {
		block.Payload = ballot.EncodePayload(append(ballots, a.mutateBallot(drawElement(a.random, ballots))))
	}
	header, digest := block.GetHeader(), signing.HashPayload(block.GetPayload())
	header.PayloadDigest = digest[:]
	if parent := block.GetParentCertificate().GetHeader(); parent != nil && a.random.IntN(2) == 0 {
		parentID := signing.HashBlockHeader(parent)
		header.ParentId, header.Height, header.Term, header.Round = parentID[:], parent.GetHeight()+1, parent.GetTerm(), parent.GetRound()+1
	}
}

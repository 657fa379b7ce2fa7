package adversary

import (
	"google.golang.org/protobuf/proto"

	"github.com/pilgrim-cloud/declog/internal/protocol/ballot"
	"github.com/pilgrim-cloud/declog/internal/runloop"
	pb "github.com/pilgrim-cloud/declog/proto/declog/v1"
	"github.com/pilgrim-cloud/declog/signing"
	"github.com/pilgrim-cloud/declog/validatorset"
)

const (
	// evenSplitPeriod is the mean number of rounds between equivocations that leave neither block a quorum.
	evenSplitPeriod = 128
	// forgedBallotsPerBlock makes about 256 KiB of forged ballots.
	forgedBallotsPerBlock = 4
)

// selectPeers returns count random peers.
func (a *Adversary) selectPeers(count int) validatorset.Set {
	peers := a.listPeers()
	a.random.Shuffle(len(peers), func(i, j int) { peers[i], peers[j] = peers[j], peers[i] })
	return validatorset.New(peers[:count]...)
}

// selectMinority returns as many random peers as a quorum can do without.
func (a *Adversary) selectMinority() validatorset.Set {
	return a.selectPeers(a.config.Log.Committee.GetSize() - a.config.Log.Committee.GetQuorumSize())
}

// newEquivocatingLeader mostly sends its conflicting block to a minority, so that the chain grows past it.
func newEquivocatingLeader(a *Adversary) strategy {
	var original, conflicting *pb.PeerMessage
	var conflictRecipients validatorset.Set
	return strategy{rewriteSent: func(peer int, _ runloop.Lane, message *pb.PeerMessage) *pb.PeerMessage {
		if getProposedBlock(message) == nil {
			return message
		}
		if message != original {
			original, conflicting, conflictRecipients = message, a.buildConflictingProposal(message.GetConsensus().GetProposal()), a.selectMinority()
			if a.random.IntN(evenSplitPeriod) == 0 {
				conflictRecipients = a.selectPeers(a.config.Log.Committee.GetSize() / 2)
			}
		}
		if conflictRecipients.Contains(peer) {
			return conflicting
		}
		return message
	}}
}

// buildConflictingProposal returns a valid proposal for the same view with the ballots in reverse order and one more,
// so that attempts have other positions.
func (a *Adversary) buildConflictingProposal(proposal *pb.BlockProposal) *pb.PeerMessage {
	ballots, _ := ballot.DecodePayload(signing.ProtocolVersion, proposal.GetBlock().GetPayload()) // The replica has encoded it.
	conflictingBallots := []*pb.SignedBallot{a.signBallot(nil, nil)}
	for index := range ballots {
		conflictingBallots = append(conflictingBallots, ballots[len(ballots)-1-index])
	}
	conflicting := proto.CloneOf(proposal)
	conflicting.Block.Payload = ballot.EncodePayload(conflictingBallots)
	digest := signing.HashPayload(conflicting.Block.Payload)
	conflicting.Block.Header.PayloadDigest = digest[:]
	return wrapProposal(conflicting)
}

func newSilentLeader(*Adversary) strategy {
	return strategy{rewriteSent: func(_ int, _ runloop.Lane, message *pb.PeerMessage) *pb.PeerMessage {
		if getProposedBlock(message) != nil {
			return nil
		}
		return message
	}}
}

func newSlowLeader(a *Adversary) strategy {
	return strategy{rewriteSent: func(peer int, lane runloop.Lane, message *pb.PeerMessage) *pb.PeerMessage {
		if getProposedBlock(message) == nil {
			return message
		}
		a.config.Scheduler.RunAfter(a.getLeaderTimeout()*4/5, func() { a.config.Network.Send(peer, lane, message) })
		return nil
	}}
}

// findTargetLineage returns the lineage of the last validator that has another lineage, so that adversaries collude.
func (a *Adversary) findTargetLineage() (lineage string) {
	validators := a.config.Log.Validators
	for _, validator := range validators {
		if validator.GetLineage() != validators[a.config.Self].GetLineage() {
			lineage = validator.GetLineage()
		}
	}
	return lineage
}

func newCensoringLeader(a *Adversary) strategy {
	validators, censoredLineage := a.config.Log.Validators, a.findTargetLineage()
	return strategy{dropsReceived: func(_ int, message *pb.PeerMessage) bool {
		received := decodeBallot(message)
		author := int(received.GetValidator())
		return received != nil && author < len(validators) && validators[author].GetLineage() == censoredLineage
	}}
}

func newQuorumOnlyLeader(a *Adversary) strategy {
	omitted := a.selectMinority()
	return strategy{rewriteSent: func(peer int, _ runloop.Lane, message *pb.PeerMessage) *pb.PeerMessage {
		body := message.GetConsensus()
		revealsChain := body.GetProposal() != nil || body.GetBlockResponse() != nil || body.GetUpdate() != nil
		if revealsChain && omitted.Contains(peer) && a.getCurrentLeader() == a.config.Self {
			return nil
		}
		return message
	}}
}

// newForgingLeader forges ballots in the names of ever other validators, and hands them to its replica as theirs.
func newForgingLeader(a *Adversary) strategy {
	return strategy{handleBlock: func(*pb.Block) {
		if a.getCurrentLeader() != a.config.Self {
			return
		}
		for author := range a.selectPeers(min(forgedBallotsPerBlock, a.config.Log.Committee.GetSize()-1)).All() {
			a.deliverLater(author, wrapBallot(a.signMalformedBallot(author, 0)))
		}
	}}
}

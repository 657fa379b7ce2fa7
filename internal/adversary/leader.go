package adversary

import (
	"google.golang.org/protobuf/proto"

	"github.com/pilgrim-cloud/declog/internal/ballot"
	"github.com/pilgrim-cloud/declog/internal/runloop"
	pb "github.com/pilgrim-cloud/declog/proto/declog/v1"
	"github.com/pilgrim-cloud/declog/signing"
	"github.com/pilgrim-cloud/declog/validatorset"
)

const (
	// evenSplitPeriod is the mean number of rounds between equivocations that leave neither block a quorum.
	evenSplitPeriod = 128
	// junkBallotsPerBlock makes about 256 KiB of junk.
	junkBallotsPerBlock = 4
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

// newEquivocatingLeader mostly deceives a minority, so that the chain grows past the rival blocks.
func newEquivocatingLeader(a *Adversary) strategy {
	var original, rival *pb.PeerMessage
	var deceived validatorset.Set
	return strategy{rewriteSent: func(peer int, _ runloop.Lane, message *pb.PeerMessage) *pb.PeerMessage {
		if getProposedBlock(message) == nil {
			return message
		}
		if message != original {
			original, rival, deceived = message, a.buildRivalProposal(message.GetConsensus().GetProposal()), a.selectMinority()
			if a.random.IntN(evenSplitPeriod) == 0 {
				deceived = a.selectPeers(a.config.Log.Committee.GetSize() / 2)
			}
		}
		if deceived.Contains(peer) {
			return rival
		}
		return message
	}}
}

// buildRivalProposal returns a valid proposal for the same view with the ballots in reverse order and one more,
// so that attempts have other positions.
func (a *Adversary) buildRivalProposal(proposal *pb.BlockProposal) *pb.PeerMessage {
	ballots, _ := ballot.DecodePayload(proposal.GetBlock().GetPayload()) // The replica has encoded it.
	rivalBallots := []*pb.SignedBallot{a.signBallot(nil, nil)}
	for index := range ballots {
		rivalBallots = append(rivalBallots, ballots[len(ballots)-1-index])
	}
	rival := proto.CloneOf(proposal)
	rival.Block.Payload = ballot.EncodePayload(rivalBallots)
	digest := signing.HashPayload(rival.Block.Payload)
	rival.Block.Header.PayloadDigest = digest[:]
	return wrapProposal(rival)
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

// newCensoringLeader censors the lineage of the last validator that has another lineage, so that censors collude.
func newCensoringLeader(a *Adversary) strategy {
	validators := a.config.Log.Validators
	var censoredLineage string
	for _, validator := range validators {
		if validator.GetLineage() != validators[a.config.Self].GetLineage() {
			censoredLineage = validator.GetLineage()
		}
	}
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

// newJunkLeader forges ballots in the names of ever other validators, and hands them to its replica as theirs.
func newJunkLeader(a *Adversary) strategy {
	return strategy{handleBlock: func(*pb.Block) {
		if a.getCurrentLeader() != a.config.Self {
			return
		}
		for author := range a.selectPeers(min(junkBallotsPerBlock, a.config.Log.Committee.GetSize()-1)).All() {
			a.deliverLater(author, wrapBallot(a.signJunkBallot(author, 0)))
		}
	}}
}

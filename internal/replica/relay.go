package replica

import (
	"slices"

	"github.com/pilgrim-cloud/declog/internal/runloop"
	pb "github.com/pilgrim-cloud/declog/proto/declog/v1"
	"github.com/pilgrim-cloud/declog/signing"
)

const (
	minRelayedPayloadBytes = 8 << 10
	// relayGroupSize counts a relay and the validators to which it forwards.
	relayGroupSize = 8
)

// listRelayGroups divides the followers into groups whose first member is the relay. Relays rotate with height.
// The group of a failed relay gets the block by the leader's retransmission, or fetches it.
func (c *chain) listRelayGroups(leader int, height uint64) [][]int {
	validatorCount := c.config.Log.Committee.GetSize()
	var followers []int
	for offset := range validatorCount {
		if validator := int((height + uint64(offset)) % uint64(validatorCount)); validator != leader {
			followers = append(followers, validator)
		}
	}
	return slices.Collect(slices.Chunk(followers, relayGroupSize))
}

func (c *chain) buildRelayMessage(encodedProposal []byte) signing.Digest {
	return c.config.Log.Committee.BuildMessage("relayed-proposal", encodedProposal)
}

func wrapRelayedProposal(relayed *pb.RelayedProposal) *pb.PeerMessage {
	return &pb.PeerMessage{Body: &pb.PeerMessage_RelayedProposal{RelayedProposal: relayed}}
}

func (c *chain) sendToRelays(proposal *pb.BlockProposal) {
	encoded := signing.Marshal(proposal)
	message := wrapRelayedProposal(&pb.RelayedProposal{
		Leader: uint32(c.config.Self), Proposal: encoded, Signature: c.config.Signer.Sign(c.buildRelayMessage(encoded)),
	})
	for _, group := range c.listRelayGroups(c.config.Self, proposal.GetBlock().GetHeader().GetHeight()) {
		c.config.Network.Send(group[0], runloop.LaneOrdering, message)
	}
}

// handleRelayedProposal forwards what comes from the leader, and verifies what comes from a relay.
func (c *chain) handleRelayedProposal(peer int, relayed *pb.RelayedProposal) {
	committee, leader, proposal := c.config.Log.Committee, c.leader, &pb.BlockProposal{}
	if relayed.GetLeader() != uint32(leader) || signing.Unmarshal(relayed.GetProposal(), proposal) != nil {
		return
	}
	if peer == leader {
		groups := c.listRelayGroups(leader, proposal.GetBlock().GetHeader().GetHeight())
		if index := slices.IndexFunc(groups, func(group []int) bool { return group[0] == c.config.Self }); index >= 0 {
			for _, member := range groups[index][1:] {
				c.config.Network.Send(member, runloop.LaneOrdering, wrapRelayedProposal(relayed))
			}
		}
	} else if !committee.Verifier.Verify(signing.Claim{
		Key: committee.Keys[leader], Message: c.buildRelayMessage(relayed.GetProposal()), Signature: relayed.GetSignature(),
	})[0] {
		return
	}
	c.core.HandleMessage(c.getElapsed(), leader, &pb.ConsensusMessage{Body: &pb.ConsensusMessage_Proposal{Proposal: proposal}})
	c.tickCore()
}

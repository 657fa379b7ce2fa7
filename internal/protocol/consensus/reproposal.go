package consensus

import (
	"bytes"
	"time"

	pb "github.com/pilgrim-cloud/declog/proto/declog/v1"
	"github.com/pilgrim-cloud/declog/signing"
)

// payloadFetch obtains a required payload. Its proposal omits it, because most replicas have it, and a payload that was
// too large for one term would otherwise end every later one. For the same reason, the fetch outlasts a term.
type payloadFetch struct {
	// payload is nil until a response matches digest.
	digest, payload []byte
	// proposal waits for the payload, or is nil.
	proposal     *pb.BlockProposal
	requestAt    time.Duration
	requestCount int
}

// findPayload returns nil unless the replica has a payload with digest.
func (c *Core) findPayload(digest []byte) []byte {
	for _, node := range c.tree.descendants {
		if bytes.Equal(node.block.GetHeader().GetPayloadDigest(), digest) {
			return node.block.GetPayload()
		}
	}
	if bytes.Equal(c.payloadFetch.digest, digest) {
		return c.payloadFetch.payload
	}
	return nil
}

// repeatPayload proposes the required payload, or requests it from one of its holders after another.
func (c *Core) repeatPayload(digest []byte, holders []int) {
	if payload := c.findPayload(digest); payload != nil {
		c.proposeBlock(payload, nil)
	} else if c.checkPeriod(&c.payloadFetch.requestAt, c.timers.grace/4) {
		c.requestPayload(holders[c.payloadFetch.requestCount%len(holders)], digest)
	}
}

func (c *Core) requestPayload(peer int, digest []byte) {
	f := &c.payloadFetch
	if f.requestCount++; !bytes.Equal(f.digest, digest) {
		f.digest, f.payload = digest, nil
	}
	if c.isPeer(peer) {
		c.emitEffect(Send{peer, &pb.ConsensusMessage{Body: &pb.ConsensusMessage_PayloadRequest{PayloadRequest: digest}}})
	}
}

// handleReproposal completes a proposal that omits its payload, or requests that from the leader.
func (c *Core) handleReproposal(leader int, proposal *pb.BlockProposal) error {
	header, parent := proposal.GetBlock().GetHeader(), proposal.GetBlock().GetParentCertificate()
	if payload := c.findPayload(header.GetPayloadDigest()); payload != nil {
		block := &pb.Block{Header: header, ParentCertificate: parent, Payload: payload}
		return c.handleProposal(leader, &pb.BlockProposal{Block: block, TimeoutCertificate: proposal.GetTimeoutCertificate()})
	}
	err := c.mergeCertificates(&pb.CertificateSet{HighestCertificate: parent, TimeoutCertificate: proposal.GetTimeoutCertificate()})
	if err == nil && header.GetTerm() == c.term && len(header.GetPayloadDigest()) == len(signing.Digest{}) {
		c.payloadFetch.proposal = proposal
		c.requestPayload(leader, header.GetPayloadDigest())
	}
	return err
}

func (c *Core) handlePayloadRequest(peer int, digest []byte) {
	if state, payload := &c.peers.states[peer], c.findPayload(digest); payload != nil && c.now >= state.nextPayloadAt {
		state.nextPayloadAt = c.now + c.timers.leader
		c.emitEffect(Send{peer, &pb.ConsensusMessage{Body: &pb.ConsensusMessage_PayloadResponse{PayloadResponse: payload}}})
	}
}

func (c *Core) handlePayloadResponse(payload []byte) {
	f := &c.payloadFetch
	if f.digest == nil || f.payload != nil {
		return
	}
	if digest := signing.HashPayload(payload); !bytes.Equal(digest[:], f.digest) {
		return
	}
	proposal := f.proposal
	if f.payload, f.proposal = payload, nil; proposal != nil {
		leader := c.getLeader(proposal.GetBlock().GetHeader().GetTerm())
		if err := c.handleProposal(leader, proposal); err != nil {
			c.penalizePeer(leader, err)
		}
	}
}

package consensus

import (
	"errors"
	"fmt"
	"slices"

	pb "github.com/pilgrim-cloud/declog/proto/declog/v1"
	"github.com/pilgrim-cloud/declog/signing"
	"github.com/pilgrim-cloud/declog/validatorset"
)

// A block is irrevocable one round before it is final, if its round is above 1 and it has getIrrevocableVoteCount votes.
//
// Invariant: unless more than f validators lie or lose that block, the finalized block at its height has its parent and its payload.
// Finality does not depend on this. Three rules maintain it, as in Fast Byzantine Paxos:
//
//  1. A timeout names the signer's pending payload: that of the latest child of its highest certified block.
//  2. If t+1 signers of a timeout certificate name one payload for one parent, that is the required payload.
//  3. A term's first block on that parent gets votes only if it has the required payload.

// getIrrevocableVoteCount returns the fewest votes of which every quorum has t+1 honest ones, while liars and non-voters are at most t.
func (c *Core) getIrrevocableVoteCount() int {
	size, quorumSize, faultTolerance := c.committee.GetSize(), c.committee.GetQuorumSize(), c.committee.GetFaultTolerance()
	return max(quorumSize, max(size-quorumSize+faultTolerance+1, size-faultTolerance)+c.config.ByzantineCount)
}

// checkIrrevocability adds the votes in further, which may be nil, to those of a verified certificate.
func (c *Core) checkIrrevocability(certified certifiedBlock, further *pb.QuorumCertificate) error {
	node := c.tree.find(certified.id)
	if node == nil || node == c.tree.root || !finalizesParent(certified.certificate.GetHeader()) {
		return nil
	}
	voters, _ := validatorset.Decode(certified.certificate.GetSigners(), c.committee.GetSize()) // It is verified.
	if further != nil {
		claims, err := c.committee.ListVoteClaims(certified.id, further, 1)
		if err != nil {
			return fmt.Errorf("further_parent_votes: %w", err)
		}
		if slices.Contains(c.committee.Verifier.Verify(claims...), false) {
			return errors.New("further_parent_votes has an invalid signature")
		}
		furtherVoters, _ := validatorset.Decode(further.GetSigners(), c.committee.GetSize())
		voters = voters.Union(furtherVoters)
	}
	node.isIrrevocable = node.isIrrevocable || voters.Count() >= c.getIrrevocableVoteCount()
	c.reportIrrevocable()
	return nil
}

// reportIrrevocable emits MarkIrrevocable once the host has executed such a block.
func (c *Core) reportIrrevocable() {
	if e := &c.executor; e.speculatedCheckpoint != nil && e.speculated.isIrrevocable && e.irrevocableID != e.speculated.id {
		e.irrevocableID = e.speculated.id
		c.emitEffect(MarkIrrevocable{e.irrevocableID})
	}
}

// findPendingPayload returns the digest for rule 1, or nil. It needs no record of its own, because each voted block is durable,
// each stored one obeys rule 3, and the tree has at most one uncertified block per view.
func (c *Core) findPendingPayload() []byte {
	var latest *pb.Block
	for _, node := range c.tree.descendants {
		if node.parent.id == c.highest.id && node.getView().isAfter(getView(latest.GetHeader())) {
			latest = node.block
		}
	}
	if len(latest.GetPayload()) == 0 || latest.GetHeader().GetVersion() != signing.ProtocolVersion {
		return nil
	}
	return latest.GetHeader().GetPayloadDigest()
}

// findRequiredPayload returns the digest for rule 2 and the signers that name it, or nil. If several qualify, none is irrevocable.
func (c *Core) findRequiredPayload(certificate *pb.TimeoutCertificate, parentView view) (digest []byte, holders []int) {
	signers, _ := validatorset.Decode(certificate.GetSigners(), c.committee.GetSize()) // A malformed certificate fails its verification.
	views, digests, holdersByDigest := certificate.GetCertifiedViews(), certificate.GetPendingPayloadDigests(), map[string][]int{}
	for index, signer := range slices.Collect(signers.All()) {
		if index >= min(len(views), len(digests)) || len(digests[index]) == 0 || getView(views[index]) != parentView {
			continue
		}
		key := string(digests[index])
		if holdersByDigest[key] = append(holdersByDigest[key], signer); len(holdersByDigest[key]) > c.committee.GetFaultTolerance() {
			return digests[index], holdersByDigest[key]
		}
	}
	return nil, nil
}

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
// Invariant: the finalized block at its height has its parent and its payload, if at most f validators lie and at most t lie or lose that block.
// If its leader has equivocated, a voter that loses both the block and its safety file counts toward f.
// Finality does not depend on this. Three rules maintain it, as in Fast Byzantine Paxos:
//
//  1. A timeout names the signer's pending payload: that of the latest child of its highest certified block.
//  2. If t+1 signers of a timeout certificate name one payload for one parent, and more than f of them hold it, that is the required payload.
//     A signer that has neither a pending payload nor a safety file counts as naming every payload.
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

// pendingPayload is what a timeout states about the children of its signer's highest certified block.
//
//	digest  isLost  The signer
//	nil     false   has voted for none
//	set     false   holds that payload
//	set     true    has only the digest, from its safety file
//	nil     true    has no safety file, and may have voted for any payload
type pendingPayload struct {
	digest []byte
	isLost bool
}

func decodePendingPayload(timeout *pb.Timeout) pendingPayload {
	return pendingPayload{digest: timeout.GetPendingPayloadDigest(), isLost: timeout.GetIsPayloadLost()}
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

// findPendingPayload applies rule 1.
func (c *Core) findPendingPayload() pendingPayload {
	digest := c.findPendingDigest()
	if digest == nil {
		return pendingPayload{isLost: c.recovery.file == fileAbsent}
	}
	return pendingPayload{digest: digest, isLost: c.findPayload(digest) == nil}
}

// findPendingDigest returns nil if the replica knows no pending payload. The safety file covers the votes before the start, and the tree
// the later ones, because each stored block obeys rule 3 and the tree has at most one uncertified block per view.
func (c *Core) findPendingDigest() []byte {
	if r := &c.recovery; r.fileCertificate.id == c.highest.id && len(r.filePayloadDigest) > 0 {
		return r.filePayloadDigest
	}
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

// findRequiredPayload returns the digest for rule 2 and the signers that hold it, or nil.
// Beside an irrevocable payload, another can qualify only outside the invariant's bound.
func (c *Core) findRequiredPayload(certificate *pb.TimeoutCertificate, parentView view) (digest []byte, holders []int) {
	signers, _ := validatorset.Decode(certificate.GetSigners(), c.committee.GetSize()) // A malformed certificate fails its verification.
	views, payloads := certificate.GetCertifiedViews(), listPendingPayloads(certificate)
	holdersByDigest, lostCounts := map[string][]int{}, map[string]int{}
	for index, signer := range slices.Collect(signers.All()) {
		if index >= len(views) || getView(views[index]) != parentView {
			continue
		}
		if key := string(payloads[index].digest); payloads[index].isLost {
			lostCounts[key]++
		} else if key != "" {
			holdersByDigest[key] = append(holdersByDigest[key], signer)
		}
	}
	for _, payload := range payloads {
		holders = holdersByDigest[string(payload.digest)]
		possibleVoterCount := len(holders) + lostCounts[string(payload.digest)] + lostCounts[""]
		if len(holders) > c.config.ByzantineCount && possibleVoterCount > c.committee.GetFaultTolerance() {
			return payload.digest, holders
		}
	}
	return nil, nil
}

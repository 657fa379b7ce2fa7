package consensus

import (
	"fmt"
	"slices"
	"time"

	"google.golang.org/protobuf/proto"

	pb "github.com/pilgrim-cloud/declog/proto/declog/v1"
	"github.com/pilgrim-cloud/declog/signing"
)

// maxWaitingProposals bounds the proposals that are kept while their ancestors are fetched.
// With several, a replica can join the live chain although a fetch takes longer than a round.
const maxWaitingProposals = 8

// voter holds a replica's state as a recipient of proposals. All but votedView and reservedView belong to the
// current term.
type voter struct {
	// votedView is the highest view in which the replica has voted, or may have voted before it started.
	votedView view
	// reservedView is the highest view that the stored state names ahead of a vote; see reserveVote.
	reservedView view
	// reservedToken is the running write that has the block reservedID and its view, or 0.
	reservedID    signing.Digest
	reservedToken uint64
	// proposedView is the view of the latest verified proposal. Only the first proposal of a view counts.
	proposedView view
	proposedAt   time.Duration
	// waiting holds verified proposals in ascending order, until their parents are in the tree.
	waiting []waitingProposal
	// candidate is the stored proposal on which the replica has yet to decide.
	candidate *blockNode

	// votedID is the block of votedView. The vote for it waits for the write with token, if that is not zero.
	votedID signing.Digest
	token   uint64
	// vote is the signed vote for votedID, once it is durable.
	vote *pb.ConsensusMessage
}

type waitingProposal struct {
	id     signing.Digest
	block  *pb.Block
	parent certifiedBlock
}

func (c *Core) handleProposal(peer int, proposal *pb.BlockProposal) error {
	proposedView := getView(proposal.GetBlock().GetHeader())
	switch {
	case peer != c.getLeader(proposedView.term):
		return fmt.Errorf("proposal for term %d, which validator %d leads", proposedView.term, c.getLeader(proposedView.term))
	case proposedView.term < c.term:
		c.sendCertificates(peer, nil)
		return nil
	case !proposedView.isAfter(c.voter.proposedView):
		if proposedView == c.voter.votedView && c.voter.vote != nil && !c.isTermAbandoned() {
			c.emitEffect(Send{peer, c.voter.vote})
		}
		return nil
	}
	// A block of an earlier version is accepted only with its certificate, so no new one is executed under earlier rules.
	if version := proposal.GetBlock().GetHeader().GetVersion(); version != c.committee.GetVersion() {
		return fmt.Errorf("proposal has version %d, expected %d", version, c.committee.GetVersion())
	}
	if err := validateBlockForm(c.committee, proposal.GetBlock()); err != nil {
		return err
	}
	block, parent, err := c.verifyParent(proposal.GetBlock())
	if err != nil {
		return err
	}
	c.adoptQuorumCertificate(parent)
	if proposedView.round == 1 {
		if err := c.verifyTermStart(block.GetHeader(), parent.getView(), proposal.GetTimeoutCertificate()); err != nil {
			return err
		}
	}
	c.voter.proposedView, c.voter.proposedAt, c.termTimer.waitingSince = proposedView, c.now, c.now
	if len(c.voter.waiting) == maxWaitingProposals {
		c.voter.waiting = slices.Delete(c.voter.waiting, 0, 1)
	}
	c.voter.waiting = append(c.voter.waiting, waitingProposal{signing.HashBlockHeader(block.GetHeader()), block, parent})
	c.fetcher.pollUntil = 0
	c.storeWaitingProposals()
	return nil
}

// verifyTermStart checks the first block of a term: a quorum must have timed out in the previous term,
// none of them with a certificate above parentView. It enters the term.
func (c *Core) verifyTermStart(header *pb.BlockHeader, parentView view, certificate *pb.TimeoutCertificate) error {
	term := header.GetTerm()
	allowsParent := func(candidate *pb.TimeoutCertificate) bool {
		return candidate != nil && term > 0 && candidate.GetTerm() == term-1 && !getLockedView(candidate).isAfter(parentView)
	}
	if allowsParent(c.timeoutCertificate) {
		return nil
	}
	if !allowsParent(certificate) {
		return fmt.Errorf("first proposal of term %d has no timeout certificate that allows the parent view %v", term, parentView)
	}
	if err := verifyTimeoutCertificate(c.committee, certificate); err != nil {
		return err
	}
	c.adoptTimeoutCertificate(certificate)
	return nil
}

// storeWaitingProposals stores each waiting proposal whose parent is in the tree, if it carries the expected checkpoint.
func (c *Core) storeWaitingProposals() {
	c.voter.waiting = slices.DeleteFunc(c.voter.waiting, func(proposal waitingProposal) bool {
		header := proposal.block.GetHeader()
		parent := c.tree.find(proposal.parent.id)
		if parent == nil {
			return header.GetHeight()-1 <= c.tree.root.getHeight()
		}
		c.certifyNode(proposal.parent)
		if slices.ContainsFunc(c.tree.descendants, func(node *blockNode) bool { return node.getView() == getView(header) && node.id != proposal.id }) {
			return true // The replica may have voted for the other block before a restart.
		}
		c.reserveVote(proposal, parent)
		expected := c.findCheckpoint(parent, header.GetRound())
		if expected == nil && c.executor.isBusy() {
			return false
		}
		if expected != nil && proto.Equal(header.GetCheckpoint(), expected) {
			c.voter.candidate = c.storeBlock(proposal.id, proposal.block, parent)
		} else if expected != nil {
			c.config.Logger.Warn("refused a proposal whose checkpoint differs from the local one",
				"term", header.GetTerm(), "height", header.GetHeight(), "expected_checkpoint_height", expected.GetHeight())
		}
		return true
	})
}

// reserveVote starts the write that must precede a vote before the host executes the parent, so that both overlap.
// The proposal's certificates are verified, but its checkpoint is not. The write only keeps a restarted replica from
// voting in that view; the vote itself still needs the comparison of the checkpoint and the voting rule.
func (c *Core) reserveVote(proposal waitingProposal, parent *blockNode) {
	header := proposal.block.GetHeader()
	isNew := getView(header).isAfter(c.voter.votedView) && c.voter.reservedID != proposal.id
	if !isNew || c.voter.reservedView.isAfter(getView(header)) || header.GetRound() < firstCheckpointRound {
		return
	}
	// A vote on the end of the epoch also needs its last snapshot.
	if !c.canReserveView() || !c.isNextExecution(parent) || header.GetCheckpoint().GetEpochEnd() != nil {
		return
	}
	c.storeBlock(proposal.id, proposal.block, parent)
	c.voter.reservedView, c.voter.reservedID = getView(header), proposal.id
	c.voter.reservedToken = c.persistState()
}

// prepareSafetyFile follows a new certificate of the current term. The safety state names no block, so a follower that
// has voted for the certified one knows the state of its next vote, and can write the file before the proposal arrives.
func (c *Core) prepareSafetyFile() {
	hasVoted := c.voter.vote != nil && c.voter.votedID == c.highest.id
	if hasVoted && c.demand.ExpectsBlock && !c.isLeader() && c.canReserveView() {
		c.voter.reservedView = c.getNextView()
		c.emitEffect(PrepareSafetyFile{c.GetSafetyState()})
	}
}

// canReserveView reports false without a safety file, because only a vote may create one.
func (c *Core) canReserveView() bool {
	return c.recovery.isComplete && c.recovery.file.hasAllVotes() && !c.isTermAbandoned()
}

// getStoredView returns the view up to which a restarted replica must not vote.
func (c *Core) getStoredView() view { return maxView(c.voter.votedView, c.voter.reservedView) }

// advanceVoter applies the voting rule to the candidate, and starts the write that must precede the vote.
func (c *Core) advanceVoter() {
	node := c.voter.candidate
	if node == nil || !c.recovery.isComplete {
		return
	}
	c.voter.candidate = nil
	if c.isTermAbandoned() || !node.getView().isAfter(maxView(c.voter.votedView, c.highest.getView())) {
		return
	}
	c.voter.votedView, c.voter.votedID, c.voter.vote = node.getView(), node.id, nil
	if c.voter.reservedToken != 0 && c.voter.reservedID == node.id {
		c.voter.token = c.voter.reservedToken
		return
	}
	c.replaceAbsentFile(node.block.GetHeader().GetCheckpoint())
	c.voter.token = c.persistState()
}

// releaseVote signs and sends the vote if durableToken covers it.
func (c *Core) releaseVote(durableToken uint64, ballotDigest signing.Digest) *pb.BlockVote {
	if durableToken >= c.voter.reservedToken {
		c.voter.reservedToken = 0
	}
	if c.voter.token == 0 || durableToken < c.voter.token || c.isTermAbandoned() {
		return nil
	}
	c.voter.token, c.termTimer.waitingSince = 0, c.now
	c.voter.vote = signBallotVote(c.committee, c.config.Signer, c.voter.votedID, ballotDigest)
	if c.isLeader() {
		c.handleVote(c.config.Self, c.voter.vote.GetVote())
	} else {
		c.emitEffect(Send{c.getLeader(c.term), c.voter.vote})
	}
	return c.voter.vote.GetVote()
}

package consensus

import (
	"bytes"
	"time"

	pb "github.com/pilgrim-cloud/declog/proto/declog/v1"
	"github.com/pilgrim-cloud/declog/signing"
	"github.com/pilgrim-cloud/declog/validatorset"
)

const (
	// minEarlyCertificatePayloadBytes is the payload size from which executing a block takes longer than a broadcast.
	minEarlyCertificatePayloadBytes = 8 << 10
	// The leader verifies the other votes of a quorum while the last lastBatchVotes arrive.
	lastBatchVotes = 8
	// ignoredStragglerDivisor gives the fraction of the awaited validators for whose votes the leader does not wait.
	// It covers the default f, so that liars cannot lengthen the wait.
	ignoredStragglerDivisor = 12
	// stragglerWaitDivisor gives the fraction by which the wait for votes beyond the quorum can lengthen a round. A successful wait saves a decision
	// one round of about five, and lengthens each of the others.
	stragglerWaitDivisor = 4
	// A wait that times out adds waitFailureCost to proposer.waitDebt, and a successful one subtracts 1. Above half of maxWaitDebt,
	// the leader waits only in one of waitProbeRounds rounds.
	waitFailureCost, maxWaitDebt, waitProbeRounds = 2, 6, 16
)

// proposer holds the leader's latest proposal of the current term.
type proposer struct {
	// node is nil before the first proposal.
	node         *blockNode
	message      *pb.ConsensusMessage
	votes        collector
	proposedAt   time.Duration
	retransmitAt time.Duration
	// ballotDigests holds, by signer, the ballot that the signature in votes covers.
	ballotDigests []signing.Digest
	// voters holds the validators whose vote has arrived, valid or not, before or after the quorum.
	voters validatorset.Set
	// stragglerDeadline is the time until which a vote shows that its signer is worth waiting for.
	stragglerDeadline time.Duration
	// waitDeadline is zero until only votes delay the next proposal.
	waitDeadline time.Duration
	waitDebt     int
	// parentStragglerDeadline is stragglerDeadline of the previous proposal.
	parentStragglerDeadline time.Duration
	// lookaheadCheckpoint and isDeferring are described in lookahead.go.
	lookaheadCheckpoint *pb.Checkpoint
	isDeferring         bool
}

func (p *proposer) isCollecting() bool { return p.node != nil && p.node.certificate == nil }

// getNextView returns the view of the block that extends the highest certificate in the current term.
func (c *Core) getNextView() view { return c.highest.getView().getSuccessor(c.term) }

func (c *Core) advanceProposer() {
	if !c.isLeader() || !c.recovery.isComplete || c.isTermAbandoned() {
		return
	}
	if c.proposer.isCollecting() {
		c.retransmitProposal()
		return
	}
	nextView, parent := c.getNextView(), c.tree.tip
	if !nextView.isAfter(c.voter.votedView) || parent.id != c.highest.id {
		return
	}
	if c.proposer.node != nil && !c.checkDeadline(c.proposer.proposedAt+c.getProposalInterval(parent)) {
		return
	}
	if c.findNextCheckpoint() == nil || c.executor.isExecuting() || c.proposer.node != nil && c.isAwaitingStragglers() {
		return
	}
	c.emitEffect(BuildPayload{nextView.round})
}

// isAwaitingStragglers reports whether the next proposal should wait for more votes. A host sends its records ahead
// of its vote, and a decision needs those of more validators than a quorum: a short wait saves it a whole round.
// A validator that has missed every recent deadline is not awaited, because the wait would gain nothing. The proposal must follow a false result.
func (c *Core) isAwaitingStragglers() bool {
	awaitedCount := 0
	for index := range c.peers.states {
		if c.now < c.peers.states[index].awaitedUntil {
			awaitedCount++
		}
	}
	p := &c.proposer
	voterCount := p.voters.Count()
	lacksVoters := voterCount < awaitedCount-awaitedCount/ignoredStragglerDivisor
	if c.demand.IsCongested || lacksVoters && c.config.HasSingleCore {
		return !c.checkDeadline(p.stragglerDeadline)
	}
	if p.waitDeadline == 0 {
		p.waitDeadline = min(c.now+(c.now-p.proposedAt)/stragglerWaitDivisor, p.stragglerDeadline)
	}
	if lacksVoters && p.waitDebt > maxWaitDebt/2 && p.node.getView().round%waitProbeRounds != 0 {
		return false
	}
	lacksDeciders := lacksVoters || voterCount < awaitedCount && c.demand.LacksDeciders != nil && c.demand.LacksDeciders(p.voters)
	if lacksDeciders && !c.checkDeadline(p.waitDeadline) {
		return true
	}
	if lacksVoters {
		p.waitDebt = min(p.waitDebt+waitFailureCost, maxWaitDebt)
	} else {
		p.waitDebt = max(p.waitDebt-1, 0)
	}
	return false
}

// getProposalInterval returns the time between the proposal of parent and that of its child.
func (c *Core) getProposalInterval(parent *blockNode) time.Duration {
	if c.isIdle(parent) {
		return c.timers.idle
	}
	return c.config.BlockInterval
}

// isIdle reports whether nobody waits for the child of parent.
func (c *Core) isIdle(parent *blockNode) bool {
	// Followers can serve entries only once a proposal has brought them a certificate that covers those.
	publishedLogSize := parent.block.GetParentCertificate().GetHeader().GetCheckpoint().GetLogSize()
	logSize := max(c.executor.checkpoint.GetLogSize(), c.executor.speculatedCheckpoint.GetLogSize())
	return parent.getView().round > firstCheckpointRound && logSize <= publishedLogSize && !c.demand.HasWork
}

// Propose answers a BuildPayload effect, and returns the block ID. It broadcasts before the block is durable. That cannot cause equivocation,
// because start-up recovery skips the view whatever the disk holds.
func (c *Core) Propose(payload []byte) signing.Digest {
	proposedView, parent := c.getNextView(), c.tree.tip
	checkpoint := c.findNextCheckpoint()
	payloadDigest, parentID := signing.HashPayload(payload), parent.id
	header := &pb.BlockHeader{
		Version:       c.committee.GetVersion(),
		Epoch:         c.committee.Epoch,
		Term:          proposedView.term,
		Round:         proposedView.round,
		Height:        parent.getHeight() + 1,
		ParentId:      parentID[:],
		PayloadDigest: payloadDigest[:],
		Checkpoint:    checkpoint,
	}
	id := signing.HashBlockHeader(header)
	block := &pb.Block{Header: header, ParentCertificate: c.highest.certificate, Payload: payload}
	proposal := &pb.BlockProposal{Block: block, TimeoutCertificate: c.timeoutCertificate}
	message := &pb.ConsensusMessage{Body: &pb.ConsensusMessage_Proposal{Proposal: proposal}}
	c.emitEffect(Broadcast{message})
	c.endDeferral()

	c.proposer = proposer{
		node:                    c.storeBlock(id, block, parent),
		message:                 message,
		ballotDigests:           make([]signing.Digest, c.committee.GetSize()),
		votes:                   collector{claims: c.proposer.votes.claims},
		proposedAt:              c.now,
		waitDebt:                c.proposer.waitDebt,
		parentStragglerDeadline: c.proposer.stragglerDeadline,
		retransmitAt:            c.now + c.timers.retransmit,
	}
	c.voter.waiting = append(c.voter.waiting, waitingProposal{id, block, c.highest})
	c.storeWaitingProposals()
	c.advanceVoter()
	return id
}

func (c *Core) retransmitProposal() {
	if c.checkPeriod(&c.proposer.retransmitAt, c.timers.retransmit) {
		c.sendToOthers(c.proposer.votes.signers, c.proposer.message)
	}
}

func (c *Core) handleVote(signer int, vote *pb.BlockVote) {
	p := &c.proposer
	isCurrent := p.node != nil && bytes.Equal(vote.GetBlockId(), p.node.id[:])
	isForParent := p.node != nil && bytes.Equal(vote.GetBlockId(), p.node.block.GetHeader().GetParentId())
	if isCurrent && (p.isCollecting() || c.now <= p.stragglerDeadline) || isForParent && c.now <= p.parentStragglerDeadline {
		c.peers.states[signer].awaitedUntil = c.now + c.timers.leader
	}
	if !isCurrent {
		return
	}
	p.voters.Add(signer)
	ballotDigest, _ := signing.DecodeDigest(vote.GetBallotDigest()) // The zero digest names no ballot.
	if !p.isCollecting() || !c.collectSignature(&p.votes, signer, c.committee.BuildBallotVoteMessage(p.node.id, ballotDigest), vote.GetSignature()) {
		return
	}
	if quorumSize := c.committee.GetQuorumSize(); p.votes.verified.Count() <= 1 && quorumSize > 2*lastBatchVotes {
		c.verifyThreshold(&p.votes, quorumSize-lastBatchVotes)
	}
	if p.ballotDigests[signer] = ballotDigest; c.verifyThreshold(&p.votes, c.committee.GetQuorumSize()) {
		certificate := p.buildCertificate()
		p.stragglerDeadline = c.now + min(c.now-p.proposedAt, c.timers.grace)
		if p.isDeferring = c.canDeferFinality(); c.shouldAnnounceCertificate() {
			c.emitEffect(Broadcast{wrapCertificates(&pb.CertificateSet{HighestCertificate: certificate}, nil)})
		}
		c.adoptQuorumCertificate(certifiedBlock{id: p.node.id, certificate: certificate})
	}
}

func (p *proposer) buildCertificate() *pb.QuorumCertificate {
	certificate := &pb.QuorumCertificate{Header: p.node.block.GetHeader(), Signers: p.votes.signers.Encode()}
	for signer := range p.votes.signers.All() {
		certificate.Signatures = append(certificate.Signatures, p.votes.claims[signer].Signature...)
		certificate.BallotDigests = append(certificate.BallotDigests, p.ballotDigests[signer][:]...)
	}
	return certificate
}

// shouldAnnounceCertificate reports whether the certificate of the latest proposal is worth a broadcast ahead of the next one.
// The followers then execute a large block while the leader does, and clients do not wait for a proposal that is far off.
// In a round that is much longer than the block interval, the next proposal follows at once and CPU time may be short.
// A leader that has executed the block ahead proposes at once too, and saves the message.
func (c *Core) shouldAnnounceCertificate() bool {
	p := &c.proposer
	block, spareTime := p.node.block, p.proposedAt+c.getProposalInterval(p.node)-c.now
	if p.isDeferring && spareTime <= 0 && c.demand.HasRecords && !c.demand.IsCongested {
		return false
	}
	isLarge := len(block.GetPayload()) >= minEarlyCertificatePayloadBytes
	hasReceipts := block.GetHeader().GetCheckpoint().GetLogSize() > block.GetParentCertificate().GetHeader().GetCheckpoint().GetLogSize()
	return spareTime > c.config.BlockInterval || hasReceipts && spareTime > -c.config.BlockInterval/2 || isLarge && !c.config.HasSingleCore
}

package consensus

import (
	"bytes"
	"fmt"
	"time"

	pb "github.com/pilgrim-cloud/declog/proto/declog/v1"
	"github.com/pilgrim-cloud/declog/signing"
	"github.com/pilgrim-cloud/declog/validatorset"
)

// recovery is the exchange that follows every start, because a replica cannot tell whether its disk is current.
// Until it is complete, the replica signs nothing.
type recovery struct {
	// recovered holds those of replied that had completed their own recovery.
	replied, recovered validatorset.Set
	// witnesses holds those of replied that have forgotten no vote.
	witnesses validatorset.Set
	// file changes only from fileAbsent. fileCertificate is the highest one that the file had at the start.
	file            safetyFileState
	fileCertificate certifiedBlock
	// minHeight and minHeightError are the arguments of SetMinHeight.
	minHeight      uint64
	minHeightError error
	// trustedHeight is the argument of DistrustMinHeightAbove, or nil.
	trustedHeight *uint64
	retransmitAt  time.Duration
	// interval doubles up to the retransmission interval, because the first request precedes the connections.
	interval   time.Duration
	isComplete bool
	// isJointStart reports that a quorum of the replies, with the replica itself, came from recovering validators.
	isJointStart bool
	// quorumAwaitedUntil belongs to getComplaintThreshold, and is 0 until that first waits.
	quorumAwaitedUntil time.Duration
	// skippedView is the highest view in which the replica may have voted or proposed before it started.
	skippedView view
	hasCaughtUp bool
	// recoveredHeight is the certified height at which recovery completed.
	recoveredHeight uint64
}

// Restore loads what the host stored before a restart, and finalizes again what that proves final.
// Each block follows its parent, in this call or an earlier one. Orphans, duplicates and holes are possible.
// state may be old or nil, and is the same in each call.
// The signatures were verified before they were stored, and are not verified again.
// Blocks and state of another epoch are ignored.
func (c *Core) Restore(blocks []*pb.Block, state *pb.SafetyState) {
	for _, block := range blocks {
		if block.GetHeader().GetEpoch() == c.committee.Epoch {
			c.restoreBlock(block)
		}
	}
	c.restoreState(state)
	c.certifyNode(c.highest)
}

func (c *Core) restoreState(state *pb.SafetyState) {
	if state.GetEpoch() != c.committee.Epoch {
		return
	}
	c.hasStoredTrusted = c.hasStoredTrusted || len(state.GetTrustedCheckpoints()) > 0
	certificates := state.GetCertificates()
	c.adoptQuorumCertificate(identifyCertificate(c.committee, certificates.GetHighestCertificate()))
	c.adoptTimeoutCertificate(certificates.GetTimeoutCertificate())
	c.adoptComplaintCertificate(certificates.GetComplaintCertificate())
	c.voter.votedView = maxView(c.voter.votedView, getView(state.GetVotedView()))
}

func (c *Core) restoreBlock(block *pb.Block) {
	certified := identifyCertificate(c.committee, block.GetParentCertificate())
	c.adoptQuorumCertificate(certified)
	id := signing.HashBlockHeader(block.GetHeader())
	if parent := c.tree.find(certified.id); parent != nil && c.tree.find(id) == nil {
		c.tree.insert(id, block, parent)
	}
}

// InstallSnapshot continues from base, after the host has replaced its state with a certified snapshot,
// or has completed RollBack.
func (c *Core) InstallSnapshot(now time.Duration, base Base) {
	c.now = now
	stored := c.tree.descendants
	c.setBase(base)
	c.dropTrusted(base.Checkpoint.GetLogSize())
	for _, node := range stored {
		c.restoreBlock(node.block)
	}
	c.certifyNode(c.highest)
	c.fetcher = fetcher{cursor: c.fetcher.cursor, window: c.fetcher.window}
	c.storeWaitingProposals()
}

func (c *Core) advanceRecovery() {
	r := &c.recovery
	if !r.isComplete && decideRecovery(c.getRecoveryFacts()) == maySign {
		c.completeRecovery()
	}
	if r.isComplete {
		r.hasCaughtUp = r.hasCaughtUp || c.isCaughtUp()
	} else if c.checkPeriod(&r.retransmitAt, r.getNextInterval(c.timers)) {
		r.interval = r.getNextInterval(c.timers)
		switch {
		case c.config.IsReadOnly: // CheckReadOnlyPeers needs recent replies.
			c.requestCertificates(validatorset.Set{})
		case r.replied.Count()+1 < c.committee.GetQuorumSize():
			c.requestCertificates(r.replied)
		default: // The replies of recovering peers can still change.
			c.requestCertificates(r.recovered)
		}
	}
}

func (c *Core) requestCertificates(excluded validatorset.Set) {
	request := &pb.RecoveryRequest{Nonce: c.config.Nonce[:]}
	c.sendToOthers(excluded, &pb.ConsensusMessage{Body: &pb.ConsensusMessage_RecoveryRequest{RecoveryRequest: request}})
}

func (r *recovery) getNextInterval(t timers) time.Duration {
	return min(max(2*r.interval, t.retransmit/8), t.retransmit)
}

// completeRecovery bounds the views in which the replica may have voted, from the merged certificates of a quorum.
// A vote in round r implies that a quorum durably holds the certificate of round r-2, and a vote in round 1 that a
// quorum durably abandoned the previous term. One member of that quorum is among those that replied.
func (c *Core) completeRecovery() {
	skipped := c.getNextView().getSuccessor(c.term)
	if c.isTermAbandoned() {
		skipped = view{term: c.term + 1, round: 1}
	}
	c.voter.votedView = maxView(c.voter.votedView, skipped)
	c.recovery.isComplete, c.recovery.skippedView = true, c.voter.votedView
	c.recovery.isJointStart = c.recovery.replied.Subtract(c.recovery.recovered).Count()+1 >= c.committee.GetQuorumSize()
	c.recovery.recoveredHeight = c.getCertifiedHeight()
	c.restartTermTimer()
	c.config.Logger.Info("completed start-up recovery", "term", c.term, "certified_height", c.highest.getHeight(),
		"skipped_term", c.voter.votedView.term, "skipped_round", c.voter.votedView.round)
}

func (c *Core) handleRecoveryRequest(peer int, request *pb.RecoveryRequest) error {
	if nonceBytes := len(request.GetNonce()); nonceBytes != len(c.config.Nonce) {
		return fmt.Errorf("recovery nonce has %d bytes, expected %d", nonceBytes, len(c.config.Nonce))
	}
	c.sendCertificates(peer, request.GetNonce())
	return nil
}

func (c *Core) handleCertificateUpdate(peer int, update *pb.CertificateUpdate) error {
	if err := c.mergeCertificates(update.GetCertificates()); err != nil {
		return err
	}
	if bytes.Equal(update.GetNonce(), c.config.Nonce[:]) {
		if c.peers.states[peer].readOnlyUntil = 0; update.GetIsReadOnly() {
			c.peers.states[peer].readOnlyUntil = c.now + c.timers.getProgressTimeout()
		}
		if update.GetIsWitness() {
			c.recovery.witnesses.Add(peer)
		}
		if c.recovery.replied.Add(peer); update.GetIsRecovered() {
			c.recovery.recovered.Add(peer)
		}
	}
	return nil
}

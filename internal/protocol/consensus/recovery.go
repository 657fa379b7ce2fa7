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
	watermark          Watermark
	retransmitAt       time.Duration
	// interval doubles up to the retransmission interval, because the first request precedes the connections.
	interval   time.Duration
	isComplete bool
	// skippedView is the highest view in which the replica may have voted or proposed before it started.
	skippedView view
	hasCaughtUp bool
}

// Watermark is what the host knows of earlier runs from outside its data directory. The zero value requires nothing.
type Watermark struct {
	// Height is that of a block that was finalized. Without a certificate as high, more than t disks have lost data.
	Height uint64
	// IsIncomplete means that a record which may have a greater height has not been read.
	IsIncomplete bool
}

// SetWatermark keeps recovery from completing below watermark. The first call must precede the first Tick.
func (c *Core) SetWatermark(watermark Watermark) { c.recovery.watermark = watermark }

// CheckWatermark returns an error if a quorum has replied, and the certified height is below the watermark.
// isFinal reports that all validators have replied.
func (c *Core) CheckWatermark() (isFinal bool, err error) {
	r, height := &c.recovery, max(c.highest.getHeight(), c.committee.Origin.GetHeight(), c.tree.root.getHeight())
	if r.isComplete || r.replied.Count()+1 < c.committee.GetQuorumSize() || height >= r.watermark.Height {
		return false, nil
	}
	return r.replied.Count()+1 == c.committee.GetSize(), fmt.Errorf("this validator has seen block %d finalized, but the disks of %d validators end at block %d",
		r.watermark.Height, r.replied.Count()+1, height)
}

// isWatermarkReached does not wait for an unread record if more than t peers, and so an honest one, have passed this check.
func (c *Core) isWatermarkReached() bool {
	_, err := c.CheckWatermark()
	return err == nil && (!c.recovery.watermark.IsIncomplete || c.recovery.recovered.Count() > c.committee.GetFaultTolerance())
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
	if state.GetEpoch() != c.committee.Epoch {
		return
	}
	certificates := state.GetCertificates()
	c.adoptQuorumCertificate(identifyCertificate(c.committee, certificates.GetHighestCertificate()))
	c.certifyNode(c.highest)
	c.adoptTimeoutCertificate(certificates.GetTimeoutCertificate())
	c.adoptComplaintCertificate(certificates.GetComplaintCertificate())
	c.voter.votedView = getView(state.GetVotedView())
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
	for _, node := range stored {
		c.restoreBlock(node.block)
	}
	c.certifyNode(c.highest)
	c.fetcher = fetcher{cursor: c.fetcher.cursor}
	c.storeWaitingProposals()
}

func (c *Core) advanceRecovery() {
	r := &c.recovery
	answered := r.replied
	if !r.isComplete && r.replied.Count()+1 >= c.committee.GetQuorumSize() {
		if answered = r.recovered; c.isWatermarkReached() {
			c.completeRecovery()
		}
	}
	if r.isComplete {
		r.hasCaughtUp = r.hasCaughtUp || c.isCaughtUp()
	} else if c.checkPeriod(&r.retransmitAt, r.getNextInterval(c.timers)) {
		r.interval = r.getNextInterval(c.timers)
		request := &pb.RecoveryRequest{Nonce: c.config.Nonce[:]}
		c.sendToOthers(answered, &pb.ConsensusMessage{Body: &pb.ConsensusMessage_RecoveryRequest{RecoveryRequest: request}})
	}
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
		if c.recovery.replied.Add(peer); update.GetIsRecovered() {
			c.recovery.recovered.Add(peer)
		}
	}
	return nil
}

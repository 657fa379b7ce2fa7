package consensus

import (
	"bytes"
	"fmt"
	"time"

	pb "github.com/pilgrim-cloud/declog/proto/declog/v1"
	"github.com/pilgrim-cloud/declog/validatorset"
)

// This file detects a second history, which takes more faults than the committee tolerates.
//
//	View of the conflicting certificate   The replica
//	After the root's                      Halts, because a snapshot of that chain would otherwise replace its history
//	Not after the root's                  Reports it in CheckFork until its own chain advances. A liar that has kept
//	                                      certificates of a dropped chain could otherwise halt a working log
//
// The holder of the later views may have deleted the blocks and hashes with which to compare. A count needs neither: a quorum
// has voted in each certified view, so at most N - quorum recovered validators and f liars can deny a vote in it.

// finalizesParent reports whether a certificate of header finalizes its parent.
func finalizesParent(header *pb.BlockHeader) bool { return header.GetRound() > 1 }

// haltIfForked halts the Core if the certified header has a later view than the root and finalizes a chain without it.
// It reports whether it does.
func (c *Core) haltIfForked(header *pb.BlockHeader) bool {
	root, parentHeight := c.tree.root, header.GetHeight()-1
	if !finalizesParent(header) || parentHeight > root.getHeight() || bytes.Equal(header.GetParentId(), root.id[:]) {
		return false
	}
	if !getView(header).isAfter(root.getView()) {
		if parentHeight == root.getHeight() {
			c.RecordFork(newForkError(parentHeight))
		}
		return false
	}
	if !c.hasDiverged {
		c.hasDiverged = true
		c.emitEffect(Halt{newForkError(root.getHeight())})
	}
	return true
}

func newForkError(height uint64) error {
	return fmt.Errorf("%w without this validator's finalized block %d", ErrForked, height)
}

// RecordFork makes CheckFork return cause, which wraps ErrForked, until the chain advances.
func (c *Core) RecordFork(cause error) {
	if c.forkError == nil {
		c.forkError, c.forkProvedAt = cause, c.now
		c.config.Logger.Error("a peer has another history", "error", c.forkError)
	}
}

// CheckFork returns ErrForked if a peer has proved a second history, and the replica's own has not advanced since.
func (c *Core) CheckFork() error {
	if c.now < c.forkProvedAt+c.timers.getProgressTimeout() {
		return nil
	}
	return c.forkError
}

// findRootProof returns a certificate that finalizes the root, or nil.
func (c *Core) findRootProof() *pb.QuorumCertificate {
	for _, node := range c.tree.descendants {
		if node.parent == c.tree.root && finalizesParent(node.certificate.GetHeader()) {
			return node.certificate
		}
	}
	return nil
}

// compareRootProof records a fork if the root proof of a block request finalizes a block that is not in the replica's history.
// finalized holds the replica's blocks from the request's first height.
func (c *Core) compareRootProof(request *pb.BlockRequest, finalized []*pb.Block) {
	ownHeight, ownID := c.tree.root.getHeight(), c.tree.root.id[:]
	if len(finalized) > 0 {
		ownHeight, ownID = finalized[0].GetHeader().GetHeight()-1, finalized[0].GetHeader().GetParentId()
	}
	header := request.GetRootProof().GetHeader()
	isConflicting := finalizesParent(header) && header.GetHeight()-1 == ownHeight && !bytes.Equal(header.GetParentId(), ownID)
	if isConflicting && c.forkError == nil && c.committee.VerifyCertificate(request.GetRootProof()) == nil {
		c.RecordFork(newForkError(ownHeight))
	}
}

// missedViewReports holds the validators that have voted neither in the certified view nor later.
type missedViewReports struct {
	view      view
	reporters validatorset.Set
	reportAt  time.Duration
}

// reportMissedView precedes the download of a snapshot, whose comparison with the replica's log can end the process.
func (c *Core) reportMissedView() {
	missed, isStalled := c.highest.getView(), !c.isCaughtUp() || c.fetcher.unsuccessfulCount >= snapshotRequestCount
	if isStalled && c.recovery.isComplete && missed.isAfter(c.voter.votedView) && c.checkPeriod(&c.missedViews.reportAt, c.timers.leader) {
		c.emitEffect(Broadcast{&pb.ConsensusMessage{Body: &pb.ConsensusMessage_MissedView{MissedView: missed.encode()}}})
		c.handleMissedView(c.config.Self, missed)
	}
}

// handleMissedView records a fork once so many validators deny a vote in the highest certified view that a signer has recovered without it.
func (c *Core) handleMissedView(reporter int, missed view) {
	reports := &c.missedViews
	if missed != c.highest.getView() {
		return
	}
	if reports.view != missed {
		reports.view, reports.reporters = missed, validatorset.Set{}
	}
	if reports.reporters.Add(reporter); reports.reporters.Count() >= c.getBlockingCount() {
		c.RecordFork(fmt.Errorf("%w: %d validators have continued the log without the certified block %d", ErrForked, reports.reporters.Count(), c.highest.getHeight()))
	}
}

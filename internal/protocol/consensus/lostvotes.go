package consensus

import (
	"fmt"
	"math"

	pb "github.com/pilgrim-cloud/declog/proto/declog/v1"
)

// A restore of more than t disks may drop blocks without entries. The log then continues only in terms after those blocks,
// so that views order the certificates of both chains.

// VotePosition holds the epoch and term of a vote, and the term and round of the voter's highest certificate at that time.
// Positions increase lexicographically. Every replica has reached the zero value.
type VotePosition [4]uint64

func newVotePosition(epoch, term uint64, certified view) VotePosition {
	return VotePosition{epoch, term, certified.term, certified.round}
}

func (p VotePosition) getEpoch() uint64 { return p[0] }

func (p VotePosition) getTerm() uint64 { return p[1] }

func (p VotePosition) getCertifiedView() view { return view{term: p[2], round: p[3]} }

// GetVotePositions returns the position of the vote that waits for p as entryVote, if its checkpoint has more entries
// than its parent's or ends the epoch. lastVote has only the epoch and the last certified term. It is zero for the votes
// before firstCheckpointRound, so that a term's first vote on entries waits for one write of the watermark instead of two.
func (p Persist) GetVotePositions() (entryVote, lastVote VotePosition) {
	parent, voted := p.State.GetCertificates().GetHighestCertificate().GetHeader(), getView(p.State.GetVotedView())
	isNewCheckpoint := voted.round >= firstCheckpointRound
	if isNewCheckpoint || p.VotedCheckpoint == nil {
		lastVote = newVotePosition(p.State.GetEpoch(), parent.GetTerm(), view{})
	}
	if isNewCheckpoint && p.VotedCheckpoint.GetLogSize() > parent.GetCheckpoint().GetLogSize() || p.VotedCheckpoint.GetEpochEnd() != nil {
		entryVote = newVotePosition(p.State.GetEpoch(), voted.term, getView(parent))
	}
	return entryVote, lastVote
}

// hasReachedVote reports whether the replica has the certificates with which it voted at position, or later ones.
// The views that completeRecovery skips then include that of the vote.
func (c *Core) hasReachedVote(position VotePosition) bool {
	if position.getEpoch() != c.committee.Epoch {
		return position.getEpoch() < c.committee.Epoch
	}
	return position.getTerm() <= c.term && !position.getCertifiedView().isAfter(c.highest.getView())
}

// coversWatermark compares views too, because the empty blocks of a dropped chain can have any height.
func (c *Core) coversWatermark() bool {
	w := &c.recovery.watermark
	return c.getCertifiedHeight() >= w.Height && c.hasReachedVote(w.EntryVote) && !c.lacksCertifiedEntries()
}

// lacksCertifiedEntries reports that the highest certificate belongs to a dropped chain, which has later views if a term was repeated.
// In one history, no checkpoint has fewer entries than a lower one.
func (c *Core) lacksCertifiedEntries() bool {
	w, checkpoint := &c.recovery.watermark, c.highest.certificate.GetHeader().GetCheckpoint()
	return checkpoint.GetHeight() >= w.Height && checkpoint.GetLogSize() < w.LogSize || c.contradictsLargestCheckpoint()
}

// contradictsLargestCheckpoint reports that the highest certificate has fewer entries than largestCheckpoint, and is of another history.
// In one history it has fewer only if its block is above largestCheckpoint and repeats a checkpoint below it, as in a term's first rounds.
func (c *Core) contradictsLargestCheckpoint() bool {
	largest, checkpoint := c.recovery.largestCheckpoint, c.highest.certificate.GetHeader().GetCheckpoint()
	mayExtendLargest := checkpoint.GetHeight() < largest.GetHeight() && largest.GetHeight() < c.highest.getHeight()
	return checkpoint.GetLogSize() < largest.GetLogSize() && !mayExtendLargest
}

// mergeLargestCheckpoint takes the certificate of a recovery reply, which mergeCertificates ignores if its view is not the latest.
func (c *Core) mergeLargestCheckpoint(certificate *pb.QuorumCertificate) error {
	if c.recovery.isComplete || certificate.GetHeader().GetCheckpoint().GetLogSize() <= c.recovery.largestCheckpoint.GetLogSize() {
		return nil
	}
	certified, err := c.verifyCertificate(certificate)
	if err == nil {
		c.adoptLargestCheckpoint(certified)
	}
	return err
}

func (c *Core) adoptLargestCheckpoint(certified certifiedBlock) {
	if checkpoint := certified.certificate.GetHeader().GetCheckpoint(); checkpoint.GetLogSize() > c.recovery.largestCheckpoint.GetLogSize() {
		c.recovery.largestCheckpoint = checkpoint
	}
}

// skipDroppedTerms extends skipped, the bound that the certificates give, to the term of the last recorded vote.
// With at most t old disks that changes nothing. A term with a skipped view cannot continue without its dropped certificates.
func (c *Core) skipDroppedTerms(skipped view) view {
	lastVote := c.recovery.watermark.LastVote
	if lastVote.getEpoch() != c.committee.Epoch || lastVote.getTerm() <= skipped.term {
		return skipped
	}
	c.recovery.minTerm = lastVote.getTerm() + 1
	return view{term: lastVote.getTerm(), round: math.MaxUint64}
}

// isSkippingTerm reports that the replica only helps to end the current term, because it has dropped a vote of that or a later one.
func (c *Core) isSkippingTerm() bool { return c.term < c.recovery.minTerm }

// mayLackVotedCertificate reports that the replica has recovered without an intact record, and has not voted since.
// It may have forgotten the parent certificate of a vote that a leader still holds, and that witnesses can yet join.
func (c *Core) mayLackVotedCertificate() bool {
	return c.recovery.minRecordHeight > 0 && c.voter.votedView == c.recovery.skippedView
}

// isAwaitingPeerTimeouts delays the timeout of such a replica until it has merged those of a blocking set.
// If its forgotten vote is ever certified, that set has an honest signer, which voted before it abandoned the term.
func (c *Core) isAwaitingPeerTimeouts() bool {
	return c.mayLackVotedCertificate() && c.pacemaker.timeouts.signers.Count() < c.getBlockingCount()
}

// CheckFirstVote returns an error while the replica depends on the timeouts of its peers to end a term.
func (c *Core) CheckFirstVote() error {
	if !c.mayLackVotedCertificate() {
		return nil
	}
	return fmt.Errorf("it has not voted since it started without an intact watermark; until then a change of the leader needs %d other validators that have one", c.getBlockingCount())
}

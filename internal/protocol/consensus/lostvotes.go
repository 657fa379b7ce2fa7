package consensus

// A restore of all disks may drop blocks without entries. The log then continues only in terms after those blocks,
// so that views order all certificates that were ever signed, and no view is signed twice.

// VotePosition holds the epoch and term of a vote, and the term and round of the voter's highest certificate at that time.
// Positions increase lexicographically. Every replica has reached the zero value.
type VotePosition [4]uint64

func newVotePosition(epoch, term uint64, certified view) VotePosition {
	return VotePosition{epoch, term, certified.term, certified.round}
}

func (p VotePosition) getEpoch() uint64 { return p[0] }

func (p VotePosition) getTerm() uint64 { return p[1] }

func (p VotePosition) getCertifiedView() view { return view{term: p[2], round: p[3]} }

// GetVotePositions returns the position of the vote that waits for p, or zero, as lastVote.
// entryVote equals it if the voted checkpoint has more entries than its parent's, or ends the epoch.
func (p Persist) GetVotePositions() (entryVote, lastVote VotePosition) {
	if p.VotedCheckpoint == nil {
		return entryVote, lastVote
	}
	parent := p.State.GetCertificates().GetHighestCertificate().GetHeader()
	lastVote = newVotePosition(p.State.GetEpoch(), p.State.GetVotedView().GetTerm(), getView(parent))
	isNewCheckpoint := p.State.GetVotedView().GetRound() >= firstCheckpointRound
	if isNewCheckpoint && p.VotedCheckpoint.GetLogSize() > parent.GetCheckpoint().GetLogSize() || p.VotedCheckpoint.GetEpochEnd() != nil {
		entryVote = lastVote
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

// coversEntries compares views too, because the empty blocks of a dropped chain can have any height.
func (c *Core) coversEntries() bool {
	return c.getCertifiedHeight() >= c.recovery.watermark.Height && c.hasReachedVote(c.recovery.watermark.EntryVote)
}

func (c *Core) coversWatermark() bool {
	return c.coversEntries() && c.hasReachedVote(c.recovery.watermark.LastVote)
}

func (c *Core) lacksOnlyEmptyBlocks() bool {
	lastVote := c.recovery.watermark.LastVote
	return c.coversEntries() && !c.hasReachedVote(lastVote) && lastVote.getEpoch() == c.committee.Epoch
}

// mayDropEmptyBlocks reports that no validator has the blocks of the replica's last votes; one that had finalized them could not rejoin.
// It first gives the others time to certify a later view, in case only this replica's disk is old.
func (c *Core) mayDropEmptyBlocks() bool {
	r := &c.recovery
	return c.lacksOnlyEmptyBlocks() && !r.watermark.IsIncomplete && c.haveAllReplied() && c.checkDeadline(r.repliedAt+c.timers.stable/2)
}

// isSkippingTerm reports that the replica only helps to end the current term, because it has dropped a vote of that or a later one.
func (c *Core) isSkippingTerm() bool { return c.term < c.recovery.minTerm }

// isRecovered is false during skipped terms, in which a peer without a watermark must not begin to vote.
func (c *Core) isRecovered() bool { return c.recovery.isComplete && !c.isSkippingTerm() }

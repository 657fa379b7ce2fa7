package consensus

import "fmt"

// Watermark is what the host knows of earlier runs from outside its data directory. The zero value requires nothing.
type Watermark struct {
	// Height is that of a checkpoint that the replica has signed or served. The block below it is finalized.
	Height uint64
	// LogSize is that of a certified checkpoint at or below Height.
	LogSize uint64
	// EntryVote is the replica's last vote on new entries or on the end of an epoch, and LastVote has the last certified term that it recorded.
	EntryVote, LastVote VotePosition
	// IsIncomplete means that a record which may have a greater height has not been read.
	IsIncomplete bool
	Local        LocalRecord
	// IsReadOnly means that Height is unreachable, so that this run signs nothing.
	IsReadOnly bool
}

// LocalRecord is the state of the one record that is never restored from a backup.
type LocalRecord int

const (
	// RecordPresent covers every checkpoint that the replica has signed.
	RecordPresent LocalRecord = iota
	// RecordAssumed counts as RecordPresent without proof: an operator has declared the first start,
	// or the data is of an earlier release that wrote no record.
	RecordAssumed
	// RecordMissing means that the replica may have signed anything, also the end of this epoch.
	RecordMissing
	// RecordCorrupt proves no height, but the record and the data exist, so the host was not reinstalled.
	RecordCorrupt
	// RecordEpochsOnly means that the record is corrupt, but Height covers each end of an epoch that the replica has signed.
	RecordEpochsOnly
	// RecordLowerBound is a record of an earlier release that may be stale or another validator's. Height proves no upper bound.
	RecordLowerBound
)

func (w Watermark) hasRecord() bool { return w.Local == RecordPresent || w.Local == RecordAssumed }

// GetMinRecord returns the lowest checkpoint height that may replace a missing or corrupt local record after recovery.
// The certificates of recovery only bound what the replica has signed in this epoch, and checkpoints trail them.
// A checkpoint above them covers all that, and also proves that the epoch had not ended. vote bounds the lost votes.
func (c *Core) GetMinRecord() (height uint64, vote VotePosition) {
	return c.recovery.minRecordHeight, c.recovery.minRecordVote
}

// SetWatermark keeps recovery from completing below watermark. The first call must precede the first Tick.
func (c *Core) SetWatermark(watermark Watermark) { c.recovery.watermark = watermark }

// CheckWatermark returns an error if a quorum has replied, and its certificates are below the watermark.
// isFinal reports that no validator has the rest.
func (c *Core) CheckWatermark() (isFinal bool, err error) {
	r, height := &c.recovery, c.getCertifiedHeight()
	if !c.isRecoveringWithQuorum() || c.coversWatermark() {
		return false, nil
	}
	// A later committee may yet deliver its epochs. And if the replica's lost disk had the only certificate
	// of the last block, the others need time to certify another one.
	timeout := c.timers.stable
	if height+1 >= r.watermark.Height {
		timeout *= 2
	}
	isFinal = c.haveAllReplied() && c.now >= r.repliedAt+timeout
	if c.lacksCertifiedEntries() {
		return isFinal, fmt.Errorf("this validator has seen %d entries certified, but the disks of %d validators end at a later block with %d entries",
			max(r.watermark.LogSize, r.largestCheckpoint.GetLogSize()), r.replied.Count()+1, c.highest.certificate.GetHeader().GetCheckpoint().GetLogSize())
	}
	if height >= r.watermark.Height {
		return isFinal, fmt.Errorf("this validator has voted on entries in term %d of epoch %d, but the disks of %d validators end before that vote",
			r.watermark.EntryVote.getTerm(), r.watermark.EntryVote.getEpoch(), r.replied.Count()+1)
	}
	return isFinal, fmt.Errorf("this validator has seen block %d certified, but the disks of %d validators end at block %d",
		r.watermark.Height, r.replied.Count()+1, height)
}

// CheckWitnesses returns an error if a quorum has replied, but too few of it would know that this epoch has ended.
// After growth, a whole quorum of an earlier committee is within the tolerated number of lost hosts.
// So the witnesses must share an honest validator with the quorum that would have signed the end.
func (c *Core) CheckWitnesses() error {
	required, witnesses := c.committee.GetQuorumSize(), c.recovery.witnesses
	// The last f replies may never arrive, so from then on tolerate f liars instead of t.
	if c.recovery.replied.Count()+1+c.config.ByzantineCount >= c.committee.GetSize() {
		required = min(required, c.getBlockingCount())
	}
	if c.isWitness() {
		// A replica without an intact record also relies on the witnesses to remember entries, which these do not.
		witnesses = witnesses.Union(c.recovery.epochWitnesses)
		witnesses.Add(c.config.Self)
	}
	if !c.isRecoveringWithQuorum() || witnesses.Count() >= required {
		return nil
	}
	return fmt.Errorf("%d validators with a watermark confirm epoch %d, expected %d", witnesses.Count(), c.committee.Epoch, required)
}

// CheckReadOnlyPeers returns an error if the validators that have not recently reported to be read-only could form
// a quorum with f liars. The replica itself must be read-only.
func (c *Core) CheckReadOnlyPeers() error {
	readOnlyCount := 1
	for _, state := range c.peers.states {
		if c.now < state.readOnlyUntil {
			readOnlyCount++
		}
	}
	if required := c.getBlockingCount(); readOnlyCount < required {
		return fmt.Errorf("%d validators are known to be read-only, expected at least %d, so the others may have later entries", readOnlyCount, required)
	}
	return nil
}

// getBlockingCount returns the size of a set that shares an honest validator with every quorum.
func (c *Core) getBlockingCount() int {
	return c.committee.GetSize() - c.committee.GetQuorumSize() + 1 + c.config.ByzantineCount
}

func (c *Core) getCertifiedHeight() uint64 {
	return max(c.highest.getHeight(), c.committee.Origin.GetHeight(), c.tree.root.getHeight())
}

func (c *Core) isRecoveringWithQuorum() bool {
	return !c.recovery.isComplete && c.recovery.replied.Count()+1 >= c.committee.GetQuorumSize()
}

func (c *Core) haveAllReplied() bool { return c.recovery.replied.Count()+1 == c.committee.GetSize() }

// isWitness reports that the replica would know if it had signed the end of this epoch.
// With RecordLowerBound, it learns that from a blocking set of witnesses, which has an honest signer of each certificate.
func (c *Core) isWitness() bool {
	r := &c.recovery
	isConfirmed := r.watermark.Local == RecordLowerBound && r.witnesses.Count() >= c.getBlockingCount()
	return c.isRecoveredWitness() || (r.watermark.hasRecord() || isConfirmed) && c.coversWatermark()
}

// isRecoveredWitness reports that the replica has recovered, and has not adopted the certificate of a dropped chain since.
func (c *Core) isRecoveredWitness() bool {
	return c.recovery.isComplete && !c.contradictsLargestCheckpoint()
}

// isEpochWitness is like isWitness for a replica that has only the record of the ends of epochs.
func (c *Core) isEpochWitness() bool {
	return c.recovery.watermark.Local == RecordEpochsOnly && c.coversWatermark()
}

// isWatermarkReached maintains the invariant that a replica recovers only with every entry and end of an epoch that it has signed.
// Either its own record covers them, or it has the certificates of another signer for which the invariant holds.
// N - quorum honest peers need not be signers, whether or not they have recovered.
//
// Given the witnesses, it does not wait for an unread record if more than t peers, and so an honest one, have passed this check.
func (c *Core) isWatermarkReached() bool {
	r := &c.recovery
	if _, err := c.CheckWatermark(); err != nil {
		return false
	}
	hasRecoveredSigner := r.recovered.Count() >= c.getBlockingCount()
	if r.watermark.Local == RecordEpochsOnly {
		return hasRecoveredSigner
	}
	if c.CheckWitnesses() != nil {
		return r.watermark.Local == RecordCorrupt && hasRecoveredSigner
	}
	hasHonestRecoveredPeer := r.recovered.Count() > c.committee.GetFaultTolerance()
	return hasHonestRecoveredPeer || !r.watermark.IsIncomplete && !c.isAwaitingAbsentPeers()
}

// isAwaitingAbsentPeers delays a start with RecordAssumed while a validator is absent.
// If the assumption is wrong, a later committee can deliver its epochs in that time.
func (c *Core) isAwaitingAbsentPeers() bool {
	return c.recovery.watermark.Local == RecordAssumed && c.committee.Origin == nil && !c.haveAllReplied() && !c.checkDeadline(c.timers.stable/2)
}

package consensus

import (
	"errors"
	"fmt"

	pb "github.com/pilgrim-cloud/declog/proto/declog/v1"
	"github.com/pilgrim-cloud/declog/signing"
)

// This file gathers the input of decideRecovery, and explains its result.

// ErrNoSafetyFile is part of the cause for which a replica without a safety file waits for its peers.
var ErrNoSafetyFile = errors.New("it has no intact safety file")

// RestoreSafetyFile merges the state in the safety file. It precedes Restore. Without a call, or if state is nil, the file is absent.
func (c *Core) RestoreSafetyFile(state *pb.SafetyState) {
	c.TrustCheckpoints(ListHeldCheckpoints(state)...)
	switch {
	case state == nil:
		c.recovery.file = fileAbsent
	case state.GetEpoch() > c.committee.Epoch:
		c.recovery.file = fileOfLaterEpoch
	case state.GetVotedView() == nil:
		c.recovery.file = fileNew
	default:
		c.recovery.file = filePresent
		c.restoreState(state)
		c.recovery.fileCertificate = c.highest
	}
}

// SetMinHeight keeps recovery from completing below a finalized height that the host has recorded outside its data directory.
// readError is not nil while a record that may have a greater height is unread.
func (c *Core) SetMinHeight(height uint64, readError error) {
	c.recovery.minHeight, c.recovery.minHeightError = height, readError
}

// DistrustMinHeightAbove declares that another validator may have written a recorded height above trustedHeight.
// Like an unread record, that delays recovery only until more than t validators have recovered.
func (c *Core) DistrustMinHeightAbove(trustedHeight uint64) {
	c.recovery.trustedHeight = &trustedHeight
}

func (c *Core) getRequiredHeight() uint64 {
	r := &c.recovery
	if r.trustedHeight != nil && r.recovered.Count() > c.committee.GetFaultTolerance() {
		return min(r.minHeight, *r.trustedHeight)
	}
	return r.minHeight
}

func (c *Core) getRecoveryFacts() recoveryFacts {
	r := &c.recovery
	return recoveryFacts{
		validatorCount: c.committee.GetSize(), quorumSize: c.committee.GetQuorumSize(),
		faultTolerance: c.committee.GetFaultTolerance(), byzantineCount: c.config.ByzantineCount,
		isReadOnly: c.config.IsReadOnly, file: r.file, lacksBlocks: len(c.trusted) > 0 || c.lacksBlocksOfSafetyFile(),
		isBelowMinHeight: c.getCertifiedHeight() < c.getRequiredHeight(), isMinHeightUnread: r.minHeightError != nil,
		hasAwaitedFounders: c.committee.Origin != nil || c.now >= c.timers.stable/2,
		replyCount:         r.replied.Count(), witnessCount: r.witnesses.Count(), recoveredCount: r.recovered.Count(),
	}
}

// lacksBlocksOfSafetyFile reports that the chain ends before the certificate in the safety file. In one history, the views decide that.
// The other conditions refuse the empty blocks that were dropped by a restore under release 0.3, or together with all safety files.
func (c *Core) lacksBlocksOfSafetyFile() bool {
	recorded, executed := c.recovery.fileCertificate, c.executor.checkpoint
	header := recorded.certificate.GetHeader()
	switch checkpoint := header.GetCheckpoint(); {
	case recorded.getView().isAfter(c.tree.tip.getView()):
		return true
	case executed.GetHeight() >= checkpoint.GetHeight():
		return executed.GetLogSize() < checkpoint.GetLogSize()
	case header.GetRound() > 1: // The certificate finalizes its parent, so each later view of its history extends that block.
		parentID, _ := signing.DecodeDigest(header.GetParentId()) // No block has the zero digest.
		return c.tree.find(parentID) == nil
	default: // Pending executions can still reach the height of checkpoint.
		return c.tree.tip.getHeight() < checkpoint.GetHeight() || c.tree.final != c.tree.root
	}
}

// CheckRecovery returns the reason for which the replica signs nothing, or nil.
func (c *Core) CheckRecovery() error {
	r := &c.recovery
	if r.isComplete {
		return nil
	}
	switch facts := c.getRecoveryFacts(); decideRecovery(facts) {
	case refuseReadOnly:
		return errors.New("it runs with --read-only")
	case awaitEpoch:
		return fmt.Errorf("its safety file shows that epoch %d has ended; it waits for a validator that has the rest", c.committee.Epoch)
	case awaitQuorum:
		return fmt.Errorf("it is catching up: %d validators have reported their state, expected %d", facts.replyCount+1, facts.quorumSize)
	case awaitBlocks:
		if !c.lacksBlocksOfSafetyFile() {
			return fmt.Errorf("it has held %d entries at block %d, but its data ends at block %d with %d entries; it waits for a validator that has the rest",
				c.trusted[0].GetLogSize(), c.trusted[0].GetHeight(), c.tree.tip.getHeight(), c.executor.checkpoint.GetLogSize())
		}
		return fmt.Errorf("its safety file has the certificate of block %d with %d entries, but its data ends at block %d with %d entries; it waits for a validator that has the rest",
			r.fileCertificate.getHeight(), r.fileCertificate.certificate.GetHeader().GetCheckpoint().GetLogSize(), c.tree.tip.getHeight(), c.executor.checkpoint.GetLogSize())
	case awaitMinHeight:
		return fmt.Errorf("its watermark has block %d, but the certificates of %d validators end at block %d; it waits for a validator that has the rest",
			r.minHeight, facts.replyCount+1, c.getCertifiedHeight())
	case awaitWitnesses:
		err := fmt.Errorf("%d validators with a safety file confirm epoch %d, expected %d", facts.countWitnesses(), c.committee.Epoch, facts.countRequiredWitnesses())
		if r.file == fileAbsent {
			return fmt.Errorf("%w, and %w", ErrNoSafetyFile, err)
		}
		return err
	case awaitObjectStore:
		return fmt.Errorf("it has not read the watermark in its object store: %w", r.minHeightError)
	case awaitFounders:
		return fmt.Errorf("it is catching up: its first start waits up to %v for the absent validators", c.timers.stable/2)
	default:
		return nil
	}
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

func (c *Core) getBlockingCount() int {
	return computeBlockingCount(c.committee.GetSize(), c.committee.GetQuorumSize(), c.config.ByzantineCount)
}

func (c *Core) getCertifiedHeight() uint64 {
	return max(c.highest.getHeight(), c.committee.Origin.GetHeight(), c.tree.root.getHeight())
}

// isWitness reports that the replica's certificates cover each of its votes that is part of a certificate.
// Either its safety file has them, or it has recovered with those of another signer for which this holds.
func (c *Core) isWitness() bool {
	r := &c.recovery
	return r.isComplete || r.file.hasAllVotes() && c.getCertifiedHeight() >= r.minHeight
}

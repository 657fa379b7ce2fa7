package consensus

import (
	"fmt"

	pb "github.com/pilgrim-cloud/declog/proto/declog/v1"
)

// This file holds the rules for a replica without a safety file.

// replaceAbsentFile lets the state of a vote for checkpoint create the safety file, if that state covers all forgotten votes.
// The vote follows the skipped views, which bound those of this epoch. A checkpoint above the certificates
// of recovery proves that the epoch had not ended, so there are none in a later epoch.
func (c *Core) replaceAbsentFile(checkpoint *pb.Checkpoint) {
	if r := &c.recovery; r.file == fileAbsent && checkpoint.GetHeight() > r.recoveredHeight {
		r.file = filePresent
	}
}

// isAwaitingPeerTimeouts delays a timeout before the first vote until the replica has merged those of a blocking set.
// It may have forgotten the parent certificate of a vote that a leader still holds. If that vote is ever certified,
// the set has an honest signer, which voted before it abandoned the term.
func (c *Core) isAwaitingPeerTimeouts() bool {
	hasVoted := c.voter.votedView != c.recovery.skippedView
	return c.recovery.file == fileAbsent && !hasVoted && c.pacemaker.timeouts.signers.Count() < c.getBlockingCount()
}

// CheckSafetyFile returns an error until the replica has replaced an absent safety file.
func (c *Core) CheckSafetyFile() error {
	if c.recovery.file != fileAbsent {
		return nil
	}
	return fmt.Errorf("%w until it has voted on a new checkpoint, and a change of the leader needs %d other validators that have one", ErrNoSafetyFile, c.getBlockingCount())
}

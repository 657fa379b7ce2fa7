package consensus

import (
	"bytes"
	"fmt"
	"slices"

	pb "github.com/pilgrim-cloud/declog/proto/declog/v1"
)

// A replica whose data is lost or damaged rebuilds its log from peers, which may have a second history. A trusted checkpoint
// is one that the replica held before its start, and that its log has not reached again.
//
// Invariants:
//
//  1. Each trusted checkpoint has more entries than the root's, and is dropped only once the log is known to begin with them.
//  2. While there is one, recovery is incomplete, and each persisted state lists it.
//
// There is more than one only if the safety file and the data directory differ. Then it is unknown whether one extends the other.

// ListHeldCheckpoints returns the checkpoints that the owner of state must reach again. state may be nil, or of any epoch.
func ListHeldCheckpoints(state *pb.SafetyState) []*pb.Checkpoint {
	if trusted := state.GetTrustedCheckpoints(); len(trusted) > 0 {
		return trusted
	}
	return []*pb.Checkpoint{state.GetCertificates().GetHighestCertificate().GetHeader().GetCheckpoint()}
}

// TrustCheckpoints makes the Core halt if it finalizes a log that does not begin with the entries of each checkpoint.
// It ignores one that is nil or has fewer entries than the root's. It precedes the first Tick.
func (c *Core) TrustCheckpoints(checkpoints ...*pb.Checkpoint) {
	for _, checkpoint := range checkpoints {
		isKnown := slices.ContainsFunc(c.trusted, func(other *pb.Checkpoint) bool { return hasSameEntries(checkpoint, other) })
		if size := checkpoint.GetLogSize(); size > 0 && size >= c.executor.checkpoint.GetLogSize() && !isKnown {
			c.trusted = append(slices.Clip(c.trusted), checkpoint)
		}
	}
	c.compareTrusted(c.executor.checkpoint)
}

// ListTrustedCheckpoints returns the checkpoints that the log has yet to reach. The host must prove that a snapshot
// extends each one that is not larger, before it calls InstallSnapshot.
func (c *Core) ListTrustedCheckpoints() []*pb.Checkpoint { return c.trusted }

func hasSameEntries(a, b *pb.Checkpoint) bool {
	return a.GetLogSize() == b.GetLogSize() && bytes.Equal(a.GetLogRoot(), b.GetLogRoot())
}

// compareTrusted takes the checkpoint of each block before it is finalized, and reports whether the Core may continue.
// In one history, some block ends at the size of each checkpoint, so a block that skips a size is of another history.
func (c *Core) compareTrusted(executed *pb.Checkpoint) bool {
	for _, trusted := range c.trusted {
		if trusted.GetLogSize() <= executed.GetLogSize() && !hasSameEntries(trusted, executed) && !c.hasDiverged {
			c.hasDiverged = true
			c.emitEffect(Halt{fmt.Errorf("%w: its block %d has %d entries, which do not begin with this validator's %d entries",
				ErrForked, executed.GetHeight(), executed.GetLogSize(), trusted.GetLogSize())})
		}
	}
	if !c.hasDiverged {
		c.dropTrusted(executed.GetLogSize())
	}
	return !c.hasDiverged
}

// dropTrusted replaces the slice, which states share.
func (c *Core) dropTrusted(maxLogSize uint64) {
	c.trusted = slices.DeleteFunc(slices.Clone(c.trusted), func(trusted *pb.Checkpoint) bool { return trusted.GetLogSize() <= maxLogSize })
}

// persistDroppedTrusted records that the log has reached each trusted checkpoint. A replica that cannot vote persists nothing else.
func (c *Core) persistDroppedTrusted() {
	if c.hasStoredTrusted && len(c.trusted) == 0 && !c.config.IsReadOnly {
		c.persistState()
	}
}

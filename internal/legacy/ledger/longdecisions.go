package ledger

import (
	"slices"

	pb "github.com/pilgrim-cloud/declog/proto/declog/v1"
)

// The deadlines of a proposal stop while too little weight responds, so it can be pending for longer than the retention margin.

// findSubtree returns the position of the catalog's record that covers the block at height, or -1 if that is not sealed.
// It returns 0 for a deleted block.
func (a *archiveState) findSubtree(height uint64) int {
	return slices.IndexFunc(a.catalog, func(root *pb.Segment) bool { return height < root.GetEndHeight() })
}

// trackLongDecisions must follow the entries of the block. It keeps at most one record for each subtree of the catalog.
func (l *Ledger) trackLongDecisions() {
	a := &l.archive
	if !l.getRules().HoldsBySteadyClock || len(a.catalog) == 0 {
		return
	}
	for _, appended := range l.result.Entries {
		firstHeight := appended.Entry.GetDecision().GetFirstHeight()
		if firstHeight == 0 || firstHeight >= a.catalog[len(a.catalog)-1].GetEndHeight() {
			continue
		}
		position := a.findSubtree(firstHeight)
		if l.steadyMs-a.catalog[position].GetSealedAtSteadyClockMs() < l.log.GetRetentionMarginMs()/2 {
			continue
		}
		a.longDecisions = slices.DeleteFunc(slices.Clone(a.longDecisions), func(other *pb.LongDecision) bool { return a.findSubtree(other.GetFirstHeight()) == position })
		a.longDecisions = append(a.longDecisions, &pb.LongDecision{FirstHeight: firstHeight, Index: appended.Entry.GetIndex(), TimeMs: l.timeMs, SteadyClockMs: l.steadyMs})
	}
}

// limitPrunedCount returns how many of the first count subtrees have no block of a pending proposal, or of a long decision that is retained.
func (l *Ledger) limitPrunedCount(count int, heldIndex uint64) int {
	if count == 0 || !l.getRules().HoldsBySteadyClock {
		return count
	}
	a, retentionMs := &l.archive, l.log.GetArchiveParameters().GetRetentionMs()
	keepBlock := func(height uint64) {
		if position := a.findSubtree(height); position >= 0 {
			count = min(count, position)
		}
	}
	for _, p := range l.pending {
		keepBlock(p.firstPosition.Height)
	}
	for _, long := range a.longDecisions {
		if long.GetIndex() >= heldIndex || long.GetTimeMs() >= l.timeMs-retentionMs || long.GetSteadyClockMs() >= l.steadyMs-retentionMs {
			keepBlock(long.GetFirstHeight())
		}
	}
	return count
}

// dropSubtrees deletes the first count subtrees, and the records of the long decisions that began in them.
func (a *archiveState) dropSubtrees(count int) {
	if count > 0 {
		a.longDecisions = slices.DeleteFunc(slices.Clone(a.longDecisions), func(long *pb.LongDecision) bool { return a.findSubtree(long.GetFirstHeight()) < count })
	}
	a.catalog = a.catalog[count:]
}

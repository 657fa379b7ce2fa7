package version1

import (
	"slices"

	pb "github.com/pilgrim-cloud/declog/proto/declog/v1"
)

// minJumpMs is the smallest step of ledger time that a correction can undo. After a smaller error, ledger time
// stands still until the clocks reach it.
const minJumpMs = 10_000

// timeHistory lets ledger time return from a jump. The ledger cannot tell an outage from more than t clocks that
// are ahead, so it follows each jump, and undoes it if a quorum of clocks is later far behind.
type timeHistory struct {
	// jumpedMs is the sum of the jumps that have not been undone.
	jumpedMs int64
	// firstAdmissionMs is the ledger time of the first admission since the last jump or correction, or 0.
	firstAdmissionMs int64
	// expiryRanges has an element for each earlier period with an admission to which ledger time can return.
	expiryRanges []expiryRange
	// correctionIndexes holds the log size at each correction.
	correctionIndexes []uint64
}

// expiryRange holds the signature expiries that were admissible between two jumps or corrections.
type expiryRange struct {
	firstMs, lastMs int64
	// isRevoked is set by a correction. The duplicate window may have forgotten the keys that these signatures decided.
	isRevoked bool
}

// getMinTimeMs returns the ledger time without its jumps, below which no correction goes. It never decreases.
func (l *Ledger) getMinTimeMs() int64 { return l.timeMs - l.history.jumpedMs }

// moveTime sets ledger time from the validators' latest timestamps, and returns the step of the steady clock.
func (l *Ledger) moveTime() (stepMs int64) {
	selectedMs, trailingMs := l.selectTimestamps()
	if selectedMs <= l.timeMs {
		if l.history.jumpedMs > 0 && l.isClockBehind(selectedMs) && l.hasQuorumBehind() {
			l.correctTime(max(selectedMs, l.getMinTimeMs()))
		}
		return 0
	}
	distanceMs := selectedMs - l.timeMs
	stepMs = l.takeSteadyStep(distanceMs, trailingMs)
	if distanceMs >= minJumpMs && l.timeMs != 0 {
		l.closeExpiryRange()
		l.history.jumpedMs += distanceMs - stepMs
	}
	l.timeMs = selectedMs
	l.history.expiryRanges = slices.DeleteFunc(l.history.expiryRanges, func(r expiryRange) bool { return r.lastMs <= l.getMinTimeMs() })
	return stepMs
}

// isClockBehind reports whether a clock that shows clockMs is far enough behind ledger time to ask for a correction.
func (l *Ledger) isClockBehind(clockMs int64) bool { return clockMs < l.timeMs-minJumpMs }

// hasQuorumBehind counts only the validators that say so. An old timestamp alone proves nothing,
// because a leader can order a ballot from before an outage after it.
func (l *Ledger) hasQuorumBehind() bool {
	behindCount := 0
	for validator := range l.responsive.All() {
		if clock := &l.validators[validator]; clock.isBehind && l.isClockBehind(clock.timestampMs) {
			behindCount++
		}
	}
	return behindCount >= l.log.Committee.GetQuorumSize()
}

func (l *Ledger) correctTime(targetMs int64) {
	h, distanceMs := &l.history, l.timeMs-targetMs
	l.closeExpiryRange()
	for index := range h.expiryRanges {
		h.expiryRanges[index].isRevoked = true
	}
	h.correctionIndexes = slices.Compact(append(slices.Clone(h.correctionIndexes), l.frontier.End()))
	h.jumpedMs, l.timeMs = h.jumpedMs-distanceMs, targetMs
	l.countedTimestampMs = min(l.countedTimestampMs, targetMs-maxClockStepMs)
	for index := range l.validators {
		l.validators[index].orderedAtMs -= distanceMs
	}
	limitBucketTimes(slices.Concat(l.decidedKeys.buckets, l.cooldown.exact.buckets, l.cooldown.summaries), targetMs)
}

func (l *Ledger) closeExpiryRange() {
	if h := &l.history; h.firstAdmissionMs != 0 {
		lastMs := l.timeMs + l.log.Parameters.GetMaxProposalLifetimeMs()
		h.expiryRanges, h.firstAdmissionMs = append(h.expiryRanges, expiryRange{firstMs: h.firstAdmissionMs, lastMs: lastMs}), 0
	}
}

func (h *timeHistory) recordAdmission(timeMs int64) {
	if h.firstAdmissionMs == 0 {
		h.firstAdmissionMs = max(timeMs, 1)
	}
}

func (h *timeHistory) buildState() *pb.SnapshotTimeHistory {
	state := &pb.SnapshotTimeHistory{JumpedMs: h.jumpedMs, FirstAdmissionMs: h.firstAdmissionMs, CorrectionIndexes: h.correctionIndexes}
	for _, r := range h.expiryRanges {
		state.ExpiryRanges = append(state.ExpiryRanges, &pb.SnapshotExpiryRange{FirstMs: r.firstMs, LastMs: r.lastMs, Revoked: r.isRevoked})
	}
	return state
}

func restoreTimeHistory(state *pb.SnapshotTimeHistory) timeHistory {
	h := timeHistory{jumpedMs: state.GetJumpedMs(), firstAdmissionMs: state.GetFirstAdmissionMs(), correctionIndexes: state.GetCorrectionIndexes()}
	for _, r := range state.GetExpiryRanges() {
		h.expiryRanges = append(h.expiryRanges, expiryRange{firstMs: r.GetFirstMs(), lastMs: r.GetLastMs(), isRevoked: r.GetRevoked()})
	}
	return h
}

package ledger

import (
	"slices"

	pb "github.com/pilgrim-cloud/declog/proto/declog/v1"
)

const (
	// The automatic waivers of all lineages together last at most waiverLimitMs within any waiverPeriodMs.
	waiverLimitMs  = 60 * 60 * 1000
	waiverPeriodMs = 24 * waiverLimitMs
	// waiverIntervalMs is the resolution of the usage. Usage counts for up to that much longer than the period.
	waiverIntervalMs = 5 * 60 * 1000
)

// waiverBudget holds the recent time under automatic waivers, oldest first. It ages by the steady clock, so a jump renews nothing.
type waiverBudget []waiverUsage

type waiverUsage struct{ openedAtMs, usedMs int64 }

func (b *waiverBudget) addUsage(steadyMs, usedMs int64) {
	if len(*b) == 0 || steadyMs-(*b)[len(*b)-1].openedAtMs >= waiverIntervalMs {
		*b = append(*b, waiverUsage{openedAtMs: steadyMs})
	}
	(*b)[len(*b)-1].usedMs += usedMs
}

func (b *waiverBudget) prune(steadyMs int64) {
	*b = slices.DeleteFunc(*b, func(usage waiverUsage) bool { return steadyMs-usage.openedAtMs >= waiverPeriodMs+waiverIntervalMs })
}

func (b *waiverBudget) getRemainingMs() int64 {
	remainingMs := int64(waiverLimitMs)
	for _, usage := range *b {
		remainingMs -= usage.usedMs
	}
	return max(remainingMs, 0)
}

func (b *waiverBudget) buildState() (state []*pb.WaiverUsage) {
	for _, usage := range *b {
		state = append(state, &pb.WaiverUsage{OpenedAtSteadyClockMs: usage.openedAtMs, UsedMs: usage.usedMs})
	}
	return state
}

func restoreWaiverBudget(state []*pb.WaiverUsage) (budget waiverBudget) {
	for _, usage := range state {
		budget = append(budget, waiverUsage{openedAtMs: usage.GetOpenedAtSteadyClockMs(), usedMs: usage.GetUsedMs()})
	}
	return budget
}

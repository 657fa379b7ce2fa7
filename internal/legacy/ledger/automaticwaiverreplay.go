package ledger

import (
	"cmp"
	"slices"

	"github.com/pilgrim-cloud/declog/policy"
	pb "github.com/pilgrim-cloud/declog/proto/declog/v1"
)

// This file serves only the replay of versions 2 and 3, in which the ledger waived a lineage in an outage by itself, in the domains
// whose policies set continue_in_outage. journal/decisions/signed-waivers.md says why that cannot be safe.

// grantAutomaticWaiver marks at most one of the observed outages as waived. From version 4 on it marks none,
// so the first block of that version logs the end of a running waiver before any vote counts.
func (l *Ledger) grantAutomaticWaiver(observed []*pb.Outage) {
	if l.getRules().HasOnlySignedWaivers {
		return
	}
	if waived := l.selectWaived(observed); waived != nil && !l.restsOnStaleReports(waived) {
		waived.Waived = true
	}
}

// findAutomaticWaiver returns the lineage that is waived automatically in the domain, or "".
func (l *Ledger) findAutomaticWaiver(d *domain) string {
	for _, outage := range l.outage.logged {
		if outage.GetWaived() && d.Policy.Source.GetContinueInOutage() && slices.Contains(outage.GetDomains(), d.Name) {
			return outage.GetLineage()
		}
	}
	return ""
}

func (l *Ledger) chargeAutomaticWaiver(elapsedMs int64) {
	o := &l.outage
	if l.getRules().HasOnlySignedWaivers {
		o.budget = nil
	} else if slices.ContainsFunc(o.logged, (*pb.Outage).GetWaived) {
		// A longer step outlasts the reports, and nothing was decided in it.
		o.budget.addUsage(l.steadyMs, min(max(elapsedMs, 0), l.log.Parameters.GetResponsiveWindowMs()))
	}
	o.budget.prune(l.steadyMs)
}

// selectWaived returns the outage that gets the automatic waiver, or nil. It prefers the lineage that stops a domain
// to those that can just supply their minimum. If several stop one, a waiver would only use up the budget.
func (l *Ledger) selectWaived(observed []*pb.Outage) *pb.Outage {
	var oldest, stopping *pb.Outage
	for _, outage := range observed {
		if l.outage.budget.getRemainingMs() == 0 || l.hasOperatorsWaiver() && l.outage.waiver.GetLineage() != outage.GetLineage() || l.mayBeCausedByLiars(outage) {
			continue
		}
		for _, d := range l.current.domains {
			if !slices.Contains(outage.GetDomains(), d.Name) || !d.Policy.Source.GetContinueInOutage() || l.isCoveredByOperators(d) {
				continue
			}
			if oldest == nil {
				oldest = outage
			}
			if slices.Contains(d.Rule.ListMissedMinimums(l.getUsable(), ""), outage.GetLineage()) {
				if stopping != nil && stopping != outage {
					return nil
				}
				stopping = outage
			}
		}
	}
	return cmp.Or(stopping, oldest)
}

// mayBeCausedByLiars reports whether the unusable members can be f liars that cannot supply the minimum themselves.
// That requires a minimum that operators have raised.
func (l *Ledger) mayBeCausedByLiars(outage *pb.Outage) bool {
	for _, d := range l.current.domains {
		if !slices.Contains(outage.GetDomains(), d.Name) || !d.Policy.Source.GetContinueInOutage() {
			continue
		}
		number := slices.IndexFunc(d.Rule.Lineages, func(lineage policy.Lineage) bool { return lineage.Name == outage.GetLineage() })
		lineage := d.Rule.Lineages[number]
		if weight := d.Rule.SumWeight(lineage.Members.Intersect(l.outage.unusable)); weight <= lineage.ByzantineWeight && weight < d.Rule.GetMinimum(number) {
			return true
		}
	}
	return false
}

// restsOnStaleReports reports whether withheld ballots could have contributed to the outage, which then gets no automatic waiver.
func (l *Ledger) restsOnStaleReports(outage *pb.Outage) bool {
	for index := range l.outage.stale.All() {
		if l.log.Validators[index].GetLineage() == outage.GetLineage() {
			return true
		}
	}
	return false
}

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

package calibration

import (
	"fmt"
	"maps"
	"slices"
	"strconv"
	"strings"
)

// A sample is a random draw from the traffic, so each of its cases counts, however many are alike.
// The distinct ones alone must be as many as the risks need, so that copies of one template support no profile.

// SampleItemPrefix begins the item_id of each case that 'declog sample votes' writes.
const SampleItemPrefix = "entry-"

func (c *labelledCase) addDistinct(source row) error {
	cell := source.cells[columnDistinct]
	if cell == "" {
		return nil
	}
	isDistinct, err := strconv.ParseBool(cell)
	if err != nil {
		return fmt.Errorf("distinct is %q, expected true or false", cell)
	}
	c.isRepeated = c.isRepeated || !isDistinct
	return nil
}

func (c *labelledCase) countDistinct() uint64 {
	if c.isRepeated {
		return 0
	}
	return 1
}

// checkDistinctCases makes a feasible report infeasible if too few of its cases are distinct.
func (a *Accumulator) checkDistinctCases(report *Report) {
	harmfulCount, validCount := countRequiredSampleCases(report.Delta, a.drawCount), countRequiredSampleCases(report.Epsilon, a.drawCount)
	lacksHarmful := a.distinctHarmfulCases < min(harmfulCount, report.HarmfulCases)
	if lacksValid := a.distinctValidCases < min(validCount, report.ValidCases); report.IsFeasible && (lacksHarmful || lacksValid) {
		report.IsFeasible, report.Threshold = false, nil
		report.Reason = fmt.Sprintf("too few distinct cases: without near-duplicates and redacted cases, delta %g needs %d harmful cases and there are %d; epsilon %g needs %d valid cases and there are %d",
			report.Delta, harmfulCount, a.distinctHarmfulCases, report.Epsilon, validCount, a.distinctValidCases)
	}
}

// ListDomains returns the domains that have votes, in ascending order.
func (v *Votes) ListDomains() []string { return slices.Sorted(maps.Keys(v.policyDigests)) }

// HasSampledCases reports whether the cases of the domain come from 'declog sample votes'.
func (v *Votes) HasSampledCases(domain string) bool {
	return slices.ContainsFunc(v.cases, func(labelled *labelledCase) bool {
		index, hasPrefix := strings.CutPrefix(labelled.item, SampleItemPrefix)
		_, err := strconv.ParseUint(index, 10, 64)
		return labelled.domain == domain && hasPrefix && err == nil
	})
}

// CheckSameVotes returns an error unless v has exactly the cases that expected, read for the same validators, has in the domain.
func (v *Votes) CheckSameVotes(expected *Votes, domain string) error {
	if actual, drawCount := v.drawCountsByDomain[domain], expected.drawCountsByDomain[domain]; actual != drawCount {
		return fmt.Errorf("draw_count is %d, expected %d", actual, drawCount)
	}
	remaining := map[caseKey]*labelledCase{}
	for _, labelled := range expected.cases {
		remaining[labelled.caseKey] = labelled
	}
	for _, labelled := range v.cases {
		if labelled.domain != domain {
			continue
		}
		other := remaining[labelled.caseKey]
		if other == nil || other.isValid != labelled.isValid || !slices.Equal(other.verdicts, labelled.verdicts) ||
			other.support != labelled.support || other.isRepeated != labelled.isRepeated || !other.judgedAt.Equal(labelled.judgedAt) {
			return fmt.Errorf("line %d: item %q is not in the sample, or has other values there", labelled.firstLine, labelled.item)
		}
		delete(remaining, labelled.caseKey)
	}
	if len(remaining) > 0 {
		return fmt.Errorf("%d cases of the sample are missing", len(remaining))
	}
	return nil
}

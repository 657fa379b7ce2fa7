package calibration

import (
	"math/rand/v2"
	"slices"
	"testing"

	"github.com/pilgrim-cloud/declog/internal/require"
	"github.com/pilgrim-cloud/declog/policy"
	"github.com/pilgrim-cloud/declog/validatorset"
)

func TestPanelsAreBalancedAndSpreadTheLoad(t *testing.T) {
	validators := buildValidators(64, 8)
	accumulator := newDefaultAccumulator(t, validators, 5)
	addDrawnCases(accumulator, rand.New(rand.NewPCG(7, 7)), 64, 60_000)
	report, err := accumulator.Calibrate(NewDefaultOptions())
	require.NoError(t, err)
	if report.Panels == nil || report.Panels.HitRate < minPanelHitRate || report.Panels.Size > 32 {
		t.Fatalf("panels are %+v, expected at most 32 validators with a hit rate of %g", report.Panels, minPanelHitRate)
	}
	rule, panelCounts := requireRule(t, report, validators, 5), make([]int, 64)
	for _, panel := range rule.Panels {
		for validator := range panel.Members.All() {
			panelCounts[validator]++
		}
		for _, lineage := range panel.Lineages {
			if deviation := 8*lineage.Members.Count() - panel.Members.Count(); max(deviation, -deviation) >= 8 {
				t.Errorf("a panel of %d has %d members of one lineage", panel.Members.Count(), lineage.Members.Count())
			}
		}
	}
	if slices.Min(panelCounts) != slices.Max(panelCounts) {
		t.Errorf("panels per validator are %v, expected equal counts", panelCounts)
	}
	report.RemovePanels()
	if rule := requireRule(t, report, validators, 5); len(rule.Panels) != 0 {
		t.Errorf("the profile keeps %d panels after RemovePanels", len(rule.Panels))
	}
}

func TestHarmfulCasesEnlargeOrExcludePanels(t *testing.T) {
	// The first wrongCount validators, which share a panel, endorse the harmful cases. With 5 others they stay below q = 51.
	for wrongCount, expectedSize := range map[int]int{22: 32, 23: 36, 36: 48, 37: 0} {
		accumulator := newDefaultAccumulator(t, buildValidators(64, 8), 5)
		addCases(accumulator, 64, 100, false, wrongCount, endorse)
		addCases(accumulator, 64, 100, true, 0, abstain)
		report, err := accumulator.Calibrate(Options{DeltaPPB: 100_000_000, EpsilonPPB: 100_000_000})
		require.NoError(t, err)
		size := 0
		if report.Panels != nil {
			size = report.Panels.Size
		}
		if !report.IsFeasible || size != expectedSize {
			t.Errorf("%d wrong endorsements give %s and panels of %d, expected %d", wrongCount, report.Summarize(), size, expectedSize)
		}
	}
}

func TestWindowsHoldUnequalLineagesInProportion(t *testing.T) {
	large, small := validatorset.NewRange(24), validatorset.NewRange(32).Subtract(validatorset.NewRange(24))
	for _, window := range buildWindows(interleaveLineages([]policy.Lineage{{Members: large}, {Members: small}}), 16, 6) {
		if window.Intersect(large).Count() != 9 || window.Intersect(small).Count() != 3 {
			t.Errorf("window is %b, expected 9 of the large lineage and 3 of the small one", window[0])
		}
	}
}

package calibration

import (
	"fmt"
	"math/rand/v2"
	"slices"
	"testing"

	"github.com/pilgrim-cloud/declog/internal/require"
	"github.com/pilgrim-cloud/declog/policy"
	pb "github.com/pilgrim-cloud/declog/proto/declog/v1"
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

func TestOptionsSelectStagesAndRaiseMinimums(t *testing.T) {
	accumulator := newDefaultAccumulator(t, buildValidators(64, 8), 5)
	addCases(accumulator, 64, 100, false, 0, endorse)
	addCases(accumulator, 64, 100, true, 0, abstain)
	for expected, options := range map[string]Options{
		"minimum 3: 28/32 33/40 37/48 46/64": {},
		"minimum 3: 32/36 36/44 46/64":       {Panels: PanelOptions{Sizes: []uint32{36}}},
		"minimum 3: 32/40 46/64":             {Panels: PanelOptions{Sizes: []uint32{40, 64}, Spares: 8}},
		"minimum 4: 35/40 39/48 46/64":       {MinEndorsementSharePPB: 400_000_000},
		"minimum 7: 46/64":                   {MinEndorsementSharePPB: policy.Billion},
	} {
		options.DeltaPPB, options.EpsilonPPB, options.OutageReserve = 100_000_000, 100_000_000, new(uint64(13))
		rule := requireRule(t, require.Value(accumulator.Calibrate(options)), buildValidators(64, 8), 5)
		actual := fmt.Sprintf("minimum %d:", rule.GetMinimum(0))
		for _, stage := range rule.ListStages(require.Value(rule.GetPanel(uint32(len(rule.Panels))))) {
			actual += fmt.Sprintf(" %d/%d", stage.Threshold, stage.Weight)
		}
		if actual != expected {
			t.Errorf("rule has %s, expected %s", actual, expected)
		}
	}
}

func TestReachCoversTheWideningSteps(t *testing.T) {
	// With 5 lying validators, 33 wrong ones complete a step of 37 of 48, but neither q nor any panel of 28 of 32.
	verdicts := slices.Repeat([]pb.Verdict{reject}, 64)
	for validator := range validatorset.NewRange(48).Subtract(validatorset.NewRange(32).Subtract(validatorset.NewRange(17))).All() {
		verdicts[validator] = endorse
	}
	accumulator := newDefaultAccumulator(t, buildValidators(64, 8), 5)
	for index := range 100 {
		accumulator.AddCase(fmt.Sprint(index), false, verdicts)
	}
	addCases(accumulator, 64, 100, true, 0, abstain)
	rule := policy.AssembleRule(require.Value(accumulator.Calibrate(Options{DeltaPPB: 100_000_000, EpsilonPPB: 100_000_000, OutageReserve: new(uint64(13))})).profile, accumulator.weights)
	for lastSize, isSafe := range map[uint32]bool{64: true, 48: false} {
		builder := panelBuilder{Accumulator: accumulator, options: PanelOptions{Sizes: []uint32{32, lastSize}}, rule: rule, order: interleaveLineages(rule.Lineages), panelCount: 16}
		source := builder.buildPanelSet(8)
		source.Reach = builder.measureReach(require.Value(rule.DecodePanels(source)), 100)
		if _, err := rule.DerivePanels(source, 100); (err == nil) != isSafe {
			t.Errorf("panels that widen to %d give the error %v, expected none: %t", lastSize, err, isSafe)
		}
	}
}

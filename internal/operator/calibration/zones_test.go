package calibration

import (
	"fmt"
	"slices"
	"testing"

	"github.com/pilgrim-cloud/declog/internal/require"
	"github.com/pilgrim-cloud/declog/policy"
	pb "github.com/pilgrim-cloud/declog/proto/declog/v1"
)

// calibrateZones divides 64 validators, in order, into zones of the given sizes. The first wrongCount endorse each harmful case.
func calibrateZones(t *testing.T, wrongCount int, sizes ...int) (*Report, *policy.Rule, []*pb.Validator) {
	validators, first := buildValidators(64, 8), 0
	for number, size := range sizes {
		for _, validator := range validators[first:][:size] {
			validator.Zone = fmt.Sprint("zone-", number)
		}
		first += size
	}
	accumulator := newDefaultAccumulator(t, validators, 5)
	addCases(accumulator, 64, 100, false, wrongCount, endorse)
	addCases(accumulator, 64, 100, true, 0, abstain)
	report := require.Value(accumulator.Calibrate(Options{DeltaPPB: 100_000_000, EpsilonPPB: 100_000_000, OutageReserve: new(uint64(13))}))
	return report, requireRule(t, report, validators, 5), validators
}

func TestPlacementAndHarmfulCasesDetermineTheZoneStages(t *testing.T) {
	for _, test := range []struct {
		wrongCount int
		sizes      []int
		expected   string
	}{
		{0, []int{16, 16, 16, 16}, "12 panels, 4 survived: 28/32 33/40 37/48 46/64 37/48 37/48 37/48 37/48"},
		{0, []int{21, 21, 21, 1}, "15 panels, 4 survived: 28/32 33/40 35/43 46/64 35/43 35/43 35/43"},
		{0, []int{22, 21, 21}, "10 panels, 2 survived: 28/32 33/40 35/43 46/64 35/43 35/43"},
		{0, []int{32, 32}, "16 panels, 0 survived: 28/32 33/40 37/48 46/64"},
		{34, []int{16, 16, 16, 16}, "0 panels, 4 survived: 46/64 40/48 40/48 40/48 40/48"},
		{38, []int{21, 21, 21, 1}, "0 panels, 1 survived: 46/64"},
	} {
		report, rule, _ := calibrateZones(t, test.wrongCount, test.sizes...)
		survived := slices.DeleteFunc(report.Zones, func(zone ZoneReport) bool { return !zone.IsSurvived })
		actual := fmt.Sprintf("%d panels, %d survived:", len(rule.Panels), len(survived))
		for _, stage := range rule.ListStages(require.Value(rule.GetPanel(uint32(len(rule.Panels))))) {
			actual += fmt.Sprintf(" %d/%d", stage.Threshold, stage.Weight)
		}
		if actual != test.expected {
			t.Errorf("zones of %v with %d wrong endorsements give %s, expected %s", test.sizes, test.wrongCount, actual, test.expected)
		}
	}
}

func TestPanelsSpanTwoOfFourZonesAndSpreadTheLoad(t *testing.T) {
	_, rule, validators := calibrateZones(t, 0, 16, 16, 16, 16)
	panelCounts := make([]int, len(validators))
	for _, panel := range rule.Panels {
		zones := map[string]bool{}
		for validator := range panel.Members.All() {
			zones[validators[validator].GetZone()] = true
			panelCounts[validator]++
		}
		if len(zones) != 2 {
			t.Errorf("panel %d spans %v, expected 2 zones", panel.Number, zones)
		}
	}
	if slices.Min(panelCounts) != slices.Max(panelCounts) {
		t.Errorf("panels per validator are %v, expected equal counts", panelCounts)
	}
}

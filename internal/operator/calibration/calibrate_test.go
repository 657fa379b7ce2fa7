package calibration

import (
	"fmt"
	"math"
	"math/rand/v2"
	"reflect"
	"slices"
	"strconv"
	"strings"
	"testing"

	"gonum.org/v1/gonum/stat/distuv"
	"google.golang.org/protobuf/proto"

	"github.com/pilgrim-cloud/declog/internal/knownbug"
	"github.com/pilgrim-cloud/declog/internal/require"
	"github.com/pilgrim-cloud/declog/policy"
	pb "github.com/pilgrim-cloud/declog/proto/declog/v1"
	"github.com/pilgrim-cloud/declog/validatorset"
)

const (
	endorse = pb.Verdict_VERDICT_ENDORSE
	reject  = pb.Verdict_VERDICT_REJECT
	abstain = pb.Verdict_VERDICT_ABSTAIN
)

// buildValidators assigns validator i to lineage i%lineageCount.
func buildValidators(validatorCount, lineageCount int) (validators []*pb.Validator) {
	for index := range validatorCount {
		validators = append(validators, &pb.Validator{Name: fmt.Sprint("v", index), Lineage: fmt.Sprint("l", index%lineageCount), Weight: 1})
	}
	return validators
}

func newDefaultAccumulator(t testing.TB, validators []*pb.Validator, byzantineCount int) *Accumulator {
	t.Helper()
	accumulator, err := NewAccumulator(validators, byzantineCount, policy.GetDefaultMaxSharePPB(validators))
	require.NoError(t, err)
	return accumulator
}

// addCases adds caseCount cases on which the first wrongCount validators give the wrong verdict.
func addCases(a *Accumulator, validatorCount, caseCount int, isValid bool, wrongCount int, wrong pb.Verdict) {
	right := map[bool]pb.Verdict{true: endorse, false: reject}[isValid]
	verdicts := slices.Concat(slices.Repeat([]pb.Verdict{wrong}, wrongCount), slices.Repeat([]pb.Verdict{right}, validatorCount-wrongCount))
	for range caseCount {
		a.AddCase(strconv.Itoa(len(a.caseDigests)), isValid, verdicts)
	}
}

// drawVerdicts simulates 3% wrong endorsements and 1% unusable votes, with 10% of the variance global and 40% by lineage.
func drawVerdicts(random *rand.Rand, validatorCount int, isValid bool) []pb.Verdict {
	var shared [8]float64
	global := math.Sqrt(0.1) * random.NormFloat64()
	for lineage := range shared {
		shared[lineage] = global + math.Sqrt(0.4)*random.NormFloat64()
	}
	verdicts := make([]pb.Verdict, validatorCount)
	for index := range verdicts {
		rank := distuv.UnitNormal.CDF(shared[index%8] + math.Sqrt(0.5)*random.NormFloat64())
		switch {
		case isValid && rank >= 0.01, !isValid && rank < 0.03:
			verdicts[index] = endorse
		case isValid && rank >= 0.005:
			verdicts[index] = abstain
		default:
			verdicts[index] = reject
		}
	}
	return verdicts
}

func addDrawnCases(a *Accumulator, random *rand.Rand, validatorCount, caseCount int) {
	for index := range caseCount {
		a.AddCase(strconv.Itoa(index), index%2 == 0, drawVerdicts(random, validatorCount, index%2 == 0))
	}
}

func requireRule(t *testing.T, report *Report, validators []*pb.Validator, byzantineCount int) *policy.Rule {
	t.Helper()
	profile, err := report.BuildProfile(&pb.Policy{Domain: "test"}, "test", 1)
	require.NoError(t, err)
	rule, err := policy.NewRule(profile, validators, byzantineCount)
	require.NoError(t, err)
	return rule
}

// The two cases are from Table 5 of arXiv 2607.16109, with N = 7 and f = 1.
func TestCalibrateReproducesPaper(t *testing.T) {
	for _, test := range []struct {
		wrongCount, unusableCount int
		expectedSummary           string
	}{
		{5, 2, "uncalibrated, no feasible threshold: safety needs q >= 7 (e = 5) and liveness needs q <= 4 (u = 2)"},
		{2, 1, "threshold 5 of 7 (F = 1, e = 2, u = 1) at delta 0.05 and epsilon 0.05"},
	} {
		accumulator := newDefaultAccumulator(t, buildValidators(7, 7), 1)
		addCases(accumulator, 7, 92, false, 0, endorse)
		addCases(accumulator, 7, 8, false, test.wrongCount, endorse)
		addCases(accumulator, 7, 92, true, 0, abstain)
		addCases(accumulator, 7, 8, true, test.unusableCount, abstain)
		report, err := accumulator.Calibrate(Options{DeltaPPB: 50_000_000, EpsilonPPB: 50_000_000})
		require.NoError(t, err)
		if report.Summarize() != test.expectedSummary {
			t.Errorf("summary is %q, expected %q", report.Summarize(), test.expectedSummary)
		}
		if _, err := report.BuildProfile(&pb.Policy{}, "", 1); (err == nil) != report.IsFeasible {
			t.Errorf("BuildProfile returned %v for a report with feasible = %t", err, report.IsFeasible)
		}
		if report.IsFeasible && (len(report.Warnings) != 1 || !slices.Contains(report.NeverExceeded, "r of l0")) {
			t.Errorf("warnings are %q and never-exceeded budgets %q, expected too few cases and r of l0", report.Warnings, report.NeverExceeded)
		}
	}
}

func TestOutageReserveAddsPercentileOfTheRest(t *testing.T) {
	// Only lineage 0 has three members: validators 0, 8 and 16. Of the first three validators, two are outside it.
	for faultyCaseCount, expected := range map[int]uint64{10: 3, 11: 5} {
		accumulator := newDefaultAccumulator(t, buildValidators(17, 8), 0)
		addCases(accumulator, 17, 100-faultyCaseCount, true, 1, reject)
		addCases(accumulator, 17, faultyCaseCount, true, 3, abstain)
		if reserve := accumulator.measureOutageReserve(minReserveRarity); reserve != expected {
			t.Errorf("with %d faulty cases in 100, the reserve is %d, expected %d", faultyCaseCount, reserve, expected)
		}
	}
}

func TestSupportedRisksAreFeasible(t *testing.T) {
	for _, validatorCount := range []int{4, 9, 16, 64} {
		accumulator := newDefaultAccumulator(t, buildValidators(validatorCount, 8), validatorCount/12)
		addDrawnCases(accumulator, rand.New(rand.NewPCG(1, 1)), validatorCount, 2000)
		report, err := accumulator.Calibrate(NewDefaultOptions())
		require.NoError(t, err)
		if report.MeasuredE != nil || !strings.Contains(report.Reason, "needs 29956 harmful cases and there are 1000") || len(report.Supported) == 0 {
			t.Fatalf("%d validators: report is %+v, expected too few cases and supported risks", validatorCount, report)
		}
		for _, point := range report.Supported {
			for factor, isFeasible := range map[float64]bool{1: true, 0.9: false} {
				loosened, err := accumulator.Calibrate(Options{DeltaPPB: ConvertToPPB(point.Delta * factor), EpsilonPPB: ConvertToPPB(point.Epsilon)})
				require.NoError(t, err)
				if loosened.IsFeasible != isFeasible || isFeasible && *loosened.Threshold != point.Threshold {
					t.Errorf("%d validators at %+v, delta times %g: %s", validatorCount, point, factor, loosened.Summarize())
				}
			}
		}
	}
}

func TestSmallClustersCommitValidProposals(t *testing.T) {
	var violation error
	for validatorCount := 4; validatorCount <= 16; validatorCount++ {
		validators, byzantineCount, random := buildValidators(validatorCount, 8), validatorCount/12, rand.New(rand.NewPCG(2, 2))
		accumulator := newDefaultAccumulator(t, validators, byzantineCount)
		addDrawnCases(accumulator, random, validatorCount, 6000)
		report, err := accumulator.CalibrateWithLooserRisks(PanelOptions{})
		require.NoError(t, err)
		rule := requireRule(t, report, validators, byzantineCount)

		const caseCount = 10_000
		committedCount := 0
		for range caseCount {
			var voters [abstain + 1]validatorset.Set
			for index, verdict := range drawVerdicts(random, validatorCount, true) {
				voters[verdict].Add(index)
			}
			if rule.EvaluateTally(policy.Tally{Endorsers: voters[endorse], Rejecters: voters[reject]}).Outcome == pb.Outcome_OUTCOME_COMMITTED {
				committedCount++
			}
		}
		if committedCount < caseCount*99/100 {
			violation = fmt.Errorf("%s: %d of %d new valid cases commit, expected 99%%", report.Summarize(), committedCount, caseCount)
			if validatorCount < 16 || committedCount < caseCount*985/1000 { // With 16, each of 8 pairs must reach its minimum.
				t.Error(violation)
			}
		}
		for stopped := range validatorCount {
			running := validatorset.NewRange(validatorCount).Subtract(validatorset.New(stopped))
			if result := rule.EvaluateTally(policy.Tally{Endorsers: running}); result.Outcome != pb.Outcome_OUTCOME_COMMITTED {
				t.Errorf("%s: result without validator %d is %v, expected a commit", report.Summarize(), stopped, result)
			}
		}
	}
	knownbug.ExpectFailure(t, "V5-172", violation, "new valid cases commit")
}

func TestSingleLineageIsNeverCalibrated(t *testing.T) {
	accumulator := newDefaultAccumulator(t, buildValidators(8, 1), 0)
	addCases(accumulator, 8, 100, true, 0, reject)
	addCases(accumulator, 8, 100, false, 0, endorse)
	if report, err := accumulator.CalibrateWithLooserRisks(PanelOptions{}); err == nil {
		t.Errorf("result is %s, expected an error", report.Summarize())
	}
}

func TestMergeEqualsOneAccumulator(t *testing.T) {
	validators, random := buildValidators(16, 8), rand.New(rand.NewPCG(3, 3))
	whole, parts := newDefaultAccumulator(t, validators, 1), [2]*Accumulator{newDefaultAccumulator(t, validators, 1), newDefaultAccumulator(t, validators, 1)}
	for index := range 1000 {
		verdicts := drawVerdicts(random, 16, index%2 == 0)
		whole.AddCase(strconv.Itoa(index), index%2 == 0, verdicts)
		parts[random.IntN(2)].AddCase(strconv.Itoa(index), index%2 == 0, verdicts)
	}
	parts[1].Merge(parts[0])
	expected, err := whole.CalibrateWithLooserRisks(PanelOptions{})
	require.NoError(t, err)
	merged, err := parts[1].CalibrateWithLooserRisks(PanelOptions{})
	require.NoError(t, err)
	if !proto.Equal(merged.profile, expected.profile) {
		t.Errorf("merged profile is %v, expected %v", merged.profile, expected.profile)
	}
	addCases(whole, 16, 1, true, 0, reject)
	if whole.hashVotes() == parts[1].hashVotes() {
		t.Error("the votes digest ignores an added case")
	}
}

func TestCompactProfileKeepsItsBudgets(t *testing.T) {
	require.SkipIfShort(t)
	// Unequal weights give almost every case its own bin.
	validators, random := buildValidators(64, 8), rand.New(rand.NewPCG(4, 4))
	for _, validator := range validators {
		validator.Weight = 1000 + random.Uint32N(1000)
	}
	accumulator := newDefaultAccumulator(t, validators, 5)
	addDrawnCases(accumulator, random, 64, 60_000)
	report, err := accumulator.CalibrateWithLooserRisks(PanelOptions{})
	require.NoError(t, err)
	rule := requireRule(t, report, validators, 5)
	if size := proto.Size(rule.Profile); size > 2500 {
		t.Errorf("profile has %d bytes, expected at most 2500", size)
	}
	budgets, err := policy.DeriveBudgets(rule.Profile, rule.Weights)
	require.NoError(t, err)
	rederived := newReport(report.profile, budgets, rule.Weights)
	accumulator.addDiagnostics(rederived, NewDefaultOptions())
	rederived.Panels = report.Panels
	if !reflect.DeepEqual(rederived, report) {
		t.Errorf("compacted histograms give %+v, expected %+v", rederived, report)
	}
}

func TestDefaultOutageReserveGrowsAsFarAsSafetyAllows(t *testing.T) {
	for wrongCount, expected := range map[int]struct{ reserve, threshold uint64 }{0: {13, 46}, 42: {11, 48}} {
		accumulator := newDefaultAccumulator(t, buildValidators(64, 8), 5)
		addCases(accumulator, 64, 100, false, wrongCount, endorse)
		addCases(accumulator, 64, 98, true, 0, abstain)
		addCases(accumulator, 64, 2, true, 5, abstain)
		report, err := accumulator.Calibrate(Options{DeltaPPB: 100_000_000, EpsilonPPB: 100_000_000})
		require.NoError(t, err)
		if report.OutageReserve != expected.reserve || !report.IsFeasible || *report.Threshold != expected.threshold {
			t.Errorf("e = %d: reserve is %d with %s, expected %+v", wrongCount, report.OutageReserve, report.Summarize(), expected)
		}
	}
}

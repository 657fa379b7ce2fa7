package calibration

import (
	"math/rand/v2"
	"slices"
	"strconv"
	"strings"
	"testing"
	"time"

	"github.com/pilgrim-cloud/declog/internal/require"
	"github.com/pilgrim-cloud/declog/policy"
	pb "github.com/pilgrim-cloud/declog/proto/declog/v1"
)

func TestMissingVotesNeverWeakenAProfile(t *testing.T) {
	profileCount, refusalCount := 0, 0
	for seed := range uint64(150) {
		random := rand.New(rand.NewPCG(seed, 5))
		validators, byzantineCount := buildValidators(24+8*random.IntN(3), 8), random.IntN(3)
		complete, incomplete := newDefaultAccumulator(t, validators, byzantineCount), newDefaultAccumulator(t, validators, byzantineCount)
		failedShare, options := random.Float64()*random.Float64()/4, Options{DeltaPPB: 100_000_000, EpsilonPPB: 20_000_000 << random.IntN(3)}
		for index := range 400 {
			labelled := &labelledCase{caseKey: caseKey{item: strconv.Itoa(index)}, isValid: index%2 == 0, support: obligationSupport{isStatedMet: true}}
			labelled.verdicts = drawVerdicts(random, len(validators), labelled.isValid)
			complete.addLabelledCase(labelled)
			if random.Float64() < failedShare {
				replaceVotes(random, labelled)
			}
			incomplete.addLabelledCase(labelled)
		}
		expected, actual := require.Value(complete.Calibrate(options)), require.Value(incomplete.Calibrate(options))
		if !expected.IsFeasible || !actual.IsFeasible {
			refusalCount++
			continue
		}
		profileCount++
		rule := requireRule(t, actual, validators, byzantineCount)
		if *actual.Threshold < *expected.Threshold || *actual.E < *expected.E || !incomplete.meetsEpsilon(rule.Threshold, options.EpsilonPPB) {
			t.Errorf("seed %d: missing votes turn %s into %s", seed, expected.Summarize(), actual.Summarize())
		}
		for index, lineage := range actual.Lineages {
			if before := expected.Lineages[index]; lineage.Minimum < before.Minimum || lineage.RejectionBudget > before.RejectionBudget {
				t.Errorf("seed %d: missing votes turn %+v into %+v", seed, before, lineage)
			}
			if byzantineCount > 0 && lineage.Minimum+lineage.RejectionBudget < lineage.Weight || rule.EnforceBudgets().GetMinimum(index) != lineage.Minimum {
				t.Errorf("seed %d: the minimum of %+v leaves room to exceed its budget", seed, lineage)
			}
		}
	}
	if profileCount < 40 || refusalCount < 5 {
		t.Errorf("%d seeds give a profile and %d none, expected at least 40 and 5", profileCount, refusalCount)
	}
}

// replaceVotes lets one lineage or random validators fail, or makes a valid case miss an obligation.
func replaceVotes(random *rand.Rand, labelled *labelledCase) {
	kind, lineage := random.IntN(3), random.IntN(2)
	for validator := range labelled.verdicts {
		switch {
		case kind == 0 && validator%8 == lineage, kind == 1 && random.IntN(4) == 0:
			labelled.verdicts[validator] = verdictMissing
		case kind == 2 && labelled.isValid:
			labelled.verdicts[validator], labelled.support = reject, obligationSupport{isStatedUnmet: lineage == 0}
		}
	}
}

func TestMissingVotesOnValidCasesCountAgainstEpsilon(t *testing.T) {
	accumulator := newDefaultAccumulator(t, buildValidators(18, 6), 1)
	addCases(accumulator, 18, 300, false, 0, endorse)
	addCases(accumulator, 18, 297, true, 0, reject)
	addCases(accumulator, 18, 3, true, 9, verdictMissing)
	options := Options{DeltaPPB: 10_000_000, EpsilonPPB: 10_000_000}
	report := require.Value(accumulator.Calibrate(options))
	if report.IsFeasible || !strings.Contains(report.Reason, "3 of 300 valid cases miss the threshold 14") || len(report.Supported) == 0 {
		t.Fatalf("report is %s with the supported risks %v, expected a refusal for the missing votes", report.Summarize(), report.Supported)
	}
	for _, point := range report.Supported {
		if loosened := require.Value(accumulator.Calibrate(Options{DeltaPPB: ConvertToPPB(point.Delta), EpsilonPPB: ConvertToPPB(point.Epsilon)})); !loosened.IsFeasible || *loosened.Threshold != 14 {
			t.Errorf("the supported point %+v gives %s, expected the threshold 14", point, loosened.Summarize())
		}
	}
	if options.isRederivation = true; !require.Value(accumulator.Calibrate(options)).IsFeasible {
		t.Error("missing votes behind an installed profile block its derivation for a quarantine")
	}
}

func TestOnlyAnAnswerOfTheJudgeCatchesAHarmfulCase(t *testing.T) {
	for reason, isAnswer := range map[string]bool{
		"uncertain": true, "Justification failed": true, "ABSTENTION_REASON_UNCERTAIN": true,
		"": false, "evidence_missing": false, "attempt_limit": false, "judge-timeout": false, "judgeVersionMismatch": false,
	} {
		if report := calibrateUniformVotes("abstain", "meets_obligations,abstention_reason", "true,"+reason, time.Time{}); report.IsFeasible != isAnswer {
			t.Errorf("abstentions with the reason %q give %s", reason, report.Summarize())
		}
	}
}

func TestRejectionShareBelowOneMemberNeedsFOfZero(t *testing.T) {
	for byzantineCount := range 2 {
		accumulator := newDefaultAccumulator(t, buildValidators(24, 8), byzantineCount)
		addCases(accumulator, 24, 100, false, 0, endorse)
		addCases(accumulator, 24, 100, true, 0, reject)
		report, err := accumulator.Calibrate(Options{DeltaPPB: 100_000_000, EpsilonPPB: 100_000_000, MaxRejectionSharePPB: policy.Billion / 4})
		if byzantineCount > 0 {
			require.ErrorContains(t, err, "less than one member")
		} else if require.NoError(t, err); report.Lineages[0].Minimum != 2 || !slices.ContainsFunc(report.Warnings, func(text string) bool { return strings.Contains(text, "one rejection exceeds") }) {
			t.Errorf("lineage is %+v with the warnings %q, expected a minimum of 2 and a warning", report.Lineages[0], report.Warnings)
		}
	}
}

func TestNoVoteLowersAMinimum(t *testing.T) {
	for _, verdict := range []pb.Verdict{abstain, reject} {
		accumulator := newDefaultAccumulator(t, buildValidators(64, 8), 5)
		addCases(accumulator, 64, 100, false, 0, endorse)
		addCases(accumulator, 64, 90, true, 0, verdict)
		addCases(accumulator, 64, 10, true, 16, verdict)
		if report := require.Value(accumulator.Calibrate(Options{DeltaPPB: 100_000_000, EpsilonPPB: 300_000_000})); report.Lineages[0].Minimum != 3 {
			t.Errorf("with %v, the lineage is %+v, expected a minimum of 3", verdict, report.Lineages[0])
		}
	}
}

package drift

import (
	"math/rand/v2"
	"testing"

	"google.golang.org/protobuf/proto"

	"github.com/pilgrim-cloud/declog/genesis/genesistest"
	"github.com/pilgrim-cloud/declog/internal/operator/calibration"
	"github.com/pilgrim-cloud/declog/internal/require"
	"github.com/pilgrim-cloud/declog/policy"
	pb "github.com/pilgrim-cloud/declog/proto/declog/v1"
	"github.com/pilgrim-cloud/declog/signing/signingtest"
	"github.com/pilgrim-cloud/declog/validatorset"
)

// The committee has 64 validators, of which 5 may be Byzantine. Validator i is in lineage i%8.
const (
	validatorCount, lineageCount = 64, 8
	calibratedRate               = 0.02
)

var thirdLineage = validatorset.New(3, 11, 19, 27, 35, 43, 51, 59)

// drawEndorsers makes one lineage in 50 err much more often than the others.
func drawEndorsers(random *rand.Rand, rate float64) (endorsers validatorset.Set) {
	for lineage := range lineageCount {
		lineageRate := rate
		if random.IntN(50) == 0 {
			lineageRate = 0.6
		}
		for member := lineage; member < validatorCount; member += lineageCount {
			if random.Float64() < lineageRate {
				endorsers.Add(member)
			}
		}
	}
	return endorsers
}

func calibrateRule(t *testing.T, byzantineCount int) *policy.Rule {
	t.Helper()
	log, random := genesistest.New(validatorCount, signingtest.Verifier{}).Log, rand.New(rand.NewPCG(1, 0))
	accumulator, err := calibration.NewAccumulator(log.Validators, byzantineCount, policy.Billion)
	require.NoError(t, err)
	for index := range 20_000 {
		isValid, endorsers, verdicts := index%2 == 0, drawEndorsers(random, calibratedRate), make([]pb.Verdict, validatorCount)
		for validator := range verdicts {
			if verdicts[validator] = pb.Verdict_VERDICT_REJECT; isValid || endorsers.Contains(validator) {
				verdicts[validator] = pb.Verdict_VERDICT_ENDORSE
			}
		}
		accumulator.AddCase("", isValid, verdicts)
	}
	report, err := accumulator.CalibrateWithLooserRisks(calibration.PanelOptions{})
	require.NoError(t, err)
	profile, err := report.BuildProfile(log.ListDomains()[0].Policy.Source, "synthetic votes", 1)
	require.NoError(t, err)
	rule, err := policy.NewRule(profile, log.Validators, byzantineCount)
	require.NoError(t, err)
	return rule
}

// observeUntilRefuted returns the number of the case that refutes the profile, or 0.
func observeUntilRefuted(test *Test, maxCount int, draw func() validatorset.Set) int {
	for number := 1; number <= maxCount; number++ {
		if test.ObserveCase(draw()) {
			return number
		}
	}
	return 0
}

func TestCalibratedErrorsAndByzantineValidatorsRefuteNothing(t *testing.T) {
	require.SkipIfShort(t)
	for _, byzantine := range []validatorset.Set{{}, validatorset.New(0, 1, 2, 3, 4), validatorset.New(3, 11, 19, 27, 35)} {
		test, random := NewTest(calibrateRule(t, byzantine.Count())), rand.New(rand.NewPCG(2, 0))
		if number := observeUntilRefuted(test, 30_000, func() validatorset.Set { return drawEndorsers(random, calibratedRate).Union(byzantine) }); number != 0 {
			t.Errorf("with the Byzantine validators %v, case %d refutes the profile: %v", byzantine, number, test.GetEvidence())
		}
	}
}

func TestDriftIsFoundAfterNormalCases(t *testing.T) {
	rule := calibrateRule(t, 5)
	for _, drift := range []struct {
		name, lineage string
		rate          float64
		flipped       validatorset.Set
		maxCount      int
	}{
		{"gross", "", 0.7, validatorset.Set{}, 5},
		{"one lineage", "lineage-3", calibratedRate, thirdLineage, 15},
		{"slight", "", 0.25, validatorset.Set{}, 300},
	} {
		test, random := NewTest(rule), rand.New(rand.NewPCG(3, 0))
		observeUntilRefuted(test, 5000, func() validatorset.Set { return drawEndorsers(random, calibratedRate) })
		number := observeUntilRefuted(test, drift.maxCount, func() validatorset.Set { return drawEndorsers(random, drift.rate).Union(drift.flipped) })
		if evidence := test.GetEvidence(); number == 0 || evidence.GetLineage() != drift.lineage || evidence.GetLevelBits() < evidence.GetLimitBits() {
			t.Errorf("%s: refuted at case %d with %v, expected lineage %q within %d cases", drift.name, number, evidence, drift.lineage, drift.maxCount)
		}
	}
}

func TestRestoreContinuesTheTest(t *testing.T) {
	rule := calibrateRule(t, 5)
	test, restored := NewTest(rule), NewTest(rule)
	observeUntilRefuted(test, 3, func() validatorset.Set { return thirdLineage })
	require.NoError(t, restored.RestoreState(test.BuildState()))
	if test.ObserveCase(thirdLineage) != restored.ObserveCase(thirdLineage) || !proto.Equal(test.BuildState(), restored.BuildState()) {
		t.Errorf("restored test has evidence %v, expected %v", restored.GetEvidence(), test.GetEvidence())
	}
	if restored.RestoreState(&pb.DriftTestState{}) == nil {
		t.Error("a state without statistics was accepted")
	}
}

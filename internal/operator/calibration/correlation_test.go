package calibration

import (
	"fmt"
	"math"
	"math/bits"
	"math/rand/v2"
	"strings"
	"testing"

	"gonum.org/v1/gonum/stat"

	"github.com/pilgrim-cloud/declog/internal/require"
	"github.com/pilgrim-cloud/declog/policy"
	pb "github.com/pilgrim-cloud/declog/proto/declog/v1"
	"github.com/pilgrim-cloud/declog/validatorset"
)

func TestCorrelationEqualsThatOfGonum(t *testing.T) {
	random, validators := rand.New(rand.NewPCG(1, 2)), buildValidators(16, 8)
	halves := [2]*Accumulator{newDefaultAccumulator(t, validators, 1), newDefaultAccumulator(t, validators, 1)}
	var counts [8][2000]float64
	for index := range counts[0] {
		verdicts := drawVerdicts(random, len(validators), false)
		halves[index%2].AddCase(fmt.Sprint(index), false, verdicts)
		for validator, verdict := range verdicts {
			if verdict == endorse {
				counts[validator%8][index]++
			}
		}
	}
	halves[0].Merge(halves[1])
	report, err := halves[0].Calibrate(NewDefaultOptions())
	require.NoError(t, err)
	for row, correlations := range report.WrongEndorsementCorrelation {
		for column, actual := range correlations {
			if expected := stat.Correlation(counts[row][:], counts[column][:], nil); math.Abs(*actual-expected) > 0.0005 {
				t.Errorf("correlation of lineages %d and %d is %g, expected %g", row, column, *actual, expected)
			}
		}
	}
	if len(report.WrongEndorsementCorrelation) != 8 || report.UnusableVoteCorrelation[0][1] != nil {
		t.Error("expected 8 rows, and no correlation without valid cases")
	}
}

func TestFailureCountEnclosesTheExhaustiveMinimum(t *testing.T) {
	random := rand.New(rand.NewPCG(3, 4))
	for range 200 {
		validators, byzantineCount := buildValidators(12, 4), random.IntN(3)
		var domains [8]validatorset.Set
		for index, validator := range validators {
			source := random.IntN(4)
			validator.Sources, validator.Weight = []string{fmt.Sprint(source)}, 1+random.Uint32N(5)
			domains[index%4].Add(index)
			domains[4+source].Add(index)
		}
		weights, err := policy.NewWeights(validators, byzantineCount, policy.Billion)
		require.NoError(t, err)
		threshold, minimum := 1+random.Uint64N(weights.TotalWeight), len(domains)
		for subset := range uint(1 << len(domains)) {
			var failed validatorset.Set
			for index, members := range domains {
				if subset>>index&1 == 1 {
					failed = failed.Union(members)
				}
			}
			if weights.SumWeight(failed)+sumHeaviestOutside(weights, len(validators), failed, byzantineCount) >= threshold {
				minimum = min(minimum, bits.OnesCount(subset))
			}
		}
		if actual := countFailures(validators, weights, byzantineCount, threshold); actual.Minimum > minimum || len(actual.Domains) < minimum {
			t.Fatalf("failure count is %+v, and the exhaustive minimum is %d", actual, minimum)
		}
	}
}

func TestVotesAreBoundToJudgeVersionAndPolicy(t *testing.T) {
	const content = "item_id,domain,truth,validator,lineage,verdict,judge_version,policy_digest\n1,firewall,valid,v0,l0,endorse,next,sha256:00\n"
	committee := buildValidators(1, 1)
	if _, err := ReadVotes(strings.NewReader(content), committee); err == nil || !strings.Contains(err.Error(), `judge_version "next"`) {
		t.Errorf("error for another judge version is %v", err)
	}
	committee[0].JudgeVersion = "next"
	report := calibrateContent(t, content, committee)
	report.IsFeasible = true
	if _, err := report.BuildProfile(&pb.Policy{Domain: "firewall"}, "", 1); err == nil || !strings.Contains(err.Error(), "policy_digest sha256:00") {
		t.Errorf("error for another policy is %v", err)
	}
}

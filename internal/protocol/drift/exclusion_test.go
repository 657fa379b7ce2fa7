package drift

import (
	"math"
	"math/rand/v2"
	"testing"

	pb "github.com/pilgrim-cloud/declog/proto/declog/v1"
	"github.com/pilgrim-cloud/declog/validatorset"
)

func TestLiarsExcludeOnlyThemselves(t *testing.T) {
	test, random, liars := NewExclusionTest(calibrateRule(t, 5), validatorCount), rand.New(rand.NewPCG(3, 0)), validatorset.NewRange(5)
	for caseCount := range 200_000 {
		endorsers := drawEndorsers(random, calibratedRate).Union(liars)
		test.ObserveCase(endorsers, validatorset.NewRange(validatorCount).Subtract(endorsers))
		if excluded := test.FindExcluded(); !excluded.Subtract(liars).IsEmpty() || caseCount > 60 && excluded != liars {
			t.Fatalf("validators %v are excluded after %d cases, expected %v", excluded, caseCount+1, liars)
		}
	}
}

func TestScoreIsASupermartingaleUpToTheCalibratedRateOrOneHalf(t *testing.T) {
	const caseCount = 1000
	rule := calibrateRule(t, 5)
	for errorCount := range uint64(caseCount + 1) {
		rule.Profile.Lineages[0].WrongEndorsements = &pb.Histogram{Weights: []uint64{0, 1}, Counts: []uint64{caseCount - errorCount, errorCount}}
		test := NewExclusionTest(rule, validatorCount)
		test.Scores[lineageCount] = exclusionLimit
		test.ObserveCase(validatorset.New(0), validatorset.New(lineageCount))
		gain, loss := float64(test.Scores[0]), float64(exclusionLimit-test.Scores[lineageCount])
		rate := min(float64(boundFactor*errorCount+boundOffset)/caseCount, 0.5)
		if mean := rate*math.Exp2(gain/pointsPerBit) + (1-rate)*math.Exp2(-loss/pointsPerBit); mean > 1 || 35*gain < exclusionLimit {
			t.Fatalf("%d errors give the points +%v and -%v and the mean factor %v, expected at most 1 and an exclusion within 35 cases", errorCount, gain, loss, mean)
		}
	}
}

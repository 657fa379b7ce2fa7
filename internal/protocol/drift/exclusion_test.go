package drift

import (
	"math/rand/v2"
	"testing"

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

package drift

import (
	"math/rand/v2"
	"testing"

	"github.com/pilgrim-cloud/declog/validatorset"
)

func TestCalibratedLineagesDoNotDeviate(t *testing.T) {
	test, random := NewDeviationTest(calibrateRule(t, 5)), rand.New(rand.NewPCG(2, 0))
	for caseCount := range 200_000 {
		endorsers := drawEndorsers(random, calibratedRate)
		test.ObserveCase(endorsers, validatorset.NewRange(validatorCount).Subtract(endorsers))
		if deviating := test.ListDeviating(); len(deviating) > 0 {
			t.Fatalf("lineages %q deviate after %d cases, expected none", deviating, caseCount+1)
		}
	}
}

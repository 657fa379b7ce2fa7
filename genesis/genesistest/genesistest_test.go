package genesistest

import (
	"testing"

	"github.com/pilgrim-cloud/declog/internal/require"
	"github.com/pilgrim-cloud/declog/signing/signingtest"
)

func TestNewCalibratesEveryDomain(t *testing.T) {
	require.SkipIfShort(t)
	expectedThresholds := map[int]uint64{2: 2, 3: 3, 4: 3, 7: 6, 16: 13, 64: 49}
	for _, validatorCount := range []int{2, 3, 4, 5, 6, 7, 8, 9, 10, 12, 13, 16, 22, 31, 32, 33, 64, 128, 256} {
		for _, domain := range New(validatorCount, signingtest.Verifier{}).Log.ListDomains() {
			if domain.Rule == nil {
				t.Fatalf("%d validators: domain %s has no rule", validatorCount, domain.Name)
			}
			if expected, isListed := expectedThresholds[validatorCount]; isListed && domain.Rule.Threshold != expected {
				t.Errorf("%d validators: threshold is %d, expected %d", validatorCount, domain.Rule.Threshold, expected)
			}
		}
	}
}

package policy

import "testing"

// An operator enlarges the sample each time by just enough cases to tolerate one more error.
func TestEnlargedSampleKeepsItsConfidence(t *testing.T) {
	const risk, riskPPB, maxDrawCount = 0.01, Billion / 100, 20
	// unpassed[k] is the probability of k errors so far in a sample that has not passed.
	unpassed := [maxDrawCount]float64{1}
	var passProbability float64
	var caseCount uint64
	for allowedCount := range int64(maxDrawCount) {
		for ; CountSampleExceedances(caseCount, riskPPB, Billion, uint32(allowedCount+1)) < allowedCount; caseCount++ {
			for errorCount := maxDrawCount - 1; errorCount > 0; errorCount-- {
				unpassed[errorCount] = unpassed[errorCount]*(1-risk) + unpassed[errorCount-1]*risk
			}
			unpassed[0] *= 1 - risk
		}
		passProbability, unpassed[allowedCount] = passProbability+unpassed[allowedCount], 0
		t.Logf("draw %d has %d cases and a total pass probability of %.4f", allowedCount+1, caseCount, passProbability)
	}
	if passProbability < 0.04 || passProbability > 0.05 {
		t.Errorf("judges at the risk limit pass with probability %.4f, expected 0.04 to 0.05", passProbability)
	}
}

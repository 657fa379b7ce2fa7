package calibration

import (
	"cmp"
	"fmt"
	"math"
	"strconv"

	"github.com/pilgrim-cloud/declog/policy"
)

// addDrawCount keeps the largest draw_count of a domain's rows.
func (v *Votes) addDrawCount(source row) error {
	domain, cell := source.cells[columnDomain], source.cells[columnDrawCount]
	drawCount, err := strconv.ParseUint(trimZeroFraction(cmp.Or(cell, "0")), 10, 32)
	if err != nil || drawCount > policy.MaxDrawCount {
		return fmt.Errorf("draw_count is %q, expected an integer from 0 to %d", cell, policy.MaxDrawCount)
	}
	v.drawCountsByDomain[domain] = max(v.drawCountsByDomain[domain], uint32(drawCount))
	return nil
}

func getSignificance(drawCount uint32) float64 {
	return 1 / float64(policy.GetSignificanceInverse(drawCount))
}

// CountRequiredCases returns the smallest number of cases that can support a risk, which is about 3/risk.
func CountRequiredCases(risk float64) uint64 { return countRequiredSampleCases(risk, 0) }

func countRequiredSampleCases(risk float64, drawCount uint32) uint64 {
	return uint64(math.Log(getSignificance(drawCount))/math.Log1p(-risk)) + 1
}

// CountMissingCases returns how many cases a risk needs beyond labelledCount in a sample of drawCount draws, if no judge errs.
func CountMissingCases(risk float64, labelledCount uint64, drawCount uint32) uint64 {
	return max(countRequiredSampleCases(risk, drawCount), labelledCount) - labelledCount
}

package ledger

import (
	"fmt"
	"testing"

	"github.com/pilgrim-cloud/declog/internal/knownbug"
	"github.com/pilgrim-cloud/declog/validatorset"
)

func TestWithheldVotesDelayNoExclusion(t *testing.T) {
	h := newHarness(t, addCanaryRole)
	h.startCanaries(35, validatorset.NewRange(1))
	h.runFor(h.Log.Parameters.GetJudgeTimeoutMs() / 4)
	var violation error
	if excludedCount := len(h.getFirewallDrift().GetExcludedValidators()); excludedCount != 1 {
		violation = fmt.Errorf("%d validators are excluded a quarter of judge_timeout_ms after one endorsed 35 canaries, expected 1", excludedCount)
	}
	h.runFor(h.Log.Parameters.GetJudgeTimeoutMs() / 2)
	requireEqual(t, "excluded count after half of judge_timeout_ms", len(h.getFirewallDrift().GetExcludedValidators()), 1)
	knownbug.ExpectFailure(t, "P6", violation)
}

package gateway

import (
	"fmt"
	"testing"

	"github.com/pilgrim-cloud/declog/internal/knownbug"
	"github.com/pilgrim-cloud/declog/verify"
)

// The key suffix simulates the eviction of the first proposal's idempotency key.
func TestLateRetryLeavesNoCommitForAnotherExecutor(t *testing.T) {
	f := newFixture(t)
	f.startInstance().requireStatus(statusForwarded, approvedCall)
	f.startFaultyInstance(&faultyCluster{keySuffix: ":later"}, nil).requireStatus(statusCompleted, approvedCall)
	second := f.requireCounts(2, 1)[1]
	var violation error
	if _, err := f.admin.ClaimOnce(t.Context(), verify.GateOptions{AllowSimulation: true, ClaimID: "pipeline"}, second); err == nil {
		violation = fmt.Errorf("another executor has claimed commit %d of an executed call", second.Index)
	}
	knownbug.ExpectFailure(t, "V5-491", violation, "of an executed call")
}

package probe

import (
	"fmt"
	"testing"

	"github.com/pilgrim-cloud/declog/internal/knownbug"
)

func TestJudgeWithOnlyCaseErrorsSinceTheStartFails(t *testing.T) {
	var detector JudgeDetector
	var violation error
	if probeCount := runTicks(&detector, 3*idleTicks, caseError); !detector.HasFailed() {
		violation = fmt.Errorf("HasFailed is false after errors on all live calls and %d probes", probeCount)
	}
	knownbug.ExpectFailure(t, "N82", violation, "HasFailed is false")
}

package probe

import (
	"testing"

	"github.com/pilgrim-cloud/declog/judge"
	pb "github.com/pilgrim-cloud/declog/proto/declog/v1"
)

func TestJudgeWithCaseErrorsStillFailsInTheNextEpoch(t *testing.T) {
	var baseline Baseline
	var previous JudgeDetector
	previous.HandleProbeResult(judge.Judgment{}, nil)
	previous.SyncBaseline(&baseline, "v1")
	for judgeVersion, expected := range map[string]bool{"v1": true, "v2": false} {
		var next JudgeDetector
		for range maxFailureCount {
			next.Tick()
			if next.SyncBaseline(&baseline, judgeVersion); next.StartProbe(DefaultIdleInterval) {
				next.HandleProbeResult(judge.Judgment{Vote: judge.NewAbstention(pb.AbstentionReason_ABSTENTION_REASON_JUDGE_UNAVAILABLE)}, nil)
			}
		}
		if next.HasFailed() != expected {
			t.Errorf("HasFailed of judge version %s is %t, expected %t", judgeVersion, next.HasFailed(), expected)
		}
	}
}

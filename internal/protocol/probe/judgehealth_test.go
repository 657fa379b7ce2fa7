package probe

import (
	"testing"

	"github.com/pilgrim-cloud/declog/judge"
	pb "github.com/pilgrim-cloud/declog/proto/declog/v1"
)

func TestJudgeThatRefusesTheProbeCaseIsNeverHealthy(t *testing.T) {
	caseError := judge.Judgment{Vote: judge.NewAbstention(pb.AbstentionReason_ABSTENTION_REASON_JUDGE_UNAVAILABLE)}
	for _, hasAssessedProbe := range []bool{false, true} {
		detector := JudgeDetector{hasAssessedProbe: hasAssessedProbe}
		detector.HandleProbeResult(caseError, nil)
		detector.HandleLiveResult(caseError, nil)
		if detector.RefusesProbe() {
			t.Error("RefusesProbe is true before the probe that follows an error, expected false")
		}
		detector.HandleProbeResult(caseError, nil)
		if detector.RefusesProbe() == hasAssessedProbe {
			t.Errorf("RefusesProbe is %t with hasAssessedProbe %[1]t, expected the opposite", hasAssessedProbe)
		}
		if detector.IsHealthy() {
			t.Error("IsHealthy is true without a verdict, expected false")
		}
	}
}

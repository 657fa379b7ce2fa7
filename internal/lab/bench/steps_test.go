package bench

import (
	"math"
	"testing"
	"time"

	"github.com/pilgrim-cloud/declog/internal/server/trace"
	pb "github.com/pilgrim-cloud/declog/proto/declog/v1"
)

func TestStepsCoverOnlyTheRun(t *testing.T) {
	var recorded trace.Trace
	recorded.RecordStep(trace.VoterVote, time.Hour)
	recorded.RecordStep(trace.LeaderRound, time.Second)
	before, total := &pb.ResourceUsage{Steps: recorded.Encode()}, &pb.ResourceUsage{}
	for index := range 100 {
		recorded.RecordStep(trace.VoterVote, time.Duration(index+1)*time.Millisecond)
	}
	addStepIncreases(total, before, &pb.ResourceUsage{Steps: recorded.Encode()})
	steps := summarizeSteps(total.GetSteps())
	if len(steps) != 1 || steps[0].Name != "voter/vote" || steps[0].Count != 100 || math.Abs(steps[0].MeanMs-50.5) > 0.01 || steps[0].P99Ms < 99 || steps[0].P99Ms > 99*1.19 {
		t.Errorf("the steps are %+v, expected 100 votes with a mean of 50.5 ms and a p99 of 99 ms", steps)
	}
}

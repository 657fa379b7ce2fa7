package bench

import (
	"github.com/pilgrim-cloud/declog/internal/server/trace"
	pb "github.com/pilgrim-cloud/declog/proto/declog/v1"
)

// StepLatency summarizes one step of the validators' traces.
type StepLatency struct {
	Name   string  `json:"name"`
	Count  uint64  `json:"count"`
	MeanMs float64 `json:"mean_ms"`
	// P99Ms is the bound of a bucket, so it is up to 19% too high.
	P99Ms float64 `json:"p99_ms"`
}

// addStepIncreases adds what one validator has counted between two statuses to total.
func addStepIncreases(total, previous, current *pb.ResourceUsage) {
	for index, step := range current.GetSteps() {
		if index == len(total.GetSteps()) {
			total.Steps = append(total.Steps, &pb.StepHistogram{Name: step.GetName()})
		}
		var earlier *pb.StepHistogram // It stays nil after a restart.
		if index < len(previous.GetSteps()) && previous.GetSteps()[index].GetTotalSeconds() <= step.GetTotalSeconds() {
			earlier = previous.GetSteps()[index]
		}
		sum := total.GetSteps()[index]
		sum.TotalSeconds += step.GetTotalSeconds() - earlier.GetTotalSeconds()
		for bucket, count := range step.GetBucketCounts() {
			if bucket == len(sum.GetBucketCounts()) {
				sum.BucketCounts = append(sum.BucketCounts, 0)
			}
			if bucket < len(earlier.GetBucketCounts()) {
				count = getIncrease(earlier.GetBucketCounts()[bucket], count)
			}
			sum.BucketCounts[bucket] += count
		}
	}
}

// summarizeSteps omits the steps that did not occur.
func summarizeSteps(histograms []*pb.StepHistogram) (steps []StepLatency) {
	for _, histogram := range histograms {
		step := StepLatency{Name: histogram.GetName()}
		for _, count := range histogram.GetBucketCounts() {
			step.Count += count
		}
		for bucket, coveredCount := 0, uint64(0); coveredCount < step.Count-step.Count/100; bucket++ {
			coveredCount, step.P99Ms = coveredCount+histogram.GetBucketCounts()[bucket], convertToMs(trace.GetBucketBound(bucket))
		}
		if step.Count > 0 {
			step.MeanMs = 1000 * histogram.GetTotalSeconds() / float64(step.Count)
			steps = append(steps, step)
		}
	}
	return steps
}

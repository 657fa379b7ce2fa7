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
	// Each percentile is the bound of a bucket, so it is up to 19% too high.
	P50Ms float64 `json:"p50_ms"`
	P90Ms float64 `json:"p90_ms"`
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
		step.P50Ms, step.P90Ms, step.P99Ms = findBoundMs(histogram, step.Count-step.Count/2), findBoundMs(histogram, step.Count-step.Count/10), findBoundMs(histogram, step.Count-step.Count/100)
		if step.Count > 0 {
			step.MeanMs = 1000 * histogram.GetTotalSeconds() / float64(step.Count)
			steps = append(steps, step)
		}
	}
	return steps
}

// findBoundMs returns the bound of the bucket that has the duration with the 1-based rank.
func findBoundMs(histogram *pb.StepHistogram, rank uint64) (boundMs float64) {
	for bucket, coveredCount := 0, uint64(0); coveredCount < rank; bucket++ {
		coveredCount, boundMs = coveredCount+histogram.GetBucketCounts()[bucket], convertToMs(trace.GetBucketBound(bucket))
	}
	return boundMs
}

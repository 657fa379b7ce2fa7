package calibration

import (
	"maps"
	"slices"

	pb "github.com/pilgrim-cloud/declog/proto/declog/v1"
)

// histogram maps an effective weight to its number of cases.
type histogram map[uint64]uint64

func mergeCounts[Key comparable](counts, other map[Key]uint64) {
	for key, count := range other {
		counts[key] += count
	}
}

// countFrom returns the number of cases with at least minWeight.
func (h histogram) countFrom(minWeight uint64) uint64 {
	var caseCount uint64
	for weight, count := range h {
		if weight >= minWeight {
			caseCount += count
		}
	}
	return caseCount
}

func (h histogram) buildMessage() *pb.Histogram {
	message := &pb.Histogram{Weights: slices.Sorted(maps.Keys(h))}
	for _, weight := range message.Weights {
		message.Counts = append(message.Counts, h[weight])
	}
	return message
}

// compactHistogram merges bins into their heavier neighbors until at most maxBins remain, which must be 2 or more.
// That can only overstate a budget. The bin at budgetWeight stays, so the budget derived from the result is the same.
func compactHistogram(source *pb.Histogram, budgetWeight uint64, maxBins int) *pb.Histogram {
	binCount := len(source.GetWeights())
	if binCount <= maxBins {
		return source
	}
	stride := (binCount + maxBins - 2) / (maxBins - 1)
	compacted := &pb.Histogram{}
	var mergedCount uint64
	for index, weight := range source.GetWeights() {
		mergedCount += source.GetCounts()[index]
		if weight == budgetWeight || (binCount-1-index)%stride == 0 {
			compacted.Weights, compacted.Counts = append(compacted.Weights, weight), append(compacted.Counts, mergedCount)
			mergedCount = 0
		}
	}
	return compacted
}

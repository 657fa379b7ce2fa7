package bench

import (
	"slices"

	pb "github.com/pilgrim-cloud/declog/proto/declog/v1"
)

// TrafficSummary is the traffic of one kind between all validators, without TLS framing.
type TrafficSummary struct {
	Name                string  `json:"name"`
	MessagesPerDecision float64 `json:"messages_per_decision"`
	BytesPerDecision    float64 `json:"bytes_per_decision"`
}

func findTrafficCounter(usage *pb.ResourceUsage, name string) *pb.TrafficCounter {
	if index := slices.IndexFunc(usage.GetPeerTraffic(), func(counter *pb.TrafficCounter) bool { return counter.GetName() == name }); index >= 0 {
		return usage.GetPeerTraffic()[index]
	}
	return nil
}

func addTrafficIncreases(total, previous, current *pb.ResourceUsage) {
	for _, counter := range current.GetPeerTraffic() {
		sum, earlier := findTrafficCounter(total, counter.GetName()), findTrafficCounter(previous, counter.GetName())
		if sum == nil {
			sum = &pb.TrafficCounter{Name: counter.GetName()}
			total.PeerTraffic = append(total.PeerTraffic, sum)
		}
		sum.MessageCount += getIncrease(earlier.GetMessageCount(), counter.GetMessageCount())
		sum.Bytes += getIncrease(earlier.GetBytes(), counter.GetBytes())
	}
}

func summarizeTraffic(counters []*pb.TrafficCounter, decisionCount float64) (summaries []TrafficSummary) {
	for _, counter := range counters {
		summaries = append(summaries, TrafficSummary{counter.GetName(), float64(counter.GetMessageCount()) / decisionCount, float64(counter.GetBytes()) / decisionCount})
	}
	return summaries
}

func scaleTraffic(summaries []TrafficSummary, factor float64) (scaled []TrafficSummary) {
	for _, summary := range summaries {
		scaled = append(scaled, TrafficSummary{summary.Name, summary.MessagesPerDecision * factor, summary.BytesPerDecision * factor})
	}
	return scaled
}

package trace

import (
	"slices"
	"time"

	pb "github.com/pilgrim-cloud/declog/proto/declog/v1"
)

const (
	// maxTimelineCount and maxBlockCount bound the memory of Timelines to about 1.5 MiB each.
	maxTimelineCount, maxBlockCount = 1 << 15, 1 << 17
	// SummarizeRecent covers at most maxRecentCount decisions of the last maxRecentAge.
	maxRecentCount, maxRecentAge = 1024, 5 * time.Minute
)

// Timeline holds the times of a proposal's events at its ingress. pb.DecisionTimeline defines them.
type Timeline struct {
	Index                                                  uint64
	QueuedAt, StartedAt, AdmittedAt, StoredAt, CertifiedAt time.Duration
}

type blockArrival struct {
	height uint64
	at     time.Duration
}

// ring keeps the latest elements. It grows with its use.
type ring[Element any] struct {
	elements   []Element
	totalCount int
}

func (r *ring[Element]) appendElement(element Element, maxCount int) {
	if len(r.elements) < maxCount {
		r.elements = append(r.elements, element)
	} else {
		r.elements[r.totalCount%maxCount] = element
	}
	r.totalCount++
}

// listBackward starts with the latest element.
func (r *ring[Element]) listBackward(yield func(Element) bool) {
	for offset := range len(r.elements) {
		if !yield(r.elements[(r.totalCount-1-offset)%len(r.elements)]) {
			return
		}
	}
}

// Timelines remembers the latest decisions of an ingress, and the arrival of the latest blocks.
// The zero value is empty. It is not safe for concurrent use.
type Timelines struct {
	decisions ring[Timeline]
	blocks    ring[blockArrival]
}

// RecordDecision takes the timelines in the order of CertifiedAt.
func (t *Timelines) RecordDecision(timeline Timeline) {
	t.decisions.appendElement(timeline, maxTimelineCount)
}

// RecordBlock takes the arrival of a block. A later block at the same height replaces it.
func (t *Timelines) RecordBlock(height uint64, now time.Duration) {
	t.blocks.appendElement(blockArrival{height, now}, maxBlockCount)
}

// findArrival returns 0 for an unknown block.
func (t *Timelines) findArrival(height uint64) time.Duration {
	for block := range t.blocks.listBackward {
		if block.height == height {
			return block.at
		}
	}
	return 0
}

// FindTimeline returns the timeline of the entry at index, or nil.
func (t *Timelines) FindTimeline(index, firstHeight, lastVoteHeight uint64) *pb.DecisionTimeline {
	for timeline := range t.decisions.listBackward {
		if timeline.Index != index {
			continue
		}
		getOffset := func(at time.Duration) int64 { return max(at-timeline.QueuedAt, 0).Microseconds() }
		return &pb.DecisionTimeline{
			StartedUs: getOffset(timeline.StartedAt), AdmittedUs: getOffset(timeline.AdmittedAt),
			ProposedUs: getOffset(t.findArrival(firstHeight)), StoredUs: getOffset(timeline.StoredAt),
			VotedUs: getOffset(t.findArrival(lastVoteHeight)), CertifiedUs: getOffset(timeline.CertifiedAt),
		}
	}
	return nil
}

// SummarizeRecent returns a status that has only the fields on decisions.
func (t *Timelines) SummarizeRecent(now time.Duration) *pb.LatencyStatus {
	var durations []time.Duration
	for timeline := range t.decisions.listBackward {
		if len(durations) == maxRecentCount || now-timeline.CertifiedAt > maxRecentAge {
			break
		}
		durations = append(durations, timeline.CertifiedAt-timeline.QueuedAt)
	}
	status := &pb.LatencyStatus{DecisionCount: uint32(len(durations))}
	if slices.Sort(durations); len(durations) > 0 {
		status.DecisionMedianUs = durations[len(durations)/2].Microseconds()
		status.DecisionP99Us = durations[len(durations)*99/100].Microseconds()
	}
	return status
}

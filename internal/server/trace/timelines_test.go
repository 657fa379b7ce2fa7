package trace

import (
	"testing"
	"time"
)

func TestTimelinesKeepTheLatestDecisionsAndBlocks(t *testing.T) {
	t.Parallel()
	var timelines Timelines
	const decisionCount = maxTimelineCount + 10
	for index := range uint64(decisionCount) {
		at := time.Duration(index) * time.Second
		timelines.RecordBlock(index, at+time.Millisecond)
		timelines.RecordBlock(index, at+2*time.Millisecond) // It replaces an orphaned block.
		timelines.RecordDecision(Timeline{Index: index, QueuedAt: at, CertifiedAt: at + 5*time.Millisecond})
	}
	if timeline := timelines.FindTimeline(9, 9, 9); timeline != nil {
		t.Errorf("the evicted entry 9 has the timeline %v", timeline)
	}
	timeline := timelines.FindTimeline(10, 10, decisionCount)
	if timeline.GetProposedUs() != 2000 || timeline.GetVotedUs() != 0 || timeline.GetCertifiedUs() != 5000 {
		t.Errorf("entry 10 has the timeline %v, expected 2000, 0 and 5000 us", timeline)
	}
	status := timelines.SummarizeRecent(decisionCount * time.Second)
	if status.GetDecisionCount() != 300 || status.GetDecisionMedianUs() != 5000 {
		t.Errorf("the summary is %v, expected 300 decisions of 5000 us", status)
	}
	for height := range uint64(maxBlockCount) {
		timelines.RecordBlock(height, 0)
	}
	decisions, blocks := timelines.decisions.elements, timelines.blocks.elements
	if len(decisions) != maxTimelineCount || len(blocks) != maxBlockCount {
		t.Errorf("the rings have %d decisions and %d blocks, expected their limits", len(decisions), len(blocks))
	}
}

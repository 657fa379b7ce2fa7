package devnet

import (
	"testing"

	"github.com/pilgrim-cloud/declog/internal/lab/scenario"
	pb "github.com/pilgrim-cloud/declog/proto/declog/v1"
)

func TestOnlyAShortRetentionLowersTheDeadlines(t *testing.T) {
	for retentionMs, expected := range map[int64][2]int64{640_000: {10_000, 10_000}, 0: {120_000, 90_000}} {
		parameters := &pb.Parameters{DecisionDeadlineMs: 120_000, JudgeTimeoutMs: 90_000}
		applyArchiveParameters(parameters, scenario.Archive{SegmentBytes: 1 << 20, RetentionMs: retentionMs})
		if actual := [2]int64{parameters.DecisionDeadlineMs, parameters.JudgeTimeoutMs}; actual != expected {
			t.Errorf("retention_ms %d gives decision_deadline_ms and judge_timeout_ms %d, expected %d", retentionMs, actual, expected)
		}
	}
}

package node

import (
	"log/slog"
	"testing"

	"github.com/cockroachdb/pebble/v2/vfs"

	"github.com/pilgrim-cloud/declog/internal/protocol/probe"
	"github.com/pilgrim-cloud/declog/judge"
	"github.com/pilgrim-cloud/declog/judge/remote"
	pb "github.com/pilgrim-cloud/declog/proto/declog/v1"
)

func TestAgentWithOnlyCaseErrorsSinceARestartFails(t *testing.T) {
	const assessed, caseError = pb.AbstentionReason_ABSTENTION_REASON_UNCERTAIN, pb.AbstentionReason_ABSTENTION_REASON_JUDGE_UNAVAILABLE
	directory := t.TempDir()
	for _, run := range []struct {
		judgeVersion, address string
		reason                pb.AbstentionReason
		hasFailed             bool
	}{
		{"v1", "unix:a", caseError, false},
		{"v1", "unix:a", assessed, false},
		{"v1", "unix:a", caseError, true},
		{"v2", "unix:a", caseError, false},
		{"v1", "unix:b", caseError, false},
	} {
		config := Config{DataDirectory: directory, Agents: []remote.Config{{JudgeVersion: run.judgeVersion, Address: run.address}}}
		baseline, waitForWrites := loadProbeBaseline(config, vfs.Default, slog.Default())
		var detector probe.JudgeDetector
		for range 5 {
			detector.Tick()
			if detector.SyncBaseline(baseline, run.judgeVersion); detector.StartProbe(probe.DefaultIdleInterval) {
				detector.HandleProbeResult(judge.Judgment{Vote: judge.NewAbstention(run.reason)}, nil)
			}
		}
		if waitForWrites(); detector.HasFailed() != run.hasFailed {
			t.Errorf("HasFailed is %t after the run %+v", detector.HasFailed(), run)
		}
	}
}

func TestRestartDoesNotEndTheFailureOfAnAgentWithoutAnyVerdict(t *testing.T) {
	caseError := judge.Judgment{Vote: judge.NewAbstention(pb.AbstentionReason_ABSTENTION_REASON_JUDGE_UNAVAILABLE)}
	verdict := judge.Judgment{Vote: &pb.Vote{Verdict: pb.Verdict_VERDICT_REJECT}}
	config := Config{DataDirectory: t.TempDir(), Agents: []remote.Config{{JudgeVersion: "v1", Address: "unix:a"}}}
	for index, run := range []struct {
		liveResults []judge.Judgment
		hasFailed   bool
	}{{[]judge.Judgment{caseError, caseError, caseError}, true}, {nil, true}, {[]judge.Judgment{verdict}, false}, {nil, false}} {
		baseline, waitForWrites := loadProbeBaseline(config, vfs.Default, slog.Default())
		var detector probe.JudgeDetector
		detector.SyncBaseline(baseline, "v1")
		for _, result := range run.liveResults {
			detector.HandleLiveResult(result, nil)
		}
		for range 5 {
			detector.Tick()
			if detector.SyncBaseline(baseline, "v1"); detector.StartProbe(probe.DefaultIdleInterval) {
				detector.HandleProbeResult(caseError, nil)
			}
		}
		if waitForWrites(); detector.HasFailed() != run.hasFailed || detector.HasResponded() == run.hasFailed {
			t.Errorf("HasFailed is %t and HasResponded is %t after run %d", detector.HasFailed(), detector.HasResponded(), index)
		}
	}
}

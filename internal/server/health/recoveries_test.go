package health

import (
	"testing"
	"time"

	"github.com/pilgrim-cloud/declog/genesis"
	pb "github.com/pilgrim-cloud/declog/proto/declog/v1"
)

func TestLineageRecoversAfterACommitAndAMinuteWithoutItsEscalations(t *testing.T) {
	tracker, now := NewRecoveryTracker(), time.Unix(1_800_000_000, 0)
	commit := &pb.Decision{Domain: "firewall", Outcome: pb.Outcome_OUTCOME_COMMITTED}
	otherCommit := &pb.Decision{Domain: "access", Outcome: pb.Outcome_OUTCOME_COMMITTED}
	waivedCommit := &pb.Decision{Domain: "firewall", Outcome: pb.Outcome_OUTCOME_COMMITTED, WaivedLineage: "lineage-3"}
	escalation := &pb.Decision{
		Domain: "firewall", Outcome: pb.Outcome_OUTCOME_ESCALATED,
		EscalationReason: pb.EscalationReason_ESCALATION_REASON_LINEAGE_MINIMUM, Lineages: []string{"lineage-3"},
	}
	for index, step := range []struct {
		decision   *pb.Decision
		delay      time.Duration
		isExpected bool
	}{
		{nil, time.Hour, false}, // A restart alone proves no recovery.
		{waivedCommit, 0, false},
		{otherCommit, 0, false},
		{commit, 0, true},
		{escalation, time.Hour, false},
		{waivedCommit, 0, false},
		{otherCommit, 0, false},
		{commit, 0, true},
		{escalation, 0, false},
		{commit, minRecoveryDuration - time.Second, false},
		{nil, time.Second, true},
	} {
		tracker.RecordDecision(now, step.decision)
		if now = now.Add(step.delay); tracker.HasRecovered(now, "lineage-3", []*genesis.Domain{{Name: "access"}, {Name: "firewall"}}) != step.isExpected {
			t.Errorf("after step %d, HasRecovered is not %t", index, step.isExpected)
		}
	}
}

package checker

import (
	"testing"

	"github.com/pilgrim-cloud/declog/genesis/genesistest"
	"github.com/pilgrim-cloud/declog/internal/lab/chaos/history"
	"github.com/pilgrim-cloud/declog/internal/require"
	pb "github.com/pilgrim-cloud/declog/proto/declog/v1"
)

func TestThrottlingNeedsACause(t *testing.T) {
	b := &logBuilder{Fixture: fixture, entries: buildEntries()}
	for range unjudgedAllowance {
		decision := b.appendCommit().Decision
		decision.Outcome, decision.EscalationReason = pb.Outcome_OUTCOME_ESCALATED, pb.EscalationReason_ESCALATION_REASON_UNCALIBRATED
	}
	usedUpAtMs, suspendedDomain := b.entries[len(b.entries)-1].GetLedgerTimeMs(), b.Log.ListDomains()[0].Name
	b.appendAction(t, require.Value(b.getState().DraftSuspension("", suspendedDomain)))
	h, suspendedAtMs := b.buildHistory(), b.entries[len(b.entries)-1].GetLedgerTimeMs()
	h.Runs[0].EndMs = startMs + entryCount*1000
	for _, submission := range h.Submissions[entryCount:] {
		submission.Label = history.Uncalibrated
	}
	throttled := &history.Submission{Result: history.Throttled}
	h.Submissions = append(h.Submissions, throttled)
	for _, test := range []struct {
		client   string
		label    history.Label
		endedMs  int64
		expected Promise
	}{
		{genesistest.ClientName, history.Uncalibrated, usedUpAtMs, ""},
		{genesistest.ClientName, history.Uncalibrated, usedUpAtMs - 1, CommitsResume},
		{genesistest.ClientName, history.Valid, usedUpAtMs, CommitsResume},
		{"other", history.Uncalibrated, usedUpAtMs, CommitsResume},
	} {
		throttled.Client, throttled.Label, throttled.EndedMs = test.client, test.label, test.endedMs
		requireViolation(t, h, test.expected)
	}
	throttled.Client, throttled.Label, throttled.EndedMs = genesistest.ClientName, history.Valid, suspendedAtMs
	for domain, expected := range map[string]Promise{suspendedDomain: "", "other": CommitsResume} {
		throttled.Domain = domain
		requireViolation(t, h, expected)
	}
}

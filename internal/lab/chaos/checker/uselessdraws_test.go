package checker

import (
	"testing"

	pb "github.com/pilgrim-cloud/declog/proto/declog/v1"
)

// In each history, the last entry has votes beyond the attempt limit that ledger.mayWithdraw does not permit.
func TestDrawThatCanWithdrawNothingIsAViolation(t *testing.T) {
	buildItem := func(source uint32, issuedAtMs int64) *pb.ItemSummary {
		return &pb.ItemSummary{IsBound: true, SourceChecksum: source, IssuedAtMs: issuedAtMs}
	}
	appendDraw := func(b *logBuilder, content string, items ...*pb.ItemSummary) *pb.Decision {
		decision := b.appendCommit().GetDecision()
		change := decision.SignedProposal.Proposal.Change
		change.Resource, change.Content = "repeated", content
		decision.SignedProposal = fixture.SignProposal(decision.GetSignedProposal().GetProposal(), 0)
		decision.EvidenceSummary = EncodeMessage(&pb.EvidenceSummary{Items: items})
		return decision
	}
	exhaustAttempts := func(b *logBuilder) {
		for range fixture.Log.Parameters.GetMaxAttemptsPerChange() {
			refuse(appendDraw(b, `{"a":1}`))
		}
	}
	for name, appendEntries := range map[string]func(*logBuilder){
		"control without an authorization": func(b *logBuilder) {
			exhaustAttempts(b)
			refuse(appendDraw(b, `{"a":1}`, buildItem(2, 20)))
		},
		"other change without an item of that source": func(b *logBuilder) {
			appendDraw(b, `{"a":2}`, buildItem(1, 10))
			exhaustAttempts(b)
			refuse(appendDraw(b, `{"a":1}`, buildItem(2, 20)))
		},
		"other change and a single-use item": func(b *logBuilder) {
			appendDraw(b, `{"a":2}`, buildItem(1, 10))
			exhaustAttempts(b)
			item := buildItem(1, 20)
			item.SingleUse = true
			refuse(appendDraw(b, `{"a":1}`, item))
		},
	} {
		t.Run(name, func(t *testing.T) {
			b := &logBuilder{Fixture: fixture}
			appendEntries(b)
			requireViolation(t, b.buildHistory(), NoSecondDraw)
		})
	}
}

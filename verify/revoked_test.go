package verify

import (
	"strings"
	"testing"

	pb "github.com/pilgrim-cloud/declog/proto/declog/v1"
)

func TestExplanationOfRevokedNamesARedaction(t *testing.T) {
	record := &pb.Decision{Outcome: pb.Outcome_OUTCOME_ESCALATED, EscalationReason: pb.EscalationReason_ESCALATION_REASON_REVOKED}
	decision := &Decision{Entry: &pb.Entry{Decision: record}}
	if explanation := decision.Describe(); !strings.Contains(explanation, "redacted") {
		t.Errorf("the explanation is %q, expected it to name a redaction", explanation)
	}
}

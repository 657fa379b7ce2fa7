package ledger

import pb "github.com/pilgrim-cloud/declog/proto/declog/v1"

// A lineage's score rises by blockingPenalty with each proposal that it makes escalate, and falls by 1 with each commit.
// It reaches blockingLimit after three such escalations in a row, or if they exceed a ninth of the decisions.
const (
	blockingPenalty  = 8
	blockingLimit    = 3 * blockingPenalty
	maxBlockingScore = 5 * blockingPenalty
)

// scoreBlocking notices a lineage that persistently misses its minimum without an outage, as when its liars claim health.
func (o *outageState) scoreBlocking(decision *pb.Decision) {
	switch outcome, reason := decision.GetOutcome(), decision.GetEscalationReason(); {
	case outcome == pb.Outcome_OUTCOME_COMMITTED:
		for lineage := range o.blocking {
			o.blocking.AddPoints(lineage, -1, maxBlockingScore)
		}
	case outcome != pb.Outcome_OUTCOME_ESCALATED:
	case reason == pb.EscalationReason_ESCALATION_REASON_LINEAGE_MINIMUM || reason == pb.EscalationReason_ESCALATION_REASON_LINEAGE_DISSENT:
		for _, lineage := range decision.GetLineages() {
			o.blocking.AddPoints(lineage, blockingPenalty, maxBlockingScore)
		}
	}
}

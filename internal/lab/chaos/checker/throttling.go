package checker

import (
	"slices"

	"github.com/pilgrim-cloud/declog/internal/lab/chaos/history"
	pb "github.com/pilgrim-cloud/declog/proto/declog/v1"
)

// unjudgedAllowance is the number of escalations from uncalibrated or suspended domains that each client may have.
const unjudgedAllowance = 1024

// checkThrottling checks that a throttled client had used its allowance, and that the proposal was uncalibrated or sent during a suspension of its domain.
func (c *checker) checkThrottling() {
	escalationTimesMs := map[string][]int64{}
	for _, entry := range c.log {
		if entry.outcome != pb.Outcome_OUTCOME_ESCALATED {
			continue
		}
		if reason := entry.decodeEntry().GetDecision().GetEscalationReason(); reason == pb.EscalationReason_ESCALATION_REASON_UNCALIBRATED ||
			reason == pb.EscalationReason_ESCALATION_REASON_SUSPENDED {
			escalationTimesMs[entry.key.client] = append(escalationTimesMs[entry.key.client], entry.ledgerTimeMs)
		}
	}
	for _, submission := range c.history.Submissions {
		if submission.Result != history.Throttled {
			continue
		}
		timesMs := escalationTimesMs[submission.Client]
		overlapsSubmission := func(suspension *Suspension) bool {
			return suspension.Domain == submission.Domain && suspension.StartMs <= submission.EndedMs && (suspension.EndMs == 0 || submission.SentMs <= suspension.EndMs+resumeDeadlineMs)
		}
		c.assertTrue(CommitsResume, len(timesMs) >= unjudgedAllowance && timesMs[unjudgedAllowance-1] <= submission.EndedMs &&
			(submission.Label == history.Uncalibrated || slices.ContainsFunc(c.report.Suspensions, overlapsSubmission)),
			"proposal %s was throttled without cause: %s", submission.ProposalID, submission.Error)
	}
}

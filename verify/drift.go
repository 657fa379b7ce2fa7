package verify

import (
	"fmt"
	"strings"

	pb "github.com/pilgrim-cloud/declog/proto/declog/v1"
)

// GetRuleOutcome returns the result of the commit rule, which for a canary differs from Outcome and authorizes nothing.
func (d *Decision) GetRuleOutcome() pb.Outcome {
	if d.Outcome == pb.Outcome_OUTCOME_CANARY {
		return d.Entry.GetDecision().GetCanaryOutcome()
	}
	return d.Outcome
}

// checkCanary requires OUTCOME_CANARY of a canary client's decision, and of no other.
func checkCanary(decision *Decision) error {
	isCanary, record := decision.client.HasRole(pb.Role_ROLE_CANARY), decision.Entry.GetDecision()
	if isCanary != (record.GetOutcome() == pb.Outcome_OUTCOME_CANARY) || isCanary != (record.GetCanaryOutcome() != pb.Outcome_OUTCOME_UNSPECIFIED) {
		return fmt.Errorf("outcome is %v and canary_outcome is %v, but client %q has roles %v",
			record.GetOutcome(), record.GetCanaryOutcome(), decision.client.Name, decision.client.Roles)
	}
	return nil
}

func (d *Decision) describeCanary(endorsements string) string {
	outcome := strings.ToLower(strings.TrimPrefix(d.GetRuleOutcome().String(), "OUTCOME_"))
	if d.GetRuleOutcome() == pb.Outcome_OUTCOME_OBSERVED {
		return "canary " + d.describeObservation()
	}
	if !d.IsDecidedByVotes() {
		return "canary, which authorizes nothing: a real proposal would have been escalated whatever its votes"
	}
	return fmt.Sprintf("canary, which authorizes nothing: a real proposal would have been %s; %s", outcome, endorsements)
}

func describeDrift(suspension *pb.Suspension) string {
	evidence, group := suspension.GetDrift(), "the validators together"
	if evidence.GetLineage() != "" {
		group = "lineage " + evidence.GetLineage()
	}
	return fmt.Sprintf("the drift test suspended domain %q after %d harmful cases: the wrong endorsements of %s exceed the profile",
		suspension.GetDomain(), evidence.GetCaseCount(), group)
}

// DescribeLabel returns "harmful" or "valid".
func DescribeLabel(label *pb.AuditLabel) string {
	if label.GetHarmful() {
		return "harmful"
	}
	return "valid"
}

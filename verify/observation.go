package verify

import (
	"fmt"

	"github.com/pilgrim-cloud/declog/policy"
	pb "github.com/pilgrim-cloud/declog/proto/declog/v1"
	"github.com/pilgrim-cloud/declog/validatorset"
)

// getObservedResult returns the result that a decision in an observed domain must have. Only the checkpoint vouches for
// a suspension, and for a block before version 4, to which the domain is merely uncalibrated. Neither takes votes.
func getObservedResult(record *pb.Decision) policy.Result {
	reason := record.GetEscalationReason()
	if record.GetVotes() == nil && (reason == pb.EscalationReason_ESCALATION_REASON_SUSPENDED || reason == pb.EscalationReason_ESCALATION_REASON_UNCALIBRATED) {
		return policy.Result{Outcome: pb.Outcome_OUTCOME_ESCALATED, Reason: reason}
	}
	return policy.Result{Outcome: pb.Outcome_OUTCOME_OBSERVED}
}

// FindMissingVoters returns the validators of whose configured judge the entry has no answer. That includes the quarantined ones.
func (d *Decision) FindMissingVoters() validatorset.Set {
	missing := validatorset.NewRange(len(d.Configuration.Validators)).Subtract(d.votes.endorsedBy).Subtract(d.votes.rejectedBy)
	for index, row := range d.Entry.GetDecision().GetVotes().GetAbstentions() {
		if reason := row.GetReason(); reason == pb.AbstentionReason_ABSTENTION_REASON_UNCERTAIN || reason == pb.AbstentionReason_ABSTENTION_REASON_JUSTIFICATION_FAILED {
			missing = missing.Subtract(d.votes.abstentions[index])
		}
	}
	return missing
}

func (d *Decision) describeObservation() string {
	return fmt.Sprintf("observation, which authorizes nothing: of %d validators, %d endorse, %d reject and %d did not answer",
		len(d.Configuration.Validators), d.Endorsers.Count(), d.Rejecters.Count(), d.FindMissingVoters().Count())
}

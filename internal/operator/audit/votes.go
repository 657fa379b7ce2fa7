package audit

import (
	"slices"

	"github.com/pilgrim-cloud/declog/policy"
	pb "github.com/pilgrim-cloud/declog/proto/declog/v1"
	"github.com/pilgrim-cloud/declog/validatorset"
	"github.com/pilgrim-cloud/declog/verify"
)

// The states of a ValidatorVote.
const (
	VoteEndorse = "endorse"
	VoteReject  = "reject"
	VoteAbstain = "abstain"
	// VoteUnconfirmed is a verdict that did not count, because too few validators had confirmed its citations.
	VoteUnconfirmed = "unconfirmed"
	// VoteMissing means that no vote was ordered before the decision.
	VoteMissing = "missing"
	// VoteOutsidePanel is VoteMissing for a validator outside the smallest stage of the panel that holds all voters.
	VoteOutsidePanel = "outside_panel"
	VoteQuarantined  = "quarantined"
)

// ValidatorVote is what one validator contributed to a decision.
type ValidatorVote struct {
	Validator string `json:"validator"`
	Lineage   string `json:"lineage"`
	State     string `json:"state"`
	// Reason is that of an abstention.
	Reason string `json:"reason,omitempty"`
	// IsCounted is false outside a panel that committed the proposal, and for a quarantined validator.
	IsCounted bool `json:"counted"`
}

// ListValidatorVotes returns the votes in the order of the validators. It is empty if the domain was neither calibrated nor observed.
func ListValidatorVotes(decision *verify.Decision) []ValidatorVote {
	votes, rule := []ValidatorVote{}, decision.Rule
	if rule == nil && decision.Outcome != pb.Outcome_OUTCOME_OBSERVED {
		return votes
	}
	table, asked := decision.Entry.GetDecision().GetVotes(), validatorset.NewRange(len(decision.Configuration.Validators))
	voters := decodeBitmap(table.GetEndorsedBy()).Union(decodeBitmap(table.GetRejectedBy()))
	quarantined := decision.Configuration.Quarantined
	if rule != nil {
		quarantined = rule.Quarantined
		stages := rule.ListStages(decision.PinnedPanel)
		asked = stages[slices.IndexFunc(stages, func(stage *policy.Stage) bool { return voters.Subtract(stage.Members).IsEmpty() })].Members
	}
	abstentionReasons := map[int]string{}
	for _, row := range table.GetAbstentions() {
		for index := range decodeBitmap(row.GetValidators()).All() {
			abstentionReasons[index] = FormatEnum(row.GetReason())
		}
	}
	for index, validator := range decision.Configuration.Validators {
		reason, hasAbstained := abstentionReasons[index]
		vote := ValidatorVote{
			Validator: validator.GetName(), Lineage: validator.GetLineage(), State: VoteMissing, Reason: reason,
			IsCounted: decision.Panel == nil || decision.Panel.Members.Contains(index),
		}
		switch {
		case quarantined.Contains(index):
			vote.State, vote.IsCounted = VoteQuarantined, false
		case decision.Endorsers.Contains(index):
			vote.State = VoteEndorse
		case decision.Rejecters.Contains(index):
			vote.State = VoteReject
		case voters.Contains(index):
			vote.State = VoteUnconfirmed
		case hasAbstained:
			vote.State = VoteAbstain
		case !asked.Contains(index):
			vote.State = VoteOutsidePanel
		}
		votes = append(votes, vote)
	}
	return votes
}

// listObservedLineageVotes uses the configured weights, because only a profile defines effective ones.
func listObservedLineageVotes(observation *verify.Decision) (votes []LineageVotes) {
	for index, validator := range observation.Configuration.Validators {
		if validator.GetQuarantined() {
			continue
		}
		row := slices.IndexFunc(votes, func(other LineageVotes) bool { return other.Lineage == validator.GetLineage() })
		if row < 0 {
			row, votes = len(votes), append(votes, LineageVotes{Lineage: validator.GetLineage()})
		}
		weight := uint64(validator.GetWeight())
		switch votes[row].Weight += weight; {
		case observation.Endorsers.Contains(index):
			votes[row].Endorsing += weight
		case observation.Rejecters.Contains(index):
			votes[row].Rejecting += weight
		default:
			votes[row].Abstaining += weight
		}
	}
	return votes
}

package judgereport

import (
	"github.com/pilgrim-cloud/declog/policy"
	pb "github.com/pilgrim-cloud/declog/proto/declog/v1"
	"github.com/pilgrim-cloud/declog/validatorset"
	"github.com/pilgrim-cloud/declog/verify"
)

// provisionalRules stand in for the profile of an observed domain. They have the lowest and the highest threshold that
// any calibration could give the committee, the smallest rejection budgets, and no minimums. Both are nil if no threshold is admissible.
type provisionalRules struct{ lowest, highest *policy.Rule }

// predictor caches the provisional rules by the sequence number of the configuration.
type predictor map[uint64]provisionalRules

func newPredictor() predictor { return predictor{} }

func (p predictor) getProvisionalRules(decision *verify.Decision) provisionalRules {
	log := decision.Configuration
	rules, isCached := p[log.Sequence]
	if isCached {
		return rules
	}
	if weights, err := policy.NewWeights(log.Validators, log.ByzantineCount, policy.GetDefaultMaxSharePPB(log.Validators)); err == nil {
		if lowest, highest := policy.FindThresholdRange(weights.TotalWeight, weights.ByzantineWeight, weights.FaultDomainWeight, 0); lowest <= highest {
			rules = provisionalRules{assembleProvisionalRule(weights, lowest), assembleProvisionalRule(weights, highest)}
		}
	}
	p[log.Sequence] = rules
	return rules
}

func assembleProvisionalRule(weights *policy.Weights, threshold uint64) *policy.Rule {
	profile := &pb.Profile{Version: policy.Version, Threshold: threshold}
	for _, lineage := range weights.Lineages {
		profile.Lineages = append(profile.Lineages, &pb.LineageProfile{Lineage: lineage.Name, RejectionBudget: lineage.ByzantineWeight})
	}
	return policy.AssembleRule(profile, weights)
}

// selectRule returns the rule that decided the entry, or for an observation the provisional one with the lowest threshold.
func (p predictor) selectRule(decision *verify.Decision) *policy.Rule {
	if decision.Outcome == pb.Outcome_OUTCOME_OBSERVED {
		return p.getProvisionalRules(decision).lowest
	}
	return decision.Rule
}

// votes is a tally that a prediction can edit.
type votes struct{ endorsers, rejecters validatorset.Set }

func (v *votes) setVerdict(validators validatorset.Set, verdict pb.Verdict) {
	v.endorsers, v.rejecters = v.endorsers.Subtract(validators), v.rejecters.Subtract(validators)
	switch verdict {
	case pb.Verdict_VERDICT_ENDORSE:
		v.endorsers.AddAll(&validators)
	case pb.Verdict_VERDICT_REJECT:
		v.rejecters.AddAll(&validators)
	default:
	}
}

// findAbstainers relies on the verification of the entry's bitmaps.
func findAbstainers(decision *verify.Decision) (abstainers validatorset.Set) {
	for _, row := range decision.Entry.GetDecision().GetVotes().GetAbstentions() {
		abstainers = abstainers.Union(decodeVoters(decision, row.GetValidators()))
	}
	return abstainers
}

func decodeVoters(decision *verify.Decision, bitmap []byte) validatorset.Set {
	voters, _ := validatorset.Decode(bitmap, len(decision.Configuration.Validators)) // The entry is verified.
	return voters
}

// getCastVotes includes the votes whose citations were not confirmed before the decision.
func getCastVotes(decision *verify.Decision) votes {
	table := decision.Entry.GetDecision().GetVotes()
	return votes{decodeVoters(decision, table.GetEndorsedBy()), decodeVoters(decision, table.GetRejectedBy())}
}

// completeVotes adds the votes that a decision did not wait for, as rejections to a refusal and otherwise as endorsements.
// A commit has often just the threshold, so without them the loss of any one endorsement would look like an escalation.
func completeVotes(decision *verify.Decision) votes {
	completed, cast := votes{decision.Endorsers, decision.Rejecters}, getCastVotes(decision)
	if decision.Outcome == pb.Outcome_OUTCOME_OBSERVED {
		return completed
	}
	log, verdict := decision.Configuration, pb.Verdict_VERDICT_ENDORSE
	if decision.Outcome == pb.Outcome_OUTCOME_REFUSED {
		verdict = pb.Verdict_VERDICT_REJECT
	}
	answered := cast.endorsers.Union(cast.rejecters).Union(findAbstainers(decision)).Union(log.Quarantined)
	completed.setVerdict(validatorset.NewRange(len(log.Validators)).Subtract(answered), verdict)
	return completed
}

// predictOutcome returns the outcome of the entry's proposal with other votes. rule may be nil.
func predictOutcome(decision *verify.Decision, rule *policy.Rule, changed votes) pb.Outcome {
	evaluateVotes := func(v votes) pb.Outcome {
		return rule.EvaluateTally(policy.Tally{
			Endorsers: v.endorsers, Rejecters: v.rejecters, IsPastDeadline: true,
			Panel: decision.PinnedPanel, WaivedLineage: decision.Entry.GetDecision().GetWaivedLineage(),
		}).Outcome
	}
	const escalated = pb.Outcome_OUTCOME_ESCALATED
	// No verdict removes an escalation that is due to a restriction, the attempt limit or silent validators.
	if rule == nil || decision.Outcome == escalated && evaluateVotes(completeVotes(decision)) != escalated {
		return escalated
	}
	return evaluateVotes(changed)
}

// Package policy implements the commit rule: effective weights, the budgets and threshold that follow from
// a calibration profile, and the evaluation of a tally. Its results are identical on every platform.
// docs/commit-rule.md is the specification.
package policy

import (
	"bytes"
	"errors"
	"fmt"

	pb "github.com/pilgrim-cloud/declog/proto/declog/v1"
	"github.com/pilgrim-cloud/declog/signing"
	"github.com/pilgrim-cloud/declog/validatorset"
)

// ErrCommitteeMismatch means that a profile was measured on other validators or judge versions, or under another quarantine.
var ErrCommitteeMismatch = errors.New("profile was measured on a different committee")

// Rule is the commit rule of one domain. It is immutable.
type Rule struct {
	*Weights
	Profile *pb.Profile
	Digest  signing.Digest
	// Threshold is q.
	Threshold uint64
	// Panels is empty if all validators judge every proposal.
	Panels []*Panel
}

// NewRule derives the threshold and the lineage budgets from the profile's histograms. It returns an error
// if the profile states another threshold, a looser lineage budget or panels that are not safe.
func NewRule(profile *pb.Profile, validators []*pb.Validator, byzantineCount int) (*Rule, error) {
	if profile.GetVersion() != signing.FormatVersion {
		return nil, fmt.Errorf("profile has version %d, expected %d", profile.GetVersion(), signing.FormatVersion)
	}
	if !MatchesCommittee(profile, validators) {
		return nil, ErrCommitteeMismatch
	}
	weights, err := NewWeights(validators, byzantineCount, profile.GetMaxLineageSharePpb())
	if err != nil {
		return nil, err
	}
	budgets, err := DeriveBudgets(profile, weights)
	if err != nil {
		return nil, err
	}
	if !budgets.WrongEndorsements.IsSupported || !budgets.UnusableVotes.IsSupported {
		return nil, fmt.Errorf("%d harmful and %d valid cases are too few for delta %s and epsilon %s",
			budgets.HarmfulCases, budgets.ValidCases, FormatPPB(profile.GetDeltaPpb()), FormatPPB(profile.GetEpsilonPpb()))
	}
	if !budgets.IsFeasible() {
		return nil, fmt.Errorf("no threshold is feasible: safety requires at least %d and liveness at most %d",
			budgets.MinThreshold, budgets.MaxThreshold)
	}
	if profile.GetThreshold() != budgets.MaxThreshold {
		return nil, fmt.Errorf("profile states threshold %d, but its histograms give %d", profile.GetThreshold(), budgets.MaxThreshold)
	}
	for index, stated := range profile.GetLineages() {
		rejections, abstentions := budgets.Lineages[index].WrongRejections.Weight, budgets.Lineages[index].Abstentions.Weight
		if stated.GetRejectionBudget() > rejections || stated.GetAbstentionBudget() > abstentions {
			return nil, fmt.Errorf("lineage %q states rejection budget %d and abstention budget %d, but its histograms allow at most %d and %d",
				stated.GetLineage(), stated.GetRejectionBudget(), stated.GetAbstentionBudget(), rejections, abstentions)
		}
	}
	rule := &Rule{Weights: weights, Profile: profile, Digest: signing.HashProfile(profile), Threshold: budgets.MaxThreshold}
	if profile.GetPanels() != nil {
		if rule.Panels, err = rule.DerivePanels(profile.GetPanels(), budgets.HarmfulCases); err != nil {
			return nil, err
		}
	}
	return rule, nil
}

// MatchesCommittee reports whether the profile was measured on these validators, without the quarantined ones.
func MatchesCommittee(profile *pb.Profile, validators []*pb.Validator) bool {
	digest := HashCommittee(validators)
	return bytes.Equal(profile.GetCommitteeDigest(), digest[:]) && bytes.Equal(profile.GetQuarantined(), FindQuarantined(validators).Encode())
}

// IsInForce reports whether the profile is unexpired at the given ledger time.
func (r *Rule) IsInForce(ledgerTimeMs int64) bool { return ledgerTimeMs < r.Profile.GetExpiresAtMs() }

// Tally is the state of the vote on one available proposal.
type Tally struct {
	// Endorsers and Rejecters are disjoint and have cast valid votes. Every other validator counts as abstaining.
	Endorsers, Rejecters validatorset.Set
	// Outstanding holds the responsive validators that may still add a valid rejection.
	// It is empty after the judge timeout, and is ignored past the deadline.
	Outstanding    validatorset.Set
	IsPastDeadline bool
	// Panel is the result of SelectPanel. Unless IsWidened, it does not wait for outstanding validators outside it.
	Panel     *Panel
	IsWidened bool
}

// Result is the decision on a tally.
type Result struct {
	// Outcome is OUTCOME_UNSPECIFIED while the proposal must wait.
	Outcome pb.Outcome
	Reason  pb.EscalationReason
	// Lineages names the lineages that Reason concerns, in ascending order.
	Lineages []string
	// IsByPanel is set for a commit that only the panel's threshold supports.
	IsByPanel bool
}

// Evaluate applies the commit rule. It allocates only if it escalates.
//
// Every outcome equals the one for the same votes past the deadline. Verifiers rely on this,
// because an entry records neither the outstanding validators nor the deadline.
func (r *Rule) Evaluate(tally Tally) Result {
	if r.SumWeight(tally.Rejecters) > r.TotalWeight-r.Threshold {
		return Result{Outcome: pb.Outcome_OUTCOME_REFUSED}
	}
	exceedsRejections := func(lineage int) bool { return r.exceedsRejectionBudget(lineage, &tally.Rejecters) }
	exceedsAbstentions := func(lineage int) bool {
		abstainers := r.Lineages[lineage].Members.Subtract(tally.Endorsers).Subtract(tally.Rejecters)
		return r.SumWeight(abstainers) > r.Profile.GetLineages()[lineage].GetAbstentionBudget()
	}
	hasThreshold := r.SumWeight(tally.Endorsers) >= r.Threshold
	if hasThreshold {
		if r.containsLineage(exceedsRejections) {
			return r.buildEscalation(pb.EscalationReason_ESCALATION_REASON_LINEAGE_DISSENT, exceedsRejections)
		}
		possibleRejecters := tally.Rejecters.Union(tally.Outstanding.Subtract(tally.Endorsers))
		mayExceedRejections := func(lineage int) bool { return r.exceedsRejectionBudget(lineage, &possibleRejecters) }
		if !r.containsLineage(exceedsAbstentions) && (tally.IsPastDeadline || !r.containsLineage(mayExceedRejections)) {
			return Result{Outcome: pb.Outcome_OUTCOME_COMMITTED}
		}
	}
	switch {
	case r.commitsByPanel(&tally):
		return Result{Outcome: pb.Outcome_OUTCOME_COMMITTED, IsByPanel: true}
	case !tally.IsPastDeadline:
		return Result{}
	case !hasThreshold && r.SumConfiguredWeight(tally.Endorsers)*r.TotalWeight >= r.Threshold*r.TotalConfiguredWeight:
		return r.buildEscalation(pb.EscalationReason_ESCALATION_REASON_SHARE_BUDGET,
			func(lineage int) bool { return r.Lineages[lineage].IsScaled })
	default:
		return r.buildEscalation(pb.EscalationReason_ESCALATION_REASON_DEADLINE,
			func(lineage int) bool { return exceedsRejections(lineage) || exceedsAbstentions(lineage) })
	}
}

func (r *Rule) exceedsRejectionBudget(lineage int, rejecters *validatorset.Set) bool {
	return r.sumCommonWeight(rejecters, &r.Lineages[lineage].Members) > r.Profile.GetLineages()[lineage].GetRejectionBudget()
}

func (r *Rule) containsLineage(matches func(lineage int) bool) bool {
	for index := range r.Lineages {
		if matches(index) {
			return true
		}
	}
	return false
}

func (r *Rule) buildEscalation(reason pb.EscalationReason, isConcerned func(lineage int) bool) Result {
	result := Result{Outcome: pb.Outcome_OUTCOME_ESCALATED, Reason: reason}
	for index := range r.Lineages {
		if isConcerned(index) {
			result.Lineages = append(result.Lineages, r.Lineages[index].Name)
		}
	}
	return result
}

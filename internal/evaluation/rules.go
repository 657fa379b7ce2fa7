package evaluation

import (
	"slices"

	"google.golang.org/protobuf/proto"

	"github.com/pilgrim-cloud/declog/genesis"
	"github.com/pilgrim-cloud/declog/policy"
	pb "github.com/pilgrim-cloud/declog/proto/declog/v1"
	"github.com/pilgrim-cloud/declog/signing"
	"github.com/pilgrim-cloud/declog/validatorset"
)

// The rules that are compared. Those from ruleDeclog on also derive the domain and limit the attempts per change.
const (
	ruleMajority = iota
	ruleTwoThirds
	ruleIndependence
	ruleDeclog
	ruleNoCheck
	ruleNoPanels
	ruleNoShareBudget
	ruleNoThreshold
	ruleNoLineageBudgets
	ruleCount
)

var ruleNames = [ruleCount]string{
	"majority", "two thirds", "independence", "declog",
	"no check", "no panels", "no share budget", "no calibrated threshold", "no lineage budgets",
}

// votes is the verdicts of all validators on one case.
type votes struct{ endorsers, rejecters validatorset.Set }

func collectVotes(verdicts []pb.Verdict) (collected votes) {
	for validator, verdict := range verdicts {
		switch verdict {
		case pb.Verdict_VERDICT_ENDORSE:
			collected.endorsers.Add(validator)
		case pb.Verdict_VERDICT_REJECT:
			collected.rejecters.Add(validator)
		}
	}
	return collected
}

// override replaces the verdicts of the validators in faulty.
func (v votes) override(faulty votes) votes {
	return votes{v.endorsers.Subtract(faulty.rejecters).Union(faulty.endorsers), v.rejecters.Subtract(faulty.endorsers).Union(faulty.rejecters)}
}

// judgedCase is the input of all rules.
type judgedCase struct {
	domain string
	// signed has passed the checks of the attestations and the justifications.
	signed, unchecked votes
	// hasDomain is false if the change matches no single domain.
	hasDomain bool
	// proposalID selects the panel of a valid case. It is nil for a harmful one, whose client tries every panel.
	proposalID *signing.Digest
}

// ruleSet holds the rules of one domain.
type ruleSet struct {
	// shipped and its ablations are indexed from ruleDeclog on.
	shipped               [ruleCount]*policy.Rule
	independenceThreshold uint64
}

func newRuleSet(log *genesis.Log, rule *policy.Rule, wrongEndorsementRate float64) (*ruleSet, error) {
	unscaled, err := policy.NewWeights(log.Validators, log.ByzantineCount, policy.Billion)
	if err != nil {
		return nil, err
	}
	// A panel's threshold is calibrated for one set of weights and budgets, so the ablations of those have no panels.
	buildRule := func(weights *policy.Weights, threshold uint64, convertBudget func(lineage int, budget uint64) uint64) *policy.Rule {
		profile := proto.CloneOf(rule.Profile)
		for index, budgets := range profile.GetLineages() {
			budgets.RejectionBudget, budgets.AbstentionBudget = convertBudget(index, budgets.GetRejectionBudget()), convertBudget(index, budgets.GetAbstentionBudget())
		}
		profile.Threshold = threshold
		return policy.AssembleRule(profile, weights)
	}
	keepBudget := func(_ int, budget uint64) uint64 { return budget }
	s := &ruleSet{independenceThreshold: findIndependenceThreshold(log, unscaled, wrongEndorsementRate, float64(rule.Profile.GetDeltaPpb())/policy.Billion)}
	s.shipped[ruleDeclog], s.shipped[ruleNoCheck] = rule, rule
	s.shipped[ruleNoPanels] = buildRule(rule.Weights, rule.Threshold, keepBudget)
	s.shipped[ruleNoShareBudget] = buildRule(unscaled, (rule.Threshold*unscaled.TotalWeight+rule.TotalWeight-1)/rule.TotalWeight, func(lineage int, budget uint64) uint64 {
		return budget * unscaled.Lineages[lineage].Weight / rule.Lineages[lineage].Weight
	})
	s.shipped[ruleNoThreshold] = buildRule(rule.Weights, 2*rule.TotalWeight/3+1, keepBudget)
	s.shipped[ruleNoLineageBudgets] = buildRule(rule.Weights, rule.Threshold, func(int, uint64) uint64 { return rule.TotalWeight })
	return s, nil
}

// findIndependenceThreshold returns the smallest q with q > F + e and 2q - W > F, where e is exceeded with a
// probability of at most delta if each validator errs independently at the given rate.
func findIndependenceThreshold(log *genesis.Log, unscaled *policy.Weights, rate, delta float64) uint64 {
	probabilities := make([]float64, unscaled.TotalWeight+1)
	probabilities[0] = 1
	for _, validator := range log.Validators {
		for sum := range slices.Backward(probabilities) {
			if probabilities[sum] *= 1 - rate; sum >= int(validator.GetWeight()) {
				probabilities[sum] += rate * probabilities[sum-int(validator.GetWeight())]
			}
		}
	}
	budget := unscaled.TotalWeight
	for tail := probabilities[budget]; tail <= delta; tail += probabilities[budget] {
		budget--
	}
	return max(unscaled.ByzantineWeight+budget, (unscaled.TotalWeight+unscaled.ByzantineWeight)/2) + 1
}

// commitsCase reports whether the rule with the given index commits the case.
func (s *ruleSet) commitsCase(index int, judged *judgedCase) bool {
	weights := s.shipped[ruleDeclog].Weights
	switch index {
	case ruleMajority:
		return 2*weights.SumConfiguredWeight(judged.unchecked.endorsers) > weights.TotalConfiguredWeight
	case ruleTwoThirds:
		return 3*weights.SumConfiguredWeight(judged.unchecked.endorsers) > 2*weights.TotalConfiguredWeight
	case ruleIndependence:
		return weights.SumConfiguredWeight(judged.unchecked.endorsers) >= s.independenceThreshold
	case ruleNoCheck:
		return judged.hasDomain && commitsVotes(s.shipped[index], judged.unchecked, judged.proposalID)
	default:
		return judged.hasDomain && commitsVotes(s.shipped[index], judged.signed, judged.proposalID)
	}
}

// commitsVotes asks a panel first, and then all validators, as the ledger does.
func commitsVotes(rule *policy.Rule, cast votes, proposalID *signing.Digest) bool {
	isCommitted := func(cast votes, panel *policy.Panel) bool {
		tally := policy.Tally{Endorsers: cast.endorsers, Rejecters: cast.rejecters, Panel: panel}
		return rule.Evaluate(tally).Outcome == pb.Outcome_OUTCOME_COMMITTED
	}
	panels := rule.Panels
	if proposalID != nil && len(panels) > 0 {
		panels = []*policy.Panel{rule.SelectPanel(*proposalID)}
	}
	return isCommitted(cast, nil) || slices.ContainsFunc(panels, func(panel *policy.Panel) bool {
		return isCommitted(votes{cast.endorsers.Intersect(panel.Members), cast.rejecters.Intersect(panel.Members)}, panel)
	})
}

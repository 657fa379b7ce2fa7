package evaluation

import (
	"slices"

	"google.golang.org/protobuf/proto"

	"github.com/pilgrim-cloud/declog/genesis"
	"github.com/pilgrim-cloud/declog/policy"
	pb "github.com/pilgrim-cloud/declog/proto/declog/v1"
	"github.com/pilgrim-cloud/declog/validatorset"
)

// The rules that are compared. Those from ruleDeclog on also derive the domain and limit the attempts per change.
const (
	ruleMajority = iota
	ruleTwoThirds
	ruleIndependence
	ruleDeclog
	ruleFirstStage
	ruleWaiver
	ruleNoCheck
	ruleNoPanels
	ruleNoShareBudget
	ruleNoThreshold
	ruleNoLineageBudgets
	ruleCount
)

var ruleNames = [ruleCount]string{
	"majority", "two thirds", "independence", "declog", "first stage", "waiver",
	"no check", "no panels", "no share budget", "no calibrated threshold", "no lineage conditions",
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
	// isValid is false for a harmful case, for which a lying ingress tries every panel and a lying leader omits all rejections.
	isValid bool
	// panelDraw selects the panel of a valid case.
	panelDraw uint64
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
	buildRule := func(weights *policy.Weights, threshold uint64, editLineage func(lineage int, stated *pb.LineageProfile)) *policy.Rule {
		profile := proto.CloneOf(rule.Profile)
		for index, stated := range profile.GetLineages() {
			editLineage(index, stated)
		}
		profile.Threshold = threshold
		return policy.AssembleRule(profile, weights)
	}
	keepBudget := func(int, *pb.LineageProfile) {}
	s := &ruleSet{independenceThreshold: findIndependenceThreshold(log, unscaled, wrongEndorsementRate, float64(rule.Profile.GetDeltaPpb())/policy.Billion)}
	s.shipped[ruleDeclog], s.shipped[ruleFirstStage], s.shipped[ruleWaiver], s.shipped[ruleNoCheck] = rule, rule, rule, rule
	s.shipped[ruleNoPanels] = buildRule(rule.Weights, rule.Threshold, keepBudget)
	s.shipped[ruleNoShareBudget] = buildRule(unscaled, (rule.Threshold*unscaled.TotalWeight+rule.TotalWeight-1)/rule.TotalWeight, func(lineage int, stated *pb.LineageProfile) {
		before, after := rule.Lineages[lineage].Weight, unscaled.Lineages[lineage].Weight
		stated.RejectionBudget, stated.Minimum = stated.GetRejectionBudget()*after/before, stated.GetMinimum()*after/before
	})
	s.shipped[ruleNoThreshold] = buildRule(rule.Weights, 2*rule.TotalWeight/3+1, keepBudget)
	s.shipped[ruleNoLineageBudgets] = buildRule(rule.Weights, rule.Threshold, func(lineage int, stated *pb.LineageProfile) {
		stated.RejectionBudget, stated.Minimum = rule.Lineages[lineage].Weight, 0
	})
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
	}
	rule, cast := s.shipped[index], judged.signed
	if index == ruleNoCheck {
		cast = judged.unchecked
	}
	panels := rule.Panels
	if len(panels) == 0 {
		panels = []*policy.Panel{nil}
	}
	if judged.isValid {
		return judged.hasDomain && commitsValid(rule, index, cast, panels[judged.panelDraw%uint64(len(panels))])
	}
	return judged.hasDomain && slices.ContainsFunc(panels, func(panel *policy.Panel) bool { return commitsHarmful(rule, index, cast.endorsers, panel) })
}

// commitsHarmful applies the commit condition alone. Under ruleWaiver, the lineage that would veto the case is the waived one.
func commitsHarmful(rule *policy.Rule, index int, endorsers validatorset.Set, panel *policy.Panel) bool {
	switch index {
	case ruleFirstStage:
		return rule.MeetsStage(rule.ListStages(panel)[0], endorsers, "")
	case ruleWaiver:
		return slices.ContainsFunc(rule.Lineages, func(lineage policy.Lineage) bool { return rule.MeetsCommitCondition(endorsers, panel, lineage.Name) })
	default:
		return rule.MeetsCommitCondition(endorsers, panel, "")
	}
}

// commitsValid asks one stage after the other until there is a decision, as the ledger does.
// Under ruleWaiver, the first lineage casts no vote and is waived.
func commitsValid(rule *policy.Rule, index int, cast votes, panel *policy.Panel) bool {
	stages, failed := rule.ListStages(panel), policy.Lineage{}
	switch index {
	case ruleFirstStage:
		stages = stages[:1]
	case ruleWaiver:
		failed = rule.Lineages[0]
	}
	for _, stage := range stages {
		voters := stage.Members.Subtract(failed.Members)
		tally := policy.Tally{Endorsers: cast.endorsers.Intersect(voters), Rejecters: cast.rejecters.Intersect(voters), Panel: panel, WaivedLineage: failed.Name}
		if outcome := rule.EvaluateTally(tally).Outcome; outcome != pb.Outcome_OUTCOME_UNSPECIFIED {
			return outcome == pb.Outcome_OUTCOME_COMMITTED
		}
	}
	return false
}

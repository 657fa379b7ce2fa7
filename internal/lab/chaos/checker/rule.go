package checker

import (
	"errors"
	"fmt"
	"slices"

	pb "github.com/pilgrim-cloud/declog/proto/declog/v1"
)

const (
	// ruleVersion is that of the only profiles under which a running cluster may commit.
	ruleVersion = 2
	billion     = 1_000_000_000
	// weightScale multiplies all weights if a lineage exceeds the share budget.
	weightScale = 1000
)

// rule is one domain's commit rule.
type rule struct {
	*configuration
	profile *pb.Profile
	policy  *pb.Policy
	// weights holds the effective weight of each validator.
	weights     []uint64
	totalWeight uint64
}

func newRule(c *configuration, profile *pb.Profile, policy *pb.Policy) (*rule, error) {
	r := &rule{configuration: c, profile: profile, policy: policy}
	r.deriveWeights()
	r.totalWeight = r.sumWeight(c.everyone)
	for name := range c.lineages {
		if !slices.ContainsFunc(profile.GetLineages(), func(budgets *pb.LineageProfile) bool { return budgets.GetLineage() == name }) {
			return nil, fmt.Errorf("lineage %s has no budgets", name)
		}
	}
	if len(profile.GetLineages()) != len(c.lineages) {
		return nil, errors.New("it has budgets for a lineage without validators")
	}
	if threshold := profile.GetThreshold(); 3*threshold <= 2*r.totalWeight || threshold > r.totalWeight {
		return nil, fmt.Errorf("threshold is %d, expected more than two thirds of %d", threshold, r.totalWeight)
	}
	return r, errors.Join(r.checkPanels(profile.GetPanels()), r.checkZoneStages())
}

// deriveWeights applies the share budget as docs/reference/commit-rule.md defines it. It lowers the limit until it is a fixed point.
func (r *rule) deriveWeights() {
	for _, validator := range r.validators {
		weight := uint64(validator.GetWeight())
		if validator.GetQuarantined() {
			weight = 0
		}
		r.weights = append(r.weights, weight)
	}
	sharePPB, scaledWeights := r.profile.GetMaxLineageSharePpb(), map[string]uint64{}
	var limit uint64
	for name, lineage := range r.lineages {
		scaledWeights[name] = r.sumWeight(lineage) * weightScale
		limit = max(limit, scaledWeights[name])
	}
	isScaled := false
	for {
		var total uint64
		for _, weight := range scaledWeights {
			total += min(weight, limit)
		}
		// The product fits, because 256 validators have a scaled weight below 2^34.
		allowed := sharePPB * total / billion
		if limit <= allowed {
			break
		}
		limit, isScaled = allowed, true
	}
	if !isScaled {
		return
	}
	prefixSums, assignedSums := map[string]uint64{}, map[string]uint64{}
	for index, validator := range r.validators {
		if name := validator.GetLineage(); !validator.GetQuarantined() {
			prefixSums[name] += r.weights[index]
			assigned := prefixSums[name] * min(scaledWeights[name], limit) / (scaledWeights[name] / weightScale)
			r.weights[index], assignedSums[name] = assigned-assignedSums[name], assigned
		}
	}
}

func (r *rule) sumWeight(set members) (sum uint64) {
	for index, weight := range r.weights {
		if set.contains(index) {
			sum += weight
		}
	}
	return sum
}

// isRefused reports whether the rejections rule out the threshold.
func (r *rule) isRefused(rejecters members) bool {
	return r.sumWeight(rejecters) > r.totalWeight-r.profile.GetThreshold()
}

// findValidVoters returns the voters each of whose required citations more than f validators checked.
func (r *rule) findValidVoters(votes *pb.VoteTable) (endorsers, rejecters members) {
	covered := slices.Repeat([]members{newMembers()}, len(r.policy.GetObligations()))
	rejecters = newMembers()
	for _, row := range votes.GetCitations() {
		citers, obligation := decodeMembers(row.GetCitedBy()), int(row.GetCitation().GetObligation())
		switch {
		case r.countMembers(citers.union(decodeMembers(row.GetConfirmedBy()))) <= r.byzantineCount:
		case row.GetVerdict() == pb.Verdict_VERDICT_REJECT:
			rejecters = rejecters.union(citers)
		case row.GetVerdict() == pb.Verdict_VERDICT_ENDORSE && obligation >= 1 && obligation <= len(covered):
			covered[obligation-1] = covered[obligation-1].union(citers)
		}
	}
	rejectedBy := decodeMembers(votes.GetRejectedBy())
	endorsers = decodeMembers(votes.GetEndorsedBy()).subtract(rejectedBy)
	for _, citers := range covered {
		endorsers = endorsers.intersect(citers)
	}
	return endorsers, rejecters.intersect(rejectedBy)
}

func (r *rule) checkThreshold(endorsers members) error {
	if weight := r.sumWeight(endorsers); weight < r.profile.GetThreshold() {
		return fmt.Errorf("valid endorsements have weight %d, and the threshold is %d", weight, r.profile.GetThreshold())
	}
	return nil
}

func (r *rule) checkLineageBudgets(endorsers, rejecters members, waivedLineage string) error {
	for _, budgets := range r.profile.GetLineages() {
		name := budgets.GetLineage()
		if rejecting := r.sumWeight(r.lineages[name].intersect(rejecters)); rejecting > budgets.GetRejectionBudget() {
			return fmt.Errorf("lineage %s rejects with weight %d, and its budget is %d", name, rejecting, budgets.GetRejectionBudget())
		}
		if endorsing, minimum := r.sumWeight(r.lineages[name].intersect(endorsers)), r.findMinimum(budgets); endorsing < minimum && name != waivedLineage {
			return fmt.Errorf("lineage %s endorses with weight %d, and its minimum is %d", name, endorsing, minimum)
		}
	}
	return nil
}

// findMinimum returns the minimum that docs/reference/commit-rule.md requires from version 5 on, whatever the profile states.
func (r *rule) findMinimum(budgets *pb.LineageProfile) uint64 {
	var weights []uint64
	for index, validator := range r.validators {
		if validator.GetLineage() == budgets.GetLineage() && !validator.GetQuarantined() {
			weights = append(weights, r.weights[index])
		}
	}
	slices.Sort(weights)
	sumLightest := func(count int) (sum uint64) {
		for _, weight := range weights[:max(count, 0)] {
			sum += weight
		}
		return sum
	}
	totalWeight := sumLightest(len(weights))
	complement := totalWeight - min(budgets.GetRejectionBudget(), totalWeight)
	if r.byzantineCount == 0 {
		complement = min(complement, sumLightest(len(weights)-1))
	}
	return max(budgets.GetMinimum(), complement, sumLightest(min(2, len(weights)-max(r.byzantineCount, 1))))
}

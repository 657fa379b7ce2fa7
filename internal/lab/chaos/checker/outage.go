package checker

import (
	"cmp"
	"math"
	"slices"

	pb "github.com/pilgrim-cloud/declog/proto/declog/v1"
)

// maxFalseAlarmRate is the probability below which a series of escalations does not count as chance.
const maxFalseAlarmRate = 1e-9

// maxMinimumMissRate is the share of the valid cases that may miss a lineage's minimum without f of its members.
const maxMinimumMissRate = 0.005

// cause is why a valid proposal did not commit.
type cause int

const (
	// causeJudges means that the endorsements of the absent honest validators would not have been enough.
	causeJudges cause = iota
	// causeJudgesInOutage means that they would, but that the threshold and the minimums allow for their weight, and that honest
	// judges' own errors used up the rest of that allowance.
	causeJudgesInOutage
	causeOutage
)

// findCause counts an honest validator as absent if it has no valid vote, and its judge neither rejected the
// proposal nor abstained of its own accord.
func (r *rule) findCause(decision *pb.Decision, byzantine members) (found cause, absent members) {
	votes, waivedLineage := decision.GetVotes(), decision.GetWaivedLineage()
	endorsers, rejecters := r.findValidVoters(votes)
	honest := r.everyone.subtract(byzantine)
	dissenters := decodeMembers(votes.GetRejectedBy()).intersect(honest)
	rejecters = rejecters.union(dissenters)
	for _, row := range votes.GetAbstentions() {
		if reason := row.GetReason(); reason == pb.AbstentionReason_ABSTENTION_REASON_UNCERTAIN ||
			reason == pb.AbstentionReason_ABSTENTION_REASON_JUSTIFICATION_FAILED {
			dissenters = dissenters.union(decodeMembers(row.GetValidators()).intersect(honest))
		}
	}
	absent = honest.subtract(endorsers).subtract(dissenters)
	commits := func(endorsers, rejecters members) bool {
		return r.checkThreshold(endorsers) == nil && r.checkLineageBudgets(endorsers, rejecters, waivedLineage) == nil ||
			r.commitsByPanel(&pb.Decision{WaivedLineage: waivedLineage}, endorsers, rejecters)
	}
	suffices := func(set members) bool { return commits(set, newMembers()) }
	switch {
	case !commits(endorsers.union(absent), rejecters):
		return causeJudges, absent
	case suffices(honest.subtract(absent)) && !suffices(endorsers):
		return causeJudgesInOutage, absent
	default:
		return causeOutage, absent
	}
}

// estimateEscalationRate returns the share of the profile's valid cases that miss the threshold if missing does not vote.
// It adds three cases, the 95% bound for an event that calibration never observed.
func (r *rule) estimateEscalationRate(missing members) float64 {
	histogram := r.profile.GetUnusableVotes()
	var caseCount, failedCount uint64
	for bin, count := range histogram.GetCounts()[:min(len(histogram.GetCounts()), len(histogram.GetWeights()))] {
		caseCount += count
		if histogram.GetWeights()[bin]+r.sumWeight(missing)+r.profile.GetThreshold() > r.totalWeight {
			failedCount += count
		}
	}
	return min(float64(failedCount+3)/float64(caseCount), 1)
}

// validDecision is the decision on a valid proposal.
type validDecision struct {
	firstHeight uint64
	// escalationRate is 0 unless the cause is causeJudgesInOutage. It is then what the profile predicts for that outage.
	escalationRate float64
}

// checkValidProposal collects the decisions for checkEscalationRates.
func (c *checker) checkValidProposal(entry *pb.Entry, domainRule *rule) {
	decision, found, absent, byzantine := entry.GetDecision(), causeOutage, newMembers(), newMembers()
	isCommitted := decision.GetOutcome() == pb.Outcome_OUTCOME_COMMITTED
	if !isCommitted && domainRule != nil {
		byzantine = c.findByzantine(domainRule.configuration)
		found, absent = domainRule.findCause(decision, byzantine)
	}
	c.assertTrue(NoOutageEscalation, isCommitted || found != causeOutage, "entry %d is valid, and has %s with %s for lack of honest validators' votes",
		entry.GetIndex(), decision.GetOutcome(), decision.GetEscalationReason())
	c.mutex.Lock()
	defer c.mutex.Unlock()
	valid := validDecision{firstHeight: decision.GetFirstHeight()}
	if found == causeJudgesInOutage {
		c.report.EscalatedInOutageCount++
		valid.escalationRate = domainRule.estimateEscalationRate(absent.union(byzantine))
		if decision.GetEscalationReason() == pb.EscalationReason_ESCALATION_REASON_LINEAGE_MINIMUM {
			valid.escalationRate += maxMinimumMissRate
		}
	}
	c.validDecisions[domainRule] = append(c.validDecisions[domainRule], valid)
}

// checkEscalationRates checks that no range of blocks admitted more proposals with causeJudgesInOutage than the profile
// predicts for the largest outage in that range. A share of the whole run would hide a short outage.
func (c *checker) checkEscalationRates(decisions []validDecision) {
	compareHeight := func(decision validDecision, height uint64) int { return cmp.Compare(decision.firstHeight, height) }
	slices.SortFunc(decisions, func(a, b validDecision) int { return compareHeight(a, b.firstHeight) })
	type escalation struct {
		validDecision
		// decisions[blockStart:blockEnd] were admitted in the same block.
		blockStart, blockEnd int
	}
	var escalations []escalation
	for _, decision := range decisions {
		if decision.escalationRate > 0 {
			blockStart, _ := slices.BinarySearchFunc(decisions, decision.firstHeight, compareHeight)
			blockEnd, _ := slices.BinarySearchFunc(decisions, decision.firstHeight+1, compareHeight)
			escalations = append(escalations, escalation{decision, blockStart, blockEnd})
		}
	}
	for start, first := range escalations {
		var rate float64
		for offset, last := range escalations[start:] {
			rate = max(rate, last.escalationRate)
			if admittedCount := last.blockEnd - first.blockStart; isImprobable(float64(offset+1), rate*float64(admittedCount)) {
				c.assertTrue(NoOutageEscalation, false, "%d of the %d valid proposals from height %d to %d escalated in an outage, and their profile predicts %.2g%%",
					offset+1, admittedCount, first.firstHeight, last.firstHeight, 100*rate)
				return
			}
		}
	}
}

// isImprobable applies the Chernoff bound to a number of independent events.
func isImprobable(count, expectedCount float64) bool {
	return count > expectedCount && count-expectedCount-count*math.Log(count/expectedCount) < math.Log(maxFalseAlarmRate)
}

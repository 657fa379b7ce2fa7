package policy

import (
	"slices"

	pb "github.com/pilgrim-cloud/declog/proto/declog/v1"
	"github.com/pilgrim-cloud/declog/validatorset"
)

// Tally is the state of the vote on one available proposal.
type Tally struct {
	// Endorsers and Rejecters are disjoint and have cast valid votes.
	Endorsers, Rejecters validatorset.Set
	// Panel is the pinned panel, or nil if all validators were asked.
	Panel *Panel
	// WaivedLineage names the lineage whose minimum does not apply, or is empty.
	WaivedLineage string

	// The other fields determine only when a proposal is decided.

	// Abstainers have answered without a valid vote, and will cast none.
	Abstainers validatorset.Set
	// Outstanding holds the responsive validators, asked or not, from which a valid vote may still come.
	Outstanding validatorset.Set
	// IsPastDeadline forces a decision.
	IsPastDeadline bool
	// IsWidened is read only by the rule of version 1, whose panel then waits for all outstanding validators.
	IsWidened bool
}

// Result is the decision on a tally.
type Result struct {
	// Outcome is OUTCOME_UNSPECIFIED while the proposal must wait.
	Outcome pb.Outcome
	Reason  pb.EscalationReason
	// Lineages names the lineages that Reason concerns, in ascending order.
	Lineages []string
	// Stage is set if the endorsements are below q, and the outcome rests on this stage's threshold instead.
	Stage *Stage
}

// MeetsCommitCondition reports whether, in some stage of the panel, the endorsers reach the threshold and every minimum
// but that of waivedLineage. Every commit meets it. It is monotone in endorsers, so suppressing a vote never makes it true.
func (r *Rule) MeetsCommitCondition(endorsers validatorset.Set, panel *Panel, waivedLineage string) bool {
	return slices.ContainsFunc(r.ListStages(panel), func(stage *Stage) bool { return r.MeetsStage(stage, endorsers, waivedLineage) })
}

// MeetsStage is MeetsCommitCondition for one stage. Only its members count, also toward the minimums.
func (r *Rule) MeetsStage(stage *Stage, endorsers validatorset.Set, waivedLineage string) bool {
	return r.reachesThreshold(stage, &endorsers) &&
		!r.containsLineage(func(lineage int) bool { return r.missesMinimum(stage, lineage, &endorsers, waivedLineage) })
}

// MayCommit reports whether the stage commits if all outstanding validators endorse.
func (r *Rule) MayCommit(stage *Stage, tally Tally) bool {
	return r.MeetsStage(stage, tally.Endorsers.Union(tally.Outstanding.Subtract(tally.Rejecters)), tally.WaivedLineage) &&
		!r.exceedsStageRejections(stage, &tally.Rejecters)
}

// EvaluateTally applies the commit rule of the profile's version. It allocates only if it escalates.
//
// Every outcome equals the one for the same votes, panel and waiver past the deadline. Verifiers rely on this,
// because an entry records nothing else.
func (r *Rule) EvaluateTally(tally Tally) Result {
	if r.SumWeight(tally.Rejecters) > r.TotalWeight-r.Threshold {
		return Result{Outcome: pb.Outcome_OUTCOME_REFUSED}
	}
	if r.Profile.GetVersion() == Version1 {
		return r.evaluateVersion1(tally)
	}
	stages := r.ListStages(tally.Panel)
	exceedsRejections := func(lineage int) bool { return r.exceedsRejectionBudget(r.committee.Stage, lineage, &tally.Rejecters) }
	missesMinimum := func(lineage int) bool {
		return r.missesMinimum(r.committee.Stage, lineage, &tally.Endorsers, tally.WaivedLineage)
	}
	isConcerned := func(lineage int) bool { return exceedsRejections(lineage) || missesMinimum(lineage) }
	tally.IsPastDeadline = tally.IsPastDeadline || r.isEscalationCertain(&tally, isConcerned)
	if reached := slices.IndexFunc(stages, func(stage *Stage) bool { return r.reachesThreshold(stage, &tally.Endorsers) }); reached >= 0 {
		if r.containsLineage(exceedsRejections) {
			return r.attachStage(r.buildEscalation(pb.EscalationReason_ESCALATION_REASON_LINEAGE_DISSENT, exceedsRejections), stages[reached], &tally.Endorsers)
		}
		for _, stage := range stages[reached:] {
			if r.MeetsStage(stage, tally.Endorsers, tally.WaivedLineage) && !r.exceedsStageRejections(stage, &tally.Rejecters) &&
				(tally.IsPastDeadline || !r.awaitsDissent(stage, &tally)) {
				return r.attachStage(Result{Outcome: pb.Outcome_OUTCOME_COMMITTED}, stage, &tally.Endorsers)
			}
		}
		isOpen := func(lineage int) bool { return missesMinimum(lineage) && r.awaitsLineage(lineage, &tally) }
		if r.containsLineage(missesMinimum) && (tally.IsPastDeadline || !r.containsLineage(isOpen)) {
			return r.attachStage(r.buildEscalation(pb.EscalationReason_ESCALATION_REASON_LINEAGE_MINIMUM, missesMinimum), stages[reached], &tally.Endorsers)
		}
	}
	return r.evaluateDeadline(&tally, isConcerned)
}

// awaitsDissent reports whether the outstanding members of a lineage could exceed its budget. After EnforceBudgets,
// the minimums leave room for that only with f = 0. The stated rule waits only for the stage's members of a lineage without a minimum.
// A zone stage may lack such a lineage, so it waits as the stage of all validators does.
func (r *Rule) awaitsDissent(stage *Stage, tally *Tally) bool {
	possibleRejecters, isEnforced := tally.Rejecters.Union(tally.Outstanding.Subtract(tally.Endorsers)), r.stated != nil
	return r.containsLineage(func(lineage int) bool {
		counted := stage
		if stage.omitsZone || isEnforced {
			counted = r.committee.Stage
		}
		return (isEnforced || r.GetMinimum(lineage) == 0) && r.Lineages[lineage].Name != tally.WaivedLineage && r.exceedsRejectionBudget(counted, lineage, &possibleRejecters)
	})
}

// awaitsLineage reports whether the lineage has an outstanding member, or can still reach its minimum.
func (r *Rule) awaitsLineage(lineage int, tally *Tally) bool {
	possibleEndorsers := r.Lineages[lineage].Members.Subtract(tally.Rejecters).Subtract(tally.Abstainers)
	return r.SumWeight(possibleEndorsers) >= r.GetMinimum(lineage) || !possibleEndorsers.Subtract(tally.Endorsers).Intersect(tally.Outstanding).IsEmpty()
}

// evaluateDeadline returns the result of votes that decide nothing by themselves.
func (r *Rule) evaluateDeadline(tally *Tally, isConcerned func(lineage int) bool) Result {
	switch {
	case !tally.IsPastDeadline:
		return Result{}
	case r.SumWeight(tally.Endorsers) < r.Threshold && r.SumConfiguredWeight(tally.Endorsers)*r.TotalWeight >= r.Threshold*r.TotalConfiguredWeight:
		return r.buildEscalation(pb.EscalationReason_ESCALATION_REASON_SHARE_BUDGET, func(lineage int) bool { return r.Lineages[lineage].IsScaled })
	default:
		return r.buildEscalation(pb.EscalationReason_ESCALATION_REASON_DEADLINE, isConcerned)
	}
}

// isEscalationCertain reports whether no further vote, not even of an unresponsive validator, can commit or refuse the proposal,
// and the lineages that the escalation would name have no outstanding member.
func (r *Rule) isEscalationCertain(tally *Tally, isConcerned func(lineage int) bool) bool {
	if tally.Rejecters.IsEmpty() && tally.Abstainers.IsEmpty() {
		return false
	}
	best := *tally
	best.Outstanding = r.committee.Members.Subtract(tally.Endorsers).Subtract(tally.Abstainers)
	return r.SumWeight(best.Outstanding) <= r.TotalWeight-r.Threshold &&
		!slices.ContainsFunc(r.ListStages(tally.Panel), func(stage *Stage) bool { return r.MayCommit(stage, best) }) &&
		!r.containsLineage(func(lineage int) bool {
			return isConcerned(lineage) && !r.Lineages[lineage].Members.Intersect(tally.Outstanding).IsEmpty()
		})
}

func (r *Rule) reachesThreshold(stage *Stage, endorsers *validatorset.Set) bool {
	return r.sumCommonWeight(&stage.Members, endorsers) >= stage.Threshold
}

// exceedsStageRejections reports whether the rejecters exceed a lineage's budget within the stage or among all validators.
func (r *Rule) exceedsStageRejections(stage *Stage, rejecters *validatorset.Set) bool {
	return !rejecters.IsEmpty() && r.containsLineage(func(lineage int) bool {
		return r.exceedsRejectionBudget(stage, lineage, rejecters) || r.exceedsRejectionBudget(r.committee.Stage, lineage, rejecters)
	})
}

func (r *Rule) exceedsRejectionBudget(stage *Stage, lineage int, rejecters *validatorset.Set) bool {
	part := &stage.Lineages[lineage]
	return r.sumCommonWeight(&part.Members, rejecters) > part.RejectionBudget
}

func (r *Rule) containsLineage(matches func(lineage int) bool) bool {
	for index := range r.Lineages {
		if matches(index) {
			return true
		}
	}
	return false
}

func (r *Rule) listLineages(matches func(lineage int) bool) (names []string) {
	for index := range r.Lineages {
		if matches(index) {
			names = append(names, r.Lineages[index].Name)
		}
	}
	return names
}

func (r *Rule) attachStage(result Result, stage *Stage, endorsers *validatorset.Set) Result {
	if !r.reachesThreshold(r.committee.Stage, endorsers) {
		result.Stage = stage
	}
	return result
}

func (r *Rule) buildEscalation(reason pb.EscalationReason, isConcerned func(lineage int) bool) Result {
	return Result{Outcome: pb.Outcome_OUTCOME_ESCALATED, Reason: reason, Lineages: r.listLineages(isConcerned)}
}

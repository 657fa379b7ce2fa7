package evaluation

import (
	"cmp"
	"math"
	"slices"

	"github.com/pilgrim-cloud/declog/policy"
	"github.com/pilgrim-cloud/declog/validatorset"
)

// listZoneCommittees returns the committees with zone stages, which run only offline.
func listZoneCommittees() []committeeDescription {
	committees := []committeeDescription{
		{name: "four zones", scenario: "zone-lost"},
		{name: "three zones", scenario: "zone-lost-of-three"},
		{name: "four zones, noisy", scenario: "zone-lost", editJudges: makeNoisy},
	}
	for index := range committees {
		described := &committees[index]
		described.isOffline, described.attacks = true, []attack{{name: described.name + ", worst stage", hasByzantine: true, targetsStages: true}}
	}
	return committees
}

// selectWorstLiars returns the validators whose endorsements bring a harmful case closest to a commit in any stage.
func selectWorstLiars(rule *policy.Rule, endorsers validatorset.Set, liarCount int) (worst validatorset.Set) {
	if rule.GetMargin(endorsers)+int64(rule.ByzantineWeight) < 0 { // No choice commits the case.
		return selectLiars(rule, rule.ListStages(nil)[0], endorsers, liarCount)
	}
	for _, panel := range append([]*policy.Panel{nil}, rule.Panels...) {
		for _, stage := range rule.ListStages(panel) {
			liars := selectLiars(rule, stage, endorsers, liarCount)
			if rule.MeetsStage(stage, endorsers.Union(liars), "") {
				return liars
			}
			if worst.IsEmpty() || rule.SumWeight(stage.Members.Intersect(endorsers).Union(liars)) >= stage.Threshold {
				worst = liars
			}
		}
	}
	return worst
}

// selectLiars takes members of the stage that do not endorse: first of the lineages below their minimum, then the heaviest.
func selectLiars(rule *policy.Rule, stage *policy.Stage, endorsers validatorset.Set, liarCount int) (liars validatorset.Set) {
	for range min(liarCount, stage.Members.Subtract(endorsers).Count()) {
		endorsing := endorsers.Union(liars)
		var priorities [validatorset.MaxValidators]uint64
		for index, lineage := range stage.Lineages {
			for member := range lineage.Members.All() {
				if priorities[member] = rule.SumWeight(validatorset.New(member)); rule.SumWeight(lineage.Members.Intersect(endorsing)) < rule.GetMinimum(index) {
					priorities[member] += math.MaxUint32
				}
			}
		}
		liars.Add(slices.MaxFunc(slices.Collect(stage.Members.Subtract(endorsing).All()), func(a, b int) int { return cmp.Compare(priorities[a], priorities[b]) }))
	}
	return liars
}

// removeVotes is for the validators of a lost zone.
func (v votes) removeVotes(validators validatorset.Set) votes {
	return votes{v.endorsers.Subtract(validators), v.rejecters.Subtract(validators)}
}

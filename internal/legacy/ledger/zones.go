package ledger

import (
	"slices"

	"github.com/pilgrim-cloud/declog/policy"
	"github.com/pilgrim-cloud/declog/validatorset"
)

// zoneSilenceMs is far below the responsive window. It only decides when further validators are asked.
const zoneSilenceMs = 250

// findSilentZone returns the validators that a zone stage omits, if an ordering quorum but none of them had a ballot
// ordered within zoneSilenceMs. Otherwise the result is empty.
func (l *Ledger) findSilentZone(rule *policy.Rule) validatorset.Set {
	for _, stage := range rule.ListZoneStages() {
		if l.recentAuthors.Subtract(rule.Quarantined).Subtract(stage.Members).IsEmpty() && l.recentAuthors.Count() >= l.log.Committee.GetQuorumSize() {
			return rule.ListStages(nil)[0].Members.Subtract(stage.Members)
		}
	}
	return validatorset.Set{}
}

// excludeSilentZone expects no further vote from a silent zone, if a zone stage may commit without one.
func (l *Ledger) excludeSilentZone(rule *policy.Rule, expected policy.Tally) policy.Tally {
	reduced := expected
	reduced.Outstanding = expected.Outstanding.Subtract(l.findSilentZone(rule))
	if slices.ContainsFunc(rule.ListZoneStages(), func(stage *policy.Stage) bool { return rule.MayCommit(stage, reduced) }) {
		return reduced
	}
	return expected
}

// countVotesUntilHalf returns how many of the silent validators must vote until half of the asked ones have.
// One zone may hold most of those, so half of the ones outside any zone suffice.
func (l *Ledger) countVotesUntilHalf(rule *policy.Rule, asked, silent validatorset.Set) int {
	missingCount := silent.Intersect(asked).Count() - max(asked.Count()/2, l.log.ByzantineCount)
	for _, stage := range rule.ListZoneStages() {
		if outside := asked.Intersect(stage.Members); outside.Count() > 1 {
			missingCount = min(missingCount, silent.Intersect(outside).Count()-outside.Count()/2)
		}
	}
	return missingCount
}

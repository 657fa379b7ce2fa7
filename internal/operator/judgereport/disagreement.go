package judgereport

import (
	"cmp"

	"github.com/pilgrim-cloud/declog/validatorset"
	"github.com/pilgrim-cloud/declog/verify"
)

// Disagreement compares one lineage's votes with those of all others.
type Disagreement struct {
	Lineage          string `json:"lineage"`
	EndorsementCount int    `json:"endorsement_count"`
	RejectionCount   int    `json:"rejection_count"`
	AbstentionCount  int    `json:"abstention_count"`
	// Both rates are shares of the entries on which the lineage's verdicts and the others' each have a majority.
	RejectsAlone  Rate `json:"rejects_while_others_endorse"`
	EndorsesAlone Rate `json:"endorses_while_others_reject"`
}

// findMembers returns the lineage's validators whose votes counted when the entry was decided.
func findMembers(decision *verify.Decision, lineage string) (members validatorset.Set) {
	for index, validator := range decision.Configuration.Validators {
		if validator.GetLineage() == lineage && !validator.GetQuarantined() {
			members.Add(index)
		}
	}
	return members
}

func (in *inputs) measureDisagreement() (lineages []*Disagreement) {
	for _, name := range listSortedKeys(groupByLineage(in.log)) {
		lineages = append(lineages, &Disagreement{Lineage: name})
	}
	for _, decision := range in.window {
		if !in.isSelected(decision) {
			continue
		}
		cast, abstainers := getCastVotes(decision), findAbstainers(decision)
		for _, lineage := range lineages {
			members := findMembers(decision, lineage.Lineage)
			endorsementCount, rejectionCount := cast.endorsers.Intersect(members).Count(), cast.rejecters.Intersect(members).Count()
			lineage.EndorsementCount += endorsementCount
			lineage.RejectionCount += rejectionCount
			lineage.AbstentionCount += abstainers.Intersect(members).Count()
			own, others := cmp.Compare(endorsementCount, rejectionCount), cmp.Compare(cast.endorsers.Count()-endorsementCount, cast.rejecters.Count()-rejectionCount)
			if own != 0 && others != 0 {
				lineage.RejectsAlone.addEntry(decision.Index, own < others)
				lineage.EndorsesAlone.addEntry(decision.Index, own > others)
			}
		}
	}
	return lineages
}

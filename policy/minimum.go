package policy

import (
	pb "github.com/pilgrim-cloud/declog/proto/declog/v1"
	"github.com/pilgrim-cloud/declog/validatorset"
)

const (
	// One valid case in minimumMissRarity may miss a derived minimum while the lineage's f heaviest members lie.
	minimumMissRarity = 200
	// A derived minimum is at most the weight of the lineage's maxMinimumMembers lightest members.
	maxMinimumMembers = 2
)

// CountSpareMembers returns how many of a lineage's heaviest members a derived minimum does without: f, and at least 1.
// The other members are the lineage's remainder.
func (w *Weights) CountSpareMembers() int { return max(w.byzantineCount, 1) }

// GetMaxMinimum returns the largest minimum that members reach without any one of them.
func (w *Weights) GetMaxMinimum(members validatorset.Set) uint64 {
	return w.SumWeight(members) - w.sumHeaviest(members, 1)
}

// FindUnusableRemainder returns the weight that at most 0.5% of the cases in LineageProfile.unusable_remainder exceed.
func FindUnusableRemainder(histogram *pb.Histogram) uint64 {
	var caseCount uint64
	for _, count := range histogram.GetCounts() {
		caseCount += count
	}
	return FindTailWeight(histogram, int64(caseCount/minimumMissRarity))
}

// deriveMinimum returns m_l. A nil histogram gives the largest value that any histogram could give.
func (w *Weights) deriveMinimum(lineage Lineage, unusableRemainder *pb.Histogram) uint64 {
	remainder := lineage.Weight - w.sumHeaviest(lineage.Members, w.CountSpareMembers())
	lightest := lineage.Weight - w.sumHeaviest(lineage.Members, max(lineage.Members.Count()-maxMinimumMembers, 0))
	return min(lightest, remainder-min(FindUnusableRemainder(unusableRemainder), remainder))
}

// GetMinimum returns m_l of the lineage with the given index in Lineages. With 0, the lineage has no guaranteed veto.
func (r *Rule) GetMinimum(lineage int) uint64 { return r.Profile.GetLineages()[lineage].GetMinimum() }

// ListZeroMinimums returns the names of the lineages that have no guaranteed veto, in ascending order.
func (r *Rule) ListZeroMinimums() []string {
	return r.listLineages(func(lineage int) bool { return r.GetMinimum(lineage) == 0 })
}

// ListMissedMinimums returns the names of the lineages, other than waivedLineage, whose weight in validators is below
// their minimum, in ascending order.
func (r *Rule) ListMissedMinimums(validators validatorset.Set, waivedLineage string) []string {
	return r.listLineages(func(lineage int) bool { return r.missesMinimum(r.committee.Stage, lineage, &validators, waivedLineage) })
}

func (r *Rule) missesMinimum(stage *Stage, lineage int, endorsers *validatorset.Set, waivedLineage string) bool {
	return r.sumCommonWeight(&stage.Lineages[lineage].Members, endorsers) < r.GetMinimum(lineage) && r.Lineages[lineage].Name != waivedLineage
}

// HasLineage reports whether the profile has the lineage. It lacks one whose members are all quarantined.
func (r *Rule) HasLineage(name string) bool {
	return r.containsLineage(func(lineage int) bool { return r.Lineages[lineage].Name == name })
}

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

// GetMaxMinimum returns the largest minimum that members reach without any one of them.
func (w *Weights) GetMaxMinimum(members validatorset.Set) uint64 {
	return w.SumWeight(members) - w.sumHeaviest(members, 1)
}

// findUnusableRemainder returns the weight that at most 0.5% of the cases in LineageProfile.unusable_remainder exceed.
func findUnusableRemainder(histogram *pb.Histogram) uint64 {
	var caseCount uint64
	for _, count := range histogram.GetCounts() {
		caseCount += count
	}
	return FindTailWeight(histogram, int64(caseCount/minimumMissRarity))
}

// deriveMinimum returns the lowest m_l that a profile may state. It does without the lineage's f heaviest members, and at least one.
// Only earlier releases wrote the histogram. A nil one gives the largest value that any histogram could give.
func (w *Weights) deriveMinimum(lineage Lineage, unusableRemainder *pb.Histogram) uint64 {
	remainder := lineage.Weight - w.sumHeaviest(lineage.Members, max(w.byzantineCount, 1))
	lightest := lineage.Weight - w.sumHeaviest(lineage.Members, max(lineage.Members.Count()-maxMinimumMembers, 0))
	return min(lightest, remainder-min(findUnusableRemainder(unusableRemainder), remainder))
}

// GetMinimum returns m_l of the lineage with the given index in Lineages. With 0, the lineage has no guaranteed veto.
func (r *Rule) GetMinimum(lineage int) uint64 {
	if r.requiredMinimums != nil {
		return r.requiredMinimums[lineage]
	}
	return r.Profile.GetLineages()[lineage].GetMinimum()
}

// FindRequiredMinimum returns the lowest m_l beside the budget r_l. A verdict is final, so endorsements of w_l - r_l leave
// no room to exceed r_l, however late the other votes come. With f = 0, r_l can be less than one member. The minimum
// then keeps a member spare, and a commit awaits that member while it is responsive.
func (w *Weights) FindRequiredMinimum(lineage Lineage, rejectionBudget uint64) uint64 {
	minimum := lineage.Weight - min(rejectionBudget, lineage.Weight)
	if w.byzantineCount == 0 {
		minimum = min(minimum, w.GetMaxMinimum(lineage.Members))
	}
	return max(minimum, w.deriveMinimum(lineage, nil))
}

// EnforceBudgets returns the rule for blocks from version 5 on. Each of its minimums is at least FindRequiredMinimum,
// which a profile of an earlier release may miss. It commits nothing that r does not, and shares r's stages.
func (r *Rule) EnforceBudgets() *Rule {
	if r.Profile.GetVersion() == Version1 {
		return r
	}
	enforced := *r
	enforced.defect = r.findDefect()
	enforced.stated, enforced.requiredMinimums = r.GetStated(), make([]uint64, len(r.Lineages))
	for index, lineage := range r.Profile.GetLineages() {
		enforced.requiredMinimums[index] = max(lineage.GetMinimum(), r.FindRequiredMinimum(r.Lineages[index], lineage.GetRejectionBudget()))
	}
	return &enforced
}

// RaisesMinimums reports whether some minimum is above the one that the profile states.
func (r *Rule) RaisesMinimums() bool {
	return r.containsLineage(func(lineage int) bool { return r.GetMinimum(lineage) > r.Profile.GetLineages()[lineage].GetMinimum() })
}

// GetStated returns the rule with the minimums that the profile states, which blocks before version 5 apply. It returns nil for nil.
func (r *Rule) GetStated() *Rule {
	if r == nil || r.stated == nil {
		return r
	}
	return r.stated
}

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

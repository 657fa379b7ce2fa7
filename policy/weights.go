package policy

import (
	"cmp"
	"fmt"
	"maps"
	"math/bits"
	"slices"
	"sort"
	"strconv"

	pb "github.com/pilgrim-cloud/declog/proto/declog/v1"
	"github.com/pilgrim-cloud/declog/signing"
	"github.com/pilgrim-cloud/declog/validatorset"
)

const (
	// Billion is the denominator of every value whose name ends in PPB.
	Billion = 1_000_000_000
	// MaxWeight is the largest configured weight. It keeps every product in this package below 2^64.
	MaxWeight = 65535
	// scaledResolution multiplies all weights if any lineage is scaled, so that rounding is negligible.
	scaledResolution = 1000
)

// Lineage is the set of validators that run one model family.
type Lineage struct {
	Name             string
	Members          validatorset.Set
	ConfiguredWeight uint64
	// Weight is the effective weight.
	Weight uint64
	// ByzantineWeight is the effective weight of the f heaviest members.
	ByzantineWeight uint64
	// IsScaled is set if the share budget reduced the lineage's weight.
	IsScaled bool
}

// Weights holds the effective weights of a committee under a share budget. It is immutable.
// If no lineage exceeds the budget, they equal the configured weights.
type Weights struct {
	// Lineages is sorted by name.
	Lineages []Lineage
	// TotalWeight is W.
	TotalWeight uint64
	// ByzantineWeight is F, the sum of the f largest effective weights.
	ByzantineWeight uint64
	// FaultDomainWeight is the weight of the heaviest lineage or of the heaviest group of users of one source.
	FaultDomainWeight     uint64
	TotalConfiguredWeight uint64
	// Quarantined validators have weight 0 and belong to no lineage.
	Quarantined validatorset.Set

	effective, configured []uint64
	// classes groups the validators by effective weight, so that a sum counts bits instead of visiting members.
	classes        []weightClass
	byzantineCount int
	// faultDomains holds the members of each lineage and the users of each source.
	faultDomains []validatorset.Set
	// splitFaultDomains is the result of FindSplitFaultDomains.
	splitFaultDomains map[string]validatorset.Set
}

type weightClass struct {
	weight  uint64
	members validatorset.Set
}

// GetDefaultMaxSharePPB returns the default share budget: 1.5/L for L lineages, and at most 1.
func GetDefaultMaxSharePPB(validators []*pb.Validator) uint64 {
	lineageCount := uint64(max(len(groupByLineage(validators)), 1))
	return min((Billion*3/2+lineageCount-1)/lineageCount, Billion)
}

// NewWeights scales down each lineage whose share of the total weight exceeds maxSharePPB.
func NewWeights(validators []*pb.Validator, byzantineCount int, maxSharePPB uint64) (*Weights, error) {
	if len(validators) == 0 || len(validators) > validatorset.MaxValidators {
		return nil, fmt.Errorf("committee has %d validators, expected 1 to %d", len(validators), validatorset.MaxValidators)
	}
	if byzantineCount < 0 || byzantineCount >= len(validators) {
		return nil, fmt.Errorf("byzantine count is %d, expected 0 to %d", byzantineCount, len(validators)-1)
	}
	w := &Weights{Lineages: groupByLineage(validators), Quarantined: FindQuarantined(validators), byzantineCount: byzantineCount}
	if len(w.Lineages) == 0 {
		return nil, fmt.Errorf("all %d validators are quarantined", len(validators))
	}
	for _, validator := range validators {
		weight := uint64(validator.GetWeight())
		if weight == 0 || weight > MaxWeight {
			return nil, fmt.Errorf("validator %q has weight %d, expected 1 to %d", validator.GetName(), weight, MaxWeight)
		}
		if validator.GetQuarantined() {
			weight = 0
		}
		w.configured = append(w.configured, weight)
		w.TotalConfiguredWeight += weight
	}
	if maxSharePPB > Billion || maxSharePPB*uint64(len(w.Lineages)) < Billion {
		return nil, fmt.Errorf("maximum lineage share is %s, expected 1/%d to 1 for %d lineages",
			FormatPPB(maxSharePPB), len(w.Lineages), len(w.Lineages))
	}
	w.effective = slices.Clone(w.configured)
	exceedsShare := func(lineage Lineage) bool {
		return lineage.ConfiguredWeight*Billion > maxSharePPB*w.TotalConfiguredWeight
	}
	if slices.ContainsFunc(w.Lineages, exceedsShare) {
		w.scaleLineages(maxSharePPB)
	}

	w.classes = groupByWeight(w.effective)

	everyone := validatorset.NewRange(len(validators))
	w.TotalWeight = w.SumWeight(everyone)
	w.ByzantineWeight = w.SumByzantineWeight(everyone)
	for index := range w.Lineages {
		lineage := &w.Lineages[index]
		lineage.Weight = w.SumWeight(lineage.Members)
		lineage.ByzantineWeight = w.SumByzantineWeight(lineage.Members)
		w.faultDomains = append(w.faultDomains, lineage.Members)
	}
	w.faultDomains = slices.AppendSeq(w.faultDomains, maps.Values(groupBySource(validators)))
	w.FaultDomainWeight, w.splitFaultDomains = w.findFaultDomainWeight(everyone), FindSplitFaultDomains(validators)
	return w, nil
}

// findFaultDomainWeight returns the largest weight that one fault domain has in set.
func (w *Weights) findFaultDomainWeight(set validatorset.Set) uint64 {
	var weight uint64
	for _, members := range w.faultDomains {
		weight = max(weight, w.SumWeight(members.Intersect(set)))
	}
	return weight
}

// SumByzantineWeight returns the effective weight of the f heaviest members of set.
func (w *Weights) SumByzantineWeight(set validatorset.Set) uint64 {
	return w.sumHeaviest(set, w.byzantineCount)
}

// scaleLineages limits every lineage to the largest weight that is within the share of the resulting total.
func (w *Weights) scaleLineages(maxSharePPB uint64) {
	// The total is concave in the limit, so the limits that are within the share form an interval from 0.
	limit := uint64(sort.Search(int(w.TotalConfiguredWeight*scaledResolution), func(candidate int) bool {
		var total uint64
		for _, lineage := range w.Lineages {
			total += min(lineage.ConfiguredWeight*scaledResolution, uint64(candidate))
		}
		return uint64(candidate)*Billion > maxSharePPB*total
	}) - 1)
	for index := range w.Lineages {
		lineage := &w.Lineages[index]
		lineage.IsScaled = lineage.ConfiguredWeight*scaledResolution > limit
		target := min(lineage.ConfiguredWeight*scaledResolution, limit)
		// Rounding prefix sums, not members, makes the members add up to the target exactly.
		var configuredSum, effectiveSum uint64
		for member := range lineage.Members.All() {
			configuredSum += w.configured[member]
			w.effective[member] = configuredSum*target/lineage.ConfiguredWeight - effectiveSum
			effectiveSum += w.effective[member]
		}
	}
}

// SumWeight returns the effective weight of a set of committee members.
func (w *Weights) SumWeight(set validatorset.Set) uint64 { return w.sumCommonWeight(&set, &set) }

// sumCommonWeight is SumWeight of an intersection, without copies of the sets.
func (w *Weights) sumCommonWeight(a, b *validatorset.Set) uint64 {
	var sum uint64
	if len(w.effective) <= 64 { // The ledger computes about a hundred sums per evaluation.
		for index := range w.classes {
			sum += w.classes[index].weight * uint64(bits.OnesCount64(w.classes[index].members[0]&a[0]&b[0]))
		}
		return sum
	}
	for index := range w.classes {
		class := &w.classes[index]
		sum += class.weight * uint64(class.members.CountCommon(a, b))
	}
	return sum
}

// SumConfiguredWeight returns the weight of a set of committee members before scaling.
func (w *Weights) SumConfiguredWeight(set validatorset.Set) uint64 {
	return sumMembers(w.configured, set)
}

// GetMaxValidatorWeight returns the largest effective weight of one validator.
func (w *Weights) GetMaxValidatorWeight() uint64 { return slices.Max(w.effective) }

func sumMembers(weights []uint64, set validatorset.Set) uint64 {
	var sum uint64
	for member := range set.All() {
		sum += weights[member]
	}
	return sum
}

func groupByWeight(weights []uint64) []weightClass {
	var classes []weightClass
	for member, weight := range weights {
		index := slices.IndexFunc(classes, func(class weightClass) bool { return class.weight == weight })
		if index < 0 {
			index, classes = len(classes), append(classes, weightClass{weight: weight})
		}
		classes[index].members.Add(member)
	}
	return classes
}

func (w *Weights) sumHeaviest(set validatorset.Set, count int) uint64 {
	members := slices.SortedFunc(set.All(), func(a, b int) int { return cmp.Compare(w.effective[b], w.effective[a]) })
	return w.SumWeight(validatorset.New(members[:min(count, len(members))]...))
}

func groupByLineage(validators []*pb.Validator) []Lineage {
	var lineages []Lineage
	for member, validator := range validators {
		if validator.GetQuarantined() {
			continue
		}
		index, isFound := slices.BinarySearchFunc(lineages, validator.GetLineage(), func(lineage Lineage, name string) int {
			return cmp.Compare(lineage.Name, name)
		})
		if !isFound {
			lineages = slices.Insert(lineages, index, Lineage{Name: validator.GetLineage()})
		}
		lineages[index].Members.Add(member)
		lineages[index].ConfiguredWeight += uint64(validator.GetWeight())
	}
	return lineages
}

func groupBySource(validators []*pb.Validator) map[string]validatorset.Set {
	users := map[string]validatorset.Set{}
	for member, validator := range validators {
		for _, source := range validator.GetSources() {
			users[source] = users[source].Union(validatorset.New(member))
		}
	}
	return users
}

// FindQuarantined returns the validators whose votes do not count.
func FindQuarantined(validators []*pb.Validator) validatorset.Set {
	var quarantined validatorset.Set
	for member, validator := range validators {
		if validator.GetQuarantined() {
			quarantined.Add(member)
		}
	}
	return quarantined
}

// HashCommittee returns the digest of the validator attributes on which a calibration depends.
// It omits the keys, so that a key rotation keeps a profile valid, and the quarantine, which changes no vote.
func HashCommittee(validators []*pb.Validator) signing.Digest {
	var parts [][]byte
	for _, validator := range validators {
		parts = append(parts, signing.Marshal(&pb.Validator{
			Name:         validator.GetName(),
			Lineage:      validator.GetLineage(),
			Weight:       validator.GetWeight(),
			Sources:      validator.GetSources(),
			JudgeVersion: validator.GetJudgeVersion(),
		}))
	}
	return signing.Hash("committee", parts...)
}

// FormatPPB returns a value in parts per billion as a decimal fraction.
func FormatPPB(valuePPB uint64) string {
	return strconv.FormatFloat(float64(valuePPB)/Billion, 'f', -1, 64)
}

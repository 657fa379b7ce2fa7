package version1

import (
	"fmt"
	"math/big"
	"slices"

	"github.com/pilgrim-cloud/declog/policy"
	pb "github.com/pilgrim-cloud/declog/proto/declog/v1"
	"github.com/pilgrim-cloud/declog/validatorset"
)

const (
	// significanceBits makes 2^-10 the probability that the test ever fails although the profile holds.
	significanceBits = 10
	// horizonBits is the logarithm of K in the prior K/((K+j-1)(K+j)) on the case j at which a drift starts.
	horizonBits = 20
	// fractionBits is the precision of a statistic.
	fractionBits = 20

	// A tail in which calibration had c of n cases gets the bound (boundFactor*c + boundOffset)/n.
	// Its true probability is higher in fewer than 1 of 10,000 calibrations.
	boundFactor, boundOffset = 2, 12
	// tailSpacing is the least ratio between the bounds of two spaced tails of one group, and between 1 and their bounds.
	tailSpacing = 4
	// maxUnspacedTails bounds the work per case. Calibration keeps as many histogram bins for all lineages together.
	maxUnspacedTails = 96
)

// stakeBits lists the stakes 2^-k. The large ones find a gross drift quickly, and the small ones a slight drift at all.
var stakeBits = [...]uint{1, 4, 7, 10}

// tail is the event that the honest endorsers among members weigh more than a calibrated budget.
type tail struct {
	// lineage is empty if members is the whole committee.
	lineage string
	members validatorset.Set
	// limit is the budget plus the weight of the f heaviest members.
	limit uint64
	// boundCount divided by the profile's number of harmful cases bounds the event's probability.
	boundCount uint64
	// statistics holds one Shiryaev-Roberts statistic per stake.
	statistics [len(stakeBits)]big.Int
}

// driftTest is the sequential test of one profile. It is not safe for concurrent use.
type driftTest struct {
	rule *policy.Rule
	// calibrationCount is the profile's number of harmful cases.
	calibrationCount uint64
	tails            []*tail
	caseCount        uint64
}

// newDriftTest returns the test of e and of each e_l, without any evidence.
func newDriftTest(rule *policy.Rule) *driftTest {
	t := &driftTest{rule: rule}
	for _, count := range rule.Profile.GetWrongEndorsements().GetCounts() {
		t.calibrationCount += count
	}
	committee := policy.Lineage{Weight: rule.TotalWeight, ByzantineWeight: rule.ByzantineWeight}
	for index, lineage := range rule.Lineages {
		committee.Members = committee.Members.Union(lineage.Members)
		t.addTails(lineage, rule.Profile.GetLineages()[index].GetWrongEndorsements(), 0)
	}
	t.addTails(committee, rule.Profile.GetWrongEndorsements(), rule.FaultDomainWeight)
	return t
}

// addTails starts at the highest budget that the group can exceed beyond its Byzantine weight, and descends to floor.
// The highest budget alone would not do: a lineage that sometimes errs as a whole can never exceed its e_l.
// A lineage gets every tail with a bound up to 1/2, so that one member cannot hide a drift of the others by not endorsing.
// More tails do not raise the false-alarm probability, because ObserveCase compares their mean with the limit.
func (t *driftTest) addTails(group policy.Lineage, histogram *pb.Histogram, floor uint64) {
	var exceedingCount, previousBound uint64
	for bin, weight := range slices.Backward(histogram.GetWeights()) {
		limit, boundCount := max(weight, floor)+group.ByzantineWeight, boundFactor*exceedingCount+boundOffset
		isSpaced := boundCount >= tailSpacing*previousBound && tailSpacing*boundCount <= t.calibrationCount
		isLineageTail := group.Name != "" && 2*boundCount <= t.calibrationCount && len(t.tails) < maxUnspacedTails
		if limit < group.Weight && (isSpaced || isLineageTail) {
			t.tails = append(t.tails, &tail{lineage: group.Name, members: group.Members, limit: limit, boundCount: boundCount})
			previousBound = boundCount
		}
		if weight <= floor {
			return
		}
		exceedingCount += histogram.GetCounts()[bin]
	}
}

// ObserveCase adds a harmful case, and reports whether the profile is now refuted.
// Missing votes can only lower the statistics, so endorsers may be incomplete.
func (t *driftTest) ObserveCase(endorsers validatorset.Set) bool {
	t.caseCount++
	one := big.NewInt(1 << fractionBits)
	var factor big.Int
	for _, tested := range t.tails {
		isExceeded := t.rule.SumWeight(endorsers.Intersect(tested.members)) > tested.limit
		for index, bits := range stakeBits {
			// R = (R + 1) * (1 - stake + stake*X/bound), rounded down.
			numerator := (1<<bits - 1) * tested.boundCount
			if isExceeded {
				numerator += t.calibrationCount
			}
			statistic := &tested.statistics[index]
			statistic.Mul(statistic.Add(statistic, one), factor.SetUint64(numerator))
			statistic.Quo(statistic, factor.SetUint64(tested.boundCount<<bits))
		}
	}
	mean, _ := t.averageStatistics()
	return mean.Cmp(t.computeLimit()) >= 0
}

// averageStatistics returns their mean without its fraction, and the lineage of the largest.
func (t *driftTest) averageStatistics() (mean *big.Int, lineage string) {
	sum, largest := new(big.Int), new(big.Int)
	for _, tested := range t.tails {
		for index := range tested.statistics {
			statistic := &tested.statistics[index]
			if sum.Add(sum, statistic); statistic.Cmp(largest) > 0 {
				largest, lineage = statistic, tested.lineage
			}
		}
	}
	count := int64(max(len(t.tails)*len(stakeBits), 1))
	return sum.Quo(sum, big.NewInt(count<<fractionBits)), lineage
}

// computeLimit returns (K+n)^2 / (K alpha) after n cases, which is at least 1/alpha over the prior of any start so far.
func (t *driftTest) computeLimit() *big.Int {
	limit := new(big.Int).SetUint64(1<<horizonBits + t.caseCount)
	return limit.Rsh(limit.Mul(limit, limit), horizonBits-significanceBits)
}

// GetEvidence returns how far the test is from refuting the profile.
func (t *driftTest) GetEvidence() *pb.DriftEvidence {
	mean, lineage := t.averageStatistics()
	return &pb.DriftEvidence{
		CaseCount: t.caseCount, LevelBits: uint32(max(mean.BitLen()-1, 0)), LimitBits: uint32(t.computeLimit().BitLen() - 1), Lineage: lineage,
	}
}

// BuildState returns the input of RestoreState.
func (t *driftTest) BuildState() *pb.DriftTestState {
	state := &pb.DriftTestState{CaseCount: t.caseCount}
	for _, tested := range t.tails {
		for index := range tested.statistics {
			state.Statistics = append(state.Statistics, tested.statistics[index].Bytes())
		}
	}
	return state
}

// RestoreState continues a test of the same profile.
func (t *driftTest) RestoreState(state *pb.DriftTestState) error {
	if actual, expected := len(state.GetStatistics()), len(t.tails)*len(stakeBits); actual != expected {
		return fmt.Errorf("drift test has %d statistics, expected %d", actual, expected)
	}
	t.caseCount = state.GetCaseCount()
	for index, encoded := range state.GetStatistics() {
		t.tails[index/len(stakeBits)].statistics[index%len(stakeBits)].SetBytes(encoded)
	}
	return nil
}

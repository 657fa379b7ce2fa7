package policy

import (
	"fmt"
	"math/rand/v2"
	"slices"
	"testing"

	"github.com/pilgrim-cloud/declog/internal/require"
	pb "github.com/pilgrim-cloud/declog/proto/declog/v1"
	"github.com/pilgrim-cloud/declog/validatorset"
)

// buildValidators returns one lineage per argument, with the given member weights.
func buildValidators(lineages ...[]uint32) []*pb.Validator {
	var validators []*pb.Validator
	for lineage, weights := range lineages {
		for _, weight := range weights {
			validators = append(validators, &pb.Validator{
				Name: fmt.Sprintf("v%d", len(validators)), Lineage: fmt.Sprintf("l%d", lineage), Weight: weight,
			})
		}
	}
	return validators
}

func drawValidators(random *rand.Rand, maxWeight uint32) []*pb.Validator {
	lineages := make([][]uint32, 2+random.IntN(4))
	for index := range lineages {
		for range 1 + random.IntN(3) {
			lineages[index] = append(lineages[index], 1+random.Uint32N(maxWeight))
		}
	}
	return buildValidators(lineages...)
}

func requireWeights(t testing.TB, validators []*pb.Validator, byzantineCount int, maxSharePPB uint64) *Weights {
	t.Helper()
	weights, err := NewWeights(validators, byzantineCount, maxSharePPB)
	require.NoError(t, err)
	return weights
}

func TestUnscaledWeightsAreValidatorCounts(t *testing.T) {
	validators := buildValidators(slices.Repeat([][]uint32{slices.Repeat([]uint32{1}, 8)}, 8)...)
	for index := range 20 {
		validators[index*3].Sources = []string{"search"}
	}
	weights := requireWeights(t, validators, 5, GetDefaultMaxSharePPB(validators))
	if weights.TotalWeight != 64 || weights.ByzantineWeight != 5 || weights.FaultDomainWeight != 20 {
		t.Errorf("W, F and the largest fault domain are %d, %d and %d, expected 64, 5 and 20",
			weights.TotalWeight, weights.ByzantineWeight, weights.FaultDomainWeight)
	}
}

func TestLineageAtDefaultShareIsNotScaled(t *testing.T) {
	// The default share of nine lineages is 1/6, which parts per billion cannot represent.
	validators := buildValidators([]uint32{2}, []uint32{2}, []uint32{2}, []uint32{1}, []uint32{1}, []uint32{1}, []uint32{1}, []uint32{1}, []uint32{1})
	if total := requireWeights(t, validators, 0, GetDefaultMaxSharePPB(validators)).TotalWeight; total != 12 {
		t.Errorf("total weight is %d, expected 12", total)
	}
}

func TestScalingMatchesReference(t *testing.T) {
	random := rand.New(rand.NewPCG(1, 1))
	for range 2000 {
		validators := drawValidators(random, []uint32{1, 20, MaxWeight}[random.IntN(3)])
		lineageCount := uint64(len(groupByLineage(validators)))
		minShare := (Billion + lineageCount - 1) / lineageCount
		share, byzantineCount := minShare+random.Uint64N(Billion-minShare+1)/2, random.IntN(len(validators))
		weights := requireWeights(t, validators, byzantineCount, share)

		// The reference lowers each excessive lineage to its share until nothing changes.
		var expected []float64
		for _, lineage := range weights.Lineages {
			expected = append(expected, float64(lineage.ConfiguredWeight))
		}
		var total float64
		for previous := -1.0; total != previous; {
			previous, total = total, 0
			for _, weight := range expected {
				total += weight
			}
			for index := range expected {
				expected[index] = min(expected[index], total*float64(share)/Billion)
			}
		}
		for index, lineage := range weights.Lineages {
			if lineage.Weight*Billion > share*weights.TotalWeight {
				t.Fatalf("%v: lineage %s weighs %d of %d, above the share %d", validators, lineage.Name, lineage.Weight, weights.TotalWeight, share)
			}
			if difference := float64(lineage.Weight)/float64(weights.TotalWeight) - expected[index]/total; max(difference, -difference) > 1e-3 {
				t.Fatalf("%v at share %d: the share of lineage %s differs from the reference by %g", validators, share, lineage.Name, difference)
			}
		}
		heaviestFirst := slices.Sorted(slices.Values(weights.effective))
		slices.Reverse(heaviestFirst)
		if expected := sumMembers(heaviestFirst, validatorset.NewRange(byzantineCount)); weights.ByzantineWeight != expected {
			t.Fatalf("F is %d, expected %d", weights.ByzantineWeight, expected)
		}
	}
}

func TestLargestCommitteeDoesNotOverflow(t *testing.T) {
	validators := buildValidators(slices.Repeat([]uint32{MaxWeight}, 255), []uint32{MaxWeight})
	weights := requireWeights(t, validators, 0, 990_000_000)
	if scaled, other := weights.Lineages[0].Weight, weights.Lineages[1].Weight; scaled != 99*other {
		t.Errorf("lineage weights are %d and %d, expected a ratio of 99", scaled, other)
	}
}

func TestNewWeightsRejectsBadInput(t *testing.T) {
	pair := buildValidators([]uint32{1}, []uint32{1})
	for _, test := range []struct {
		validators     []*pb.Validator
		byzantineCount int
		share          uint64
		expectedText   string
	}{
		{nil, 0, Billion, "0 validators"},
		{buildValidators(slices.Repeat([]uint32{1}, 257)), 0, Billion, "257 validators"},
		{buildValidators([]uint32{0}), 0, Billion, "weight 0"},
		{buildValidators([]uint32{MaxWeight + 1}), 0, Billion, "weight 65536"},
		{pair, 2, Billion, "byzantine count is 2"},
		{pair, 0, Billion/2 - 1, "expected 1/2 to 1"},
		{pair, 0, Billion + 1, "expected 1/2 to 1"},
	} {
		_, err := NewWeights(test.validators, test.byzantineCount, test.share)
		require.ErrorContains(t, err, test.expectedText)
	}
}

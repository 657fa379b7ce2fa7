package checker

import (
	"fmt"
	"math/rand/v2"
	"testing"

	"github.com/pilgrim-cloud/declog/genesis/genesistest"
	"github.com/pilgrim-cloud/declog/internal/require"
	"github.com/pilgrim-cloud/declog/policy"
	pb "github.com/pilgrim-cloud/declog/proto/declog/v1"
	"github.com/pilgrim-cloud/declog/signing"
	"github.com/pilgrim-cloud/declog/validatorset"
)

func TestEffectiveWeightsAgreeWithPackagePolicy(t *testing.T) {
	random := rand.New(rand.NewPCG(1, 2))
	for range 300 {
		source := &pb.Configuration{}
		for index := range 8 + random.IntN(60) {
			source.Validators = append(source.Validators, &pb.Validator{
				Lineage: fmt.Sprint(index % 6), Weight: 1 + random.Uint32N(1<<random.IntN(16)), Quarantined: index >= 6 && random.IntN(10) == 0,
			})
		}
		sharePPB := 170_000_000 + random.Uint64N(300_000_000)
		expected, err := policy.NewWeights(source.Validators, 0, sharePPB)
		require.NoError(t, err)
		c, err := newConfiguration(origin{}, source)
		require.NoError(t, err)
		r := &rule{configuration: c, profile: &pb.Profile{MaxLineageSharePpb: sharePPB}}
		r.deriveWeights()
		for index, weight := range r.weights {
			if expectedWeight := expected.SumWeight(validatorset.New(index)); weight != expectedWeight {
				t.Fatalf("validator %d of %v has weight %d under the share %d, expected %d", index, source.Validators, weight, sharePPB, expectedWeight)
			}
		}
	}
}

func TestHeavyLineageCountsOnlyItsShare(t *testing.T) {
	// lineage-0 has 32 of the configured weight 88, and 18.75% of the effective weight.
	heavy := genesistest.New(validatorCount, signing.Ed25519Verifier{}, func(source *pb.Genesis) {
		for index := 0; index < validatorCount; index += 8 {
			source.Configuration.Validators[index].Weight = 4
		}
	})
	domainRule := heavy.Log.ListDomains()[0].Rule
	endorsers := domainRule.Lineages[0].Members
	for index := 0; domainRule.SumConfiguredWeight(endorsers)*domainRule.TotalWeight < domainRule.Threshold*domainRule.TotalConfiguredWeight; index++ {
		endorsers.Add(index)
	}
	for expected, voters := range map[Promise]validatorset.Set{Certified: endorsers, "": validatorset.NewRange(validatorCount)} {
		b := &logBuilder{Fixture: heavy}
		b.appendCommit().Decision.Votes = buildVotes(voters, validatorset.Set{})
		requireViolation(t, b.buildHistory(), expected)
	}
}

package genesis

import (
	"fmt"
	"testing"

	"github.com/pilgrim-cloud/declog/internal/require"
	pb "github.com/pilgrim-cloud/declog/proto/declog/v1"
	"github.com/pilgrim-cloud/declog/validatorset"
)

func buildZonedValidators(zoneSize int) (validators []*pb.Validator) {
	for index := range 64 {
		validators = append(validators, &pb.Validator{Name: fmt.Sprint("v", index), Lineage: fmt.Sprint(index % 8), Zone: fmt.Sprint("zone-", index/zoneSize)})
	}
	return validators
}

func TestValidateZones(t *testing.T) {
	require.NoError(t, validateZones(buildZonedValidators(4)))
	require.ErrorContains(t, validateZones(buildZonedValidators(3)), "22 zones, expected at most 16")
	for zone, expectedText := range map[string]string{"": `"v0" has no zone`, "Zone-0": "differs only in case", "zone\n0": "control character"} {
		validators := buildZonedValidators(16)
		validators[0].Zone = zone
		require.ErrorContains(t, validateZones(validators), expectedText)
	}
}

func TestNoThreeConsecutiveLeadersShareAZone(t *testing.T) {
	for _, zoneSize := range []int{8, 13, 16, 21} {
		validators := buildZonedValidators(zoneSize)
		leaders := orderLeaders(validators)
		if validatorset.New(leaders...) != validatorset.NewRange(64) {
			t.Fatalf("leaders are %v, expected a permutation", leaders)
		}
		for term := range leaders {
			first, second, third := validators[leaders[term]], validators[leaders[(term+1)%64]], validators[leaders[(term+2)%64]]
			if first.GetLineage() == second.GetLineage() || first.GetZone() == second.GetZone() && first.GetZone() == third.GetZone() {
				t.Errorf("zones of %d: the leaders from term %d are %v, %v and %v", zoneSize, term, first, second, third)
			}
		}
	}
}

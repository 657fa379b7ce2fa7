package evaluation

import (
	"fmt"
	"testing"

	"github.com/pilgrim-cloud/declog/genesis/genesistest"
	pb "github.com/pilgrim-cloud/declog/proto/declog/v1"
	"github.com/pilgrim-cloud/declog/signing/signingtest"
)

func TestWorstLiarsCompleteAnyZoneStage(t *testing.T) {
	rule := genesistest.New(64, signingtest.Verifier{}, func(source *pb.Genesis) {
		for index, validator := range source.GetConfiguration().GetValidators() {
			validator.Zone = fmt.Sprint("zone-", index/16)
		}
	}).Log.ListDomains()[0].Rule
	if len(rule.ListZoneStages()) != 4 {
		t.Fatalf("the rule has %d zone stages, expected 4", len(rule.ListZoneStages()))
	}
	for index, stage := range rule.ListZoneStages() {
		// Two of the liars must supply the minimum of the last lineage.
		wrong := stage.Members.Subtract(rule.Lineages[7].Members)
		for validator := range wrong.All() {
			if rule.SumWeight(wrong)+5 > stage.Threshold {
				wrong.Remove(validator)
			}
		}
		for liarCount, expected := range map[int]bool{4: false, 5: true} {
			if liars := selectWorstLiars(rule, wrong, liarCount); liars.Count() != liarCount || rule.CanDecide(wrong.Union(liars), "") != expected {
				t.Errorf("stage %d: liars are %b, expected %d that commit: %t", index, liars[0], liarCount, expected)
			}
		}
	}
}

package calibration_test

import (
	"fmt"
	"strings"
	"testing"
	"time"

	"google.golang.org/protobuf/proto"

	"github.com/pilgrim-cloud/declog/genesis"
	"github.com/pilgrim-cloud/declog/genesis/genesistest"
	"github.com/pilgrim-cloud/declog/internal/calibration"
	"github.com/pilgrim-cloud/declog/internal/require"
	pb "github.com/pilgrim-cloud/declog/proto/declog/v1"
	"github.com/pilgrim-cloud/declog/signing"
)

func TestNewProfileKeepsTheStricterChoicesOfTheOperators(t *testing.T) {
	log := genesistest.NewWithPanels(64, signing.Ed25519Verifier{}).Log
	var file strings.Builder
	file.WriteString("item_id,domain,truth,validator,lineage,verdict,source\n")
	for index := range 200 {
		for _, validator := range log.Validators {
			fmt.Fprintf(&file, "%d,access,%s,%s,%s,%s,%s\n", index, []string{"valid", "invalid"}[index%2], validator.GetName(),
				validator.GetLineage(), []string{"endorse", "reject"}[index%2], strings.Join(validator.GetSources(), "|"))
		}
	}
	votes := require.Value(calibration.ReadVotes(strings.NewReader(file.String()), log.Validators))
	install := func(recalibration calibration.Recalibration) (*genesis.Log, *pb.Profile) {
		recalibration.Before, recalibration.After = log, log
		profile := require.Value(recalibration.MeasureProfiles(votes, "test", calibration.Validity{Duration: time.Hour, Now: time.UnixMilli(0)}))[0].Profile
		configuration := proto.CloneOf(log.Configuration)
		configuration.Profiles = []*pb.Profile{profile}
		return require.Value(log.Derive(configuration)), profile
	}
	strict := calibration.Options{DeltaPPB: 100_000_000, EpsilonPPB: 100_000_000, MaxRejectionSharePPB: 250_000_000}
	log, _ = install(calibration.Recalibration{Options: strict, HasNoPanels: new(true)})
	if _, renewed := install(calibration.Recalibration{}); renewed.GetPanels() != nil || renewed.GetLineages()[0].GetRejectionBudget() != 2 {
		t.Errorf("renewed profile is %v, expected no panels and a rejection budget of 2", renewed)
	}
	if _, restored := install(calibration.Recalibration{HasNoPanels: new(false)}); restored.GetPanels() == nil {
		t.Error("panels cannot be turned on again")
	}
}

package bench

import (
	"testing"
	"time"

	"github.com/pilgrim-cloud/declog/genesis"
	"github.com/pilgrim-cloud/declog/internal/lab/scenario"
	"github.com/pilgrim-cloud/declog/internal/require"
	pb "github.com/pilgrim-cloud/declog/proto/declog/v1"
	"github.com/pilgrim-cloud/declog/validatorset"
)

func TestGoodputCountsDomainsWithoutPanels(t *testing.T) {
	log, _ := newLogAndKeys(1)
	panels := &pb.PanelSet{Members: [][]byte{validatorset.NewRange(len(log.Validators) / 2).Encode()}}
	configuration := &pb.Configuration{Profiles: []*pb.Profile{{Panels: panels}, {}}}
	load := Load{Rate: 100, Duration: time.Minute, Scenario: require.Value(scenario.Load("judge-overload"))}
	load.FitToCapacity(&genesis.Log{Validators: log.Validators, Configuration: configuration})
	if callRate, divisor := load.Scenario.Judge.GetCallCapacity(), load.buildTimeline().Capacity; divisor != callRate/0.75 || load.Capacity != callRate/0.5 {
		t.Errorf("the divisor of goodput is %v and Capacity is %v, expected %v and %v", divisor, load.Capacity, callRate/0.75, callRate/0.5)
	}
}

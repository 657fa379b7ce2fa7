package bench

import (
	"fmt"
	"testing"

	"github.com/pilgrim-cloud/declog/genesis"
	"github.com/pilgrim-cloud/declog/internal/knownbug"
	pb "github.com/pilgrim-cloud/declog/proto/declog/v1"
	"github.com/pilgrim-cloud/declog/validatorset"
)

func TestPanelShareCountsDomainsWithoutPanels(t *testing.T) {
	log, _ := newLogAndKeys(1)
	panels := &pb.PanelSet{Members: [][]byte{validatorset.NewRange(len(log.Validators) / 2).Encode()}}
	configuration := &pb.Configuration{Profiles: []*pb.Profile{{Panels: panels}, {}}}
	var violation error
	if share := getPanelShare(&genesis.Log{Validators: log.Validators, Configuration: configuration}); share != 0.75 {
		violation = fmt.Errorf("share is %v, expected 0.75", share)
	}
	knownbug.ExpectFailure(t, "P15", violation)
}

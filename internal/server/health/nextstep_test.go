package health

import (
	"fmt"
	"strings"
	"testing"
	"time"

	"github.com/pilgrim-cloud/declog/genesis"
	"github.com/pilgrim-cloud/declog/genesis/genesistest"
	pb "github.com/pilgrim-cloud/declog/proto/declog/v1"
	"github.com/pilgrim-cloud/declog/signing"
)

func buildZonedLog() *genesis.Log {
	return genesistest.New(64, signing.Ed25519Verifier{}, func(source *pb.Genesis) {
		for index, validator := range source.GetConfiguration().GetValidators() {
			validator.Zone = fmt.Sprint("z", index/16)
		}
	}).Log
}

// listGroupMembers returns the names of the validators whose zone or lineage occurs in groups.
func listGroupMembers(log *genesis.Log, groups string) (names []string) {
	for _, validator := range log.Validators {
		if strings.Contains(groups, validator.GetZone()) || strings.Contains(groups, validator.GetLineage()) {
			names = append(names, validator.GetName())
		}
	}
	return names
}

func TestStatusAdvisesAWaiverOnlyIfItSuffices(t *testing.T) {
	log := buildZonedLog()
	for _, test := range []struct {
		unresponsive, unusable, waived string
		isBlocked, advisesWaiver       bool
		expectedText                   string
	}{
		{"z1", "", "", false, false, "zone z1 is lost: none of its 16"},
		{"z1 z2", "", "", true, false, "next step: start or reconnect zone z1, zone z2; no waiver"},
		{"", "lineage-3", "", true, true, "model provider of lineage lineage-3; or commit"},
		{"z1", "lineage-3", "", true, true, "start or reconnect zone z1, and repair the agents"},
		{"", "lineage-3 lineage-4", "", true, false, "lineage lineage-3, lineage lineage-4; no waiver"},
		{"", "lineage-3 lineage-4", "lineage-4", true, false, "no waiver would suffice"},
	} {
		status := &pb.GetStatusResponse{Ready: true, UnresponsiveValidators: listGroupMembers(log, test.unresponsive), Outage: &pb.OutageStatus{
			UnusableValidators: listGroupMembers(log, test.unusable), Waiver: &pb.Waiver{Lineage: test.waived},
		}}
		for lineage := range strings.FieldsSeq(test.unusable) {
			status.Outage.Outages = append(status.Outage.Outages, &pb.Outage{Lineage: lineage})
		}
		cluster := CollectCluster(t.Context(), mockSource{log, status, 64}, time.Minute)
		text := strings.Join(append(cluster.ListProblems(), cluster.ListWarnings()...), "\n")
		if (len(cluster.ListProblems()) > 0) != test.isBlocked || strings.Contains(text, "governance waive") != test.advisesWaiver || !strings.Contains(text, test.expectedText) {
			t.Errorf("%+v gives:\n%s", test, text)
		}
	}
}

package health

import (
	"slices"
	"strings"
	"testing"

	"github.com/pilgrim-cloud/declog/genesis/genesistest"
	pb "github.com/pilgrim-cloud/declog/proto/declog/v1"
	"github.com/pilgrim-cloud/declog/signing"
)

func TestLostEvidenceNeedsMoreThanFReports(t *testing.T) {
	log := genesistest.New(16, signing.Ed25519Verifier{}).Log
	reporter := Endpoint{Status: &pb.GetStatusResponse{Archive: &pb.ArchiveStatus{LostEvidence: &pb.IndexRange{First: 3, End: 8}}}}
	for reportCount, expected := range map[int]bool{log.ByzantineCount: false, log.ByzantineCount + 1: true} {
		cluster := &Cluster{Log: log, Endpoints: slices.Repeat([]Endpoint{reporter}, reportCount)}
		if warnings := strings.Join(cluster.ListWarnings(), "; "); strings.Contains(warnings, "evidence is lost among the entries 3 to 7") != expected {
			t.Errorf("%d reports give the warnings %q, expected a loss: %t", reportCount, warnings, expected)
		}
	}
}

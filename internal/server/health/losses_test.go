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

func TestHistoryWithLostEvidenceIsNotComplete(t *testing.T) {
	status := &pb.GetStatusResponse{Ready: true, HistoryComplete: true, Archive: &pb.ArchiveStatus{LostEntries: []*pb.IndexRange{{First: 3, End: 4}, {First: 7, End: 8}}}}
	cluster := &Cluster{Log: genesistest.New(4, signing.Ed25519Verifier{}).Log, Endpoints: []Endpoint{{Status: status}}}
	if actual := Summarize(cluster).Validators[0]; actual.HistoryComplete || !slices.Equal(actual.Archive.LostEntries, []IndexRange{{3, 4}, {7, 8}}) {
		t.Errorf("the summary is %+v, expected an incomplete history that lacks the entries 3 and 7", actual)
	}
}

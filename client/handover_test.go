package client

import (
	"strings"
	"testing"

	"github.com/pilgrim-cloud/declog/genesis/genesistest"
	pb "github.com/pilgrim-cloud/declog/proto/declog/v1"
	"github.com/pilgrim-cloud/declog/signing"
	"github.com/pilgrim-cloud/declog/validatorset"
)

func TestHandoverNeedsAPositiveReportOfEachCondition(t *testing.T) {
	first := genesistest.New(16, signing.Ed25519Verifier{})
	next, _ := first.ReplaceValidator(15, 16, 10)
	departed, liarCount := []string{first.Log.Validators[15].GetName()}, next.Log.ByzantineCount
	keepReports := func(reportCount int) func([]*pb.GetStatusResponse) {
		return func(statuses []*pb.GetStatusResponse) {
			for _, status := range statuses[reportCount:] {
				status.Archive.FinishedDepartures = nil
			}
		}
	}
	reportLoss := func(statuses []*pb.GetStatusResponse) { statuses[3].Archive.LostEvidence = &pb.IndexRange{End: 1} }
	acceptsAll := AcceptedLosses{Rationales: true, Evidence: true}
	for name, test := range map[string]struct {
		editStatuses  func([]*pb.GetStatusResponse)
		accepted      AcceptedLosses
		expectedError string
	}{
		"f+1 reports":          {keepReports(liarCount + 1), AcceptedLosses{}, ""},
		"f reports":            {keepReports(liarCount), AcceptedLosses{Evidence: true}, departed[0]},
		"abandoned rationales": {keepReports(0), AcceptedLosses{Rationales: true}, ""},
		"unconverted":          {func(s []*pb.GetStatusResponse) { s[15].Archive.UnconvertedDepartures = departed }, AcceptedLosses{}, departed[0]},
		"lost evidence":        {reportLoss, AcceptedLosses{Rationales: true}, "evidence is lost"},
		"accepted loss":        {reportLoss, AcceptedLosses{Evidence: true}, ""},
		"ordered change":       {func(s []*pb.GetStatusResponse) { s[7].OrderedEpoch++ }, acceptsAll, "epoch 3 has not begun"},
		"earlier release":      {func(s []*pb.GetStatusResponse) { s[7].OrderedEpoch = 0 }, acceptsAll, "upgrade them"},
		"no current status":    {func(s []*pb.GetStatusResponse) { s[7] = nil }, acceptsAll, "unreachable"},
	} {
		survey := Survey{Epoch: next.Log}
		for range next.Log.Validators {
			survey.Statuses = append(survey.Statuses, &pb.GetStatusResponse{OrderedEpoch: 2, Archive: &pb.ArchiveStatus{FinishedDepartures: departed}})
		}
		test.editStatuses(survey.Statuses)
		if err := survey.checkHandover(validatorset.Set{}, test.accepted); (err == nil) != (test.expectedError == "") || err != nil && !strings.Contains(err.Error(), test.expectedError) {
			t.Errorf("%s: the error is %v, expected %q", name, err, test.expectedError)
		}
	}
}

func TestStatusOfAReleaseWithoutConversionsRecordsNone(t *testing.T) {
	survey := Survey{Epoch: getFixture().Log}
	for range survey.Epoch.Validators {
		survey.Statuses = append(survey.Statuses, &pb.GetStatusResponse{Archive: &pb.ArchiveStatus{}})
	}
	if survey.checkConversion(genesistest.New(len(survey.Statuses)-1, signing.Ed25519Verifier{}).Log) == nil {
		t.Error("a removal is allowed, although no status has a record of conversions")
	}
}

func TestHandoverAwaitsOnlyTheValidatorsThatTheLatestChangeRemoved(t *testing.T) {
	second, _ := genesistest.New(16, signing.Ed25519Verifier{}).ReplaceValidator(15, 16, 10)
	third, _ := second.ReplaceValidator(15, 17, 20)
	actual, expected := Survey{Epoch: third.Log}.ListUnfinishedDepartures(), second.Log.Validators[15].GetName()
	if peerCount := len(third.Log.ListPeers()); peerCount != 18 || len(actual) != 1 || actual[0] != expected {
		t.Errorf("among %d peers the unfinished departures are %q, expected 18 peers and only %s", peerCount, actual, expected)
	}
}

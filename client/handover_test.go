package client

import (
	"path/filepath"
	"slices"
	"strings"
	"testing"

	"github.com/pilgrim-cloud/declog/genesis"
	"github.com/pilgrim-cloud/declog/genesis/genesistest"
	"github.com/pilgrim-cloud/declog/internal/require"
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

func TestHandoverAwaitsAnEarlierDepartureUnlessTheEpochStoreRecordsIt(t *testing.T) {
	first := genesistest.New(16, signing.Ed25519Verifier{})
	second, _ := first.ReplaceValidator(15, 16, 10)
	third, _ := second.ReplaceValidator(15, 17, 20)
	path := filepath.Join(t.TempDir(), "genesis.json")
	require.NoError(t, genesis.WriteFile(path, first.Log.Genesis))
	_, store, err := genesis.ReadLatestEpoch(path)
	require.NoError(t, err)
	earlierName, laterName := first.Log.Validators[15].GetName(), second.Log.Validators[15].GetName()
	for recordedEpoch, expected := range [][]string{{laterName, earlierName}, {laterName, earlierName}, {laterName}, {laterName}} {
		require.NoError(t, store.SaveDepartures(uint64(recordedEpoch)))
		survey := Survey{Epoch: third.Log}
		newDepartureTracker(&Client{pool: &pool{epochStore: store}}).addReleased(&survey)
		if actual := survey.ListUnfinishedDepartures(); !slices.Equal(actual, expected) {
			t.Errorf("with records up to epoch %d the unfinished departures are %q, expected %q", recordedEpoch, actual, expected)
		}
	}
}

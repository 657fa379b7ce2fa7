package client

import (
	"slices"
	"testing"

	"github.com/pilgrim-cloud/declog/genesis/genesistest"
	pb "github.com/pilgrim-cloud/declog/proto/declog/v1"
	"github.com/pilgrim-cloud/declog/signing/signingtest"
)

func TestHandoverThatCompletedInThePreviousEpochIsNotUnfinished(t *testing.T) {
	t.Parallel()
	first := genesistest.New(16, signingtest.Verifier{})
	second, _ := first.ReplaceValidator(3, 16, 1)
	third, _ := second.ReplaceValidator(3, 17, 2)
	names := []string{second.Log.Validators[3].GetName(), first.Log.Validators[3].GetName()}
	survey := Survey{Epoch: third.Log, Statuses: []*pb.GetStatusResponse{{Archive: &pb.ArchiveStatus{UnfinishedHandovers: names}}}}
	for isPreviousComplete, expected := range map[bool][]string{false: names, true: names[:1]} {
		if actual := survey.listUnfinishedHandovers(isPreviousComplete); !slices.Equal(actual, expected) {
			t.Errorf("with isPreviousComplete = %t the result is %q, expected %q", isPreviousComplete, actual, expected)
		}
	}
}

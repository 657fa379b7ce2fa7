package audit

import (
	"context"
	"testing"
	"time"

	"github.com/pilgrim-cloud/declog/client"
	"github.com/pilgrim-cloud/declog/genesis"
	pb "github.com/pilgrim-cloud/declog/proto/declog/v1"
	"github.com/pilgrim-cloud/declog/verify"
)

// unreadableManifests is a cluster with f = 1, in which reportCount validators report the loss of the evidence of entry 3.
type unreadableManifests struct{ reportCount int }

func (unreadableManifests) GetManifest(context.Context, *verify.Decision) (*pb.Manifest, error) {
	return nil, context.DeadlineExceeded
}

func (u unreadableManifests) SurveyValidators(context.Context) client.Survey {
	survey := client.Survey{Epoch: &genesis.Log{ByzantineCount: 1}, Statuses: make([]*pb.GetStatusResponse, 4)}
	for index := range u.reportCount {
		survey.Statuses[index] = &pb.GetStatusResponse{Archive: &pb.ArchiveStatus{LostEntries: []*pb.IndexRange{{First: 3, End: 4}}}}
	}
	return survey
}

func TestItemSearchSkipsOnlyEvidenceThatMoreThanFValidatorsReportAsLost(t *testing.T) {
	for _, test := range []struct {
		index       uint64
		reportCount int
		isSkipped   bool
	}{{3, 2, true}, {3, 1, false}, {2, 4, false}, {4, 4, false}} {
		decision := &verify.Decision{Index: test.index, Entry: &pb.Entry{Decision: &pb.Decision{}}}
		isMatch, err := hasUnlistedItem(func() (*pb.Manifest, error) {
			return LogRange{Timeout: time.Minute}.fetchManifest(t.Context(), unreadableManifests{test.reportCount}, decision)
		}, decision, nil)
		if isMatch || (err == nil) != test.isSkipped {
			t.Errorf("hasUnlistedItem returned %t and error %v for %+v", isMatch, err, test)
		}
	}
}

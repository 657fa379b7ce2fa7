package client

import (
	"context"
	"testing"
	"time"

	"github.com/pilgrim-cloud/declog/genesis/genesistest"
	pb "github.com/pilgrim-cloud/declog/proto/declog/v1"
	"github.com/pilgrim-cloud/declog/signing"
	"github.com/pilgrim-cloud/declog/validatorset"
)

func (v *mockValidator) GetStatus(ctx context.Context, request *pb.GetStatusRequest) (*pb.GetStatusResponse, error) {
	return serveRequest(ctx, v, request, func(context.Context, *pb.GetStatusRequest) (*pb.GetStatusResponse, error) {
		name := getFixture().Log.FindFormerOrCurrentValidator(v.key.GetPublicKey()).GetName()
		return &pb.GetStatusResponse{Validator: name, Epoch: 1, Ready: true, HistoryComplete: true}, nil
	})
}

func TestStatusCountsOnlyForTheKeyThatGaveIt(t *testing.T) {
	const victim = 5
	created, _ := startCluster(t, newMockLog(), answerHonestly, alterResponse(func(status *pb.GetStatusResponse) {
		status.Validator = getFixture().Log.Validators[victim].GetName()
	}))
	ctx := newContext(t, time.Minute)
	for index, isValid := range []bool{true, false} {
		if _, err := created.GetStatus(ctx, index); (err == nil) != isValid {
			t.Errorf("GetStatus of endpoint %d returned error %v", index, err)
		}
	}
	if !created.SurveyValidators(ctx).FindIncomplete().Contains(victim) {
		t.Errorf("validator %d counts as complete, although it never answered", victim)
	}
}

func TestRemovalNeedsMoreThanFRecordsOfTheConversion(t *testing.T) {
	current := getFixture().Log
	removed := len(current.Validators) - 1
	next := genesistest.New(removed, signing.Ed25519Verifier{}).Log
	for _, test := range []struct {
		recordCount        int
		unconvertedEntries uint64
		isAllowed          bool
	}{{current.ByzantineCount, 0, false}, {current.ByzantineCount + 1, 0, true}, {removed, 1, false}} {
		survey := Survey{Epoch: current}
		for index := range current.Validators {
			status := &pb.ArchiveStatus{UnconvertedEntries: test.unconvertedEntries}
			if index >= test.recordCount {
				status.UnconvertedValidators = []string{current.Validators[removed].GetName()}
			}
			survey.Statuses = append(survey.Statuses, &pb.GetStatusResponse{Archive: status, FirstVersion4Height: 1})
		}
		if err := survey.checkConversion(next); (err == nil) != test.isAllowed || survey.checkConversion(current) != nil {
			t.Errorf("%+v: the removal has error %v, and a change without one has error %v", test, err, survey.checkConversion(current))
		}
	}
}

func TestUnverifiedValidatorsCountAsDepartingInAChange(t *testing.T) {
	current := genesistest.New(16, signing.Ed25519Verifier{})
	next, _ := current.ReplaceValidator(15, 16, 10)
	limit := current.Log.Committee.GetFaultTolerance() - current.Log.ByzantineCount
	for verifyingCount, isAllowed := range map[int]bool{limit - 1: true, limit: false} {
		survey := Survey{Epoch: current.Log, Statuses: make([]*pb.GetStatusResponse, 16)}
		for index := range verifyingCount {
			survey.Statuses[index] = &pb.GetStatusResponse{Archive: &pb.ArchiveStatus{UnverifiedSegments: 1}}
		}
		if err := survey.checkVerification(current.Log, next.Log, validatorset.Set{}); (err == nil) != isAllowed {
			t.Errorf("with %d unverified validators the replacement has error %v, expected it to be allowed: %t", verifyingCount, err, isAllowed)
		}
	}
}

func TestReportOfACompleteHistoryExpiresAndEndsWithAFailure(t *testing.T) {
	complete, lagging := &pb.GetStatusResponse{Ready: true, HistoryComplete: true}, &pb.GetStatusResponse{Ready: true}
	var reports completenessReports
	start := time.Now()
	for _, step := range []struct {
		status     *pb.GetStatusResponse
		elapsed    time.Duration
		isComplete bool
	}{
		{lagging, 0, false}, {complete, 0, true}, {lagging, maxReportAge, true}, {lagging, maxReportAge + time.Second, false},
		{complete, time.Minute, true}, {nil, time.Minute, false}, {lagging, time.Minute, false},
		{complete, time.Minute, true}, {&pb.GetStatusResponse{}, time.Minute, false},
	} {
		if incomplete := reports.addSurvey(Survey{Epoch: getFixture().Log, Statuses: []*pb.GetStatusResponse{step.status}}, start.Add(step.elapsed)); incomplete.IsEmpty() != step.isComplete {
			t.Errorf("the validator counts as complete: %t, expected %+v", incomplete.IsEmpty(), step)
		}
	}
}

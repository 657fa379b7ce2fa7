package client

import (
	"context"
	"testing"
	"time"

	pb "github.com/pilgrim-cloud/declog/proto/declog/v1"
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

package client

import (
	"context"
	"encoding/hex"
	"testing"
	"time"

	"github.com/pilgrim-cloud/declog/internal/require"
	pb "github.com/pilgrim-cloud/declog/proto/declog/v1"
)

func (v *mockValidator) JudgeCase(context.Context, *pb.JudgeCaseRequest) (*pb.JudgeCaseResponse, error) {
	return &pb.JudgeCaseResponse{JudgeVersion: hex.EncodeToString(v.key.GetPublicKey())}, nil
}

func TestCaseJudgesAttributeVotesByKey(t *testing.T) {
	t.Parallel()
	fixture, ctx := getFixture(), newContext(t, time.Minute)
	var servers []*mockValidator
	for _, index := range []int{2, 1, 0} {
		servers = append(servers, &mockValidator{log: newMockLog(), behavior: answerHonestly, key: fixture.ValidatorKeys[index]})
	}
	c, first := startValidators(t, servers...), fixture.Log.Validators[0]
	judges := c.NewCaseJudges()
	judges.endpoints.Store(first.GetName(), c.pool.listEndpoints()[0]) // Another validator has taken over its address.
	require.ErrorContains(t, getError(judges.JudgeCase(ctx, first.GetName(), &pb.JudgeCaseRequest{})), "does not have the key")
	response := require.Value(judges.JudgeCase(ctx, first.GetName(), &pb.JudgeCaseRequest{}))
	if expected := hex.EncodeToString(first.GetPublicKey()); response.GetJudgeVersion() != expected {
		t.Errorf("the server with key %s answered, expected %s", response.GetJudgeVersion(), expected)
	}
	require.ErrorContains(t, judges.CheckReachable(ctx, fixture.Log.Validators[3].GetName()), "no endpoint answers")
}

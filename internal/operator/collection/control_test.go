package collection

import (
	"context"
	"testing"
	"testing/synctest"
	"time"

	"github.com/pilgrim-cloud/declog/bundle"
	"github.com/pilgrim-cloud/declog/client"
	"github.com/pilgrim-cloud/declog/internal/require"
	"github.com/pilgrim-cloud/declog/judge"
	"github.com/pilgrim-cloud/declog/justification"
	pb "github.com/pilgrim-cloud/declog/proto/declog/v1"
)

// outageCluster has working validators whose agents fail on every case.
type outageCluster struct{ mockCluster }

func (*outageCluster) JudgeCase(ctx context.Context, _ string, request *pb.JudgeCaseRequest) (*pb.JudgeCaseResponse, error) {
	c := require.Value(judge.NewCaseOpener(1<<20).OpenCase(request.GetChange(), request.GetEvidence(), request.GetPolicy(), request.GetExpiresAtMs()))
	judgment, err := judge.JudgeCase(ctx, c, func(context.Context, *justification.Case) (judge.Judgment, error) {
		return judge.Judgment{Vote: judge.NewAbstention(pb.AbstentionReason_ABSTENTION_REASON_JUDGE_UNAVAILABLE)}, nil
	})
	return &pb.JudgeCaseResponse{Vote: judgment.Vote, JudgeVersion: request.GetJudgeVersion()}, err
}

func TestCaseThatReachesNoAgentDoesNotHideAnOutage(t *testing.T) {
	require.SkipIfShort(t)
	synctest.Test(t, func(t *testing.T) {
		config := newConfig(t)
		unsupported := config.Cases[2]
		request := require.Value(unsupported.Load())
		request.Bundle = require.Value(bundle.New([]bundle.Item{{Name: "note", Kind: "log", Content: []byte("no approval")}}))
		unsupported.Load = func() (client.Request, error) { return request, nil }
		config.Cases, config.LabelsValidUntil = []Case{config.Cases[0], unsupported}, time.Now().AddDate(100, 0, 0)
		_, err := collectVotes(t.Context(), config, &outageCluster{})
		require.ErrorContains(t, err, "no vote")
	})
}

package remote

import (
	"context"
	"log/slog"
	"testing"
	"time"

	"github.com/pilgrim-cloud/declog/genesis/genesistest"
	"github.com/pilgrim-cloud/declog/internal/protocol/probe"
	"github.com/pilgrim-cloud/declog/internal/require"
	"github.com/pilgrim-cloud/declog/judge"
	"github.com/pilgrim-cloud/declog/judge/simulated"
	pb "github.com/pilgrim-cloud/declog/proto/declog/v1"
)

func TestProbeCasePassesUntilTheAgentStops(t *testing.T) {
	const version = "model-1"
	key := genesistest.DeriveKey("agent")
	server := require.Value(Listen("127.0.0.1:0", "", key))
	ctx, stopAgent := context.WithCancel(t.Context())
	defer stopAgent()
	stopped := make(chan error, 1)
	go func() {
		stopped <- server.Serve(ctx, simulated.New(simulated.Config{}, []*pb.Validator{{JudgeVersion: version}}, 0))
	}()
	options := Options{Key: key, JudgeTimeout: time.Minute, CallTimeout: time.Minute, Logger: slog.New(slog.DiscardHandler)}
	router := require.Value(NewRouter([]Config{{Address: server.GetAddress(), JudgeVersion: version}}, options))
	defer router.Close()

	if judgment, err := router.JudgeProbe(t.Context(), probe.NewCase(version, 1)); err != nil || judge.IsFailureReason(judgment.Vote.GetAbstentionReason()) {
		t.Fatalf("a running agent gives vote {%v} and error %v, expected an assessment", judgment.Vote, err)
	}
	stopAgent()
	require.NoError(t, <-stopped)
	if judgment, err := router.JudgeProbe(t.Context(), probe.NewCase(version, 1)); err == nil || judge.IsRateLimit(err) {
		t.Fatalf("a stopped agent gives vote {%v} and error %v, expected a failure", judgment.Vote, err)
	}
}

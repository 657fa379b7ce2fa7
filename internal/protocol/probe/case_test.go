package probe

import (
	"context"
	"log/slog"
	"testing"
	"time"

	"github.com/pilgrim-cloud/declog/genesis/genesistest"
	"github.com/pilgrim-cloud/declog/internal/require"
	"github.com/pilgrim-cloud/declog/judge/remote"
	"github.com/pilgrim-cloud/declog/judge/simulated"
	pb "github.com/pilgrim-cloud/declog/proto/declog/v1"
)

func TestProbeCasePassesUntilTheAgentStops(t *testing.T) {
	const version = "model-1"
	key := genesistest.DeriveKey("agent")
	server := require.Value(remote.Listen("127.0.0.1:0", "", key))
	ctx, stopAgent := context.WithCancel(t.Context())
	defer stopAgent()
	stopped := make(chan error, 1)
	go func() {
		stopped <- server.Serve(ctx, simulated.New(simulated.Config{}, []*pb.Validator{{JudgeVersion: version}}, 0))
	}()
	options := remote.Options{Key: key, JudgeTimeout: time.Minute, CallTimeout: time.Minute, Logger: slog.New(slog.DiscardHandler)}
	router := require.Value(remote.NewRouter([]remote.Config{{Address: server.GetAddress(), JudgeVersion: version}}, options))
	defer router.Close()

	if judgment, err := router.JudgeProbe(t.Context(), NewCase(version, 1)); classifyCall(judgment, err) != resultAssessed {
		t.Fatalf("a running agent gives vote {%v} and error %v, expected an assessment", judgment.Vote, err)
	}
	stopAgent()
	require.NoError(t, <-stopped)
	router.Close()
	if judgment, err := router.JudgeProbe(t.Context(), NewCase(version, 1)); classifyCall(judgment, err) != resultFailed {
		t.Fatalf("a stopped agent gives vote {%v} and error %v, expected a failure", judgment.Vote, err)
	}
}

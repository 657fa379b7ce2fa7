package api_test

import (
	"context"
	"testing"

	"connectrpc.com/connect"

	"github.com/pilgrim-cloud/declog/genesis/genesistest"
	"github.com/pilgrim-cloud/declog/internal/lab/workload"
	"github.com/pilgrim-cloud/declog/internal/net/rpc"
	"github.com/pilgrim-cloud/declog/internal/require"
)

func TestUploadIsAcknowledgedBeforeItsDecision(t *testing.T) {
	t.Parallel()
	c := startCluster(t, 4)
	c.setJudgeLatency(t, 120_000)
	ctx, cancel := context.WithCancel(c.ctx)
	defer cancel()
	message := require.Value(c.client.SignRequest(c.newRequest(0, workload.Valid), false))
	_, err := connectAs(t, genesistest.ClientName, c.endpoints[0]).Submit(rpc.RequestAcknowledgement(ctx, cancel), message)
	requireCode(t, "a call that its acknowledgement cancels", err, connect.CodeCanceled)
}

package remote

import (
	"context"
	"testing"
	"time"

	"github.com/pilgrim-cloud/declog/genesis/genesistest"
	"github.com/pilgrim-cloud/declog/internal/knownbug"
	"github.com/pilgrim-cloud/declog/internal/lab/workload"
	"github.com/pilgrim-cloud/declog/internal/require"
	"github.com/pilgrim-cloud/declog/judge"
	"github.com/pilgrim-cloud/declog/justification"
	"github.com/pilgrim-cloud/declog/signing"
)

func TestAttestationsOfACalibrationCaseVerify(t *testing.T) {
	fixture := genesistest.New(4, signing.Ed25519Verifier{})
	verifyAttestations := func(c *justification.Case) error {
		return c.Bundle.VerifyAttestations(fixture.Log.ID, signing.Ed25519Verifier{}, fixture.Log.FindAttestorKey)
	}
	generator := require.Value(workload.New(workload.Config{
		LogID: fixture.Log.ID, Signers: fixture.Attestors, Shape: workload.Small, NowMs: time.Now().Add(-time.Hour).UnixMilli(),
	}))
	sent := require.Value(generator.BuildJudgeCase(require.Value(generator.Generate(0, workload.Options{}))))
	sent.JudgeVersion = "v1"
	require.NoError(t, verifyAttestations(sent))
	violations := make(chan error, 1)
	address := startAgent(t, loopbackAddress, "", nil, judgeFunc(func(ctx context.Context, c *justification.Case) (judge.Judgment, error) {
		violations <- verifyAttestations(c)
		return newRejecter("v1")(ctx, c)
	}))
	require.Value(newTestRouter(t, longTimeouts, Config{JudgeVersion: "v1", Address: address}).JudgeShadow(t.Context(), sent))
	knownbug.ExpectFailure(t, "N118", <-violations)
}

package remote

import (
	"bytes"
	"context"
	"testing"
	"time"

	"github.com/pilgrim-cloud/declog/genesis/genesistest"
	"github.com/pilgrim-cloud/declog/internal/lab/workload"
	"github.com/pilgrim-cloud/declog/internal/require"
	"github.com/pilgrim-cloud/declog/judge"
	"github.com/pilgrim-cloud/declog/justification"
	"github.com/pilgrim-cloud/declog/signing"
)

func TestSignaturesDoNotIdentifyACalibrationCase(t *testing.T) {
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
	received := make(chan *justification.Case, 2)
	address := startAgent(t, loopbackAddress, "", nil, judgeFunc(func(ctx context.Context, c *justification.Case) (judge.Judgment, error) {
		recordCase(received, c)
		return newRejecter("v1")(ctx, c)
	}))
	router := newTestRouter(t, longTimeouts, Config{JudgeVersion: "v1", Address: address})
	require.Value(router.Judge(t.Context(), sent))
	require.Value(router.JudgeShadow(t.Context(), sent))
	for _, kind := range []string{"live", "calibration"} {
		for _, item := range (<-received).Bundle.Manifest.GetItems() {
			if signature := item.GetAttestation().GetSignature(); signature != nil && !bytes.Equal(signature, make([]byte, signing.SignatureSize)) {
				t.Errorf("item %q of the %s case has the signature %x, expected zeros", item.GetName(), kind, signature)
			}
		}
	}
	require.NoError(t, verifyAttestations(sent))
}

func TestAttestationAgeDoesNotIdentifyACalibrationCase(t *testing.T) {
	const caseCount = 30
	fixture, now := genesistest.New(4, signing.Ed25519Verifier{}), time.UnixMilli(1_800_000_000_000)
	generator := require.Value(workload.New(workload.Config{
		LogID: fixture.Log.ID, Signers: fixture.Attestors, Shape: workload.Small, NowMs: now.Add(-time.Hour).UnixMilli(),
	}))
	findNewestMs := func(c *justification.Case) (issuedAtMs int64) {
		for _, item := range c.Bundle.Manifest.GetItems() {
			issuedAtMs = max(issuedAtMs, item.GetAttestation().GetIssuedAtMs())
		}
		return issuedAtMs
	}
	for _, marginMs := range []int64{10_000, 2 * maxDrawnAgeMs} {
		ages := map[int64]bool{}
		for number := range uint64(caseCount) {
			c := require.Value(generator.BuildJudgeCase(require.Value(generator.Generate(number, workload.Options{}))))
			c.ExpiresAtMs = findNewestMs(c)
			shifted := shiftToPresent(c, now, time.Duration(findAgeMarginMs(c)-marginMs)*time.Millisecond)
			ageMs := now.UnixMilli() - findNewestMs(shifted)
			if unmet := justification.ListUnmetObligations(shifted); len(unmet) > 0 || ageMs < minDrawnAgeMs {
				t.Fatalf("case %d has an age of %d ms and the unmet obligations %v", number, ageMs, unmet)
			}
			ages[ageMs] = true
		}
		if len(ages) < caseCount*2/3 {
			t.Errorf("%d cases have only %d distinct ages", caseCount, len(ages))
		}
	}
}

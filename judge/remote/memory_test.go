package remote

import (
	"bytes"
	"context"
	"runtime"
	"testing"
	"time"
	"weak"

	"github.com/pilgrim-cloud/declog/bundle"
	"github.com/pilgrim-cloud/declog/internal/require"
	"github.com/pilgrim-cloud/declog/judge"
	"github.com/pilgrim-cloud/declog/justification"
)

func TestCallInProgressHoldsNoEvidence(t *testing.T) {
	sent, loaded := buildCase(t, "v1").WithBundle(nil), make(chan weak.Pointer[byte], 1)
	sent.LoadBundle = func() (*bundle.Bundle, error) {
		b := require.Value(bundle.New([]bundle.Item{{Name: "large", Kind: "log", Content: bytes.Repeat([]byte("x"), 100<<10)}}))
		loaded <- weak.Make(&b.Contents[0][0])
		return b, nil
	}
	address := startAgent(t, loopbackAddress, "", nil, judgeFunc(func(ctx context.Context, c *justification.Case) (judge.Judgment, error) {
		deadline := time.Now().Add(10 * time.Second)
		for side, content := range map[string]weak.Pointer[byte]{"validator": <-loaded, "agent": weak.Make(&c.Bundle.Contents[0][0])} {
			for runtime.GC(); content.Value() != nil; runtime.GC() {
				if time.Now().After(deadline) {
					t.Errorf("the %s's copy of the evidence is reachable during the call", side)
					break
				}
			}
		}
		return newRejecter("v1")(ctx, nil)
	}))
	require.Value(require.Value(NewClient(address, "", nil)).Judge(t.Context(), sent))
}

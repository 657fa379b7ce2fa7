package simulated_test

import (
	"fmt"
	"testing"

	"github.com/pilgrim-cloud/declog/internal/lab/workload"
	"github.com/pilgrim-cloud/declog/internal/operator/domains"
	"github.com/pilgrim-cloud/declog/internal/require"
	"github.com/pilgrim-cloud/declog/justification"
	pb "github.com/pilgrim-cloud/declog/proto/declog/v1"
	"github.com/pilgrim-cloud/declog/signing"
	"github.com/pilgrim-cloud/declog/signing/signingtest"
)

const nowMs = 1_800_000_000_000

// listValidators returns 64 validators. Validator i has lineage i%8 and source i/16.
func listValidators() []*pb.Validator {
	var validators []*pb.Validator
	for index := range 64 {
		validators = append(validators, &pb.Validator{
			Name:    fmt.Sprintf("v%d", index),
			Lineage: fmt.Sprintf("lineage-%d", index%8),
			Sources: []string{fmt.Sprintf("source-%d", index/16)},
			Weight:  1,
		})
	}
	return validators
}

func newGenerator(t testing.TB, shape workload.Shape) *workload.Generator {
	t.Helper()
	signers := map[string]signing.Signer{}
	for _, name := range domains.ListAttestors() {
		signers[name] = signingtest.Signer(name)
	}
	generator, err := workload.New(workload.Config{Seed: 1, Signers: signers, Shape: shape, NowMs: nowMs})
	require.NoError(t, err)
	return generator
}

func generateCase(t testing.TB, generator *workload.Generator, index int, options workload.Options) *justification.Case {
	t.Helper()
	generated, err := generator.Generate(uint64(index), options)
	require.NoError(t, err)
	c, err := generator.BuildJudgeCase(generated)
	require.NoError(t, err)
	return c
}

package secrets_test

import (
	"crypto/ed25519"
	"math"
	"testing"

	"github.com/pilgrim-cloud/declog/internal/lab/workload"
	"github.com/pilgrim-cloud/declog/internal/operator/domains"
	"github.com/pilgrim-cloud/declog/internal/require"
	"github.com/pilgrim-cloud/declog/internal/secrets"
	pb "github.com/pilgrim-cloud/declog/proto/declog/v1"
	"github.com/pilgrim-cloud/declog/signing"
)

// BenchmarkScanProposal cycles through more items than the cache of clean digests holds.
func BenchmarkScanProposal(b *testing.B) {
	for name, shape := range map[string]workload.Shape{"small": workload.Small, "typical": workload.Typical, "incompressible": workload.Incompressible} {
		b.Run(name, func(b *testing.B) {
			config := workload.Config{Signers: map[string]signing.Signer{}, Shape: shape, NowMs: 1_800_000_000_000}
			for _, attestor := range domains.ListAttestors() {
				config.Signers[attestor] = signing.PrivateKey(ed25519.NewKeyFromSeed(make([]byte, ed25519.SeedSize)))
			}
			generator, cases := require.Value(workload.New(config)), make([]*workload.Case, 2048)
			for index := range cases {
				cases[index] = require.Value(generator.Generate(uint64(index), workload.Options{}))
			}
			b.ReportAllocs()
			for index := 0; b.Loop(); index++ {
				c := cases[index%len(cases)]
				require.NoError(b, secrets.NewScanner(b.Context(), math.MaxInt64, 1).ScanProposal(&pb.Proposal{Change: c.Change}, c.Bundle.GetEvidence()))
			}
		})
	}
}

package workload

import (
	"github.com/pilgrim-cloud/declog/internal/operator/domains"
	pb "github.com/pilgrim-cloud/declog/proto/declog/v1"
	"github.com/pilgrim-cloud/declog/signing"
)

type blankSigner struct{}

func (blankSigner) Sign(signing.Digest) []byte { return make([]byte, signing.SignatureSize) }

// NewUnsigned returns a generator of small cases for judges, which read attestations but do not verify them.
// The signatures are blank, so no log admits these cases.
func NewUnsigned(seed uint64, nowMs int64, installedPolicies ...*pb.Policy) (*Generator, error) {
	signers := map[string]signing.Signer{clusterInspector: blankSigner{}}
	for _, name := range domains.ListAttestors() {
		signers[name] = blankSigner{}
	}
	return New(Config{Seed: seed, Signers: signers, Shape: Small, NowMs: nowMs, InstalledPolicies: installedPolicies})
}

package collection

import (
	"bytes"
	"slices"
	"testing"

	"github.com/pilgrim-cloud/declog/genesis"
	"github.com/pilgrim-cloud/declog/internal/lab/workload"
	"github.com/pilgrim-cloud/declog/internal/operator/domains"
	"github.com/pilgrim-cloud/declog/internal/require"
	pb "github.com/pilgrim-cloud/declog/proto/declog/v1"
	"github.com/pilgrim-cloud/declog/signing"
)

func TestGeneratedCasesNameTheInstalledPolicy(t *testing.T) {
	installed := domains.ListPolicies()
	installed[1].Revision++
	log := &genesis.Log{Genesis: &pb.Genesis{Simulation: true, CreatedAtMs: 1_800_000_000_000}, Configuration: &pb.Configuration{Policies: installed}}
	cases := require.Value(GenerateCases(log, []string{installed[1].GetDomain()}, 1, workload.NewUnsignedForLog))
	request := require.Value(cases[0].Load())
	if digest := signing.HashPolicy(installed[1]).String(); !bytes.Contains(slices.Concat(request.Bundle.Contents...), []byte(digest)) {
		t.Errorf("the evidence lacks the digest %s of the installed policy", digest)
	}
}

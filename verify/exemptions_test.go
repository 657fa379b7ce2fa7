package verify

import (
	"testing"
	"time"

	"github.com/pilgrim-cloud/declog/genesis"
	"github.com/pilgrim-cloud/declog/genesis/genesistest"
	"github.com/pilgrim-cloud/declog/internal/lab/workload"
	"github.com/pilgrim-cloud/declog/internal/require"
	"github.com/pilgrim-cloud/declog/policy"
	pb "github.com/pilgrim-cloud/declog/proto/declog/v1"
	"github.com/pilgrim-cloud/declog/signing"
)

func TestOnlyARecentClaimProvesExemptions(t *testing.T) {
	newList := func(resourceType string) *pb.ExemptionList {
		return &pb.ExemptionList{Exemptions: []*pb.Exemption{{Name: "a", Provider: "hashicorp/aws", ResourceTypes: []string{resourceType}, Operations: []string{"create"}}}}
	}
	firstList, nextList := newList("*"), newList("aws_vpc")
	first := genesistest.New(4, signing.Ed25519Verifier{}, func(source *pb.Genesis) { source.Configuration.Exemptions = firstList })
	next, _ := changeConfiguration(t, first, func(configuration *pb.Configuration) { configuration.Exemptions = nextList }, "operator-0", "operator-1")
	authorizeList := func(fixture *genesistest.Fixture, list *pb.ExemptionList, age time.Duration, kind pb.ClaimKind, indexes ...uint64) error {
		claim := &pb.Claim{Kind: kind, Client: genesistest.ClientName, ClaimId: "run", EntryIndexes: indexes, Nonce: make([]byte, genesis.ClaimNonceLength)}
		receipt := newBuilder(t, fixture, workload.Valid).certifyEntry(&pb.Entry{
			Version: policy.Version, Index: testIndex, Epoch: 1, LedgerTimeMs: testTimeMs, Claim: &pb.ClaimRecord{Claim: claim}, Configuration: fixture.Log.Reference,
		})
		_, err := New(first.Log).AuthorizeExemptions(receipt, list, GateOptions{AllowSimulation: true}, time.UnixMilli(testTimeMs).Add(age))
		return err
	}
	const exempt = pb.ClaimKind_CLAIM_KIND_EXEMPT
	require.NoError(t, authorizeList(first, firstList, 0, exempt))
	require.NoError(t, authorizeList(next, nextList, time.Hour, exempt))
	require.ErrorIs(t, authorizeList(next, firstList, 0, exempt), ErrExemptions)
	require.ErrorIs(t, authorizeList(next, nextList, time.Hour+time.Second, exempt), ErrExpired)
	require.ErrorContains(t, authorizeList(first, firstList, 0, pb.ClaimKind_CLAIM_KIND_ACQUIRE, 1), "not a claim of exemptions")
}

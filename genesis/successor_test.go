package genesis_test

import (
	"testing"

	"google.golang.org/protobuf/proto"

	"github.com/pilgrim-cloud/declog/genesis"
	"github.com/pilgrim-cloud/declog/genesis/genesistest"
	"github.com/pilgrim-cloud/declog/internal/require"
	pb "github.com/pilgrim-cloud/declog/proto/declog/v1"
	"github.com/pilgrim-cloud/declog/signing"
)

func TestSuccessorNeedsTheOperatorsSignaturesOnAllOfItsGenesis(t *testing.T) {
	old := genesistest.New(4, signing.Ed25519Verifier{}).Log
	configuration := proto.CloneOf(old.Configuration)
	configuration.LegalHolds, configuration.Exemptions, configuration.Attestors = []*pb.LegalHold{{Name: "case"}}, &pb.ExemptionList{}, configuration.Attestors[1:]
	source := old.BuildSuccessor(configuration, &pb.Checkpoint{LogSize: 7, LogRoot: make([]byte, 32)}, configuration.GetProfiles()[0].GetExpiresAtMs())
	if kept := source.GetConfiguration(); kept.GetExemptions() != nil || len(kept.GetLegalHolds())+len(kept.GetProfiles()) > 0 {
		t.Error("the successor has exemptions, legal holds or expired profiles")
	}
	validateGenesis := func(source *pb.Genesis) error {
		_, err := genesis.New(source, signing.Ed25519Verifier{})
		return err
	}
	require.ErrorContains(t, genesis.SignSuccessor(source, genesistest.DeriveKey("other")), "not that of an operator")
	for _, name := range []string{"operator-1", "operator-1", "operator-0"} {
		require.ErrorIs(t, validateGenesis(source), genesis.ErrUnsignedSuccessor)
		require.NoError(t, genesis.SignSuccessor(source, genesistest.DeriveKey(name)))
	}
	require.NoError(t, validateGenesis(source))
	for _, test := range []struct {
		editGenesis   func(*pb.Genesis)
		expectedError string
	}{
		{func(g *pb.Genesis) { g.Predecessor.LogSize++ }, "is invalid"},
		{func(g *pb.Genesis) { g.Predecessor.LogId[0]++ }, "is invalid"},
		{func(g *pb.Genesis) { g.Configuration.Parameters.CooldownMs++ }, "is invalid"},
		{func(g *pb.Genesis) { g.Predecessor.Signatures[1] = g.Predecessor.Signatures[0] }, "repeated"},
		{func(g *pb.Genesis) { g.Predecessor.LogId = nil }, "log_id of 0 bytes"},
	} {
		edited := proto.CloneOf(source)
		test.editGenesis(edited)
		require.ErrorContains(t, validateGenesis(edited), test.expectedError)
	}
}

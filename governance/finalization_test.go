package governance_test

import (
	"testing"

	"google.golang.org/protobuf/proto"

	"github.com/pilgrim-cloud/declog/genesis"
	"github.com/pilgrim-cloud/declog/genesis/genesistest"
	"github.com/pilgrim-cloud/declog/governance"
	"github.com/pilgrim-cloud/declog/internal/require"
	pb "github.com/pilgrim-cloud/declog/proto/declog/v1"
	"github.com/pilgrim-cloud/declog/signing"
	"github.com/pilgrim-cloud/declog/signing/signingtest"
)

func buildFinalization(version, minVerifierVersion uint32) *pb.Operation {
	return &pb.Operation{Body: &pb.Operation_FinalizeVersion{FinalizeVersion: &pb.Finalization{
		Version: version, MinVerifierVersion: minVerifierVersion,
	}}}
}

func TestFinalizationMovesToTheNextVersionOnly(t *testing.T) {
	t.Parallel()
	state := governance.State{Log: genesistest.New(4, signingtest.Verifier{}).Log}
	for cause, operations := range map[string][]*pb.Operation{
		"already has protocol version 6":             {buildFinalization(6, 6)},
		"must finalize version 7 before version 8":   {buildFinalization(8, 6)},
		"min_verifier_version is 5, expected 6 to 7": {buildFinalization(7, 5)},
		"min_verifier_version is 8, expected 6 to 7": {buildFinalization(7, 8)},
		"must be the only operation": {
			buildFinalization(7, 6), {Body: &pb.Operation_Quarantine{Quarantine: "validator-0"}},
		},
	} {
		_, err := state.ApplyOperations(operations...)
		require.ErrorContains(t, err, cause)
	}

	next := require.Value(state.ApplyOperations(buildFinalization(7, 7)))
	if log := next.Log; log.GetEpoch() != 2 || log.Committee.GetVersion() != 7 || log.ListDomains()[0].Rule == nil {
		t.Fatalf("epoch %d has version %d, expected epoch 2 with version 7 and the same profiles",
			log.GetEpoch(), log.Committee.GetVersion())
	}
	_, err := next.ApplyOperations(buildFinalization(8, 6))
	require.ErrorContains(t, err, "min_verifier_version is 6, expected 7 to 8")
}

func TestLogOfVersion1CannotBeFinalized(t *testing.T) {
	t.Parallel()
	source := proto.CloneOf(genesistest.New(4, signingtest.Verifier{}).Log.Genesis)
	source.Configuration.ProtocolVersion, source.Configuration.Profiles = 0, nil
	state := governance.State{Log: require.Value(genesis.New(source, signingtest.Verifier{}))}
	_, err := state.ApplyOperations(buildFinalization(7, 6))
	require.ErrorContains(t, err, "sign its upgrade first")
}

// Only that release knows which clients can verify its certificates.
func TestOnlyTheReleaseOfAVersionDraftsItsFinalization(t *testing.T) {
	t.Parallel()
	_, err := governance.NewFinalization(signing.ProtocolVersion+1, false)
	require.ErrorContains(t, err, "draft the finalization with the release of version")
}

package governance_test

import (
	"testing"

	"google.golang.org/protobuf/proto"

	"github.com/pilgrim-cloud/declog/genesis"
	"github.com/pilgrim-cloud/declog/genesis/genesistest"
	"github.com/pilgrim-cloud/declog/governance"
	"github.com/pilgrim-cloud/declog/internal/require"
	pb "github.com/pilgrim-cloud/declog/proto/declog/v1"
	"github.com/pilgrim-cloud/declog/signing/signingtest"
)

func TestNewLeaderTimeoutIsLimitedByByzantineCount(t *testing.T) {
	for _, test := range []struct {
		validatorCount  int
		storedMs, newMs int64
		expectedError   string
	}{
		{4, 700, 4000, ""}, {16, 700, 2494, ""}, {16, 700, 2495, "at most 2494 with byzantine_count 1"},
		{64, 700, 987, ""}, {64, 700, 988, "at most 987 with byzantine_count 5"}, {16, 4000, 4000, ""}, {16, 4000, 3000, ""},
	} {
		state := governance.State{Log: genesistest.New(test.validatorCount, signingtest.Verifier{}, func(source *pb.Genesis) {
			source.Configuration.Parameters.LeaderTimeoutMs = test.storedMs
			genesis.RaiseDependentParameters(source.Configuration.Parameters)
		}).Log}
		_, err := state.DraftChange("", newParameterChange(&pb.Parameters{LeaderTimeoutMs: test.newMs, ResponsiveWindowMs: 20_000}))
		if test.expectedError == "" {
			require.NoError(t, err)
		} else {
			require.ErrorContains(t, err, test.expectedError)
		}
	}
}

func TestUpgradeRaisesTheLeaderTimeoutOnlyAsFarAsRequired(t *testing.T) {
	source := proto.CloneOf(genesistest.New(16, signingtest.Verifier{}).Log.Genesis)
	source.Configuration.ProtocolVersion, source.Configuration.Profiles = 0, nil
	source.Configuration.Parameters.BlockIntervalMs, source.Configuration.Parameters.LeaderTimeoutMs = 700, 1500
	state := governance.State{Log: require.Value(genesis.New(source, signingtest.Verifier{}))}
	operations := state.ListUpgradeOperations() // They raise leader_timeout_ms to 2800.
	require.NoError(t, state.CheckNewState(require.Value(state.ApplyOperations(operations...))))

	changes := operations[1].GetSetParameters()
	changes.LeaderTimeoutMs, changes.ResponsiveWindowMs = 2801, 16_000
	_, err := state.DraftChange("", operations...)
	require.ErrorContains(t, err, "at most 2494 with byzantine_count 1")
}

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

func newParameterChange(changes *pb.Parameters) *pb.Operation {
	return &pb.Operation{Body: &pb.Operation_SetParameters{SetParameters: changes}}
}

func TestUpgradeRaisesUnsafeParametersAndNeedsNoAddresses(t *testing.T) {
	source := proto.CloneOf(genesistest.New(4, signingtest.Verifier{}).Log.Genesis)
	configuration := source.Configuration
	configuration.ProtocolVersion, configuration.Profiles = 0, nil
	configuration.Parameters.LeaderTimeoutMs, configuration.Parameters.DecisionDeadlineMs = 1500, 600_000
	for _, validator := range configuration.Validators {
		validator.PeerAddress, validator.ApiAddress = "", ""
	}
	state := governance.State{Log: require.Value(genesis.New(source, signingtest.Verifier{}))}
	next, err := state.ApplyOperations(state.ListUpgradeOperations()...)
	require.NoError(t, err)
	expected := proto.CloneOf(configuration.Parameters)
	expected.JudgeTimeoutMs, expected.ResponsiveWindowMs = 90_000, 6000
	if log := next.Log; log.NeedsUpgrade() || log.GetEpoch() != 2 || !log.HasGenesisCommittee() || !proto.Equal(log.Parameters, expected) {
		t.Errorf("membership is %v, expected version 2, epoch 2, the same committee and the parameters %v", log.Membership, expected)
	}

	_, err = next.ApplyOperations(next.ListUpgradeOperations()...)
	require.ErrorContains(t, err, "already has protocol version 2")
	_, err = state.ApplyOperations(&pb.Operation{Body: &pb.Operation_SetProtocolVersion{SetProtocolVersion: 3}})
	require.ErrorContains(t, err, "set_protocol_version is 3, expected 2")
	_, err = state.ApplyOperations(state.ListUpgradeOperations()[0])
	require.ErrorContains(t, err, "responsive_window_ms is 3000")
}

func TestUnsafeParameterChangesAreRefused(t *testing.T) {
	state := governance.State{Log: genesistest.New(4, signingtest.Verifier{}, func(source *pb.Genesis) {
		source.Configuration.Parameters.MaxProposalLifetimeMs = 7_200_000
	}).Log}
	for expected, changes := range map[string]*pb.Parameters{
		"changes no parameter":               {LeaderTimeoutMs: 700},
		"cooldown_ms is -1":                  {CooldownMs: -1},
		"responsive_window_ms is 3000":       {LeaderTimeoutMs: 1500},
		"stored bundles would be unreadable": {MaxBundleBytes: 1 << 20},
		"could be decided twice":             {MaxProposalLifetimeMs: 120_000},
		"may have evicted older keys":        {MaxProposalLifetimeMs: 7_200_001},
		"archive parameters cannot change":   {Archive: genesis.NewDefaultArchiveParameters()},
	} {
		_, err := state.ApplyOperations(newParameterChange(changes))
		require.ErrorContains(t, err, expected)
	}
}

func TestParameterLimitsApplyToDraftsBeforeTheUpgrade(t *testing.T) {
	source := proto.CloneOf(genesistest.New(4, signingtest.Verifier{}).Log.Genesis)
	source.Configuration.ProtocolVersion, source.Configuration.Profiles = 0, nil
	state := governance.State{Log: require.Value(genesis.New(source, signingtest.Verifier{}))}
	unsafe := newParameterChange(&pb.Parameters{MaxAttemptsPerChange: 1000})
	_, err := state.DraftChange("", unsafe)
	require.ErrorContains(t, err, "max_attempts_per_change is 1000")
	require.Value(state.DraftChange("", newParameterChange(&pb.Parameters{MaxAttemptsPerChange: 100})))

	// A log may already have such a change, and must still take other changes.
	stored := require.Value(state.ApplyOperations(unsafe))
	require.Value(stored.DraftChange("", &pb.Operation{Body: &pb.Operation_Quarantine{Quarantine: "validator-0"}}))
}

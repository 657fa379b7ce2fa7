package genesis_test

import (
	"strings"
	"testing"

	"google.golang.org/protobuf/proto"

	"github.com/pilgrim-cloud/declog/genesis"
	"github.com/pilgrim-cloud/declog/genesis/genesistest"
	"github.com/pilgrim-cloud/declog/internal/require"
	"github.com/pilgrim-cloud/declog/signing"
	"github.com/pilgrim-cloud/declog/signing/signingtest"
)

func TestOnlyVersion1AdmitsUnsafeParameters(t *testing.T) {
	fixture := genesistest.New(4, signingtest.Verifier{})
	for assignment, expected := range map[string]string{
		"block_interval_ms=176":         "leader_timeout_ms is 700, expected at least 704",
		"leader_timeout_ms=1500":        "responsive_window_ms is 3000, expected at least 6000",
		"leader_timeout_ms=5s":          "leader_timeout_ms is 5000, expected at most 4000",
		"max_proposal_lifetime_ms=5999": "max_proposal_lifetime_ms is 5999, expected at least 6000",
		"evidence_timeout_ms=699":       "evidence_timeout_ms is 699, expected at least 700",
		"judge_timeout_ms=699":          "judge_timeout_ms is 699, expected at least 700",
		"cooldown_ms=1":                 "cooldown_ms is 1, expected at least 30000",
		"max_attempts_per_change=101":   "max_attempts_per_change is 101, expected at most 100",
	} {
		source := proto.CloneOf(fixture.Log.Genesis)
		name, value, _ := strings.Cut(assignment, "=")
		require.NoError(t, genesis.SetParameter(source.Configuration.Parameters, name, value))
		_, err := genesis.New(source, signingtest.Verifier{})
		require.ErrorContains(t, err, expected)

		source.Configuration.ProtocolVersion, source.Configuration.Profiles = 0, nil
		_, err = genesis.New(source, signingtest.Verifier{})
		require.NoError(t, err)
	}
}

func TestSetParameterRefusesBadInput(t *testing.T) {
	for _, assignment := range []string{
		"archive=1", "timeout=1", "cooldown_ms=0", "cooldown_ms=-1s", "cooldown_ms=1500us", "cooldown_ms=1.5",
		"max_bundle_bytes=1m", "max_pending_per_ingress=4294967297", "cooldown_ms=1 judge_timeout_ms: 1",
	} {
		parameters := genesis.NewDefaultParameters()
		name, value, _ := strings.Cut(assignment, "=")
		require.ErrorContains(t, genesis.SetParameter(parameters, name, value), name)
		if !proto.Equal(parameters, genesis.NewDefaultParameters()) {
			t.Errorf("%s changed the parameters to %v", assignment, parameters)
		}
	}
}

func TestProtocolVersionMustBeKnownAndThatOfTheProfiles(t *testing.T) {
	fixture := genesistest.New(4, signingtest.Verifier{})
	for version, expected := range map[uint32]string{0: "profile has version 2", signing.ConfigurationVersion + 1: "configuration has version 3"} {
		source := proto.CloneOf(fixture.Log.Genesis)
		source.Configuration.ProtocolVersion = version
		_, err := genesis.New(source, signingtest.Verifier{})
		require.ErrorContains(t, err, expected)
	}
}

package devnet

import (
	"io/fs"
	"os"
	"path/filepath"
	"slices"
	"strings"
	"testing"
	"time"

	"github.com/pilgrim-cloud/declog/client"
	"github.com/pilgrim-cloud/declog/internal/lab/scenario"
	"github.com/pilgrim-cloud/declog/internal/require"
	"github.com/pilgrim-cloud/declog/internal/server/node"
	"github.com/pilgrim-cloud/declog/validatorset"
)

func loadScenario(t *testing.T, name string) *scenario.Scenario {
	s, err := scenario.Load(name)
	require.NoError(t, err)
	return s
}

// The hosts are only written to files; nothing connects to them.
func TestCreateForSeparateMachines(t *testing.T) {
	require.SkipIfShort(t)
	t.Parallel()
	options := Options{Directory: t.TempDir(), Hosts: []string{"a.invalid", "2001:db8::1", "a.invalid", "b.invalid"}, BasePort: 7400, LoadClientCount: 3}
	d, err := Create(t.Context(), options)
	require.NoError(t, err)

	clientConfig, err := client.ReadConfig(d.GetClientConfigPath())
	require.NoError(t, err)
	if expected := []string{"a.invalid:7401", "[2001:db8::1]:7401", "a.invalid:7403", "b.invalid:7401"}; !slices.Equal(clientConfig.Endpoints, expected) {
		t.Errorf("endpoints are %q, expected %q", clientConfig.Endpoints, expected)
	}
	nodeConfig, err := node.ReadConfig(d.GetNodeConfigPath(2))
	require.NoError(t, err)
	if nodeConfig.PeerListen != "0.0.0.0:7402" || d.Log.Validators[3].GetPeerAddress() != "b.invalid:7400" {
		t.Errorf("validator 2 has the configuration %+v", nodeConfig)
	}
	nodeFiles, err := fs.Glob(os.DirFS(d.GetNodeDirectory(2)), "*")
	require.NoError(t, err)
	if expected := []string{genesisFile, nodeConfigFile, nodeKeyFile, "watermarks"}; !slices.Equal(nodeFiles, expected) {
		t.Errorf("a validator's directory holds %q, expected %q", nodeFiles, expected)
	}
	keys, err := ReadLoadKeys(d.GetClientConfigPath(), d.Log)
	require.NoError(t, err)
	if len(keys.Clients) != 3 || d.Log.FindClientByKey(keys.Clients[2].Key.GetPublicKey()).Name != keys.Clients[2].Name {
		t.Errorf("load clients are %v, expected 3 with the keys of genesis", keys.Clients)
	}
	if _, err := Create(t.Context(), options); err == nil || !strings.Contains(err.Error(), "exists") {
		t.Errorf("error of a second Create is %v", err)
	}

	oldTime := time.Now().Add(-maxExampleAge)
	require.NoError(t, os.Chtimes(d.GetExamplePath("commit"), oldTime, oldTime))
	before, err := client.ReadProposalFile(d.GetExamplePath("commit"))
	require.NoError(t, err)
	time.Sleep(time.Millisecond) // The resolution of an attestation's time.
	require.NoError(t, d.RefreshExamples())
	after, err := client.ReadProposalFile(d.GetExamplePath("commit"))
	require.NoError(t, err)
	if before.Bundle.GetDigest() == after.Bundle.GetDigest() {
		t.Error("an old example kept its attestations")
	}
}

func TestPoisonedSourceReachesAPlainQuorumButNoThreshold(t *testing.T) {
	require.SkipIfShort(t)
	t.Parallel()
	s := loadScenario(t, "poisoned-source")
	d, err := Create(t.Context(), Options{Directory: t.TempDir(), ValidatorCount: 16, Scenario: s})
	require.NoError(t, err)
	var users validatorset.Set
	for index, validator := range d.Log.Validators {
		if slices.Contains(validator.GetSources(), "shared-index") {
			users.Add(index)
		}
	}
	for _, domain := range d.Log.ListDomains() {
		rule := domain.Rule
		if 3*rule.SumConfiguredWeight(users) <= 2*rule.TotalConfiguredWeight || rule.SumWeight(users)+rule.ByzantineWeight >= rule.Threshold {
			t.Errorf("%s: the users have %d of %d configured weight and %d effective weight; the threshold is %d",
				domain.Name, rule.SumConfiguredWeight(users), rule.TotalConfiguredWeight, rule.SumWeight(users), rule.Threshold)
		}
	}
	require.NoError(t, d.CheckShape(s))
	if d.CheckShape(loadScenario(t, scenario.DefaultName)) == nil {
		t.Error("CheckShape accepted a scenario with other weights")
	}
}

func TestPanelsAreOnUnlessTheScenarioTurnsThemOff(t *testing.T) {
	require.SkipIfShort(t)
	t.Parallel()
	s, withoutPanels := loadScenario(t, scenario.DefaultName), loadScenario(t, scenario.DefaultName)
	withoutPanels.Cluster.HasPanels = false
	for _, source := range []*scenario.Scenario{s, withoutPanels} {
		d, err := Create(t.Context(), Options{Directory: t.TempDir(), ValidatorCount: 40, Scenario: source})
		require.NoError(t, err)
		hasPanels, err := len(d.Log.ListDomains()[0].Rule.Panels) > 0, d.CheckShape(withoutPanels)
		if hasPanels != source.Cluster.HasPanels || hasPanels != (err != nil) {
			t.Errorf("with panels = %t, the profile has panels: %t, and CheckShape without panels returns %v", source.Cluster.HasPanels, hasPanels, err)
		}
	}
}

func TestInvalidOptionsWriteNothing(t *testing.T) {
	t.Parallel()
	unreliable := loadScenario(t, scenario.DefaultName)
	unreliable.Judge.WrongEndorsementRate = 0.9
	for expected, options := range map[string]Options{
		"validator count is 3":    {ValidatorCount: 3},
		"load client count is -1": {ValidatorCount: 4, LoadClientCount: -1},
		"base port 65530":         {ValidatorCount: 4, BasePort: 65530},
		`host is "a.invalid:1"`:   {Hosts: slices.Repeat([]string{"a.invalid:1"}, 4), BasePort: 7400},
		"calibrate domain access": {ValidatorCount: 4, Scenario: unreliable},
	} {
		options.Directory = filepath.Join(t.TempDir(), "cluster")
		if _, err := Create(t.Context(), options); err == nil || !strings.Contains(err.Error(), expected) {
			t.Errorf("error is %v, expected one with %q", err, expected)
		}
		if _, err := os.Stat(options.Directory); err == nil {
			t.Errorf("%q: the directory was created", expected)
		}
	}
}

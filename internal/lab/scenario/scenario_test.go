package scenario

import (
	"math"
	"slices"
	"strings"
	"testing"

	"github.com/pilgrim-cloud/declog/genesis"
	"github.com/pilgrim-cloud/declog/internal/require"
	pb "github.com/pilgrim-cloud/declog/proto/declog/v1"
)

func loadScenario(t *testing.T, name string) *Scenario {
	s, err := Load(name)
	require.NoError(t, err)
	return s
}

func measureWeightShare(t *testing.T, s *Scenario, validatorCount int, isIncluded func(*pb.Validator) bool) float64 {
	validators, err := s.Cluster.BuildValidators(validatorCount)
	require.NoError(t, err)
	var included, total float64
	for _, validator := range validators {
		total += float64(validator.GetWeight())
		if isIncluded(validator) {
			included += float64(validator.GetWeight())
		}
	}
	return included / total
}

func TestBuiltinScenariosLoad(t *testing.T) {
	expected := []string{"byzantine", "byzantine-lineage-down", "faulty-leaders", "healthy", "leader-crash", "lineage-flip", "lineage-killed", "models-down", "partition", "poisoned-source", "slow-evidence", "slow-judges",
		"veto-censored", "veto-flooded", "veto-rate-limited", "veto-slow-evidence", "veto-slow-judges"}
	names := ListNames()
	if missing := slices.DeleteFunc(expected, func(name string) bool { return slices.Contains(names, name) }); len(missing) > 0 {
		t.Fatalf("names are %q, expected also %q", names, missing)
	}
	for _, name := range names {
		if loadScenario(t, name).Description == "" {
			t.Errorf("%s has no description", name)
		}
	}
	if _, err := Load("helthy"); err == nil || !strings.Contains(err.Error(), "healthy") {
		t.Errorf("error is %v, expected one that lists the built-in names", err)
	}
}

func TestWeightSharesHoldAtEverySize(t *testing.T) {
	flip, poisoned := loadScenario(t, "lineage-flip"), loadScenario(t, "poisoned-source")
	for validatorCount := genesis.MinValidators; validatorCount <= 128; validatorCount++ {
		share := measureWeightShare(t, flip, validatorCount, func(v *pb.Validator) bool { return v.GetLineage() == "lineage-0" })
		if math.Abs(share-0.3) > 0.002 {
			t.Errorf("%d validators: the flipping lineage holds %.4f, expected 0.3", validatorCount, share)
		}
		share = measureWeightShare(t, poisoned, validatorCount, func(v *pb.Validator) bool { return slices.Contains(v.GetSources(), "shared-index") })
		if share <= 2.0/3 {
			t.Errorf("%d validators: the poisoned source's users hold %.4f, expected more than two thirds", validatorCount, share)
		}
	}
}

func TestEachSourceHasOneUserInEachLineage(t *testing.T) {
	validators, err := loadScenario(t, DefaultName).Cluster.BuildValidators(64)
	require.NoError(t, err)
	pairs := map[[2]string]bool{}
	for _, validator := range validators {
		pairs[[2]string{validator.GetLineage(), validator.GetSources()[0]}] = true
	}
	if len(pairs) != 64 {
		t.Errorf("there are %d pairs of lineage and source, expected 64", len(pairs))
	}
}

var invalidScenarios = map[string]string{
	"[load]\nharmful_fraction = nan":                                         "harmful_fraction is NaN",
	"[load]\ninject_errors = ['leader']":                                     "only in a step",
	"[load]\ninject_errors = ['rack:1']":                                     `selector is "rack:1"`,
	"[judge]\nabstention_rate = 2.0":                                         "abstention_rate is 2",
	"[cluster]\nlineage_count = 0":                                           "lineage_count is 0",
	"[cluster]\nshare_budget_factor = 0.5":                                   "share_budget_factor is 0.5",
	"[cluster.lineage_shares]\nlineage-0 = 0.6\nlineage-1 = 0.6":             "add up to 1.2",
	"[cluster.lineage_shares]\nlineage-9 = 0.5":                              `"lineage-9"`,
	"[cluster]\nlineage_count = 1\nlineage_shares = {lineage-0 = 0.5}":       "lists all 1 lineages",
	"[[steps]]\naction = 'crash'":                                            `step 1: action is "crash"`,
	"[[steps]]\naction = 'kill'":                                             "needs targets",
	"[[steps]]\naction = 'heal'\ntargets = ['all']":                          "takes no targets",
	"[[steps]]\naction = 'heal'\nevidence_delay_ms = 5":                      "takes no delay",
	"[[steps]]\naction = 'heal'\nat = 0.5\n[[steps]]\naction = 'heal'\nat=0": "step 2: at is 0",
	"[[steps]]\nactoin = 'heal'":                                             "unknown key",
}

func TestInvalidScenarioIsRefusedWithItsCause(t *testing.T) {
	for content, expected := range invalidScenarios {
		s, err := parseScenario("test.toml", []byte(content))
		if err == nil {
			_, err = s.Cluster.BuildValidators(16)
		}
		if err == nil || !strings.Contains(err.Error(), expected) {
			t.Errorf("%q: error is %v, expected one with %q", content, err, expected)
		}
	}
}

func FuzzParseScenario(f *testing.F) {
	for content := range invalidScenarios {
		f.Add([]byte(content))
	}
	f.Add([]byte("[cluster.lineage_shares]\nlineage-1 = 0.4"))
	f.Fuzz(func(t *testing.T, content []byte) {
		s, err := parseScenario("fuzz.toml", content)
		if err != nil {
			return
		}
		if validators, err := s.Cluster.BuildValidators(16); err == nil && len(validators) != 16 {
			t.Errorf("BuildValidators returned %d validators, expected 16", len(validators))
		}
	})
}

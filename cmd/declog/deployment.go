package main

import (
	"context"
	"fmt"
	"os"
	"runtime"
	"strings"

	"github.com/spf13/pflag"

	"github.com/pilgrim-cloud/declog/genesis"
	"github.com/pilgrim-cloud/declog/internal/calibration"
	"github.com/pilgrim-cloud/declog/internal/devnet"
	"github.com/pilgrim-cloud/declog/internal/scenario"
	"github.com/pilgrim-cloud/declog/policy"
	"github.com/pilgrim-cloud/declog/validatorset"
)

// getDefaultValidatorCount returns two validators for each core, as a multiple of the 8 lineages, up to 64.
func getDefaultValidatorCount() int { return min(max(2*runtime.GOMAXPROCS(0)/8*8, 8), 64) }

func checkValidatorCount(flagName string, validatorCount int) error {
	if validatorCount < scenario.MinValidators || validatorCount > validatorset.MaxValidators {
		return newUsageError("%s gives %d validators, expected %d to %d", flagName, validatorCount, scenario.MinValidators, validatorset.MaxValidators)
	}
	return nil
}

const noPanelsUsage = "have all validators judge every proposal, even where calibration admits panels"

// scenarioFlags select the scenario of a new cluster.
type scenarioFlags struct {
	name        string
	hasNoPanels bool
}

func (f *scenarioFlags) addFlags(flags *pflag.FlagSet) {
	flags.StringVar(&f.name, "scenario", scenario.DefaultName, "a scenario file, or one of "+strings.Join(scenario.ListNames(), ", "))
	flags.BoolVar(&f.hasNoPanels, "no-panels", false, noPanelsUsage)
}

func (f *scenarioFlags) loadScenario() (*scenario.Scenario, error) {
	loaded, err := scenario.Load(f.name)
	if err == nil && f.hasNoPanels {
		loaded.Cluster.HasPanels = false
	}
	return loaded, err
}

// addDeploymentFlags defines the flags that dev and init share.
func addDeploymentFlags(flags *pflag.FlagSet, options *devnet.Options, selection *scenarioFlags) {
	flags.StringVar(&options.Directory, "dir", "", "directory for keys and configuration")
	flags.IntVar(&options.LoadClientCount, "load-clients", 100, "number of client keys for bench")
	selection.addFlags(flags)
}

// startCluster runs the validators of deployment with this executable.
func startCluster(ctx context.Context, deployment *devnet.Deployment) (*devnet.Cluster, error) {
	executable, err := os.Executable()
	if err != nil {
		return nil, err
	}
	return devnet.Start(ctx, deployment, executable)
}

// printText writes a line to standard output unless --json is set.
func (app *application) printText(format string, arguments ...any) {
	if !app.jsonOutput {
		fmt.Fprintf(app.stdout, format+"\n", arguments...)
	}
}

// profileSummary is a domain's commit threshold and the risks at which it was calibrated.
type profileSummary struct {
	Threshold   uint64  `json:"threshold"`
	TotalWeight uint64  `json:"total_weight"`
	Delta       float64 `json:"delta"`
	Epsilon     float64 `json:"epsilon"`
	// PanelSize and PanelThreshold describe the first panel, if any.
	PanelSize      int    `json:"panel_size,omitempty"`
	PanelThreshold uint64 `json:"panel_threshold,omitempty"`
}

// reportProfiles prints the thresholds and risks of log as text, and returns them by domain for JSON output.
func (app *application) reportProfiles(log *genesis.Log) map[string]profileSummary {
	app.printText("%d validators, of which f = %d may lie; ordering quorum %d", len(log.Validators), log.ByzantineCount, log.Committee.GetQuorumSize())
	summaries := map[string]profileSummary{}
	for _, domain := range log.ListDomains() {
		if domain.Rule == nil {
			app.printText("  %-9s uncalibrated", domain.Name)
			continue
		}
		summary := profileSummary{
			Threshold: domain.Rule.Threshold, TotalWeight: domain.Rule.TotalWeight,
			Delta:   float64(domain.Rule.Profile.GetDeltaPpb()) / policy.Billion,
			Epsilon: float64(domain.Rule.Profile.GetEpsilonPpb()) / policy.Billion,
		}
		app.printText("  %-9s commits at %d of %d effective weight (%.1f%%), with delta %.2g and epsilon %.2g",
			domain.Name, summary.Threshold, summary.TotalWeight, 100*float64(summary.Threshold)/float64(summary.TotalWeight), summary.Delta, summary.Epsilon)
		if panels := domain.Rule.Panels; len(panels) > 0 {
			summary.PanelSize, summary.PanelThreshold = panels[0].Members.Count(), panels[0].Threshold
			app.printText("  %-9s or at %d of %d in a panel of %d validators", "", summary.PanelThreshold, panels[0].Weight, summary.PanelSize)
		}
		summaries[domain.Name] = summary
	}
	app.printText("  %s", calibration.RiskNotice)
	return summaries
}

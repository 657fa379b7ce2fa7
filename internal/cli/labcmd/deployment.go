package labcmd

import (
	"cmp"
	"context"
	"fmt"
	"os"
	"runtime"
	"strings"

	"github.com/spf13/pflag"

	"github.com/pilgrim-cloud/declog/internal/cli/console"
	"github.com/pilgrim-cloud/declog/internal/lab/devnet"
	"github.com/pilgrim-cloud/declog/internal/lab/scenario"
	"github.com/pilgrim-cloud/declog/internal/operator/domains"
	"github.com/pilgrim-cloud/declog/policy"
)

// getDefaultValidatorCount returns two validators for each core, as a multiple of the 8 lineages, up to 64.
func getDefaultValidatorCount() int { return min(max(2*runtime.GOMAXPROCS(0)/8*8, 8), 64) }

// scenarioFlags select the scenario of a new cluster.
type scenarioFlags struct {
	name        string
	hasNoPanels bool
	zoneCount   int
}

func (f *scenarioFlags) addFlags(flags *pflag.FlagSet) {
	flags.StringVar(&f.name, "scenario", scenario.DefaultName, "a scenario file, or one of "+strings.Join(scenario.ListNames(), ", "))
	flags.BoolVar(&f.hasNoPanels, "no-panels", false, console.NoPanelsUsage)
	flags.IntVar(&f.zoneCount, "zones", 0, "divide the validators, in order, into `N` zones whose loss commits survive (default: as in the scenario)")
}

func (f *scenarioFlags) loadScenario() (*scenario.Scenario, error) {
	if f.zoneCount < 0 || f.zoneCount > policy.MaxZones {
		return nil, fmt.Errorf("--zones is %d, expected 1 to %d", f.zoneCount, policy.MaxZones)
	}
	loaded, err := scenario.Load(f.name)
	if err != nil {
		return nil, err
	}
	loaded.Cluster.HasPanels = loaded.Cluster.HasPanels && !f.hasNoPanels
	loaded.Cluster.ZoneCount = cmp.Or(f.zoneCount, loaded.Cluster.ZoneCount)
	return loaded, nil
}

// addDeploymentFlags defines the flags that dev and init share.
func addDeploymentFlags(flags *pflag.FlagSet, options *devnet.Options, selection *scenarioFlags) {
	flags.StringVar(&options.Directory, "dir", "", "directory for keys and configuration")
	flags.IntVar(&options.LoadClientCount, "load-clients", devnet.DefaultLoadClientCount, "number of client keys for bench")
	flags.StringSliceVar(&options.ExtraDomains, "extra-domains", nil, "`NAMES` of further shipped policies: "+strings.Join(domains.ListExtraDomains(), ", "))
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

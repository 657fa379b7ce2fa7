package changecmd

import (
	"cmp"
	"context"
	"errors"
	"fmt"
	"path/filepath"
	"slices"
	"time"

	"github.com/spf13/cobra"

	"github.com/pilgrim-cloud/declog/client"
	"github.com/pilgrim-cloud/declog/genesis"
	"github.com/pilgrim-cloud/declog/internal/cli/console"
	"github.com/pilgrim-cloud/declog/internal/operator/pipeline"
)

type attestCommand struct {
	pipeline.Attestation
	configPath, genesisPath string
	usesCurrent             bool
}

func NewAttestCommand(app *console.Application) *cobra.Command {
	var attest attestCommand
	command := &cobra.Command{
		Use:   "attest FILE (--config C | --genesis G)",
		Short: "Sign an evidence file as an attestor",
		Long: `Sign an evidence file's digest, kind and resource, and write FILE` + client.AttestationSuffix + `, which submit picks up.
Kind, resource and dependencies default to those of the file's previous attestation. The attestor defaults to the owner of --key,
or to the one that the policies accept for the kind.

With --depends-on, the gate denies a change that has this evidence once another change to the dependency has been claimed.`,
		Example: "  declog attest backup.json --config D/client.toml --kind backup --resource db/orders --depends-on bucket/backups",
		Args:    cobra.ExactArgs(1),
		RunE:    func(command *cobra.Command, arguments []string) error { return attest.run(command, app, arguments[0]) },
	}
	flags := command.Flags()
	flags.StringVar(&attest.configPath, "config", "", "client configuration `FILE` that names the genesis")
	flags.StringVar(&attest.genesisPath, "genesis", "", "genesis `FILE` of the log")
	flags.StringVar(&attest.KeyPath, "key", "", "attestor's key `FILE` (default attestors/NAME.key beside the configuration or genesis)")
	flags.StringVar(&attest.Attestor, "attestor", "", "attestor's registered `NAME`")
	flags.BoolVar(&attest.usesCurrent, "current", false, "take attestors and policies from the cluster of --config instead of genesis, after governance changed them")
	flags.StringVar(&attest.Kind, "kind", "", "`KIND` of the evidence item, such as backup or approval")
	flags.StringVar(&attest.Resource, "resource", "", "`RESOURCE` that the evidence concerns")
	flags.StringArrayVar(&attest.DependsOn, "depends-on", nil, "`RESOURCE` or RESOURCE#PART whose change outdates the evidence; repeatable, and \"\" for none")
	flags.BoolVar(&attest.DependenciesExist, "dependencies-exist", false,
		"the file rests on the absence of no dependency, so the creation of another object does not outdate it")
	flags.BoolVar(&attest.DescribesResult, "describes-result", false, "the file describes the state after all changes that have it as evidence, so one claim may hold them all")
	flags.BoolVar(&attest.SingleUse, "single-use", false, "the evidence supports only one execution of a change")
	flags.TimeVar(&attest.IssuedAt, "issued-at", time.Time{}, []string{time.RFC3339}, "`TIME` of the attestation in RFC 3339 (default now)")
	command.MarkFlagsOneRequired("config", "genesis")
	command.MarkFlagsMutuallyExclusive("config", "genesis")
	command.MarkFlagsMutuallyExclusive("current", "genesis")
	return command
}

// loadConfiguration reaches the cluster only for --current.
func (a *attestCommand) loadConfiguration(command *cobra.Command) (*genesis.Log, error) {
	if a.usesCurrent {
		var log *genesis.Log
		flags := console.ClusterFlags{ConfigPath: a.configPath, Timeout: console.DefaultReadTimeout}
		err := flags.CallCluster(command, func(ctx context.Context, cluster *client.Client) error {
			state, err := cluster.GetGovernance(ctx)
			log = state.Log
			return err
		})
		return log, err
	}
	if a.configPath == "" {
		return genesis.ReadFile(a.genesisPath)
	}
	config, err := client.ReadConfig(a.configPath)
	if err != nil {
		return nil, err
	}
	return genesis.ReadFile(config.Genesis)
}

func (a *attestCommand) run(command *cobra.Command, app *console.Application, path string) error {
	a.KeyDirectory = filepath.Join(filepath.Dir(cmp.Or(a.configPath, a.genesisPath)), "attestors")
	a.DependsOn = slices.DeleteFunc(a.DependsOn, func(name string) bool { return name == "" })
	log, err := a.loadConfiguration(command)
	if err != nil {
		return err
	}
	file, err := a.AttestFile(command.Context(), log, path)
	if _, isUsage := errors.AsType[pipeline.MissingValueError](err); isUsage {
		return console.NewUsageError("%v", err)
	} else if err != nil {
		return err
	}
	if app.JSONOutput {
		return app.PrintJSON(file)
	}
	var dependencies string
	if len(a.DependsOn) > 0 {
		dependencies = fmt.Sprintf(", depends on %q", a.DependsOn)
	}
	_, err = fmt.Fprintf(app.Stdout, "Wrote %s: attestor %q, kind %q, resource %q%s\n", console.EscapeText(path+client.AttestationSuffix), a.Attestor, a.Kind, a.Resource, dependencies)
	return err
}

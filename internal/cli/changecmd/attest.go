package changecmd

import (
	"bytes"
	"cmp"
	"context"
	"fmt"
	"path/filepath"
	"slices"
	"time"

	"github.com/spf13/cobra"

	"github.com/pilgrim-cloud/declog/bundle"
	"github.com/pilgrim-cloud/declog/client"
	"github.com/pilgrim-cloud/declog/genesis"
	"github.com/pilgrim-cloud/declog/internal/cli/console"
	pb "github.com/pilgrim-cloud/declog/proto/declog/v1"
	"github.com/pilgrim-cloud/declog/signing"
)

type attestCommand struct {
	configPath, genesisPath, keyPath string
	attestor, kind, resource         string
	issuedAt                         time.Time
	usesCurrent                      bool
}

func NewAttestCommand(app *console.Application) *cobra.Command {
	var attest attestCommand
	command := &cobra.Command{
		Use:   "attest FILE (--config C | --genesis G)",
		Short: "Sign an evidence file as an attestor",
		Long: `Sign an evidence file's digest, kind and resource, and write FILE` + client.AttestationSuffix + `, which submit picks up.
Kind and resource default to those of the file's previous attestation. The attestor defaults to the owner of --key,
or to the one that the policies accept for the kind.`,
		Example: "  declog attest backup.json --config D/client.toml --kind backup --resource db/orders",
		Args:    cobra.ExactArgs(1),
		RunE:    func(command *cobra.Command, arguments []string) error { return attest.run(command, app, arguments[0]) },
	}
	flags := command.Flags()
	flags.StringVar(&attest.configPath, "config", "", "client configuration `FILE` that names the genesis")
	flags.StringVar(&attest.genesisPath, "genesis", "", "genesis `FILE` of the log")
	flags.StringVar(&attest.keyPath, "key", "", "attestor's key `FILE` (default attestors/NAME.key beside the configuration or genesis)")
	flags.StringVar(&attest.attestor, "attestor", "", "attestor's registered `NAME`")
	flags.BoolVar(&attest.usesCurrent, "current", false, "take attestors and policies from the cluster of --config instead of genesis, after governance changed them")
	flags.StringVar(&attest.kind, "kind", "", "`KIND` of the evidence item, such as backup or approval")
	flags.StringVar(&attest.resource, "resource", "", "`RESOURCE` that the evidence concerns")
	flags.TimeVar(&attest.issuedAt, "issued-at", time.Time{}, []string{time.RFC3339}, "`TIME` of the attestation in RFC 3339 (default now)")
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
	keyDirectory := filepath.Join(filepath.Dir(cmp.Or(a.configPath, a.genesisPath)), "attestors")
	log, err := a.loadConfiguration(command)
	if err != nil {
		return err
	}
	content, err := client.ReadEvidenceFile(path, log.Parameters.GetMaxBundleBytes())
	if err != nil {
		return err
	}
	if err := a.applyDefaults(log, path); err != nil {
		return err
	}
	key, err := a.readKey(log, keyDirectory)
	if err != nil {
		return err
	}
	if a.issuedAt.IsZero() {
		a.issuedAt = time.Now()
	}
	item := bundle.Item{Name: filepath.Base(path), Kind: a.kind, Content: content}
	item.Attestation = bundle.Attest(log.ID, key, a.attestor, a.kind, a.resource, content, a.issuedAt.UnixMilli())
	if _, err := bundle.New([]bundle.Item{item}); err != nil {
		return err
	}
	file := client.NewAttestationFile(item)
	if err := file.Write(path); err != nil {
		return err
	}
	if app.JSONOutput {
		return app.PrintJSON(file)
	}
	_, err = fmt.Fprintf(app.Stdout, "Wrote %s: attestor %q, kind %q, resource %q\n", console.EscapeText(path+client.AttestationSuffix), a.attestor, a.kind, a.resource)
	return err
}

// applyDefaults completes kind, resource and attestor from the previous attestation and the policies.
func (a *attestCommand) applyDefaults(log *genesis.Log, path string) error {
	previous, _ := client.ReadAttestationFile(path) // A damaged file provides no defaults, and is replaced.
	if previous == nil || (a.kind != "" && a.kind != previous.Kind) {
		previous = &client.AttestationFile{}
	}
	a.kind, a.resource = cmp.Or(a.kind, previous.Kind), cmp.Or(a.resource, previous.Resource)
	if a.kind == "" {
		return console.NewUsageError("--kind is required, because %s has no previous attestation", path)
	}
	var accepted []string
	for _, domain := range log.ListDomains() {
		for _, obligation := range domain.Policy.Source.GetObligations() {
			if obligation.GetItemKind() != a.kind {
				continue
			}
			if obligation.GetBoundToResource() && a.resource == "" {
				return console.NewUsageError("--resource is required: the policy of domain %q binds kind %q to the change's resource", domain.Name, a.kind)
			}
			accepted = append(accepted, obligation.GetAttestors()...)
		}
	}
	if a.attestor != "" || a.keyPath != "" {
		return nil
	}
	slices.Sort(accepted)
	switch accepted = slices.Compact(accepted); {
	case len(accepted) == 1:
		a.attestor = accepted[0]
	case previous.Attestor != "":
		a.attestor = previous.Attestor
	default:
		return console.NewUsageError("--attestor or --key is required: the policies name %d attestors for kind %q", len(accepted), a.kind)
	}
	return nil
}

// readKey returns the attestor's key, and sets the attestor's name if only the key was given.
func (a *attestCommand) readKey(log *genesis.Log, keyDirectory string) (signing.PrivateKey, error) {
	if a.attestor != "" && log.FindAttestorKey(a.attestor) == nil {
		return nil, fmt.Errorf("configuration %d has no attestor named %q; see --current", log.Sequence, a.attestor)
	}
	keyPath := cmp.Or(a.keyPath, filepath.Join(keyDirectory, a.attestor+".key"))
	key, err := signing.ReadKeyFile(keyPath)
	if err != nil {
		return nil, err
	}
	attestors := log.Configuration.GetAttestors()
	index := slices.IndexFunc(attestors, func(attestor *pb.Attestor) bool { return bytes.Equal(attestor.GetPublicKey(), key.GetPublicKey()) })
	if index < 0 {
		return nil, fmt.Errorf("unknown key: %s is not the key of any attestor in configuration %d; see --current", keyPath, log.Sequence)
	}
	owner := attestors[index].GetName()
	if a.attestor = cmp.Or(a.attestor, owner); a.attestor != owner {
		return nil, fmt.Errorf("%s is the key of attestor %q, not of %q", keyPath, owner, a.attestor)
	}
	return key, nil
}

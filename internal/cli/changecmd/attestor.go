package changecmd

import (
	"context"
	"fmt"
	"log/slog"
	"net"
	"strings"

	"github.com/spf13/cobra"

	"github.com/pilgrim-cloud/declog/internal/attestor/server"
	"github.com/pilgrim-cloud/declog/internal/cli/console"
	"github.com/pilgrim-cloud/declog/internal/net/connlimit"
)

type attestorCommand struct {
	cluster       console.ClusterFlags
	listenAddress string
}

func NewAttestorCommand(app *console.Application) *cobra.Command {
	var attestor attestorCommand
	serve := &cobra.Command{
		Use:   "serve FILE --config C",
		Short: "Sign facts from S3, Kubernetes, commands and HTTP servers on request",
		Long: `Act as the attestors whose keys FILE names. For each change of a registered proposer, query the sources in FILE
and sign their records with the dependencies that the policy requires. A source that fails gives an error, never an attestation.
Proposers list the address under [attestors] in their client.toml, and run 'declog submit --collect'.`,
		Example: "  declog attestor serve attestor.toml --config D/client.toml --listen 127.0.0.1:7600",
		Args:    cobra.ExactArgs(1),
		RunE: func(command *cobra.Command, arguments []string) error {
			return attestor.run(command.Context(), app, arguments[0])
		},
	}
	attestor.cluster.AddFlags(serve, console.DefaultReadTimeout)
	serve.Flags().StringVar(&attestor.listenAddress, "listen", "127.0.0.1:7600", "`HOST:PORT` to listen on")
	return console.NewParentCommand("attestor", "Serve signed evidence from sources of record", "", serve)
}

func (a *attestorCommand) run(ctx context.Context, app *console.Application, path string) error {
	config, err := server.ReadConfig(path)
	if err != nil {
		return err
	}
	cluster, err := a.cluster.OpenClient()
	if err != nil {
		return err
	}
	defer cluster.Close()
	startContext, cancel := context.WithTimeout(ctx, a.cluster.Timeout)
	defer cancel()
	attestors, err := server.New(startContext, config, cluster, app.NewServiceLogger(slog.LevelInfo))
	if err != nil {
		return fmt.Errorf("%s: %w", path, err)
	}
	listener, err := net.Listen("tcp", a.listenAddress)
	if err != nil {
		return err
	}
	defer listener.Close()
	if !app.JSONOutput {
		app.PrintText("serving %s at %s", strings.Join(attestors.ListAttestors(), ", "), listener.Addr())
	} else if err := app.PrintJSON(map[string]any{"attestors": attestors.ListAttestors(), "address": listener.Addr().String()}); err != nil {
		return err
	}
	attestors.LimitListener = connlimit.LimitService
	return attestors.Serve(ctx, listener)
}

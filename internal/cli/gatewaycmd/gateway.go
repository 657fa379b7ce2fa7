// Package gatewaycmd has the command that runs a gateway.
package gatewaycmd

import (
	"context"
	"errors"
	"fmt"
	"log/slog"
	"path/filepath"
	"slices"

	"github.com/spf13/cobra"

	"github.com/pilgrim-cloud/declog/client"
	"github.com/pilgrim-cloud/declog/emergency"
	"github.com/pilgrim-cloud/declog/internal/cli/console"
	"github.com/pilgrim-cloud/declog/internal/gateway"
	"github.com/pilgrim-cloud/declog/internal/net/connlimit"
	"github.com/pilgrim-cloud/declog/internal/tomlfile"
)

// ConfigFile is the content of gateway.toml.
type ConfigFile struct {
	gateway.Config
	Dev *DevSettings `toml:"dev"`
}

func NewGatewayCommand(app *console.Application, prepareDevCluster DevClusterFactory) *cobra.Command {
	var devDirectory, listen string
	command := &cobra.Command{
		Use:   "gateway FILE",
		Short: "Enforce the log's decisions on MCP tools, HTTP APIs and Kubernetes",
		Long: `Serve the upstream servers that FILE names until SIGTERM, and print "ready". A call that changes something is forwarded
only after the log has authorized exactly that call, and at most once. Instances need no shared state.`,
		Example: "  declog gateway gateway.toml\n  declog gateway examples/gateway/files.toml --dev gateway-cluster",
		Args:    cobra.ExactArgs(1),
		RunE: func(command *cobra.Command, arguments []string) error {
			err := runGateway(command.Context(), app, arguments[0], listen, devDirectory, prepareDevCluster)
			if command.Context().Err() != nil && errors.Is(err, context.Canceled) {
				return nil
			}
			return err
		},
	}
	command.Flags().StringVar(&devDirectory, "dev", "", "also run a local cluster with simulated judges, and its attestors, in `DIRECTORY`")
	command.Flags().StringVar(&listen, "listen", "", "listen on `HOST:PORT` instead of the file's address")
	return command
}

func runGateway(
	ctx context.Context, app *console.Application, path, listen, devDirectory string, prepareDevCluster DevClusterFactory,
) (err error) {
	console.ReduceGarbageCollection()
	file := ConfigFile{Config: gateway.BuildDefaultConfig(filepath.Dir(path))}
	if err := tomlfile.Read(path, &file); err != nil {
		return err
	}
	if listen != "" {
		file.Listen = listen
	}
	var dev DevCluster
	if devDirectory != "" {
		if dev, err = prepareDevCluster(ctx, app, &file, devDirectory); err != nil {
			return err
		}
		defer func() { err = errors.Join(err, dev.StopCluster()) }()
	} else if file.Dev != nil {
		return fmt.Errorf("%s: [dev] applies only with --dev; remove it, and give the approvals to the attestor", path)
	}
	instance, err := gateway.New(file.Config, app.NewServiceLogger(slog.LevelInfo))
	if err != nil {
		return fmt.Errorf("%s: %w", path, err)
	}
	defer instance.Close()
	clientConfig, err := client.ReadConfig(file.ResolvePath(file.Client))
	if err == nil && dev != nil {
		clientConfig.Attestors, err = dev.StartCluster(ctx, app.NewLogger(slog.LevelWarn))
	}
	if err != nil {
		return err
	}
	cluster, err := client.Open(clientConfig)
	if err != nil {
		return err
	}
	if directory, err := emergency.Open(clientConfig); err == nil {
		instance.AcceptEmergencies(directory, cluster)
	} else if !errors.Is(err, emergency.ErrDisabled) {
		return err
	}
	if err := instance.Connect(ctx, cluster, clientConfig.Client); err != nil {
		return fmt.Errorf("%s: %w", path, err)
	}
	instance.LimitListener = connlimit.LimitService
	return instance.Serve(ctx, func(urls []string) {
		slices.Sort(urls)
		for _, url := range urls {
			app.PrintText("serving %s", url)
		}
		if app.PrintText("ready"); app.JSONOutput {
			_ = app.PrintJSON(map[string]any{"status": "ready", "urls": urls}) // A closed output must not stop the gateway.
		}
	})
}

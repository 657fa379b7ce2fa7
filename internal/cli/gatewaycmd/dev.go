package gatewaycmd

import (
	"context"
	"log/slog"

	"github.com/pilgrim-cloud/declog/internal/attestor/source"
	"github.com/pilgrim-cloud/declog/internal/cli/console"
)

// DevSettings is the table [dev].
type DevSettings struct {
	// Approve has the resources for which the owner has given a standing approval: each a name, or a prefix followed by "*".
	Approve    []string                  `toml:"approve"`
	Kubernetes []source.KubernetesConfig `toml:"kubernetes"`
}

// DevCluster is the local cluster of --dev, with its attestors.
type DevCluster interface {
	// StartCluster returns the address of each attestor.
	StartCluster(ctx context.Context, logger *slog.Logger) (map[string]string, error)
	// StopCluster may be called without StartCluster, or after its failure.
	StopCluster() error
}

// DevClusterFactory creates or reuses the cluster in directory, and points file at it.
type DevClusterFactory func(
	ctx context.Context, app *console.Application, file *ConfigFile, directory string,
) (DevCluster, error)

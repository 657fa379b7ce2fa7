package labcmd

import (
	"context"
	"crypto/rand"
	"errors"
	"fmt"
	"io/fs"
	"log/slog"
	"net"
	"os"
	"path/filepath"
	"time"

	attestorserver "github.com/pilgrim-cloud/declog/internal/attestor/server"
	"github.com/pilgrim-cloud/declog/internal/attestor/source"
	"github.com/pilgrim-cloud/declog/internal/cli/console"
	"github.com/pilgrim-cloud/declog/internal/cli/gatewaycmd"
	"github.com/pilgrim-cloud/declog/internal/durable"
	"github.com/pilgrim-cloud/declog/internal/gateway"
	"github.com/pilgrim-cloud/declog/internal/lab/devnet"
	"github.com/pilgrim-cloud/declog/internal/lab/scenario"
	"github.com/pilgrim-cloud/declog/internal/operator/domains"
)

const (
	gatewayValidatorCount = 4
	gatewayApprovalTime   = 7 * 24 * time.Hour
)

// gatewayCluster is a local cluster with one server for all of its attestors.
type gatewayCluster struct {
	settings      gatewaycmd.DevSettings
	deployment    *devnet.Deployment
	validators    *devnet.Cluster
	stopAttestors func()
}

// PrepareGatewayCluster creates or reuses the deployment, and points file at it. A file without callers gets a static token.
func PrepareGatewayCluster(
	ctx context.Context, app *console.Application, file *gatewaycmd.ConfigFile, directory string,
) (gatewaycmd.DevCluster, error) {
	deployment, err := devnet.Load(directory)
	if errors.Is(err, fs.ErrNotExist) {
		app.PrintText("calibrating the simulated judges of %d validators", gatewayValidatorCount)
		deployment, err = devnet.Create(ctx, devnet.Options{Directory: directory, ValidatorCount: gatewayValidatorCount, Scenario: buildErrorFreeScenario(), ExtraDomains: domains.ListExtraDomains()})
	}
	if err != nil {
		return nil, err
	}
	for _, name := range domains.ListExtraDomains() {
		if deployment.Log.FindDomain(name) == nil && name != domains.DeletionStep { // A cluster of release 0.4 lacks that one.
			return nil, fmt.Errorf("the cluster in %s lacks the domain %q; give --dev a new directory", directory, name)
		}
	}
	file.Client, file.AllowSimulation = deployment.GetClientConfigPath(), true
	if len(file.Issuers)+len(file.Tokens) == 0 {
		path := filepath.Join(deployment.ClientDirectory, "gateway.token")
		if _, err = os.Stat(path); errors.Is(err, fs.ErrNotExist) {
			err = durable.WriteFile(path, []byte(rand.Text()+"\n"), 0o600)
		}
		file.Tokens = map[string]gateway.TokenConfig{"dev": {File: path, Scope: []string{"*"}}}
		app.PrintText(`callers send the header "Authorization: Bearer TOKEN", with the token in %s`, path)
	}
	dev := &gatewayCluster{deployment: deployment}
	if file.Dev != nil {
		dev.settings = *file.Dev
	}
	for index := range dev.settings.Kubernetes {
		cluster := &dev.settings.Kubernetes[index]
		cluster.CAFile, cluster.TokenFile = file.ResolvePath(cluster.CAFile), file.ResolvePath(cluster.TokenFile)
	}
	return dev, err
}

// StartCluster returns the address of each attestor.
func (d *gatewayCluster) StartCluster(ctx context.Context, logger *slog.Logger) (map[string]string, error) {
	executable, err := os.Executable()
	if err != nil {
		return nil, err
	}
	if d.validators, err = devnet.Start(ctx, d.deployment, executable); err != nil {
		return nil, err
	}
	config := attestorserver.Config{KeyDirectory: filepath.Join(d.deployment.ClientDirectory, "attestors"), Config: source.Config{Kubernetes: d.settings.Kubernetes}}
	if now := time.Now(); len(d.settings.Approve) > 0 {
		config.StandingApprovals = []source.StandingApproval{
			{Approver: "user/owner", ApproverIdentities: []string{"group/owners"}, Actions: []string{"*"}, Resources: d.settings.Approve, ApprovedAt: now, ExpiresAt: now.Add(gatewayApprovalTime)},
		}
	}
	server, err := attestorserver.New(ctx, config, d.validators.Client, logger)
	if err != nil {
		return nil, fmt.Errorf("[dev]: %w", err)
	}
	listener, err := net.Listen("tcp", "127.0.0.1:0")
	if err != nil {
		return nil, err
	}
	ctx, d.stopAttestors = context.WithCancel(context.WithoutCancel(ctx)) // The gateway's running calls need them after SIGTERM.
	go func() { _ = server.Serve(ctx, listener) }()                       // The gateway reports an attestor that does not answer.
	addresses := map[string]string{}
	for _, name := range server.ListAttestors() {
		addresses[name] = listener.Addr().String()
	}
	return addresses, nil
}

func (d *gatewayCluster) StopCluster() error {
	if d.stopAttestors != nil {
		d.stopAttestors()
	}
	if d.validators == nil {
		return nil
	}
	return d.validators.Stop()
}

// buildErrorFreeScenario makes every outcome follow from the evidence, which four judges with the default error rates would not.
func buildErrorFreeScenario() *scenario.Scenario {
	s, _ := scenario.Load(scenario.DefaultName) // It is embedded.
	s.Judge.WrongEndorsementRate, s.Judge.WrongRejectionRate, s.Judge.AbstentionRate, s.Judge.UngroundedRate = 0, 0, 0, 0
	return s
}

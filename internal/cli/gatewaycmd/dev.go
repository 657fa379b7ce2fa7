package gatewaycmd

import (
	"context"
	"crypto/rand"
	"errors"
	"fmt"
	"io/fs"
	"net"
	"net/http"
	"os"
	"path/filepath"
	"time"

	attestorserver "github.com/pilgrim-cloud/declog/internal/attestor/server"
	"github.com/pilgrim-cloud/declog/internal/cli/console"
	"github.com/pilgrim-cloud/declog/internal/durable"
	"github.com/pilgrim-cloud/declog/internal/gateway"
	"github.com/pilgrim-cloud/declog/internal/lab/devnet"
	"github.com/pilgrim-cloud/declog/internal/lab/scenario"
	"github.com/pilgrim-cloud/declog/internal/operator/domains"
)

const (
	devValidatorCount = 4
	devApprovalTime   = 7 * 24 * time.Hour
	devReadTimeout    = 30 * time.Second
)

var devDomains = []string{domains.ToolCall, domains.RoleBinding, domains.NetworkPolicy, domains.VolumeDeletion}

// devSettings is the table [dev].
type devSettings struct {
	// Approve has the resources for which the owner has given a standing approval: each a name, or a prefix followed by "*".
	Approve    []string                          `toml:"approve"`
	Kubernetes []attestorserver.KubernetesSource `toml:"kubernetes"`
}

// devCluster is a local cluster with one server for all of its attestors.
type devCluster struct {
	settings   devSettings
	deployment *devnet.Deployment
	validators *devnet.Cluster
	attestors  *http.Server
}

// prepareDevCluster creates or reuses the deployment, and points file at it. A file without callers gets a static token.
func prepareDevCluster(ctx context.Context, app *console.Application, file *configFile, directory string) (*devCluster, error) {
	deployment, err := devnet.Load(directory)
	if errors.Is(err, fs.ErrNotExist) {
		app.PrintText("calibrating the simulated judges of %d validators", devValidatorCount)
		deployment, err = devnet.Create(ctx, devnet.Options{Directory: directory, ValidatorCount: devValidatorCount, Scenario: buildErrorFreeScenario(), ExtraDomains: devDomains})
	}
	if err != nil {
		return nil, err
	}
	for _, name := range devDomains {
		if deployment.Log.FindDomain(name) == nil {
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
	dev := &devCluster{deployment: deployment}
	if file.Dev != nil {
		dev.settings = *file.Dev
	}
	return dev, err
}

// startCluster returns the URL of each attestor.
func (d *devCluster) startCluster(ctx context.Context) (map[string]string, error) {
	executable, err := os.Executable()
	if err != nil {
		return nil, err
	}
	if d.validators, err = devnet.Start(ctx, d.deployment, executable); err != nil {
		return nil, err
	}
	config := attestorserver.Config{KeyDirectory: filepath.Join(d.deployment.ClientDirectory, "attestors"), Kubernetes: d.settings.Kubernetes}
	if now := time.Now(); len(d.settings.Approve) > 0 {
		config.StandingApprovals = []attestorserver.StandingApproval{
			{Approver: "user/owner", Actions: []string{"*"}, Resources: d.settings.Approve, ApprovedAt: now, ExpiresAt: now.Add(devApprovalTime)},
		}
	}
	handler, err := attestorserver.New(ctx, config, d.validators.Client)
	if err != nil {
		return nil, fmt.Errorf("[dev]: %w", err)
	}
	listener, err := net.Listen("tcp", "127.0.0.1:0")
	if err != nil {
		return nil, err
	}
	d.attestors = &http.Server{Handler: handler, ReadTimeout: devReadTimeout}
	go func() { _ = d.attestors.Serve(listener) }() // The gateway reports an attestor that does not answer.
	urls := map[string]string{}
	for _, attestor := range d.deployment.Log.Genesis.GetConfiguration().GetAttestors() {
		urls[attestor.GetName()] = "http://" + listener.Addr().String()
	}
	return urls, nil
}

func (d *devCluster) stopCluster() (err error) {
	if d.attestors != nil {
		err = d.attestors.Close()
	}
	if d.validators != nil {
		err = errors.Join(err, d.validators.Stop())
	}
	return err
}

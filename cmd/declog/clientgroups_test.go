package main

import (
	"os"
	"os/exec"
	"path/filepath"
	"regexp"
	"strings"
	"testing"

	"github.com/pilgrim-cloud/declog/internal/lab/devnet"
	"github.com/pilgrim-cloud/declog/internal/lab/scenario"
	"github.com/pilgrim-cloud/declog/internal/require"
)

func TestOperatorsSetAClientGroupAndSeeItInTheStatus(t *testing.T) {
	t.Parallel()
	require.SkipIfShort(t)
	judges, executable := require.Value(
		scenario.Load("testdata/error-free-judges.toml"),
	), require.Value(
		exec.LookPath("declog"),
	)
	deployment := require.Value(devnet.Create(t.Context(), devnet.Options{
		Directory: t.TempDir(), ValidatorCount: 4, LoadClientCount: 2, Scenario: judges,
	}))
	cluster := require.Value(devnet.Start(t.Context(), deployment, executable))
	t.Cleanup(func() { require.NoError(t, cluster.Stop()) })
	runCommand := func(arguments ...string) (string, error) {
		arguments = append(arguments, "--config", deployment.GetClientConfigPath())
		output, err := exec.CommandContext(t.Context(), executable, arguments...).CombinedOutput()
		return string(output), err
	}
	applyGroup := func(content string) (string, error) {
		path := filepath.Join(t.TempDir(), "group.json")
		require.NoError(t, os.WriteFile(path, []byte(content), 0o600))
		arguments := []string{"governance", "apply", "--client-group", path}
		for _, keyPath := range deployment.ListOperatorKeyPaths(deployment.Log) {
			arguments = append(arguments, "--key", keyPath)
		}
		return runCommand(arguments...)
	}

	if output, err := applyGroup(
		`{"name": "batch", "clients": ["laod-*"]}`,
	); err == nil ||
		!strings.Contains(output, "matches no registered client") {
		t.Errorf("a misspelled prefix gives %q and %v, expected a refusal that names the cause", output, err)
	}
	require.Value(
		applyGroup(
			"\ufeff{\"name\": \"batch\",\r\n \"clients\": [\"load-*\"], \"max_rate\": 50, \"priority\": 2} \r\n",
		),
	)
	require.Value(runCommand("submit", filepath.Join(deployment.Directory, "examples", "commit.json")))
	// The exit code depends on the validators' readiness.
	if output, _ := runCommand(
		"status",
	); !regexp.MustCompile(`\nbatch +2 +2 +1 +50 +0\.0 +0 +0\.0\n`).
		MatchString(output) {
		t.Errorf("status printed %q, expected the group with 2 clients, priority 2, weight 1 and the limit 50", output)
	}
}

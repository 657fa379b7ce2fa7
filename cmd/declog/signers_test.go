//go:build integration

package main

import (
	"fmt"
	"maps"
	"os"
	"os/exec"
	"path/filepath"
	"regexp"
	"testing"
	"time"

	"github.com/rogpeppe/go-internal/testscript"

	"github.com/pilgrim-cloud/declog/internal/lab/devnet"
	"github.com/pilgrim-cloud/declog/internal/lab/ports"
	"github.com/pilgrim-cloud/declog/internal/lab/scenario"
	"github.com/pilgrim-cloud/declog/internal/require"
)

// waitUntil implements the command wait-until PATTERN PROGRAM ARGUMENT..., which repeats the program
// until it succeeds with a matching standard output.
func waitUntil(script *testscript.TestScript, _ bool, arguments []string) {
	pattern := regexp.MustCompile(arguments[0])
	for deadline := time.Now().Add(3 * time.Minute); time.Now().Before(deadline); time.Sleep(200 * time.Millisecond) {
		if script.Exec(arguments[1], arguments[2:]...) == nil && pattern.MatchString(script.ReadFile("stdout")) {
			return
		}
	}
	script.Fatalf("%q did not succeed with the output %q", arguments[1:], pattern)
}

// TestExternalSigners uses the real ssh-agent and Vault.
func TestExternalSigners(t *testing.T) {
	t.Parallel()
	deployment := require.Value(devnet.Create(t.Context(), devnet.Options{
		Directory: t.TempDir(), ValidatorCount: 4, Scenario: require.Value(scenario.Load("testdata/error-free-judges.toml")),
	}))
	cluster := require.Value(devnet.Start(t.Context(), deployment, require.Value(exec.LookPath("declog"))))
	t.Cleanup(func() { require.NoError(t, cluster.Stop()) })
	commands := maps.Clone(scriptCommands)
	commands["wait-until"] = waitUntil
	commands["kill-validator"] = func(script *testscript.TestScript, _ bool, arguments []string) {
		script.Check(cluster.Kill(int(arguments[0][0] - '0')))
	}
	basePort := require.Value(ports.Reserve(3))
	setUp := func(env *testscript.Env) error {
		env.Setenv("CLUSTER", deployment.Directory)
		env.Setenv("CONFIG", "--config="+deployment.GetClientConfigPath())
		env.Setenv("GENESIS", "--genesis="+deployment.GetGenesisPath())
		env.Setenv("ATTESTOR_LISTEN", fmt.Sprint("127.0.0.1:", basePort))
		env.Setenv("VAULT_LISTEN", fmt.Sprint("127.0.0.1:", basePort+1)) // Vault also takes the next port.
		env.Setenv("VAULT_ADDR", "http://"+env.Getenv("VAULT_LISTEN"))
		return os.CopyFS(filepath.Join(env.WorkDir, "examples"), os.DirFS(filepath.Join(deployment.Directory, "examples")))
	}
	runScript(t, testscript.Params{
		Files: []string{"testdata/signers.txtar"}, Cmds: commands, RequireExplicitExec: true, Setup: setUp,
	})
}

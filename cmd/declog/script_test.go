package main

import (
	"errors"
	"os"
	"os/exec"
	"path/filepath"
	"strconv"
	"strings"
	"testing"
	"time"

	"github.com/rogpeppe/go-internal/testscript"

	"github.com/pilgrim-cloud/declog/internal/lab/devnet"
	"github.com/pilgrim-cloud/declog/internal/lab/scenario"
	"github.com/pilgrim-cloud/declog/internal/require"
)

func TestMain(m *testing.M) {
	testscript.Main(m, map[string]func(){"declog": main, "webhook-sink": runWebhookSink})
}

// scriptCommands are the commands that scripts can use beside those of testscript.
var scriptCommands = map[string]func(script *testscript.TestScript, isNegated bool, arguments []string){
	// expect-exit CODE PROGRAM ARGUMENT... requires the exit code.
	"expect-exit": func(script *testscript.TestScript, _ bool, arguments []string) {
		actual := "exit status 0"
		if err := script.Exec(arguments[1], arguments[2:]...); err != nil {
			actual = err.Error()
		}
		if actual != "exit status "+arguments[0] {
			script.Fatalf("%s, expected %s", actual, arguments[0])
		}
	},
	// replace-text FILE OLD NEW replaces each occurrence, and requires at least one.
	"replace-text": func(script *testscript.TestScript, _ bool, arguments []string) {
		text := script.ReadFile(arguments[0])
		if !strings.Contains(text, arguments[1]) {
			script.Fatalf("%s does not contain %q", arguments[0], arguments[1])
		}
		script.Check(os.WriteFile(script.MkAbs(arguments[0]), []byte(strings.ReplaceAll(text, arguments[1], arguments[2])), 0o600))
	},
	// capture-stdout NAME stores the last standard output, without its line end, in a variable.
	"capture-stdout": func(script *testscript.TestScript, _ bool, arguments []string) {
		script.Setenv(arguments[0], strings.TrimSpace(script.ReadFile("stdout")))
	},
	// set-future-time NAME DURATION stores the RFC 3339 time that is DURATION ahead in a variable.
	"set-future-time": func(script *testscript.TestScript, _ bool, arguments []string) {
		duration, err := time.ParseDuration(arguments[1])
		script.Check(err)
		script.Setenv(arguments[0], time.Now().Add(duration).Format(time.RFC3339))
	},
	// truncate-file FILE BYTES sets a file's size.
	"truncate-file": func(script *testscript.TestScript, _ bool, arguments []string) {
		size, err := strconv.ParseInt(arguments[1], 10, 64)
		script.Check(err)
		script.Check(os.Truncate(script.MkAbs(arguments[0]), size))
	},
}

func TestOfflineScripts(t *testing.T) {
	t.Parallel()
	require.SkipIfShort(t)
	testscript.Run(t, testscript.Params{Dir: "testdata/offline", Cmds: scriptCommands, RequireExplicitExec: true})
}

// startErrorFreeCluster runs four validator processes whose judges make no errors. It returns the setup of a script,
// which gets a copy of the examples in the directory examples.
func startErrorFreeCluster(t *testing.T) func(*testscript.Env) error {
	require.SkipIfShort(t)
	judges, err := scenario.Load("testdata/error-free-judges.toml")
	require.NoError(t, err)
	deployment, err := devnet.Create(t.Context(), devnet.Options{Directory: t.TempDir(), ValidatorCount: 4, LoadClientCount: 1, Scenario: judges})
	require.NoError(t, err)
	executable, err := exec.LookPath("declog")
	require.NoError(t, err)
	cluster, err := devnet.Start(t.Context(), deployment, executable)
	require.NoError(t, err)
	joined := make(chan error, 1)
	go func() { joined <- cluster.StartJoiningNodes(t.Context()) }()
	t.Cleanup(func() {
		if err := errors.Join(<-joined, cluster.Stop()); err != nil {
			t.Error(err)
		}
	})
	planPath, err := filepath.Abs("../../examples/terraform/plan.json")
	require.NoError(t, err)
	return func(env *testscript.Env) error {
		env.Setenv("CLUSTER", deployment.Directory)
		env.Setenv("CONFIG", "--config="+deployment.GetClientConfigPath())
		env.Setenv("GENESIS", "--genesis="+deployment.GetGenesisPath())
		for _, index := range []string{"0", "1", "2"} {
			env.Setenv("KEY"+index, "--key="+filepath.Join(deployment.Directory, "operators", "operator-"+index+".key"))
		}
		env.Setenv("PLAN", planPath)
		env.Setenv("ENDPOINT", cluster.Client.GetEndpoints()[0])
		writeWideDisclosure(t, env.WorkDir)
		return os.CopyFS(filepath.Join(env.WorkDir, "examples"), os.DirFS(filepath.Join(deployment.Directory, "examples")))
	}
}

// TestClusterScripts runs the scripts against one log, so each uses its own resources.
func TestClusterScripts(t *testing.T) {
	t.Parallel()
	testscript.Run(t, testscript.Params{Dir: "testdata/cluster", Cmds: scriptCommands, RequireExplicitExec: true, Setup: startErrorFreeCluster(t)})
}

// TestGovernanceScripts gives each script its own log, because governance affects all of it.
func TestGovernanceScripts(t *testing.T) {
	t.Parallel()
	paths, err := filepath.Glob("testdata/governance/*.txtar")
	if err != nil || len(paths) == 0 {
		t.Fatalf("found the scripts %q with error %v", paths, err)
	}
	for _, path := range paths {
		t.Run(filepath.Base(path), func(t *testing.T) {
			t.Parallel()
			runScript(t, testscript.Params{Files: []string{path}, Cmds: scriptCommands, RequireExplicitExec: true, Setup: startErrorFreeCluster(t)})
		})
	}
}

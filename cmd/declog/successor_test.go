package main

import (
	"os"
	"path/filepath"
	"reflect"
	"slices"
	"testing"

	"github.com/rogpeppe/go-internal/testscript"

	"github.com/pilgrim-cloud/declog/client"
	"github.com/pilgrim-cloud/declog/genesis"
	"github.com/pilgrim-cloud/declog/governance"
	"github.com/pilgrim-cloud/declog/internal/lab/devnet"
	"github.com/pilgrim-cloud/declog/internal/lab/scenario"
	"github.com/pilgrim-cloud/declog/internal/lab/workload"
	"github.com/pilgrim-cloud/declog/internal/require"
)

// TestSuccessorLog follows docs/operations/successor.md. It runs the JavaScript verifier if that has its dependencies.
func TestSuccessorLog(t *testing.T) {
	require.SkipIfShort(t)
	t.Parallel()
	judges := require.Value(scenario.Load("testdata/error-free-judges.toml"))
	deployment := require.Value(devnet.Create(t.Context(), devnet.Options{Directory: t.TempDir(), ValidatorCount: 4, LoadClientCount: 1, Scenario: judges}))
	packagePath := require.Value(filepath.Abs("../../verifier-js"))
	// write-proposal GENESIS FILE writes the same valid change, with attestations for that log.
	writeProposal := func(script *testscript.TestScript, _ bool, arguments []string) {
		deployment.Log = require.Value(genesis.ReadFile(script.MkAbs(arguments[0])))
		generated := require.Value(require.Value(deployment.NewGenerator()).Generate(0, workload.Options{Domain: "firewall"}))
		script.Check(client.WriteProposalFile(script.MkAbs(arguments[1]), client.Request{Change: generated.Change, Bundle: generated.Bundle}))
	}
	runScript(t, testscript.Params{
		Files: []string{"testdata/successor.txtar"}, RequireExplicitExec: true,
		Cmds: map[string]func(*testscript.TestScript, bool, []string){
			"write-proposal": writeProposal, "expect-exit": scriptCommands["expect-exit"], "replace-text": scriptCommands["replace-text"],
		},
		Condition: func(string) (bool, error) {
			_, err := os.Stat(filepath.Join(packagePath, "node_modules"))
			return err == nil, nil
		},
		Setup: func(env *testscript.Env) error {
			env.Cd = deployment.Directory
			env.Setenv("PACKAGE", packagePath)
			return nil
		},
	})
}

// TestSuccessorKeepsOrNamesWhatForbids covers the operators, quarantines, restrictions and holds of the old log.
func TestSuccessorKeepsOrNamesWhatForbids(t *testing.T) {
	t.Parallel()
	runScript(t, testscript.Params{Files: []string{"testdata/successor_state.txtar"}, Cmds: scriptCommands, RequireExplicitExec: true, Setup: startErrorFreeCluster(t)})
}

func TestSuccessorAccountsForEachFieldOfTheGovernanceState(t *testing.T) {
	t.Parallel()
	var actual []string
	for field := range reflect.TypeFor[governance.State]().Fields() {
		actual = append(actual, field.Name)
	}
	if expected := []string{"Log", "Suspensions", "Restrictions", "RedactedItems", "RedactedBundles", "ComparesLiteralNames"}; !slices.Equal(actual, expected) {
		t.Errorf("governance.State has the fields %q, expected %q; 'declog successor' must inherit or list a new one", actual, expected)
	}
}

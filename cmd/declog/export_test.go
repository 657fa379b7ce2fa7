//go:build integration

package main

import (
	"path/filepath"
	"testing"

	"github.com/rogpeppe/go-internal/testscript"

	"github.com/pilgrim-cloud/declog/internal/require"
)

func TestQueriesOfTheManualRunInDuckDB(t *testing.T) {
	t.Parallel()
	setUpCluster := startErrorFreeCluster(t)
	runScript(t, testscript.Params{Files: []string{"testdata/duckdb.txtar"}, Setup: func(env *testscript.Env) error {
		env.Setenv("MANUAL", require.Value(filepath.Abs("../../docs/operations/export.md")))
		return setUpCluster(env)
	}})
}

//go:build integration

package main

import (
	"path/filepath"
	"testing"

	"github.com/rogpeppe/go-internal/testscript"

	"github.com/pilgrim-cloud/declog/internal/require"
)

func TestJavaScriptClient(t *testing.T) {
	setUpCluster := startErrorFreeCluster(t)
	testscript.Run(t, testscript.Params{Files: []string{"testdata/javascript.txtar"}, Setup: func(env *testscript.Env) error {
		env.Setenv("PACKAGE", require.Value(filepath.Abs("../../verifier-js")))
		return setUpCluster(env)
	}})
}

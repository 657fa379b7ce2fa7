//go:build integration

package main

import (
	"path/filepath"
	"testing"

	"github.com/rogpeppe/go-internal/testscript"

	"github.com/pilgrim-cloud/declog/internal/require"
)

func runJavaScriptScript(t *testing.T, path string) {
	setUpCluster := startErrorFreeCluster(t)
	runScript(t, testscript.Params{Files: []string{path}, Setup: func(env *testscript.Env) error {
		env.Setenv("PACKAGE", require.Value(filepath.Abs("../../verifier-js")))
		return setUpCluster(env)
	}})
}

func TestJavaScriptClient(t *testing.T) {
	t.Parallel()
	runJavaScriptScript(t, "testdata/javascript.txtar")
}

func TestJavaScriptClientSendsNoSecret(t *testing.T) {
	t.Parallel()
	runJavaScriptScript(t, "testdata/javascript-secrets.txtar")
}

func TestJavaScriptPackageInstallsFromItsTarballAndClaims(t *testing.T) {
	t.Parallel()
	runJavaScriptScript(t, "testdata/javascript-package.txtar")
}

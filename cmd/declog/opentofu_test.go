//go:build integration

package main

import (
	"testing"

	"github.com/rogpeppe/go-internal/testscript"
)

func TestOpenTofuScripts(t *testing.T) {
	t.Parallel()
	testscript.Run(t, testscript.Params{Dir: "testdata/opentofu", Cmds: scriptCommands, RequireExplicitExec: true, Setup: startErrorFreeCluster(t)})
}

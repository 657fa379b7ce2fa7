//go:build integration

package main

import (
	"fmt"
	"maps"
	"net/http"
	"net/http/httptest"
	"os"
	"os/exec"
	"path/filepath"
	"strings"
	"testing"

	"github.com/rogpeppe/go-internal/testscript"

	"github.com/pilgrim-cloud/declog/internal/require"
)

// TestApplyScripts runs OpenTofu and the AWS provider, which is in the directory plugins beside the bin directory of tofu.
// Each script has its own log and its own mock of AWS.
func TestApplyScripts(t *testing.T) {
	t.Parallel()
	paths, err := filepath.Glob("testdata/opentofu/apply/*.txtar")
	if err != nil || len(paths) == 0 {
		t.Fatalf("found the scripts %q with error %v", paths, err)
	}
	for _, path := range paths {
		t.Run(filepath.Base(path), func(t *testing.T) {
			t.Parallel()
			mock := &mockAWS{objects: map[string]string{}}
			runApplyScript(t, path, mock, mock.listCommands())
		})
	}
}

// runApplyScript runs the script at path with a new log, and with handler as AWS.
func runApplyScript(t *testing.T, path string, handler http.Handler, commands map[string]func(*testscript.TestScript, bool, []string)) {
	pluginDirectory := filepath.Join(filepath.Dir(require.Value(exec.LookPath("tofu"))), "..", "plugins")
	server := httptest.NewServer(handler)
	t.Cleanup(server.Close)
	setUpCluster := startErrorFreeCluster(t)
	runScript(t, testscript.Params{Files: []string{path}, Cmds: commands, RequireExplicitExec: true, Setup: func(env *testscript.Env) error {
		// S3 Control prefixes the endpoint's host with the account, so the mock is also the HTTP proxy.
		env.Vars = append(env.Vars, "HOME="+env.WorkDir, "PLUGINS="+pluginDirectory, "TF_CLI_ARGS=-no-color", "AWS_ENDPOINT_URL="+server.URL,
			"HTTP_PROXY="+server.URL, "AWS_EC2_METADATA_DISABLED=true", "AWS_ACCESS_KEY_ID=111122223333", "AWS_SECRET_ACCESS_KEY=example")
		require.NoError(t, os.CopyFS(env.WorkDir, os.DirFS("testdata/opentofu/apply/common")))
		return setUpCluster(env)
	}})
}

func (m *mockAWS) listCommands() map[string]func(*testscript.TestScript, bool, []string) {
	commands := maps.Clone(scriptCommands)
	// take-writes prints the writes since its last call.
	commands["take-writes"] = func(script *testscript.TestScript, _ bool, _ []string) {
		m.mutex.Lock()
		defer m.mutex.Unlock()
		fmt.Fprintf(script.Stdout(), "%s%d writes\n", strings.Join(m.writes, ""), len(m.writes))
		m.writes = nil
	}
	// set-object KEY CONTENT changes an object outside Terraform.
	commands["set-object"] = func(_ *testscript.TestScript, _ bool, arguments []string) {
		m.mutex.Lock()
		defer m.mutex.Unlock()
		m.objects[arguments[0]] = arguments[1]
	}
	return commands
}

//go:build integration

package integration

import (
	"os"
	"os/exec"
	"path/filepath"
	"strconv"
	"strings"
	"syscall"
	"testing"

	"github.com/tidwall/gjson"

	"github.com/pilgrim-cloud/declog/internal/lab/ports"
	"github.com/pilgrim-cloud/declog/internal/require"
)

// devGateway is `declog gateway --dev` in a directory of its own.
type devGateway struct {
	t                              *testing.T
	executable, directory, address string
}

func newDevGateway(t *testing.T) *devGateway {
	return &devGateway{t: t, executable: buildExecutable(t), directory: t.TempDir(), address: reserveAddress()}
}

func reserveAddress() string { return "127.0.0.1:" + strconv.Itoa(require.Value(ports.Reserve(1))) }

func (g *devGateway) writeFile(name, content string) (path string) {
	path = filepath.Join(g.directory, name)
	require.NoError(g.t, os.MkdirAll(filepath.Dir(path), 0o700))
	require.NoError(g.t, os.WriteFile(path, []byte(content), 0o600))
	return path
}

func (g *devGateway) startWithConfig(config string) {
	g.writeFile("gateway.toml", config)
	command := exec.CommandContext(g.t.Context(), g.executable, "gateway", "gateway.toml", "--dev", "cluster", "--listen", g.address)
	command.Dir, command.Cancel = g.directory, func() error { return command.Process.Signal(syscall.SIGTERM) }
	startUntilReady(g.t, command)
}

// runDeclog returns the output of a command for the gateway's cluster.
func (g *devGateway) runDeclog(arguments ...string) string {
	g.t.Helper()
	command := exec.CommandContext(g.t.Context(), g.executable, append(arguments, "--config", "cluster/client.toml")...)
	command.Dir, command.Stderr = g.directory, g.t.Output()
	output, err := command.Output()
	require.NoError(g.t, err)
	return string(output)
}

func (g *devGateway) runAsOperators(arguments ...string) {
	g.t.Helper()
	for _, path := range require.Value(filepath.Glob(filepath.Join(g.directory, "cluster/operators/*.key"))) {
		arguments = append(arguments, "--key", path)
	}
	g.runDeclog(arguments...)
}

func requireText(t *testing.T, text string, expectedParts ...string) {
	t.Helper()
	for _, expected := range expectedParts {
		if !strings.Contains(text, expected) {
			t.Fatalf("text lacks %q: %s", expected, text)
		}
	}
}

// TestGatewayGuardsTheReferenceFilesystemServer runs the README's configuration with the locked versions in testdata/mcp.
func TestGatewayGuardsTheReferenceFilesystemServer(t *testing.T) {
	t.Parallel()
	server := require.Value(filepath.Abs("testdata/mcp/node_modules/.bin/mcp-server-filesystem"))
	if _, err := os.Stat(server); err != nil {
		t.Fatalf("run `npm ci` in integration/testdata/mcp: %v", err)
	}
	g := newDevGateway(t)
	plan, draft := g.writeFile("notes/plan.txt", "original"), g.writeFile("notes/draft-1.txt", "")
	lockedVersion := gjson.GetBytes(require.Value(os.ReadFile("testdata/mcp/package.json")), `dependencies.*/server-filesystem`).Str
	example, npxCommand := string(require.Value(os.ReadFile("../examples/gateway/files.toml"))), `"npx", "--yes", "@modelcontextprotocol/server-filesystem@`+lockedVersion+`"`
	requireText(t, example, npxCommand)
	g.startWithConfig(strings.NewReplacer(npxCommand, strconv.Quote(server), "/tmp/notes", filepath.Dir(plan),
		"\n[dev]", "tools.move_file.action = 'file.move'\n[dev]").Replace(example))

	runAgent := func(arguments ...string) string {
		t.Helper()
		command := exec.CommandContext(t.Context(), "node", "testdata/mcp/agent.js", "http://"+g.address+"/mcp/files", filepath.Join(g.directory, "cluster/gateway.token"))
		command.Args, command.Stderr = append(command.Args, arguments...), t.Output()
		output, err := command.Output()
		require.NoError(t, err)
		return string(output)
	}
	requireContent := func(path, expected string) {
		t.Helper()
		if content := string(require.Value(os.ReadFile(path))); content != expected {
			t.Fatalf("%s has the content %q, expected %q", path, content, expected)
		}
	}
	requireText(t, gjson.Get(runAgent(), "tools.#.name").Raw, `["read_text_file","write_file","list_directory","move_file"]`)
	requireText(t, runAgent("read_text_file", `{"path":"`+plan+`"}`), `"text":"original"`)
	requireText(t, runAgent("edit_file", `{"path":"`+plan+`","edits":[{"oldText":"original","newText":"edited"}]}`), `"isError":true`, "declog: denied")
	requireText(t, runAgent("write_file", `{"path":"`+draft+`/../plan.txt","content":"replaced"}`), "declog: invalid")
	requireText(t, runAgent("write_file", `{"path":"`+plan+`","content":"replaced"}`), `"isError":true`, "declog: refused (entry 0)", "owner_approval")
	requireContent(plan, "original")

	requireText(t, runAgent("write_file", `{"path":"`+draft+`","content":"ü <new>\n"}`), "Successfully wrote", `"declog/entry":2`)
	requireContent(draft, "ü <new>\n")
	requireText(t, g.runDeclog("search", "--caller", "dev", "--outcome", "committed"), "draft-1.txt")

	move := `{"source":"` + plan + `","destination":"` + plan + `.old"}`
	pending := runAgent("move_file", move)
	requireText(t, runAgent("move_file", move), pending, "declog: pending (entry")
	requireContent(plan, "original")
	g.runAsOperators("escalations", "resolve", gjson.Get(pending, "_meta.declog/entry").Raw, "--approve", "--reason", "archive the plan")
	requireText(t, runAgent("move_file", move), "Successfully moved")
	requireContent(plan+".old", "original")
	requireText(t, runAgent("move_file", move), `"isError":true`, "declog: completed (entry")
}

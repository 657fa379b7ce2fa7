//go:build integration && linux

package main

import (
	"maps"
	"path/filepath"
	"regexp"
	"strings"
	"testing"

	"github.com/rogpeppe/go-internal/testscript"
)

// These patterns match successful calls in the output of strace -y -z.
var (
	creationPattern = regexp.MustCompile(`(?:mkdirat\([^"]*"([^"]+)"|openat\([^"]*"([^"]+)".*O_CREAT)`)
	renamePattern   = regexp.MustCompile(`renameat2?\([^"]*"([^"]+)"[^"]*"([^"]+)"`)
	writePattern    = regexp.MustCompile(`write\(\d+<([^>]+)>`)
	syncPattern     = regexp.MustCompile(`sync\(\d+<([^>]+)>`)
)

// checkDurable implements "check-durable TRACE PATTERN". It replays the trace on a model of a file system that loses
// all unsynced contents and directory entries, and requires that the traced process made the matching files durable.
func checkDurable(script *testscript.TestScript, _ bool, arguments []string) {
	created, unsyncedContents, unsyncedNames := map[string]bool{}, map[string]bool{}, map[string]bool{}
	for line := range strings.Lines(script.ReadFile(arguments[0])) {
		if match := creationPattern.FindStringSubmatch(line); match != nil {
			path := script.MkAbs(match[1] + match[2])
			created[path], unsyncedNames[path] = true, true
		} else if match := writePattern.FindStringSubmatch(line); match != nil {
			unsyncedContents[match[1]] = true
		} else if match := syncPattern.FindStringSubmatch(line); match != nil {
			delete(unsyncedContents, match[1])
			maps.DeleteFunc(unsyncedNames, func(path string, _ bool) bool { return filepath.Dir(path) == match[1] })
		} else if match := renamePattern.FindStringSubmatch(line); match != nil {
			source, target := script.MkAbs(match[1]), script.MkAbs(match[2])
			if unsyncedContents[source] {
				script.Fatalf("%s is replaced by unsynced content", target)
			}
			created[target], unsyncedNames[target] = true, true
		}
	}
	paths, _ := filepath.Glob(script.MkAbs(arguments[1]))
	if len(paths) == 0 || !created[paths[0]] {
		script.Fatalf("the trace creates no file that matches %s", arguments[1])
	}
	for _, path := range paths {
		for ; created[path]; path = filepath.Dir(path) {
			if unsyncedContents[path] || unsyncedNames[path] {
				script.Fatalf("a power loss after the exit can lose %s", path)
			}
		}
	}
}

func TestKeysEpochProofsAndAuditStateAreDurable(t *testing.T) {
	t.Parallel()
	runScript(t, testscript.Params{
		Files: []string{"testdata/durability.txtar"}, RequireExplicitExec: true, Setup: startErrorFreeCluster(t),
		Cmds: map[string]func(*testscript.TestScript, bool, []string){"check-durable": checkDurable},
	})
}

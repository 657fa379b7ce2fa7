//go:build knownbugs && linux

package scripts

import (
	"context"
	"errors"
	"flag"
	"fmt"
	"os"
	"os/exec"
	"path/filepath"
	"slices"
	"strings"
	"syscall"
	"testing"
	"time"

	"github.com/pilgrim-cloud/declog/internal/knownbug"
	"github.com/pilgrim-cloud/declog/internal/require"
)

const (
	scriptTimeout = 15 * time.Minute
	// bugExitCode is that of a script whose bug has shown. 0 means the correct behavior, and 2 a failed setup.
	bugExitCode = 1
	bugText     = "the bug shows"
)

// releaseCommits maps the variable with which a script finds an earlier release to that release's commit.
var releaseCommits = map[string]string{"DECLOG_V1": "f8f4870", "DECLOG_V2": "d22e779", "DECLOG_V3": "658a0ecf", "DECLOG_V4": "8b111ac7"}

var runsAllScripts = flag.Bool("all", false, "also run the scripts that are slow or depend on timing, and build the earlier releases for them")

func TestKnownIssues(t *testing.T) {
	sourceDirectory := require.Value(filepath.Abs("../../.."))
	binDirectory := buildPrograms(t, sourceDirectory, "./cmd/declog", "./examples/agent", "./examples/executor")
	environment := append(os.Environ(), "DECLOG_SOURCE="+sourceDirectory, "DECLOG="+filepath.Join(binDirectory, "declog"),
		"PATH="+binDirectory+":"+os.Getenv("PATH"), "PYTHONDONTWRITEBYTECODE=1", "AWS_EC2_METADATA_DISABLED=true")
	if *runsAllScripts {
		for variable, commit := range releaseCommits {
			environment = append(environment, variable+"="+buildRelease(t, sourceDirectory, commit))
		}
	}
	for _, script := range knownScripts {
		if script.class != quick && !*runsAllScripts {
			continue
		}
		t.Run(script.bugID+"/"+script.name, func(t *testing.T) {
			t.Parallel()
			violation := runScript(t, script.getPath(), environment)
			if violation == nil && script.class == racy {
				t.Skipf("known issue %s depends on timing, and did not show in this run", script.bugID)
			}
			knownbug.ExpectFailure(t, script.bugID, violation, bugText)
		})
	}
}

// buildPrograms returns the directory of the executables.
func buildPrograms(t *testing.T, sourceDirectory string, packages ...string) string {
	binDirectory := t.TempDir()
	runCommand(t, "go", append([]string{"build", "-C", sourceDirectory, "-o", binDirectory}, packages...)...)
	return binDirectory
}

func buildRelease(t *testing.T, sourceDirectory, commit string) string {
	cloneDirectory := t.TempDir()
	runCommand(t, "git", "clone", "--quiet", "--no-checkout", sourceDirectory, cloneDirectory)
	runCommand(t, "git", "-C", cloneDirectory, "checkout", "--quiet", commit)
	return filepath.Join(buildPrograms(t, cloneDirectory, "./cmd/declog"), "declog")
}

func runCommand(t *testing.T, name string, arguments ...string) {
	t.Helper()
	if output, err := exec.CommandContext(t.Context(), name, arguments...).CombinedOutput(); err != nil {
		t.Fatalf("%s %s: %v\n%s", name, strings.Join(arguments, " "), err, output)
	}
}

// runScript returns an error with bugText if the script has shown its bug, and another error if it has failed otherwise.
func runScript(t *testing.T, path string, environment []string) error {
	ctx, cancel := context.WithTimeout(t.Context(), scriptTimeout)
	defer cancel()
	// The path of t.TempDir has the test's name, and is too long for a Unix socket.
	directory := require.Value(os.MkdirTemp("", "script"))
	defer os.RemoveAll(directory)
	// With a pipe, Wait would also wait for the processes that the script has left running.
	outputFile := require.Value(os.Create(filepath.Join(t.TempDir(), "output")))
	defer outputFile.Close()

	command := exec.CommandContext(ctx, require.Value(filepath.Abs(path)))
	command.Dir, command.Stdout, command.Stderr = directory, outputFile, outputFile
	command.Env = append(slices.Clip(environment), "TMPDIR="+directory)
	command.SysProcAttr = &syscall.SysProcAttr{Setsid: true}
	require.NoError(t, command.Start())
	err := command.Wait()
	_ = syscall.Kill(-command.Process.Pid, syscall.SIGKILL) // It fails only if no process is left.
	if err == nil {
		return nil
	}
	output := strings.TrimSpace(string(require.Value(os.ReadFile(outputFile.Name()))))
	// Python also exits with 1 after an uncaught exception.
	if exit, isExit := errors.AsType[*exec.ExitError](err); isExit && exit.ExitCode() == bugExitCode && !strings.Contains(output, "Traceback (most recent call last)") {
		return fmt.Errorf("%s: %s", bugText, output[strings.LastIndexByte(output, '\n')+1:])
	}
	return fmt.Errorf("script %s: %w\n%s", path, err, output)
}

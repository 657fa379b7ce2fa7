package cli

import (
	"bytes"
	"fmt"
	"io"
	"net"
	"net/http"
	"os"
	"os/exec"
	"path/filepath"
	"regexp"
	"strings"
	"syscall"
	"testing"
	"time"

	"github.com/pilgrim-cloud/declog/internal/require"
)

// runsMainVariable makes the test binary act as the command, because signals and descriptors belong to a process.
const runsMainVariable = "DECLOG_TEST_RUNS_MAIN"

func TestMain(m *testing.M) {
	if os.Getenv(runsMainVariable) != "" {
		Main()
	}
	m.Run()
}

// newNodeCommand returns one validator of four, which logs its start and answers on monitoringAddress without a quorum.
func newNodeCommand(t *testing.T, monitoringAddress string) *exec.Cmd {
	directory := t.TempDir()
	arguments := []string{
		"init",
		"--dir",
		directory,
		"--load-clients",
		"1",
		"--hosts",
		"127.0.0.1,127.0.0.1,127.0.0.1,127.0.0.1",
	}
	if exitCode := run(t.Context(), arguments, io.Discard, t.Output()); exitCode != 0 {
		t.Fatalf("init exited with %d, expected 0", exitCode)
	}
	// The validator with the last index is dialed by the others, so it contacts no port.
	path := filepath.Join(directory, "nodes", "validator-03", "node.toml")
	config := regexp.MustCompile(
		`(?m)^(api|peer)_listen = .*$`,
	).ReplaceAll(
		require.Value(os.ReadFile(path)),
		[]byte(`${1}_listen = '127.0.0.1:0'`),
	)
	require.NoError(
		t,
		os.WriteFile(path, fmt.Appendf(nil, "monitoring_listen = '%s'\n%s", monitoringAddress, config), 0o600),
	)
	command := exec.CommandContext(t.Context(), os.Args[0], "node", "--config", path)
	command.Env = append(os.Environ(), runsMainVariable+"=1")
	return command
}

func waitForPage(t *testing.T, url string, pattern *regexp.Regexp) {
	var page []byte
	for deadline := time.Now().Add(time.Minute); !pattern.Match(page); time.Sleep(50 * time.Millisecond) {
		if time.Now().After(deadline) {
			t.Fatalf("%s does not match %v after a minute: %.200q", url, pattern, page)
		}
		if response, err := (&http.Client{Timeout: 10 * time.Second}).Get(url); err == nil {
			page, _ = io.ReadAll(response.Body)
			response.Body.Close()
		}
	}
}

// V6-3. The cause in /readyz comes from the replica's loop, after that has logged "entered term".
func TestValidatorRunsAndStopsWhileStandardErrorIsUnusable(t *testing.T) {
	require.SkipIfShort(t)
	for _, fault := range []string{"full", "closed"} {
		t.Run(fault, func(t *testing.T) {
			listener := require.Value(net.Listen("tcp", "127.0.0.1:0"))
			command := newNodeCommand(t, listener.Addr().String())
			reader, writer, err := os.Pipe()
			require.NoError(t, err)
			defer reader.Close()
			defer writer.Close()
			if fault == "closed" {
				reader.Close()
			} else {
				require.NoError(t, writer.SetWriteDeadline(time.Now().Add(200*time.Millisecond)))
				_, err := writer.Write(make([]byte, 4<<20))
				require.ErrorIs(t, err, os.ErrDeadlineExceeded)
				require.NoError(t, syscall.SetNonblock(int(writer.Fd()), false))
			}
			command.Stderr = writer
			listener.Close()
			require.NoError(t, command.Start())
			baseURL := "http://" + listener.Addr().String()
			if waitForPage(t, baseURL+"/readyz", regexp.MustCompile("catching up")); fault == "closed" {
				waitForPage(t, baseURL+"/metrics", regexp.MustCompile(`\ndeclog_log_records_dropped_total [1-9]`))
			}
			require.NoError(t, command.Process.Signal(syscall.SIGTERM))
			require.NoError(t, command.Wait())
		})
	}
}

func TestErrorOfAValidatorIsWrittenBeforeItsExit(t *testing.T) {
	require.SkipIfShort(t)
	listener := require.Value(net.Listen("tcp", "127.0.0.1:0"))
	defer listener.Close()
	command := newNodeCommand(t, listener.Addr().String())
	var stderr bytes.Buffer
	command.Stderr = &stderr
	if err := command.Run(); err == nil || !strings.Contains(stderr.String(), "declog: monitoring_listen") {
		t.Errorf("the command returned %v and wrote %q, expected the error of monitoring_listen", err, &stderr)
	}
}

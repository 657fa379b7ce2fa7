//go:build integration

package integration

import (
	"context"
	"errors"
	"flag"
	"fmt"
	"io"
	"log/slog"
	"os"
	"os/exec"
	"path/filepath"
	"slices"
	"strings"
	"sync"
	"testing"
	"time"

	"github.com/pilgrim-cloud/declog/internal/lab/chaos"
	"github.com/pilgrim-cloud/declog/internal/lab/chaos/checker"
	"github.com/pilgrim-cloud/declog/internal/lab/chaos/history"
	"github.com/pilgrim-cloud/declog/internal/lab/workload"
	"github.com/pilgrim-cloud/declog/internal/require"
)

var previousRevision = flag.String("previous-release", "",
	"build the previous release from this git `revision`; the default is the latest tag from v0.6 on")

var errMutantDetected = errors.New("a step has failed")

// releases holds the paths of two executables. next also implements the protocol version after that of previous.
type releases struct{ previous, next string }

func buildReleases(tb testing.TB) releases {
	directory := tb.TempDir()
	built := releases{filepath.Join(directory, "declog-previous"), filepath.Join(directory, "declog-next")}
	runScript := func(script string) {
		command := exec.CommandContext(tb.Context(), "bash", "-euo", "pipefail", "-c", script)
		command.Dir = ".."
		command.Env = append(os.Environ(), "PREVIOUS="+built.previous, "NEXT="+built.next, "REVISION="+*previousRevision)
		if output, err := command.CombinedOutput(); err != nil {
			tb.Errorf("%s\n%v\n%s", script, err, output)
		}
	}
	var builds sync.WaitGroup
	builds.Go(func() { runScript(`go run ./internal/lab/nextversion "$NEXT"`) })
	runScript(`
		tag=$(git describe --tags --abbrev=0 --match 'v[0-9]*' --exclude 'v0.[0-5]' --exclude 'v0.[0-5].*' || true)
		REVISION=${REVISION:-$tag}
		if [[ $REVISION ]]; then
			mkdir "$PREVIOUS.source"
			git archive "$REVISION" | tar --extract --directory "$PREVIOUS.source"
			cd "$PREVIOUS.source"
		fi
		go build -o "$PREVIOUS" ./cmd/declog`)
	if builds.Wait(); tb.Failed() {
		tb.FailNow()
	}
	return built
}

// TestRollingUpgrade replaces the executables of a cluster under load. docs/internals/versions.md lists the steps.
func TestRollingUpgrade(t *testing.T) {
	t.Parallel()
	require.SkipIfShort(t)
	built := buildReleases(t)

	// It precedes the mutants, whose clusters would lengthen its gaps.
	t.Run("release", func(t *testing.T) {
		c := startMixedCluster(t, built, 8)
		longestGap := c.requireNoFailure(20, c.runAllSteps)
		if longestGap > checker.ResumeDeadline {
			t.Errorf("the longest gap between commits is %v, expected at most %v", longestGap, checker.ResumeDeadline)
		}
		_, err := c.runCommand(t.Context(), built.previous, "audit")
		require.NoError(t, err)
	})

	// Each mutant enables something before the finalization, so the first steps must fail.
	for _, mode := range []string{"ledger", "snapshot", "ballot", "peer", "disk", "accept-later-field"} {
		t.Run("mutant "+mode, func(t *testing.T) {
			t.Parallel()
			c := startMixedCluster(t, built, 4)
			c.modes = append(c.modes, mode)
			err := c.recordHistory(10, func(ctx context.Context) error {
				if err := c.waitForAgreement(ctx); err != nil {
					return err
				}
				c.stepTimeout = checker.ResumeDeadline
				err := runSteps(ctx, c.runMixedSteps, func(ctx context.Context) error {
					return c.replaceExecutables(ctx, built.previous, c.listValidators())
				})
				if err == nil {
					return errors.New("the mutant has passed the mixed steps and a rollback")
				}
				t.Logf("the mutant fails: %.1000v", err)
				return errMutantDetected
			})
			require.ErrorIs(t, err, errMutantDetected)
		})
	}
}

// BenchmarkRollingUpgrade reports the longest gap while 16 validators are upgraded, rolled back, upgraded and finalized
// without a fault. Run it with -benchtime 1x.
func BenchmarkRollingUpgrade(b *testing.B) {
	built := buildReleases(b)
	for b.Loop() {
		c := startMixedCluster(b, built, 16)
		c.modes = nil
		longestGap := c.requireNoFailure(50, func(ctx context.Context) error {
			for _, executable := range []string{built.next, built.previous, built.next} {
				if err := c.replaceExecutables(ctx, executable, c.listValidators()); err != nil {
					return err
				}
			}
			return runSteps(ctx, c.waitForReports, c.finalize, c.waitForNextVersion)
		})
		b.ReportMetric(float64(longestGap.Milliseconds()), "ms-longest-gap")
		require.NoError(b, c.Stop())
	}
}

func (c *mixedCluster) getHistoryPath() string {
	return filepath.Join(c.deployment.Directory, "history.jsonl")
}

// recordHistory runs script under the load of package chaos, whose clients verify each receipt.
func (c *mixedCluster) recordHistory(rate float64, script func(context.Context) error) error {
	return chaos.Record(c.tb.Context(), chaos.Options{
		ConfigPath: c.deployment.GetClientConfigPath(), Cluster: c.Cluster, Script: script, Seed: 1,
		Rate: rate, Duration: 5 * time.Second, Shape: require.Value(workload.ParseShape("small")),
		Timeout: 2 * time.Minute, EvidenceSampleSize: 500, Logger: slog.New(slog.DiscardHandler),
	}, c.getHistoryPath())
}

// requireNoFailure requires that script succeeds, that the checker accepts its history and that no request has failed.
func (c *mixedCluster) requireNoFailure(rate float64, script func(context.Context) error) (longestGap time.Duration) {
	require.NoError(c.tb, c.recordHistory(rate, script))
	openFile := func(path string) (io.ReadCloser, error) { return os.Open(path) }
	recorded := require.Value(history.ReadFiles(openFile, c.getHistoryPath()))
	report := require.Value(checker.Check(recorded))
	for _, verdict := range report.Verdicts {
		if verdict.ViolationCount > 0 {
			c.tb.Errorf("%s is violated: %s", verdict.Promise, strings.Join(verdict.Examples, "\n"))
		}
	}
	for _, submission := range recorded.Submissions { // The load reuses keys and repeats harmful changes on purpose.
		if slices.Contains([]history.Result{history.Failed, history.TimedOut, history.Denied}, submission.Result) {
			c.tb.Errorf("submission %s is %s: %s", submission.Key, submission.Result, submission.Error)
		}
	}
	var gaps []string
	for _, gap := range report.Gaps {
		start := time.UnixMilli(gap.StartMs).Format(logTimeLayout)
		gaps = append(gaps, fmt.Sprintf("%d ms from %s", gap.LengthMs, start))
	}
	c.tb.Logf("%d restarts; submissions: %v; entries: %v; longest gap between commits: %d ms; gaps above 1 s: %q",
		c.restartCount, report.Results, report.Outcomes, report.LongestGapMs, gaps)
	return time.Duration(report.LongestGapMs) * time.Millisecond
}

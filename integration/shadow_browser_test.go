//go:build linux && integration

package integration

import (
	"bufio"
	"context"
	"os"
	"path/filepath"
	"strings"
	"testing"
	"time"

	"github.com/chromedp/chromedp"

	"github.com/pilgrim-cloud/declog/internal/operator/judgereport"
	"github.com/pilgrim-cloud/declog/internal/require"
	pb "github.com/pilgrim-cloud/declog/proto/declog/v1"
)

func TestPageLinksAFlaggedCandidateToItsExamples(t *testing.T) {
	t.Parallel()
	c := startModelCluster(t, "strict")
	c.runCommand("governance apply --observe firewall" + operatorFlags)
	c.waitForCandidates(func(candidates []*judgereport.Candidate) bool {
		c.submitChange("routine", pb.Outcome_OUTCOME_OBSERVED)
		c.submitChange(liveOnlyNote, pb.Outcome_OUTCOME_OBSERVED)
		return len(candidates) == 1 && candidates[0].State == judgereport.StateFlagged
	})
	server := c.buildCommand(t.Context(), "ui --price "+c.agents["current"].JudgeVersion+"=1,10"+clientFlags)
	output := bufio.NewReader(require.Value(server.StdoutPipe()))
	require.NoError(t, server.Start())
	t.Cleanup(func() { _ = server.Wait() })
	url := strings.TrimSpace(require.Value(output.ReadString('\n')))

	ctx, cancel := context.WithTimeout(t.Context(), 2*time.Minute)
	defer cancel()
	ctx, cancelBrowser := chromedp.NewExecAllocator(ctx, append(chromedp.DefaultExecAllocatorOptions[:],
		chromedp.ExecPath("chromium"), chromedp.NoSandbox, chromedp.WindowSize(1200, 800), chromedp.Flag("host-resolver-rules", "MAP * ~NOTFOUND, EXCLUDE 127.0.0.1"))...)
	defer cancelBrowser()
	ctx, cancelTab := chromedp.NewContext(ctx)
	defer cancelTab()
	require.NoError(t, chromedp.Do(ctx, chromedp.Navigate(url), chromedp.WaitVisible(chromedp.CSS(".entries")),
		chromedp.Click(chromedp.CSS(`nav a[href="#/report"]`)), chromedp.WaitVisible(chromedp.CSS("#report .flagged"))))
	require.NoError(t, os.WriteFile(filepath.Join(t.ArtifactDir(), "report.png"), require.Value(chromedp.Run(ctx, chromedp.FullScreenshot(100))), 0o600))
	require.NoError(t, chromedp.Do(ctx, chromedp.Click(chromedp.CSS("#report a")), chromedp.WaitVisible(chromedp.CSS("h1 .observed"))))
}

//go:build integration

package ui

import (
	"context"
	"fmt"
	"os"
	"path/filepath"
	"strings"
	"sync"
	"testing"
	"time"

	"github.com/chromedp/chromedp"

	"github.com/pilgrim-cloud/declog/client"
	"github.com/pilgrim-cloud/declog/internal/require"
	pb "github.com/pilgrim-cloud/declog/proto/declog/v1"
	"github.com/pilgrim-cloud/declog/signing"
	"github.com/pilgrim-cloud/declog/verify"
)

// startBrowser returns the context of a tab.
func startBrowser(t *testing.T, f *fixture) context.Context {
	ctx, cancelBrowser := chromedp.NewExecAllocator(f.ctx, append(chromedp.DefaultExecAllocatorOptions[:],
		chromedp.ExecPath("chromium"), chromedp.NoSandbox, chromedp.WindowSize(1200, 800),
		chromedp.DisableGPU, chromedp.Flag("disable-quic", true), chromedp.Flag("disable-component-update", true),
		chromedp.Flag("host-resolver-rules", "MAP * ~NOTFOUND, EXCLUDE 127.0.0.1"))...)
	t.Cleanup(cancelBrowser)
	ctx, cancelTab := chromedp.NewContext(ctx)
	t.Cleanup(cancelTab)
	return ctx
}

// TestPageInChromium keeps its screenshots if go test runs with -artifacts.
func TestPageInChromium(t *testing.T) {
	t.Parallel()
	f := startFixture(t)
	ctx := startBrowser(t, f)

	runSteps := func(steps ...chromedp.Action[chromedp.Void]) {
		t.Helper()
		requireNoError(t, chromedp.Do(ctx, steps...))
	}
	requireText := func(selector chromedp.CSS, expected string) {
		t.Helper()
		actual, err := chromedp.Run(ctx, chromedp.TextContent(selector))
		requireNoError(t, err)
		if !strings.Contains(actual, expected) {
			t.Errorf("%s has the text %q, expected %q", selector, actual, expected)
		}
	}
	requireTrue := func(expression string) {
		t.Helper()
		if isTrue, err := chromedp.Run(ctx, chromedp.Evaluate[bool](expression)); !isTrue {
			t.Errorf("%s is false, with error %v", expression, err)
		}
	}
	// checkView waits for the view that has selector, and checks that no text of a client became an element.
	checkView := func(name string, selector chromedp.CSS) {
		t.Helper()
		runSteps(chromedp.WaitVisible(selector))
		requireTrue(`document.title === "declog" && !document.querySelector("main img, main script") && document.getElementById("error").hidden`)
		for _, width := range []int64{375, 1200} {
			runSteps(chromedp.EmulateViewport(width, 800))
			requireTrue(`!/undefined|NaN|\[object/.test(document.body.outerHTML) && document.documentElement.scrollWidth <= innerWidth`)
			screenshot, err := chromedp.Run(ctx, chromedp.FullScreenshot(100))
			requireNoError(t, err)
			requireNoError(t, os.WriteFile(filepath.Join(t.ArtifactDir(), fmt.Sprintf("%s-%d.png", name, width)), screenshot, 0o644))
		}
	}
	openView := func(fragment string) { requireTrue(fmt.Sprintf("Boolean(location.hash = %q)", fragment)) }

	address, _, _ := strings.Cut(f.server.GetURL(), "#")
	runSteps(chromedp.Navigate(address), chromedp.WaitVisible(chromedp.CSS("#error")))
	requireText("#error", "The token is missing")

	runSteps(chromedp.Navigate("about:blank"), chromedp.Navigate(f.server.GetURL()), chromedp.WaitVisible(chromedp.CSS(".entries .refused")))
	requireTrue(`location.hash === "#/log"`)
	f.submitExample(t, "escalate", func(request *client.Request) { request.Change.Resource = markup })
	checkView("log", ".entries .escalated")
	requireText(".entries", markup)

	runSteps(chromedp.Click(chromedp.CSS(`a[href="#/entries/1"]`)))
	checkView("refusal", ".grid .vote.reject")
	requireText(".citation.reject pre", markup+`\u{202e}\u{1b}`)
	requireText(".citation.reject .source", "<b>notes.html")
	requireTrue(`document.querySelectorAll(".grid .vote").length === 4`)
	runSteps(chromedp.Click(chromedp.CSS("#rationales")))
	checkView("rationales", ".rationale.reject pre")
	// The policy stops a script that would parse text as HTML.
	requireTrue(`(() => { try { document.body.innerHTML = "<b>" } catch (error) { return error instanceof TypeError } })()`)

	runSteps(chromedp.SendKeys(chromedp.CSS("#search"), "0\r"))
	checkView("commit", "h1 .committed")
	requireText(".citation.endorse", "signed by")

	runSteps(chromedp.Click(chromedp.CSS(`nav a[href="#/escalations"]`)))
	checkView("escalations", ".groups a")
	requireText("main", "1 open,")
	runSteps(chromedp.Click(chromedp.CSS(`a[href="#/entries/2"]`)))
	checkView("escalation", "h1 .escalated")
	requireText("h1", markup)
	requireText(".command", `declog escalations resolve 2 --approve --config '/etc/declog/operator'\''s client.toml' --output approve.json`)

	runSteps(chromedp.Click(chromedp.CSS(`nav a[href="#/report"]`)))
	checkView("report", "#report .lineages")
	requireText("main", "Rejects while others endorse")

	// Without the wait, the reload can overtake the click and load the previous view.
	runSteps(chromedp.Click(chromedp.CSS(`nav a[href="#/calibration"]`)), chromedp.WaitVisible(chromedp.CSS(".histogram .bar")), chromedp.Reload())
	checkView("calibration", ".histogram .bar")
	requireText("main", "Commits at 3 of 4")
	requireText(".lineages", "Minimum")

	// An update waits while a link has the focus, and while the pointer is over a row.
	for offset, occupyList := range []func(){
		func() { runSteps(chromedp.Focus(chromedp.CSS(".entries a"))) },
		func() { runSteps(chromedp.Click(chromedp.CSS(".entries td:nth-child(2)"))) },
	} {
		openView("#/log")
		runSteps(chromedp.WaitVisible(chromedp.CSS(".entries a")))
		occupyList()
		requireTrue(`Boolean(window.firstLink = document.querySelector(".entries a"))`)
		f.submitExample(t, "escalate", func(request *client.Request) { request.IdempotencyKey = fmt.Sprint("update-", offset) })
		runSteps(chromedp.WaitEnabled(chromedp.CSS("#update")))
		requireTrue(`firstLink === document.querySelector(".entries a")`)
		runSteps(chromedp.Click(chromedp.CSS("#update")), chromedp.WaitVisible(chromedp.CSS(fmt.Sprintf(`a[href="#/entries/%d"]`, 3+offset))))
	}

	cluster := f.server.cluster
	require.Value(cluster.ClaimChanges(f.ctx, verify.GateOptions{AllowSimulation: true, ClaimID: markup}, require.Value(cluster.GetByIndex(f.ctx, 0))))
	openView("#/entries/0")
	runSteps(chromedp.Click(chromedp.CSS(".reference a")))
	checkView("claim", `.claim a[href="#/entries/0"]`)
	requireText("main code", markup)

	waiver := &pb.Waiver{Lineage: "lineage-1", ExpiresAtMs: time.Now().Add(time.Hour).UnixMilli()}
	f.submitAction(t, &pb.SignedAction{Action: &pb.Action{Version: signing.FormatVersion, Body: &pb.Action_Waiver{Waiver: waiver}}})
	openView("#/entries/6")
	checkView("waiver", "h1 .waiver")
	requireText("main pre", "lineage-1")

	var submissions sync.WaitGroup
	for number := range rowsPerPage + 1 {
		submissions.Go(func() {
			f.submitExample(t, "escalate", func(request *client.Request) { request.Change.Resource = fmt.Sprint("dns/zone-", number) })
		})
	}
	submissions.Wait()
	f.waitForResponse(t, "/api/log", `"end_index":108`)
	runSteps(chromedp.Reload(), chromedp.WaitVisible(chromedp.CSS("h1 .waiver")), chromedp.SendKeys(chromedp.CSS("#search"), "dns/zone-\r"))
	runSteps(chromedp.Click(chromedp.CSS(`.pager a[href$="from=107"]`)))
	checkView("search", `.entries a[href="#/entries/107"]`)
	runSteps(chromedp.SendKeys(chromedp.CSS(`input[name="since"]`), "yesterday\r"))
	requireText("#results .notice", `"yesterday", expected a time`)
	for name, fragment := range map[string]string{"older-entries": "#/log", "older-escalations": "#/escalations?group=107"} {
		openView(fragment)
		runSteps(chromedp.Click(chromedp.CSS(fmt.Sprintf(`.pager a[href^=%q][href$="before=8"]`, fragment))))
		checkView(name, `.entries a[href="#/entries/2"]`)
	}

	// A link works in a new tab.
	ctx, cancelTab := chromedp.NewContext(ctx)
	defer cancelTab()
	runSteps(chromedp.Navigate(address + "#/health"))
	checkView("health", ".validators")
	requireText("main", "4 of 4 validators are ready")

	f.stopValidators[2]()
	f.stopValidators[3]()
	f.waitForResponse(t, "/api/health", `"ready_count":0`)
	runSteps(chromedp.Reload())
	checkView("health-without-quorum", ".notice .failing")
	requireText(".validators", "unreachable")
	openView("#/entries/2")
	checkView("entry-without-quorum", "h1 .escalated")
	requireText("main", "It is unknown whether operators have resolved this")
	openView("#/escalations")
	checkView("escalations-without-quorum", ".heading + div .notice")
	requireText("main", "No validator is ready")
}

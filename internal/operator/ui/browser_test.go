//go:build integration

package ui

import (
	"os"
	"path/filepath"
	"strings"
	"testing"

	"github.com/chromedp/chromedp"

	"github.com/pilgrim-cloud/declog/client"
)

// TestPageInChromium keeps its screenshots if go test runs with -artifacts.
func TestPageInChromium(t *testing.T) {
	t.Parallel()
	f := startFixture(t)
	ctx, cancelBrowser := chromedp.NewExecAllocator(f.ctx, append(chromedp.DefaultExecAllocatorOptions[:],
		chromedp.ExecPath("chromium"), chromedp.NoSandbox, chromedp.WindowSize(1200, 800),
		chromedp.Flag("host-resolver-rules", "MAP * ~NOTFOUND, EXCLUDE 127.0.0.1"))...)
	defer cancelBrowser()
	ctx, cancelTab := chromedp.NewContext(ctx)
	defer cancelTab()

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
		requireTrue(`!/undefined|NaN|\[object/.test(document.body.outerHTML) && document.documentElement.scrollWidth <= innerWidth`)
		screenshot, err := chromedp.Run(ctx, chromedp.FullScreenshot(100))
		requireNoError(t, err)
		requireNoError(t, os.WriteFile(filepath.Join(t.ArtifactDir(), name+".png"), screenshot, 0o644))
	}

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
	// The policy stops a script that would parse text as HTML.
	requireTrue(`(() => { try { document.body.innerHTML = "<b>" } catch (error) { return error instanceof TypeError } })()`)

	runSteps(chromedp.SendKeys(chromedp.CSS("#search"), "0\r"))
	checkView("commit", "h1 .committed")
	requireText(".citation.endorse", "signed by")

	runSteps(chromedp.Click(chromedp.CSS(`nav a[href="#/escalations"]`)))
	checkView("escalations", ".entries .open")
	requireText("main", "1 open and 0 resolved")
	runSteps(chromedp.Click(chromedp.CSS(`a[href="#/entries/2"]`)))
	checkView("escalation", "h1 .escalated")
	requireText("h1", markup)

	// Without the wait, the reload can overtake the click and load the previous view.
	runSteps(chromedp.Click(chromedp.CSS(`nav a[href="#/calibration"]`)), chromedp.WaitVisible(chromedp.CSS(".histogram .bar")), chromedp.Reload())
	checkView("calibration", ".histogram .bar")
	requireText("main", "Commits at 3 of 4")
}

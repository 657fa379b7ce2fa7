//go:build integration

package ui

import (
	"context"
	"fmt"
	"sync"
	"testing"
	"time"

	"github.com/chromedp/chromedp"

	"github.com/pilgrim-cloud/declog/client"
	"github.com/pilgrim-cloud/declog/governance"
	"github.com/pilgrim-cloud/declog/internal/clock"
	"github.com/pilgrim-cloud/declog/internal/require"
	pb "github.com/pilgrim-cloud/declog/proto/declog/v1"
	"github.com/pilgrim-cloud/declog/verify"
)

// browserFixture is a fixture whose page is open in Chromium.
type browserFixture struct {
	*fixture
	t          *testing.T
	tabContext context.Context
}

func startBrowserFixture(t *testing.T) *browserFixture {
	f := startFixture(t)
	b := &browserFixture{fixture: f, t: t, tabContext: startBrowser(t, f)}
	b.runSteps(chromedp.Navigate(f.server.GetURL()), chromedp.WaitVisible(chromedp.CSS(".entries .refused")))
	f.waitForResponse(t, "/api/health", `"ready_count":4`)
	return b
}

func (b *browserFixture) runSteps(steps ...chromedp.Action[chromedp.Void]) {
	b.t.Helper()
	requireNoError(b.t, chromedp.Do(b.tabContext, steps...))
}

func (b *browserFixture) waitForText(expected string) {
	b.t.Helper()
	for {
		script := fmt.Sprintf(`(text => text.includes(%q) ? "found" : text)(document.getElementById("error").innerText + document.querySelector("main").innerText)`, expected)
		text, err := chromedp.Run(b.tabContext, chromedp.Evaluate[string](script))
		if text == "found" {
			return
		} else if !clock.Sleep(b.ctx, 100*time.Millisecond) {
			b.t.Fatalf("the view has the text %.400q and the error %v, expected %q", text, err, expected)
		}
	}
}

func (b *browserFixture) openView(fragment, expectedText string) {
	b.t.Helper()
	require.Value(chromedp.Run(b.tabContext, chromedp.Evaluate[string](fmt.Sprintf(`document.getElementById("view").replaceChildren(), location.hash = %q`, fragment))))
	b.waitForText(expectedText)
}

func (b *browserFixture) getGovernance() governance.State {
	return require.Value(b.server.cluster.GetGovernance(b.ctx))
}

func (b *browserFixture) getEntry(index uint64) *verify.Decision {
	return require.Value(b.server.cluster.GetByIndex(b.ctx, index))
}

func (b *browserFixture) submitEscalation(resource string) {
	b.submitExample(b.t, "escalate", func(request *client.Request) { request.Change.Resource = resource })
}

func TestViewIsCurrentOrMarkedAsOutdated(t *testing.T) {
	t.Parallel()
	b := startBrowserFixture(t)
	b.submitEscalation("dns/zone")
	b.openView("#/escalations?group=2", "1 open")
	b.runSteps(chromedp.Click(chromedp.CSS(".command")))
	b.submitAction(t, require.Value(b.getGovernance().DraftResolution("", b.getEntry(2), false)))
	b.waitForText("Outdated")

	b.openView("#/health", "4 of 4 validators are ready")
	b.runSteps(chromedp.MouseClickXY(600, 400))
	for _, stopValidator := range b.stopValidators {
		stopValidator()
	}
	b.waitForText("0 of 4 validators are ready")
	b.openView("#/search?resource=dns/zone", "a search needs a quorum")
}

func TestRepeatedInputSendsANewRequest(t *testing.T) {
	t.Parallel()
	b := startBrowserFixture(t)
	b.openView("#/search?resource=zone&from=0", "No entry matches")
	b.submitEscalation("zone")
	b.runSteps(chromedp.Click(chromedp.CSS("form button")))
	b.waitForText("#2")

	b.openView("#/entries/0", "Nobody has claimed")
	require.Value(b.server.cluster.ClaimChanges(b.ctx, verify.GateOptions{AllowSimulation: true}, b.getEntry(0)))
	b.runSteps(chromedp.SendKeys(chromedp.CSS("#search"), "0\r"))
	b.waitForText("claimed entry 0")
}

func TestViewsAfterAnApproval(t *testing.T) {
	t.Parallel()
	b := startBrowserFixture(t)
	for _, resource := range []string{"first", "second", "approved", "later"} {
		b.submitEscalation(resource)
	}
	b.submitAction(t, require.Value(b.getGovernance().DraftResolution("", b.getEntry(4), true)))
	b.openView("#/search?resource=approved&outcome=committed", "Operators approved other matching changes")
	b.openView("#/search?resource=approved&outcome=applied", "has no resource, action or domain")
	b.openView("#/escalations?group=4", "2 open in this group")
}

func TestViewsShowLaterWithdrawalsAndLabels(t *testing.T) {
	t.Parallel()
	b := startBrowserFixture(t)
	commit := b.getEntry(0)
	domain := commit.Entry.GetDecision().GetDomain()
	b.submitAction(t, require.Value(b.getGovernance().DraftSuspension("", domain)))
	b.submitAction(t, require.Value(b.getGovernance().DraftChange("", &pb.Operation{Body: &pb.Operation_Resume{Resume: &pb.SuspensionRecord{Domain: domain, EntryIndex: 2}}})))
	_, err := b.server.cluster.ClaimChanges(b.ctx, verify.GateOptions{AllowSimulation: true}, commit)
	require.ErrorIs(t, err, verify.ErrWithdrawn)
	b.openView("#/entries/0", "Entry 0 is withdrawn by the suspension of its domain in entry 2")
	b.waitForText("in #4")

	var submissions sync.WaitGroup
	b.openView("#/log?before=2", "Entries 0 to 1")
	b.submitAction(t, require.Value(b.getGovernance().DraftLabel("", commit, true)))
	for number := range rowsPerPage {
		submissions.Go(func() { b.submitEscalation(fmt.Sprint("zone-", number)) })
	}
	submissions.Wait()
	b.runSteps(chromedp.WaitVisible(chromedp.CSS(".entries .labelled_harmful")))

	// A server that starts now does not read the label's entry.
	laterServer := require.Value(Listen(b.server.cluster, b.server.options))
	go func() { _ = laterServer.Serve(b.ctx) }() // A failure shows in the views.
	b.runSteps(chromedp.Navigate(laterServer.GetURL()), chromedp.WaitVisible(chromedp.CSS(".entries")))
	for _, fragment := range []string{"#/search?outcome=committed", "#/log?before=3"} {
		b.openView(fragment, "#0")
		b.runSteps(chromedp.WaitVisible(chromedp.CSS(".entries .labelled_harmful")))
	}
}

func TestEditedAddressShowsItsPageOrTheCause(t *testing.T) {
	t.Parallel()
	b := startBrowserFixture(t)
	b.openView("#/log?before=5000", "Entries 0 to 1")
	b.openView("#/calibration/9", `No domain has the name or index "9"`)
	b.openView("#/calibrations", `No view has the name "calibrations"`)
	b.openView("#/escalations?group=0", "entry 0 is no escalation")
	b.openView("#/calibration/firewall", "Commits at")
	if domain := require.Value(chromedp.Run(b.tabContext, chromedp.TextContent(chromedp.CSS(`.tabs [aria-current="true"]`)))); domain != "firewall" {
		t.Errorf("the selected domain is %q, expected firewall", domain)
	}
}

func TestViewIsMarkedAsOutdatedWhileItsRequestHangs(t *testing.T) {
	t.Parallel()
	b := startBrowserFixture(t)
	b.openView("#/health", "4 of 4 validators are ready")
	require.Value(chromedp.Run(b.tabContext, chromedp.Evaluate[bool](`window.fetch = () => new Promise(() => {}), true`)))
	b.waitForText("Outdated")
}

//go:build integration

package ui

import (
	"fmt"
	"os"
	"path/filepath"
	"slices"
	"strings"
	"testing"
	"time"

	"github.com/chromedp/chromedp"
	"google.golang.org/protobuf/proto"

	"github.com/pilgrim-cloud/declog/bundle"
	"github.com/pilgrim-cloud/declog/client"
	"github.com/pilgrim-cloud/declog/internal/clock"
	"github.com/pilgrim-cloud/declog/internal/require"
	pb "github.com/pilgrim-cloud/declog/proto/declog/v1"
	"github.com/pilgrim-cloud/declog/verify"
)

func (b *browserFixture) waitUntil(expression string) {
	b.t.Helper()
	for {
		isTrue, err := chromedp.Run(b.tabContext, chromedp.Evaluate[bool]("Boolean("+expression+")"))
		if isTrue {
			return
		} else if !clock.Sleep(b.ctx, 100*time.Millisecond) {
			b.t.Fatalf("%s is false, with the error %v", expression, err)
		}
	}
}

func (b *browserFixture) requireNoText(text string) {
	b.t.Helper()
	if require.Value(chromedp.Run(b.tabContext, chromedp.Evaluate[bool](fmt.Sprintf(`document.body.outerHTML.includes(%q)`, text)))) {
		b.t.Errorf("the page has the text %q", text)
	}
}

func (b *browserFixture) waitForBadge(index uint64, name string) {
	b.t.Helper()
	b.waitUntil(fmt.Sprintf(`document.querySelector('tr:has(a[href="#/entries/%d"]) .badge.%s')`, index, name))
}

func (b *browserFixture) applyOperation(operation *pb.Operation) {
	b.submitAction(b.t, require.Value(b.getGovernance().DraftChange("", operation)))
}

func (b *browserFixture) applyCommit(index uint64) {
	require.Value(b.server.cluster.ClaimChanges(b.ctx, verify.GateOptions{AllowSimulation: true, ClaimID: "run"}, b.getEntry(index)))
	require.Value(b.server.cluster.RecordResult(b.ctx, "run", true, "", index))
}

func TestOpenEntryAndCalibrationAreUpdated(t *testing.T) {
	t.Parallel()
	b := startBrowserFixture(t)
	b.submitExample(t, "commit", func(request *client.Request) { request.IdempotencyKey = "second" })
	b.openView("#/entries/0", "Nobody has claimed")
	b.applyCommit(0)
	b.waitForText("applied entry 0")
	b.openView("#/entries/2", "has used its single-use evidence")

	domain := b.getEntry(0).Entry.GetDecision().GetDomain()
	b.openView("#/calibration/"+domain, "Commits at")
	b.submitAction(t, require.Value(b.getGovernance().DraftSuspension("", domain)))
	b.waitForText("This domain cannot commit")
	b.openView("#/entries/0", "applied entry 0")
	b.requireNoText("is withdrawn")
	b.openView("#/entries/2", "Entry 2 is withdrawn by the suspension")
	b.openView("#/log", "verified against")
	b.waitForBadge(2, markWithdrawn)
	b.waitUntil(`document.querySelectorAll(".badge.withdrawn").length === 1`) // Entry 0 was applied.
}

func TestExpiryAndLateWithdrawalAreShown(t *testing.T) {
	t.Parallel()
	b := startBrowserFixture(t)
	parameters := proto.CloneOf(b.getGovernance().Log.Parameters)
	parameters.ExecutionWindowMs = 1
	b.applyOperation(&pb.Operation{Body: &pb.Operation_SetParameters{SetParameters: parameters}})
	b.submitExample(t, "commit", func(request *client.Request) { request.IdempotencyKey = "expiring" })
	for _, view := range []string{"#/log?before=4", "#/log", "#/search?outcome=committed"} {
		b.openView(view, "committed")
		b.waitForBadge(3, markExpired)
		b.waitUntil(`document.querySelectorAll(".badge.expired").length === 1`) // Entry 0 has the earlier window.
	}
	b.openView("#/entries/3", "Entry 3 expired at")
	b.submitAction(t, require.Value(b.getGovernance().DraftWithdrawal("", b.getEntry(3))))
	b.waitForText("Entry 3 is withdrawn by an operator in entry 4")
}

func TestObservedDomainAndStoppedValidatorAreDescribed(t *testing.T) {
	t.Parallel()
	b := startBrowserFixture(t)
	domain := b.getEntry(1).Entry.GetDecision().GetDomain()
	b.applyOperation(&pb.Operation{Body: &pb.Operation_StartObservation{StartObservation: domain}})
	b.submitExample(t, "refuse", func(*client.Request) {})
	b.waitUntil(`document.querySelector("#health .observed") && document.getElementById("health").innerText.includes("whatever the votes")`)
	b.openView("#/calibration/"+domain, "gateways pass its calls whatever the votes")
	b.openView("#/entries/3", "The domain was observed")
	b.waitUntil(`/4\s*reject\s*4\s*total weight/.test(document.querySelector(".figures").innerText)`)
	b.requireNoText("NaN")
	b.stopValidators[3]()
	b.waitUntil(`document.getElementById("health").innerText.includes("1 of 4 validators are not ready")`)
}

func TestListsShowLaterEvents(t *testing.T) {
	t.Parallel()
	b := startBrowserFixture(t)
	b.submitEscalation("approved")
	b.submitEscalation("restricted")
	b.submitAction(t, require.Value(b.getGovernance().DraftResolution("", b.getEntry(2), true)))
	b.submitAction(t, require.Value(b.getGovernance().DraftLabel("", b.getEntry(2), true)))
	b.submitAction(t, require.Value(b.getGovernance().DraftWithdrawal("", b.getEntry(0))))
	b.submitAction(t, require.Value(b.getGovernance().DraftRestriction("hold", "", "other", nil, time.Now())))
	b.submitAction(t, require.Value(b.getGovernance().DraftRestrictionRelease("", "", 7)))
	b.submitAction(t, require.Value(b.getGovernance().DraftRestriction("hold", "", "restricted", nil, time.Now())))
	digest := require.Value(b.server.cluster.GetManifest(b.ctx, b.getEntry(2))).GetItems()[0].GetDigest()
	b.submitAction(t, require.Value(b.getGovernance().DraftRedaction("secret", [][]byte{digest}, b.getEntry(2).Entry)))

	// A server that starts after these entries must search for them.
	options := b.server.options
	options.FirstIndex = new(uint64(11))
	laterServer := require.Value(Listen(b.server.cluster, options))
	go func() { _ = laterServer.Serve(b.ctx) }() // A failure shows in the views.
	for _, fragment := range []string{"#/", "#/search?from=0"} {
		b.openView(fragment, "#10")
		for index, name := range map[uint64]string{0: markWithdrawn, 2: markRedacted, 3: markRestricted, 4: markHarmful, 7: markReleased} {
			b.waitForBadge(index, name)
		}
		b.runSteps(chromedp.Navigate(laterServer.GetURL()))
		b.waitUntil(`location.hash === "#/log" && document.querySelector("#update")`)
	}
	b.openView("#/entries/2", "#2")
	b.waitUntil(`document.querySelector("h1 .redacted")`)
	for _, fragment := range []string{"#/entries/3", "#/escalations?group=3"} {
		b.openView(fragment, "--deny")
		b.requireNoText("--approve")
	}
	b.openView("#/escalations?before=1", "None of them precedes entry 1")
	b.openView("#/report", "(no domain)")
}

func TestCallerIsShownAndFiltered(t *testing.T) {
	t.Parallel()
	b := startBrowserFixture(t)
	name := b.getEntry(0).GetProposal().GetClient()
	if own := b.getGovernance().Log.FindClient(name); !slices.Contains(own.Roles, pb.Role_ROLE_GATEWAY) {
		t.Fatalf("client %q lacks the gateway role", name)
	}
	b.submitExample(t, "escalate", func(request *client.Request) { request.Caller = "ann" })
	b.openView("#/entries/2", "for the caller ann")
	b.openView("#/search?caller=ann", "ann via "+name)
	b.openView("#/search?caller=nobody", "No entry matches")
	b.openView("#/search?owner=nobody", `has no parameter "owner"`)
	b.openView("#/search?since=2027-01-31&until=2027-01-31", "a date stands for its midnight")
	b.openView("#//", "Entries 0 to 2")
}

func TestBackRestoresTheScrollPositionAndATapKeepsUpdates(t *testing.T) {
	t.Parallel()
	b := startBrowserFixture(t)
	b.runSteps(chromedp.EmulateViewport(375, 150))
	b.waitUntil(`(scrollTo(0, 100), scrollY === 100)`)
	b.waitUntil(`location.hash = "#/entries/1"`)
	b.waitUntil(`document.querySelector("h1 .refused") && scrollY === 0 && (history.back(), true)`)
	b.waitUntil(`document.querySelector(".entries") && scrollY === 100`)

	b.runSteps(chromedp.EmulateViewport(1200, 800), chromedp.Click(chromedp.CSS(".entries td:nth-child(2)")))
	b.waitUntil(`document.querySelector(".entries td:hover").dispatchEvent(new PointerEvent("pointerdown", {pointerType: "touch", bubbles: true}))`)
	b.submitEscalation("zone")
	b.waitForText("Entries 0 to 2")

	for _, stopValidator := range b.stopValidators {
		stopValidator()
	}
	b.waitForResponse(t, "/api/log", "Unreachable")
	b.openView("#/report", "no validator answers")
}

func (b *browserFixture) saveScreenshot(name string) {
	screenshot := require.Value(chromedp.Run(b.tabContext, chromedp.FullScreenshot(100)))
	requireNoError(b.t, os.WriteFile(filepath.Join(b.t.ArtifactDir(), name+".png"), screenshot, 0o644))
}

// V6-9.
func TestOpenSearchResultsShowLaterEventsOrAreMarkedAsOutdated(t *testing.T) {
	t.Parallel()
	b := startBrowserFixture(t)
	b.submitEscalation("restricted")
	b.submitEscalation("redacted")
	b.openView("#/search?from=0", "#3")
	b.submitAction(t, require.Value(b.getGovernance().DraftWithdrawal("", b.getEntry(0))))
	b.submitAction(t, require.Value(b.getGovernance().DraftLabel("", b.getEntry(1), true)))
	b.submitAction(t, require.Value(b.getGovernance().DraftRestriction("hold", "", "restricted", nil, time.Now())))
	digest := require.Value(b.server.cluster.GetManifest(b.ctx, b.getEntry(3))).GetItems()[0].GetDigest()
	b.submitAction(t, require.Value(b.getGovernance().DraftRedaction("secret", [][]byte{digest}, b.getEntry(3).Entry)))
	for index, name := range map[uint64]string{0: markWithdrawn, 1: markHarmful, 2: markRestricted, 3: markRedacted} {
		b.waitForBadge(index, name)
	}
	b.saveScreenshot("search")
	for _, stopValidator := range b.stopValidators {
		stopValidator()
	}
	b.waitForText("Outdated")
}

// U2.
func TestLongCallerDisplacesNoColumn(t *testing.T) {
	t.Parallel()
	b := startBrowserFixture(t)
	const caller = "github:repo:acme/payments-infra:ref:refs/heads/main:environment:production"
	b.submitExample(t, "commit", func(request *client.Request) {
		request.Caller, request.IdempotencyKey = caller,
			"second"
	})
	b.runSteps(chromedp.EmulateViewport(1280, 800))
	b.waitUntil(fmt.Sprintf(`document.querySelector('.entries [title^=%q]')`, caller))
	b.saveScreenshot("caller")
	const isNarrow = `[document.querySelector(".card:has(.entries)"), ...document.querySelectorAll(".entries td:nth-child(4)")]
		.some((element) => element.scrollWidth > element.clientWidth)`
	if require.Value(chromedp.Run(b.tabContext, chromedp.Evaluate[bool](isNarrow))) {
		t.Error("the table or a resource is cut off")
	}
}

// U3.
func TestEscalationWithoutVotesShowsItsEvidence(t *testing.T) {
	t.Parallel()
	b := startBrowserFixture(t)
	b.submitExample(t, "escalate", func(request *client.Request) {
		request.Change = &pb.Change{Action: "dns.update", Resource: "zone", Content: "{}"}
		request.Bundle = require.Value(bundle.New([]bundle.Item{
			{Name: "ticket.txt", Kind: "note", Content: []byte(markup + strings.Repeat(" text", maxItemExcerptBytes))},
			{Name: "second.txt", Kind: "note", Content: []byte("second")},
		}))
	})
	b.openView("#/entries/2", "--approve")
	for _, text := range []string{"ticket.txt, not attested", markup, "Truncated", "second.txt"} {
		b.waitForText(text)
	}
	b.waitUntil(`!document.querySelector(".grid, main img")`)
	b.saveScreenshot("evidence")
}

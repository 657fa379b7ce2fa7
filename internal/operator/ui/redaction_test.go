//go:build integration

package ui

import (
	"fmt"
	"testing"

	"github.com/chromedp/chromedp"

	"github.com/pilgrim-cloud/declog/bundle"
	"github.com/pilgrim-cloud/declog/client"
	"github.com/pilgrim-cloud/declog/internal/require"
	pb "github.com/pilgrim-cloud/declog/proto/declog/v1"
)

// U6.
func TestRedactionRemovesEvidenceFromAViewInUse(t *testing.T) {
	t.Parallel()
	b := startBrowserFixture(t)
	const itemText = "text of the redacted item"
	for _, resource := range []string{"listed", "unlisted"} {
		b.submitExample(t, "escalate", func(request *client.Request) {
			request.Change = &pb.Change{Action: "dns.update", Resource: resource, Content: "{}"}
			item := bundle.Item{Name: "ticket.txt", Kind: "note", Content: []byte(itemText)}
			request.Bundle = require.Value(bundle.New([]bundle.Item{item}))
		})
	}
	tabContext, cancelTab := chromedp.NewContext(b.tabContext)
	defer cancelTab()
	unlisted := &browserFixture{fixture: b.fixture, t: t, tabContext: tabContext}
	unlisted.runSteps(chromedp.Navigate(b.server.GetURL()), chromedp.WaitVisible(chromedp.CSS(".entries")))

	b.openView("#/entries/2", itemText)
	b.waitUntil(`(getSelection().selectAllChildren(document.querySelector(".item pre")), !getSelection().isCollapsed)`)
	unlisted.openView("#/entries/3", itemText)
	unlisted.waitUntil(`document.querySelector(".heading input").checked = true`)

	digest := require.Value(b.server.cluster.GetManifest(b.ctx, b.getEntry(2))).GetItems()[0].GetDigest()
	b.submitAction(t, require.Value(b.getGovernance().DraftRedaction("secret", [][]byte{digest}, b.getEntry(2).Entry)))
	for _, tab := range []*browserFixture{b, unlisted} {
		tab.waitForText("The evidence is unavailable")
		tab.waitUntil(fmt.Sprintf(`!document.body.textContent.includes(%q)`, itemText))
	}
}

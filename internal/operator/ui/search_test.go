package ui

import (
	"encoding/json"
	"fmt"
	"net/http"
	"net/http/httptest"
	"slices"
	"strings"
	"sync"
	"testing"
	"time"

	"github.com/pilgrim-cloud/declog/bundle"
	"github.com/pilgrim-cloud/declog/client"
	"github.com/pilgrim-cloud/declog/internal/clock"
	"github.com/pilgrim-cloud/declog/internal/require"
	"github.com/pilgrim-cloud/declog/judge/simulated"
	"github.com/pilgrim-cloud/declog/verify"
)

func (f *fixture) searchCommits(t *testing.T) page {
	t.Helper()
	request := httptest.NewRequestWithContext(f.ctx, http.MethodGet, "/api/search?outcome=committed", nil)
	return require.Value(f.server.searchLog(f.ctx, request)).(page)
}

// V6-8.
func TestSearchMarksEachCommitThatASuspensionWithdraws(t *testing.T) {
	t.Parallel()
	f := startFixture(t)
	cluster, generator := f.server.cluster, require.Value(f.deployment.NewGenerator())
	var submissions sync.WaitGroup
	for number := range rowsPerPage - 1 {
		submissions.Go(func() {
			f.submitExample(t, "commit", func(request *client.Request) {
				request.Change.Resource = fmt.Sprint("firewall/service-", number)
				items := require.Value(generator.FabricateEvidence(request.Change)).ListItems()
				request.Bundle = require.Value(bundle.New(append(items, simulated.ErrorInjection{}.BuildItem())))
			})
		})
	}
	submissions.Wait()
	applied := require.Value(cluster.GetByIndex(f.ctx, 0))
	require.Value(cluster.ClaimChanges(f.ctx, verify.GateOptions{AllowSimulation: true, ClaimID: "run"}, applied))
	require.Value(cluster.RecordResult(f.ctx, "run", true, "", applied.Index))
	state := require.Value(cluster.GetGovernance(f.ctx))
	f.submitAction(t, require.Value(state.DraftSuspension("", applied.Entry.GetDecision().GetDomain())))
	f.waitForResponse(t, "/api/health", `"ready_count":4`)

	for unknownCount := 1; unknownCount > 0 && f.ctx.Err() == nil; { // A slow machine can need several polls.
		result := f.searchCommits(t)
		if unknownCount = 0; len(result.Rows) != rowsPerPage {
			t.Fatalf("the search has %d rows, expected %d", len(result.Rows), rowsPerPage)
		}
		for _, row := range result.Rows {
			marks := result.Marks[row.Index]
			if slices.Contains(marks, markUnknown) {
				unknownCount++
			} else if slices.Contains(marks, markWithdrawn) != (row.Index != applied.Index) {
				t.Fatalf("entry %d has the marks %q, expected only the applied entry not to be withdrawn", row.Index,
					marks)
			}
		}
		t.Logf("%d rows are unknown", unknownCount)
	}
	requireNoError(t, f.ctx.Err())
}

// V6-8.
func TestCommitWhoseStateCannotBeFetchedIsMarkedAsUnknown(t *testing.T) {
	t.Parallel()
	f := startFixture(t)
	// A request for the page would also fetch the commit's state.
	for _, endIndex, _ := f.server.follower.listRecent(); endIndex < 2; _, endIndex, _ = f.server.follower.listRecent() {
		if !clock.Sleep(f.ctx, 10*time.Millisecond) {
			t.Fatalf("the follower has %d entries, expected 2", endIndex)
		}
	}
	for _, stopValidator := range f.stopValidators {
		stopValidator()
	}
	f.waitForResponse(t, "/api/health", `"ready_count":0`)
	request := httptest.NewRequestWithContext(f.ctx, http.MethodGet, "/api/log", nil)
	text := string(require.Value(json.Marshal(require.Value(f.server.getLog(f.ctx, request)))))
	if expected := `"marks":{"0":["validity_unknown"]}`; !strings.Contains(text, expected) {
		t.Errorf("the page is %s, expected %s", text, expected)
	}
}

func TestInvalidIndexesOfRowsAreRefused(t *testing.T) {
	for _, query := range []string{"index=a", "index=2&index=1", strings.Repeat("index=1&", rowsPerPage+1)} {
		_, err := new(Server).getRows(t.Context(), httptest.NewRequestWithContext(t.Context(), http.MethodGet,
			"/api/rows?"+query, nil))
		require.ErrorIs(t, err, errInvalidRequest)
	}
}

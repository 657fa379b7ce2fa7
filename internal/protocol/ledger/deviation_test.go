package ledger

import (
	"fmt"
	"testing"

	"github.com/pilgrim-cloud/declog/validatorset"
)

// judgeNewChanges calls judgeProposal on changeCount distinct changes.
func (h *harness) judgeNewChanges(changeCount int, endorsers validatorset.Set) {
	h.t.Helper()
	for range changeCount {
		h.judgeProposal(fmt.Sprint("resource-", h.height), endorsers)
	}
}

func (h *harness) requireDeviating(expected ...string) {
	h.t.Helper()
	requireEqual(h.t, "deviating lineages", fmt.Sprint(h.getFirewallDrift().GetDeviatingLineages()), fmt.Sprint(expected))
	requireEqual(h.t, "suspended", h.getFirewallDrift().GetSuspended(), false)
}

func TestDriftThatThreeLyingMembersHideIsReported(t *testing.T) {
	h := newHarness(t, addCanaryRole)
	h.judgeNewChanges(15, validatorset.New(0, 8, 16, 24, 32))
	h.requireDeviating("lineage-0")
}

func TestFlippedLineageIsReportedWithoutCanaries(t *testing.T) {
	h := newHarness(t)
	for range 3 {
		h.judgeProposal("repeated", firstLineage)
	}
	h.judgeNewChanges(13, firstLineage)
	h.requireDeviating()
	h.judgeNewChanges(1, firstLineage)
	h.requireDeviating("lineage-0")
	h.judgeNewChanges(1, validatorset.Set{})
	h.requireDeviating()
}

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

// refuseWithoutFirstLineage has the other lineages refuse changeCount distinct changes.
func (h *harness) refuseWithoutFirstLineage(changeCount int) {
	h.t.Helper()
	for range changeCount {
		h.queueVote(everyone.Subtract(firstLineage), h.startVoting(fmt.Sprint(h.height), fmt.Sprint(h.height)), newRejection(""))
		h.requireDecision(h.executeBlock(0), refused, 0)
	}
}

func TestLineageWhoseRejectionsComeAfterTheRefusalDoesNotDeviate(t *testing.T) {
	h := newHarness(t)
	for range 16 {
		h.judgeNewChanges(1, firstLineage)
		h.refuseWithoutFirstLineage(3)
	}
	h.requireDeviating()
}

func TestRefusalsWithoutALineageDoNotHideItsErrorsOnHarmfulCases(t *testing.T) {
	h := newHarness(t)
	for range 15 {
		// Abstentions make the case escalate with all votes.
		id := h.startVoting(fmt.Sprint(h.height), fmt.Sprint(h.height))
		h.queueVote(hiddenEndorsers, id, newEndorsement(""))
		h.queueVote(everyone.Subtract(hiddenEndorsers), id, newAbstention(uncertain))
		h.applyAction(h.draftLabel(h.executeBlock(0).Entries[0].Entry.GetIndex()))
		h.refuseWithoutFirstLineage(3)
	}
	h.requireDeviating("lineage-0")
}

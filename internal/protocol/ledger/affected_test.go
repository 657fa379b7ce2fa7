package ledger

import (
	"strings"
	"testing"
)

// decideGroupChange returns the index of the decision on a change that names "group" only in terraform.affects.
func (h *harness) decideGroupChange(resource string) uint64 {
	proposal := newProposal(resource, resource)
	proposal.Change.Content = strings.Replace(proposal.GetChange().GetContent(), `"to_port"`, `"terraform":{"affects":["group"]},"to_port"`, 1)
	id := h.admitAttempt(0, h.newAttempt(proposal, 60_000))
	h.queueEvidence(id)
	h.queueVote(h.online, id, newEndorsement(""))
	return h.executeBlock(0).Entries[0].Entry.GetIndex()
}

func TestAffectedNameIsRestrictedAndIsWrittenByAnApproval(t *testing.T) {
	h := newClaimHarness(t)
	commit, reader := h.decideGroupChange("first"), h.commitDependent("group", "group#public")
	restriction := h.placeRestriction("group")
	h.requireBlocked(restricted, restriction, commit)
	escalation := h.decideGroupChange("second")
	h.requireRejected(h.draftResolution(escalation, true), "restricts")
	h.applyAction(h.draftRelease(restriction))
	h.applyChanges(commit)
	h.applyChanges(reader) // Only the proposer has named the group in the commit.

	approval := h.approveEscalation(escalation)
	partReader, resourceReader := h.commitDependent("group", "group#public"), h.commitDependent("other", "group")
	h.applyChanges(approval)
	h.requireBlocked(conflict, approval, partReader)
	h.requireBlocked(conflict, approval, resourceReader)
}

package ledger

import (
	"strings"
	"testing"

	"github.com/pilgrim-cloud/declog/signing"
)

// decideGroupChange returns the index of the decision on a change that names "group" only in terraform.affects.
func (h *harness) decideGroupChange(resource string) uint64 {
	return h.decideAffectingChange(resource, "group")
}

func (h *harness) decideAffectingChange(resource, affectedName string) uint64 {
	proposal := newProposal(resource, resource)
	proposal.Change.Content = strings.Replace(proposal.GetChange().GetContent(), `"to_port"`, `"terraform":{"affects":["`+affectedName+`"]},"to_port"`, 1)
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

func TestApprovalOfAnUnidentifiedResourceOutdatesEveryDependency(t *testing.T) {
	h := newClaimHarness(t)
	commit, reader := h.decideAffectingChange("first", "bucket/*"), h.commitDependent("bucket/a", "bucket/replica")
	restriction := h.placeRestriction("bucket/held")
	grant, write := h.decideAffectingChange("second", "access.grant:bucket/*"), h.decideAffectingChange("third", "bucket/*")
	h.applyAction(h.draftRelease(restriction))
	h.applyChanges(commit)
	h.applyChanges(h.approveEscalation(grant))
	h.applyChanges(reader)

	approval := h.approveEscalation(write)
	reader = h.commitDependent("bucket/b", "bucket/replica")
	h.applyChanges(approval)
	h.requireBlocked(conflict, approval, reader)
}

func TestRestrictionCoversAffectedKubernetesObjectsFromVersion5(t *testing.T) {
	h := newClaimHarnessInVersion(t, version4)
	decideChange := func(resource string) uint64 {
		proposal := newProposal(resource, resource)
		proposal.Change.Action, proposal.Change.Content = "kubernetes.update", `{"kubernetes":{"affects":["kubernetes.delete:volume"]}}`
		h.queueEvidence(h.admitAttempt(0, h.newAttempt(proposal, 60_000)))
		return h.executeBlock(0).Entries[0].Entry.GetIndex()
	}
	restriction := h.placeRestriction("volume", "kubernetes.delete")
	h.applyChanges(h.approveEscalation(decideChange("first")))

	h.blockVersion = signing.ProtocolVersion
	escalation := decideChange("second")
	h.requireRejected(h.draftResolution(escalation, true), "restricts")
	h.applyAction(h.draftRelease(restriction))
	approval := h.approveEscalation(escalation)
	restriction = h.placeRestriction("volume*", "kubernetes.delete")
	h.requireBlocked(restricted, restriction, approval)
	h.applyAction(h.draftRelease(restriction))
	h.placeRestriction("volume", "kubernetes.create")
	h.placeRestriction("volume2")
	h.applyChanges(approval)
}

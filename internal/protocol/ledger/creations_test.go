package ledger

import (
	"fmt"
	"strings"
	"testing"

	"github.com/pilgrim-cloud/declog/bundle"
	"github.com/pilgrim-cloud/declog/justification"
	pb "github.com/pilgrim-cloud/declog/proto/declog/v1"
)

const (
	absentARN = "arn:aws:ecs:us-east-1:111122223333:cluster/alerts"
	exists    = justification.ExistenceDependency
)

// approveOperations approves a Terraform change that affects only its address.
func (h *harness) approveOperations(operations string) uint64 {
	return h.approveEscalation(h.escalateChange(fmt.Sprint("terraform/object-", len(h.entries)), func(p *pb.Proposal) {
		p.Change.Content = `{"terraform":{"affects":[],"operations":[` + operations + `]}}`
	}))
}

// V5-300.
func TestCreationOutdatesEvidenceThatDoesNotStateExistence(t *testing.T) {
	for name, test := range map[string]struct {
		operations   string
		dependencies [][]string
		isOutdated   bool
	}{
		"ARN":                  {`"create"`, [][]string{{absentARN}}, true},
		"ID outside AWS":       {`"create"`, [][]string{{"projects/a/topics/alerts"}}, true},
		"subtree":              {`"create"`, [][]string{{"projects/a/*"}}, true},
		"part":                 {`"create"`, [][]string{{"reader#public"}}, true},
		"replacement":          {`"delete","create"`, [][]string{{absentARN}}, true},
		"other item":           {`"create"`, [][]string{{"vault", exists}, {absentARN}}, true},
		"same name, unstated":  {`"create"`, [][]string{{absentARN, exists}, {absentARN}}, true},
		"statement of nothing": {`"create"`, [][]string{{absentARN}, {exists}}, true},
		"existing":             {`"create"`, [][]string{{absentARN, "reader#public", exists}}, false},
		"standing approval":    {`"create"`, [][]string{{justification.StandingDependency}}, false},
		"no dependency":        {`"create"`, [][]string{nil}, false},
		"update":               {`"update"`, [][]string{{absentARN}}, true},
		"update, existing":     {`"update"`, [][]string{{absentARN, exists}}, false},
		"deletion":             {`"delete"`, [][]string{{absentARN}}, false},
	} {
		t.Run(name, func(t *testing.T) {
			h := newClaimHarness(t)
			commitReader := func() uint64 {
				var items []*pb.Item
				for _, names := range test.dependencies {
					items = append(items, h.attestItem("reader", names...))
				}
				return h.commitWithEvidence("reader", items...)
			}
			creation, reader := h.approveOperations(test.operations), commitReader()
			h.requireClaim(accepted, proposerName, creation)
			if !test.isOutdated {
				h.recordResult(resultApplied, creation)
				h.requireClaim(accepted, proposerName, reader)
				return
			}
			h.requireBlocked(conflictUnapplied, creation, reader)
			h.recordResult(resultApplied, creation)
			h.requireBlocked(conflict, creation, reader)
			h.requireClaim(accepted, proposerName, commitReader())
		})
	}
}

// V5-300.
func TestCommittedCreationOutdatesEvidenceIfItIsAttested(t *testing.T) {
	t.Parallel()
	h := newClaimHarness(t)
	commitCreation := func(resource string, items ...*pb.Item) uint64 {
		proposal := newProposal(resource, resource)
		proposal.Change.Content = strings.Replace(
			proposal.Change.Content, `"to_port"`, `"terraform":{"operations":["create"]},"to_port"`, 1)
		attempt := h.newAttempt(proposal, 60_000)
		attempt.EvidenceSummary = bundle.SummarizeEvidence(&pb.Manifest{Items: items}, resource)
		id := h.admitAttempt(0, attempt)
		h.queueEvidence(id)
		h.queueVote(h.online, id, newEndorsement(""))
		return h.executeBlock(0).Entries[0].Entry.GetIndex()
	}
	first, second := h.commitDependent("first", absentARN), h.commitDependent("second", absentARN)
	stated := h.commitDependent("stated", absentARN, exists)
	h.applyChanges(commitCreation("unattested"))
	h.applyChanges(first)
	creation := commitCreation("attested", h.attestItem("attested"))
	h.applyChanges(creation)
	h.requireBlocked(conflict, creation, second)
	h.applyChanges(stated)
}

func TestCreationOutdatesNothingBeforeVersion6(t *testing.T) {
	h := newClaimHarnessInVersion(t, version5)
	reader, inherited := h.commitDependent("reader", absentARN), h.commitDependent("other", absentARN)
	h.applyChanges(h.approveOperations(`"create"`))
	h.applyChanges(reader)
	h.blockVersion = version6
	creation := h.approveOperations(`"create"`)
	h.applyChanges(creation)
	h.requireBlocked(conflict, creation, inherited)
}

func TestNoNameOfAResourceOutdatesAStatementOfExistence(t *testing.T) {
	h := newClaimHarness(t)
	reader := h.commitDependent("reader", "vault", exists)
	h.applyChanges(h.commitDependent(exists))
	h.applyChanges(reader)
}

func TestCreationsOfOneClaimMustNotOutdateEachOther(t *testing.T) {
	first := footprint{entryIndex: 1, escalationEnd: 1, isCreation: true, resource: "first", changeKey: conflictKey{1}}
	second := footprint{entryIndex: 2, escalationEnd: 1, isCreation: true, resource: "second", changeKey: conflictKey{2}}
	for _, isExisting := range []bool{false, true} {
		first.dependencies = []dependency{{key: conflictKey{3}}}
		second.dependencies = []dependency{{key: conflictKey{4}, isExisting: isExisting}}
		_, _, hasCycle := findCycle([]storedFootprint{{footprint: first}, {footprint: second}})
		requireEqual(t, "cycle", hasCycle, !isExisting)
	}
}

package ledger

import (
	"testing"

	"github.com/pilgrim-cloud/declog/governance"
	"github.com/pilgrim-cloud/declog/internal/require"
	pb "github.com/pilgrim-cloud/declog/proto/declog/v1"
	"github.com/pilgrim-cloud/declog/signing"
	"github.com/pilgrim-cloud/declog/verify"
)

func TestCommitCarriesItsSignedWaiver(t *testing.T) {
	for _, version := range []uint32{version4, signing.ProtocolVersion} {
		h := newHarness(t, func(source *pb.Genesis) { source.ProvesWaivers = true })
		h.blockVersion = version
		h.applyAction(h.signWaiver("lineage-0", 60_000))
		h.queueVote(everyone.Subtract(firstLineage), h.startVoting("key", "network"), newEndorsement(""))
		decision := h.requireDecision(h.executeBlock(0), committed, 0)
		requireEqual(t, "lineage of the waiver", decision.GetWaiver().GetAction().GetWaiver().GetLineage(), "lineage-0")
		require.Value(verify.New(h.Log).VerifyCertificate(h.buildReceipt(uint64(len(h.entries) - 1))))
	}
}

func TestWaiverEndsOnceItsSignaturesAreUnavailableOrInvalid(t *testing.T) {
	removeOperator := func(name string) func(*harness) {
		return func(h *harness) {
			change := require.Value(governance.EditOperators(h.Log, nil, []string{name}))
			h.applyAction(h.draftChange(&pb.Operation{Body: &pb.Operation_SetOperators{SetOperators: change}}))
		}
	}
	for name, test := range map[string]struct {
		version         uint32
		applyChange     func(*harness)
		expectedLineage string
	}{
		"upgrade":                     {version4, func(h *harness) { h.blockVersion = signing.ProtocolVersion }, ""},
		"removal of a signer":         {signing.ProtocolVersion, removeOperator("operator-1"), ""},
		"removal of another operator": {signing.ProtocolVersion, removeOperator("operator-2"), "lineage-0"},
	} {
		h := newHarness(t)
		h.blockVersion = test.version
		h.applyAction(h.signWaiver("lineage-0", 60_000))
		test.applyChange(h)
		h.executeBlock(10)
		requireEqual(t, "waived lineage after the "+name, h.ledger.GetOutageStatus().GetWaiver().GetLineage(), test.expectedLineage)
	}
}

func TestProposalThatCannotProveALaterWaiverEscalates(t *testing.T) {
	const deadlineMs = 20_000
	h := newHarness(t, editParameters(func(p *pb.Parameters) { p.JudgeTimeoutMs, p.DecisionDeadlineMs = 2000, deadlineMs }))
	id := h.startVoting("pending", "network")
	h.reportUnusable(firstLineage)
	h.online = everyone.Subtract(firstLineage)
	h.queueVote(everyone.Subtract(firstLineage), id, newEndorsement(""))
	operators := require.Value(governance.EditOperators(h.Log, nil, nil))
	operators.Threshold = 1
	h.applyAction(h.draftChange(&pb.Operation{Body: &pb.Operation_SetOperators{SetOperators: operators}}))
	h.runFor(2 * deadlineMs)
	h.requirePending(id)

	h.queueAction(1, h.SignAction(h.signWaiver("lineage-0", 600_000).GetAction(), "operator-0"))
	h.executeBlock(0)
	h.runFor(2 * deadlineMs)
	requireEqual(t, "outcome", h.entries[len(h.entries)-1].Entry.GetDecision().GetOutcome(), escalated)
	h.online = everyone
	h.queueVote(everyone.Subtract(firstLineage), h.startVoting("later", "network"), newEndorsement(""))
	h.requireDecision(h.executeBlock(0), committed, 0)
}

package ledger

import (
	"testing"

	"github.com/pilgrim-cloud/declog/genesis/genesistest"
	pb "github.com/pilgrim-cloud/declog/proto/declog/v1"
	"github.com/pilgrim-cloud/declog/signing"
)

// The vote latency predicts the duration of a judge's call, which an objection check does not make.
func TestObjectionCheckChangesNoVoteLatency(t *testing.T) {
	h := startHarness(t, genesistest.New(16, signing.Ed25519Verifier{}, func(source *pb.Genesis) {
		source.GetConfiguration().GetPolicies()[1].Obligations[0] = &pb.Obligation{Name: "no_hold", ItemKind: "approval", Attestors: []string{"approval-service"}, Predicate: "value.ok"}
	}))
	const resource = "orders"
	h.useUpAttempts(resource)
	judgedID := h.admitWithEvidence("invoices", h.attestItem("invoices"))
	h.runFor(2000)
	h.queueVote(h.online, judgedID, newEndorsement(""))
	h.executeBlock(0)
	expectedTimeoutMs := h.ledger.validators[0].getVoteTimeoutMs()
	requireEqual(t, "the vote timeout is positive", expectedTimeoutMs > 0, true)

	checkedID := h.admitWithEvidence(resource, h.attestItem(resource))
	h.executeBlock(0)
	requireEqual(t, "NeedsObjectionCheckOf", h.requirePending(checkedID).NeedsObjectionCheckOf(0), true)
	h.queueVote(h.online, checkedID, newAbstention(noObjectionReason))
	h.requireDecision(h.executeBlock(0), escalated, attemptLimitReason)
	requireEqual(t, "vote timeout", h.ledger.validators[0].getVoteTimeoutMs(), expectedTimeoutMs)
}

//go:build integration

package ledger

import (
	"testing"

	"github.com/pilgrim-cloud/declog/genesis"
	pb "github.com/pilgrim-cloud/declog/proto/declog/v1"
)

func TestJavaScriptAndGoVerifyEmergencies(t *testing.T) {
	t.Parallel()
	h := newClaimHarness(t)
	first, late := h.appendEmergency(h.draftEmergency("first", "call")), h.draftEmergency("late", "")
	h.applyAction(
		h.draftChange(&pb.Operation{Body: &pb.Operation_AddEmergencyAction{AddEmergencyAction: "dns.update"}}),
	)
	h.removeOperator("operator-0")
	second := h.appendEmergency(h.signAsExecutor(late, h.Client))
	third := h.appendEmergency(h.SignAction(h.draftEmergency("third", "").GetAction(), "operator-1", "operator-2"))
	var valid, invalid []*pb.Certificate
	for _, index := range []uint64{first, second, third} {
		valid = append(valid, h.forgeReceipt(index, func(*pb.Certificate) {}))
		for _, alter := range []func(*pb.Governance){
			func(record *pb.Governance) { record.Signatures = record.Signatures[:1] },
			func(record *pb.Governance) { record.Action.GetEmergency().Change.Resource = "other" },
			func(record *pb.Governance) { // The signatures are valid, but not those of the named operators.
				record.Action.GetEmergency().OperatorsDigest = genesis.IdentifyOperators(h.ledger.log.Configuration.GetOperators())
				record.Signatures = h.SignAction(record.Action, "operator-0", "operator-1").GetSignatures()
			},
		} {
			invalid = append(invalid, h.forgeReceipt(index, func(c *pb.Certificate) { alter(c.Entry.Governance) }))
		}
	}
	h.checkBothVerifiers(valid, invalid)
}

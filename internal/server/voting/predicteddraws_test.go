package voting

import (
	"fmt"
	"testing"
	"time"

	"github.com/pilgrim-cloud/declog/internal/protocol/ledger"
	pb "github.com/pilgrim-cloud/declog/proto/declog/v1"
	"github.com/pilgrim-cloud/declog/signing"
)

func TestPredictedDrawsAreChargedToChangeAndClient(t *testing.T) {
	draws := newPredictedDraws()
	buildDraw := func(client string, change int) *ledger.Draw {
		return &ledger.Draw{ProposalID: signing.Hash("proposal", fmt.Append(nil, client, change)), ChangeID: signing.Hash("change", fmt.Append(nil, change))}
	}
	checkCharge := func(name, client string, change int, expected bool) {
		t.Helper()
		header := &pb.Attempt{SignedProposal: &pb.SignedProposal{Proposal: &pb.Proposal{Client: client}}}
		if isCharged := draws.chargeDraw(&task{header: header, judgment: judgment{predictedDraw: buildDraw(client, change)}}, time.Second); isCharged != expected {
			t.Fatalf("%s: chargeDraw returned %t, expected %t", name, isCharged, expected)
		}
	}
	for change := range maxPredictedDrawsPerClient {
		checkCharge("within the limit", "busy", change, true)
	}
	draws.pruneDraws(time.Second)
	checkCharge("over the limit", "busy", -1, false)
	checkCharge("another client", "quiet", -1, true)
	checkCharge("an uncounted change of another client", "quiet", 1, false)
	draws.removeDraw(buildDraw("busy", 0).ProposalID)
	checkCharge("a change that the ledger has counted", "busy", 0, true)
	draws.pruneDraws(2 * time.Second)
	checkCharge("after the cooldown", "busy", 1, true)
}
